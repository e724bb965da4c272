"""Go on without a cell that is lost for good."""

from collections.abc import Awaitable, Callable
from functools import partial

from rollex.admin.cells import PROPAGATION_WAIT_S, list_cell_indexes
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.protocol.batches import BatchId, CommittedBatch, StoredBatch
from rollex.protocol.commands import AbandonCells
from rollex.protocol.queries import GetBatch, ListCellBatches

ReadPart = Callable[[int, BatchId], Awaitable[StoredBatch]]


async def abandon_cells(clients: Clients, indexes: list[int], can_drop_samples: bool) -> int | None:
    """Return the number of dropped samples, or None if no batch has changed."""
    await list_cell_indexes(clients)
    batches: list[CommittedBatch] = []
    if can_drop_samples:
        batches = await clients.ledger.query(ListCellBatches(indexes), timeout_s=ADMIN_TIMEOUT_S)
    command = await build_abandonment(indexes, batches, partial(_read_part, clients))
    await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    sealed_count = sum(batch.sample_count for batch in batches)
    return sealed_count - sum(command.remaining_counts.values()) if batches else None


async def build_abandonment(
    indexes: list[int], batches: list[CommittedBatch], read_part: ReadPart
) -> AbandonCells:
    """The root knows only the size of a whole batch, so the other cells count their parts."""
    counts = {}
    for batch in batches:
        other_indexes = (each for each in batch.cell_indexes if each not in indexes)
        parts = [await read_part(each, batch.batch_id) for each in other_indexes]
        counts[batch.batch_id] = sum(len(part.records) for part in parts)
    return AbandonCells(indexes, counts)


async def _read_part(clients: Clients, cell_index: int, batch_id: BatchId) -> StoredBatch:
    return await clients.cells[cell_index].ledger.query(
        GetBatch(batch_id), wait_s=PROPAGATION_WAIT_S, timeout_s=ADMIN_TIMEOUT_S
    )
