"""Scripted scenarios for the worker's choice of gateway, in simulated time."""

import math
from random import Random

import pytest

from rollex.protocol.limits import HEARTBEAT_INTERVAL_S, SESSION_TIMEOUT_S
from rollex.worker import gateway_policy, gateways
from rollex.worker.gateway_policy import Action, GatewayPolicy, Phase
from rollex.worker.gateways import GatewayRanking, GatewayTimeouts

SILENCE_S = 2 * gateways.FAILOVER_TIMEOUT_S


class Host:
    """A worker that is connected to the gateway of the given rank, out of three."""

    def __init__(self, rank=0):
        self.policy = GatewayPolicy(["a", "b", "c"], Random(0))
        self.urls = [self.policy.ranking.current_url, *self.policy.ranking.list_next_urls()]
        self.now, self.oldest_request_time, self.is_downloading = 0.0, math.inf, False
        self.policy.ranking.select_url(self.urls[rank])
        self.policy.handle_connect(self.now)

    def take_actions(self):
        inputs = (self.now, self.oldest_request_time, self.is_downloading)
        return list(iter(lambda: self.policy.take_action(*inputs), None))

    def advance_to_deadline(self):
        self.now = self.policy.get_deadline(self.now)
        assert self.now < math.inf
        return self.take_actions()

    def report_silence(self, silence_s):
        self.policy.handle_silence(self.now, silence_s)
        return self.take_actions()

    def finish_dial(self, is_connected):
        self.policy.handle_dial_result(is_connected)
        return self.take_actions()

    def report_disconnect(self, is_timeout=False, retry_after_s=0):
        return self.policy.handle_disconnect(
            self.now, is_timeout=is_timeout, retry_after_s=retry_after_s
        )


def test_worker_at_its_first_gateway_needs_no_timer():
    assert Host().policy.get_deadline(0) == math.inf


@pytest.mark.parametrize(("round_trip_s", "is_left"), [(0.9, False), (1.2, True)])
def test_late_requests_count_although_no_ping_is_sent_beside_them(round_trip_s, is_left):
    """After one pong, only the policy's deadlines call it. A request is sent every 3.7 s."""
    host, actions = Host(), []
    host.policy.handle_pong(round_trip_s)
    while not actions and (now := host.policy.get_deadline(host.now)) < 600:
        age_s = now % 3.7
        host.now, host.oldest_request_time = now, now - age_s if age_s < round_trip_s else math.inf
        actions = host.take_actions()
    assert actions == [Action.DIAL] * is_left


def test_silent_gateway_is_left_once_another_one_answers():
    host = Host()
    assert host.report_silence(SILENCE_S / 4) == []
    assert host.report_silence(SILENCE_S) == [Action.DIAL]
    assert host.finish_dial(False) == [Action.DIAL]
    assert host.finish_dial(True) == [Action.CLOSE]
    assert host.report_disconnect(is_timeout=True) == (0, 0)
    assert host.policy.ranking.current_url == host.urls[2]
    assert host.policy.timeouts.get_factor(host.now) == 2


def test_silent_gateway_is_kept_if_it_answers_first():
    host = Host()
    host.report_silence(SILENCE_S)
    assert host.report_silence(0) == [Action.ABORT]
    assert host.report_silence(SILENCE_S) == [Action.DIAL]


def test_one_silence_dials_each_gateway_once_and_then_ends_the_connection():
    host = Host()
    host.report_silence(SILENCE_S)
    assert host.finish_dial(False) + host.finish_dial(False) == [Action.DIAL]
    assert host.report_silence(2 * SILENCE_S) == []
    assert host.report_silence(SILENCE_S + gateways.GRACE_PERIOD_S) == [Action.CLOSE]
    assert host.report_disconnect(is_timeout=True).min_delay_s > 0


def test_ledger_outage_causes_one_move_within_the_session_timeout_and_few_later():
    host, move_times = Host(), []
    while host.now < 3600:
        host.policy.handle_reachability(host.now, False)
        host.oldest_request_time = 0
        while not host.advance_to_deadline():
            pass
        assert host.finish_dial(True) == [Action.CLOSE]
        assert host.report_disconnect(is_timeout=True) is None
        host.policy.handle_connect(host.now)
        move_times.append(host.now)
    assert HEARTBEAT_INTERVAL_S + move_times[0] < SESSION_TIMEOUT_S
    assert len(move_times) < 35


def test_end_of_an_outage_aborts_its_move():
    host = Host()
    host.policy.handle_reachability(host.now, False)
    assert host.advance_to_deadline() == [Action.DIAL]
    host.policy.handle_reachability(host.now, True)
    assert host.take_actions() == [Action.ABORT]


@pytest.mark.parametrize("is_answered", [True, False])
def test_rebalancing_drains_until_the_requests_are_answered_or_time_out(is_answered):
    host = Host(rank=2)
    assert host.advance_to_deadline() == [Action.DIAL]
    started_at = host.oldest_request_time = host.now
    assert host.finish_dial(True) + host.advance_to_deadline() == [Action.DRAIN]
    if is_answered:
        host.oldest_request_time = host.now
    while not host.advance_to_deadline():
        pass
    assert (host.now - started_at < gateway_policy.DRAIN_TIMEOUT_S) == is_answered
    assert host.report_disconnect(is_timeout=True) is None
    assert host.policy.ranking.current_url == host.urls[0]
    assert host.policy.timeouts.get_factor(host.now) == 1


@pytest.mark.parametrize(("request_time", "is_downloading"), [(0, False), (math.inf, True)])
def test_late_request_or_download_postpones_rebalancing(request_time, is_downloading):
    host = Host(rank=1)
    host.oldest_request_time, host.is_downloading = request_time, is_downloading
    assert not any(host.advance_to_deadline() for _ in range(10))
    host.oldest_request_time, host.is_downloading = math.inf, False
    assert host.advance_to_deadline() == [Action.DIAL]


def test_download_that_starts_during_the_dial_aborts_rebalancing():
    host = Host(rank=1)
    host.advance_to_deadline()
    host.is_downloading = True
    assert host.finish_dial(True) == [Action.ABORT]
    assert host.policy.phase is Phase.CONNECTED


def test_silence_replaces_a_rebalancing_move():
    host = Host(rank=1)
    host.advance_to_deadline()
    assert host.report_silence(SILENCE_S) == [Action.ABORT, Action.DIAL]
    assert host.policy.target_url == host.urls[2]


def test_retry_after_binds_only_the_gateway_that_sent_it():
    host = Host()
    assert host.report_disconnect(retry_after_s=1000).min_delay_s < 1
    host.policy.handle_connect(host.now)
    assert host.advance_to_deadline() == []
    assert host.report_disconnect().min_delay_s < 1
    assert host.report_disconnect().min_delay_s == 1000 - host.now


def test_reconnection_visits_every_gateway_and_bounds_its_delays():
    host, urls = Host(), set()
    for _ in range(20):
        urls.add(host.policy.ranking.current_url)
        assert host.report_disconnect().min_delay_s <= gateway_policy.MAX_SHORT_OUTAGE_DELAY_S
    assert urls == set(host.urls)
    assert host.policy.timeouts.get_factor(host.now) == 1
    host.now += gateway_policy.SHORT_OUTAGE_S
    *_, last = [host.report_disconnect(is_timeout=True) for _ in range(20)]
    assert 10 < last.min_delay_s <= gateway_policy.MAX_LONG_OUTAGE_DELAY_S
    assert host.policy.timeouts.get_factor(host.now) == gateways.MAX_TIMEOUT_FACTOR


def test_idle_worker_reconnects_before_its_session_times_out():
    host = Host()
    host.policy.handle_grant(host.now)
    max_delays_s = [host.report_disconnect().max_delay_s for _ in range(100)]
    assert min(max_delays_s) >= HEARTBEAT_INTERVAL_S
    assert max(max_delays_s) + gateways.CONNECT_TIMEOUT_S < SESSION_TIMEOUT_S


def test_late_pongs_raise_the_timeouts_gradually_and_keep_them_below_the_session_timeout():
    timeouts = GatewayTimeouts()
    timeouts.record_pong_delay(0, delay_s=10)
    assert timeouts.get_ping_factor(0) == 2
    assert timeouts.get_failover_timeout(0, transfer_s=0) == 2 * gateways.FAILOVER_TIMEOUT_S
    for _ in range(10):
        timeouts.record_pong_delay(0, delay_s=10)
    assert timeouts.get_factor(0) == gateways.MAX_OVERLOAD_FACTOR
    assert HEARTBEAT_INTERVAL_S + timeouts.get_silence_timeout(0, transfer_s=0) < SESSION_TIMEOUT_S
    assert timeouts.get_factor(3 * gateways.TIMEOUT_FACTOR_HALF_LIFE_S) == 1


def test_added_gateway_is_preferred_by_an_equal_share_of_workers():
    moved_count = 0
    for index in range(2000):
        ranking = GatewayRanking(["a", "b", "c"], b"%d" % index)
        ranking.set_advertised_urls(["a", "b", "c", "d"])
        assert ranking.list_preferred_urls() in ([], ["d"])
        moved_count += len(ranking.list_preferred_urls())
    assert 420 < moved_count < 580


@pytest.mark.parametrize(
    ("advertised_urls", "expected_urls"),
    [
        (["https://internal-1", "https://internal-2"], []),
        (["https://a", "http://b", "https://c"], ["https://c"]),
    ],
)
def test_urls_of_another_network_or_without_tls_are_ignored(advertised_urls, expected_urls):
    ranking = GatewayRanking(["https://a"], b"")
    ranking.set_advertised_urls(advertised_urls)
    assert ranking.list_next_urls() == expected_urls


def test_worker_returns_to_the_invite_only_after_a_long_outage_of_its_cell():
    host = Host()
    assert host.policy.handle_redirection(["x", "y"])

    def list_tried_urls():
        urls = set()
        for _ in range(6):
            host.report_disconnect()
            urls.add(host.policy.ranking.current_url)
        return urls

    assert list_tried_urls() == {"x", "y"}
    host.now += gateway_policy.SHORT_OUTAGE_S
    assert list_tried_urls() == {"a", "b", "c", "x", "y"}
