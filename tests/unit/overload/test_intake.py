"""A gateway and a worker whose stores, ledger or gateway are slower than their load."""

import asyncio
import contextlib
import math
import time
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import Struct
from msgspec.msgpack import encode

from rollex.consensus.log import Entry
from rollex.gateway.budgets import MessageBudget
from rollex.gateway.demands import DemandTracker, WaitingLists
from rollex.gateway.intake import REPEAT, IntakeQueue
from rollex.gateway.overload import SlownessDetector, compute_worker_limit
from rollex.ledger.blob_feed import BlobFeed
from rollex.ledger.replica import applier
from rollex.protocol.commands import Tick
from rollex.protocol.envelopes import Envelope
from rollex.protocol.errors import Reason
from rollex.protocol.limits import MAX_LEASES_PER_SESSION, MAX_SAMPLES_PER_COMMAND
from rollex.protocol.messages import Demand, Refusal, Reservation
from rollex.protocol.operations import IntakeDelay, IntakeStage
from rollex.protocol.segments import Segment
from rollex.worker.gateway_policy import SLOW_GATEWAY_MEMORY_S, Action
from rollex.worker.reservations import Horizon, Reserver
from tests.support.waiting import wait_until
from tests.unit.gateway.test_demands import create_mock_updater
from tests.unit.worker.test_gateway_policy import Host


@pytest.fixture
def advance_clock(monkeypatch):
    monotonic, offsets_s = time.monotonic, []
    monkeypatch.setattr(time, "monotonic", lambda: monotonic() + sum(offsets_s))
    return offsets_s.append


async def wait_forever(*_arguments, **_options):
    await asyncio.Event().wait()


@contextlib.asynccontextmanager
async def run_intake(ledger, blobs):
    intake = IntakeQueue(ledger, blobs)
    task = asyncio.create_task(intake.run())
    try:
        yield intake
    finally:
        task.cancel()
        await asyncio.wait([task])


class Job(Struct):
    sample_id: int
    reservations: tuple


def create_assignment(sample_id, reserved_count):
    lease = Mock(sample_id=sample_id, token_count=reserved_count)
    return Mock(lease=lease, job=Job(sample_id, (Segment(0, reserved_count),)), max_tokens=1000)


def submit_reveals(intake, count):
    for _ in range(count):
        intake.submit_reveal(Mock(commit=Mock(version=0)), bytes(100), Mock())


async def test_leases_are_shed_while_payloads_wait_longer_than_a_version_window(advance_clock):
    blobs = Mock(put_blobs=AsyncMock(side_effect=wait_forever))
    async with run_intake(Mock(), blobs) as intake:
        submit_reveals(intake, 5000)
        await wait_until(lambda: blobs.put_blobs.called)
        advance_clock(150)
        submit_reveals(intake, 1)
        assert intake.is_shedding_leases


async def test_reveals_leave_a_slow_ledger_time_for_seals(advance_clock):
    ledger, blobs = Mock(submit=AsyncMock(side_effect=wait_forever)), AsyncMock()
    async with run_intake(ledger, blobs) as intake:
        submit_reveals(intake, 1)
        await wait_until(lambda: ledger.submit.called)
        advance_clock(10)
        submit_reveals(intake, 2 * MAX_SAMPLES_PER_COMMAND)
        for _ in range(100):
            advance_clock(0.1)
            await asyncio.sleep(0)
        bundles = [each for call in ledger.submit.mock_calls for each in call.args[0].operations]
        assert sum(len(bundle.reveals) for bundle in bundles) <= MAX_SAMPLES_PER_COMMAND / 4


def count_checksums(apply_delay_ms):
    commands = [encode(Envelope(Tick(apply_delay_ms=apply_delay_ms)))] * 200
    entries = [Entry(1, 100 * index, command) for index, command in enumerate(commands)]
    return len(
        applier.Applier(BlobFeed(0, 0), time.monotonic)
        .run_job(applier.Job(entries=entries))
        .checksums
    )


def test_delayed_applier_computes_fewer_checksums():
    assert 0 < count_checksums(apply_delay_ms=1000) < count_checksums(apply_delay_ms=0) / 10


@pytest.mark.parametrize("is_repeat", [False, True])
async def test_stale_payload_is_written_only_if_the_ledger_may_accept_it(is_repeat):
    refusal, results = Refusal(Reason.STALE, ""), []
    replies = [[None], [REPEAT]] if is_repeat else [[refusal]]
    ledger, blobs = Mock(submit=AsyncMock(side_effect=replies)), AsyncMock()
    async with run_intake(ledger, blobs) as intake:
        intake.min_context_version = 1
        intake.submit_reveal(Mock(commit=Mock(version=0)), bytes(100), results.append)
        await wait_until(lambda: results)
    assert (results, blobs.put_blobs.called) == ([REPEAT if is_repeat else refusal], is_repeat)


async def test_backlog_uses_concurrent_writes():
    ledger = Mock(submit=AsyncMock(side_effect=wait_forever))
    blobs = Mock(put_blobs=AsyncMock(side_effect=wait_forever))
    async with run_intake(ledger, blobs) as intake:
        for _ in range(8):
            intake.submit_reveal(Mock(commit=Mock(version=0)), bytes(400_000), Mock())
        await wait_until(lambda: blobs.put_blobs.call_count == 8)


@pytest.mark.parametrize("lease_count", [256, MAX_LEASES_PER_SESSION])
def test_budget_covers_the_reservations_of_a_large_batch(advance_clock, lease_count):
    # Near a switch, all leases of two segments are extended in each of these demands.
    demands_per_s, budget = 3, MessageBudget()
    budget.add_lease_units(range(1, lease_count + 1))
    for _ in range(60 * demands_per_s):
        advance_clock(1 / demands_per_s)
        budget.spend_units(1)
        assert budget.take_segments(2 * lease_count) == 0
    assert budget.unit_count >= 1


async def test_reservations_beyond_the_budget_are_delayed_and_merged():
    channel, updater = Mock(is_closed=False, budget=MessageBudget()), create_mock_updater()
    tracker = DemandTracker(1, 1, channel, updater, WaitingLists(), Mock())
    channel.budget.take_segments(5 * 320 + 160)
    for token_count in (10, 20):
        reservation = Reservation(1, (Segment(0, token_count),))
        tracker.update_demand(Demand(0, 0, 0, reservations=[reservation]))
    extensions = updater.join_operation.return_value.extensions
    await wait_until(lambda: extensions)
    assert extensions == [(1, 1, reservation.segments)]


def test_worker_extends_only_the_leases_that_are_nearly_due():
    token_counts = {1: 95, 2: 0}
    progress = Mock(tokens_per_s=30, estimate_token_count=token_counts.get)
    reserver = Reserver(Mock(progress=progress, slot_count=2))
    reserver.forecast.compute_horizon = lambda *_: Horizon(margin_s=1, target_s=4)
    running = [create_assignment(sample_id, reserved_count=100) for sample_id in token_counts]
    for assignment in running:
        reserver.add_lease(assignment)
    reserver.extend_leases(running, version=0, latency_s=0, now=0)
    assert [each.sample_id for each in reserver.list_requests()] == [1]


def test_worker_leaves_a_gateway_that_answers_every_request_late():
    host, actions = Host(), []
    for _ in range(60):
        host.oldest_request_time, host.now = host.now, host.now + 9
        actions += host.report_silence(0)
        host.policy.handle_grant(host.now)
    assert Action.DIAL in actions


@pytest.mark.parametrize(("interval_s", "has_left"), [(8, True), (60, False)])
def test_worker_with_few_requests_leaves_unless_late_ones_are_rare(interval_s, has_left):
    host, actions = Host(), []
    for _ in range(60):
        host.now += interval_s
        host.oldest_request_time = host.now - 1.6
        actions += host.report_silence(0)
        host.policy.handle_grant(host.now)
    assert (Action.DIAL in actions) == has_left


def run_late_requests(host, duration_s, pong_delay_s):
    """Every request takes 9 s. Return the gateways to which the worker has moved."""
    urls = []
    for _ in range(duration_s // 9):
        host.oldest_request_time, host.now = host.now, host.now + 9
        host.policy.handle_pong(pong_delay_s)
        if host.take_actions() == [Action.DIAL]:
            assert host.finish_dial(True) == [Action.DRAIN]
            host.oldest_request_time = math.inf
            assert host.take_actions() == [Action.CLOSE]
            assert host.report_disconnect() is None
            host.policy.handle_connect(host.now)
            urls.append(host.policy.ranking.current_url)
    return urls


def test_worker_stays_if_prompt_pongs_show_that_the_delay_is_not_on_the_link():
    assert run_late_requests(Host(), 1000, pong_delay_s=0.05) == []


def test_worker_whose_own_link_is_slow_tries_each_gateway_once():
    host = Host()
    assert run_late_requests(host, 1500, pong_delay_s=3) == host.urls[1:]


def test_rebalancing_returns_to_a_slow_gateway_only_much_later():
    host = Host()
    while not run_late_requests(host, 9, pong_delay_s=3):
        assert host.now < 300
    while not host.advance_to_deadline():
        pass
    assert SLOW_GATEWAY_MEMORY_S < host.now < 2 * SLOW_GATEWAY_MEMORY_S
    assert host.policy.target_url == host.urls[0]


@pytest.mark.parametrize("worker_count", [0, 1, 20])
def test_slow_process_sends_away_even_its_few_workers(worker_count):
    detector, limit = SlownessDetector(), math.inf
    for _ in range(10):
        detector.record_measurement(IntakeDelay(9000, 0, IntakeStage.STORES), 0, 0.05, 0)
    limit = compute_worker_limit(limit, worker_count, 0, is_slow=detector.take_verdict())
    assert 0 < limit < max(1, worker_count)
