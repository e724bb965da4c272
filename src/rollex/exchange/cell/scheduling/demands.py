"""Meets the demands that a gateway has collected, within each session's limits."""

from rollex.exchange.cell.lifecycle import LEASED
from rollex.exchange.cell.scheduling.admission import find_admission_block
from rollex.exchange.cell.scheduling.offers import Offer
from rollex.exchange.cell.scheduling.reclamation import reclaim_leases
from rollex.exchange.cell.scheduling.reservations import extend_reservations
from rollex.exchange.cell.scheduling.sessions import get_session, set_slot_count
from rollex.exchange.cell.scheduling.shares import (
    can_borrow,
    compute_account_capacity,
    compute_newcomer_capacity,
    count_contended_leases,
    record_contention,
)
from rollex.exchange.cell.scheduling.state import Session
from rollex.exchange.cell.scheduling.task_limit import (
    count_backlog,
    is_held_by_long_audit,
    is_on_standby,
)
from rollex.exchange.cell.scheduling.tasks import has_sets_without_tools
from rollex.exchange.cell.scheduling.throttling import count_allowed_leases
from rollex.exchange.cell.scheduling.watches import renew_gateway, start_watch
from rollex.exchange.cell.state import CellState, Worker
from rollex.exchange.cell.verification.checks import get_first_vote_queue
from rollex.exchange.cell.verification.delays import lacks_verifiers
from rollex.exchange.cell.verification.probation import (
    compute_audit_headroom,
    compute_probation_capacity,
)
from rollex.exchange.cell.verification.state import AuditKind
from rollex.exchange.cell.verification.trust import is_above_floor
from rollex.exchange.cell.verification.volunteer_checks import lease_volunteer_checks
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Grant, Refusal, WaitReason
from rollex.protocol.operations import LeaseRequest, SessionUpdates, UpdateSessions
from rollex.protocol.samples import Lease, Sample
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import Segment


def update_sessions(state: CellState, operation: UpdateSessions) -> SessionUpdates:
    gateway, is_reset = renew_gateway(state, operation)
    grants: list[Grant | Refusal] = []
    if operation.requests:
        serve_request = _Scheduler(state, operation.gateway_id).serve_request
        for request in operation.requests:
            try:
                grants.append(serve_request(request))
            except RefusedError as error:
                grants.append(Refusal(error.reason, error.detail))
    secrets = extend_reservations(state, operation.extensions)
    unwatched_ids, gateway.unwatched_ids = [*gateway.unwatched_ids], {}
    return SessionUpdates(grants, secrets, state.version, is_reset, unwatched_ids)


def is_leasable_version(state: CellState, version: int) -> bool:
    """A lease on the oldest fresh version would go stale at the next publication."""
    return version == state.version or (
        version >= state.min_version and state.version - version < state.settings.max_lag
    )


class _Scheduler:
    """Holds what no request of one operation can change."""

    __slots__ = ("_gateway_id", "_has_audit_headroom", "_lacks_verifiers", "_offer", "_state")

    def __init__(self, state: CellState, gateway_id: int) -> None:
        self._state = state
        self._gateway_id = gateway_id
        self._offer = Offer(state)
        self._has_audit_headroom = compute_audit_headroom(state) > 0
        # Each expiry would then reopen its task, whose next sample would expire too.
        self._lacks_verifiers = state.verification.is_behind and lacks_verifiers(state)

    def serve_request(self, request: LeaseRequest) -> Grant:
        state, version, count = self._state, request.version, request.count
        session = get_session(state, request.worker_id, request.session_id)
        if version is not None and version > state.version:
            detail = f"version {version} is above the latest, {state.version}"
            raise RefusedError(Reason.FUTURE_VERSION, detail)
        if request.starts_watch:
            start_watch(state, session, self._gateway_id)
        if request.slot_count and request.slot_count != session.slot_count:
            set_slot_count(state, session, request.slot_count)
        grant = Grant([], [*session.cancelled_ids], None, version)
        session.cancelled_ids = ()
        if count and session.last_lease_id > request.last_sample_id:
            grant.leases = _list_unseen_leases(state, session, request.last_sample_id)
            count -= len(grant.leases)
        if count <= 0:
            return grant
        worker = state.workers[request.worker_id]
        samples: list[Sample] = []
        if request.is_out_of_turn and worker.probation_remaining:
            grant.wait_reason = WaitReason.PROBATION_QUEUE
        elif version is None or not is_leasable_version(state, version):
            grant.wait_reason = None if request.is_drawn else WaitReason.OLD_VERSION
        elif request.is_drawn:
            self._grant_reopened_tasks(session, worker, version, count, samples)
        else:
            grant.wait_reason = self._grant_leases(session, worker, version, count, samples)
        for sample in samples:
            token_count = request.token_count
            if token_count >= (sample.sampling or state.settings.sampling).max_tokens:
                token_count = ALL_POSITIONS
            sample.reservations = (Segment(sample.version, token_count),)
            grant.leases.append(_describe_lease(sample))
        return grant

    def _grant_leases(
        self, session: Session, worker: Worker, version: int, count: int, leases: list[Sample]
    ) -> WaitReason | None:
        """Append up to `count` new leases to `leases`, and return why there were fewer."""
        state, offer = self._state, self._offer
        if session.lacks_tools and not has_sets_without_tools(state):
            return WaitReason.NEEDS_TOOLS
        count, wait_reason = self._limit_demand(session, worker, count)
        if state.verification.checker_credit >= 1:
            limit = min(count, int(state.verification.checker_credit))
            leases += lease_volunteer_checks(state, session, version, limit)
            state.verification.checker_credit -= len(leases)
            count -= len(leases)
        if is_standby := is_on_standby(state, session):
            _record_refusal(state, worker)
        if count and not self._lacks_verifiers:
            offer.prepare(session, version, count, leases)
            if offer.overdue_groups:
                count = offer.lease_overdue_tasks(count)
            if count and not is_standby and (count := offer.lease_open_tasks(count)):
                count = self._lease_further_tasks(session, worker, count)
        if count and state.settings.verification.check_with_idle_slots:
            checks = lease_volunteer_checks(state, session, version, count)
            leases += checks
            count -= len(checks)
        if not count:
            return wait_reason
        if is_standby:
            return WaitReason.STANDBY
        return find_admission_block(state) or WaitReason.LEARNER_BUSY

    def _grant_reopened_tasks(
        self, session: Session, worker: Worker, version: int, count: int, leases: list[Sample]
    ) -> None:
        """The rest of the demand goes on waiting in the gateway."""
        state = self._state
        if state.scheduling.reopened_group_ids and not (
            self._lacks_verifiers or is_on_standby(state, session)
        ):
            count, _ = self._limit_demand(session, worker, count)
            self._offer.prepare(session, version, count, leases)
            self._offer.lease_reopened_tasks(count)

    def _lease_further_tasks(self, session: Session, worker: Worker, count: int) -> int:
        """Lease new and then reclaimed tasks, and return how many of `count` are missing."""
        state, offer = self._state, self._offer
        count = offer.lease_new_tasks(count)
        block = find_admission_block(state) if count else None
        if block is WaitReason.DISK_FULL:
            record_contention(state, worker)
        elif block is WaitReason.LEARNER_BUSY:
            _record_refusal(state, worker)
        else:
            return count
        has_full_batch = count_backlog(state) >= state.scheduling.samples_per_step
        if not has_full_batch and reclaim_leases(state, session, count):
            offer.list_groups(count)
            count = offer.lease_open_tasks(count)
        return count

    def _limit_demand(
        self, session: Session, worker: Worker, count: int
    ) -> tuple[int, WaitReason | None]:
        """Return how many of `count` leases the session may take, and the reason if it is fewer."""
        state, wait_reason = self._state, None
        # In both cases its samples would be held, and would fill the task limit.
        if session.worker_id in state.verification.suspicions:
            return 0, WaitReason.THROTTLED
        if is_held_by_long_audit(state, session.worker_id):
            return 0, WaitReason.STANDBY
        allowed_count = count_allowed_leases(state, worker, session)
        if is_restricted := not can_borrow(state, worker):
            allowed_count = max(0, min(allowed_count, compute_account_capacity(state, worker)))
        if allowed_count < count:
            count, wait_reason = allowed_count, WaitReason.THROTTLED
        if state.time_ms < state.scheduling.contended_until_ms:
            is_restricted = True
            if (allowed_count := count_contended_leases(state, worker)) < count:
                count, wait_reason = allowed_count, WaitReason.STANDBY
        if worker.probation_remaining:
            missing_count = count - _count_newcomer_leases(state, is_restricted)
            # While newcomers' audits are queued, their late leases leave no verifier idle.
            if (
                missing_count > 0
                and not get_first_vote_queue(state, True, AuditKind.PROBATION)
                and reclaim_leases(state, session, missing_count, only_newcomers=True)
            ):
                self._offer.invalidate()
            if (capacity := _count_newcomer_leases(state, is_restricted)) < count:
                count, wait_reason = capacity, WaitReason.PROBATION_QUEUE
        elif not self._has_audit_headroom and is_above_floor(state, worker):
            # Its samples cost fewer audits than a newcomer's, so it is the last to wait.
            count, wait_reason = 0, WaitReason.AUDIT_QUEUE
        return count, wait_reason


def _list_unseen_leases(state: CellState, session: Session, last_seen_id: int) -> list[Lease]:
    """Return the leases whose grant was lost. They are sent again, and count toward the demand."""
    samples = [state.samples[key] for key in session.leases if key > last_seen_id]
    return [_describe_lease(sample) for sample in samples if sample.state is LEASED]


def _record_refusal(state: CellState, worker: Worker) -> None:
    state.batches.step.is_limited = True
    record_contention(state, worker)


def _count_newcomer_leases(state: CellState, is_restricted: bool) -> int:
    count = compute_probation_capacity(state)
    return max(0, min(count, compute_newcomer_capacity(state))) if is_restricted else count


def _describe_lease(sample: Sample) -> Lease:
    return Lease(
        sample.sample_id,
        sample.task_id,
        sample.problem_index,
        sample.seed,
        sample.version,
        sample.sampling,
        sample.encoded_environment != b"",
        sample.reservations[0].token_count,
        sample.noise_key,
    )
