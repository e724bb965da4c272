"""The live blobs of which no store has a copy. No I/O."""

from collections.abc import Iterable

# A deletion that the peers had applied reaches this node's state within this much ledger time.
DELETION_DELAY_MS = 5000


class LostBlobs:
    def __init__(self) -> None:
        # The ledger time from which each counts as lost, unless it is deleted first.
        self._deadlines_ms: dict[bytes, int] = {}
        self._lost_digests: set[bytes] = set()

    def __len__(self) -> int:
        return len(self._lost_digests)

    def record_absence(self, digest: bytes, applied_time_ms: int, commit_time_ms: int) -> None:
        """Note that all three stores lack a blob that is live at `applied_time_ms`."""
        deadline_ms = max(applied_time_ms, commit_time_ms) + DELETION_DELAY_MS
        if self._deadlines_ms.setdefault(digest, deadline_ms) <= applied_time_ms:
            self._lost_digests.add(digest)

    def remove_digests(self, digests: Iterable[bytes]) -> None:
        for digest in digests if self._deadlines_ms else ():
            self._deadlines_ms.pop(digest, None)
            self._lost_digests.discard(digest)
