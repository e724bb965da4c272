"""Promise 4: once a worker is caught, none of its unconsumed samples is trained on."""

from pathlib import Path
from random import Random

import pytest

from rollex.bench.history.records import Read
from rollex.protocol.errors import Reason, RefusedError
from tests.support.scenario import build_fault, open_loaded_scenario, open_scenario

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
