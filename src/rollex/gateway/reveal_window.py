"""Bounds a gateway process's reveals in flight by the leader's apply delay.

The log is FIFO, so each client's share of the applier is what it has in flight. A backlog therefore
waits in the gateway, where seals and verdicts can pass it (journal/intake-budget.md).
"""

# As in FAST TCP, each round trip scales the window toward `_TARGET_DELAY_S` and adds
# `_MIN_WINDOW_COUNT`, which gives the processes that have a backlog equal shares.
_MIN_WINDOW_COUNT, _MAX_WINDOW_COUNT = 32, 1024
_TARGET_DELAY_S = 0.2
_MAX_GROWTH = 2.0
# The reported delay is that of an earlier command, so it understates a growing queue. While it
# shows a queue, the part of a command's own latency beyond this counts as the delay.
_MAX_BASE_LATENCY_S = 1.0


class RevealWindow:
    def __init__(self) -> None:
        self._in_flight_count = 0
        self._window_count: float = _MIN_WINDOW_COUNT

    def take_slots(self, count: int) -> int:
        """Return how many of `count` waiting reveals may start. They are then in flight."""
        count = max(0, min(count, int(self._window_count) - self._in_flight_count))
        self._in_flight_count += count
        return count

    def release_slots(self, count: int, apply_delay_s: float, latency_s: float) -> None:
        window_count, gain = self._window_count, 0.5
        if apply_delay_s > _TARGET_DELAY_S and latency_s > _MAX_BASE_LATENCY_S + apply_delay_s:
            apply_delay_s, gain = latency_s - _MAX_BASE_LATENCY_S, 1.0
        growth = _TARGET_DELAY_S / max(apply_delay_s, _TARGET_DELAY_S / (1 + _MAX_GROWTH)) - 1
        if growth < 0:
            # The part of the window that is unused must not delay its reduction.
            window_count = min(window_count, self._in_flight_count + _MIN_WINDOW_COUNT)
        window_count += count * (growth + _MIN_WINDOW_COUNT / window_count) * gain
        self._window_count = min(max(window_count, _MIN_WINDOW_COUNT), _MAX_WINDOW_COUNT)
        self._in_flight_count -= count
