# Scoring the final answer

**Problem.** With reference 7, 0.4.0 gave 1 to `#### 7 million`, `\boxed{7 x^2}` and a boxed 7 in a thought that was
later corrected or truncated. `python` ran the first code block, a reasoning model's draft. RL learns whatever is rewarded.

## Who parses

The 70 cases of `test_answers_are_compared_by_value` (37 correct, 33 wrong) are model-labelled and were written together with
the new rules, so the last row is no estimate of accuracy. The published MATH files were not available to run.

| Option | Wrong answers rewarded | Correct answers refused |
|---|---|---|
| 0.4.0, default options | 11 | 18 |
| Math-Verify 0.9.0 on the whole completion | 10 | 8 |
| **Own extraction, plain numbers and units; Math-Verify for the rest** | 0 | 0 |

I expected to delete the number parser. But Math-Verify reads everything as LaTeX:

| Text | It reads |
|---|---|
| `1e-3` | e − 3 |
| `1 250`, `3 4` | 251, 7 |
| `72 clips`, `Evelyn` | Products of letters |
| `7\text{ million}`, `2ab`, with its removal of units | 7, 2 |
| `52_8`, `52_{9}` | 52 both |

So our code lost fractions and assignments, and kept units and separators; with the new cases it grew.
The weak part is the list of English words that cannot be in a unit: `7 roughly` passes. A unit never holds a digit, so a
completion cannot offer two numbers that way. [Bug 17](bug-017-math-rewards.md) replaced that list and Math-Verify's comparison. A GSM8K solution takes 42 to 53 µs to score, against 19 µs before.

Math-Verify became a required dependency (90 MB, of which SymPy is 80, and PyTorch needs that anyway). As an extra, the new default
would have stopped installations that lack it. It is imported only for an answer that is not a plain number.

## Truncation

A chat template can put `<think>` in the prompt, so a truncated thought has no delimiter at all. `#### 72` can also be truncated to
`#### 7`. So every completion that reaches the token limit has no answer. The cost: a model that answers and then never stops gets 0.

## Changing the rules of a stored run

The problems carry a rules version, so 0.4.0's design would have refused to resume or score any run after a change.

| Option | Why not |
|---|---|
| Keep each release's scorer | The stored run keeps rewarding drafts |
| Never ban for an overclaim in `math` | Gives up a cheap way to catch a cheat on GSM8K |
| Replace the problems in the ledger | A new command, and every worker and verifier must switch at one point |
| **Keep the stored problems; a score under other rules is neither claimed nor convicts** | Chosen |

A reference that 0.4.0 misread, such as 45135, stays wrong in that run.

## Unsolvable rows

Stopping at one would refuse a whole published file, and keeping it punishes correct programs, so it is skipped and logged. Checking imports
alone misses a test that passes a function, so the row's own solution also runs. All 164 HumanEval rows pass, in 2.7 s. That happens only
when the run is created: a randomized test must not change the problems at a restart.
