"""The owner's cap on uploads to the gateways, which outlasts each connection."""

import time


class UploadPacer:
    """Charged bytes exceed `bytes_per_s` by at most one frame, if senders wait. None is no cap."""

    def __init__(self, bytes_per_s: float | None = None) -> None:
        self._bytes_per_s = bytes_per_s
        self._idle_at = 0.0

    def charge_bytes(self, byte_count: int) -> None:
        if self._bytes_per_s is not None:
            self._idle_at = max(self._idle_at, time.monotonic()) + byte_count / self._bytes_per_s

    def estimate_duration_s(self, byte_count: int) -> float:
        return 0.0 if self._bytes_per_s is None else byte_count / self._bytes_per_s

    def get_delay_s(self) -> float:
        """Return the time until the charged bytes would have been sent at `bytes_per_s`."""
        return max(0.0, self._idle_at - time.monotonic())
