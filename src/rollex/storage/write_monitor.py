"""Tracks whether a sequence of disk writes hangs or fails."""

import errno
import time

from rollex.storage.disk import HUNG_WRITE_TIMEOUT_S

# An error is forgotten after this long, because no later write may come to clear it.
ERROR_LIFETIME_S = 3.0


class WriteMonitor:
    def __init__(self) -> None:
        self._pending_since: float | None = None
        self._error: str | None = None
        self._lacks_space = False
        self._finished_at = 0.0

    @property
    def is_disk_full(self) -> bool:
        return self._lacks_space and time.monotonic() - self._finished_at < ERROR_LIFETIME_S

    def record_start(self) -> None:
        if self._pending_since is None:
            self._pending_since = time.monotonic()

    def record_result(self, error: OSError | None, *, has_more_writes: bool = False) -> None:
        """A full disk is no fault here: its node must still serve backups."""
        self._lacks_space = error is not None and error.errno == errno.ENOSPC
        self._error = None if error is None or self._lacks_space else str(error)
        self._finished_at = time.monotonic()
        self._pending_since = self._finished_at if has_more_writes else None

    def describe_fault(self) -> str | None:
        now, pending_since = time.monotonic(), self._pending_since
        if pending_since is not None and now - pending_since > HUNG_WRITE_TIMEOUT_S:
            return f"a write has taken over {HUNG_WRITE_TIMEOUT_S:.0f} s"
        return self._error if now - self._finished_at < ERROR_LIFETIME_S else None
