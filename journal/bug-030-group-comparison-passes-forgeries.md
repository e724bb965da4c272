# The group comparison sealed samples that it had contradicted

**Found by** an independent model tester of the known issues. The contradicted majority was found while fixing it.

**How it showed.** With 96 forgeries in a claim of 256, 60 were trained on. In another run, two new keys reported errors of +0.09 and -0.09,
which re-execution accepted, and errors of 0.2 passed 16 steps later.

**Cause.** Three things let a contradicted sample through:

- At most an eighth of a claim was withheld, and the other suspects were sealed.
- The tolerance was the largest gap between two re-executed samples ever seen.
- Only the minority was withheld. If its group could not wait for the result, a forging majority was sealed.

**Fix.** Every suspect is withheld. The tolerance is also limited to four times the gap that an eighth of the recent samples exceed, so a few
workers cannot raise it, and it falls again. A seal names the majority as *contested*; the cell remembers that, and re-executes those samples
if they would be sealed without the rest of their group.

Workers that delivered over an eighth of the samples could still raise the tolerance to 2.5 times what re-execution accepts, because a gap between
two samples adds up their opposite errors. Against a value on which two workers agree to 0.0001 nats, only half of the largest gap now counts.

**Failed attempt.** Halving the tolerance for every pair closes this completely, but withholds too many honest samples of a noisy policy.
These are their shares in 39 simulated claims of 256, after the first claim, with a noise scale of 0.02 nats:

| Noise | Before | Halved against a consensus | Halved for every pair |
|---|---|---|---|
| Normal | 0.0% | 0.2% | 19.7% |
| Uniform | 0.0% | 4.2% | 76.5% |
| Normal, in 30% of the samples | 0.0% | 3.6% | 9.8% |
| Normal, rounded to 1/32 | 0.1% | 8.2% | 16.9% |

**Left.** Where no two workers agree, the tolerance can still reach 2.5 times what re-execution accepts: 0.005 nats with the default `match_margin`.
Such a pair cannot be told from two honest machines with opposite errors.

**Cost.** The middle column above; nothing for a policy whose noise is below 0.001 nats. With a policy that is noisier than 0.001 nats, almost all of each rank's first claim is re-executed: 249 of 256 samples in the unit test,
where it was 32. Keeping that bound would need a seal that defers suspects without auditing them. Noise that fewer than an eighth of the samples have is always re-executed.

**Tests.** The last three in tests/unit/learner/test_group_comparison.py, and `test_contradicted_majority_that_cannot_wait_is_reexecuted`
in tests/integration/learner/test_group_parts.py.
