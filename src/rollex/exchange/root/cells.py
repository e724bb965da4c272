"""The root's side of its exchange with the cells that have logs of their own."""

from msgspec.structs import replace

from rollex.exchange.root.batches import confirm_batches
from rollex.exchange.root.state import RemoteCell, RootState
from rollex.protocol.batches import KEY_PREFIX_BYTES, BatchId
from rollex.protocol.cells import (
    LOST_VERSIONS_PROBLEM,
    RECENT_SUSPENSION_MS,
    CellReport,
    Enrollment,
    ForwardedBan,
)
from rollex.protocol.commands import CommitBatch, ReportCell, SetAccountBan
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetCellUpdate
from rollex.protocol.records import BanCause
from rollex.protocol.samples import Sample


def has_cell_update(state: RootState, query: GetCellUpdate) -> bool:
    cell = state.remote_cells.get(query.cell_index)
    position = (state.epoch, state.revision) if state.run else (query.known_epoch, 0)
    return (
        (query.known_epoch, query.known_revision) != position
        or query.cell_index in state.unconfirmed_batch_ids
        or (cell is not None and (bool(cell.enrollments) or not _has_bans_and_weights(state, cell)))
    )


def list_token_counts(state: RootState, omitted_index: int) -> list[list[int]]:
    cells = state.remote_cells.items()
    return [cell.report.top_token_counts for index, cell in cells if index != omitted_index]


def is_report_of_lost_update(state: RootState, report: CellReport) -> bool:
    """Such a report, which a retry can deliver, counts workers whose keys the root never got."""
    state.check_not_abandoned(report.cell_index)
    cell = state.remote_cells.get(report.cell_index)
    return report.worker_count - len(report.worker_keys) > (cell.report.worker_count if cell else 0)


def record_report(state: RootState, command: ReportCell, time_ms: int) -> dict[int, Sample]:
    """Return the evidence that is new to the root, by ban index. Reports may come in any order."""
    report, index = command.report, command.report.cell_index
    state.check_not_abandoned(index)
    cell = state.remote_cells.setdefault(index, RemoteCell(CellReport(index)))
    known = cell.report
    confirm_batches(state, index, report.batch_ids)
    _confirm_enrollments(cell, report)
    state.backup_count = max(state.backup_count, report.backup_count)
    cell.report = replace(
        max(report, known, key=lambda each: (each.epoch, each.version)),
        worker_count=max(report.worker_count, known.worker_count),
        ban_count=max(report.ban_count, known.ban_count),
        batch_ids=[],
        evidence={},
        ban_keys={},
        account_ban_indexes=[],
        ban_accounts={},
        ban_removals=None,
        worker_keys=[],
        worker_accounts=[],
        suspected_batch_ids=[],
        top_token_counts=report.top_token_counts or known.top_token_counts,
    )
    _confirm_forwarded_bans(cell, known)
    while len(cell.ban_keys) in report.ban_keys:
        cell.ban_keys.append(report.ban_keys[len(cell.ban_keys)])
    cell.account_ban_indexes |= dict.fromkeys(report.account_ban_indexes)
    cell.ban_accounts |= report.ban_accounts
    if (removals := report.ban_removals) and removals.count > cell.ban_removal_count:
        cell.ban_removal_count = removals.count
        cell.removed_ban_indexes |= dict.fromkeys(removals.ban_indexes)
        cell.keyed_forwarded_ban_count = report.forwarded_ban_count
    if report.progress:
        cell.progress = max(report.progress, cell.progress or report.progress)
    cell.refused_batch_ids = [
        batch_id
        for batch_id in dict.fromkeys(cell.refused_batch_ids + report.suspected_batch_ids)
        if _can_refuse_batch(state, index, batch_id)
    ]
    cell.ended_batch_ids = []
    cell.gateway_urls, cell.reported_at_ms = command.gateway_urls, time_ms
    return {key: sample for key, sample in report.evidence.items() if key >= known.ban_count}


def _confirm_enrollments(cell: RemoteCell, report: CellReport) -> None:
    """Drop those that the cell has. One whose ID it has for another key gets the next free ID."""
    added_count = report.worker_count - cell.report.worker_count
    if added_count <= 0 or not cell.enrollments:
        return
    keys, added = set(report.worker_keys), cell.enrollments[:added_count]
    if len(added) == added_count and all(each.public_key in keys for each in added):
        del cell.enrollments[:added_count]
        return
    first_id = cell.enrollments[0].worker_id + added_count
    remaining = [each for each in cell.enrollments if each.public_key not in keys]
    cell.enrollments = [_renumber_enrollment(e, i) for i, e in enumerate(remaining, first_id)]


def _renumber_enrollment(enrollment: Enrollment, worker_id: int) -> Enrollment:
    """The name that an open invite creates ends with the worker's ID."""
    if (account := enrollment.account) == f"{enrollment.name}#{enrollment.worker_id}":
        account = f"{enrollment.name}#{worker_id}"
    return replace(enrollment, worker_id=worker_id, account=account)


def _confirm_forwarded_bans(cell: RemoteCell, known: CellReport) -> None:
    """If the cell counts other bans than the root's after `known`, move the root's behind them."""
    bans, count = cell.forwarded_bans, cell.report.forwarded_ban_count
    start, digest = min(known.forwarded_ban_count, len(bans)), known.forwarded_ban_digest
    for ban in bans[start:count]:
        digest = ban.extend_digest(digest)
    if count > len(bans) or (count > start and digest != cell.report.forwarded_ban_digest):
        bans[start:start] = [ForwardedBan(b"", BanCause.OPERATOR, "")] * (count - start)


def record_account_ban(state: RootState, command: SetAccountBan) -> None:
    """A lift also ends the account's bans of the machines that a cell has lost."""
    name, names_by_key = command.account, state.banned_accounts_by_returning_key
    for cell in state.remote_cells.values():
        cell.account_ban_starts.pop(name, None)
        if command.is_banned:
            cell.account_ban_starts[name] = len(cell.ban_keys)
    if not command.is_banned:
        for key in [key for key, each in names_by_key.items() if each == name]:
            del names_by_key[key]
            state.bans_by_returning_key[key] = False


def check_forwarded_bans(state: RootState, command: CommitBatch) -> None:
    for index in command.batch.cell_indexes:
        state.check_not_abandoned(index)
        cell = state.remote_cells.get(index)
        prefixes = command.key_prefixes.get(index)
        for ban in (
            cell.forwarded_bans[command.forwarded_ban_counts.get(index, 0) :] if cell else ()
        ):
            if prefixes is None or ban.public_key[:KEY_PREFIX_BYTES] in prefixes:
                raise RefusedError(Reason.UNAVAILABLE, f"cell {index} had not heard of a ban")


def refuse_host_batches(state: RootState, batch_ids: list[BatchId]) -> None:
    known_ids = (key for key in state.refused_batch_ids if _is_in_open_step(state, key))
    state.refused_batch_ids = [*known_ids, *batch_ids]


def list_cells_ahead(state: RootState) -> list[int]:
    """Return the cells with a version, task change or weight that `--trust-disk` has lost here."""
    return [
        index
        for index, cell in state.remote_cells.items()
        if cell.report.version > state.version
        or cell.report.task_revision > state.task_schedule.revision
        or cell.report.weight_sequence > state.weight_sequence
    ]


def check_no_cell_is_ahead(state: RootState) -> None:
    if indexes := list_cells_ahead(state):
        raise RefusedError(Reason.CONFLICT, f"cell {indexes[0]}: {LOST_VERSIONS_PROBLEM}")


def find_usable_cells(state: RootState, time_ms: int) -> dict[int, RemoteCell]:
    """Return the remote cells that are up and that the learner reads, or may yet read."""
    return {
        index: cell
        for index, cell in state.remote_cells.items()
        if cell.is_up(time_ms) and (index < state.cell_count or not state.learner_tokens)
    }


def find_destination_cells(state: RootState, time_ms: int) -> dict[int, RemoteCell]:
    """Return the usable cells that may get accounts: the learner has not lately failed on them."""
    return {
        index: cell
        for index, cell in find_usable_cells(state, time_ms).items()
        if cell.unreachable_until_ms <= max(0, time_ms - RECENT_SUSPENSION_MS)
    }


def are_batches_confirmed(state: RootState, time_ms: int) -> bool:
    """Return whether the report of each usable cell covers every committed batch."""
    return find_usable_cells(state, time_ms).keys().isdisjoint(state.unconfirmed_batch_ids)


def is_cell_current(state: RootState, cell: RemoteCell) -> bool:
    return _has_bans_and_weights(state, cell) and (cell.report.epoch, cell.report.version) == (
        state.epoch,
        state.version,
    )


def _is_in_open_step(state: RootState, batch_id: BatchId) -> bool:
    return (batch_id.epoch, batch_id.step) == (state.epoch, state.version)


def _can_refuse_batch(state: RootState, cell_index: int, batch_id: BatchId) -> bool:
    return _is_in_open_step(state, batch_id) and not any(
        batch.batch_id == batch_id and cell_index in batch.cell_indexes
        for batch in state.batches.get(batch_id.step, ())
    )


def _has_bans_and_weights(state: RootState, cell: RemoteCell) -> bool:
    return (
        cell.report.forwarded_ban_count >= len(cell.forwarded_bans)
        and cell.report.weight_sequence >= state.weight_sequence
    )
