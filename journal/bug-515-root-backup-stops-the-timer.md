# One backup as root made every later hourly backup fail

**Found by** an independent model tester of the operator's tools, who followed the steps for a lost cell.

**How it showed.** The command succeeded. Each later update, and a restore, as the service's user then ended in "Permission denied".

**Cause.** That page printed the command without `runuser`, and a backup's files have mode 0600.

**Fix.** Root is refused a directory that belongs to the owner of the ledger's files, and the page has `runuser`.
Refusing every directory of another owner would also refuse a network mount that maps root to another user. Changing the owner would have root follow paths that another user controls.

**Test.** `test_root_does_not_update_a_directory_of_the_ledgers_user`.

The same tester found that the way back to 0.7.0 named only one of the keys that 0.7.0 refuses. The manual now covers them all.
