# After `--trust-disk` with an old disk, running verifiers ban honest workers

**Found by** an independent model tester of the core, in 2 of 2 runs on real processes.

**Steps.**

1. Stop node 1, copy node 0's directory, and train three more versions.
2. Kill the ledger nodes, the trainer and the workers. Leave the verifiers running.
3. Start node 0 from the copy, start node 1, and run `rollex ledger recover --trust-disk`. The run resumes at version 4 instead of 7.
4. Start the trainer and four honest workers. The versions from 5 get other weights than before.

**How it showed.** All 4 honest workers were banned for `generation_mismatch` on version 5, and training stopped. With the verifiers
restarted before step 4, nobody was banned in 43 more versions.

**Cause.** The run keeps its ID, and version numbers are given out again. `watch_run` (ledger/client/run_watcher.py) ignores a view with
a lower revision, so a verifier keeps the lost manifest. A check does not carry the commit's weights hash, so the verifier re-executes
on the lost version 5. A restore avoids this by changing the run ID.

**Fix.** `watch_run` raises when the revision decreases, so that the verifier or gateway exits, as after a restore.

**Second fix.** A process that is cut off until the run has passed its lost revision again sees no decrease. It now checks the [recovery epoch](survivor-recovery.md).

**Test.** tests/integration/replica/test_run_watcher.py.
