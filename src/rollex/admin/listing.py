"""Read the ledger's paged lists in full."""

import heapq
import time
from collections.abc import Callable
from itertools import chain
from typing import TypeVar

from msgspec.structs import replace

from rollex.admin.account_files import normalize_account_name
from rollex.admin.cells import call_cells, find_account_cell, find_cell, find_worker_cell
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.cells import MIN_SKIPPED_WORKER_IDS, WORKER_IDS_PER_CELL, get_worker_cell_index
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.merging import merge_accounts
from rollex.protocol.queries import (
    GetRun,
    GetStatus,
    ListAccounts,
    ListBans,
    ListWorkers,
    Query,
    RunView,
    WorkerSummary,
)
from rollex.protocol.records import Account, Ban, Run, format_fingerprint

T = TypeVar("T")


async def list_all(
    ledger: LedgerClient, build_query: Callable[[int, int], Query[list[T]]]
) -> list[T]:
    """`build_query` takes an offset and a limit. The lists only grow, so pages never overlap."""
    items: list[T] = []
    while True:
        query = build_query(len(items), MAX_SAMPLES_PER_COMMAND)
        page = await ledger.query(query, timeout_s=ADMIN_TIMEOUT_S)
        items += page
        if len(page) < MAX_SAMPLES_PER_COMMAND:
            return items


async def list_accounts(clients: Clients) -> list[Account]:
    return merge_accounts(await call_cells(clients, lambda c: list_all(c.ledger, ListAccounts)))


async def resolve_account_name(clients: Clients, text: str) -> str:
    """Return `text` as `invite create` stores it, unless an account has exactly that name."""
    if (name := normalize_account_name(text)) == text:
        return name
    # The names that volunteers choose are not normalized.
    accounts = await list_all((await find_account_cell(clients, text)).ledger, ListAccounts)
    return text if any(account.name == text for account in accounts) else name


async def read_time_origin_ms(ledger: LedgerClient) -> int:
    """Return ledger time 0 on the local monotonic clock. Each cell has another origin."""
    status = await ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)
    return int(1000 * time.monotonic()) - status.time_ms


async def list_bans(clients: Clients) -> list[Ban]:
    """Return the bans of all cells, oldest first."""

    async def list_timed_bans(cell: CellClients) -> list[tuple[int, Ban]]:
        origin_ms = await read_time_origin_ms(cell.ledger)
        return [(origin_ms + ban.time_ms, ban) for ban in await list_all(cell.ledger, ListBans)]

    bans_by_cell = await call_cells(clients, list_timed_bans)
    return [ban for _, ban in heapq.merge(*bans_by_cell, key=lambda pair: pair[0])]


async def list_workers(clients: Clients, account: str | None) -> list[WorkerSummary]:
    """Return the workers of `account`, which must exist, or all workers if it is None."""
    if account is not None:
        account = await resolve_account_name(clients, account)
    workers_by_cell = await call_cells(clients, lambda cell: list_cell_workers(cell.ledger))
    workers = _share_bans([w for w in chain(*workers_by_cell) if account in (None, w.account)])
    if workers or account is None:
        return workers
    if all(record.name != account for record in await list_accounts(clients)):
        raise RefusedError(Reason.NOT_FOUND, f"there is no account {account!r}")
    return []


async def get_worker(ledger: LedgerClient, worker_id: int) -> WorkerSummary:
    workers = await ledger.query(ListWorkers(worker_id, 1), timeout_s=ADMIN_TIMEOUT_S)
    if not workers or workers[0].worker_id != worker_id:
        raise RefusedError(Reason.NOT_FOUND, f"there is no worker {worker_id}")
    return workers[0]


async def resolve_worker(clients: Clients, worker: int | bytes, *, is_ban_changed: bool) -> int:
    """Return the current ID of the machine with an ID or with the start of a public key."""
    if isinstance(worker, bytes):
        matches = [w for w in await list_workers(clients, None) if w.public_key.startswith(worker)]
        if (key_count := len({match.public_key for match in matches})) != 1:
            raise RollexError(f"{key_count} machines have the fingerprint {worker.hex()}")
        return matches[-1].worker_id
    if is_ban_changed and worker % WORKER_IDS_PER_CELL >= MIN_SKIPPED_WORKER_IDS:
        found = await get_worker((await find_worker_cell(clients, worker)).ledger, worker)
        raise RollexError(
            f"a restore can give ID {worker} to another machine, so pass a fingerprint. The ID now "
            f"names {found.name!r} of account {found.account!r}: "
            f"{format_fingerprint(found.public_key)}"
        )
    return worker


async def list_machine_records(clients: Clients, worker_id: int) -> list[WorkerSummary]:
    """Return the record of each ID that the machine has had, oldest first."""
    worker = await get_worker((await find_worker_cell(clients, worker_id)).ledger, worker_id)
    query = ListWorkers(public_key=worker.public_key)
    # Cell 0 comes first, so that a ban that it is forwarding shows in one of the two reads.
    records = await clients.ledger.query(query, timeout_s=ADMIN_TIMEOUT_S)
    if cell_index := get_worker_cell_index(worker_id) or records[0].moved_to_cell:
        ledger = (await find_cell(clients, cell_index)).ledger
        records += await ledger.query(query, timeout_s=ADMIN_TIMEOUT_S)
    return _share_bans(records)


async def get_run_view(ledger: LedgerClient) -> RunView:
    view = await ledger.query(GetRun(), timeout_s=ADMIN_TIMEOUT_S)
    if view is None:
        raise RefusedError(Reason.NOT_FOUND, "there is no run yet; a learner creates it")
    return view


def find_set_range(run: Run, set_name: str) -> range:
    """Return the problem indexes of a set, which must exist."""
    if set_name not in (set_ranges := run.map_set_ranges()):
        detail = f"there is no set {set_name!r}; the run has {', '.join(set_ranges)}"
        raise RefusedError(Reason.NOT_FOUND, detail)
    return set_ranges[set_name]


def _share_bans(workers: list[WorkerSummary]) -> list[WorkerSummary]:
    """Show a banned machine as banned under each of its IDs."""
    banned_keys = {worker.public_key for worker in workers if worker.is_banned}
    return [replace(worker, is_banned=worker.public_key in banned_keys) for worker in workers]


async def list_cell_workers(ledger: LedgerClient) -> list[WorkerSummary]:
    workers: list[WorkerSummary] = []
    while True:
        query = ListWorkers(workers[-1].worker_id + 1 if workers else 0, MAX_SAMPLES_PER_COMMAND)
        workers += (page := await ledger.query(query, timeout_s=ADMIN_TIMEOUT_S))
        if len(page) < MAX_SAMPLES_PER_COMMAND:
            return workers
