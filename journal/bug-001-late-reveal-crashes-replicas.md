# One valid reveal crashed the replicas, and again at every restart

**Found by** an independent model tester of the worker protocol. A model reviewer of the design found the second form.

**How it showed.** Worker A lost a lease, and B got its task. Three accounts reported failures on other tasks of the
group, whose problem had never given a sample. A then revealed its sample. Every replica that applied the entry raised
`ValueError`, or `KeyError` if the task was the group's last. The entry was committed, so each restart raised again.

**Cause.** Taking over the task cancels B's lease, which reopens the task. Reopening closes every open task of a
faulty problem, so the task was gone when A's sample took it. The win, which proves that the problem is not faulty,
was recorded only afterwards.

**Fix.** Record the win first. The change is not behind a rules version: the crashing entries in 0.5.0's logs have
version 4, and only entries that raised behave differently.

**Rejected.** Closing tasks only after a failure changed a reply to a worker in 4 of 404 logs that 0.5.0 had recorded.
Catching the exception would keep a half-applied entry, which has already acknowledged the sample.

**Rules versions.** Every other fix of the state machine does change how a released log replays, so envelopes gained
`rules_version` (docs/internals/ledger.md). The log, snapshot and wire versions rose to 5 with it: 0.5.0 ignores the new field, and
in a mixed cell the first upgraded node was quarantined for a different checksum.

**Test.** `test_reveal_from_a_lost_lease_wins_a_task_of_a_problem_that_many_accounts_fail` in
tests/unit/exchange/test_submissions.py has both forms.

**Why the simulator missed it.** Its five problems all had a sample at once, and no worker failed a problem. `--faulty-problems` adds both.
Failures and late reveals at random met the crash in 1 of 300 seeds at best, and two variants in none: the task must be leased again before
the third failure, and still be held at the late reveal. With a slow holder for each released task, 5 of 300 seeds crash on the unfixed code.
tests/simulation/test_faulty_problems.py requires that path.
