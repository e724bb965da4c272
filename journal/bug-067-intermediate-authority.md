# With an intermediate CA, no worker connected

**Found by** an independent model tester of the operator's commands.

**How it showed.** `ca-certificate.pem` held a root and its issuing CA. `init` passed and the servers worked, but each worker refused the gateway's certificate.

**Cause.** Servers trust the whole file, and an invite carried only its first certificate. So did the signed successor of `prepare-root`.

**Fix.** Both carry every certificate of that CA, as concatenated DER, which 0.5.0's workers already accept. While two CAs are trusted after `rotate`,
an invite has only the new one's.

**Cost.** An invite grows by each further certificate. Those that such a cluster has given out never worked, and must be replaced.

**Test.** `test_invite_trusts_a_gateway_of_an_intermediate_authority` in tests/unit/cluster/test_own_authority.py.
