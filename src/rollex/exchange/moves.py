"""Moves accounts out of cell 0. Its log also holds the root, so a departure is one entry.

A moved machine gets a new worker ID. Its old record stays, for its samples and for late verdicts.
"""

from collections.abc import Container
from itertools import chain, islice

from msgspec.structs import replace

from rollex.exchange.cell import accounts, bans, reports
from rollex.exchange.cell.scheduling.leases import abandon_sample
from rollex.exchange.cell.scheduling.sessions import end_session
from rollex.exchange.cell.scheduling.state import LeaseLoss
from rollex.exchange.cell.state import CellState
from rollex.exchange.root.cells import find_destination_cells
from rollex.exchange.root.state import MoveSuspension
from rollex.exchange.state import State
from rollex.protocol.cells import (
    RECENT_SUSPENSION_MS,
    CellReport,
    Enrollment,
    ForwardedBan,
    TransferredCounts,
)
from rollex.protocol.commands import MoveAccounts, RemoveBan
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import ListWorkers, WorkerSummary
from rollex.protocol.records import OVERTAKEN_ENROLLMENT_DETAIL, Account, Ban, BanCause
from rollex.protocol.samples import SampleState

_MOVES_PER_TICK = 256
_STALLED_STEP_FACTOR = 4
_MIN_STALLED_STEP_MS = 30_000
# If steps need the moving machines, every attempt stalls one.
_MAX_SUSPENSION_COUNT = 3
_MAX_DESTINATION_SILENCE_MS = 60_000


def begin_moves(state: State, command: MoveAccounts) -> None:
    cell, root, index = state.cell, state.root, command.cell_index
    if index not in find_destination_cells(root, cell.time_ms):
        # A retry can help only for a cell that exists.
        reason = Reason.UNAVAILABLE if index in root.remote_cells else Reason.CONFLICT
        raise RefusedError(
            reason,
            f"cell {index} is cell 0, is down, or is not read by the learner; if the learner has "
            f"lately failed to read it, retry after {RECENT_SUSPENSION_MS // 1000} s",
        )
    names = [name for name in command.accounts if root.cell_indexes_by_account.get(name) != index]
    for name in names:
        _check_move(state, name)
    for name in names:
        root.moves[name] = index
        root.move_suspensions.pop(name, None)
        _end_account_sessions(state, name)


def finish_moves(state: State) -> None:
    """Transfer the accounts that have no live sample and no pending check left.

    A ban cancels a move. A destination that is down suspends it, and so does a stalled step, which
    may be waiting for the stopped machines.
    """
    cell, moves = state.cell, state.root.moves
    usable_cells = find_destination_cells(state.root, cell.time_ms)
    stall_ms = max(_STALLED_STEP_FACTOR * cell.scheduling.step_duration_ms, _MIN_STALLED_STEP_MS)
    is_stalled = cell.time_ms - cell.batches.step.started_at_ms >= stall_ms
    checked_ids: set[int] | None = None
    for name in list(islice(moves, _MOVES_PER_TICK)):
        index, account = moves.pop(name), cell.accounts[name]
        suspension = state.root.move_suspensions.get(name)
        if suspension and suspension.is_active and index in usable_cells and not is_stalled:
            suspension.is_active = False
            _end_account_sessions(state, name)
        if account.has_bans:
            pass
        elif suspension and suspension.is_active:
            silence_ms = cell.time_ms - state.root.remote_cells[index].reported_at_ms
            if silence_ms < _MAX_DESTINATION_SILENCE_MS and index < state.root.cell_count:
                moves[name] = index
        elif index not in usable_cells:
            _suspend_move(state, name, index)
        elif not any(cell.workers[key].sample_ids for key in account.worker_ids) and (
            checked_ids := checked_ids or _find_checked_worker_ids(cell)
        ).isdisjoint(account.worker_ids):
            transfer_account(state, account, index)
        elif not is_stalled:
            moves[name] = index
        else:
            _suspend_move(state, name, index)
        if name not in moves:
            state.root.move_suspensions.pop(name, None)


def _find_checked_worker_ids(cell: CellState) -> set[int]:
    checks = chain(cell.verification.audits.values(), cell.verification.rescores.values())
    return {check.worker_id for check in checks}


def forward_ban(state: State, ban: Ban) -> None:
    """A machine's only active ban is in its own cell. The record here stays as evidence."""
    if (index := state.root.cell_indexes_by_key.get(ban.public_key)) is not None:
        detail = f"see the ban of worker {ban.worker_id}"
        forwarded = ForwardedBan(ban.public_key, ban.cause, detail, state.cell.time_ms)
        state.root.remote_cells[index].forwarded_bans.append(forwarded)
        bans.remove_ban(state.cell, RemoveBan(ban.worker_id))
        ban.detail = f"in force in cell {index}, where the machine has moved: {ban.detail}"


def adopt_lost_machines(state: State, report: CellReport) -> None:
    """Place each reported machine, and its account, in that cell, if the root has it in none.

    Cell 0 has then resumed from disks that lack its move or its enrollment. With a record in each
    of two cells, the machine would outlast a ban in one of them.
    """
    cell, root, index = state.cell, state.root, report.cell_index
    arrived_keys = set(report.worker_keys)
    members = zip(report.worker_keys, report.worker_accounts, strict=False)
    for key, name in [each for each in members if each[0] not in root.cell_indexes_by_key]:
        own_id = cell.worker_ids_by_key.get(key)
        for each in (name, *(() if own_id is None else [cell.workers[own_id].account])):
            if (account := cell.accounts.get(each)) and account.worker_ids:
                _repeat_move(state, account, index, arrived_keys)
        root.cell_indexes_by_key.setdefault(key, index)
        root.cell_indexes_by_account.setdefault(name, index)
        if own_id is None and name in cell.accounts and cell.accounts[name].is_banned:
            ban = ForwardedBan(key, BanCause.OPERATOR, OVERTAKEN_ENROLLMENT_DETAIL, cell.time_ms)
            root.remote_cells[index].forwarded_bans.append(ban)


def _repeat_move(state: State, account: Account, cell_index: int, arrived_keys: set[bytes]) -> None:
    ban_indexes = [state.cell.workers[worker_id].ban_index for worker_id in account.worker_ids]
    state.root.moves.pop(account.name, None)
    state.root.move_suspensions.pop(account.name, None)
    _end_account_sessions(state, account.name)
    transfer_account(state, account, cell_index, arrived_keys)
    for ban_index in ban_indexes:
        if ban_index is not None:
            forward_ban(state, state.cell.bans[ban_index])


def remove_ban(state: State, command: RemoveBan) -> Ban:
    public_key = accounts.get_worker(state.cell, command.worker_id).public_key
    if (index := state.root.cell_indexes_by_key.get(public_key)) is not None:
        raise RefusedError(
            Reason.CONFLICT,
            f"worker {command.worker_id} has moved to cell {index}; lift the ban of its new ID",
        )
    return bans.remove_ban(state.cell, command)


def list_workers(state: State, query: ListWorkers) -> list[WorkerSummary]:
    """An old ID is shown as banned until its new cell has confirmed the forwarded ban."""
    if query.public_key is not None:
        if (worker_id := state.cell.worker_ids_by_key.get(query.public_key)) is None:
            return []
        query = ListWorkers(worker_id, 1)
    workers = reports.list_workers(state.cell, query)
    pending_keys = {
        ban.public_key
        for remote in state.root.remote_cells.values()
        for ban in remote.forwarded_bans[remote.report.forwarded_ban_count :]
    }
    for worker in workers:
        worker.moved_to_cell = state.root.cell_indexes_by_key.get(worker.public_key)
        worker.is_banned |= worker.public_key in pending_keys
    return workers


def _suspend_move(state: State, name: str, cell_index: int) -> None:
    """Put the move back into `moves`, unless it is over the limit and so is cancelled."""
    suspension = state.root.move_suspensions.get(name, MoveSuspension())
    if suspension.count < _MAX_SUSPENSION_COUNT:
        state.root.moves[name] = cell_index
        state.root.move_suspensions[name] = MoveSuspension(suspension.count + 1, is_active=True)


def _end_account_sessions(state: State, name: str) -> None:
    cell = state.cell
    for worker_id in cell.accounts[name].worker_ids:
        for session_id in list(cell.workers[worker_id].session_ids):
            end_session(cell, cell.scheduling.sessions[session_id], LeaseLoss.CANCELLED)
        # A lost lease stays valid for the version window, which the move would have to wait for.
        for sample in cell.samples.find_all([*cell.workers[worker_id].sample_ids]):
            if sample.state < SampleState.ACKNOWLEDGED:
                abandon_sample(cell, sample, LeaseLoss.CANCELLED)


def _check_move(state: State, name: str) -> None:
    account = state.cell.accounts.get(name)
    if account is None or not account.worker_ids:
        raise RefusedError(Reason.NOT_FOUND, f"cell 0 has no machine of account {name!r}")
    if account.has_bans:
        raise RefusedError(Reason.CONFLICT, f"account {name!r} has had a ban, so it cannot move")


def transfer_account(
    state: State, account: Account, cell_index: int, arrived_keys: Container[bytes] = ()
) -> None:
    """`arrived_keys` are the machines that the other cell has from a move which a log has lost."""
    cell, root, remote = state.cell, state.root, state.root.remote_cells[cell_index]
    # The record here keeps its credit, which is listed until the other cell has the account.
    credit = account.consumed_count, account.consumed_token_count
    for worker in map(cell.workers.__getitem__, account.worker_ids):
        counts = TransferredCounts(
            worker.worker_id,
            worker.probation_remaining,
            worker.passed_audit_count,
            worker.acknowledged_count,
            *credit,
            replace(worker.trust),
        )
        worker_id = remote.get_next_worker_id(cell.skipped_worker_id_count)
        identity = worker_id, worker.public_key, worker.name, account.name
        if worker.public_key not in arrived_keys:
            imported = account.trusted_machine_count, account.prior_reputation
            remote.enrollments.append(Enrollment(*identity, *imported, counts))
        root.cell_indexes_by_key[worker.public_key] = cell_index
        credit = 0, 0
    root.cell_indexes_by_account[account.name] = cell_index
    cell.leaderboard.pop(account.name, None)
    cell.moved_worker_count += len(account.worker_ids)
    account.worker_ids = []
