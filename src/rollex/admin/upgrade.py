"""Stops every cell at an upgrade barrier, or lets it continue (docs/reference/operations.md)."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from pathlib import Path

from rollex.admin.cells import list_cell_indexes
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients, open_clients
from rollex.cluster.config.schema import LOOPBACK_HOST, Config
from rollex.cluster.local.processes import PROCESSES_DIRECTORY_NAME, LocalCluster
from rollex.cluster.roles import create_witness
from rollex.ledger.client.replica_protocol import BarrierState, NodeStatus
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import FenceCommands
from rollex.protocol.errors import RefusedError, RollexError, UnavailableError
from rollex.protocol.queries import GetStatus
from rollex.protocol.run import get_release
from rollex.storage.locks import lock_directory

POLL_INTERVAL_S = 0.2
_FENCE_TIMEOUT_S = 2.0

CellStatuses = Sequence[NodeStatus | None]


class _LocalReplicas(LocalCluster):
    """Runs only the replicas of a directory of `rollex up`, so no blob store changes."""

    def start_process(self, name: str) -> None:
        if name.startswith("replica-"):
            super().start_process(name)

    async def wait_for_quorum(self, timeout_s: float = ADMIN_TIMEOUT_S) -> None:
        """Wait for every node, and then briefly for leaders, which an abandoned cell may lack."""
        for cell in self.get_active_cells().values():
            while not all(await cell.ledger.get_node_statuses()):
                self.check_processes()
                await asyncio.sleep(POLL_INTERVAL_S)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                for cell in self.get_active_cells().values():
                    while not _has_leader(await cell.ledger.get_node_statuses()):
                        await asyncio.sleep(POLL_INTERVAL_S)

    async def _wait_for_stores(self) -> None:
        pass


@contextlib.asynccontextmanager
async def open_ledger(config: Config, config_path: Path) -> AsyncIterator[Clients]:
    """Connect to the cluster. If it is a stopped one of `rollex up`, run its replicas meanwhile."""
    directory = config_path.parent
    is_local = (
        config.listen_host == LOOPBACK_HOST and (directory / PROCESSES_DIRECTORY_NAME).is_dir()
    )
    async with open_clients(config) as clients:
        if not is_local or await _is_running(clients, directory):
            yield clients
            return
    async with _LocalReplicas(directory) as cluster, contextlib.AsyncExitStack() as stack:
        # The replicas start without markers, and so need the report of a stopped gateway.
        for index in range(len(cluster.clients.cells)):
            witness = create_witness(cluster.config.select_cell(index))
            await stack.enter_async_context(witness.run_in_background())
        yield cluster.clients


async def _is_running(clients: Clients, directory: Path) -> bool:
    try:
        return any(await clients.ledger.get_node_statuses())
    except RefusedError:
        # Another program may have taken a port of the stopped cluster.
        with contextlib.suppress(RollexError), lock_directory(directory):
            return False
        raise


async def select_ledgers(clients: Clients) -> dict[int, LedgerClient]:
    """Omit, by cell index, each abandoned cell without a leader. `rollex up` still starts one."""
    indexes = await list_cell_indexes(clients)
    return {
        index: cell.ledger
        for index, cell in enumerate(clients.cells)
        if index in indexes or _has_leader(await cell.ledger.get_node_statuses())
    }


async def prepare_upgrade(
    ledgers: Mapping[int, LedgerClient], max_missing_count: int, timeout_s: float
) -> dict[int, CellStatuses]:
    """Return each cell's statuses, in which a node that has missed the barrier is None."""
    await _check_cells(ledgers, max_missing_count, timeout_s)
    cells, obstacles = await _poll_cells(
        ledgers, True, lambda nodes: _describe_unprepared_cell(nodes, max_missing_count), timeout_s
    )
    if obstacles:
        raise RollexError(
            f"not every node is prepared after {timeout_s:g} s: {obstacles}. Cells may have "
            "stopped at the barrier; repeat this command, or pass --cancel to let them continue"
        )
    return cells


async def describe_pending_replay(root: LedgerClient) -> str | None:
    """Return a notice if the trainer of the next release would have to recompute versions."""
    try:
        status = await root.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)
    except UnavailableError as error:
        return f"Cannot compare the checkpoint with the latest version: {error}"
    if status.checkpoint_version == status.version:
        return None
    return (
        f"The checkpoint is at version {status.checkpoint_version}, so the upgraded trainer must "
        f"recompute the weights up to version {status.version} exactly. If the upgrade changes its "
        "arithmetic, pass --cancel, stop the trainer at a checkpoint, and prepare again."
    )


async def cancel_upgrade(ledgers: Mapping[int, LedgerClient], timeout_s: float) -> None:
    async def cancel_barrier(cell_index: int, ledger: LedgerClient) -> str | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while True:
                    await ledger.cancel_barrier()
                    with contextlib.suppress(UnavailableError):
                        # A command takes effect only in a cell that is past the barrier.
                        await ledger.submit(FenceCommands(), timeout_s=_FENCE_TIMEOUT_S)
                        return None
        return str(cell_index)

    # If one cell has passed to the next release, the others must stay prepared to follow it.
    await _check_cells(ledgers, 1, timeout_s)
    results = await asyncio.gather(*map(cancel_barrier, ledgers, ledgers.values()))
    if indexes := [result for result in results if result is not None]:
        raise UnavailableError(
            f"cell {' and '.join(indexes)} took no command within {timeout_s:g} s; start two of "
            f"its nodes with {get_release()}, and repeat this command"
        )


async def _check_cells(
    ledgers: Mapping[int, LedgerClient], max_missing_count: int, timeout_s: float
) -> None:
    """Raise unless every cell has a leader, and runs this release."""
    _, obstacles = await _poll_cells(
        ledgers,
        False,
        lambda nodes: _describe_unready_cell(nodes, max_missing_count),
        min(ADMIN_TIMEOUT_S, timeout_s),
    )
    if obstacles:
        raise RollexError(f"this command has changed nothing: {obstacles}")


async def _poll_cells(
    ledgers: Mapping[int, LedgerClient],
    is_barrier_sent: bool,
    describe_obstacle: Callable[[CellStatuses], str],
    duration_s: float,
) -> tuple[dict[int, CellStatuses], str]:
    deadline_s = asyncio.get_running_loop().time() + duration_s
    while True:
        # All cells stop together, so that none continues as if another had failed.
        statuses = await asyncio.gather(
            *(
                ledger.request_barrier() if is_barrier_sent else ledger.get_node_statuses()
                for ledger in ledgers.values()
            )
        )
        cells: dict[int, CellStatuses] = dict(zip(ledgers, statuses, strict=True))
        obstacles = "; ".join(
            f"in cell {index}, {obstacle}"
            for index, nodes in cells.items()
            if (obstacle := describe_obstacle(nodes))
        )
        if not obstacles or asyncio.get_running_loop().time() > deadline_s:
            return cells, obstacles
        await asyncio.sleep(POLL_INTERVAL_S)


def _describe_unready_cell(nodes: CellStatuses, max_missing_count: int) -> str:
    if indexes := [node.node_index for node in nodes if node and node.barrier_state is None]:
        return (
            f"node {_join_indexes(indexes)} runs an earlier release, or is not in service; "
            f"restart it with {get_release()}, or stop `rollex up`"
        )
    indexes = [index for index, node in enumerate(nodes) if node is None]
    if len(indexes) > max_missing_count:
        remedy = ", or pass --allow-missing-node if it is lost" if len(indexes) == 1 else ""
        names = _join_indexes(indexes)
        return f"node {names} does not answer; start it with {get_release()}{remedy}"
    if not _has_leader(nodes):
        return "no node leads; `rollex status` says why"
    return ""


def _describe_unprepared_cell(nodes: CellStatuses, max_missing_count: int) -> str:
    if obstacle := _describe_unready_cell(nodes, max_missing_count):
        return obstacle
    # A follower that lags may yet receive commands that the leader logged after the barrier.
    leader = max((n for n in nodes if n and n.role == "leader"), key=lambda node: node.term)
    indexes = [
        node.node_index
        for node in filter(None, nodes)
        if node.barrier_state is not BarrierState.PREPARED
        or (node.term, node.last_index) != (leader.term, leader.last_index)
    ]
    return f"node {_join_indexes(indexes)} has no snapshot at the barrier" if indexes else ""


def _has_leader(nodes: CellStatuses) -> bool:
    return any(node and node.role == "leader" for node in nodes)


def _join_indexes(indexes: list[int]) -> str:
    return " and ".join(map(str, indexes))
