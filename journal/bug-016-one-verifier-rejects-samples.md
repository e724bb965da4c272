# One verifier that lacked descriptors or memory rejected honest samples

**Found by** an independent model tester of the known issues, on 0.5.0.

**How it showed.** With a lowered `RLIMIT_NOFILE` on one of two verifiers' policy processes, 139 honest samples were rejected in
30 s, and their workers lost their trust. The verifier stayed up.

**Cause.** The policy process reported weights that it could not open as a failure of the sample, and the self-test opens none.
The ledger counted three errors, or one doubt, without regard to who reported them, and counted a sample's rescore and audit together.

**Fix.** A verifier exits if its policy process cannot open the weights, or if audits that had passed now fail to run. The ledger
counts attempts by check and by verifier, and gives a retry to the verifier with the fewest. It rejects a sample after three errors
or a doubt beyond those of the verifier with the most, or when every available verifier has that many. A forger that makes an audit
fail everywhere still loses the sample and its credit.

**Cost.** With two verifiers, a check that cannot run is tried six times, and a doubtful one twice. An audit's error costs one more audit.

**Tests.** `tests/unit/exchange/test_faulty_verifiers.py` and `tests/integration/verifier/test_confirmation.py`.
