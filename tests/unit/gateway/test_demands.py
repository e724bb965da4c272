import asyncio
import itertools
from collections import Counter
from unittest.mock import Mock

import pytest

from rollex.gateway.demands import DemandTracker, WaitingLists
from rollex.gateway.speed import TRIAL_LEASE_COUNT
from rollex.protocol.errors import Reason
from rollex.protocol.messages import Demand, Grant, Refusal, WaitReason
from rollex.protocol.operations import SessionUpdates, UpdateSessions
from rollex.protocol.samples import Lease
from rollex.protocol.settings import VerificationSettings
from tests.support.demands import HarnessTracker, HarnessUpdater
from tests.support.exchange import Harness


def create_mock_updater():
    updater = Mock(is_shedding_leases=False, latest_version=0, watched={}, get_time=lambda: 0.0)
    updater.join_operation.return_value = UpdateSessions(0, 0)
    return updater


def answer_request(updater, result):
    grants = [result] * len(updater.join_operation.return_value.requests)
    updater.join_operation.call_args.args[0](SessionUpdates(grants, [], {}, 0, False, []))


def test_grant_after_a_cancelled_connection_does_not_block_the_waiting_list():
    updater, waiting_lists = create_mock_updater(), WaitingLists()
    channel = Mock(is_closed=False, close=lambda: setattr(channel, "is_closed", True))
    tracker = DemandTracker(0, 1, channel, updater, waiting_lists, Mock())
    tracker.update_demand(Demand(0, 1, 0))
    tracker.close()
    answer_request(updater, Grant([], [], WaitReason.LEARNER_BUSY))
    assert not waiting_lists.admission.trackers


class Newcomer:
    """A session whose every request is answered with `PROBATION_QUEUE`."""

    def __init__(self, waiting_lists, demand_count=1):
        updater = self._updater = create_mock_updater()
        channel = Mock(is_closed=False)
        self.tracker = DemandTracker(0, 1, channel, updater, waiting_lists, Mock())
        self.tracker.update_demand(Demand(0, demand_count, 0))
        [self.request] = updater.join_operation.return_value.requests
        self._sample_ids = itertools.count(1)
        self.grant_leases(0)

    def grant_leases(self, count):
        leases = [Lease(next(self._sample_ids), 0, 0, 0, 0) for _ in range(count)]
        answer_request(self._updater, Grant(leases, [], WaitReason.PROBATION_QUEUE))

    def deliver_samples(self, clock, count, duration_s):
        self.grant_leases(count)
        clock.monotonic.return_value += duration_s
        for _ in range(count):
            self.tracker.meter.record_delivery(1000)


@pytest.fixture
def clock(monkeypatch):
    clock = Mock(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr("rollex.gateway.speed.time", clock)
    return clock


def count_turns(waiting_lists):
    return Counter(waiting_lists.probation.select_trackers(1)[0] for _ in range(16))


def test_fastest_session_gets_most_turns_and_the_longest_waiting_one_the_rest(clock):
    waiting_lists = WaitingLists()
    slow, medium, fast = (Newcomer(waiting_lists, count) for count in (1000, 1000, 1))
    slow.deliver_samples(clock, 1, 30)
    medium.deliver_samples(clock, 1, 10)
    fast.deliver_samples(clock, 4, 20)
    assert count_turns(waiting_lists) == {fast.tracker: 14, slow.tracker: 2}


def test_unmeasured_sessions_rank_between_fast_and_ordinary_ones_whatever_they_demand(clock):
    waiting_lists = WaitingLists()
    ordinary = [Newcomer(waiting_lists) for _ in range(10)]
    for newcomer in ordinary:
        newcomer.deliver_samples(clock, 1, 20)
    early, greedy, started, hoarder, fast = (Newcomer(waiting_lists, n) for n in (1, 999, 9, 99, 9))
    started.grant_leases(TRIAL_LEASE_COUNT - 1)
    hoarder.grant_leases(TRIAL_LEASE_COUNT)
    fast.deliver_samples(clock, 8, 20)
    waiting_lists.probation.select_trackers(1)
    expected = [fast, started, early, greedy, *ordinary, hoarder]
    assert waiting_lists.probation.select_trackers(99) == [x.tracker for x in expected]


def test_speed_counts_the_time_with_an_undelivered_lease_but_not_the_time_without(clock):
    newcomer = Newcomer(WaitingLists())
    newcomer.deliver_samples(clock, 2, 10)
    clock.monotonic.return_value += 500
    newcomer.deliver_samples(clock, 2, 10)
    assert newcomer.tracker.meter.tokens_per_s == 200
    newcomer.grant_leases(1)
    clock.monotonic.return_value += 30
    newcomer.deliver_samples(clock, 2, 10)
    assert newcomer.tracker.meter.tokens_per_s == 100


def test_request_is_out_of_turn_only_while_others_wait_for_verifiers():
    waiting_lists = WaitingLists()
    assert [Newcomer(waiting_lists).request.is_out_of_turn for _ in range(2)] == [False, True]


def request_lease(harness, waiting_lists, volunteer):
    """Return the list to which the granted lease will be appended."""
    leases = []
    channel = Mock(is_closed=False, send_message=lambda grant: leases.extend(grant.leases))
    identifiers = volunteer.worker_id, volunteer.session_id
    tracker = HarnessTracker(*identifiers, channel, HarnessUpdater(harness), waiting_lists, Mock())
    tracker.update_demand(Demand(0, 1, 0))
    return leases


async def test_new_keys_wait_behind_a_worker_that_has_left_probation():
    harness, waiting_lists = Harness(verification=VerificationSettings(0, 0)), WaitingLists()
    harness.import_account("proven", 2, 12)
    backlog_owner, proven = (harness.add_volunteer(account="proven") for _ in range(2))
    for lease in backlog_owner.request_grant(30).leases:
        backlog_owner.submit(lease)
    new_leases = [request_lease(harness, waiting_lists, harness.add_volunteer()) for _ in range(20)]
    proven_leases = request_lease(harness, waiting_lists, proven)
    assert not any([proven_leases, *new_leases])

    async def probe_each_list():
        for reason in (WaitReason.PROBATION_QUEUE, WaitReason.AUDIT_QUEUE):
            for tracker in waiting_lists.find_list(reason).select_trackers(1):
                await tracker.probe()

    harness.report_verdicts(harness.take_checks().audits, True)
    await probe_each_list()
    assert (len(proven_leases), sum(map(len, new_leases))) == (1, 0)
    await probe_each_list()
    assert sum(map(len, new_leases)) == 1


@pytest.mark.parametrize("is_refused", [True, False])
async def test_refused_or_closed_demand_leaves_the_front_of_its_list(is_refused):
    updater, waiting_lists = create_mock_updater(), WaitingLists()
    channels = [Mock(is_closed=False), Mock(is_closed=False)]
    trackers = [DemandTracker(0, 1, each, updater, waiting_lists, Mock()) for each in channels]
    for tracker in trackers:
        tracker.update_demand(Demand(0, 1, 0))
        answer_request(updater, Grant([], [], WaitReason.LEARNER_BUSY))
    channels[0].is_closed = not is_refused

    probe = asyncio.create_task(trackers[0].probe())
    await asyncio.sleep(0)
    if is_refused:
        answer_request(updater, Refusal(Reason.FUTURE_VERSION, ""))
    await probe

    assert waiting_lists.admission.select_trackers(1) == trackers[1:]


async def test_probes_do_not_keep_the_leases_of_a_silent_worker():
    harness, waiting_lists = Harness(min_batch_samples=4, max_batch_samples=4), WaitingLists()
    volunteer = harness.add_volunteer(slot_count=256)
    identifiers, updater = (volunteer.worker_id, volunteer.session_id), HarnessUpdater(harness)
    tracker = HarnessTracker(*identifiers, Mock(is_closed=False), updater, waiting_lists, Mock())
    tracker.update_demand(Demand(0, 256, 0))
    for _ in range(29):
        harness.advance_time(1)
        updater.renew_sessions()
        assert tracker in waiting_lists.admission.trackers
        await tracker.probe()
    assert harness.state.scheduling.sessions[volunteer.session_id].leases
    harness.advance_time(3)
    assert not harness.state.scheduling.sessions
