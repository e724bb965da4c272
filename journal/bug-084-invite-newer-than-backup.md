# After a restore, machines with a newer invite exited for good

**Found by** two independent model testers, of recovery and of the worker.

**How it showed.** Back up, import an account, start its worker, and restore. The worker exited with code 3, which its service does not restart.

**Cause.** An unknown invite was refused with `invalid_invite`, which ends a worker. A restore can suspend only the invites that the backup has.

**Fix.** A ledger that was ever restored refuses it with `unavailable`, so the worker retries. Importing the account again recreates the same code.

**Cost.** A code from `invite create` is random, and is lost with the restore. Its workers retry until their owners give them another, as the refusal says.

**Test.** `test_machine_whose_invite_is_newer_than_the_backup_waits_until_it_is_imported_again` in tests/unit/exchange/test_restart_points.py.
The tester's script waits for the refusal of a suspended invite, and so times out on the new text. tests/reproductions/worker/restore_ends_workers_of_newer_invite.py
is that script with the new text, and also watches the worker for 20 s more.
