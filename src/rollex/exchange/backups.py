"""The changes that make a state a backup and a backup a new run."""

from collections.abc import Container, Sequence

from blake3 import blake3
from msgspec.structs import replace

from rollex.exchange.cell.runs import end_work_in_flight
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.updates import get_reported_key
from rollex.exchange.cell.verification.checks import list_audit_versions, list_lasting_checks
from rollex.exchange.cell.verification.state import CheckId
from rollex.exchange.clients import ClientTable
from rollex.exchange.eviction import update_file_use
from rollex.exchange.hosting import get_cell_update, report_cell, update_host_cell
from rollex.exchange.root.artifacts import find_checkpoint_route, find_route, retain_artifacts
from rollex.exchange.root.state import RootState
from rollex.exchange.runs import follow_series
from rollex.exchange.state import State
from rollex.protocol.blobs import compute_digest
from rollex.protocol.cells import MIN_SKIPPED_WORKER_IDS, WORKER_IDS_PER_CELL, CellReport, RunSeries
from rollex.protocol.commands import ReportCell
from rollex.protocol.queries import GetCellUpdate
from rollex.protocol.records import UndecidedCause

RESTORED_RUN_ID_PREFIX_BYTES = 12
_RUN_ID_BYTES = 16
_SKIPPED_WORKER_IDS = range(MIN_SKIPPED_WORKER_IDS, 1_000_000)
_MAX_SKIPPED_WORKER_IDS = WORKER_IDS_PER_CELL * 9 // 10


def reconcile_cell(state: State, remote: State, cell_index: int, gateway_urls: list[str]) -> None:
    """Do a reconciler's work until nothing is in flight between the root and `remote`."""
    if cell_index in state.root.abandoned_cell_indexes:
        return
    previous_report = None
    while (report := _update_remote_cell(state, remote, cell_index)) != previous_report:
        report_cell(state, ReportCell(report, gateway_urls))
        previous_report = report


def reduce_to_backup(
    state: State, remote_states: Sequence[State] = (), *, deleted_digests: Container[bytes] = ()
) -> None:
    """End all work in flight, and release every blob that resuming the run does not need.

    What remains changes slowly enough to be copied while the cluster runs. The restored run
    decides each pending audit and mismatch, unless its payload is in `deleted_digests`.
    """
    cell, root = state.cell, state.root
    root.min_version = root.min_context_version = max(0, root.version)
    routes = [*find_checkpoint_route(root), *find_route(root, root.version)]
    for each in (state, *remote_states):
        _reduce_cell(root, each.cell, deleted_digests)
        for version in list_audit_versions(each.cell):
            routes += find_route(root, version)
    root.audit_versions = list_audit_versions(cell)
    retain_artifacts(root, cell, {pinned.artifact for pinned in routes})
    update_file_use(state)


def compute_restored_run_id(random_bytes: bytes, encoded_root: bytes) -> bytes:
    """Return a prefix of `random_bytes` and a checksum, which identifies the restored backup."""
    prefix = random_bytes[:RESTORED_RUN_ID_PREFIX_BYTES]
    return (prefix + compute_digest(prefix + encoded_root))[:_RUN_ID_BYTES]


def begin_restored_run(
    state: State, run_id: bytes, epoch: int, remote_states: Sequence[State] = ()
) -> None:
    """Continue under `run_id`, with every learner below `epoch` fenced.

    The lost cluster may have gone on to later versions and sample IDs, which are now given out
    again with other content. Under the old run ID, workers would rightly refuse that. Between two
    runs, `run_id` identifies only the series.
    """
    root = state.root
    root.is_restored = root.are_invites_suspended = True
    for invite in root.invites.values():
        invite.is_suspended = not invite.is_revoked
    state.cell.skipped_worker_id_count = _count_skipped_worker_ids(state.cell, run_id)
    for each in (state, *remote_states):
        _detach_from_run(each, RunSeries() if root.run else RunSeries(run_id, ended_count=1))
    for index, remote in enumerate(remote_states, start=1):
        if (known := root.remote_cells.get(index)) is not None:
            # A backup of 0.6.0 has no keys, and the cell may be abandoned before it reports.
            known.ban_keys += map(get_reported_key, remote.cell.bans[len(known.ban_keys) :])
            # The lost learner's report would suspend moves and placement for another minute.
            known.unreachable_until_ms = 0
    root.epoch = max(root.epoch + 1, epoch)
    if (run := root.run) is None:
        return
    for kept in root.kept_checkpoints:
        if (manifest := kept.point.manifest).run_id == run.description.run_id:
            kept.point = replace(kept.point, manifest=replace(manifest, run_id=run_id))
    root.run = replace(run, description=replace(run.description, run_id=run_id))
    # Workers have seen the lost run's draws, such as the audits, for the IDs that now repeat.
    root.secret = blake3(b"restore/" + run_id, key=root.secret).digest()
    update_host_cell(state)
    for index, remote in enumerate(remote_states, start=1):
        # Any other is abandoned, or has never started.
        if index in root.remote_cells:
            remote.cell.run, remote.cell.manifest_revision = root.run, 0
            _update_remote_cell(state, remote, index)


def _count_skipped_worker_ids(cell: CellState, run_id: bytes) -> int:
    """A lost ID, which logs and exports still have, should not name another machine.

    The count depends on `run_id`, since the lost cluster may be a restore of the same backup.
    """
    count = _SKIPPED_WORKER_IDS[int.from_bytes(run_id) % len(_SKIPPED_WORKER_IDS)]
    return min(cell.skipped_worker_id_count + count, _MAX_SKIPPED_WORKER_IDS)


def _reduce_cell(root: RootState, cell: CellState, deleted_digests: Container[bytes]) -> None:
    versions = {version for version in list_audit_versions(cell) if find_route(root, version)}
    kept_check_ids = {
        CheckId(is_audit, sample.sample_id)
        for is_audit, _, sample in list_lasting_checks(cell)
        if sample.blob_digest not in deleted_digests
        and (not is_audit or versions >= {sample.version, *(s.version for s in sample.segments)})
    }
    end_work_in_flight(cell, UndecidedCause.RESTORE, kept_check_ids=kept_check_ids)
    cell.drain_end_ms = 0


def _detach_from_run(state: State, ended_runs: RunSeries) -> None:
    cell = state.cell
    for ban in cell.bans:
        if ban.evidence is not None and ban.evidence.earlier_run_id is None:
            ban.evidence.earlier_run_id = cell.run_id
    for _, check, _ in list_lasting_checks(cell):
        check.earlier_run_id = check.earlier_run_id or cell.run_id
    state.clients, cell.ended_runs = ClientTable(), ended_runs
    # A store that has outlived the lost run must not give valid receipts.
    for node_index, incarnation in cell.blobs.incarnations.items():
        cell.blobs.register_store(node_index, incarnation + 1)


def _update_remote_cell(state: State, remote: State, cell_index: int) -> CellReport:
    return follow_series(remote, get_cell_update(state, GetCellUpdate(cell_index)))
