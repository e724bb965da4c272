# TRL's padding gave GPT-2 and Phi-3 wrong log-probabilities, or crashed each restart

**Found by** an independent model tester of the trainer's connectors.

**Cause.** TRL pads prompts on the left and completions on the right, with no position IDs. The padded length can also exceed a limit that every sample meets.

**Fix.** Each pass starts every row at position 0, and is as long as its longest row. Position IDs alone would not prevent LongRoPE's switch in every model.

**Cost.** Other models' gradients change by rounding, so a replay of steps that 0.7.0 published needs `allow_inexact_replay`.

**Tests.** `test_padding_changes_no_position` in tests/unit/integrations/test_trl.py.
