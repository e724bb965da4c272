# A correct program that was killed from outside scored 0

**Found by** an independent model tester of verification (tests/reproductions/rewards/killed_program_scores_zero.py).

**How it showed.** Each SIGKILL of a program's process on a verifier, as by the out-of-memory killer, gave the trainer a correct sample with reward 0.

**Cause.** The tests' process took any closed pipe for a failure of the program.

**Fix.** It waits for the program's exit status. A program cannot send signals, so SIGKILL, SIGTERM or SIGHUP is a scorer error, and the score is repeated. A crash still scores 0.

**Cost.** The sandbox allows `wait4`. A program that closes its pipe and keeps running scores 0 only at `timeout_s`. A program that the kernel kills in all three attempts, on a verifier with less free memory than `memory_mb`, is dropped instead of scoring 0.

**Test.** `test_a_killed_program_is_an_error_and_no_failure` in tests/unit/environments/test_sandbox.py.
