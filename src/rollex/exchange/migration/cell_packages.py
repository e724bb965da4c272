"""Format 5 had the fields of all of a cell's packages in one record."""

from rollex.exchange.cell.batches.state import BatchState
from rollex.exchange.cell.retention.state import RetentionState
from rollex.exchange.cell.scheduling.state import SchedulingState
from rollex.exchange.migration.records import Record

_PACKAGE_TYPES = {"scheduling": SchedulingState, "batches": BatchState, "retention": RetentionState}


def split_cell(state: Record) -> None:
    """Move each field into the package whose state has a field of that name."""
    fields = vars(state.cell)
    fields["committed_batches"] = fields.pop("batches")
    for package, state_type in _PACKAGE_TYPES.items():
        names = [name for name in state_type.__struct_fields__ if name in fields]
        fields[package] = Record(**{name: fields.pop(name) for name in names})
