# With one sound verifier host down, a few rescores stopped training

**Found by** an independent model tester of verification.

**How it showed.** With a scorer that failed 2% of correct answers, or a held-out set of weight 0.05, training stopped one or two steps after a host did.

**Cause.** A rescore that lacked a vote held its worker's later samples until it expired, which needs a new version. Soon every worker had one.

**Fix.** Only a vote for a ban holds a worker until a host returns (verification/blocked.py).

- A rescore that has a vote waits alone once no online host may take it, or after a step. The bound on forgeries needs only audits in order. Its group is replaced.
- A blocked audit ends undecided after 20 s. An outage of all hosts ends none.

**Failed attempts.**

| Attempt | Result |
|---|---|
| End blocked rescores too | Not built: with private references it rejects every sample of an outage |
| Give no replacement to a worker with a blocked rescore, as for audits | That is every worker. Now only one whose odds of a blocked rescore are four times the others' gets none |
| Replace at most four steps' tasks | One worker without claims used them all |
| Let blocked samples expire as others do | Their tasks reopened and were blocked again, and filled any limit by version 7. Such an expiry now counts as an attempt |
| Count the claim as a vote between 0 and 1 | Not built: a lenient standby would then confirm every disputed claim |

**Cost.** While a host is down, unscored and disputed samples expire and their tasks close after `max_attempts`, and a doubted audit costs its worker the stake.
If no rescore passes, workers generate up to `max_attempts` + C + 1 steps more before they wait. Three fields are appended to the snapshot.

**Tests.** tests/unit/exchange/test_blocked_checks.py.
