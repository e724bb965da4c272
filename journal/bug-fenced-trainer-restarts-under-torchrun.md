# `rollex up` restarted a fenced trainer that ran under torchrun

**How it showed.** A second trainer opened a session. The ranks of the first exited, torchrun exited with 1, and `rollex up` restarted it, which fenced the second.
If that one had such a supervisor too, the two took turns. A shell wrapper, or a trainer without `exit_on_error`, had the same effect.

**Cause.** The exit code was the only channel from a trainer to its supervisor, and a launcher replaces it.

**Fix.** The supervisor gives each launch a path in `ROLLEX_REFUSAL_MARKER`. `connect_learner` and `exit_on_error` create that file for an error whose exit code is 3, and the supervisor then
treats a crash as that code. The file is created before the block waits for a pending checkpoint, since torchrun ends the other ranks after the first exit.
The path is new for each launch: torchrun's ranks have their own process groups, so they can outlive a killed launcher, and the next launch then fences them.

| Rejected | Why |
|---|---|
| Searching the trainer's log for the error | The trainer decides what it prints |
| Asking the ledger whether the epoch has changed | The supervisor does not know which epoch was its trainer's, and the ledger may be down |
| torchrun's error file | It covers one launcher, and needs `@record` in the trainer |

**Left.** A trainer that crashes before it learns of its successor is restarted, and fences that successor once.

**Tests.** tests/integration/cluster/test_up_launchers.py, which failed with both launchers before the fix, and `test_refusal_marker_of_an_earlier_run_does_not_prevent_a_restart` in test_supervisor.py beside it.
