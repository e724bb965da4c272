# Held-out results accepted training data, kept forgeries, and omitted slow answers

**Found by** an independent model tester of the documents' caveats.

**How it showed.** `run add-set --held-out` took the training file with another `instruction`, or as chat messages. A policy that is never correct had 14 of 308 after its forgers were banned. One whose correct answers take six steps had 0.00 instead of 0.5.

**Cause.** Prompts were compared with their templates. A ban does not correct the sums of a held-out set, and its samples have the staleness limit of training samples.

**Fix of the first.** Two problems also match if they have the same answer, and the same text apart from spaces and the lines that every prompt of their set has. Removing common words instead would equate "Add 2 and 2" with "Multiply 2 and 2". So an instruction on the question's own line still hides a match.

**Fix of the second.** The cell keeps each worker's count and sum for each set, and the entry that bans it subtracts them. The chart shows differences of the history's totals, so a subtraction alone
would distort its next point. The worker's last 128 results of each set are therefore removed from the earlier points too, and the chart adds the older ones back.

| Option | Why not |
|---|---|
| Re-execute every held-out sample | A set with a sixth of the groups would raise the audits from 5% to 21% of all samples, and audits that wait stop admission |
| Keep every result, to correct every point | 12 bytes for each sample of the run, without a bound |

**Fix of the third.** A held-out sample's lag limit is `MAX_LAG`, 32, which the payload's format sets. The manifest lists the held-out problems, so a lease has no new field. The cell reports the versions
since its oldest such sample among those that audits need. Earlier workers stop a stale lease without a message, so only a session with the capability `held_out` gets the longer limit.
A borrowed held-out lease is reclaimed after eight mean durations instead of two, since a retry that wins the race is a shorter answer.
Delaying a publication until held-out samples end would have slowed training, and a count of the lost ones beside the mean is only a warning.

**Result.** The forgers' case has 0 of 358, and the slow one 0.47 over 68 samples, whose true mean is 0.5.
With a policy that switches versions, lengths around the version window, three workers and every sample audited, the held-out samples of 120 s had a mean of 1,179 tokens before and 2,394 ± 68 after, where the policy's is 2,640.
None was over 5,000 tokens before, and 10% after, of 12.6%. The rest is not fully explained: long samples were still running at the end, 74 leases were returned, and this policy draws another length at a retry.

**Cost.** Up to 1.5 kB for each worker and held-out set, and the weights of up to 32 versions while a slow sample runs. No work is added for a training sample, except that a claim tests its members' versions while a held-out sample is older than `max_lag`.
A worker whose policy cannot switch versions in a sample keeps the old weights until that sample ends.

**Tests.** `test_a_held_out_question_is_found_under_another_template`, tests/unit/exchange/test_held_out_results.py and `test_held_out_lease_outlasts_max_lag`.
