"""A cell's part in ending a run."""

import sys
from collections.abc import Container

from rollex.exchange.cell.batches.claims import release_claims
from rollex.exchange.cell.batches.seals import resolve_all_batches
from rollex.exchange.cell.retention.archive import release_covered_batches
from rollex.exchange.cell.scheduling.leases import expire_stale_samples
from rollex.exchange.cell.scheduling.sessions import end_session
from rollex.exchange.cell.scheduling.state import LeaseLoss, SchedulingState, Share
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.outcomes import end_undecided_check
from rollex.exchange.cell.verification.state import CheckId, VerificationState
from rollex.exchange.cell.verification.timeouts import remove_verifier
from rollex.exchange.uploads import end_staging
from rollex.protocol.batches import BatchId
from rollex.protocol.cells import RunSeries
from rollex.protocol.commands import EndStaging
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.records import UndecidedCause


def end_cell_run(
    cell: CellState, series: RunSeries, committed_ids: Container[BatchId] = ()
) -> CellState:
    """Return the state that replaces `cell`. It has the volunteers, and no run and no blob."""
    end_work_in_flight(cell, UndecidedCause.RUN_END, committed_ids)
    _release_blobs(cell)
    return _carry_volunteers(cell, series)


def end_work_in_flight(
    cell: CellState,
    cause: UndecidedCause,
    committed_ids: Container[BatchId] = (),
    kept_check_ids: Container[CheckId] = (),
) -> None:
    resolve_all_batches(cell, committed_ids)
    release_claims(cell)
    for session in list(cell.scheduling.sessions.values()):
        end_session(cell, session, LeaseLoss.CANCELLED)
    cell.min_version = cell.min_context_version = cell.version + 1
    for verifier_id in list(cell.verification.verifiers):
        remove_verifier(cell, verifier_id, has_crashed=False)
    expire_stale_samples(cell, sys.maxsize)
    for is_audit in (False, True):
        for sample_id in list(cell.verification.get_checks(is_audit)):
            if CheckId(is_audit, sample_id) not in kept_check_ids:
                end_undecided_check(cell, is_audit, sample_id, cause)
    cell.min_version = cell.min_context_version = cell.version
    cell.retention.covered_batches += cell.retention.backup_batches.values()
    cell.retention.backup_batches = {}
    while release_covered_batches(cell, MAX_SAMPLES_PER_COMMAND):
        pass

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
        scheduling=SchedulingState(shares={name: Share() for name in cell.accounts}),
        leaderboard=cell.leaderboard,
        leaderboard_threshold=cell.leaderboard_threshold,
        workers=cell.workers,
        worker_ids_by_key=cell.worker_ids_by_key,
        moved_worker_count=cell.moved_worker_count,
        skipped_worker_id_count=cell.skipped_worker_id_count,
        bans=cell.bans,
        queued_bans=cell.queued_bans,
        reported_ban_count=cell.reported_ban_count,
        reported_removal_count=cell.reported_removal_count,
        forwarded_ban_count=cell.forwarded_ban_count,
        forwarded_ban_digest=cell.forwarded_ban_digest,
        unbanned_worker_ids=cell.unbanned_worker_ids,
        enrollment_debts=cell.enrollment_debts,
        verification=VerificationState(
            cell.verification.voters,
            cell.verification.retired_hosts,
            cell.verification.excluded_host,
            undecided_checks=cell.verification.undecided_checks,
        ),
    )


def _release_blobs(cell: CellState) -> None:
    blobs = cell.blobs
    for digest in [*blobs.permanent]:
        blobs.remove_permanent(digest)
    while digests := [*blobs.pinned]:
        for digest in digests:
            blobs.unpin(digest, cell.time_ms, retain=False)
    blobs.enforce_retention(cell.time_ms, max_bytes=-1, max_age_ms=0, limit=sys.maxsize)
