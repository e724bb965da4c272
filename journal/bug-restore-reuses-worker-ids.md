# After a restore, a repeated ban hit another machine

**Found by** an independent model tester of the operator's tools.

**How it showed.** Worker 0 enrolled after the backup and was banned. After the restore, an honest machine became worker 0, and the documented repeat of the ban excluded its samples.

**Cause.** A worker's ID was its cell's count of workers, which a restore reverts.

**Fix.** A restore skips 100,000 to 999,999 IDs in every cell. The new run ID selects the number, so that two restores of one backup differ too. Lists of workers are paged by ID.

**Limits.** A restore cannot know the lost IDs, so it assumes fewer than 100,000 lost enrollments in a cell. The ranges of two restores of one backup overlap with a probability of about n / 450,000, for n enrollments after each.
Restores stop skipping after 90 million IDs, which takes about 160 in succession. The lost ban of a new machine can be repeated only once it has returned.

**Still open.** If those ranges overlap, an ID from the first restored run names another machine in the second, and `ban add` with it bans that machine. This was reproduced in the
state machine, with chosen run IDs. Verifiers' bans and `ban report` use only the restored ledger, where each ID has one key.
No complete fix exists without a clock: two restores of copies of one backup, on two new machines, have equal inputs. A file beside the node's directory would cover only restores on the
same machine, and a wider range would leave fewer restores. Neither was built.

**Since 0.7.0** that ban cannot happen. "No complete fix" assumed that a ban names a number. It now names the start of the public key, and `ban add` and `ban remove`
refuse an ID in the ranges that restores use.

**Tests.** tests/unit/exchange/test_restored_worker_ids.py, and the last test of tests/integration/cluster/test_restored_nodes.py.
