"""One worker's share of a server: a bounded number of streams, and two copies of each file."""

import asyncio
import contextlib
from collections import Counter, deque
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass, field

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_SESSIONS_PER_WORKER

# A worker's streams include those that relays open for it.
MAX_STREAMS_PER_WORKER = 16 * MAX_SESSIONS_PER_WORKER
# The second copy is for streams that were interrupted.
_COPIES_PER_WORKER = 2
# Most workers read only recent files. A file's counts restart once, when it is no longer recent,
# which frees their memory.
_RECENT_FILE_COUNT = 64
_MAX_TRACKED_FILES = 16_384


@dataclass(slots=True)
class _Reader:
    stream_count: int = 0
    excess_lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class Readers:
    def __init__(self, max_stream_count: int) -> None:
        self._free_stream_count = max_stream_count
        # By worker ID, while it has a stream.
        self._readers: dict[int, _Reader] = {}
        # By index digest, oldest first, and then by worker ID. The complement of that ID counts
        # the worker's requests for the index.
        self._requested_bytes: dict[bytes, Counter[int]] = {}
        self._recent_counts: deque[Counter[int]] = deque()

    @contextlib.contextmanager
    def open_stream(self, worker_id: int) -> Iterator[None]:
        reader = self._readers.get(worker_id) or _Reader()
        if reader.stream_count == MAX_STREAMS_PER_WORKER:
            raise RefusedError(Reason.RATE_LIMITED, "too many streams")
        if self._free_stream_count == 0:
            raise RefusedError(Reason.UNAVAILABLE, "too many streams")
        self._readers[worker_id] = reader
        self._free_stream_count -= 1
        reader.stream_count += 1
        try:
            yield
        finally:
            self._free_stream_count += 1
            reader.stream_count -= 1
            if reader.stream_count == 0:
                del self._readers[worker_id]

    @contextlib.asynccontextmanager
    async def charge_bytes(
        self,
        worker_id: int,
        index_digest: bytes,
        byte_count: int,
        file_size: int,
        is_relayed: bool = False,
    ) -> AsyncIterator[bool]:
        """Yield whether an open stream exceeds the share. A worker's excess streams take turns.

        Other workers wait for a relay's stream, so that one is refused instead of delayed.
        """
        if index_digest not in self._requested_bytes:
            self._track_file(index_digest)
        requested_bytes = self._requested_bytes[index_digest]
        requested_bytes[worker_id] += byte_count
        is_excess = requested_bytes[worker_id] > _COPIES_PER_WORKER * file_size
        if is_excess and is_relayed:
            raise RefusedError(Reason.RATE_LIMITED, f"worker {worker_id} has had its share")
        async with self._readers[worker_id].excess_lock if is_excess else contextlib.nullcontext():
            yield is_excess

    def take_unpaced_index(self, worker_id: int, index_digest: bytes) -> bool:
        """Return whether this request is among the worker's first for the index of a charged file.

        Peers cannot help a worker without the index, so it must not wait behind chunks.
        """
        counts = self._requested_bytes[index_digest]
        counts[~worker_id] += 1
        return counts[~worker_id] <= _COPIES_PER_WORKER

    def _track_file(self, index_digest: bytes) -> None:
        self._requested_bytes[index_digest] = Counter()
        self._recent_counts.append(self._requested_bytes[index_digest])
        if len(self._recent_counts) > _RECENT_FILE_COUNT:
            self._recent_counts.popleft().clear()
        if len(self._requested_bytes) > _MAX_TRACKED_FILES:
            del self._requested_bytes[next(iter(self._requested_bytes))]
