"""Wait for the verifiers to decide mismatches, whose evidence the end of a run deletes."""

import asyncio
import logging
import time

from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.ledger.client.cells import CellClients
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import ListSuspectedWorkers

# A verifier waits up to 30 s for another before it confirms its own mismatch.
CONFIRMATION_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.2
_QUERY_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


async def wait_for_confirmations(clients: Clients) -> None:
    """Return once no mismatch is pending. A stream of new ones delays that only until the timeout.

    A cell other than 0 that does not answer is not awaited: a run can end without it.
    """
    deadline = time.monotonic() + CONFIRMATION_TIMEOUT_S
    worker_ids = initial_ids = await _list_suspected_workers(clients)
    if worker_ids:
        _logger.warning(
            "waiting for verifiers to confirm mismatches of %d workers", len(worker_ids)
        )
    while worker_ids and time.monotonic() < deadline:
        await asyncio.sleep(_POLL_INTERVAL_S)
        worker_ids = await _list_suspected_workers(clients)
        initial_ids = initial_ids & worker_ids
    if initial_ids:
        raise RollexError(
            f"no verifier has confirmed or refuted the mismatches of {len(initial_ids)} workers, "
            f"such as worker {min(initial_ids)}, in {CONFIRMATION_TIMEOUT_S:g} s; start another "
            "verifier in their cell, or pass --discard-mismatches to end the run without their bans"
        )


async def _list_suspected_workers(clients: Clients) -> set[int]:
    async def query_cell(cell: CellClients) -> list[int]:
        try:
            return await cell.ledger.query(ListSuspectedWorkers(), timeout_s=_QUERY_TIMEOUT_S)
        except RollexError:
            return []

    worker_ids = await clients.ledger.query(ListSuspectedWorkers(), timeout_s=ADMIN_TIMEOUT_S)
    return set(worker_ids).union(*await asyncio.gather(*map(query_cell, clients.cells[1:])))
