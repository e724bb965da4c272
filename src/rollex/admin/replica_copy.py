"""Copy a running replica's files over the network, and load its snapshot and committed log."""

import asyncio
import contextlib
import logging
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from rollex.consensus.durability import DurableState
from rollex.consensus.log import Entry, Log
from rollex.exchange.machine import Exchange
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.envelopes import Envelope, LogCommand, decode_log_entry
from rollex.protocol.errors import (
    CorruptDataError,
    Reason,
    RefusedError,
    RollexError,
    UnavailableError,
)
from rollex.storage.disk import Disk
from rollex.storage.replica_storage import ReplicaStorage

CATCH_UP_TIMEOUT_S = 30.0
CATCH_UP_POLL_INTERVAL_S = 0.05

_logger = logging.getLogger(__name__)


class SourceChangedError(RollexError):
    """The running cluster deleted something before it was copied."""


@dataclass(frozen=True)
class ReplicaCopy:
    exchange: Exchange
    entries: list[Entry]

    def replay_log(self, is_past_end: Callable[[LogCommand], bool]) -> bool:
        """Apply the entries before the first that `is_past_end`, and return whether one is."""
        for entry in self.entries:
            if entry.command:
                command = decode_log_entry(entry.command)
                if isinstance(command, Envelope) and is_past_end(command):
                    return True
                self.exchange.apply_entry(command, entry.time_ms)
        return False


async def copy_replica(ledger: LedgerClient, cell_id: bytes, node_index: int | None) -> ReplicaCopy:
    """The copy has every entry that was committed before the call. None chooses any node.

    A replica does not repair its files while it runs, so they may be damaged. If they give no
    such copy, the other nodes are tried.
    """
    node = await _wait_for_durable_commits(ledger, node_index)
    tried_indexes = set()
    while True:
        try:
            return await _copy_node(ledger, cell_id, node)
        except SourceChangedError as error:
            tried_indexes.add(node.node_index)
            nodes = filter(None, await ledger.get_node_statuses())
            others = [n for n in nodes if n.has_current_log and n.node_index not in tried_indexes]
            if not others:
                raise
            _logger.warning(
                "%s, so another node is copied. If this repeats, restart node %d, which then "
                "repairs its files",
                error,
                node.node_index,
            )
        other_index = min(others, key=lambda each: each.role == "leader").node_index
        node = await _wait_for_durable_commits(ledger, other_index)


async def _copy_node(ledger: LedgerClient, cell_id: bytes, node: NodeStatus) -> ReplicaCopy:
    durable, chunks = await _load_replica(ledger, cell_id, node.node_index)
    entry_count = max(0, _get_durable_commit_index(node) - durable.snapshot.index)
    if len(durable.entries) < entry_count:
        raise SourceChangedError(f"the log of node {node.node_index} lacks committed entries")
    return ReplicaCopy(_decode_snapshot(chunks), durable.entries[:entry_count])


async def copy_newest_replica(
    ledger: LedgerClient, cell_id: bytes, node_indexes: list[int]
) -> tuple[int, ReplicaCopy] | None:
    """Return the node with the newest log, unless all are empty. It needs no quorum.

    The copy includes the entries after the node's commit index, which may have been acknowledged.
    """
    loaded = {index: await _load_replica(ledger, cell_id, index) for index in node_indexes}
    logs = {index: Log(each.snapshot, each.entries) for index, (each, _) in loaded.items()}
    indexes_by_ledger: dict[int, list[int]] = {}
    for index, (durable, _) in loaded.items():
        # A leader may replace an uncommitted first entry, and a pending restore has no ID yet.
        if logs[index].ledger_id and (durable.commit_index or durable.snapshot.index):
            indexes_by_ledger.setdefault(logs[index].ledger_id, []).append(index)
    if len(indexes_by_ledger) > 1:
        raise RollexError(
            f"nodes {' and '.join(map(str, indexes_by_ledger.values()))} have the logs of "
            "different ledgers, as after a restore or a start on unmounted volumes, so neither "
            "is the newer one; stop all nodes but those of the ledger to recover"
        )
    positions = {index: log.last_position for index, log in logs.items()}
    if not any(position.log_index for position in positions.values()):
        return None
    node_index = max(positions, key=positions.__getitem__)
    durable, chunks = loaded[node_index]
    return node_index, ReplicaCopy(_decode_snapshot(chunks), durable.entries)


def _decode_snapshot(chunks: list[bytes]) -> Exchange:
    return Exchange.decode_snapshot(b"".join(chunks)) if chunks else Exchange()


async def _load_replica(
    ledger: LedgerClient, cell_id: bytes, node_index: int
) -> tuple[DurableState, list[bytes]]:
    with _create_temporary_directory() as name:
        directory, unused_marker = Path(name, "replica").resolve(), Path(name, "marker")
        try:
            await _download_files(ledger, node_index, directory)
        except UnavailableError as error:
            raise SourceChangedError(f"node {node_index} stopped answering: {error}") from error
        # The copy is like the directory after a power loss.
        storage = ReplicaStorage(directory, unused_marker, cell_id, Disk())
        try:
            with contextlib.closing(storage):
                return await asyncio.to_thread(storage.load_state)
        except CorruptDataError as error:
            raise SourceChangedError(
                f"the files of node {node_index} do not load: {error}"
            ) from error


@contextlib.contextmanager
def _create_temporary_directory() -> Iterator[str]:
    name = "a temporary directory"
    try:
        with tempfile.TemporaryDirectory(prefix="rollex-backup-") as name:
            yield name
    except OSError as error:
        raise RollexError(
            f"cannot copy a replica's snapshot and log to {name}: {error}; set TMPDIR to a "
            "directory with space for them"
        ) from error


async def _wait_for_durable_commits(ledger: LedgerClient, node_index: int | None) -> NodeStatus:
    """Return a node that has on its disk all that is committed now, a follower if possible.

    A node that is starting, is in an election or misses a status request gets time to return.
    """
    nodes = await ledger.get_node_statuses()
    commit_index = max((node.commit_index for node in nodes if node), default=0)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(CATCH_UP_TIMEOUT_S):
            while True:
                serving = [
                    n
                    for n in nodes
                    if n and n.has_current_log and node_index in (None, n.node_index)
                ]
                node = min(serving, key=lambda each: each.role == "leader", default=None)
                if node and _get_durable_commit_index(node) >= commit_index:
                    return node
                await asyncio.sleep(CATCH_UP_POLL_INTERVAL_S)
                nodes = await ledger.get_node_statuses()
    raise UnavailableError("the node to copy lags or is not in the quorum; back up another node")


def _get_durable_commit_index(node: NodeStatus) -> int:
    return min(node.commit_index, node.durable_index)


async def _download_files(ledger: LedgerClient, node_index: int, directory: Path) -> None:
    for name in await ledger.list_files(node_index):
        path = (directory / name).resolve()
        if not path.is_relative_to(directory):
            raise CorruptDataError(f"node {node_index} lists {name!r}, outside its directory")
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            with path.open("wb") as file:
                while chunk := await ledger.read_file(node_index, name, file.tell()):
                    file.write(chunk)
        except RefusedError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            raise SourceChangedError(f"node {node_index}: {error.detail}") from error
