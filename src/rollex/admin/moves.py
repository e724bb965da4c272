"""Moves accounts from cell 0 to another cell."""

import asyncio
import logging
import random

from rollex.admin.cells import PROPAGATION_WAIT_S
from rollex.admin.listing import list_all, list_cell_workers
from rollex.cluster.clients import ADMIN_TIMEOUT_S
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import MoveAccounts
from rollex.protocol.errors import UnavailableError
from rollex.protocol.limits import SAMPLES_PER_SHORT_COMMAND
from rollex.protocol.queries import ListAccounts, ListMoves

_RETRY_DELAY_S = 0.1

_logger = logging.getLogger(__name__)


async def choose_accounts(ledger: LedgerClient, machine_count: int) -> list[str]:
    """Return random accounts of cell 0 that can move, with up to `machine_count` machines."""
    accounts, names = await list_all(ledger, ListAccounts), []
    random.shuffle(accounts)
    for account in accounts:
        if 0 < len(account.worker_ids) <= machine_count and not account.has_bans:
            names.append(account.name)
            machine_count -= len(account.worker_ids)
    return names


async def move_accounts(ledger: LedgerClient, names: list[str], cell_index: int) -> list[str]:
    """Wait until every move has ended, and return the accounts that are not in `cell_index`."""
    for start in range(0, len(names), SAMPLES_PER_SHORT_COMMAND):
        command = MoveAccounts(names[start : start + SAMPLES_PER_SHORT_COMMAND], cell_index)
        await ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    while True:
        try:
            return await _wait_for_moves(ledger, set(names), cell_index)
        except UnavailableError as error:
            _logger.warning("the moves go on once cell 0 is back; still waiting: %s", error)
            await asyncio.sleep(_RETRY_DELAY_S)


async def _wait_for_moves(ledger: LedgerClient, names: set[str], cell_index: int) -> list[str]:
    moving_names, query = list(names), ListMoves()
    while not names.isdisjoint(moving_names):
        moving_names = await ledger.query(
            query, wait_s=PROPAGATION_WAIT_S, timeout_s=ADMIN_TIMEOUT_S
        )
        query = ListMoves(len(moving_names))
    workers = await list_cell_workers(ledger)
    other_names = {worker.account for worker in workers if worker.moved_to_cell != cell_index}
    return sorted(names & other_names)
