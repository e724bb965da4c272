"""How far a runner's sequences are, and how fast they advance."""

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

# The speed averages over about this much decoding time.
_AVERAGING_TIME_S = 2.0
_MAX_WEIGHT = 0.5


@dataclass(slots=True)
class SequenceProgress:
    # As of the last call of its engine.
    token_count: int = 0
    # The count at which the engine suspends it.
    token_limit: int = 0
    call_started_at: float = math.inf
    is_waiting_for_tool: bool = False
    # The tool's answer, until the engine's next call.
    observation_ids: list[int] | None = None


class DecodeProgress:
    """Shared by the engines of one runner. `on_change` is called after each call of an engine."""

    def __init__(self) -> None:
        # Of one sequence while it decodes; 0 until it is measured.
        self.tokens_per_s = 0.0
        self.sequences: dict[int, SequenceProgress] = {}
        # The episodes that wait for their tools, and whose slots another sequence may use.
        self.suspended_ids: set[int] = set()
        self.on_change: Callable[[], None] = lambda: None
        # Gets the sample IDs of the jobs that have left the batch, and whose scoring begins.
        self.on_generated: Callable[[Sequence[int]], None] = lambda _: None
        self._measured_s = 0.0

    def estimate_token_count(self, sample_id: int) -> float:
        """Include what the call in progress has probably generated so far."""
        if (sequence := self.sequences.get(sample_id)) is None:
            return 0.0
        elapsed_s = max(0.0, time.monotonic() - sequence.call_started_at)
        remaining_count = max(0, sequence.token_limit - sequence.token_count)
        return sequence.token_count + min(remaining_count, self.tokens_per_s * elapsed_s)

    def record_call(self, token_count: int, duration_s: float) -> None:
        """`token_count` is the most that the call added to one sequence."""
        if duration_s > 0 and (token_count or self._measured_s):
            # One call may span a sleep of the machine.
            duration_limit_s = _MAX_WEIGHT * _AVERAGING_TIME_S
            weight_s = min(duration_s, duration_limit_s)
            self._measured_s = min(self._measured_s + weight_s, _AVERAGING_TIME_S)
            error = token_count / duration_s - self.tokens_per_s
            self.tokens_per_s += error * weight_s / self._measured_s
        self.on_change()
