# A worker exited after its `outbox` directory was deleted, and its status gave no reason

**Found by** an independent model tester of the clients.

**How it showed.** After the empty directory was deleted, `rollex worker set` ended the worker, and `worker status` said only that none was running. Status also did not say that the cached weights lacked permissions.

**Cause.** Opening the run listed the directory, and only a `RollexError` or a full cache reached the status.

**Fix.** A missing outbox is empty. An `OSError` that ends the worker is recorded too, and status shows a `PermissionError` of the weights.

**Cost.** None.

**Tests.** `test_run_is_opened_after_the_outbox_was_deleted` and `test_file_error_that_ends_the_worker_is_kept_for_its_status`.
