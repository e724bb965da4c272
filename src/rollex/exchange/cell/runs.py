"""A cell's part in ending a run."""

import sys
from collections.abc import Container

from rollex.exchange.cell.batches import (
    release_covered_batches,
    resolve_all_batches,
)
from rollex.exchange.cell.claims import release_claims
from rollex.exchange.cell.ended_rescores import release_ended_rescores
from rollex.exchange.cell.leases import expire_stale_samples
from rollex.exchange.cell.sessions import end_session, iterate_sessions
from rollex.exchange.cell.state import CellState, LeaseLoss, Share
from rollex.exchange.cell.verifiers import drop_all_checks
from rollex.exchange.uploads import end_staging
from rollex.protocol.batches import BatchId
from rollex.protocol.cells import RunSeries
from rollex.protocol.commands import EndStaging


def end_cell_run(
    cell: CellState, series: RunSeries, committed_ids: Container[BatchId] = ()
) -> CellState:
    """Return the state that replaces `cell`. It has the volunteers, and no run and no blob."""
    end_work_in_flight(cell, committed_ids)
    _release_blobs(cell)
    return _carry_volunteers(cell, series)


def end_work_in_flight(
    cell: CellState,
    committed_ids: Container[BatchId] = (),
    *,
    kept_audit_ids: Container[int] = (),
    keeps_suspicions: bool = False,
) -> None:
    resolve_all_batches(cell, committed_ids)
    release_claims(cell)
    for session in list(iterate_sessions(cell)):
        end_session(cell, session, LeaseLoss.CANCELLED)
    cell.min_version = cell.min_context_version = cell.version + 1
    drop_all_checks(cell, kept_audit_ids, keeps_suspicions=keeps_suspicions)
    expire_stale_samples(cell, sys.maxsize)
    release_ended_rescores(cell, includes_assigned=True)
    cell.min_version = cell.min_context_version = cell.version
    cell.covered_batches += cell.backup_batches.values()
    cell.backup_batches = {}
    release_covered_batches(cell, sys.maxsize)

    for staging_id in list(cell.stagings):
        end_staging(cell, EndStaging(staging_id))
    cell.blobs.enforce_retention(cell.time_ms, max_bytes=-1, max_age_ms=0, limit=sys.maxsize)


def _carry_volunteers(cell: CellState, series: RunSeries) -> CellState:
    for worker in cell.workers.values():
        if worker.consumed_count:
            worker.ended_runs_consumed_count += worker.consumed_count
            worker.last_consumed_run_id = cell.run_id
        worker.consumed_count, worker.last_exempt_sample_id, worker.unverified_ids = 0, 0, []
    for ban in cell.bans:
        ban.evidence, ban.is_from_earlier_run = None, True
    return CellState(
        time_ms=cell.time_ms,
        blobs=cell.blobs,
        cell_index=cell.cell_index,
        ended_runs=series,
        # Enrollments that are still in flight get this run's probation.
        settings=cell.settings,
        # This fences the run's learner.
        epoch=cell.epoch + 1,
        cell_count=cell.cell_count,
        backup_count=cell.backup_count,
        accounts=cell.accounts,
        shares={name: Share() for name in cell.accounts},
        leaderboard=cell.leaderboard,
        leaderboard_threshold=cell.leaderboard_threshold,
        workers=cell.workers,
        worker_ids_by_key=cell.worker_ids_by_key,
        moved_worker_count=cell.moved_worker_count,
        skipped_worker_id_count=cell.skipped_worker_id_count,
        bans=cell.bans,
        forwarded_ban_count=cell.forwarded_ban_count,
        unbanned_worker_ids=cell.unbanned_worker_ids,
        enrollment_debts=cell.enrollment_debts,
        has_concurrent_verifiers=cell.has_concurrent_verifiers,
        has_failed_controls=cell.has_failed_controls,
        failed_control_score=cell.failed_control_score,
        lenient_control_score=cell.lenient_control_score,
    )


def _release_blobs(cell: CellState) -> None:
    blobs = cell.blobs
    for digest in [*blobs.permanent]:
        blobs.remove_permanent(digest)
    while digests := [*blobs.pinned]:
        for digest in digests:
            blobs.unpin(digest, cell.time_ms, retain=False)
    blobs.enforce_retention(cell.time_ms, max_bytes=-1, max_age_ms=0, limit=sys.maxsize)
