"""Meets the demands that a gateway has collected, within each session's limits."""

from rollex.exchange.cell.lifecycle import LEASED
from rollex.exchange.cell.scheduling.admission import find_admission_block
from rollex.exchange.cell.scheduling.offers import Offer
from rollex.exchange.cell.scheduling.reclamation import reclaim_leases
from rollex.exchange.cell.scheduling.reservations import (
    apply_increments,
    describe_lease,
    extend_reservations,
    reserve_first_tokens,
)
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
    compute_probation_capacity,
    has_audit_headroom,
)
from rollex.exchange.cell.verification.state import AuditKind
from rollex.exchange.cell.verification.trust import is_above_floor
from rollex.exchange.cell.verification.volunteer_checks import lease_volunteer_checks
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Grant, Refusal, WaitReason
from rollex.protocol.operations import LeaseRequest, SessionUpdates, UpdateSessions
from rollex.protocol.samples import Lease


def update_sessions(state: CellState, operation: UpdateSessions) -> SessionUpdates:
    gateway, is_reset = renew_gateway(state, operation)
    requests = operation.requests
    grants = _Scheduler(state, operation.gateway_id).serve_requests(requests) if requests else []
    secrets = extend_reservations(state, operation.extensions)
    refused_indexes = apply_increments(state, operation.increments)
    unwatched_ids, gateway.unwatched_ids = [*gateway.unwatched_ids], {}
    delays_ms = state.scheduling.intake.latency_ms, round(state.scheduling.intake.apply_delay_ms)
    return SessionUpdates(
        grants, secrets, refused_indexes, state.version, is_reset, unwatched_ids, *delays_ms
    )


def list_leasable_versions(state: CellState) -> range:
    """A lease on the oldest fresh version would go stale at the next publication."""
    oldest = max(state.min_version, state.version - state.settings.max_lag + 1)
    return range(min(oldest, state.version), state.version + 1)


class _Scheduler:
    """Holds what no request of one operation can change."""

    __slots__ = (
        "_gateway_id",
        "_has_audit_headroom",
        "_is_fleet_unrestricted",
        "_lacks_verifiers",
        "_offer",
        "_state",
    )

    def __init__(self, state: CellState, gateway_id: int) -> None:
        self._state = state
        self._gateway_id = gateway_id
        self._offer = Offer(state)
        self._has_audit_headroom = has_audit_headroom(state)
        # Each expiry would then reopen its task, whose next sample would expire too.
        self._lacks_verifiers = state.verification.is_behind and lacks_verifiers(state)
        self._is_fleet_unrestricted = self._has_audit_headroom and not (
            self._lacks_verifiers
            or state.verification.checker_credit >= 1
            or state.settings.verification.check_with_idle_slots
        )

    def serve_requests(self, requests: list[LeaseRequest]) -> list[Grant | Refusal]:
        grants: list[Grant | Refusal] = []
        while len(grants) < len(requests):
            if self._is_fleet_unrestricted:
                self._serve_unrestricted_requests(requests[len(grants) :], grants)
            if len(grants) < len(requests):
                try:
                    grants.append(self._serve_request(requests[len(grants)]))
                except RefusedError as error:
                    grants.append(Refusal(error.reason, error.detail))
        return grants

    def _serve_unrestricted_requests(
        self, requests: list[LeaseRequest], grants: list[Grant | Refusal]
    ) -> None:
        """Like `_serve_request` for each, up to the first to which one of its rules may apply."""
        state, offer, scheduling = self._state, self._offer, self._state.scheduling
        sessions, workers, shares = scheduling.sessions, state.workers, scheduling.shares
        suspicions, delayed_ids = (
            state.verification.suspicions,
            state.verification.delayed_worker_ids,
        )
        versions, period = list_leasable_versions(state), scheduling.share_period
        standby_tokens_per_ms = scheduling.standby_speed_ratio * scheduling.mean_tokens_per_ms
        for request in requests:
            session, version, count = (
                sessions.get(request.session_id),
                request.version,
                request.count,
            )
            if (
                session is None
                or session.worker_id != (worker_id := request.worker_id)
                or version is None
                or version not in versions
                or count <= 0
                or request.is_drawn
                or request.starts_watch
                or request.slot_count
                or session.cancelled_ids
                or session.lacks_tools
                or session.last_lease_id > request.last_sample_id
                or (session.tokens_per_ms < standby_tokens_per_ms and is_on_standby(state, session))
                or (worker := workers[worker_id]).probation_remaining
                or worker_id in suspicions
                or worker_id in delayed_ids
                or shares[worker.account].restricted_until_period > period
                or count_allowed_leases(state, worker, session) < count
                or (
                    state.time_ms < scheduling.contended_until_ms
                    # This test is cheaper, and the next implies it.
                    and compute_account_capacity(state, worker) < count
                    and count_contended_leases(state, worker) < count
                )
            ):
                return
            grant = Grant([], [], None, version)
            offer.prepare(worker, session, version, request.token_count, grant.leases, count)
            if offer.overdue_groups:
                count = offer.lease_overdue_tasks(count)
            if (
                count
                and (count := offer.lease_open_tasks(count))
                and self._lease_further_tasks(session, worker, count)
            ):
                grant.wait_reason = find_admission_block(state) or WaitReason.LEARNER_BUSY
            grants.append(grant)

    def _serve_request(self, request: LeaseRequest) -> Grant:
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
        if request.is_out_of_turn and worker.probation_remaining:
            grant.wait_reason = WaitReason.PROBATION_QUEUE
        elif version is None or version not in list_leasable_versions(state):
            grant.wait_reason = None if request.is_drawn else WaitReason.OLD_VERSION
        elif request.is_drawn:
            # The rest of the demand goes on waiting in the gateway.
            if state.scheduling.reopened_group_ids and not (
                self._lacks_verifiers or is_on_standby(state, session)
            ):
                count, _ = self._limit_demand(session, worker, count)
                self._offer.prepare(
                    worker, session, version, request.token_count, grant.leases, count
                )
                self._offer.lease_reopened_tasks(count)
        elif session.lacks_tools and not has_sets_without_tools(state):
            grant.wait_reason = WaitReason.NEEDS_TOOLS
        else:
            grant.wait_reason = self._grant_leases(
                session, version, count, request.token_count, grant.leases
            )
        return grant

    def _grant_leases(
        self, session: Session, version: int, count: int, token_count: int, leases: list[Lease]
    ) -> WaitReason | None:
        """Append up to `count` new leases to `leases`, and return why there were fewer."""
        state, offer, worker = self._state, self._offer, self._state.workers[session.worker_id]

        def lease_checks(limit: int) -> int:
            checks = lease_volunteer_checks(state, session, version, limit)
            leases.extend(reserve_first_tokens(state, check, token_count) for check in checks)
            return len(checks)

        count, wait_reason = self._limit_demand(session, worker, count)
        if state.verification.checker_credit >= 1:
            check_count = lease_checks(min(count, int(state.verification.checker_credit)))
            state.verification.checker_credit -= check_count
            count -= check_count
        if is_standby := is_on_standby(state, session):
            _record_refusal(state, worker)
        if count and not self._lacks_verifiers:
            offer.prepare(worker, session, version, token_count, leases, count)
            count = offer.lease_overdue_tasks(count)
            if count and not is_standby and (count := offer.lease_open_tasks(count)):
                count = self._lease_further_tasks(session, worker, count)
        if count and state.settings.verification.check_with_idle_slots:
            count -= lease_checks(count)
        if not count:
            return wait_reason
        if is_standby:
            return WaitReason.STANDBY
        return find_admission_block(state) or WaitReason.LEARNER_BUSY

    def _lease_further_tasks(self, session: Session, worker: Worker, count: int) -> int:
        """Lease new and then reclaimed tasks, and return how many of `count` are missing."""
        state, offer = self._state, self._offer
        count = offer.lease_new_tasks(count)
        block = find_admission_block(state) if count else None
        if block is WaitReason.SERVERS_BUSY:
            record_contention(state, worker)
            return count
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
    return [describe_lease(x, x.reservations[0].token_count) for x in samples if x.state is LEASED]


def _record_refusal(state: CellState, worker: Worker) -> None:
    state.batches.step.is_limited = True
    record_contention(state, worker)


def _count_newcomer_leases(state: CellState, is_restricted: bool) -> int:
    count = compute_probation_capacity(state)
    return max(0, min(count, compute_newcomer_capacity(state))) if is_restricted else count
