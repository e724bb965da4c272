"""Accounts and enrollment."""

from bisect import bisect_right

from rollex.exchange.cell.enrollment_pacing import check_enrollment_debt
from rollex.exchange.cell.scheduling.state import Share
from rollex.exchange.cell.state import CellState, Worker
from rollex.protocol.cells import RANKED_ACCOUNT_COUNT, Enrollment
from rollex.protocol.commands import ImportAccounts
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Credit
from rollex.protocol.queries import GetCredits
from rollex.protocol.records import Account, Invite

_LEADERBOARD_MARGIN = 512


def import_accounts(state: CellState, command: ImportAccounts) -> None:
    """Create or update accounts. Credit, bans and enrolled machines are left as they are."""
    for imported in command.accounts:
        account = ensure_account(state, imported.name)
        account.trusted_machine_count = imported.machine_count
        account.prior_reputation = imported.reputation


def check_enrollment(state: CellState, invite: Invite, source: bytes) -> None:
    if invite.account in state.accounts and state.accounts[invite.account].is_banned:
        raise RefusedError(Reason.BANNED, f"the operator has banned account {invite.account}")
    if invite.max_uses is None:
        check_enrollment_debt(state, source)


def enroll_worker(state: CellState, enrollment: Enrollment) -> Worker:
    account = ensure_account(state, enrollment.account)
    account.trusted_machine_count = enrollment.trusted_machine_count
    account.prior_reputation = enrollment.prior_reputation
    account.has_chosen_name = True
    is_trusted = account.ban_count == 0 and len(account.worker_ids) < account.trusted_machine_count
    reputation = account.prior_reputation if is_trusted else 0
    worker = state.workers[enrollment.worker_id] = Worker(
        enrollment.worker_id,
        enrollment.public_key,
        enrollment.name,
        account.name,
        probation_remaining=max(0, state.settings.verification.probation_count - reputation),
        passed_audit_count=reputation,
    )
    worker.trust.reputation = reputation
    account.worker_ids.append(worker.worker_id)
    state.worker_ids_by_key[worker.public_key] = worker.worker_id
    return worker


def ensure_account(state: CellState, name: str) -> Account:
    state.scheduling.shares.setdefault(name, Share())
    return state.accounts.setdefault(name, Account(name, []))


def get_worker(state: CellState, worker_id: int) -> Worker:
    if worker_id not in state.workers:
        raise RefusedError(Reason.NOT_FOUND, f"there is no worker {worker_id}")
    return state.workers[worker_id]


def check_not_banned(state: CellState, worker: Worker) -> None:
    if worker.ban_index is not None:
        ban = state.bans[worker.ban_index]
        raise RefusedError(
            Reason.BANNED, f"worker {worker.worker_id} is banned ({ban.cause}): {ban.detail}"
        )


def get_credits(
    state: CellState, query: GetCredits, remote_counts: list[list[int]]
) -> list[Credit | None]:
    """`remote_counts` covers the other cells, with results of `select_top_counts`."""
    own_counts = sorted(state.leaderboard.values())

    def build_credit(worker: Worker) -> Credit:
        account = state.accounts[worker.account]
        token_count, rank = account.consumed_token_count, None
        offsets = [len(counts) - bisect_right(counts, token_count) for counts in remote_counts]
        if account.name in state.leaderboard and RANKED_ACCOUNT_COUNT not in offsets:
            rank = 1 + len(own_counts) - bisect_right(own_counts, token_count) + sum(offsets)
        return Credit(account.consumed_count, token_count, rank, len(worker.session_ids), False)

    workers = map(state.workers.get, query.worker_ids)
    return [None if worker is None else build_credit(worker) for worker in workers]


def rank_accounts(state: CellState) -> list[str]:
    """Return the names in `state.leaderboard`, most consumed tokens first."""
    return sorted(state.leaderboard, key=state.leaderboard.__getitem__, reverse=True)


def trim_leaderboard(state: CellState) -> None:
    """Keep the accounts that the largest `GetLeaderboard` can return, and not many more."""
    if len(state.leaderboard) > RANKED_ACCOUNT_COUNT + _LEADERBOARD_MARGIN:
        excess_names = rank_accounts(state)[RANKED_ACCOUNT_COUNT:]
        state.leaderboard_threshold = max(state.leaderboard.pop(name) for name in excess_names)
