# Measurements that the manual no longer has

[performance.md](../docs/reference/performance.md) keeps the latest valid figure of each workload. These are its void runs and its figures of 0.6.0 and earlier, on the machine that it describes.

## Workloads

`rollex bench run benchmarks/workloads/NAME.toml [--seed N]`; [workloads.md](../docs/reference/workloads.md) defines the
metrics and says what is simulated. No run broke a promise or banned an honest worker. A row has one valid run with the workload's own seed,
unless it names seeds or says otherwise. Each run had cores of its own, and the first table's *busy* ones were on an Intel Xeon.

| Workload | Commit | Cores | Token efficiency | Mean token lag | Step rate | Targets |
|---|---|---|---|---|---|---|
| `home`, *busy* | `648614ac` | 14 | 0.964 | 1.40 | 0.999 | met |
| `home` with 14 GB (see below), seeds 1 to 3 | `122fdc78` | 16 | 0.744, 0.720, 0.734 | 1.64 to 1.71 | | 0.72: met, with no margin in one. The bytes allow 0.84 |
| `home-7b`, *busy*; with seed 1, **void** (141 ms) | `ccd1aa9b`; `e73ca64d` | 8 | 0.937; 0.943 | 1.35 | 0.997 | met. The bytes allow 0.957; 0.961 |
| `home-7b` with `beacon-faults`' faults, window and duration, *busy*, seed 1; seed 2, **void** (122 ms) | `f6c95123`; `e73ca64d` | 8 | 0.940; 0.930 | 1.31; 1.41 | 0.888, with a learner restart | 0.88: met. Acknowledgement p99 813; 534 ms |
| `home-15gb`, *busy*; with seed 1 | `48e3fa44`; `e73ca64d` | 8 | 0.577; 0.552 | 1.76; 1.71 | 0.998 | 0.626: [**missed**](scarce-bandwidth.md#standby-receivers) |
| `influx`, seeds 1 to 3, of which 2 and 3 are **void** (54 and 51 ms) | `33aa2550` | 8 | 0.734, 0.734, 0.736 | 1.63 to 1.69 | 0.998 | 0.71: met |
| `capacity-loss`, *busy*, seeds 1 to 3 | `33aa2550`, `122fdc78` | 4 | 0.606, 0.584, 0.602 | 3.02 to 3.09 | 0.951, 0.946, 0.970 | 0.654, and in one run a step rate of 0.95: [**missed**](capacity-loss.md) |
| [A third of `beacon`, all new](verifier-pools.md#three-seeds-at-full-size), with audits of 0.6 s, seeds 1 to 3, of which 2 is **void** (67 ms) | `33aa2550` | 6 | 0.95 to 0.98 in minutes 2 to 5 | 1.38 | 0.95 | 0.9 in five minutes: met |
| `collusion`, seeds 1 to 3 | `122fdc78` | 16 | 0.904, 0.926, 0.886; 0.6.0 on 10 cores: 0.903, 0.928, 0.883 | 1.67 to 1.74 | 0.975 to 0.980 | met, with a forged share of 0.0005 |
| `exhaustion`, seeds 1 to 3, alternating with 0.6.0 | `122fdc78` | 16 | 0.962, 0.962, 0.958; 0.6.0: 0.960, 0.962, 0.966 | 1.76 to 1.79 | 0.993 to 0.996 | met |
| `beacon-faults` | `461a0d9a` | 16 | 0.945 | 2.32 | 0.881 | **missed**: acknowledgement p99 61 ms, against 50 |
| `reasoning`, from 240 to 420 s of 660 | Before bundles | 12 | 0.850 | 2.61 | 0.993 | Criteria met. Whole groups 0.32, against 0.6: [**missed**](groups-finish-together.md) |

The following figures are from earlier releases. The rows of `beacon` had 10 cores on a *busy* machine. The others had an 8-core machine to themselves, and
predate [gradual trust](../docs/reference/threat-model.md#the-bound-on-forgeries), with which token lags are about 0.1 higher.

| Workload | Token efficiency | Mean token lag | Step rate | End of scoring to acknowledgement, p99 | Criteria |
|---|---|---|---|---|---|
| `beacon`, two runs | 0.975, 0.972 | 1.35, 1.36 | 0.999, 0.998 | 245, 493 ms | **missed**: acknowledgement p99 94 and 241 ms, against 50 |
| `beacon` with `--set fleet.new_account_share=1`, two seeds | 0.570, 0.578 | 1.91, 1.93 | 0.88 | 124, 175 ms | Its efficiency target of 0.55 is met |
| `reasoning`, three seeds | 0.832 to 0.860 | 2.53 to 2.54 | 0.998 | 158 to 229 ms | met |
| `abuse` | 0.965 | 1.46 | 0.993 | 171 ms | **missed**: acknowledgement p99 82 ms, against 50 |
| `training-events` | 0.837 | 1.77 | 0.991 | 139 ms | met |

Those rows predate [token reservations](../docs/reference/protocol.md#reservations). With them, a shortened `reasoning` gave 0.843 and 0.822, against 0.838 and 0.848 without. With 2 s steps they cost about 0.10. [The journal](token-reservations.md) has the method.

While every account is new, fast machines earn trust first, so the worst class's yield is 0.12 in minutes 2 to 6.
Efficiency reaches 0.9 in the 19th minute, with a third of the fleet and of the verifiers. At full size it does so in the 21st, in a
**void** run with a scheduling delay of 81 ms (`--set duration_s=1980 --set measure_until_s=1860`; see `token_efficiency_by_minute` in the report).

In `reasoning`, the yield of long samples is 0.995 to 0.999. With `--set learner.max_context_lag=4`, so without context, it
is 0.17 and token efficiency is 0.647. That run started no spare audit in a sample's last two steps; void runs that did, as 0.6.0 does, gave 0.61.

## Others

- Oversupply's control, with 30 s steps and groups of 8, was void: a fill of 0.501, a mean token lag of 1.37, and a yield of long samples of 0.963.
- `saturate` on 0.6.0, with its shipped worker as the load, gave 10,034, 10,717 and 10,865 samples/s on 10.9 to 11.4 cores, with a p99 of 493 to 1,218 ms. 0.7.0 gave 1.3 times that, against a target of 3.
- The `huggingface` worker delivered 1.8 to 2.2 times the tokens of 0.4.0 in three runs, in 5.3 to 5.6 GB of memory instead of 8.6 to 9.1.

## Forgers, on 0.7.0

From `rollex bench forgery`, as [the threat model](../docs/reference/threat-model.md#forgers) describes it. Its present figures are from f963be68, with the rule of [bug 244](bug-244-samples-skip-audits.md).

| Forger | rollex | Without the screen | Uniform 8% | Reduction |
|---|---|---|---|---|
| Pastes the answer into a wrong sample | 0.02 ± 0.02 | 9.2 ± 1.8 | 10.7 ± 1.4 | Over 100 |
| Replaces a wrong sample with a whole solution | 0.07 ± 0.04 | 10.3 ± 1.5 | 10.6 ± 1.5 | Over 100 |
| Submits the best of 8 seeds | 0.12 ± 0.05 | 10.9 ± 1.5 | 8.4 ± 1.5 | 72 |
| Alters one token | 0 | 11.3 ± 1.6 | 6.9 ± 1.4 | Over 100 |
| Lowers every log-probability by 0.3 | 0 | 0.15 ± 0.06 | 8.6 ± 1.5 | Over 100 |
| Uses weights 8 versions old | 0.12 ± 0.05 | 0.22 ± 0.08 | 4.8 ± 0.8 | 41 |
| Pastes solutions that were nearly drawn, and raises their log-probabilities to pass the screen | 0.27 ± 0.09 | 0.15 ± 0.06 | 6.2 ± 0.8 † | 23 |
| Reveals up to 64 pasted solutions at once | 0.23 ± 0.07 | 5.8 ± 0.9 † | 3.6 ± 0.5 † | 15 |
| **Total of these 480 forgers** (`forged_sample_reduction`) | **49** | **2,876** | **3,589** | **73** |
| Uses weights one version old | 0.35 ± 0.11 | 0.53 ± 0.15 | 10.8 ± 1.8 | 31 |
| Multiplies log-probabilities by 1.1 | 0.32 ± 0.08 | 0.28 ± 0.12 | 6.7 ± 1.4 | 21 |
| Rounds the weights to 7 bits | 0.23 ± 0.09 | 0.50 ± 0.11 | 8.4 ± 1.6 | 36 |
| Multiplies only log-probabilities that its group is unlikely to share | 1.6 ± 0.2 | 7.8 ± 1.1 † | 8.1 ± 1.1 † | 5.2 |
| Pastes solutions that lost by under 0.2 nats, with true log-probabilities | **4.1 ± 0.5** † | 5.6 ± 0.6 † | 5.7 ± 0.6 † | **1.4** |

† A lower bound: the run ended before 90% of these forgers were caught, because they forge rarely or were on standby.

No honest worker was banned. rollex withheld 1.7% of samples although they were honest, and 0.3% of all samples
expired; without the screen, 0.1% and 0.02%. These figures are from 0.7.0. Since a withheld sample also holds its worker's later ones, one shorter run (`--experiment forgers --seed-count 1 --steps 40`) has 1.9% expired instead of 0.6%, and 30 forgeries trained on instead of 80. The uniform column has rollex's bans and exclusions too, and differs
only in which samples are drawn.

The table above is for groups of 8. The group comparison has fewer members to compare in smaller ones. From another run of each,
with `--experiment forgers --group-size N`, and `--baseline problem_set` below 8; no honest worker was banned:

| Group size | 8 | 4 | 2 |
|---|---|---|---|
| `forged_sample_reduction` | 72 | 50 | 37 |
| Trained on per forger that raises its log-probabilities to pass the screen | 0.18 | 0.38 | 0.82 |
| Per forger that uses weights one version old | 0.38 | 0.27 | 0.87 |

On 0.6.0, `--experiment segments` banned 47 of 48 forgers, after 8.8 ± 1.4 samples each were trained on.
Without gradual trust, `exhaustion` with 20 machines, batches of 16 to 84 and 4 verifier slots kept 97%, 99% and 101% of the honest goodput in three seeds.
Before f963be68, `--experiment poisoning` ended at 70.0% without poison and 71.5% with it.
