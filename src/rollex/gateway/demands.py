"""Turns each worker's standing demand into lease requests.

A heartbeat is answered here, and a demand that the ledger cannot meet waits here, not in the log.
Waiting demands are tried again a few at a time, so an idle fleet costs the ledger a constant rate
of requests.
"""

import asyncio
import heapq
import random
from collections import deque
from collections.abc import Callable
from itertools import cycle, islice
from statistics import fmean

from rollex.gateway.channel import Channel
from rollex.gateway.reservations import ReservationCache
from rollex.gateway.session_updates import OWN_WAIT_REASONS, SessionUpdater
from rollex.gateway.speed import SpeedMeter
from rollex.protocol.messages import (
    Demand,
    Grant,
    Refusal,
    Reservation,
    WaitReason,
    restrict_lease,
)
from rollex.protocol.operations import LeaseRequest, SessionUpdates
from rollex.protocol.samples import Lease

_OLD_VERSION = WaitReason.OLD_VERSION
_LIMIT_REASONS = (WaitReason.THROTTLED, WaitReason.STANDBY)
_PROBE_INTERVAL_S = 0.05
_MAX_PROBES = 512
# A session that is not measured yet ranks as this many times the mean speed of the waiting ones.
_UNMEASURED_SPEED_FACTOR = 3
# One in this many turns of the probation list goes by arrival, so that no session waits forever.
_ARRIVAL_TURN_INTERVAL = 8
_RECENT_DELIVERY_COUNT = 1024
# A demand may ask for far more leases than it gets, and must not delay the next turn by that.
_MAX_DELIVERIES_PER_TURN = 4


class WaitingList:
    """Demands that wait for the same resource, served in order of arrival."""

    def __init__(self) -> None:
        self.reason = WaitReason.LEARNER_BUSY
        self.trackers: dict[DemandTracker, None] = {}
        self.has_joined = asyncio.Event()

    async def run(self) -> None:
        """Probe the front of the list, doubling the number of probes while all are served."""
        probe_count = 1
        while True:
            await self.offer_reopened_tasks()
            front = self.select_trackers(probe_count)
            served_count = sum(await asyncio.gather(*[tracker.probe() for tracker in front]))
            if front and served_count == len(front):
                probe_count = min(2 * probe_count, _MAX_PROBES)
            else:
                probe_count = max(1, served_count)
                await asyncio.sleep(_PROBE_INTERVAL_S)
                if not self.trackers:
                    self.has_joined.clear()
                    await self.has_joined.wait()

    def select_trackers(self, count: int) -> list["DemandTracker"]:
        return list(islice(self.trackers, count))

    async def offer_reopened_tasks(self) -> None:
        """Only the demands that wait for admission can take one."""


class AdmissionList(WaitingList):
    """Offers reopened tasks in proportion to recent deliveries, since waiting keys are free.

    A task's last holder knows its seeds, and must not choose the next (journal/task-reissue.md).
    """

    def __init__(self) -> None:
        super().__init__()
        self.deliverers: deque[DemandTracker] = deque(maxlen=_RECENT_DELIVERY_COUNT)
        # The deliveries for which no waiting demand has asked for a lease yet.
        self._delivery_credit = 0

    def record_delivery(self, deliverer: "DemandTracker") -> None:
        """Under the intake budget a delivery pays for a lease, which probes would find too late."""
        self.deliverers.append(deliverer)
        if self.reason is WaitReason.SERVERS_BUSY and self.trackers:
            self._delivery_credit += 1
            if self._delivery_credit > 0:
                self._delivery_credit -= next(iter(self.trackers)).request_leases()

    async def offer_reopened_tasks(self) -> None:
        """Draw waiting demands, doubling their number while all are served."""
        draw_count = 1
        while self.trackers and (waiting := [x for x in self.deliverers if x in self.trackers]):
            drawn = dict.fromkeys(random.choices(waiting, k=draw_count))
            if not all(await asyncio.gather(*[x.probe(is_drawn=True) for x in drawn])):
                return
            draw_count = min(2 * draw_count, _MAX_PROBES)


class ProbationList(WaitingList):
    """Serves the fastest sessions first: earning trust costs every machine the same audits.

    Speed is measured, never declared (journal/gradual-trust.md). No session is served while
    `priority_list` has one, so new keys cannot starve workers that have left probation.
    """

    def __init__(self, priority_list: WaitingList) -> None:
        super().__init__()
        self._priority_list = priority_list
        self._turns = cycle(range(_ARRIVAL_TURN_INTERVAL))

    def select_trackers(self, count: int) -> list["DemandTracker"]:
        if self._priority_list.trackers:
            return []
        if next(self._turns) == 0:
            return super().select_trackers(count)
        speeds = [speed for tracker in self.trackers if (speed := tracker.meter.tokens_per_s)]
        assumed_speed = _UNMEASURED_SPEED_FACTOR * fmean(speeds or [1.0])

        def compute_rank(tracker: DemandTracker) -> float:
            speed = tracker.meter.tokens_per_s
            # A trial that has begun is completed before the next one begins.
            return assumed_speed + tracker.meter.has_leases if speed is None else speed

        return heapq.nlargest(count, self.trackers, key=compute_rank)


class WaitingLists:
    def __init__(self) -> None:
        self.admission = AdmissionList()
        self.audit = WaitingList()
        self.probation = ProbationList(self.audit)
        # These reasons end for many workers at once. The others end with a worker's own event.
        self._lists_by_reason: dict[WaitReason | None, WaitingList] = {
            WaitReason.LEARNER_BUSY: self.admission,
            WaitReason.VERIFIERS_BUSY: self.admission,
            WaitReason.DISK_FULL: self.admission,
            WaitReason.SERVERS_BUSY: self.admission,
            WaitReason.AUDIT_QUEUE: self.audit,
            WaitReason.PROBATION_QUEUE: self.probation,
        }

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for waiting_list in (self.admission, self.audit, self.probation):
                tasks.create_task(waiting_list.run())

    def find_list(self, reason: WaitReason | None) -> WaitingList | None:
        return self._lists_by_reason.get(reason)


class DemandTracker:
    """One session's latest demand. Demands that arrive during a request are merged into one."""

    __slots__ = (
        *(
            "_cache",
            "_channel",
            "_demand",
            "_has_new_demand",
            "_heartbeat_gap_s",
            "_is_closed",
            "_on_refusal",
            "_paced_reason",
        ),
        *("_request_count", "_reservations", "_slot_count", "_updater", "_waiting_list"),
        *("_waiting_lists", "_worker_id", "heard_at", "meter", "session_id", "wait_reason"),
    )

    def __init__(
        self,
        worker_id: int,
        session_id: int,
        channel: Channel,
        updater: SessionUpdater,
        waiting_lists: WaitingLists,
        on_refusal: Callable[[Refusal], None],
    ) -> None:
        self.meter = SpeedMeter()
        self.session_id = session_id
        self.heard_at = 0.0
        self.wait_reason: WaitReason | None = None
        self._worker_id = worker_id
        self._channel = channel
        self._updater = updater
        self._waiting_lists = waiting_lists
        self._on_refusal = on_refusal
        self._cache = ReservationCache(worker_id)
        self._demand = Demand(None, 0, 0)
        # Those of the latest demand, until they are submitted.
        self._reservations: list[Reservation] = []
        # The last that the ledger was told.
        self._slot_count = 0
        # The one of `OWN_WAIT_REASONS` that the ledger gave. None once it may have ended.
        self._paced_reason: WaitReason | None = None
        self._heartbeat_gap_s = 0.0
        self._waiting_list: WaitingList | None = None
        self._request_count = 0
        self._has_new_demand = False
        self._is_closed = False

    @property
    def version(self) -> int | None:
        return self._demand.version

    def update_demand(self, demand: Demand) -> None:
        if self.wait_reason is _OLD_VERSION and demand.version != self._demand.version:
            self._paced_reason = None
        self._demand, self._reservations = demand, demand.reservations
        now = self._updater.get_time()
        self._heartbeat_gap_s, self.heard_at = now - self.heard_at, now
        self._has_new_demand = True
        self._serve_new_demand()

    def record_delivery(self, token_count: int) -> None:
        self.meter.record_delivery(token_count)
        self._waiting_lists.admission.record_delivery(self)

    def retry_if_throttled(self) -> None:
        """Call after an acknowledgement, which frees a lease under the worker's limit."""
        if self.wait_reason in _LIMIT_REASONS:
            self._paced_reason, self._has_new_demand = None, True
            self._serve_new_demand()

    def fetch_changes(self) -> None:
        """Ask the ledger whether the session has ended, or one of its leases is cancelled."""
        self._submit_request(self._build_request(0), [], is_reply=False)

    async def probe(self, *, is_drawn: bool = False) -> bool:
        """Try the demand in its turn, and return whether it got a lease or left the list."""
        if self._channel.is_closed:
            self.close()
            return True
        if self._waiting_list is None or self._updater.is_shedding_leases:
            return False
        # A renewal in progress does not delay the turn: the ledger applies the two in order.
        is_served: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        request = self._build_request(self._demand.count)
        request.is_drawn = is_drawn
        self._submit_request(request, [], is_reply=False, is_served=is_served)
        return await is_served

    def request_leases(self) -> int:
        """Take the demand's turn without waiting for the result. Return its share of deliveries."""
        self._join_list(self._waiting_list)
        if self._channel.is_closed or self._updater.is_shedding_leases:
            return 1
        self._submit_request(self._build_request(self._demand.count), [], is_reply=False)
        return min(self._demand.count, _MAX_DELIVERIES_PER_TURN)

    def close(self) -> None:
        """A grant that is still in flight must not put this back on a list."""
        self._is_closed = True
        self._join_list(None)
        self._updater.end_watch(self)

    def _serve_new_demand(self) -> None:
        if self._request_count or not self._has_new_demand or self._channel.is_closed:
            return
        if self._reservations and (
            delay_s := self._channel.budget.take_segments(self._demand.count_segments())
        ):
            # Later demands repeat these, and replace them. Commits and reveals do not wait.
            self._request_count += 1
            asyncio.get_running_loop().call_later(delay_s, self._end_delay)
            return
        self._has_new_demand = False
        demand, updater, count = self._demand, self._updater, self._count_leases_in_turn()
        reservations, self._reservations = self._reservations, []
        is_watched = updater.watched.get(self.session_id) is self
        request = None
        if (
            count
            or not is_watched
            or demand.slot_count != self._slot_count
            or (demand.version or 0) > updater.latest_version
        ):
            request = self._build_request(count)
            request.starts_watch = not is_watched
            if demand.slot_count != self._slot_count:
                request.slot_count = self._slot_count = demand.slot_count
        # A worker takes a grant as proof that the ledger answers.
        if request is not None or reservations or not updater.is_ledger_reachable:
            self._submit_request(request, reservations, is_reply=True)
        else:
            self._send_grant(Grant([], [], None, demand.version), is_turn=False, is_reply=True)

    def _end_delay(self) -> None:
        self._request_count -= 1
        self._serve_new_demand()

    def _count_leases_in_turn(self) -> int:
        """Return the demand's count, or 0 if it has to wait for a probe or a later heartbeat."""
        count, admission = self._demand.count, self._waiting_lists.admission
        if count == 0:
            self._paced_reason = None
            self._join_list(None)
        elif self._waiting_list is None:
            reason = self._paced_reason
            if reason is not None and not self._updater.draw_retry(reason, self._heartbeat_gap_s):
                return 0
            if is_shedding := self._updater.is_shedding_leases:
                admission.reason = WaitReason.SERVERS_BUSY
            if is_shedding or admission.trackers:
                self._join_list(admission)
        return count if self._waiting_list is None else 0

    def _build_request(self, count: int) -> LeaseRequest:
        demand, probation = self._demand, self._waiting_lists.probation
        return LeaseRequest(
            self._worker_id,
            self.session_id,
            demand.version,
            count,
            demand.last_sample_id,
            demand.token_count,
            bool(probation.trackers) and self._waiting_list is not probation,
        )

    def _submit_request(
        self,
        request: LeaseRequest | None,
        reservations: list[Reservation],
        *,
        is_reply: bool,
        is_served: asyncio.Future[bool] | None = None,
    ) -> None:
        version = self._demand.version

        def handle_result(updates: SessionUpdates) -> None:
            result = None if request is None else updates.grants[request_index]
            self._request_count -= 1
            waiting_list, has_leases = self._waiting_list, False
            if isinstance(result, Refusal):
                # Otherwise it would stay at the front, and be the only one that is probed.
                self._join_list(None)
                self._on_refusal(result)
            else:
                grant, is_turn = result or Grant([], [], None, version), False
                if request is not None:
                    has_leases = bool(grant.leases)
                    is_turn = request.count > 0 and not request.is_drawn
                    if request.starts_watch:
                        self._start_watch()
                self._cache.disclose_seeds(pending, updates, grant)
                self._send_grant(grant, is_turn=is_turn, is_reply=is_reply)
            if is_served is not None and not is_served.done():
                # Otherwise throttled workers could keep the number of probes low.
                is_served.set_result(has_leases or self._waiting_list is not waiting_list)
            self._serve_new_demand()

        self._request_count += 1
        segment_count = sum([len(each.segments) for each in reservations])
        operation = self._updater.join_operation(handle_result, segment_count)
        request_index = len(operation.requests)
        if request is not None:
            operation.requests.append(request)
        pending = self._cache.add_records(operation, reservations)

    def _start_watch(self) -> None:
        self._updater.watched[self.session_id] = self
        if self._is_closed:
            self._updater.end_watch(self)

    def _send_grant(self, grant: Grant, *, is_turn: bool, is_reply: bool) -> None:
        if grant.leases:
            self._record_leases(grant.leases)
            grant.leases = [restrict_lease(lease) for lease in grant.leases]
        if is_turn:
            self._join_list(self._waiting_lists.find_list(grant.wait_reason))
            if self._waiting_list is not None and grant.wait_reason is not None:
                self._waiting_list.reason = grant.wait_reason
            if grant.leases and self._paced_reason is not None:
                self._updater.served_retry_counts[self._paced_reason] += 1
            is_paced = grant.wait_reason in OWN_WAIT_REASONS
            self._paced_reason = grant.wait_reason if is_paced else None
        elif self._demand.count == 0:
            self._join_list(None)
        elif self._waiting_list is not None:
            grant.wait_reason = self._waiting_list.reason
        elif self.wait_reason in OWN_WAIT_REASONS:
            grant.wait_reason = self.wait_reason
        has_changed = (
            grant.leases or grant.cancelled_sample_ids or grant.wait_reason != self.wait_reason
        )
        if is_reply or has_changed:
            self._channel.send_message(grant)
        self.wait_reason = grant.wait_reason

    def _record_leases(self, leases: list[Lease]) -> None:
        demand = self._demand
        if new_ids := [x.sample_id for x in leases if x.sample_id > demand.last_sample_id]:
            demand.count, demand.last_sample_id = max(0, demand.count - len(new_ids)), max(new_ids)
            self._channel.budget.add_lease_units(new_ids)
            self.meter.record_grant(len(new_ids))
        for lease in leases:
            self._cache.add_lease(lease, self.meter.held_count)

    def _join_list(self, waiting_list: WaitingList | None) -> None:
        """Leave the current list and go to the back of `waiting_list`."""
        if self._is_closed:
            waiting_list = None
        if self._waiting_list is not None:
            del self._waiting_list.trackers[self]
        self._waiting_list = waiting_list
        if waiting_list is not None:
            waiting_list.trackers[self] = None
            waiting_list.has_joined.set()
