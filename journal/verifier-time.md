# What to do with a verifier second

## Problem

The screen compares a sample with the trainer's weights, which are about two steps newer. So it cannot see a forgery that is
smaller than two steps of drift. Weights one version old, log-probabilities × 1.1 and 7-bit weights did about as well against
rollex as against uniform audits, and so did every forger against a trainer with no screen.

## Five designs on the built-in model

`benchmarks/audit_designs.py` in commit 6ccfb32 runs the forgers of `rollex bench forgery`. Every design has the 5% floor and
8% of the time of auditing everything. An audit costs its prompt's tokens and those that it checks. These runs predate gradual
trust and the screen's fitted lag offset. Forged samples trained on per forger, seeds 0 to 2, 60 forgers of each kind; the
standard error of one kind is about a seventh of its mean:

| Use of the other 3% | The eight crude kinds | Previous weights | × 1.1 | 7 bits | Summed absolute advantage of a run's forgeries | Time used |
|---|---|---|---|---|---|---|
| Uniform whole audits | 8.8 | 8.6 | 7.2 | 6.3 | 1,658 | 8.1% |
| Whole audits ranked by risk | 8.0 | 7.1 | 8.9 | 8.8 | 1,614 | 8.0% |
| Prefix audits | 10.5 | 8.1 | 7.5 | 10.5 | 1,931 | 8.0% |
| Whole audits in proportion to advantage × length | 9.9 | 9.1 | 10.7 | 9.7 | 1,925 | 8.0% |
| Ranked, and the group comparison | 5.2 | 0.27 | 0.18 | 0.17 | 850 | 7.9% |
| Ranked, and the screen | 0.98 | 7.2 | 4.8 | 3.7 | 388 | 7.6% |
| The same, and evidence per worker | 0.80 | 6.3 | 4.4 | 2.8 | 332 | 7.8% |
| **Ranked, the screen and the group comparison** | 0.12 | 0.32 | 0.20 | 0.08 | 34 | 7.7% |

- **Prefix audits** lose here. The prompt is about a third of the sequence, so 3% of the time checked only 5.9% of the samples,
  and a pasted answer got 18 samples in against 7.
- **Weighting by the gradient** did not even lower the forgeries' summed advantage. My explanation, untested: an advantage is
  known only at the seal, where an audit no longer holds back its worker's other samples.
- **Evidence per worker** was a CUSUM test (drift 0.5, threshold 3.7) on the normal scores of two of the screen's statistics.
  It took weights eight versions old from 2.6 to 1.0, and the subtle three by about one standard error. The floor catches a
  forger in about ten samples, which is too few for a small shift to add up. I tried only that one setting.
- **The group comparison** uses no verifier time until it has found a contradiction. Members of a group on one version must
  report equal log-probabilities along their common prefix, so honest volunteers have already computed the reference, on the
  right weights. It also took the screen evader from 4.8 to 0.28, because that forger raises the log-probabilities of a
  solution that other members found honestly. It withheld 0.07% of samples although they were honest, in ties with a forger.

## The group comparison

It runs in the learner's client, because a rank claims whole groups, while a group's rescores are spread over verifiers and
over time. Withholding at the seal already existed, so the ledger did not change, and the forgery itself is stopped.

The learner does not know a policy's tolerance. It starts at 0.001 nats and rises to 1.25 times the largest difference between
two re-executed samples. Learning it from any cleared suspect would be simpler, but a forger could then raise it by
contradicting an honest member.

Comparing pair by pair took 20 µs a sample when all members share a first token. One table of 64 positions takes 7 µs, and
0.5 µs when none do. The synthetic policy is of the second kind, so `bench saturate` and the workloads show neither the cost
nor the gain.

`benchmarks/huggingface_audits.py`, SmolLM2-135M-Instruct, 24 GSM8K prompts at temperature 0.8, 72 forgeries of each kind.
None of 192 honest samples was withheld. Share of forgeries that were detected:

| Forgery | Group of 4 | Group of 8 | Prefix of 1 | Prefix of 8 | Prefix of 32 |
|---|---|---|---|---|---|
| 8-bit weights | 72% | 83% | 100% | 100% | 100% |
| Another seed | 0% | 0% | 54% | 92% | 100% |

All members had one version there, which is the best case.

## Prefix audits on long samples

The comparison cannot see invented tokens, which no other member shares, or another seed. A prefix shows both. After a prompt of
92 tokens, that model checks 1, 32, 128, 512 and 2,000 tokens in 0.57, 0.66, 1.25, 3.75 and 16.2 CPU seconds.

`benchmarks/prefix_audits.py` has the real state machine and no model: a median of 1,550 tokens, prompts of 200, and time for 15%.
A prefix has at least n tokens with probability m / n. Forged samples trained on per forger, by its first wrong position:

| m | Prefix time per second of spare audits | 0 | 64 | 512 | Last | Whole audits | Prefix audits |
|---|---|---|---|---|---|---|---|
| | 0 | 3.6 | 3.7 | 3.9 | 3.8 | 21% | 0 |
| 32 | 0.25 | 2.9 | 3.8 | 4.2 | 4.2 | 19% | 9% |
| 32 | 0.5 | 2.5 | 3.4 | 4.9 | 5.1 | 17% | 17% |
| 32 | 1 | 1.9 | 3.6 | 5.8 | 5.5 | 14% | 26% |
| 32 | 4 | 0.9 | 2.4 | 8.0 | 8.2 | 10% | 43% |
| 8 | 0.5 | 1.9 | 4.4 | 4.9 | 5.1 | 17% | 24% |
| **8** | **1** | 1.2 | 4.7 | 6.5 | 6.0 | 14% | 37% |
| 8 | 2 | 0.5 | 5.4 | 7.5 | 8.0 | 12% | 49% |

I had expected a prefix to cost a few percent of a whole audit. It costs about a fifth of a spare one, because of its prompt
and because spare audits already prefer short samples.

So this is a trade, and a forger who generates the first tokens honestly gains from it. I took it for three reasons. Forgeries
that need no true weights are wrong from the start. A pasted answer, the usual late forgery, is what the screen sees best. And
the proven bound depends only on drawn audits, which prefix audits do not touch: their time is earned by spare audits, and none
starts while the ledger may have a drawn audit waiting.

The workloads' verifier charges a prefix audit for its prompt, although the time of a whole audit has no such term.

| Workload | Forged share without prefix audits | With them |
|---|---|---|
| `collusion`, all runs void by a scheduling delay of 58 to 95 ms | 0.00060, 0.00063 | 0.00044, 0.00034, 0.00026, 0.00038, 0.00042 |
| `reasoning` at a sixth of its size, one run each | 0.00095 | 0.00030 |

Goodput in `collusion` was 926,000 an hour without, and 920,000 to 950,000 with; [valid runs](gradual-trust.md#collusion) agree on the forged share with them. Efficiency in `reasoning` was 0.811 and 0.795. The
window's edge accounts for that (0.5% and 2.7% of capacity); yield was 0.9975 and 0.9976.

A prefix audit runs between a rescore and its report, on a payload that the verifier already has. As a ledger check it would
have cost the applier an assignment and a verdict for a third of all samples. The budget is in measured seconds, so it includes
the prompt and any change of version. Prefix audits stop when most samples get a whole audit, or are no longer than their prompts
by some margin, which excludes the built-in model.

## Result

The final mix has a reduction of 73 on seeds 0 to 2. Seeds 10 to 12, which nothing was tuned on, gave 83 at commit fb849f7, with 29,
40 and 60 for the subtle three. Two more forgers know the mix. One scales only log-probabilities
after a rare prefix, and is reduced 5 times. The other changes only near ties and reports true log-probabilities, and is reduced 1.4
times: only a re-execution sees it.

The benchmark itself hung in three of these runs. It published without a tick, so a group with a stale member could be claimed but
never sealed. A real ledger ticks all the time.

## Not built

- Sharing a prompt's attention cache among a group's prefix audits. The members arrive at different times and verifiers.
- Comparing where members diverge: each must have preferred its own token under its own noise. That would show another seed with
  no forward pass, but needs the policy's noise in the learner's client.
- Comparing later segments. They have the same inputs only if both samples switched at the same position.
