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

**Cost.** With a policy that is noisier than 0.001 nats, almost all of each rank's first claim is re-executed: 249 of 256 samples in the unit test,
where it was 32. Keeping that bound would need a seal that defers suspects without auditing them. Noise that fewer than an eighth of the samples have is always re-executed. Workers that deliver more than that share can still raise the
tolerance to 2.5 times what re-execution accepts, for as long as they do; they cannot be told from honest noisy machines.

**Tests.** The last three in tests/unit/learner/test_group_comparison.py, and `test_contradicted_majority_that_cannot_wait_is_reexecuted`
in tests/integration/learner/test_group_parts.py.
