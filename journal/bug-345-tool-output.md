# The `python` tool's observation was not what the program printed

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** The last line was lost after 64 kB, a printed `at 0xdeadbeef` was rewritten, and the message of `sys.exit` and a log line with a time vanished.

**Cause.** The output limit killed the program, the pattern of addresses needed no `repr`, standard error is discarded, and `logging` bound the driver's clock functions as methods.

**Fix.** The limit is 4 MB, and each of the others is corrected. A worker of 0.7.0 still reports the old observation, and would be throttled for it, so a rescore that finds a difference also tries that one.

**Cost.** An irreproducible episode takes one more call.

**Tests.** `test_the_observation_is_what_the_program_printed`, `test_a_rescore_accepts_the_observation_of_the_earlier_release`.
