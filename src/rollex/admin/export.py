"""Write consumed or evaluated samples, with their provenance, as JSONL or Parquet."""

import contextlib
import logging
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct, inspect

from rollex.admin.cells import call_cells, wait_for_version
from rollex.admin.history import find_pages, find_version_pages, read_page
from rollex.admin.listing import get_run_view, list_workers
from rollex.admin.samples import SampleReport, SampleReporter
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.ledger.client.cells import CellClients
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import ListCellsAhead
from rollex.protocol.samples import Sample, SampleState
from rollex.storage.atomic_files import write_atomically

EXPORT_FORMAT = 1

WriteRows = Callable[[Sequence[Struct]], None]

_logger = logging.getLogger(__name__)


@dataclass
class ExportCounts:
    sample_count: int = 0
    # Rows whose payload the retention limits have already deleted.
    missing_payload_count: int = 0


@contextlib.contextmanager
def open_export(path: Path, row_type: type[Struct]) -> Iterator[WriteRows]:
    """`path` appears only once the block has succeeded."""
    open_writer = _find_writer(path)
    with write_atomically(path) as partial_path, open_writer(partial_path, row_type) as write_rows:
        yield write_rows


async def export_samples(
    clients: Clients, path: Path, steps: range, *, is_held_out: bool = False
) -> ExportCounts:
    """Write the samples that `steps` consumed, or else the evaluated ones of those versions."""
    _find_writer(path)
    reporter = await SampleReporter.open(clients)
    workers = {worker.worker_id: worker for worker in await list_workers(clients, None)}
    version = min(steps.stop, (await get_run_view(clients.ledger)).manifest.version)
    await call_cells(clients, lambda cell: wait_for_version(cell, version))
    ahead_indexes = await clients.ledger.query(ListCellsAhead(), timeout_s=ADMIN_TIMEOUT_S)
    if ahead_indexes and version < steps.stop:
        _logger.warning(
            "cell 0 has lost the steps from %d on, so only other cells' parts of them are exported",
            version,
        )
    counts = ExportCounts()

    def is_selected(sample: Sample) -> bool:
        if is_held_out:
            return sample.state is SampleState.EVALUATED and sample.version in steps
        return sample.step is not None and sample.step in steps

    async def export_cell(cell: CellClients, write_rows: WriteRows) -> None:
        for page_index in await (find_version_pages if is_held_out else find_pages)(cell, steps):
            samples = list(filter(is_selected, await read_page(cell, page_index)))
            reports = await reporter.report_samples(cell, samples, workers)
            write_rows(reports)
            counts.sample_count += len(reports)
            counts.missing_payload_count += sum(report.token_ids is None for report in reports)

    with open_export(path, SampleReport) as write_rows:
        await call_cells(clients, lambda cell: export_cell(cell, write_rows))
        await reporter.check_run()
    return counts


def _find_writer(path: Path) -> Callable[[Path, type[Struct]], AbstractContextManager[WriteRows]]:
    if path.suffix not in _WRITERS:
        raise RollexError(f"{path} must end in {' or '.join(_WRITERS)}")
    return _WRITERS[path.suffix]


@contextlib.contextmanager
def _open_jsonl(path: Path, _: type[Struct], /) -> Iterator[WriteRows]:
    encoder = msgspec.json.Encoder()
    with path.open("wb") as file:

        def write_rows(records: Sequence[Struct]) -> None:
            file.write(encoder.encode_lines(_to_rows(records)))

        yield write_rows


@contextlib.contextmanager
def _open_parquet(path: Path, row_type: type[Struct], /) -> Iterator[WriteRows]:
    try:
        import pyarrow
        import pyarrow.parquet
    except ImportError as error:
        raise RollexError(
            "Parquet needs pyarrow: install rollex with the `parquet` extra, or export to .jsonl"
        ) from error

    def get_column_type(field_type: inspect.Type) -> Any:
        if isinstance(field_type, inspect.UnionType):
            return get_column_type(field_type.types[0])
        if isinstance(field_type, inspect.DictType):
            return pyarrow.string()
        if isinstance(field_type, inspect.ListType):
            is_token_ids = isinstance(field_type.item_type, inspect.IntType)
            return pyarrow.list_(pyarrow.uint32() if is_token_ids else pyarrow.float32())
        return {
            inspect.StrType: pyarrow.string(),
            inspect.IntType: pyarrow.int64(),
            inspect.FloatType: pyarrow.float64(),
            inspect.BoolType: pyarrow.bool_(),
        }[type(field_type)]

    columns = [
        (field.name, get_column_type(inspect.type_info(field.type)))
        for field in msgspec.structs.fields(row_type)
    ]
    schema = pyarrow.schema([("format", pyarrow.int64()), *columns])
    with pyarrow.parquet.ParquetWriter(path, schema, compression="zstd") as writer:

        def write_rows(records: Sequence[Struct]) -> None:
            if rows := list(map(_encode_dicts, _to_rows(records))):
                writer.write_table(pyarrow.Table.from_pylist(rows, schema))

        yield write_rows


def _encode_dicts(row: dict[str, Any]) -> dict[str, Any]:
    """Use JSON text, since not every reader of Parquet supports its map type."""
    return {
        k: msgspec.json.encode(v).decode() if isinstance(v, dict) else v for k, v in row.items()
    }


def _to_rows(records: Sequence[Struct]) -> list[dict[str, Any]]:
    return [{"format": EXPORT_FORMAT, **msgspec.structs.asdict(record)} for record in records]


_WRITERS = {".jsonl": _open_jsonl, ".parquet": _open_parquet}
