# A reward function of weight 0 still ran

**Found by** an independent model tester of the clients, on a running cluster.

**How it showed.** After a reward was turned off as documented, removing the file that it read stopped training.

**Cause.** Every function was loaded and called, whatever its weight.

**Fix.** A function of weight 0 is neither loaded nor called. Its key still makes the run store the rows' columns.

**Cost.** A function that was kept at weight 0 for its side effects no longer runs.

**Test.** `test_a_reward_of_weight_0_is_neither_loaded_nor_called` in `tests/unit/environments/test_math_problems.py`.
