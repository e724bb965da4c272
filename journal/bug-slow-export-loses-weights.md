# A slow `weights export` lost its files

**Found by** a model that read [the fix for backups during training](bug-backup-fails-while-training.md).

**How it showed.** Delay an export while the trainer publishes two more snapshots. It failed with "blob ... is not stored", and that version could
never be exported again. An export that always takes that long could not succeed for any version.

**Cause.** An export pinned nothing. In 0.5.0 a receipt kept each file for 300 s from its upload, and a release now revokes that receipt.

**Fix.** The export chooses its route first, and pins it with `StageUploads.artifacts`. It renews and ends the staging as an upload does.

**Rejected.** Suspending revocations, as a backup does: that protects only files that are younger than 300 s.

**Cost.** Two log entries for each export, and one more every 30 s. The pinned files count toward `disk_limit_mb`, so near that limit an export
can reduce steps to `min_batch_samples` and make a checkpoint due. `run new` still fails an export of a version without a kept checkpoint.

**Tests.** `test_slow_export_keeps_its_files_while_training_releases_them` in tests/integration/cluster/test_weights_export.py, and
`test_staged_weights_of_a_kept_checkpoint_outlast_it_until_the_staging_expires` in tests/unit/exchange/test_restart_points.py.
