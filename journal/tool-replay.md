# Replaying tools in every rescore

## Problem

A token audit recomputes the model's choices given the context. A worker that puts the answer into a tool's output, and continues honestly from it, passes that audit.
`test_continued_false_output_passes_the_audit_and_fails_the_rescore` shows both results. The rules that were built are in [docs/reference/tools.md](../docs/reference/tools.md).

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| When tools are replayed | In every rescore. One function, `Episode._answer_turn`, serves the worker and the verifier | Only in audits: 95% of a trusted worker's outputs would be unchecked |
| Where the tool is named | In the `Problem`, as a plug-in of its own. It then reaches workers in mixes and added sets, and with private references or changed rewards | A method of the environment: in those cases a worker has no reference, and so cannot tell a problem's set. It may also lack the scorer's libraries |
| The tool's state | None: it gets the prompt and all turns | An object per episode: it would tie the episode to one process of the scoring pool |
| The payload | `token_ids` has only sampled tokens, and observations are a further element. Token counts, reservations, segments and credit are unchanged | One array with spans: every reader of `token_ids` would need to know them |
| The length limit | Observations count toward `max_tokens`, so the bounds on payloads, the outbox and cache pages still hold | A second limit in `sampling` |
| An irreproducible output | The existing abstention, so the vote rule and its enumeration are unchanged | A new outcome; or a ban, which a nondeterministic program would turn on honest workers |
| A timeout | It ends the episode | An observation would let a worker near the limit choose between two continuations |
| Trainers that ignore the mask | `build_sequence` raises without `applies_loss_mask` | Only a field: an existing trainer would silently train on the outputs |
| A worker without tools | It opens groups only of sets without them | Opening tool groups for others would keep the weights, but fills the task limit if nobody takes them |

The ledger learns one flag per session, one per set, and the cost of an undecided rescore.

**That cost is two lost leases.** The reveal has already counted as a delivery. By calculation, a worker that spoils a share p of its episodes has a loss rate of p / (1 + p) with one
loss, and is throttled only from p = 1/3, against 1/4 for withholding. With two, the rate is 2p / (1 + 2p), and the threshold is 1/6. It applies to every rescore that ends undecided after a doubt, since an
impossible sample without tools was an equally free way to withhold.

## Measurements

All are from a shared machine with a load average of 50 to 90 on 32 cores.

| What | Result |
|---|---|
| One call of `12*3`, median of 30 | 17 ms as a fork in a shared sandbox; 221 ms in a new sandbox |
| The calculator example, one run of 40 steps | Greedy accuracy on 300 held-out problems rose from 32.0% to 65.7%. On the first 100 of them, it was 32, 47, 52, 67 and 70% at every tenth version |
| Its 1,280 trained samples | 1,256 had an observation, and 1,279 were audited. No ban, undecided check or lost lease. None spanned versions, since the trainer was the bottleneck |
| `tests/history_check --profile episodes --duration-s 120 --workers 24` | No violation in 36,831 acknowledged samples, 7,326 of them across versions, under 17 faults. None of 167 altered episodes was sealed |
| `decode_payload` of 2,000 tokens without tools, two runs | 4.8 and 5.0 µs before; 7.4 and 4.4 µs after |
| `build_sequence` of the same | 6 and 9 µs before; 12 and 13 µs after, with the mask |

Not measured: how long version switches wait for slow tools, and what freeing a waiting episode's slot gains.

## Failures

- With one solved addition in the prompt, the model wrote `+` in 12 of 14 samples, whatever the problem. The example now shows a product and a difference.
- The `synthetic` policy first put its answer only into turns that fit in `max_tokens`. The history check's worker assumed turns that are complete in the sample, and a run that lowered `max_tokens` banned its workers and stalled.
  That cause was inferred from the run's status, and the stall has not recurred since every turn has the same tokens.
- The history check took every exported token for a sampled one. It now compares the sampled tokens and the observations separately.
