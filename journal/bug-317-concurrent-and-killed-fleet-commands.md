# Concurrent commands lost a change, and a killed `prepare-root` a key

**Found by** an independent model tester who followed other testers' leads.

**How it showed.** Two `cell add` at once gave both cells one index in 19 of 24 trials. After a second `prepare-root` was killed and repeated, workers that had followed the first refused the new root.

**Cause.** No command took a lock. `prepare-root` deleted the prepared root before it renamed the new one, and its repeat deleted that too, so the old key signed a second successor.

**Fix.** A command waits for the lock of `fleet/` (interrupted-commands.md). A root whose last file is written always becomes the prepared one, also if 0.7.0 left it.

**Cost.** A command waits up to 120 s for another.

**Tests.** `test_concurrent_commands_run_in_turn` and `test_replacement_of_the_root` in tests/unit/cluster/test_interrupted_commands.py.
