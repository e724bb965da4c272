"""Delays reveals and sample reads outside cell 0 until the cell has the root's run and version.

A call waits for a read of the root that begins after its arrival, so no clock is involved. All the
calls that arrive during one read share the next.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from rollex.ledger.client.replica_protocol import NEEDS_ROOT
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.replica.calls import Call
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import (
    GetCellUpdate,
    GetRunPosition,
    GetStatus,
    ReadSamples,
    RunPosition,
)

# Bound the queries that one node sends to the root, with and without waiting calls.
_MIN_INTERVAL_S = 0.015
_IDLE_INTERVAL_S = 0.5
# Longer than the idle interval and an election in cell 0.
_SILENCE_TIMEOUT_S = 1.5
# The client then repeats the call. This bounds the memory of the calls whose clients are gone.
_MAX_DELAY_S = 4.0


class _WaitingCall(NamedTuple):
    call: Call
    read_index: int
    deadline: float


def needs_root_barrier(call: Call, message: object) -> bool:
    return call.reveal_count > 0 or (isinstance(message, ReadSamples) and bool(message.sample_ids))


class RootBarrier:
    """Followers run it too, which shows whether they could take over from a leader."""

    def __init__(self, root: LedgerClient, cell_index: int) -> None:
        self._root_query = GetRunPosition(cell_index)
        self._root = root
        self._cell_position: RunPosition | None = None
        self._has_new_position = asyncio.Event()
        self._calls: deque[_WaitingCall] = deque()
        self._has_calls = asyncio.Event()
        self._started_read_count = 0
        self._answered_at = self._synchronized_at = time.monotonic()

    @property
    def is_root_silent(self) -> bool:
        return time.monotonic() - self._answered_at > _SILENCE_TIMEOUT_S

    @property
    def is_blocked(self) -> bool:
        return time.monotonic() - self._synchronized_at > _SILENCE_TIMEOUT_S

    def add_call(self, call: Call) -> None:
        deadline = time.monotonic() + _MAX_DELAY_S
        self._calls.append(_WaitingCall(call, self._started_read_count, deadline))
        self._has_calls.set()

    def record_cell_position(self, position: RunPosition | None) -> None:
        """Take the position of this node's applied state, which precedes every later proposal."""
        if position != self._cell_position:
            self._cell_position = position
            self._has_new_position.set()

    def expire_calls(self) -> None:
        while self._calls and self._calls[0].deadline <= time.monotonic():
            self._calls.popleft().call.responder.reply(NEEDS_ROOT)

    async def run(self, admit_call: Callable[[Call], None]) -> None:
        while True:
            self._has_calls.clear()
            idle_timer = asyncio.get_running_loop().call_later(
                _IDLE_INTERVAL_S, self._has_calls.set
            )
            next_read_at = time.monotonic() + _MIN_INTERVAL_S
            self._started_read_count += 1
            if await self._synchronize_cell():
                self._synchronized_at = time.monotonic()
                while self._calls and self._calls[0].read_index < self._started_read_count:
                    admit_call(self._calls.popleft().call)
            await asyncio.sleep(next_read_at - time.monotonic())
            await self._has_calls.wait()
            idle_timer.cancel()

    async def is_cell_unused(self) -> bool:
        """Return whether the root has abandoned this cell, or has a run and no machine in it."""
        cell_index = self._root_query.cell_index
        try:
            if cell_index in (await self._root.query(GetStatus())).abandoned_cell_indexes:
                return True
            update = await self._root.query(GetCellUpdate(cell_index))
        except RefusedError:
            return False
        has_had_run = update.view is not None or update.series.ended_count > 0
        return has_had_run and update.worker_count == 0 and not update.enrollments

    async def _synchronize_cell(self) -> bool:
        """Return whether the reconciler has brought the cell to the root's current position."""
        try:
            required = await self._root.query(self._root_query)
        except RefusedError:
            # The reconciler gets the same refusal, and logs it.
            return False
        self._answered_at = time.monotonic()
        try:
            while not (self._cell_position and self._cell_position.has_reached(required)):
                self._has_new_position.clear()
                remaining_s = self._answered_at + _IDLE_INTERVAL_S - time.monotonic()
                await asyncio.wait_for(self._has_new_position.wait(), remaining_s)
        except TimeoutError:
            return False
        return True
