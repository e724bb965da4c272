"""Limits a batch to the size at which a machine's decoding speed stops rising much.

A step takes a fixed time, in which it reads the weights, and a time for each row. Once the rows
dominate, a larger batch only makes each sample slower, and so more likely to go stale. The rows of
long prompts dominate at any size, down to one sample.
"""

import statistics
from collections import deque

MIN_BATCH_SIZE = 8
# The rows then take eight times the fixed time, so no batch is more than an eighth faster.
_MAX_TIME_RATIO = 8
_WINDOW_SIZE = 15
_MIN_PREFILL_STEP_COUNT = 3
# A batch whose prompts take less time than this waits for the round trips of its leases.
_MIN_PREFILL_TIME_S = 0.5
# Beyond this many finished samples, the earlier ones count half.
_MAX_FINISHED_COUNT = 64


class StepTimes:
    """Medians keep a pause of the process out of the estimates."""

    def __init__(self) -> None:
        self._fixed_times_s: deque[float] = deque(maxlen=_WINDOW_SIZE)
        self._row_times_s: deque[float] = deque(maxlen=_WINDOW_SIZE)
        self._prefill_row_times_s: deque[float] = deque(maxlen=_WINDOW_SIZE)
        # The tokens include those of running samples, since the short ones finish first.
        self._token_count = self._finished_count = 0.0

    @property
    def fixed_time_s(self) -> float:
        return statistics.median_low(self._fixed_times_s or [0.0])

    def record_small_step(self, duration_s: float) -> None:
        self._fixed_times_s.append(duration_s)

    def record_decoding_step(self, row_count: int, duration_s: float) -> None:
        if row_count >= MIN_BATCH_SIZE:
            self._row_times_s.append((duration_s - self.fixed_time_s) / row_count)

    def record_prefill_step(self, row_count: int, duration_s: float) -> None:
        if row_count >= MIN_BATCH_SIZE:
            self._prefill_row_times_s.append((duration_s - self.fixed_time_s) / row_count)

    def record_tokens(self, token_count: int, finished_count: int) -> None:
        factor = 0.5 if self._finished_count > _MAX_FINISHED_COUNT else 1.0
        self._token_count = factor * self._token_count + token_count
        self._finished_count = factor * self._finished_count + finished_count

    def estimate_prompt_limit(self, prompt_length: float, max_length: float) -> int | None:
        """Return the batch size at which prompts of `prompt_length` dominate, if that is known."""
        if len(self._prefill_row_times_s) < _MIN_PREFILL_STEP_COUNT:
            return None
        if (prompt_time_s := prompt_length * statistics.median(self._prefill_row_times_s)) <= 0:
            return None
        length = max_length
        if self._finished_count >= MIN_BATCH_SIZE:
            length = min(length, self._token_count / self._finished_count)
        prefill_time_s = max(_MIN_PREFILL_TIME_S, _MAX_TIME_RATIO * self.fixed_time_s * length)
        return max(1, int(prefill_time_s / prompt_time_s))

    def estimate_batch_size(self) -> int | None:
        """Return None if the measurements set no limit."""
        if len(self._row_times_s) < _WINDOW_SIZE:
            return None
        if (row_time_s := statistics.median(self._row_times_s)) <= 0:
            return None
        return max(MIN_BATCH_SIZE, int(_MAX_TIME_RATIO * self.fixed_time_s / row_time_s))
