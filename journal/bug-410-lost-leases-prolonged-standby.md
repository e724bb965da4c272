# Lost leases kept slow machines on standby

**Found by** a developer, in a trace of `capacity-loss` on the state machine.

**How it showed.** After the servers had left, slower machines stayed on standby for ten steps while the learner waited.

**Cause.** Standby compared the limit with the live samples. A lost lease's sample stays live until it is stale, here for 12 versions, beside the sample that replaces it. So 430 tasks counted twice.

**Fix.** A session is on standby only if the started tasks reach its limit too. In the model, the step rate rose from 0.965 to 0.982 and the token efficiency from 0.608 to 0.618 (eight seeds, half the fleet).

**Cost.** A demand on standby sums over the open groups, of which there are about 16 at most. The slow machines' samples lower the share of whole groups there from 0.42 to 0.39.

**Test.** `test_lost_lease_does_not_keep_a_session_on_standby_once_its_task_is_leased_again`.
