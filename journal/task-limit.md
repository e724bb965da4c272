# The task limit and standby

The first design is described first; [the second](#second-design-where-the-age-accrues) is the current one, with [later changes](capacity-loss.md).

**Problem.** Admission allowed (K + 1) / 2 steps' worth of unfinished tasks, however long a group took. With 15 s steps
and groups of 32, steps were 69% full while a third of the fleet idled with `learner_busy`. With 30 s steps and twice the
supply, the same limit kept a queue that only aged. Reading ahead also removed the old rule's one signal, whether a claim
left any group behind.

## Options

`python -m benchmarks.admission` runs the real state machine with 1,000 modelled machines in virtual time. Each sample
has one version there. One run each, with twice the supply and steps of fixed length; the cells give fill and mean lag.

| Rule | 30 s, groups of 8 | 30 s, 32 | 10 s, 8 | 10 s, 32 |
|---|---|---|---|---|
| Fixed limit | 0.999, 2.63 | 0.858, 3.04 | 0.668, 3.58 | 0.616, 3.79 |
| The limit follows shortfall and backlog | 0.980, 2.10 | 0.980, 3.11 | 0.997, 3.93 | 0.981, 3.95 |
| And slow sessions have a limit up to 25% lower | 0.987, 1.43 | 0.972, 2.03 | 0.984, 3.56 | 0.967, 3.97 |
| Up to 50% lower, and half the gain | 0.999, 1.48 | 0.996, 2.04 | 0.996, 3.78 | 0.976, 3.97 |
| **The same, only after a step with a backlog** | 0.999, 1.45 | 0.995, 2.14 | 0.994, 3.81 | 0.980, 3.98 |

The adaptive limit fills the steps. Preferring fast sessions is what lowers the lag, because a group takes as long as its
slowest member. At 30 s it also removes the loss of long samples: the mean trained length went from 0.988 of the true one
to 1.001. At 10 s most samples cannot finish in time on any rule, and full steps cost 17 to 31% of the generated tokens.

A lower limit for slower sessions needs no ranking and no estimate of the fleet's capacity, which workers could falsify.
Fast sessions fill the limit if they can; if they cannot, the count falls and slower ones get in. Such a session gets its
own wait reason, because a gateway stops serving its queue at the first `learner_busy`.

## What failed

- **A higher gain** oscillates. Over steps 6 to 16 it gave fills of 0.83 to 0.97, against 0.99, and no better a lag with
  groups of 8.
- **Standby at all times** idles machines that the learner needs. With a limit up to 70% lower, a fleet that could fill
  90% of a step filled 85.5%.
- **Counting any backlog as an oversupply.** An account that delivered in ever later bursts halved the limit, and honest
  goodput fell by a quarter. A learner that had to wait for its minimum now has a negative backlog, whatever it leaves.
- **Adapting only when a step ends.** Behind a learner with 10 s steps of 256 samples in groups of 32, the limit fell to
  256 to 281. Two held leases, which are within any account's share, then kept two groups incomplete, and the step waited
  110 s until they were overdue. An overdue step that lacks samples now gets the initial limit, and waits 16 s (simulated
  time). With K = 0 the stall remains, because extra tasks would age out and count against honest workers.

## Real processes

`beacon` with 1,000 workers on 4-core machines, one run each, with versions switched in flight. Fill is that of the steps
after 180, 150 or 120 s. A star marks a run that was void for a fleet scheduling delay of 52 to 95 ms.

| Step, group, supply | Fill before | After | Mean token lag before | After |
|---|---|---|---|---|
| 30 s, 8, twice | 0.991* | 0.998* | 2.27* | 1.72* |
| 30 s, 32, twice | 0.871 | 0.990 | 2.43 | 2.22 |
| 30 s, 8, twice, per-step claims | | 0.998 | | 2.55 |
| 10 s, 8, twice | 0.594 | 0.984* | 2.76 | 3.15* |
| 10 s, 32, twice | | 0.980 | | 2.99 |
| 15 s, 32, equal | 0.686 | 0.882 | 2.91 | 2.85 |
| 30 s, 8, half, as in `beacon` | | 0.501 | | 1.34 |

**Missed:** the lag in an oversupply was to be no higher than `beacon`'s 1.34. The limit needs over ten steps to drain the
first backlog, and these runs measure steps 6 to 12. In the model, the lag with groups of 8 is 2.06 over steps 6 to 16 and
1.45 over steps 10 to 26, against 1.80 with no oversupply. Groups of 32 stay above that. With a supply equal to the
learner's capacity, 9% of the fleet still idled, down from 33%.

A learner that always waits for its minimum keeps the old limit as its maximum. By Little's law more work would shorten
its steps and raise its lag in the same proportion. I did not measure that alternative.

## Second design: where the age accrues

The model now has audits, 1,024 problems and segments, so its lag is a token lag, and it splits a token's age by stage.
With the rule above, 30 s steps and twice the supply, in seconds:

| Groups, steps | Until its sample ends | Until its group's last sample ends | Until the seal | Lag |
|---|---|---|---|---|
| 8, no oversupply | 14.7 | 17.9 | 5.7 | 1.42 |
| 8, steps 6 to 18 | 10.7 | 13.1 | 28.8 | 1.90 |
| 8, steps 16 to 36 | 10.7 | 12.8 | 12.1 | 1.33 |
| 32, no oversupply | 14.4 | 36.4 | 8.6 | 2.09 |
| 32, steps 6 to 18 | 11.4 | 29.7 | 29.7 | 2.50 |
| 32, steps 16 to 36 | 10.6 | 26.5 | 14.4 | 1.86 |

Histories of real runs gave the same split. The traces showed five causes:

1. The first step is short at any limit, and raised the limit from 2.5 to 3.4 steps. That queue took 15 steps to drain.
2. A tenth of a step as the *smallest* backlog is a fifth at a step's end.
3. Only a backlog started standby. Groups of 32 with 10 s steps are split before they complete, so it never started
   where it matters most. Nor did it for a learner that waits for a fixed batch.
4. Every cell kept the whole initial limit. I saw that only in a real run with two cells, at a lag of 3.3.
5. A trainer faster than `max_batch_samples` per `duration_s` empties the backlog early in each step. Admission then sees
   no excess, and keeps a whole step ready in advance. The benchmark's trainer runs at exactly that rate, which hid it.

### Options

Each by itself against the rule above; one seed, steps 6 to 18 (12 to 36 at 10 s); fill and lag.

| Change | 30 s, 8 | 30 s, 32 | 10 s, 32, and its lost tokens |
|---|---|---|---|
| None | 0.998, 1.90 | 0.993, 2.50 | 0.975, 3.13, 46% |
| Gain 1, less the reductions still in flight (a first-order Smith predictor) | 0.923, 1.72 | 0.902, 2.37 | 0.979, 3.14, 46% |
| A shortfall counts less the increases still in flight | 0.998, 1.51 | 0.894, 2.52 | 0.886, 2.95, 30% |
| A target backlog of 3% | 0.998, 1.82 | 0.991, 2.45 | 0.976, 3.22, 36% |
| Standby also after a full step that refused a demand | 0.998, 1.83 | 0.991, 2.27 | 0.978, 3.24, 33% |

The predictor undershot at a gain of 0.5 too.
The last two rows together, with no increase in the first step, looked right, until I ran fleets that only
just suffice: with 15 s steps and groups of 32, fill fell from 0.969 to 0.910. Both failures have one cause. Standby was a
flag, and setting it left about a sixth of the limit unused, which the limit's controller then had to rediscover by
starving the learner.

**Chosen: a second controller.** Sessions below a *standby speed* have the lower limit. That speed rises while the limit
is reached at the end of a step, and falls while over 5% of it is unused. So one controller decides how many tasks there
are and the other who gets them, and neither needs to know whether there is an oversupply. Both run once a step. Beside it,
the first step raises no limit, a full step aims at a backlog of 2%, cells divide the initial limit after their first step,
and `stream_batches` paces a step of fixed length.

| Change, with the others in place | Case | Without | With |
|---|---|---|---|
| Standby speed instead of the flag that full steps set | 15 s, 32, equal supply: fill | 0.910 | 0.990 |
| No increase in the first step | 30 s, 8, steps 6 to 22: lag | 1.72 | 1.44 |
| Backlog of 2% | 30 s, 8, three seeds: lag | 1.27 to 1.32 | 1.18 to 1.25 |
| | Its cost in fill | 0.996 to 1.000 | 0.986 to 0.997 |
| Pacing | 30 s, 8, a trainer that takes no time: lag | 2.24 | 1.26 |
| Divided initial limit | Two real cells, samples of 60 to 360 s: lag | 3.38* | 1.85 |

| All of them, steps 10 to 26 | Before | After |
|---|---|---|
| 30 s, 8, three seeds: lag | 1.35 to 1.37 | 1.18 to 1.25 |
| 30 s, 32, three seeds: lag | 2.00 to 2.04 | 1.83 to 1.87 |
| 10 s, 32, three seeds: lost tokens | 42 to 49% | 21 to 30% |
| The same: lag, which rises because more long samples survive | 3.07 to 3.12 | 3.24 to 3.26 |
| A fixed batch, 10 s, 32, two seeds: seconds per step | 50 to 55 | 31 to 32 |
| The same: lag | 2.09 | 2.27 to 2.28 |
| A fixed batch, 30 s, 8, two seeds: seconds per step | 30.2 | 30.4 to 30.8 |

### Real processes

1,000 workers, one run each, measured from 180 to 480 s (120 to 300 s with 10 s steps). The machine was overloaded: a star
marks a void run, with a scheduling delay of 85 to 760 ms. These runs precede the pacing.

| Step, group | Fill before, after | Lag before, after | Long-sample yield before, after |
|---|---|---|---|
| 30 s, 8 | 0.996*, 0.993* | 1.67*, 1.40* | 0.996*, 0.996* |
| 30 s, 32 | 0.983*, 0.993* | 2.61*, 2.02* | 0.937*, 0.995* |
| 10 s, 32 | 0.976*, 0.977* | 3.08*, 3.13* | 0.21*, 0.39* |
| `slow-learner` | 0.998, 0.992 | 2.43, 2.24 | 0.975, 0.980 |

The first run with 30 s and 32 had the worst delay, so that row overstates the gain. With 10 s and 32, the share of samples
in whole groups fell from 0.21 to 0.17, although the model predicts a rise. `slow-learner` lost 1.4% of its goodput.
`exhaustion` passed with a token efficiency of 0.966. Two cells with no oversupply had 0.980, and no slot idled for the
limit. A valid run of the final code with 30 s and 8 had a fill of 0.989 and a lag of 1.41, or 1.31 from step 12 on. So
that case also misses `beacon`'s 1.28, narrowly: the initial limit still takes 12 steps to drain. Its two steps after the
drain were 93 and 94% full.

**Missed: groups of 32 cannot have the lag of `beacon`'s groups of 8.** On the fastest half of the fleet, a token waits
37 s for its group's longest sample. With 4 s for a version to arrive, that is a lag of 1.37 before any verification or
queue. Only splitting groups or dropping long samples would shorten it. For that reason I did not build newest-first
claims, which leave the mean unchanged unless old groups are dropped, nor second leases for stragglers, which start again
from the first token on a machine that is hardly faster.
