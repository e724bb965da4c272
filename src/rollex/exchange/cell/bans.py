"""Bans. The entry that records a ban also excludes every unconsumed sample of the worker."""

from rollex.exchange.cell.accounts import get_worker
from rollex.exchange.cell.batches.state import AbortAction
from rollex.exchange.cell.held_out import remove_results
from rollex.exchange.cell.lifecycle import ACKNOWLEDGED, EXCLUDED
from rollex.exchange.cell.scheduling.leases import abandon_sample, discard_sample
from rollex.exchange.cell.scheduling.sessions import end_session
from rollex.exchange.cell.scheduling.state import LeaseLoss
from rollex.exchange.cell.state import CellState, Worker
from rollex.exchange.cell.verification.audits import start_account_probation
from rollex.exchange.cell.verification.checks import remove_check
from rollex.protocol.commands import AddBan, RemoveBan, SetAccountBan
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import SAMPLES_PER_SHORT_COMMAND
from rollex.protocol.manifests import Artifact
from rollex.protocol.queries import BanChanges, CountPendingBans, HasPreparedSamples, ListBanChanges
from rollex.protocol.records import (
    ACCOUNT_BAN_PREFIX,
    Account,
    Ban,
    BanCause,
    Evidence,
    is_account_ban,
)
from rollex.protocol.samples import Sample


def ban_worker(
    state: CellState,
    worker: Worker,
    cause: BanCause,
    detail: str,
    sample: Sample | None,
    audit_limit: int | None,
) -> Ban:
    """Ban `worker`, with `sample` as evidence, and put its account's machines on probation.

    An active ban is replaced only by one of a higher rank, which then survives that ban's lift.
    """
    ban_count = len(state.bans)
    ban = _record_ban(state, worker, cause, detail, sample)
    if len(state.bans) > ban_count:
        start_account_probation(state, state.accounts[worker.account], audit_limit)
    return ban


def set_account_ban(state: CellState, command: SetAccountBan) -> Account:
    """Queue a ban for each machine. Ticks apply them, or else the seal of a machine's sample."""
    account = state.accounts.get(command.account)
    if account is None:
        raise RefusedError(Reason.NOT_FOUND, f"there is no account {command.account!r}")
    account.is_banned = command.is_banned
    workers = [state.workers[key] for key in account.worker_ids]
    for worker in sorted(workers, key=lambda worker: not worker.sample_ids):
        if not command.is_banned:
            state.queued_bans.pop(worker.worker_id, None)
        elif worker.ban_index is None:
            state.queued_bans[worker.worker_id] = command.detail
    for batch in state.batches.prepared_batches.values():
        ban_queued_owners(state, batch.sample_ids)
    drain_ban_queue(state, SAMPLES_PER_SHORT_COMMAND)
    return account


def ban_queued_owners(state: CellState, sample_ids: list[int]) -> None:
    """Apply the queued bans of the workers that these samples belong to."""
    for sample in filter(None, map(state.samples.get, sample_ids if state.queued_bans else ())):
        if sample.worker_id in state.queued_bans:
            _apply_queued_ban(state, sample.worker_id)


def drain_ban_queue(state: CellState, limit: int) -> bool:
    """Apply queued bans until they have ended `limit` records; return whether any remain."""
    while state.queued_bans and limit > 0:
        worker_id = next(iter(state.queued_bans))
        limit -= 1 + len(state.workers[worker_id].sample_ids)
        _apply_queued_ban(state, worker_id)
    return bool(state.queued_bans)


def count_pending_bans(state: CellState, _query: CountPendingBans) -> int:
    count = len(state.queued_bans) + len(state.bans) - state.confirmed_ban_count
    if state.cell_index:
        count += len(state.unbanned_worker_ids) - state.reported_removal_count
    return count


def distrust_account(state: CellState, name: str) -> None:
    """Do to the account, if this cell has a record of it, what a ban that is lost has done."""
    if (account := state.accounts.get(name)) is not None:
        account.prior_reputation = 0
        start_account_probation(state, account, 0)


def _apply_queued_ban(state: CellState, worker_id: int) -> None:
    worker, detail = state.workers[worker_id], state.queued_bans.pop(worker_id)
    _record_ban(state, worker, BanCause.OPERATOR, ACCOUNT_BAN_PREFIX + detail, None)
    # The account's other machines get bans of their own, so their probation begins with those.
    start_account_probation(state, Account(worker.account, [worker_id]), 0)


def _record_ban(
    state: CellState, worker: Worker, cause: BanCause, detail: str, sample: Sample | None
) -> Ban:
    time_ms = state.time_ms
    if worker.ban_index is not None:
        active = state.bans[worker.ban_index]
        if _rank_ban(cause, detail) <= _rank_ban(active.cause, active.detail):
            return active
        active.is_lifted, active.detail = True, f"replaced by a later ban: {active.detail}"
        # `RemoveBan` identifies a ban by its time.
        time_ms = max(time_ms, active.time_ms + 1)
    worker.ban_index = len(state.bans)
    ban = Ban(
        worker.worker_id,
        worker.public_key,
        worker.account,
        cause,
        detail,
        None,
        time_ms,
        state.version,
        excluded_count=0,
        consumed_count=worker.consumed_count,
    )
    state.bans.append(ban)
    if sample is not None:
        ban.evidence = Evidence(sample, [], state.weights_hashes.get(sample.version, b""))
        # Before the exclusion unpins the payload. A very late verdict finds it deleted, and the
        # stores must not be asked to hold what none of them has.
        if (size := state.blobs.find_size(sample.blob_digest)) is not None:
            state.blobs.keep_forever(sample.blob_digest, size)
    ban.excluded_count = _exclude_samples(state, worker)
    remove_results(state, worker.worker_id)
    if ban.cause is BanCause.OPERATOR:
        # A pending audit may still convict the worker.
        worker.unverified_ids[:] = [
            key for key in worker.unverified_ids if key in state.verification.audits
        ]
    else:
        _end_checks(state, worker)
    state.accounts[worker.account].ban_count += 1
    return ban


def add_ban(state: CellState, command: AddBan) -> Ban:
    worker = get_worker(state, command.worker_id)
    return ban_worker(state, worker, BanCause.OPERATOR, command.detail, None, command.audit_limit)


def remove_ban(state: CellState, command: RemoveBan) -> Ban:
    worker = get_worker(state, command.worker_id)
    ban = next((ban for ban in reversed(state.bans) if ban.worker_id == worker.worker_id), None)
    if ban is None:
        raise RefusedError(Reason.NOT_FOUND, f"worker {worker.worker_id} was never banned")
    if command.ban_time_ms not in (None, ban.time_ms):
        raise RefusedError(Reason.CONFLICT, f"worker {worker.worker_id} has been banned again")
    if not ban.is_lifted:
        # Only the lift of a verdict's ban pardons the forgeries before it.
        if ban.cause is not BanCause.OPERATOR:
            worker.last_exempt_sample_id = state.last_sample_id
        state.unbanned_worker_ids.append(worker.worker_id)
    ban.is_lifted = True
    worker.ban_index = None
    return ban


def set_evidence_route(state: CellState, ban_index: int, route: list[Artifact]) -> None:
    """Record which artifacts the root keeps for a ban."""
    if (evidence := state.bans[ban_index].evidence) is not None:
        evidence.route = route


def has_prepared_samples(state: CellState, query: HasPreparedSamples) -> bool:
    worker = state.workers.get(query.worker_id)
    return worker is not None and any(
        key in state.batches.prepared_ids for key in worker.sample_ids
    )


def has_ban_changes(state: CellState, query: ListBanChanges) -> bool:
    return (
        len(state.bans) > query.ban_count
        or len(state.unbanned_worker_ids) > query.unban_count
        or state.moved_worker_count != query.moved_count
    )


def list_ban_changes(state: CellState, query: ListBanChanges) -> BanChanges:
    worker_ids = [ban.worker_id for ban in state.bans[query.ban_count :]]
    worker_ids += state.unbanned_worker_ids[query.unban_count :]
    workers = [state.workers[key] for key in worker_ids]
    if state.moved_worker_count > query.moved_count:
        workers += (worker for worker in state.workers.values() if _has_moved(state, worker))
    elif state.moved_worker_count < query.moved_count:
        # Some have returned from an abandoned cell.
        workers = [*state.workers.values()]
    is_banned = {w.worker_id: w.ban_index is not None or _has_moved(state, w) for w in workers}
    counts = len(state.bans), len(state.unbanned_worker_ids), state.moved_worker_count
    return BanChanges(is_banned, *counts)


def _has_moved(state: CellState, worker: Worker) -> bool:
    return not state.accounts[worker.account].worker_ids


def _rank_ban(cause: BanCause, detail: str) -> int:
    """A verdict ranks above the operator's ban of a machine, and that above an account's ban."""
    return 2 if cause is not BanCause.OPERATOR else int(not is_account_ban(cause, detail))


def _exclude_samples(state: CellState, worker: Worker) -> int:
    for session_id in list(worker.session_ids):
        end_session(state, state.scheduling.sessions[session_id], LeaseLoss.BANNED)
    excluded_count = 0
    for sample_id in list(worker.sample_ids):
        sample = state.samples[sample_id]
        if sample.state < ACKNOWLEDGED:
            abandon_sample(state, sample, LeaseLoss.BANNED)
        elif sample_id in state.batches.prepared_ids:
            state.batches.prepared_ids[sample_id] = AbortAction.EXCLUDE
        else:
            discard_sample(state, sample, EXCLUDED)
            excluded_count += 1
    worker.deferred_rescore_ids.clear()
    return excluded_count


def _end_checks(state: CellState, worker: Worker) -> None:
    verification = state.verification
    for check_id in list(verification.suspicions.get(worker.worker_id, ())):
        remove_check(state, *check_id)
    # An audited sample stays in `unverified_ids`, unless it is a check that accuses another.
    audits = verification.audits
    for sample_id in [*(audits if verification.accusation_counts else worker.unverified_ids)]:
        if sample_id in audits and audits[sample_id].worker_id == worker.worker_id:
            remove_check(state, True, sample_id)
    worker.unverified_ids.clear()
