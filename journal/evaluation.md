# Where an evaluation's samples are generated

## Problem

A held-out set gives a running mean: problems are drawn with replacement, samples span versions and use the training temperature, and long ones go stale more often.
A published avg@k or pass@k needs every problem exactly N times, on one version, with no sample missing.

## Options

| | (a) Volunteers, through leases of their own kind | (b) The command, on the operator's machine |
|---|---|---|
| Forged samples | At the 5% audit floor most forgeries stay in the figure. Excluding them takes an audit of every sample, which is one forward pass over every token on the operator's machines | None |
| Withheld samples | A worker can withhold wrong answers. Each task must be reissued with its seeds until it is delivered, exempt from expiry, and repeated after a ban | None |
| Weights | A worker holds one copy and updates it in place, so some workers must leave training and download an old version, which the ledger keeps throughout | One download, pinned only meanwhile |
| Ledger | A lease kind, task enumeration, exemptions from the lag rule and from admission, results per task, and a migration for each | The staging pin that `rollex weights export` already uses |
| Throughput | The fleet's, taken from training | One machine's |

(b) was built. (a) was not prototyped: its column is reasoning, not measurement. The cell's state machine is the limit on a cell's size, and each of those rules would be on its per-sample path.

## Cost

The operator decodes every token. By calculation from [the engine's figures](../docs/reference/engine.md), 30 problems with 32 samples of 8,000 tokens are 7.7 million tokens. At the 84 tokens/s of a 7B shape on
4 CPU cores, with short contexts, that is over 25 hours. Such an evaluation needs a GPU, on which this command has not run. Splitting one evaluation among machines is not built; seeds depend only on a sample's indexes, so it would need no ledger rule.

## Smaller decisions

- **The directory keeps the weights.** A pin that outlives the command would need a rule for when it ends, and would count against `disk_limit_mb`. A local copy also survives a long interruption.
- **Greedy is a nucleus of 1e-9.** A tiny temperature was the first plan, but `transformer` clips scaled logits, so all large ones would tie. That policy has no `top_p`, and refuses `--temperature 0`.
- **A failed sample counts as incorrect.** Leaving it out would favor a model whose wrong answers crash or hang the scorer.
- **Tools are not replayed.** The machine has just run them, and an output that varies would fail an honest sample.
- **Defaults are those of the run's creation,** so that a later `rollex run change` neither alters a figure nor prevents resuming.
- **A sample's record has a status code and the components' encoded bytes,** which the ledger copies from the deciding vote and never parses. Recomputing them in a report would need the payload and the scorer,
  and could contradict the stored reward. Without components the two fields take 16 bytes of memory and 3 bytes in a snapshot for each unarchived sample, by calculation.

## Measurements

Each is one run on a heavily loaded machine.

| What | Result |
|---|---|
| `python -m benchmarks.state_machine replay --replay-count 3` of `saturate`, before and after the new fields, side by side, without components | 147.6 and 145.8 µs per sample in all; 11.3 and 12.0 in `ReportVerdicts`. Preemption inflates both, so this excludes only a large cost. The log grew by 0.5% |
| SmolLM2-135M-Instruct with `int8`: 40 word problems, 4 samples each of up to 28 tokens, on 4 cores | 10.6 s for the whole command. avg@4 13.75%, pass@4 37.5%, 24% truncated |
| The same, ended by SIGTERM on 2 cores and resumed on 3 | The two exports are equal byte for byte |
