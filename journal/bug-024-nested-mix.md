# Bug 24: a mix inside a mix trained on its held-out and zero-weight sets

**Found by** an independent model tester of the learner's client.

**How it showed.** The trainer got 36 samples of the training set, 44 of the held-out set and 48 of a set with weight 0, and no error.

**Cause.** Only the outer mix describes its sets to the ledger, so the inner weights and `is_held_out` had no effect, and prompts were
not checked for overlap.

**Fix.** Creating such a run is refused, as adding such a set already was. A learner refuses to resume one whose inner mix has a
held-out or zero-weight set. The constructor still accepts it, so that servers start and the run's samples can be exported.

**Cost.** A configuration with a nested mix must list its sets in one mix.

**Test.** `test_a_mix_inside_a_mix_is_refused` in `tests/unit/environments/test_mix.py`.
