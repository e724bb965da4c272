# A verifier that could not reach the stores was reported as healthy

**Found by** an independent model tester.

**How it showed.** With its links to cell 0's stores blocked, a verifier checked nothing, and its `/health` answered 200.

**Cause.** The health check tested only the ledger's quorum.

**Fix.** It also needs an answer within 2 s from a store of its own cell, and from one of cell 0. The probes have their own
connections, so they do not queue behind a download.

**Test.** tests/integration/verifier/test_unreachable_stores.py.
