# Steps shrank under random faults, and an overloaded gateway declined

**Found by** a model's review of the project's records. Neither had been explained.

## The gateway: reproduced, and still open

tests/reproductions/gateway/overloaded_gateway_collapses.py gives 1,200 machines one gateway, with steps of 15 s, and limits its CPU time from 40 s on. The runs shared three cores of
a busy machine, so all were void for the fleet's scheduling delay.

| Share of the CPU time that it needs | Acknowledgements a second, in intervals of 15 s |
|---|---|
| 55% | 140, 143, 119, 60, 201, 82, 143, 34, 31, 35 |
| 33%, three runs alike | 140, 108, 35, 26, 43, 27, 14, 0, 0 |
| 33%, with the failed attempt | 143, 106, 25, 44, 98, 7, 0, 0, 0 |

**Cause.** Weights share the gateway's event loop with samples, and their cost does not fall with the intake. At 55%, requests took about 1 s, but workers installed a version 55 s after its
publication. That is nearly the whole window, so they got no leases, or their samples were stale. At 33%, the gateway's reads of weights timed out, and no worker installed another version.
Retries of expired samples were then refused as `unavailable`, probably because each reads an archive page, and so were sent again. The checker found no violated promise.
That 0.4.0's run with 40,000 workers had the same cause is inferred from its download timeouts.

**Partial fix.** An announcement yielded after every fourth worker even when it was late, and so took minutes in a slow event loop.
`test_slow_event_loop_does_not_lengthen_the_announcement` shows that. The runs above include this fix.

**Failed attempt.** Granting no leases while the event loop lags by 0.3 s. The acknowledgements' p99 fell from about 100 s to 22 s, but downloads alone still saturated the gateway for a minute.

**Not tried.** Serving weights from another process, or to only as many workers as the gateway can take samples from.

**Test.** known_issues/test_gateway_overload.py runs the script. It takes three minutes on idle cores, so `make test` skips it.

## The steps: cause not found

`soak.toml --random-faults --seed 6` ran again for its 30 minutes on 0.6.0: 256 faults, 288,525 acknowledged samples, no violated promise and no honest ban. It was void for scheduling delay.
The median step had about 450 samples, but 220 to 300 for three minutes. Those minutes coincide with another cluster's run on the same three cores. So a shortage of CPU time can
have this effect, which does not show that it did in 0.1.0. Admission has been rewritten since.
