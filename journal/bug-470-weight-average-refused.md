# A sound trainer that averages its weights is refused after a restart

**Open.** Found by an independent model tester of the [check of a restart's first version](restart-checks.md#a-restart-that-replays-nothing), which caused it.

**How it showed.** A loop that replaces its weights with their average every 50 steps was restarted at version 49. Each launch was refused. At version 48 it passed.

**Cause.** The average undoes the recent training in one long step, as the restore of an older checkpoint does. The client sees only the published weights.

**Why the check stays.** Without it, a loop that fails to restore publishes the wrong model in silence. This refusal loses nothing, and its message names both remedies.
Accepting the same version at a second launch would accept a wrong restore under any supervisor. Comparing with earlier long steps would not help at the first average.

**Expected failure.** `test_first_version_after_a_restart_may_average_the_recent_weights`.
