# With slow seals, a timed step ran until it was full

**Found by** a [run with 132,000 workers](shared-machines.md), in which one step took 91 s instead of 20 after a ledger machine's loss.

**How it showed.** The traces show one rank that went on for 65 s after the others had ended the step. Rank 0 sealed 29,000 samples, and the step had 304,000: seven such shares, and one rank's maximum of 103,000.
The warnings that cell 1 was unavailable lasted 1.4 s, and were not the cause.

**Cause.** A trainer with spare time [defers expiring groups](groups-finish-together.md), and its step then ended only with a short claim. If its seals became slow after that decision, a batch arrived during each one, and no claim was short.

**Fix.** Once its time is over, such a step stops reading ahead and claims only expiring groups. It ends when neither the ledger nor its buffer has any.

On real processes, with 600 samples a second and steps of 10 s, the trainer was slowed to 5% of a core 8.5 s into each of six steps, for at most 40 s. Three steps took 49 s before the fix. Now the longest takes 10.5 s.

**Test.** `test_timed_step_that_defers_them_ends_although_its_seals_become_slow`.

**Cost.** None measured.
