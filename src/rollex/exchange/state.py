"""All state that one log replicates, as plain data that one call encodes.

Replicas must agree after a snapshot, so no field is derived lazily, records refer to each
other by ID, and sets are dicts with None values, whose order is defined.
"""

from msgspec import Struct, field

from rollex.exchange.blobs import BlobTable
from rollex.exchange.cell.batches.state import BatchState
from rollex.exchange.cell.retention.state import RetentionState
from rollex.exchange.cell.scheduling.state import Group, SchedulingState, Session, Share
from rollex.exchange.cell.state import CellState, Worker
from rollex.exchange.cell.verification.state import Assignments, Check, VerificationState
from rollex.exchange.clients import ClientTable
from rollex.exchange.root.state import RootState
from rollex.protocol.records import Account, Totals, Trust
from rollex.protocol.samples import Sample

# The cell whose log also holds the root.
HOST_CELL_INDEX = 0


class State(Struct):
    """`root` is empty except in the host cell's log."""

    cell: CellState = field(default_factory=CellState)
    root: RootState = field(default_factory=RootState)
    clients: ClientTable = field(default_factory=ClientTable)


def _enable_direct_stores(*record_types: type[Struct]) -> None:
    """Let the interpreter specialize assignments to fields, of which a sample causes about 55.

    msgspec's `__setattr__` prevents that. It only registers a record with the cyclic garbage
    collector, and these records form no cycles (journal/fleet-cost.md).
    """
    for record_type in record_types:
        for name in ("__setattr__", "__delattr__"):
            setattr(record_type, name, getattr(object, name))


_enable_direct_stores(
    *(Account, BlobTable, CellState, Group, Sample, Session, Share, Totals, Trust, Worker),
    *(Assignments, Check, VerificationState, SchedulingState, BatchState, RetentionState),
)
