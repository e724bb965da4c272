"""A gateway and a worker whose stores, ledger or gateway are slower than their load."""

import asyncio
import contextlib
import time
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.gateway.budgets import SAMPLE_IDS_PER_UNIT, MessageBudget
from rollex.gateway.intake import REPEAT, IntakeQueue
from rollex.protocol.errors import Reason
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.messages import Refusal
from rollex.worker.gateway_policy import Action
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until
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


@mark_known_issue("the message budget does not grow with the leases that a worker holds")
def test_budget_covers_the_reservations_of_a_large_batch(advance_clock):
    # Near a switch, all leases of two segments are extended in each of these demands.
    lease_count, demands_per_s, budget = 256, 3, MessageBudget()
    budget.add_lease_units(range(1, lease_count + 1))
    for _ in range(60 * demands_per_s):
        advance_clock(1 / demands_per_s)
        budget.spend_units(1 + 2 * lease_count / SAMPLE_IDS_PER_UNIT)
    assert budget.unit_count >= 1


@mark_known_issue("only silence or an outage of the ledger makes a worker leave its gateway")
def test_worker_leaves_a_gateway_that_answers_every_request_late():
    host, actions = Host(), []
    for _ in range(60):
        host.oldest_request_time, host.now = host.now, host.now + 9
        actions += host.report_silence(0)
        host.policy.handle_grant(host.now)
    assert Action.DIAL in actions
