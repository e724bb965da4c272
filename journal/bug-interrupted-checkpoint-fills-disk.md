# An interrupted checkpoint upload stopped training for five minutes

**Found by** an independent model tester of storage.

**How it showed.** With a disk and limit of 200 MB, a trainer was killed at 70% of a 76 MB checkpoint, which differed on replay. The stores filled, and training stopped for 302 s.

**Cause.** A store keeps an uploaded blob until its receipt expires or is revoked. The ledger did not know the abandoned chunks, so parts of three checkpoints were on disk.

**Fix.** Under `disk_limit_mb`, the learner stages what it has uploaded before a checkpoint's next put, once that exceeds 0.5% of the limit.
A new session ends the stagings of all uploads, which revokes their receipts. The same case now reaches version 3 in 6 s.

**Why it loses nothing.** The new session does only what the stagings' expiry does. A blob with another pin stays, and so do the stagings of backups and other readers.
A command that names a released blob is refused with `invalid_receipt`, and its sender uploads again. The stores' rule for deletion is unchanged.
That refusal at first [missed one kind of slow upload](bug-slow-upload-commits-deleted-chunks.md).

**Smaller puts.** The put in flight had 16 MiB whatever the limit. With a disk and limit of 100 MB, a 42 MB checkpoint had therefore not recovered after 45 s (2 runs).
A checkpoint's put now has at most 1% of the limit, and that case reaches version 3 in 6 to 9 s (3 runs).

**Not covered.** Up to 1.5% of the limit, and unstaged weights, stay for five minutes after each interruption. Both have a test that is expected to fail.
Staged weights would count twice in `check_disk_space`, which could refuse a version that fits.
The ledger does not know those blobs, so a fix must revoke receipts by session, which changes the stores' rule for deletion. It was not tried.

**Cost.** One or two more log entries, and under a limit of 1.7 GB one put, for each 1% of the limit that a checkpoint takes.
A new session makes the archiver repeat an upload that has run for over 30 s.

**Tests.** `test_put_in_flight_takes_a_hundredth_of_the_disk_limit`, `test_next_session_releases_an_interrupted_checkpoint`, `test_session_ends_no_staging_of_a_reader_and_none_when_repeated`, and tests/reproductions/storage/interrupted_checkpoint_fills_disk.py.
