# `ban remove --account` readmitted a forger, or a machine with a ban of its own

**Found by** two independent model testers, of recorded histories and of the operator's commands.

**How it showed.** `ban add --account lab`, then `ban add WORKER` or a failed audit, then `ban remove --account lab`.
The worker was welcomed again. Its own reason, or the verdict and its evidence, was stored nowhere.

**Cause.** A worker has one active ban, and `ban_worker` returned that one and dropped any other. The lift selected
bans by the first one's detail. The account ban also ended the worker's pending audits, so a forger that had been
drawn was never judged.

**Fix.** From rules version 5, bans have a rank: an account's, the operator's of one machine, a verdict's. A higher
rank appends a new record and marks the old one as replaced, so evidence is pinned and reported as for any new ban.
The new record's time is later than the old one's even within one millisecond, because a lift names its ban by time.
The operator's bans leave audits pending.

Three more sites had the same mistake:

- An enrollment that the account's ban had overtaken got a detail that the lift did not recognise, and stayed banned.
- `ban add WORKER --reason "account ban: ..."` was taken for an account ban. Such a reason now gets a prefix.
- A forwarded ban goes through `ban_worker` too, so it now replaces an account ban in the machine's new cell.

**Rejected.** Several active bans per worker: every reader of `ban_index` and `ban remove WORKER` would change.
Replacing the record in place: evidence is pinned and sent to the root only for new indexes.

**Cost.** Verifiers finish the pending audits of a machine that the operator has banned.

**Test.** tests/unit/exchange/test_overlapping_bans.py. The simulator's model of bans now expects a failed verdict
to ban unless a verdict's ban was lifted after the sample.
