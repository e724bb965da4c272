"""End a run, and export the weights of a version."""

import asyncio
import shutil
from pathlib import Path

from rollex.admin.cells import check_cell_count, update_cell
from rollex.admin.listing import get_run_view
from rollex.admin.samples import create_file_source
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.policies import load_policy
from rollex.protocol.commands import EndRun
from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.protocol.queries import GetRun, ListRestartPoints
from rollex.protocol.records import RestartPoint
from rollex.storage.atomic_files import write_atomically
from rollex.weights.files import fetch_weights


async def list_restart_points(clients: Clients) -> dict[int, RestartPoint]:
    """Return by version the kept checkpoints of the run, or of the last run if it has ended."""
    points = (await clients.ledger.query(ListRestartPoints(), timeout_s=ADMIN_TIMEOUT_S)).points
    return {
        point.checkpoint.version: point
        for point in points
        if point.manifest.run_id == points[-1].manifest.run_id
    }


async def end_run(clients: Clients, start_version: int | None) -> list[int]:
    """Return the cells that did not answer. Each ends the run when it next reaches the root."""
    await check_cell_count(clients)
    view = await clients.ledger.query(GetRun(), timeout_s=ADMIN_TIMEOUT_S)
    points = await list_restart_points(clients)
    if start_version not in (None, *points):
        raise RollexError(f"version {start_version} has no kept checkpoint; {[*points]} have one")
    start = None if start_version is None else points[start_version]
    command = EndRun(view.manifest.run_id if view else b"", start)
    await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    indexes = range(1, len(clients.cells))
    results = await asyncio.gather(*(_end_run_in_cell(clients, index) for index in indexes))
    return [index for index, has_ended in zip(indexes, results, strict=True) if not has_ended]


async def export_weights(clients: Clients, path: Path, version: int | None) -> int:
    """Write a safetensors file, or else a model directory. Return the version that it holds."""
    if path.exists():
        raise RollexError(f"{path} exists; choose another name")
    view = await get_run_view(clients.ledger)
    is_file, policy = path.suffix == ".safetensors", view.run.description.policy
    copy_model_files = None if is_file else getattr(load_policy(policy), "copy_model_files", None)
    if not is_file and copy_model_files is None:
        raise RollexError(f"policy {policy.name!r} has no model files; name a .safetensors file")
    version = view.manifest.version if version is None else version
    point = (await list_restart_points(clients)).get(version)
    manifest = point.manifest if point else view.manifest
    weights = await fetch_weights(create_file_source(clients), manifest, version)
    if copy_model_files is None:
        with write_atomically(path) as partial_path:
            partial_path.write_bytes(weights.buffer)
        return version
    partial_directory = path.with_name(f"{path.name}.partial")
    partial_directory.mkdir()
    try:
        copy_model_files(partial_directory)
        (partial_directory / "model.safetensors").write_bytes(weights.buffer)
        partial_directory.rename(path)
    finally:
        shutil.rmtree(partial_directory, ignore_errors=True)
    return version


async def _end_run_in_cell(clients: Clients, cell_index: int) -> bool:
    try:
        await update_cell(clients, cell_index)
    except RefusedError as error:
        # With this reason, the cell's own leader was faster.
        if error.reason is not Reason.OTHER_RUN:
            raise
    except UnavailableError:
        return False
    return True
