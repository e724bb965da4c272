"""Reach the cell that owns a record, or every cell. A result omits only abandoned cells."""

from collections.abc import Awaitable, Callable, Container
from typing import TypeVar

from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.ledger.client.cells import CellClients
from rollex.protocol.cells import get_worker_cell_index
from rollex.protocol.commands import FollowRoot
from rollex.protocol.errors import ConfigError, RollexError, UnavailableError
from rollex.protocol.queries import (
    CheckCellUpdate,
    GetCellUpdate,
    GetPosition,
    GetStatus,
    ListSteps,
    LocateAccount,
)

T = TypeVar("T")

# The time allowed for a change to pass between cell 0 and another cell.
PROPAGATION_WAIT_S = ADMIN_TIMEOUT_S / 2
OTHER_RUN_PROBLEM = (
    "it has another run than cell 0; after `rollex run new` it needs to reach cell 0, "
    "and otherwise restore every cell from the same backup"
)


async def list_cell_indexes(clients: Clients) -> list[int]:
    """Omit abandoned cells. Refuse a configuration from before the last `rollex cell add`."""
    status = await clients.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)
    if status.cell_count > len(clients.cells):
        raise ConfigError(
            f"the cluster has {status.cell_count} cells, but this rollex.toml lists "
            f"{len(clients.cells)}; use the one that `rollex cell add` wrote"
        )
    return [i for i in range(len(clients.cells)) if i not in status.abandoned_cell_indexes]


async def find_cell(clients: Clients, cell_index: int) -> CellClients:
    """For the index of no cell, return cell 0, which reports the record as not found."""
    if cell_index == 0 or cell_index in await list_cell_indexes(clients):
        return clients.cells[cell_index]
    if cell_index < len(clients.cells):
        raise RollexError(f"the record was in cell {cell_index}, which is abandoned")
    return clients


async def find_worker_cell(clients: Clients, worker_id: int) -> CellClients:
    return await find_cell(clients, get_worker_cell_index(worker_id))


async def find_account_cell(clients: Clients, name: str) -> CellClients:
    """Return the account's cell, once it has every machine that the account has enrolled."""
    query = LocateAccount(name)
    index = await clients.ledger.query(query, wait_s=PROPAGATION_WAIT_S, timeout_s=ADMIN_TIMEOUT_S)
    if index is None:
        raise UnavailableError(
            f"the cell of account {name!r} has not received all of its machines; "
            "repeat the command once that cell reaches cell 0"
        )
    return await find_cell(clients, index)


async def check_cell_run(cell: CellClients, cell_index: int, run_id: bytes) -> None:
    """Raise if a cell other than 0 holds a run other than `run_id`, which is cell 0's."""
    if cell_index > 0:
        position = await cell.ledger.query(GetPosition(), timeout_s=ADMIN_TIMEOUT_S)
        if position.run_id not in (b"", run_id):
            raise RollexError(f"cell {cell_index}: {OTHER_RUN_PROBLEM}")


async def update_cell(clients: Clients, cell_index: int) -> None:
    """Give the cell the root's state now, as its leader does whenever it reaches the root."""
    update = await clients.ledger.query(GetCellUpdate(cell_index), timeout_s=ADMIN_TIMEOUT_S)
    await clients.cells[cell_index].ledger.submit(FollowRoot(update), timeout_s=ADMIN_TIMEOUT_S)


async def wait_for_version(cell: CellClients, version: int) -> None:
    """A cell that has `version` knows which of its samples the earlier steps consumed."""
    query = ListSteps(after_version=version - 1)
    await cell.ledger.query(query, wait_s=PROPAGATION_WAIT_S, timeout_s=ADMIN_TIMEOUT_S)
    status = await cell.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)
    if (status.version or 0) < version:
        raise UnavailableError(f"it has not received version {version} from cell 0")


async def call_cells(
    clients: Clients,
    call: Callable[[CellClients], Awaitable[T]],
    skipped_indexes: Container[int] = (),
) -> list[T]:
    """Return the result of `call` for each cell that is not abandoned, in order."""
    results, run_id = [], b""
    for index in await list_cell_indexes(clients):
        if index in skipped_indexes:
            continue
        cell = clients.cells[index]
        try:
            if index == 0:
                run_id = (await cell.ledger.query(GetPosition(), timeout_s=ADMIN_TIMEOUT_S)).run_id
            else:
                await check_cell_run(cell, index, run_id)
                await _check_cell_data(clients, index)
            results.append(await call(cell))
        except UnavailableError as error:
            if not clients.remote_cells:
                raise
            raise UnavailableError(f"cell {index}: {error}") from error
    return results


async def _check_cell_data(clients: Clients, cell_index: int) -> None:
    """Raise if the cell has lost data, and so would answer with only a part of its records."""
    update = await clients.ledger.query(GetCellUpdate(cell_index), timeout_s=ADMIN_TIMEOUT_S)
    await clients.cells[cell_index].ledger.query(CheckCellUpdate(update), timeout_s=ADMIN_TIMEOUT_S)
