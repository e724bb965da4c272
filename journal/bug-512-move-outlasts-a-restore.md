# An account's move did not end after a restore

**Found by** the history check at `b68863cc`, once:

```
python tests/history_check/check_promises.py --quiet-versions 2 --seed 5301 --duration-s 240 --workers 20 --tls --cells 2 --run-changes restore,from_version
```

**How it showed.** Six violations of C7. An account was still moving from version 57 to at least 70, with no pending check. Its `account move` had been killed during a partition, and a backup, a restore and `--trust-disk` followed.

**Cause.** That history was not kept, so this is inferred from its log, whose times fit, and from a directed run that violates C7 too. During the partition, the learner reported cell 1 as unreachable,
which suspends moves for 64 s of ledger time. The backup held that report, and ledger time stands still between a backup and its restore. So the restored cluster kept the move suspended,
and gave cell 1 no new account, for the rest of that minute, on the word of a learner that no longer existed. The move was late, and not stuck: it ended 58 s after the restore.

**Fix.** A restore drops the reports. The move now ends 3 s after the restore.

**The checker** counted the minute in wall time. A lost quorum also stops ledger time, as documented, so C7 could be a false report there. The minute now grows by each stop that status reads show near a fault,
and ends at a restore, which is stricter than before.

An independent model tester then planted three violations that this rule excused: a stop before the report, slow reads, and a ledger time that stands still without a cause.
The minute now ends at the earlier of two bounds: when status reads prove that it has passed in ledger time, and after 64 s without a fault that can stop cell 0's ledger. tests/history_check/test_report_expiry.py has the cases.

**Cost.** None. A restored learner that cannot reach the cell reports it again.

**Tests.** `test_restore_resumes_a_move_that_the_lost_learner_has_suspended` in tests/unit/exchange/test_survivors.py, and tests/history_check/check_restored_moves.py on the real programs.
