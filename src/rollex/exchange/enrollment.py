"""Admits new keys, and places each account in a cell (journal/cells.md).

Every key enrolls in cell 0's log, which holds the invites. If its account belongs to another cell,
the root's updates carry the enrollment there, and the worker is sent to that cell's gateways.
"""

import re
from functools import partial

from rollex.exchange.cell import accounts
from rollex.exchange.cell.bans import ban_worker
from rollex.exchange.cell.enrollment_pacing import charge_enrollment, charge_remote_enrollment
from rollex.exchange.cell.scheduling import sessions
from rollex.exchange.cell.state import Worker
from rollex.exchange.root.cells import find_destination_cells
from rollex.exchange.root.invites import get_usable_invite, record_enrollment
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.protocol.cells import Enrollment, ForwardedBan, get_worker_cell_index
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Refusal, Welcome
from rollex.protocol.operations import AttachSession
from rollex.protocol.queries import Applicant, LocateAccount, ScreenApplicants
from rollex.protocol.records import BanCause, Invite, describe_lost_ban

_MOVING_DETAIL = "the account is moving to another cell"


def screen_applicants(state: State, query: ScreenApplicants) -> list[Refusal | None]:
    return [_screen_applicant(state, applicant) for applicant in query.applicants]


def attach_session(state: State, operation: AttachSession) -> Welcome | Refusal:
    root, key = state.root, operation.public_key
    is_new_key = key not in state.cell.worker_ids_by_key and key not in root.cell_indexes_by_key
    had_ban = root.bans_by_returning_key.get(key)
    if is_new_key and (root.remote_cells or had_ban):
        invite = _check_new_key(state, operation)
        banned_name = root.banned_accounts_by_returning_key.pop(key, None)
        detail = describe_lost_ban(
            is_of_account=bool(banned_name) and banned_name == invite.account
        )
        if (cell_index := _choose_cell(state, invite.account)) != HOST_CELL_INDEX:
            _enroll_in_remote_cell(state, operation, invite, cell_index)
            if had_ban:
                ban = ForwardedBan(key, BanCause.OPERATOR, detail, state.cell.time_ms)
                root.remote_cells[cell_index].forwarded_bans.append(ban)
        elif had_ban:
            worker = _enroll_in_host_cell(state, operation)
            ban_worker(state.cell, worker, BanCause.OPERATOR, detail, None, None)
            return Refusal(Reason.BANNED, detail)
    return _find_redirection(state, key) or sessions.attach_session(
        state.cell, operation, partial(_enroll_in_host_cell, state, operation)
    )


def locate_account(state: State, query: LocateAccount) -> int | None:
    root, name = state.root, query.account
    index = root.cell_indexes_by_account.get(name, HOST_CELL_INDEX)
    # The name that an open invite creates ends with the worker's ID.
    if name not in state.cell.accounts and (match := re.search("#([0-9]{1,18})$", name)):
        index = get_worker_cell_index(int(match[1]))
    if (remote := root.remote_cells.get(index)) is None:
        return HOST_CELL_INDEX
    return None if any(each.account == name for each in remote.enrollments) else index


def _screen_applicant(state: State, applicant: Applicant) -> Refusal | None:
    worker_id = state.cell.worker_ids_by_key.get(applicant.public_key)
    if redirection := _find_redirection(state, applicant.public_key):
        return redirection
    try:
        if worker_id is not None:
            accounts.check_not_banned(state.cell, state.cell.workers[worker_id])
        else:
            _check_new_key(state, applicant)
    except RefusedError as error:
        return Refusal(error.reason, error.detail)
    return None


def _find_redirection(state: State, public_key: bytes) -> Refusal | None:
    worker_id = state.cell.worker_ids_by_key.get(public_key)
    if worker_id is not None and state.root.is_account_stopped(
        state.cell.workers[worker_id].account
    ):
        return Refusal(Reason.UNAVAILABLE, _MOVING_DETAIL)
    if (index := state.root.cell_indexes_by_key.get(public_key)) is None:
        return None
    urls = state.root.remote_cells[index].gateway_urls
    return Refusal(Reason.OTHER_CELL, f"the account is in cell {index}", gateway_urls=urls)


def _check_new_key(state: State, applicant: Applicant | AttachSession) -> Invite:
    if (index := state.cell.cell_index) != HOST_CELL_INDEX:
        raise RefusedError(Reason.UNAVAILABLE, f"cell {index} has not been told of this key")
    invite = get_usable_invite(state.root, applicant.invite_id, applicant.public_key)
    if state.root.is_account_stopped(invite.account or ""):
        raise RefusedError(Reason.UNAVAILABLE, _MOVING_DETAIL)
    accounts.check_enrollment(state.cell, invite, applicant.source)
    return invite


def _choose_cell(state: State, account: str | None) -> int:
    """An account's first machine goes to the cell that has the fewest, and the others follow it."""
    cell, root = state.cell, state.root
    if account in root.cell_indexes_by_account:
        return root.cell_indexes_by_account[account]
    if account in cell.accounts and cell.accounts[account].worker_ids:
        return HOST_CELL_INDEX
    usable_cells = find_destination_cells(root, cell.time_ms)
    sizes = [(remote.count_workers(), index) for index, remote in usable_cells.items()]
    return min([(len(cell.workers) - cell.moved_worker_count, HOST_CELL_INDEX), *sizes])[1]


def _enroll_in_host_cell(state: State, operation: AttachSession) -> Worker:
    cell, invite = state.cell, _check_new_key(state, operation)
    enrollment = _use_invite(state, operation, invite, cell.next_worker_id)
    worker = accounts.enroll_worker(cell, enrollment)
    if invite.max_uses is None and operation.source:
        charge_enrollment(cell, worker, operation.source)
    return worker


def _enroll_in_remote_cell(
    state: State, operation: AttachSession, invite: Invite, cell_index: int
) -> None:
    root, remote = state.root, state.root.remote_cells[cell_index]
    worker_id = remote.get_next_worker_id(state.cell.skipped_worker_id_count)
    remote.enrollments.append(_use_invite(state, operation, invite, worker_id))
    root.cell_indexes_by_key[operation.public_key] = cell_index
    if invite.account is not None:
        root.cell_indexes_by_account[invite.account] = cell_index
    if invite.max_uses is None and operation.source:
        charge_remote_enrollment(state.cell, operation.source)


def _use_invite(
    state: State, operation: AttachSession, invite: Invite, worker_id: int
) -> Enrollment:
    record_enrollment(state.root, invite.invite_id, operation.public_key)
    name = invite.account or f"{operation.name}#{worker_id}"
    enrollment = Enrollment(worker_id, operation.public_key, operation.name, name)
    if invite.account is not None:
        # Cell 0 has a record of every named account, for imports and for bans of the account.
        account = accounts.ensure_account(state.cell, name)
        enrollment.trusted_machine_count = account.trusted_machine_count
        enrollment.prior_reputation = account.prior_reputation
    return enrollment
