"""Makes a server a witness of its cell's ledger (`rollex.consensus.witnesses`)."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import msgspec

from rollex.consensus.witnesses import (
    MAX_COMMIT_POINTS,
    CommitPoint,
    WitnessReport,
    merge_commit_points,
)
from rollex.ledger.client.node_timeouts import SILENCE_TIMEOUT_S
from rollex.ledger.client.replica_protocol import (
    Method,
    WitnessReply,
)
from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import RefusedError, RollexError, UnavailableError
from rollex.storage.atomic_files import write_atomically
from rollex.storage.disk import Disk
from rollex.storage.framing import encode_frame, iterate_frames
from rollex.storage.unreadable_files import read_optional_file
from rollex.transport.client import RpcClient
from rollex.transport.security import Security

REPORT_INTERVAL_S = 0.2
SAVE_INTERVAL_S = 1.0

_points_decoder = msgspec.msgpack.Decoder(list[CommitPoint])
_reply_decoder = msgspec.msgpack.Decoder(WitnessReply)
_logger = logging.getLogger(__name__)


class Witness:
    """Several processes may share `path`. A failure of its disk does not stop the server."""

    def __init__(
        self, path: Path, addresses: Sequence[str], security: Security, *, shares_ledger_disk: bool
    ) -> None:
        self._path = path
        self._shares_ledger_disk = shares_ledger_disk
        self._nodes = [
            RpcClient(a, security, silence_timeout_s=SILENCE_TIMEOUT_S) for a in addresses
        ]
        self._points: dict[int, CommitPoint] = {}
        self._saved_point: CommitPoint | None = None
        self._is_loaded = False
        self._has_logged_error = False

    def add_point(self, point: CommitPoint) -> None:
        merge_commit_points(self._points, [point])

    @contextlib.asynccontextmanager
    async def run_in_background(self) -> AsyncIterator[None]:
        """If `run` raises, cancel the block and raise that error."""
        try:
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(self.run())
                yield
                task.cancel()
        except BaseExceptionGroup as group:
            error = group.exceptions[0]
            raise error from error.__cause__

    async def run(self) -> None:
        """Run until cancelled. Raise `RollexError` if the ledger has resumed without its point."""
        await self._exchange_with_file()
        try:
            async with asyncio.TaskGroup() as tasks:
                for node in self._nodes:
                    tasks.create_task(self._report_points(node))
                while True:
                    await asyncio.sleep(SAVE_INTERVAL_S)
                    await self._exchange_with_file()
        except* RollexError as group:
            raise group.exceptions[0] from None
        finally:
            for node in self._nodes:
                node.close()
            with contextlib.suppress(RollexError, OSError):
                self._save_points(self._list_points())

    def _list_points(self) -> list[CommitPoint]:
        return [*self._points.values()][-MAX_COMMIT_POINTS:]

    async def _report_points(self, node: RpcClient) -> None:
        while True:
            with contextlib.suppress(RefusedError, UnavailableError):
                await self._report_once(node)
            await asyncio.sleep(REPORT_INTERVAL_S)

    async def _report_once(self, node: RpcClient) -> None:
        # With an unreadable file, an empty report does not mean that this server has seen nothing.
        has_memory = self._is_loaded or bool(self._points)
        is_independent = has_memory and not self._shares_ledger_disk
        report = WitnessReport(self._list_points(), is_independent, self._saved_point)
        body = msgspec.msgpack.encode(report)
        reply = decode_message(_reply_decoder, await node.call(Method.REPORT_COMMIT_POINTS, body))
        if reply.is_rolled_back:
            raise RollexError(
                "the ledger lacks entries that this server has seen committed, so it has resumed "
                "from old disks. Put the newer disks back, or give the run a new ID with `rollex "
                f"backup create` and `rollex backup restore`. The evidence is in {self._path}"
            )
        merge_commit_points(self._points, filter(None, [reply.commit_point]))

    async def _exchange_with_file(self) -> None:
        try:
            merge_commit_points(self._points, await asyncio.to_thread(self._load_points))
            self._is_loaded = True
            await asyncio.to_thread(self._save_points, points := self._list_points())
            self._saved_point = points[-1] if points else None
        except (RollexError, OSError) as error:
            # Another process that writes the file at this moment causes an error without a cause.
            is_fault = isinstance(error, OSError) or error.__cause__ is not None
            if is_fault and not self._has_logged_error:
                self._has_logged_error = True
                _logger.warning("cannot remember how far the ledger has come: %s", error)

    def _load_points(self) -> list[CommitPoint]:
        body = next(iterate_frames(read_optional_file(self._path) or b""), None)
        return [] if body is None else decode_message(_points_decoder, body)

    def _save_points(self, points: list[CommitPoint]) -> None:
        stored = self._load_points()
        latest = {point.ledger_id: point for point in stored}
        merge_commit_points(latest, points)
        if (points := [*latest.values()][-MAX_COMMIT_POINTS:]) != stored:
            Disk().create_directory(self._path.parent)
            with write_atomically(self._path) as partial_path:
                partial_path.write_bytes(encode_frame(msgspec.msgpack.encode(points)))
