"""Write consumed samples, with their provenance, as JSONL or Parquet."""

import contextlib
import logging
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec import inspect

from rollex.admin.cells import call_cells, wait_for_version
from rollex.admin.history import find_pages, read_page
from rollex.admin.listing import get_run_view, list_workers
from rollex.admin.samples import SampleReport, SampleReporter
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.ledger.client.cells import CellClients
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import ListCellsAhead
from rollex.storage.atomic_files import write_atomically

EXPORT_FORMAT = 1

_WriteReports = Callable[[list[SampleReport]], None]

_logger = logging.getLogger(__name__)


@dataclass
class ExportCounts:
    sample_count: int = 0
    # Rows whose payload the retention limits have already deleted.
    missing_payload_count: int = 0


async def export_samples(clients: Clients, path: Path, steps: range) -> ExportCounts:
    """Write the samples that `steps` consumed. `path` appears only once it is complete."""
    open_writer = _WRITERS.get(path.suffix)
    if open_writer is None:
        raise RollexError(f"{path} must end in {' or '.join(_WRITERS)}")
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

    async def export_cell(cell: CellClients, write_reports: _WriteReports) -> None:
        for page_index in await find_pages(cell, steps):
            samples = await read_page(cell, page_index)
            consumed = [s for s in samples if s.step is not None and s.step in steps]
            reports = await reporter.report_samples(cell, consumed, workers)
            write_reports(reports)
            counts.sample_count += len(reports)
            counts.missing_payload_count += sum(report.token_ids is None for report in reports)

    with write_atomically(path) as partial_path, open_writer(partial_path) as write_reports:
        await call_cells(clients, lambda cell: export_cell(cell, write_reports))
        await reporter.check_run()
    return counts


@contextlib.contextmanager
def _open_jsonl(path: Path) -> Iterator[_WriteReports]:
    encoder = msgspec.json.Encoder()
    with path.open("wb") as file:

        def write_reports(reports: list[SampleReport]) -> None:
            file.write(encoder.encode_lines(_to_rows(reports)))

        yield write_reports


@contextlib.contextmanager
def _open_parquet(path: Path) -> Iterator[_WriteReports]:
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
        for field in msgspec.structs.fields(SampleReport)
    ]
    schema = pyarrow.schema([("format", pyarrow.int64()), *columns])
    with pyarrow.parquet.ParquetWriter(path, schema, compression="zstd") as writer:

        def write_reports(reports: list[SampleReport]) -> None:
            if reports:
                writer.write_table(pyarrow.Table.from_pylist(_to_rows(reports), schema))

        yield write_reports


def _to_rows(reports: list[SampleReport]) -> list[dict[str, Any]]:
    return [{"format": EXPORT_FORMAT, **msgspec.structs.asdict(report)} for report in reports]


_WRITERS = {".jsonl": _open_jsonl, ".parquet": _open_parquet}
