"""One attempt at a file: which pieces are present, and which a source is sending."""

import asyncio
import time
from collections.abc import Callable, Coroutine

from prometheus_client import Counter

from rollex.weights.swarm.pieces import PieceFile

# Another source may send a piece once it has taken this many times as long as is usual.
_OVERDUE_FACTOR = 3.0
_MIN_OVERDUE_S = 0.5
_INITIAL_PIECE_S = 1.0
_SMOOTHING = 0.25

RECEIVED_BYTES = Counter(
    "rollex_weight_received_bytes", "Bytes of chunks that this worker downloaded", ["source"]
)


class Transfer:
    """`on_piece` is called when a piece is written, and `on_release` when one is open again.

    `outcome` is None when the file is complete, or else the first error of a task.
    """

    def __init__(
        self,
        file: PieceFile,
        on_piece: Callable[[], None],
        on_release: Callable[[], None],
        seconds_per_byte: float = 0.0,
    ) -> None:
        self.file = file
        self.index_digest = file.download.index_digest
        self.outcome: asyncio.Future[BaseException | None] = asyncio.Future()
        self._on_piece = on_piece
        self._on_release = on_release
        self._reserved_mask = self._overdue_mask = 0
        # If it is set, the next reservation clears it.
        self._accepted_mask: int | None = None
        self._piece_s = seconds_per_byte * file.piece_bytes or _INITIAL_PIECE_S
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def seconds_per_byte(self) -> float:
        """Of one source, on average. The next transfer starts with it."""
        return self._piece_s / max(1, self.file.piece_bytes)

    @property
    def taken_mask(self) -> int:
        """The pieces that are present, or that a source is expected to deliver soon."""
        return self.file.present_mask | self._reserved_mask

    @property
    def open_mask(self) -> int:
        """The pieces to ask for. An overdue one may still arrive, so it waits for all others."""
        if self.outcome.done():
            return 0
        mask = self.file.full_mask & ~self.taken_mask
        if self._accepted_mask is not None:
            return mask & self._accepted_mask
        return mask & ~self._overdue_mask or mask

    def accept_one_piece(self, mask: int) -> None:
        self._accepted_mask = mask

    def reserve_pieces(self, mask: int) -> asyncio.TimerHandle:
        """Return the timer that releases the pieces when they are overdue."""
        loop, open_mask = asyncio.get_running_loop(), self.open_mask
        self._reserved_mask |= mask
        self._accepted_mask = self._accepted_mask and 0
        if self.open_mask & ~open_mask:
            loop.call_soon(self._on_release)
        delay_s = max(_MIN_OVERDUE_S, _OVERDUE_FACTOR * self._piece_s)
        return loop.call_later(delay_s, self.release_pieces, mask, True)

    def release_pieces(self, mask: int, is_overdue: bool = False) -> None:
        open_mask = self.open_mask
        self._reserved_mask &= ~mask
        self._overdue_mask = self._overdue_mask | mask if is_overdue else self._overdue_mask & ~mask
        if self.open_mask != open_mask:
            self._on_release()

    def record_piece_time(self, reserved_at: float) -> None:
        """The time is clipped, so that a source that trickles cannot set the pace."""
        elapsed_s = min(time.monotonic() - reserved_at, _OVERDUE_FACTOR * self._piece_s)
        self._piece_s += _SMOOTHING * (elapsed_s - self._piece_s)

    def add_piece(self, piece_index: int) -> None:
        self.file.present_mask |= 1 << piece_index
        self._on_piece()
        if self.file.present_mask == self.file.full_mask:
            self.set_outcome(None)

    def set_outcome(self, error: BaseException | None) -> None:
        if not self.outcome.done():
            self.outcome.set_result(error)

    def start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    async def close(self) -> None:
        self.outcome.cancel()
        for task in self._tasks:
            task.cancel()
        if self._tasks:
            await asyncio.wait(self._tasks)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            self.set_outcome(error)
