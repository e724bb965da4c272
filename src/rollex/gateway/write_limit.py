"""How many bytes a gateway process puts in one write to the stores. No I/O and no clock."""

_MIN_BYTES_PER_WRITE, _MAX_BYTES_PER_WRITE = 32 * 1024, 512 * 1024
# Writes shrink until they take this long. On a slow link, the concurrent ones then complete at
# short intervals and well within the lifetime of their receipts (journal/repair-pacing.md).
_MAX_WRITE_DURATION_S = 4.0
# A write of this share of the limit that has found a free slot shows the stores' latency.
_SMALL_WRITE_SHARE = 1 / 16
# A smaller write saves none of that, and may wait as long again for the fsync in progress.
_LATENCY_FACTOR, _MAX_SLOW_WRITE_DURATION_S = 2.5, 7.0


class WriteLimit:
    def __init__(self) -> None:
        self.size_bytes: float = _MAX_BYTES_PER_WRITE
        # The duration of the last small write, or of a faster one since.
        self.latency_s = 0.0

    def record_write(
        self, size_bytes: int, duration_s: float, limit_bytes: float, *, has_waited: bool
    ) -> None:
        """`limit_bytes` is the limit at the write's start. `has_waited` is whether for a slot."""
        is_small = size_bytes <= _SMALL_WRITE_SHARE * limit_bytes and not has_waited
        self.latency_s = duration_s if is_small else min(self.latency_s, duration_s)
        target_s = min(_LATENCY_FACTOR * self.latency_s, _MAX_SLOW_WRITE_DURATION_S)
        target_s = max(target_s, _MAX_WRITE_DURATION_S)
        if size_bytes * target_s >= _MAX_BYTES_PER_WRITE * duration_s:
            self.size_bytes = _MAX_BYTES_PER_WRITE
        elif duration_s <= target_s:
            self.size_bytes = max(size_bytes * target_s / duration_s, limit_bytes)
        elif not is_small:
            self.size_bytes = max(size_bytes * target_s / duration_s, _MIN_BYTES_PER_WRITE)
