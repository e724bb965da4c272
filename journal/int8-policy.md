# From an exact forward pass to a policy

## Problem

The backends compute one step. A user needs prompts, a bounded batch, audits and a choice of device, on volunteers' machines that have neither PyTorch nor a Hub account.

## The tokenizer

| Option | Result |
|---|---|
| Read `tokenizer.json` as it is | Rejected. `AutoTokenizer` rebuilds some tokenizers from their class and adds tokens from three other files; 0.6.0 trained on other prompts than it sampled for that reason |
| Store every prompt's token IDs | Rejected. Decoding still needs a tokenizer, and tool outputs will need encoding |
| **Store what `AutoTokenizer` has built, and compare the two at creation** | Chosen. All 14 tested layouts agree. `sanitize_control_tokens` does not, and the comparison refuses it without a rule of its own |

The `huggingface` policy keeps `transformers` for its prompts, since its runs' fingerprints depend on it. Both share `policies/text.py`.

### Prompts that depend on a release

The fingerprint's test text missed two cases in which honest machines get different prompts. `tokenizers` 0.22.0 lacks 13 digits that 0.22.2 to 0.23.3 know, which changes the tokens under a
`Digits` pre-tokenizer. And 7 of the templates that TRL 1.21.1 ships print a call's list arguments, in which Python 3.11 escapes an emoji of Unicode 15 and 3.12 does not.

| Option | Result |
|---|---|
| Pin one release of `tokenizers` | Rejected. `transformers` constrains it too, and a build from source has its compiler's tables |
| Refuse prompts with recent characters | Rejected. It drops valid problems, and a tool can print any character |
| A digest of the prompt's tokens in each payload | Not built. It would cover every cause, but adds a field to each sample and misses tools' outputs |
| **A digest of how the run's tokenizer splits two planes, and fixed escapes** | Chosen. About 0.13 s per process. A release is refused only for a tokenizer on which it differs |

## Getting the file before `hello`

`hello` has the fingerprint and the slot count, which need the file, and the download token comes only in `welcome`.

| Option | Result |
|---|---|
| Serve the file without a token | Rejected. Anyone could use the operator's egress, and read a private model's tokenizer |
| Put it in the challenge | Rejected. 1.1 MB for each connection, before any authentication |
| Attach first and start the policy later | Rejected. Every part of the worker would need a state without a runner |
| **A `hello` with no fingerprint, which gets only `welcome`** | Chosen. It costs one more connection per run. A machine that then fails its self-test has used the invite, and `rollex doctor`, which must not enroll, tests a sample model until the first start |

## A full cache

Serving engines evict a sequence and recompute it. Here its cache came from versions that have been overwritten, so a sequence reserves its longest completion.
Letting sequences grow while some order of completion remains possible would fit more, but deadlocks: a switch waits for all tokens that are reserved on the old
version, and the sequences that hold the pages wait for the switch. Plain waiting before the first token has the same deadlock, so a waiting lease keeps no version loaded, and is returned.
Swapping pages to host memory would lift the limit on GPUs, and needs a new operation in each backend. It is not built.

## Hardware faults

| Option | Cost | Finds |
|---|---|---|
| Audit each own sample | One prefill per sample, and old versions are gone | Single errors, but no flipped weight, which both passes share |
| Repeat the probe | Small | An unstable device, but no flipped weight |
| **Repeat four tokens on the real weights** | Bounded at 3% of the time | Both of the latter, if the flip changes a rounding in those tokens |

The first version repeated it only by elapsed time. A flip shortly before a change of version then went unnoticed, because the next version's first result became the new expectation.
The engine is idle before each change, so it now always checks there. No real fault has been observed; the tests flip bits.

The first version also replaced a failed engine in its process. On a CPU the new one mapped the same damaged memory, so a real worker logged the fault and was then banned anyway.
The unit test had hidden that by repairing the buffer itself. The worker now restarts and reads the weights from its disk.

Of 150 random single-bit flips in SmolLM2-135M's file, 123 changed one sample of 100 tokens, and the four tokens showed 111 of those.

## Batch size

SmolLM2-135M's shape on one busy thread with AMX, in tokens per CPU second, from one run of 30 steps each:

| Context | Batch of 8 | 16 | 32 | Limit from the step times |
|---|---|---|---|---|
| About 70 tokens | 375 | 568 | 779 | 160 or more |
| About 930 tokens | 235 | 399 | 446 | 71 or more |

The decoder's own code took 1 to 2% of that time. The limit did not bind here; it is meant for CPUs without VNNI and for long contexts, where it is not measured.

## On a cluster

Two workers with SmolLM2-135M-Instruct, one of them with memory for five samples, and every sample audited. Over 58 versions, a fault came every 6 to 14 s: a kill of an engine, an audit process, a gateway,
a worker or a replica, or a pause. All 464 trained samples had passed, 314 of them across versions, and nobody was banned. In a second run, a worker that lowered one log-probability
by one unit in the last place was banned on version 0, and `rollex ban verify` reproduced it.

## A wrong export

`safetensors.numpy` writes an array's memory and ignores its strides. Matrices of width 64 left the rotation transposed in memory, and the exported model loaded without an error and gave other
log-probabilities. Only comparing it with the workers' samples showed that.
