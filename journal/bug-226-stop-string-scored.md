# A stop string made correct answers score 0

**Found by** an independent model tester of rewards.

**How it showed.** `#### Yes` before `\n\nQuestion:` was read as a heading, and `#### 42 [END]` was compared with its stop string: 0 in 64 of 64 samples.

**Cause.** No scorer knew the run's stop strings. Each guessed a few forms.

**Fix.** The engine cuts `final_text` at the first stop string, for every environment. `completion` is unchanged.

**What a plain cut got wrong.** A stop string is often the end of the answer's own markup: `</answer>`, a fence, or the brace of `\boxed{7}`. So the part that closes something which the text opened stays. A stop string such as `<|im_start|>user` has a control token, which the final text lacks, so `TextPolicy` cuts before it removes those.

**Cost.** One more decoding of a sample in a run with stop strings. bug-224-reasoning-across-turns.md covers workers of 0.7.0.

**Tests.** tests/unit/policies/test_final_text.py.
