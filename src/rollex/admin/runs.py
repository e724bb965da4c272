"""End a run, and export the weights of a version."""

import asyncio
import contextlib
import logging
import os
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from rollex.admin.cells import list_cell_indexes, update_cell
from rollex.admin.samples import create_file_source
from rollex.admin.suspicions import wait_for_confirmations
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.cluster.files import has_entry
from rollex.ledger.client.run_watcher import check_run_id
from rollex.ledger.client.staging import pin_artifacts, pin_restart_point
from rollex.policies import load_policy
from rollex.protocol.commands import EndRun
from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.protocol.manifests import Manifest, Weights
from rollex.protocol.queries import GetRun, ListRestartPoints, RestartPoints, RunView
from rollex.protocol.records import RestartPoint
from rollex.storage.disk import Disk
from rollex.weights.cache.routes import find_cheapest_route
from rollex.weights.files import fetch_file, fetch_weights

_logger = logging.getLogger(__name__)


async def list_restart_points(clients: Clients) -> dict[int, RestartPoint]:
    """Return by version the kept checkpoints of the run, or of the last run if it has ended."""
    _, restart_points = await fetch_restart_points(clients)
    return {point.checkpoint.version: point for point in restart_points.points}


async def end_run(
    clients: Clients,
    start_version: int | None,
    can_discard_checkpoint: bool = False,
    start_run_id: bytes | None = None,
) -> list[int]:
    """Return the cells that did not answer. Each ends the run when it next reaches the root."""
    _, *indexes = await list_cell_indexes(clients)
    view, restart_points = await fetch_restart_points(clients)
    if restart_points.lost_version is not None and not can_discard_checkpoint:
        raise RollexError(
            f"checkpoint {restart_points.lost_version} cannot be kept, because a release before "
            "0.6.0 has deleted its weights; let the learner publish one more checkpoint, or pass "
            "--discard-checkpoint to end the run without it"
        )
    start = (
        None if start_version is None else _get_point(restart_points, start_version, start_run_id)
    )
    async with contextlib.AsyncExitStack() as stack:
        if view and start:
            # Training goes on until `EndRun`, and its next checkpoint could delete `start`.
            await stack.enter_async_context(
                pin_restart_point(clients.ledger, start, ADMIN_TIMEOUT_S)
            )
        if view:
            await wait_for_confirmations(clients)
        command = EndRun(view.manifest.run_id if view else b"", start)
        await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    results = await asyncio.gather(*(_end_run_in_cell(clients, index) for index in indexes))
    return [index for index, has_ended in zip(indexes, results, strict=True) if not has_ended]


async def export_weights(
    clients: Clients, path: Path, version: int | None, run_id: bytes | None = None
) -> int:
    """Write a safetensors file, or else a model directory. Return the version that it holds."""
    _check_absent(path)
    # The pin belongs to the current run, whichever one this client has seen.
    clients.ledger.leave_run()
    view, restart_points = await fetch_restart_points(clients)
    is_file = path.suffix == ".safetensors"
    versions = [point.checkpoint.version for point in restart_points.points]
    if version is None:
        if view is None and not versions:
            raise RollexError(
                "no learner has created the run yet, and no checkpoint of the last run is known"
                + _describe_other_runs(restart_points.unattributed_points)
            )
        version = view.manifest.version if view else versions[-1]
    manifest = find_version_route(view, restart_points, version, run_id)
    async with pin_artifacts(clients.ledger, manifest.artifacts, ADMIN_TIMEOUT_S):
        write_model = None if is_file else await _load_model_writer(clients, restart_points)
        weights = await fetch_weights(create_file_source(clients), manifest, version)
    with _create_output(path) as partial_path:
        if write_model is None:
            partial_path.write_bytes(weights.buffer)
        else:
            partial_path.mkdir()
            write_model(partial_path, weights)
    return version


def find_version_route(
    view: RunView | None, restart_points: RestartPoints, version: int, run_id: bytes | None = None
) -> Manifest:
    """Return a manifest with only the artifacts that rebuild a recent or checkpointed version."""
    versions = [point.checkpoint.version for point in restart_points.points]
    is_recent = view and any(each.version == version for each in view.manifest.artifacts)
    if view is None or not is_recent or version in versions or run_id is not None:
        manifest = _get_point(restart_points, version, run_id).manifest
    else:
        manifest = view.manifest
    return replace(manifest, artifacts=find_cheapest_route(manifest, version, (), {}))


async def _load_model_writer(
    clients: Clients, restart_points: RestartPoints
) -> Callable[[Path, Weights], None]:
    spec = restart_points.policy
    if file := restart_points.policy_file:
        spec = spec.add_policy_file(await fetch_file(create_file_source(clients), file))
    name, policy = spec.name, load_policy(spec)
    writer: Callable[[Path, Weights], None] | None = getattr(policy, "write_model", None)
    if writer is None and (copy_model_files := getattr(policy, "copy_model_files", None)):
        writer = partial(_write_unchanged_weights, copy_model_files)
    if writer is None:
        raise RollexError(f"policy {name!r} has no model files; name a .safetensors file")
    if not restart_points.fingerprint:
        _logger.warning("0.5.0 ended the run, so the model files cannot be compared with its own")
    elif policy.compute_fingerprint() != restart_points.fingerprint:
        raise RollexError(
            f"the fingerprint of policy {name!r} on this machine is not the run's; use the run's "
            "model files and library releases, or name a .safetensors file"
        )
    return writer


def _write_unchanged_weights(
    copy_model_files: Callable[[Path], None], directory: Path, weights: Weights
) -> None:
    (directory / "model.safetensors").write_bytes(weights.buffer)
    copy_model_files(directory)


async def fetch_restart_points(clients: Clients) -> tuple[RunView | None, RestartPoints]:
    """Return the run, if there is one, and the points that belong to it."""
    view = await clients.ledger.query(GetRun(), timeout_s=ADMIN_TIMEOUT_S)
    restart_points = await clients.ledger.query(ListRestartPoints(), timeout_s=ADMIN_TIMEOUT_S)
    await check_run_id(clients.ledger, view.manifest.run_id if view else b"", ADMIN_TIMEOUT_S)
    return view, restart_points


def _get_point(restart_points: RestartPoints, version: int, run_id: bytes | None) -> RestartPoint:
    candidates, others = restart_points.points, restart_points.unattributed_points
    if run_id is not None:
        candidates = [point for point in candidates + others if point.manifest.run_id == run_id]
    points = {point.checkpoint.version: point for point in candidates}
    if version in points:
        return points[version]
    message = f"version {version} has no kept checkpoint; {[*points]} have one"
    raise RollexError(message + _describe_other_runs(others))


def _describe_other_runs(points: list[RestartPoint]) -> str:
    message = ""
    for run_id in dict.fromkeys(point.manifest.run_id for point in points):
        versions = [each.checkpoint.version for each in points if each.manifest.run_id == run_id]
        message += (
            f". --run-id={run_id.hex()} selects among versions {versions}, which are an earlier "
            "run's, or this one's if 0.5.0 has restored or ended it"
        )
    return message


def _check_absent(path: Path) -> None:
    if has_entry(path):
        raise RollexError(f"{path} exists; choose another name")


@contextlib.contextmanager
def _create_output(path: Path) -> Iterator[Path]:
    """Yield a private path for a file or directory, which becomes `path` if the block succeeds."""
    try:
        with tempfile.TemporaryDirectory(".partial", f"{path.name}.", path.parent) as directory:
            yield (partial_path := Path(directory) / path.name)
            for written_path in Path(directory).rglob("*"):
                descriptor = os.open(written_path, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)
            # Another export may have finished meanwhile.
            _check_absent(path)
            partial_path.rename(path)
        Disk().sync_directory(path.parent)
    except OSError as error:
        raise RollexError(f"cannot write {path}: {error}") from error


async def _end_run_in_cell(clients: Clients, cell_index: int) -> bool:
    """Return whether the cell answers. The run has ended, so its refusal fails nothing."""
    try:
        await update_cell(clients, cell_index)
    except RefusedError as error:
        # With this reason, the cell's own leader was faster.
        if error.reason is not Reason.OTHER_RUN:
            _logger.warning("cell %d cannot join the next run: %s", cell_index, error.detail)
    except UnavailableError:
        return False
    return True
