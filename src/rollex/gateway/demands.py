"""Turns each worker's standing demand into lease requests.

A demand that the ledger cannot meet waits here, not in the log. Waiting demands are tried again a
few at a time, so an idle fleet costs the ledger a constant rate of requests.
"""

import asyncio
import heapq
import random
from collections import deque
from collections.abc import Callable
from itertools import cycle, islice
from statistics import fmean

from msgspec.structs import replace

from rollex.gateway.channel import Channel
from rollex.gateway.intake import IntakeQueue
from rollex.gateway.speed import SpeedMeter
from rollex.protocol.messages import Demand, Grant, Refusal, Reservation, WaitReason, restrict_grant
from rollex.protocol.operations import OperationResult, RequestLeases

_PROBE_INTERVAL_S = 0.05
_MAX_PROBES = 512
# A session that is not measured yet ranks as this many times the mean speed of the waiting ones.
_UNMEASURED_SPEED_FACTOR = 3
# One in this many turns of the probation list goes by arrival, so that no session waits forever.
_ARRIVAL_TURN_INTERVAL = 8
_RECENT_DELIVERY_COUNT = 1024


class WaitingList:
    """Demands that wait for the same resource, served in order of arrival."""

    def __init__(self) -> None:
        self.reason = WaitReason.LEARNER_BUSY
        self.trackers: dict[DemandTracker, None] = {}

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
            WaitReason.AUDIT_QUEUE: self.audit,
            WaitReason.PROBATION_QUEUE: self.probation,
        }

    def find_list(self, reason: WaitReason | None) -> WaitingList | None:
        return self._lists_by_reason.get(reason)


class DemandTracker:
    """One session's latest demand. Demands that arrive during a request are merged into one."""

    def __init__(
        self,
        worker_id: int,
        session_id: int,
        channel: Channel,
        intake: IntakeQueue,
        waiting_lists: WaitingLists,
        on_refusal: Callable[[Refusal], None],
    ) -> None:
        self.meter = SpeedMeter()
        self._worker_id = worker_id
        self._session_id = session_id
        self._channel = channel
        self._intake = intake
        self._waiting_lists = waiting_lists
        self._on_refusal = on_refusal
        self._demand = Demand(None, 0, 0)
        # Those of the latest demand, until they are submitted. `_demand` has none.
        self._reservations: list[Reservation] = []
        self._wait_reason: WaitReason | None = None
        self._waiting_list: WaitingList | None = None
        self._request_count = 0
        self._has_new_demand = False
        self._is_closed = False

    def update_demand(self, demand: Demand) -> None:
        self._demand, self._reservations, demand.reservations = demand, demand.reservations, []
        self._has_new_demand = True
        self._request_for_new_demand()

    def record_delivery(self, token_count: int) -> None:
        self.meter.record_delivery(token_count)
        self._waiting_lists.admission.deliverers.append(self)

    def retry_if_throttled(self) -> None:
        """Call after an acknowledgement, which frees a lease under the worker's limit."""
        if self._wait_reason in (WaitReason.THROTTLED, WaitReason.STANDBY):
            self._has_new_demand = True
            self._request_for_new_demand()

    async def probe(self, *, is_drawn: bool = False) -> bool:
        """Try the demand in its turn, and return whether it got a lease or left the list."""
        if self._channel.is_closed:
            self.close()
            return True
        if self._waiting_list is None or self._intake.is_shedding_leases:
            return False
        # A renewal in progress does not delay the turn: the ledger applies the two in order.
        is_served: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._submit_request(self._demand, is_served, is_drawn)
        return await is_served

    def close(self) -> None:
        """A grant that is still in flight must not put this back on a list."""
        self._is_closed = True
        self._join_list(None)

    def _request_for_new_demand(self) -> None:
        if self._request_count or not self._has_new_demand or self._channel.is_closed:
            return
        self._has_new_demand = False
        demand, admission = self._demand, self._waiting_lists.admission
        if demand.count == 0:
            self._join_list(None)
        elif self._waiting_list is None and (admission.trackers or self._intake.is_shedding_leases):
            self._join_list(admission)
        # Out of turn, the request only renews the session and reserves tokens.
        count = demand.count if self._waiting_list is None else 0
        reservations, self._reservations = self._reservations, []
        self._submit_request(replace(demand, count=count, reservations=reservations), None)

    def _submit_request(
        self, demand: Demand, is_served: asyncio.Future[bool] | None, is_drawn: bool = False
    ) -> None:
        def handle_result(result: OperationResult) -> None:
            self._request_count -= 1
            waiting_list = self._waiting_list
            if isinstance(result, Grant):
                is_turn = demand.count > 0 and not is_drawn
                self._handle_grant(result, is_turn=is_turn, is_reply=is_served is None)
            elif isinstance(result, Refusal):
                # Otherwise it would stay at the front, and be the only one that is probed.
                self._join_list(None)
                self._on_refusal(result)
            if is_served is not None and not is_served.done():
                # Otherwise throttled workers could keep the number of probes low.
                has_left = self._waiting_list is not waiting_list
                is_served.set_result(
                    has_left or (isinstance(result, Grant) and bool(result.leases))
                )
            self._request_for_new_demand()

        self._request_count += 1
        probation = self._waiting_lists.probation
        is_out_of_turn = bool(probation.trackers) and self._waiting_list is not probation
        operation = RequestLeases(
            self._worker_id, self._session_id, demand, is_out_of_turn, is_served is None, is_drawn
        )
        self._intake.submit_operation(operation, handle_result)

    def _handle_grant(self, grant: Grant, *, is_turn: bool, is_reply: bool) -> None:
        demand = self._demand
        new_ids = [x.sample_id for x in grant.leases if x.sample_id > demand.last_sample_id]
        if new_ids:
            count = max(0, demand.count - len(new_ids))
            self._demand = replace(demand, count=count, last_sample_id=max(new_ids))
            self._channel.budget.credit_leases(new_ids)
            self.meter.record_grant(len(new_ids))
        if is_turn:
            self._join_list(self._waiting_lists.find_list(grant.wait_reason))
            if self._waiting_list is not None and grant.wait_reason is not None:
                self._waiting_list.reason = grant.wait_reason
        elif self._demand.count == 0:
            self._join_list(None)
        elif self._waiting_list is not None:
            grant.wait_reason = self._waiting_list.reason
        has_changed = (
            grant.leases or grant.cancelled_sample_ids or grant.wait_reason != self._wait_reason
        )
        if is_reply or has_changed:
            restrict_grant(grant)
            self._channel.send_message(grant)
        self._wait_reason = grant.wait_reason

    def _join_list(self, waiting_list: WaitingList | None) -> None:
        """Leave the current list and go to the back of `waiting_list`."""
        if self._is_closed:
            waiting_list = None
        if self._waiting_list is not None:
            del self._waiting_list.trackers[self]
        self._waiting_list = waiting_list
        if waiting_list is not None:
            waiting_list.trackers[self] = None
