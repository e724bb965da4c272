# An invented output without a call counted as a timeout

**Found by** the author of an attempt at bug [452](bug-452-invented-tool-output.md), by reading.

**How it showed.** A rescore marked its doubt as `VARIABLE` if the worker had an observation after a turn with no call, or with a call beyond `max_calls`. No repeat then refuted a lenient first host's pass, and a forger needed no program that never ends.

**Cause.** `answer_turn` returns None both for a timeout and for a turn without a call.

**Fix.** A tool can say which it was, with `may_answer_on_faster_host`. `python` does, so that doubt is reproducible. Other tools keep the weaker doubt until they define it.

**Cost.** None: the tool parses the turn again, and runs nothing.

**Tests.** `test_an_output_without_a_call_is_no_timeout` and `test_only_a_permitted_call_can_time_out`.
