"""Promise 4: once a worker is caught, none of its unconsumed samples is trained on."""

import contextlib
import time
from pathlib import Path
from random import Random

import pytest

from rollex.bench.checker import HistoryIndex
from rollex.bench.history.records import Assignment, OperatorBan, Read
from rollex.protocol.commands import AddBan, RemoveBan
from rollex.protocol.errors import Reason, RefusedError
from tests.support.scenario import build_fault, open_loaded_scenario, open_scenario
from tests.support.waiting import wait_until

HONEST_SAMPLE_COUNT = 12
POWER_LOSS = build_fault("power_loss", "ledger:all")


@pytest.mark.parametrize("forgery", ["score", "tokens"])
async def test_verified_samples_of_a_caught_worker_are_excluded(
    tmp_path: Path, forgery: str
) -> None:
    overrides = {"run.verification.min_audit_rate": 1.0}
    async with open_scenario(tmp_path, [POWER_LOSS], **overrides) as scenario:
        cheat = await scenario.connect_worker()
        submissions = await cheat.submit_samples(HONEST_SAMPLE_COUNT)
        await scenario.wait_for_status(
            lambda status: status.sample_counts.get("verified") == HONEST_SAMPLE_COUNT
        )
        await cheat.submit_samples(1, forgery)
        await scenario.wait_for_status(lambda status: status.banned_worker_count == 1)
        async with scenario.apply_fault(POWER_LOSS):
            pass
        with pytest.raises(RefusedError) as refusal:
            await cheat.connect()
        assert refusal.value.reason is Reason.BANNED

        await scenario.start_learner()
        scenario.start_load()
        await scenario.wait_for_versions(2)
        coverage = await scenario.check_promises()
        assert (coverage.caught_worker_count, coverage.trained_before_catch_count) == (1, 0)
        states = {read.sample_id: read.state for read in scenario.read_history().get_records(Read)}
        assert {states[submission.lease.sample_id] for submission in submissions} == {"excluded"}


async def test_bans_race_seals(tmp_path: Path) -> None:
    random, cheat_count = Random(1), 8
    overrides = {"learner.claim_mode": "streaming", "run.verification.min_audit_rate": 0.5}
    async with open_loaded_scenario(tmp_path, **overrides) as scenario:
        scenario.start_load(cheat_count, lambda: random.choice([*[None] * 30, "score", "tokens"]))
        await scenario.wait_for_status(lambda status: status.banned_worker_count >= cheat_count / 2)
        async with scenario.apply_fault(build_fault("kill", "ledger:leader")):
            await scenario.wait_for_status(lambda status: status.banned_worker_count == cheat_count)
        await scenario.wait_for_versions()
        coverage = await scenario.check_promises()
        assert coverage.caught_worker_count == cheat_count
        assert coverage.trained_before_catch_count > 0


async def test_burst_of_forgeries_stops_at_the_first_draw(tmp_path: Path) -> None:
    """Re-execution is slow, so the learner takes several steps before the first verdict."""
    verification = {"probation_count": 0, "min_audit_rate": 0.3, "max_audit_rate": 0.3}
    overrides = {"run.verification": verification, "environment.verifier_seconds_per_sample": 10}
    async with open_loaded_scenario(tmp_path, **overrides) as scenario:
        cheat = await scenario.connect_worker()
        with contextlib.suppress(RefusedError):
            await cheat.submit_samples(128, "tokens")
        await scenario.wait_for_status(lambda status: status.banned_worker_count == 1)
        await scenario.wait_for_versions()
        await scenario.check_promises()
        index = HistoryIndex(scenario.read_history())
        forged_ids = {key for key, call in index.acknowledgements.items() if call.is_forged}
        assignments = index.history.get_records(Assignment)
        first_drawn_id = min(key for call in assignments for key in forged_ids & {*call.sample_ids})
        assert all(key < first_drawn_id for key in forged_ids & index.trained_steps.keys())


async def test_ban_between_two_requests_is_the_reply_to_the_second(tmp_path: Path) -> None:
    async with open_scenario(tmp_path) as scenario:
        worker = await scenario.connect_worker()
        await scenario.system.ledger.submit(AddBan(worker.worker_id, "by the operator"))
        await wait_until(lambda: worker.socket.get_extra_info("socket") is None)
        with pytest.raises(RefusedError) as refusal:
            await worker.take_leases()
        assert refusal.value.reason is Reason.BANNED


async def test_lifted_ban_restores_the_worker_but_not_its_samples(tmp_path: Path) -> None:
    async with open_scenario(tmp_path) as scenario:
        system, worker = scenario.system, await scenario.connect_worker()
        await worker.submit_samples(HONEST_SAMPLE_COUNT)
        for command in (AddBan(worker.worker_id, "by the operator"), RemoveBan(worker.worker_id)):
            invoked_at = time.monotonic()
            ban = await system.ledger.submit(command)
            system.recorder.append(
                OperatorBan(invoked_at, time.monotonic(), worker.worker_id, ban.is_lifted)
            )
        await worker.connect()
        later = await worker.submit_samples(HONEST_SAMPLE_COUNT)
        # The excluded samples' tasks are reissued after a delay, which can end within a group.
        group_size = (await scenario.get_status()).group_size
        while len(later) < group_size * len({each.lease.task_id // group_size for each in later}):
            later += await worker.submit_samples(1)
        await scenario.wait_for_status(lambda s: s.sample_counts["verified"] == len(later))
        await scenario.start_learner()
        await scenario.wait_for_versions()
        await scenario.check_promises()
        trained_ids = HistoryIndex(scenario.read_history()).trained_steps.keys()
        assert trained_ids == {submission.lease.sample_id for submission in later}
