"""How a cell in a log of its own applies the root's updates, which may be late or repeated."""

from itertools import islice

from msgspec import msgpack
from msgspec.structs import replace

from rollex.exchange.cell.accounts import enroll_worker
from rollex.exchange.cell.bans import ban_worker
from rollex.exchange.cell.batches.seals import abort_batch
from rollex.exchange.cell.following import follow_root
from rollex.exchange.cell.retention.disk_space import is_checkpoint_due
from rollex.exchange.cell.state import CellState
from rollex.protocol.cells import (
    LOST_VERSIONS_PROBLEM,
    SAMPLE_IDS_PER_CELL,
    BanRemovals,
    CellProgress,
    CellReport,
    CellUpdate,
    Enrollment,
    RootView,
    select_top_counts,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import SAMPLES_PER_SHORT_COMMAND
from rollex.protocol.queries import RunPosition
from rollex.protocol.records import OVERTAKEN_ENROLLMENT_DETAIL, Ban, BanCause, is_account_ban
from rollex.protocol.samples import get_page_index


def apply_update(state: CellState, update: CellUpdate) -> CellReport:
    state.cell_index = update.cell_index
    if (view := update.view) is not None:
        if state.run is None:
            _assign_id_ranges(state, view.settings.group_size)
        follow_root(state, view)
    for batch_id in update.refused_batch_ids:
        if batch_id in state.batches.prepared_batches:
            abort_batch(state, batch_id, keeps_claims=True)
    state.backup_count = max(state.backup_count, update.backup_count)
    if update.manifest is not None and update.revision > state.manifest_revision:
        state.manifest, state.manifest_revision = update.manifest, update.revision
        state.remote_token_counts = update.top_token_counts
    # `check_update` has ensured that the cell has every earlier enrollment.
    for enrollment in update.enrollments:
        if enrollment.worker_id not in state.workers:
            _apply_enrollment(state, enrollment)
    for index, ban in update.forwarded_bans.items():
        worker_id = state.worker_ids_by_key.get(ban.public_key)
        if index == state.forwarded_ban_count and (worker_id is not None or not ban.public_key):
            if worker_id is not None:
                ban_worker(state, state.workers[worker_id], ban.cause, ban.detail, None, None)
            state.forwarded_ban_count += 1
            state.forwarded_ban_digest = ban.extend_digest(state.forwarded_ban_digest)
    new_count = len(state.workers) - update.worker_count
    new_workers = [*islice(reversed(state.workers.values()), new_count)]
    ban_indexes = range(update.ban_count, len(state.bans))[:SAMPLES_PER_SHORT_COMMAND]
    key_indexes = range(update.ban_key_count, len(state.bans))[:SAMPLES_PER_SHORT_COMMAND]
    state.reported_removal_count = max(state.reported_removal_count, update.ban_removal_count)
    has_all_keys = key_indexes.stop >= len(state.bans)
    return CellReport(
        state.cell_index,
        state.epoch,
        state.version,
        state.manifest_revision,
        len(state.workers),
        view.committed_batch_ids if view else [],
        ban_indexes.stop,
        {index: found.sample for index in ban_indexes if (found := state.bans[index].evidence)},
        is_checkpoint_due(state),
        state.forwarded_ban_count,
        state.problem_weights.sequence,
        state.run_series,
        select_top_counts(state.leaderboard.values()) if update.manifest else [],
        ban_keys={index: get_reported_key(state.bans[index]) for index in key_indexes},
        account_ban_indexes=[
            index
            for index in key_indexes
            if is_account_ban(state.bans[index].cause, state.bans[index].detail)
        ],
        ban_accounts={index: state.bans[index].account for index in key_indexes},
        ban_removals=_find_removals(state, update.ban_removal_count) if has_all_keys else None,
        forwarded_ban_digest=state.forwarded_ban_digest,
        worker_keys=[worker.public_key for worker in new_workers],
        backup_count=state.backup_count,
        worker_accounts=[worker.account for worker in new_workers],
        task_revision=state.task_schedule.revision,
    )


def _find_removals(state: CellState, first_index: int) -> BanRemovals | None:
    worker_ids = state.unbanned_worker_ids[first_index : first_index + SAMPLES_PER_SHORT_COMMAND]
    if not (id_set := set(worker_ids)):
        return None
    indexes = [i for i, ban in enumerate(state.bans) if ban.is_lifted and ban.worker_id in id_set]
    return BanRemovals(first_index + len(worker_ids), indexes)


def get_reported_key(ban: Ban) -> bytes:
    return b"" if ban.is_lifted else ban.public_key


def check_update(state: CellState, update: CellUpdate) -> None:
    """Each mismatch would give out the IDs of workers and tasks a second time."""
    own_id, root_id = state.run_series.first_run_id, update.series.first_run_id
    if own_id not in (b"", root_id):
        raise RefusedError(
            Reason.CONFLICT,
            f"cell {update.cell_index} began with run {own_id.hex()}, "
            f"and the root with {root_id.hex() or 'none'}",
        )
    if len(state.workers) < update.worker_count:
        raise RefusedError(
            Reason.CONFLICT,
            f"cell {update.cell_index} has lost its data: it has {len(state.workers)} workers, "
            f"but had {update.worker_count}",
        )
    if update.progress and (
        get_progress(state) < update.progress
        or len(state.bans) < update.ban_count
        or len(state.unbanned_worker_ids) < update.ban_removal_count
    ):
        raise RefusedError(
            Reason.CONFLICT,
            f"cell {update.cell_index} has lost its data: it is behind its own last report, of "
            f"version {update.progress[1]}; restore every cell from the same backup",
        )
    if update.view is not None and update.series == state.run_series:
        _check_lineage(state, update.view)


def _check_lineage(state: CellState, view: RootView) -> None:
    """A root that has lost versions or task changes assigns their numbers to other content."""
    own_hashes, own, other = state.weights_hashes, state.task_schedule, view.task_schedule
    # An option may be NaN, which is equal only when encoded.
    has_lost_change = (
        own.revision == other.revision
        and own != other
        and msgpack.encode(own) != msgpack.encode(other)
    )
    if has_lost_change or any(
        own_hashes.get(key, value) != value for key, value in view.weights_hashes.items()
    ):
        raise RefusedError(Reason.CONFLICT, f"cell {state.cell_index}: {LOST_VERSIONS_PROBLEM}")


def get_progress(state: CellState) -> CellProgress:
    return state.epoch, state.version, state.last_sample_id


def get_run_position(state: CellState) -> RunPosition:
    # Between runs, the epochs of the cells may differ.
    series, epoch = state.run_series, state.epoch if state.run else 0
    return RunPosition(series.first_run_id, (series.ended_count, epoch, state.version))


def _assign_id_ranges(state: CellState, group_size: int) -> None:
    base_id = state.cell_index * SAMPLE_IDS_PER_CELL
    state.last_sample_id = state.scheduling.overdue_cursor = state.scheduling.late_cursor = base_id
    page_index, group_id = get_page_index(base_id + 1), -(-base_id // group_size)
    state.retention.reduced_page_count = state.retention.bundled_page_count = page_index
    state.scheduling.next_group_id = state.batches.first_flagged_group_id = group_id


def _apply_enrollment(state: CellState, enrollment: Enrollment) -> None:
    worker = enroll_worker(state, enrollment)
    account = state.accounts[worker.account]
    if (counts := enrollment.counts) is not None:
        state.previous_worker_ids[worker.worker_id] = counts.previous_worker_id
        worker.probation_remaining = counts.probation_remaining
        worker.passed_audit_count = counts.passed_audit_count
        worker.acknowledged_count = counts.acknowledged_count
        worker.trust = replace(counts.trust)
        account.consumed_count += counts.consumed_count
        account.consumed_token_count += counts.consumed_token_count
        if counts.consumed_token_count > max(0, state.leaderboard_threshold):
            state.leaderboard[account.name] = account.consumed_token_count
    # The account's ban may have overtaken the enrollment.
    if account.is_banned:
        ban_worker(state, worker, BanCause.OPERATOR, OVERTAKEN_ENROLLMENT_DETAIL, None, None)
