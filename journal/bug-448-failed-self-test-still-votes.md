# A verifier that failed its self-test still reported passes

**Found by** an independent model tester of the core, on real processes.

**How it showed.** A host with four audit processes passed every sample. It exited 8 or 9 times for passing an altered one, and yet 10 to 54 forgeries were sealed in 50 s.

**Cause.** The test of an altered sample is skipped while another runs. A second slot took that for a pass of the first test, and its votes were reported before the first slot's test ended.

**Fix.** Until one has passed, every call runs that test itself. The tester's run now has 9 exits and no verified sample. The other self-tests make their concurrent callers wait.

**Cost.** Two audits of 16 tokens for each slot, once in a process.

**Test.** `test_no_slot_votes_while_the_first_test_of_an_altered_sample_runs` in tests/integration/verifier/test_known_results.py.
