# A slow upload committed chunks that had been deleted

**Found by** an independent model tester of storage (tests/reproductions/storage/session_deletes_slow_problem_upload.py).

**How it showed.** A trainer restarted during a `run add-set` whose put had taken over 240 s. The command exited with 0, and a backup then failed with "no store holds blob". 0.5.0 has no such path.

**Cause.** On a slow link, each chunk is staged separately, and the command named all of them with the last one's receipts. Once [a new session](bug-interrupted-checkpoint-fills-disk.md)
had released the earlier chunks, those newer receipts still passed the check. An expired staging had the same effect.

**Fix.** Such an upload has no receipts, so the ledger accepts it only while all of its chunks are staged.

**Test.** tests/unit/exchange/test_slow_upload_staging.py.
`test_one_put_may_outlast_the_receipt_of_its_first_blob` had passed through this bug: it advanced ledger time without renewing the staging, which therefore expired.
It now renews the staging, as a real upload does. Its assertion is unchanged.
