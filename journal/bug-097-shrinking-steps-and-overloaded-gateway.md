# Steps shrank under random faults, and an overloaded gateway declined

**Found by** a model's review of the project's records. Neither had been explained.

## The gateway: fixed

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

**Second failed attempt.** Handling only 16 connections' messages in each iteration of the event loop. Pongs then took over 10 s, workers reconnected, and the last two intervals had 0 and 1.

**What a trace of the process showed.** A delta's 480 chunks are read from the stores in 20 rounds, which together took about 40 s in a loop that lagged by 0.3 s. Pings and resent demands were half
of all messages, so withholding leases removes little load. Later, retries of expired samples decoded one archive page for each connection, which took a third of the CPU time.

**Fix.** If the loop's median lag over 5 s exceeds 0.1 s, the process disconnects up to half of its workers, those that contribute least, and tells them to stay away for 30 s. It keeps at least 32.
It admits no more than that limit, which grows by up to half in every 5 s with a lag under 0.06 s. Workers of 0.5.0 already honour both refusals. Connections share the last eight decoded pages.
With a minimum of 128 workers, no limit between overloads and no shared pages, the last two intervals had 2 and 0.

Since 0.7.0, a lag under 1 s must last for 20 s; see [gateway-overload.md](gateway-overload.md#shedding-that-sustained-itself).

| Share of the CPU time | Acknowledgements a second with the fix |
|---|---|
| 55% | 138, 82, 100, 89, 78, 80, 68, 76, 68 |
| 33% | 145, 77, 3, 90, 37, 38, 37, 36, 35 |

**Cost.** A disconnected worker without another gateway idles, and may lose its leases and its finished samples. Slow machines and newcomers go first. Any cause of 5 s of lag has that effect,
also another process on the gateway's cores. Intake dips for up to 30 s after a sudden overload.
After an overload of 40 s, all workers were back within 80 s, in one run on a busy machine.

An independent model tester of gateways caused that lag from one address, with requests that have no token, and about 60 of 150 workers were sent away.
[anonymous-connections.md](anonymous-connections.md) has the fix.

**Tests.** tests/integration/gateway/test_overload.py. test_gateway_overload.py beside it runs the script; it takes three minutes on idle cores, so `make test` skips it.

## The steps: cause not found

`soak.toml --random-faults --seed 6` ran again for its 30 minutes on 0.6.0: 256 faults, 288,525 acknowledged samples, no violated promise and no honest ban. It was void for scheduling delay.
The median step had about 450 samples, but 220 to 300 for three minutes. Those minutes coincide with another cluster's run on the same three cores. So a shortage of CPU time can
have this effect, which does not show that it did in 0.1.0. Admission has been rewritten since.
