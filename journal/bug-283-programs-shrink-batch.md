# Generated programs shrank a capped worker's batch until it exited

**Found by** an independent model tester of the volunteer's program.

**How it showed.** A worker of 200 MB with a cap of 400 halved its batch twice and exited with code 2.

**Cause.** The sandbox counts toward the cap, and the only response was a smaller batch, which cannot help.

**Fix.** If the worker is within the cap without its sandbox, it restarts without running code, and the operator scores its samples.

**Rejected.** Killing the program. The score would be wrong, and a wrong score is evidence.

**Cost.** Until its next start, that worker scores no code and gets no problem with a code tool.

**Tests.** `test_memory_of_generated_programs_does_not_shrink_the_batch`.
