"""Predicts the applier's queue, so that commands that can wait are kept out of it.

The log fixes the order of commands, so only the leader, before it proposes them, can let an
acknowledgement pass other work (journal/registry.md).
"""

# Deferrable commands are proposed while the applier is predicted to have less work than this.
MAX_PREDICTED_QUEUE_MS = 8.0
# When batches are further apart, as on a slow disk, the limit is this many of their intervals.
# Otherwise the applier would idle between two batches.
QUEUED_BATCH_INTERVALS = 2
_MAX_BATCH_INTERVAL_MS = 500
_INTERVAL_SMOOTHING = 1 / 16
# While the applier restores a snapshot, its backlog counts every index that the snapshot covers.
# The next report renews the correction if the backlog is real.
MAX_BACKLOG_CORRECTION_MS = 1000.0
_COST_SMOOTHING = 1 / 64


class ApplierPacer:
    """Charges each entry the mean cost when it is proposed, and the difference once it has run."""

    def __init__(self) -> None:
        self._mean_cost_ms = 0.0
        self._busy_until_ms = 0.0
        self._batch_at_ms = 0
        self._mean_interval_ms = 0.0

    def get_delay_ms(self, now_ms: int) -> int:
        """If positive, a deferrable command should wait this long."""
        limit_ms = max(MAX_PREDICTED_QUEUE_MS, QUEUED_BATCH_INTERVALS * self._mean_interval_ms)
        return int(self._busy_until_ms - limit_ms - now_ms)

    def record_batch(self, now_ms: int) -> None:
        interval_ms = min(now_ms - self._batch_at_ms, _MAX_BATCH_INTERVAL_MS)
        self._mean_interval_ms += _INTERVAL_SMOOTHING * (interval_ms - self._mean_interval_ms)
        self._batch_at_ms = now_ms

    def record_proposal(self, now_ms: int) -> None:
        self._busy_until_ms = max(self._busy_until_ms, now_ms) + self._mean_cost_ms

    def record_backlog(self, entry_count: int, now_ms: int) -> None:
        """Correct the prediction, which omits the applier's I/O, from the entries it still has."""
        backlog_ms = min(entry_count * self._mean_cost_ms, MAX_BACKLOG_CORRECTION_MS)
        self._busy_until_ms = max(self._busy_until_ms, now_ms + backlog_ms)

    def record_job(self, entry_count: int, duration_ms: float) -> None:
        error_ms = duration_ms - entry_count * self._mean_cost_ms
        self._busy_until_ms += error_ms
        self._mean_cost_ms += error_ms / max(entry_count, 1 / _COST_SMOOTHING)
