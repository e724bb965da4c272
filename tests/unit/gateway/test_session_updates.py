"""Real `DemandTracker`s and `SessionUpdater`s on a state machine."""

import copy
import random
from collections import Counter
from unittest.mock import Mock, NonCallableMock

import pytest

from rollex.exchange.cell.scheduling.reservations import extend_reservations
from rollex.gateway.demands import WaitingLists
from rollex.protocol.commands import AddBan
from rollex.protocol.errors import Reason
from rollex.protocol.messages import Demand, Grant, Reservation, WaitReason
from rollex.protocol.operations import SessionUpdates
from rollex.protocol.queries import GetStatus
from rollex.protocol.samples import Lease
from rollex.protocol.seeds import disclose_keys
from rollex.protocol.segments import Segment, count_tokens
from tests.support.demands import HarnessTracker, HarnessUpdater
from tests.support.exchange import Harness, check_invariants


class Connection:
    def __init__(self, updater, volunteer):
        self.volunteer, self.grants, self.refusals, self.last_sample_id = volunteer, [], [], 0
        channel = Mock(is_closed=False, send_message=self.grants.append)
        channel.budget.take_segments.return_value = 0.0
        identifiers = volunteer.worker_id, volunteer.session_id
        self.tracker = HarnessTracker(
            *identifiers, channel, updater, WaitingLists(), self.refusals.append
        )

    @property
    def has_session(self):
        return self.volunteer.session_id in self.volunteer.harness.state.scheduling.sessions

    def send_demand(self, count=0, version=0, reservations=()):
        self.tracker.update_demand(Demand(version, count, self.last_sample_id, 8, [*reservations]))

    def take_lease(self):
        self.send_demand(1)
        [lease] = self.grants[-1].leases
        self.last_sample_id = lease.sample_id
        return lease


def create_gateway(connection_count=1, harness=None):
    harness = harness or Harness()
    updater = HarnessUpdater(harness)
    connections = [Connection(updater, harness.add_volunteer()) for _ in range(connection_count)]
    for connection in connections:
        connection.send_demand()
    return harness, updater, *connections


def run_seconds(harness, seconds, updaters, connections=(), **demand):
    for _ in range(seconds):
        harness.advance_time(1)
        for connection in connections if harness.time_ms % 8000 == 0 else ():
            connection.send_demand(**demand)
        for updater in updaters:
            updater.renew_sessions()
    check_invariants(harness.state)


def test_heartbeats_are_answered_and_keep_sessions_with_one_operation_a_second():
    harness, updater, *connections = create_gateway(20)
    updater.applied.clear()
    run_seconds(harness, 80, [updater], connections)
    assert all(each.has_session and len(each.grants) == 11 for each in connections)
    assert [(each.requests, each.silences) for each in updater.applied] == [([], [])] * 80
    assert harness.exchange.query(GetStatus()).version_spread == {0: 20}


@pytest.mark.parametrize("failure", ["silent worker", "closed connection", "lost gateway"])
def test_task_is_reopened_30_s_after_the_last_heartbeat(failure):
    harness, updater, connection, other = create_gateway(2)
    lease = connection.take_lease()
    updaters = [] if failure == "lost gateway" else [updater]
    if failure == "closed connection":
        connection.tracker.close()
        updater.apply_operations()
    run_seconds(harness, 30, updaters, [other] if updaters else [])
    assert harness.state.samples[lease.sample_id].session_id
    run_seconds(harness, 1, updaters)
    assert harness.state.scheduling.reopened_group_ids
    assert (connection.has_session, other.has_session) == (False, bool(updaters))


@pytest.mark.parametrize("is_same_process", [True, False])
@pytest.mark.parametrize("old_event", ["close", "silence", "late demand", "close during the watch"])
def test_old_connection_cannot_end_a_session_that_has_moved(old_event, is_same_process):
    harness, old_updater, old = create_gateway()
    lease = old.take_lease()
    new_updater = old_updater if is_same_process else HarnessUpdater(harness)
    old.volunteer.attach([lease.sample_id])
    new = Connection(new_updater, old.volunteer)
    new_updater.is_paused = old_event == "close during the watch"
    new.send_demand()
    new_updater.command_count += 1
    if old_event.startswith("close"):
        old.tracker.close()
    elif old_event == "late demand":
        old_updater.renew_sessions()
        old.send_demand()
    new_updater.is_paused = False
    run_seconds(harness, 96, [old_updater, new_updater], [new])
    assert harness.state.samples[lease.sample_id].session_id
    run_seconds(harness, 31, [old_updater, new_updater])
    assert not new.has_session


def test_heartbeat_is_not_answered_while_the_ledger_is_unreachable():
    _, updater, connection = create_gateway()
    updater.is_paused, updater.is_ledger_reachable = True, False
    for _ in range(3):
        connection.send_demand()
        updater.renew_sessions()
    assert (len(connection.grants), len(updater.queued)) == (1, 1)
    updater.is_paused, updater.is_ledger_reachable = False, True
    updater.apply_operations()
    assert len(connection.grants) > 1


def test_gateway_that_returns_after_the_timeout_tells_its_workers_to_reconnect():
    harness, updater, connection = create_gateway()
    run_seconds(harness, 39, [], [connection])
    run_seconds(harness, 9, [updater], [connection])
    assert [refusal.reason for refusal in connection.refusals] == [Reason.UNKNOWN_SESSION]


def test_worker_learns_of_a_cancelled_lease_and_of_a_ban_without_a_heartbeat():
    harness, updater, first, second = create_gateway(2)
    lost_lease = first.take_lease()
    first.volunteer.attach([])
    harness.skip_reissue_wait()
    lease = second.take_lease()
    first.volunteer.submit(lost_lease, token_count=8)
    first.send_demand()
    assert second.grants[-1].cancelled_sample_ids == [lease.sample_id]
    first.send_demand()
    harness.apply(AddBan(first.volunteer.worker_id, "test"))
    updater.renew_sessions()
    assert [refusal.reason for refusal in first.refusals] == [Reason.BANNED]
    run_seconds(harness, 40, [updater], [second])
    assert second.has_session


def test_seeds_follow_the_log_entry_and_bind_another_gateway():
    harness, updater, first = create_gateway()
    lease = first.take_lease()
    harness.publish()
    updater.is_paused = True
    first.send_demand(reservations=[Reservation(lease.sample_id, (Segment(0, 100),))])
    assert not first.grants[-1].reserved
    updater.is_paused = False
    updater.apply_operations()
    noise_key = harness.state.samples[lease.sample_id].noise_key
    assert lease.keys == disclose_keys(lease.seed, noise_key, 8)
    assert first.grants[-1].reserved[0].keys == disclose_keys(lease.seed, noise_key, 100)
    assert not updater.applied[-1].requests

    second = Connection(HarnessUpdater(harness), first.volunteer)
    for position, is_accepted in ((99, False), (100, True), (101, False)):
        segments = Segment(0, position), Segment(1, 50)
        second.send_demand(reservations=[Reservation(lease.sample_id, segments)])
        grant = second.grants[-1]
        assert (len(grant.reserved), len(grant.cancelled_sample_ids)) == (
            is_accepted,
            1 - is_accepted,
        )


def test_increments_are_decided_as_whole_reservations_are():
    rng, (harness, _, first) = random.Random(0), create_gateway()
    connections = [first, Connection(HarnessUpdater(harness), first.volunteer)]
    leases = [first.take_lease() for _ in range(40)]
    harness.publish(3)
    samples, outcomes = harness.state.samples, Counter()
    for _ in range(1500):
        connection, lease = rng.choice(connections), rng.choice(leases)
        reserved = samples[lease.sample_id].reservations or (Segment(0, 8),)
        *segments, last = reserved[: rng.randint(1, len(reserved) + 1)]
        segments.append(Segment(last.version, max(1, last.token_count + rng.randint(-1, 2))))
        segments += [Segment(last.version + 1, 3)] * (rng.random() < 0.1)
        reference = copy.copy(sample := samples[lease.sample_id])
        state = Mock(samples={lease.sample_id: reference}, version=3)
        [secret] = extend_reservations(state, [(sample.worker_id, lease.sample_id, (*segments,))])
        connection.send_demand(reservations=[Reservation(lease.sample_id, (*segments,))])
        keys = [disclose_keys(*secret, count_tokens(segments))] if secret else []
        assert [each.keys for each in connection.grants[-1].reserved] == keys
        assert sample == reference
        outcomes[bool(connection.tracker._updater.applied[-1].increments), bool(secret)] += 1
        if rng.random() < 0.01:
            first.volunteer.release(lease)
    assert len(outcomes) == 4


def test_demands_of_one_command_share_an_operation_and_get_their_own_results():
    _, updater, *connections = create_gateway(5)
    leases = [connection.take_lease() for connection in connections]
    updater.applied.clear()
    updater.is_paused = True
    for index, (connection, lease) in enumerate(zip(connections, leases, strict=True)):
        reservation = Reservation(lease.sample_id, (Segment(0, 10 + index),))
        connection.send_demand(index % 3, reservations=[reservation] * (index % 2))
    updater.is_paused = False
    updater.apply_operations()
    assert len(updater.applied) == 1
    assert [
        (len(grant.leases), [each.token_count for each in grant.reserved])
        for grant in (connection.grants[-1] for connection in connections)
    ] == [(0, []), (1, [11]), (2, []), (0, [13]), (1, [])]


def test_many_refused_demands_are_retried_at_a_bounded_rate_until_their_reason_ends():
    harness = Harness(max_lag=1)
    harness.publish()
    _, updater, *connections = create_gateway(2000, harness)
    run_seconds(harness, 9, [updater], connections, count=1)
    updater.applied.clear()
    run_seconds(harness, 48, [updater], connections, count=1)
    assert 0 < sum(len(each.requests) for each in updater.applied) <= 100 * 48
    assert all(each.grants[-1].wait_reason is WaitReason.OLD_VERSION for each in connections)
    connections[0].send_demand(1, version=1)
    assert connections[0].grants[-1].leases


class RefusingLedger:
    """Refuses each session's demands with its entry in `reasons`, or else grants a lease."""

    def __init__(self, reasons):
        self.reasons, self.time_ms, self.served_ids = reasons, 0, set()
        self.updater, self.channel = HarnessUpdater(self), NonCallableMock(is_closed=False)
        self.channel.send_message = lambda _: None
        self.channel.budget.add_lease_units = lambda _: None
        self.trackers = [
            HarnessTracker(0, key, self.channel, self.updater, WaitingLists(), None)
            for key in reasons
        ]

    def apply_operation(self, operation):
        grants = [self.serve_request(request) for request in operation.requests]
        return SessionUpdates(grants, [], {}, 0, False, [])

    def serve_request(self, request):
        if reason := self.reasons[request.session_id]:
            return Grant([], [], reason)
        self.served_ids.add(request.session_id)
        return Grant([Lease(1, 0, 0, 0, 0)], [], None)

    def run_seconds(self, seconds):
        for _ in range(seconds):
            self.time_ms += 1000
            for tracker in self.trackers[self.time_ms // 1000 % 8 :: 8]:
                tracker.update_demand(Demand(0, int(tracker.session_id not in self.served_ids), 0))
            self.updater.renew_sessions()


@pytest.mark.parametrize("standby_s", [10, 30])
def test_sessions_that_went_on_standby_together_resume_soon_after_a_capacity_loss(standby_s):
    ledger = RefusingLedger(dict.fromkeys(range(6000), WaitReason.STANDBY))
    ledger.run_seconds(standby_s)
    ledger.reasons = dict.fromkeys(ledger.reasons)
    ledger.run_seconds(12)
    assert len(ledger.served_ids) > 5400


def test_sessions_that_wait_for_another_reason_do_not_delay_those_on_standby():
    reasons = dict.fromkeys(range(6000), WaitReason.THROTTLED)
    standby_ids = range(6000, 6100)
    ledger = RefusingLedger(reasons | dict.fromkeys(standby_ids, WaitReason.STANDBY))
    ledger.run_seconds(10)
    ledger.reasons |= dict.fromkeys(standby_ids)
    ledger.run_seconds(8)
    assert ledger.served_ids == {*standby_ids}
