# Both ways back from an upgrade left no verifier

**Found by** an independent model tester of the operator's tools.

**How it showed.** After the upgrade's `credentials rotate`, every verifier of 0.6 exited with a refused handshake.

**Cause.** The rotation rewrote all of a verifier's secrets with its host's name, which 0.6 does not derive.

**Fix.** A host keeps the secret that 0.6 gave it until `retire` removes the cluster secret behind it. This release's ledger does not accept that secret. For a return after `retire`, the guide names the earlier release's rotation.

**Cost.** None.

**Tests.** The last of tests/unit/cluster/test_voters.py.
