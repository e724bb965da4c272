"""The requests that need both the root and the cell that hosts it. Each is one log entry."""

from itertools import islice

from rollex.exchange import disk_limit, eviction, uploads
from rollex.exchange.cell import accounts, bans, reports, ticks
from rollex.exchange.cell.batches import claims
from rollex.exchange.cell.batches.seals import (
    abort_batch,
    is_batch_invalid,
    list_invalid_batch_ids,
    prepare_batch,
    prepare_part,
)
from rollex.exchange.cell.following import follow_root
from rollex.exchange.cell.held_out import remove_results
from rollex.exchange.cell.retention.disk_space import count_evidence_payloads
from rollex.exchange.cell.verification.checks import list_audit_versions
from rollex.exchange.moves import adopt_lost_machines, finish_moves
from rollex.exchange.root import backups, cells, invites, learner, versions
from rollex.exchange.root.batches import (
    check_open_step,
    commit_batch,
    confirm_batches,
    find_batch_index,
    record_step_end,
    update_step_phase,
)
from rollex.exchange.root.checkpoints import rotate_checkpoints
from rollex.exchange.root.evidence import keep_evidence_weights
from rollex.exchange.root.state import RemoteCell
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.protocol.batches import BatchId, CommittedBatch, PreparedPart, SampleCounts, SealedBatch
from rollex.protocol.cells import (
    CELL_TIMEOUT_MS,
    CellReport,
    CellUpdate,
    RootView,
    select_top_counts,
)
from rollex.protocol.commands import (
    AddCheckpoint,
    AddMergedDelta,
    AddSnapshot,
    CommitBatch,
    CreateRun,
    EndStaging,
    ImportAccounts,
    OpenSession,
    PrepareBatch,
    PublishVersion,
    RecordBackup,
    ReportCell,
    ReportUnreachableCell,
    Resumption,
    SealBatch,
    SetAccountBan,
    Tick,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.messages import Credit
from rollex.protocol.queries import (
    CountReadySamples,
    GetCellUpdate,
    GetCredits,
    GetRun,
    GetStatus,
    ListCurrentCells,
    ListUnreachableCells,
    RunView,
    Status,
)
from rollex.protocol.records import Account


def create_run(state: State, command: CreateRun) -> None:
    if state.root.run is None and command.publication.checkpoint:
        disk_limit.check_new_run(state, command)
    versions.create_run(state.root, state.cell, command)
    update_host_cell(state)
    eviction.update_file_use(state)


def open_session(state: State, command: OpenSession) -> Resumption:
    is_new = command.token not in state.root.learner_tokens
    if is_new:
        cells.check_no_cell_is_ahead(state.root)
        disk_limit.check_new_session(state, command)
    resumption = learner.open_session(state.root, state.cell, command)
    if is_new:
        uploads.end_upload_stagings(state.cell)
    update_step_phase(state.root)
    _follow_files(state)
    return resumption


def prepare_valid_part(state: State, command: PrepareBatch) -> PreparedPart:
    """The ID of a batch that a ban has aborted gets no other contents."""
    _check_not_refused(command.request.batch_id, state.root.refused_batch_ids)
    return prepare_part(state.cell, command)


def seal_batch(state: State, command: SealBatch) -> SealedBatch:
    batch_id = command.request.batch_id
    # A refusal must have no effect, so the root's checks come first.
    learner.check_epoch(state.root, batch_id.epoch)
    if find_batch_index(state.root, batch_id) is None:
        check_open_step(state.root, batch_id)
        _check_parts(state, CommitBatch(CommittedBatch(batch_id, (HOST_CELL_INDEX,), 0)))
    contents = prepare_batch(state.cell, command.request)
    batch = CommittedBatch(batch_id, (HOST_CELL_INDEX,), len(contents.sample_ids))
    commit = CommitBatch(batch, set_rewards=contents.set_rewards)
    return SealedBatch(_add_batch(state, commit), contents)


def commit_prepared_batch(state: State, command: CommitBatch) -> int:
    if find_batch_index(state.root, command.batch.batch_id) is None:
        cells.check_forwarded_bans(state.root, command)
        _check_parts(state, command)
    return _add_batch(state, command)


def _add_batch(state: State, command: CommitBatch) -> int:
    index = commit_batch(state.root, command.batch, command.set_rewards)
    state.root.last_seal_at_ms = state.cell.time_ms
    update_host_cell(state)
    return index


def _check_parts(state: State, command: CommitBatch) -> None:
    """A commit may arrive at any time after its prepare, and must not overtake a ban."""
    root, batch = state.root, command.batch
    for index in command.key_prefixes.keys() - {HOST_CELL_INDEX}:
        if index not in root.remote_cells or not root.remote_cells[index].is_up(state.cell.time_ms):
            raise RefusedError(
                Reason.UNAVAILABLE, f"cell {index} is down, and may have banned a worker"
            )
    refused_ids = [*root.refused_batch_ids]
    if is_batch_invalid(state.cell, batch.batch_id):
        refused_ids.append(batch.batch_id)
    for index in batch.cell_indexes:
        if (remote := root.remote_cells.get(index)) is not None:
            refused_ids += remote.refused_batch_ids
    # A batch without parts withdraws the one that was refused.
    if batch.cell_indexes:
        _check_not_refused(batch.batch_id, refused_ids)


def _check_not_refused(batch_id: BatchId, refused_ids: list[BatchId]) -> None:
    if batch_id in refused_ids:
        raise RefusedError(
            Reason.UNAVAILABLE, f"a worker of {batch_id} was banned or suspected after the prepare"
        )


def abort_banned_batches(state: State) -> None:
    """Call after new bans. Cell 0 need not wait for the ranks, which may have stopped."""
    if state.cell.cell_index == HOST_CELL_INDEX:
        batch_ids = list_invalid_batch_ids(state.cell)
        cells.refuse_host_batches(state.root, batch_ids)
        for batch_id in batch_ids:
            abort_batch(state.cell, batch_id, keeps_claims=True)


def publish_version(state: State, command: PublishVersion) -> None:
    if versions.check_new_version(state.root, state.cell, command):
        cells.check_no_cell_is_ahead(state.root)
        disk_limit.check_publication(state, command.publication)
        record_step_end(state.root, state.cell.time_ms, command.wait_ms)
        state.root.audit_versions = list_audit_versions(state.cell)
        versions.apply_publication(state.root, state.cell, command.publication)
        _follow_files(state)


def add_checkpoint(state: State, command: AddCheckpoint) -> None:
    versions.add_checkpoint(state.root, state.cell, command)
    _follow_files(state)


def add_snapshot(state: State, command: AddSnapshot) -> None:
    versions.add_snapshot(state.root, state.cell, command)
    _follow_files(state)


def add_merged_delta(state: State, command: AddMergedDelta) -> None:
    versions.add_merged_delta(state.root, state.cell, command)
    _follow_files(state)


def _follow_files(state: State) -> None:
    update_host_cell(state)
    rotate_checkpoints(state.root, state.cell)
    eviction.limit_evidence(state)
    eviction.limit_checkpoints(state)
    eviction.evict_files(state)


def end_staging(state: State, command: EndStaging) -> None:
    uploads.end_staging(state.cell, command)
    eviction.update_file_use(state)


def update_host_cell(state: State) -> None:
    """Do at once what `GetCellUpdate`, `FollowRoot` and `ReportCell` do for another cell."""
    view = _get_root_view(state, HOST_CELL_INDEX, state.cell.problem_weights.sequence)
    follow_root(state.cell, view)
    confirm_batches(state.root, HOST_CELL_INDEX, view.committed_batch_ids)


def get_cell_update(state: State, query: GetCellUpdate) -> CellUpdate:
    root, index = state.root, query.cell_index
    root.check_not_abandoned(index)
    remote = root.remote_cells.get(index) or RemoteCell(CellReport(index))
    update = CellUpdate(
        index,
        state.cell.run_series,
        remote.ended_batch_ids,
        _get_root_view(state, index, remote.report.weight_sequence) if root.run else None,
        root.revision,
        None,
        remote.report.worker_count,
        remote.enrollments[:MAX_SAMPLES_PER_COMMAND],
        remote.report.ban_count,
        dict(islice(enumerate(remote.forwarded_bans), remote.report.forwarded_ban_count, None)),
        root.backup_count,
        progress=remote.progress,
        refused_batch_ids=remote.refused_batch_ids,
        ban_key_count=len(remote.ban_keys),
        ban_removal_count=remote.ban_removal_count,
    )
    if query.known_revision != root.revision and (view := get_run_view(state, GetRun())):
        update.manifest = view.manifest
        update.top_token_counts = select_top_counts(
            state.cell.leaderboard.values(), *cells.list_token_counts(root, index)
        )
    return update


def record_backup(state: State, command: RecordBackup) -> None:
    cell, is_start = state.cell, not (command.is_copied or command.is_complete)
    # A ledger that has had no run may have lost its disks, and must not replace a real backup.
    if is_start and not cell.run_series.ended_count:
        state.root.get_run()
    known_ids = (*state.root.started_backups, *state.root.complete_backups)
    if not is_start and command.backup_id not in known_ids:
        raise RefusedError(
            Reason.NOT_FOUND,
            "the backup was copied, but the ledger no longer has a record of its start, so the "
            "trainer may have deleted its external checkpoints; repeat the command",
        )
    backups.record_backup(state.root, command, cell.stagings)
    if is_start:
        backups.pin_backup_files(state.root, cell, command.backup_id)
        cell.is_backup_running = True


def report_cell(state: State, command: ReportCell) -> None:
    if command.report.series != state.cell.run_series:
        return
    if cells.is_report_of_lost_update(state.root, command.report):
        return
    for ban_index, sample in cells.record_report(state.root, command, state.cell.time_ms).items():
        keep_evidence_weights(state.root, state.cell, command.report.cell_index, ban_index, sample)
        eviction.limit_evidence(state)
    adopt_lost_machines(state, command.report)
    # A machine that has moved delivered its first samples here.
    for public_key in command.report.ban_keys.values():
        if (worker_id := state.cell.worker_ids_by_key.get(public_key)) is not None:
            remove_results(state.cell, worker_id)


def apply_tick(state: State, command: Tick) -> bool:
    staging_count = len(state.cell.stagings)
    has_more_work = ticks.apply_tick(state.cell, command)
    if len(state.cell.stagings) < staging_count:
        eviction.update_file_use(state)
    has_more_work |= count_evidence_payloads(state.cell, command.limit)
    eviction.evict_files(state)
    finish_moves(state)
    return has_more_work


def report_unreachable_cell(state: State, command: ReportUnreachableCell) -> None:
    learner.check_epoch(state.root, command.epoch)
    if (remote := state.root.remote_cells.get(command.cell_index)) is not None:
        remote.unreachable_until_ms = state.cell.time_ms + CELL_TIMEOUT_MS


def list_unreachable_cells(state: State, query: ListUnreachableCells) -> list[int]:
    remote_cells = state.root.remote_cells.items()
    cutoff_ms = max(0, state.cell.time_ms - query.extra_age_ms)
    return [key for key, cell in remote_cells if cutoff_ms < cell.unreachable_until_ms]


def count_ready_samples(state: State, query: CountReadySamples) -> SampleCounts:
    # The host cell is never behind the root, so a later epoch belongs to a run that was lost.
    if state.cell.cell_index == HOST_CELL_INDEX and query.epoch > state.cell.epoch:
        learner.check_epoch(state.root, query.epoch)
    return claims.count_ready_samples(state.cell, query)


def list_current_cells(state: State, query: ListCurrentCells) -> list[int]:
    learner.check_epoch(state.root, query.epoch)
    usable_cells = cells.find_usable_cells(state.root, state.cell.time_ms)
    indexes = (key for key, cell in usable_cells.items() if cells.is_cell_current(state.root, cell))
    return [HOST_CELL_INDEX, *indexes]


def import_accounts(state: State, command: ImportAccounts) -> None:
    accounts.import_accounts(state.cell, command)
    invites.import_invites(state.root, command)


def set_account_ban(state: State, command: SetAccountBan) -> Account:
    """An account that only an invite names has no record until its first machine enrolls."""
    is_new = command.account not in state.cell.accounts
    if is_new and any(each.account == command.account for each in state.root.invites.values()):
        accounts.ensure_account(state.cell, command.account)
    account = bans.set_account_ban(state.cell, command)
    cells.record_account_ban(state.root, command)
    return account


def get_status(state: State, query: GetStatus) -> Status:
    status = reports.get_status(state.cell, query)
    status.max_lag_start_step = state.root.max_lag_start_step
    status.releases = state.root.releases
    status.learner_error = state.root.learner_error
    status.abandoned_cell_indexes = [*state.root.abandoned_cell_indexes]
    return status


def get_credits(state: State, query: GetCredits) -> list[Credit | None]:
    remote_counts = cells.list_token_counts(state.root, HOST_CELL_INDEX)
    return accounts.get_credits(
        state.cell, query, remote_counts or [state.cell.remote_token_counts]
    )


def keep_evidence(state: State, ban_index: int) -> None:
    """Pin the weights that reproduce a new ban, and release older bans' weights over the limit."""
    cell, root = state.cell, state.root
    if (evidence := cell.bans[ban_index].evidence) is None or cell.cell_index != HOST_CELL_INDEX:
        return
    route = keep_evidence_weights(root, cell, HOST_CELL_INDEX, ban_index, evidence.sample)
    bans.set_evidence_route(cell, ban_index, route)
    eviction.limit_evidence(state)


def get_run_view(state: State, _query: GetRun) -> RunView | None:
    cell = state.cell
    if cell.cell_index == HOST_CELL_INDEX or cell.run is None or cell.manifest is None:
        return versions.get_run_view(state.root, cell.scheduling.step_duration_ms)
    gateway_key = versions.derive_gateway_key(cell.secret)
    return RunView(
        cell.manifest_revision,
        cell.run,
        cell.settings,
        cell.manifest,
        gateway_key,
        largest_max_tokens=cell.task_schedule.largest_max_tokens,
    )


def _get_root_view(state: State, cell_index: int, weight_sequence: int) -> RootView:
    view = versions.get_root_view(state.root, cell_index, weight_sequence)
    view.backup_step_ranges = [s.step_range for s in state.cell.stagings.values() if s.step_range]
    return view
