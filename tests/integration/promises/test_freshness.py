"""Promise 2: only verified, fresh samples are trained on, each at most once."""

import asyncio
from pathlib import Path

import pytest

from rollex.bench.history.records import Read
from rollex.protocol.errors import Reason, RefusedError
from tests.support.scenario import build_fault, open_loaded_scenario, open_scenario

MAX_LAG = 4
REPLY_LOSS_S = 1.0


async def test_nothing_is_trained_while_the_verifier_is_down(tmp_path: Path) -> None:
    async with open_scenario(tmp_path, **{"run.verification.probation_count": 0}) as scenario:
        worker = await scenario.connect_worker()
        leases = await worker.take_leases(8)
        async with scenario.apply_fault(build_fault("kill", "verifier:all")):
            await scenario.start_learner()
            for lease in leases:
                await worker.submit_sample(worker.prepare_submission(lease))
            acknowledged_at_ms = (await scenario.get_status()).time_ms
            await scenario.wait_for_status(lambda s: s.time_ms > acknowledged_at_ms + 1000)
            status = await scenario.get_status()
            assert (status.version, status.sample_counts["acknowledged"]) == (0, len(leases))
        scenario.start_load()
        await scenario.wait_for_versions(2)
        # Checks that were assigned and never reported must be repeated, not taken as passed.
        async with scenario.apply_fault(build_fault("kill", "verifier:all")):
            pass
        await scenario.wait_for_versions(2)
        coverage = await scenario.check_promises()
        assert coverage.trained_reexecuted_count > 0


async def test_old_samples_are_refused_or_expire(tmp_path: Path) -> None:
    async with open_loaded_scenario(tmp_path, **{"learner.max_lag": MAX_LAG}) as scenario:
        worker = await scenario.connect_worker()
        uncommitted, unrevealed = map(worker.prepare_submission, await worker.take_leases(2))
        await worker.commit_sample(unrevealed)
        await scenario.wait_for_versions(MAX_LAG + 1)
        with pytest.raises(RefusedError) as commit_refusal:
            await worker.commit_sample(uncommitted)
        with pytest.raises(RefusedError) as reveal_refusal:
            await worker.reveal_sample(unrevealed)
        assert commit_refusal.value.reason is reveal_refusal.value.reason is Reason.STALE
        await scenario.check_promises()


async def test_samples_that_verify_too_late_expire(tmp_path: Path) -> None:
    """A re-execution outlasts the window, so a sample that is drawn for one ages out."""
    overrides = {
        "learner.max_lag": 1,
        "learner.step_interval_s": 0.1,
        "learner.min_batch_samples": 1,
        "learner.group_size": 1,
        "environment.verifier_seconds_per_sample": 8,
        "environment.verifier_slots": 64,
        "run.verification": {"probation_count": 0, "max_audit_rate": 0.05, "audit_hold_s": 0},
    }
    async with open_loaded_scenario(tmp_path, **overrides) as scenario:
        await scenario.wait_for_status(lambda status: status.sample_counts.get("expired", 0) >= 10)
        await scenario.check_promises()
        assert any(read.state == "expired" for read in scenario.read_history().get_records(Read))


async def test_lost_replies_train_no_sample_twice(tmp_path: Path) -> None:
    faults = [
        build_fault("drop_responses", target, probability=0.05)
        for target in ("gateway:all", "ledger:all")
    ]
    overrides = {"learner.claim_mode": "streaming"}
    async with open_loaded_scenario(tmp_path, faults, **overrides) as scenario:
        for fault in faults:
            async with scenario.apply_fault(fault):
                await scenario.wait_for_acknowledgements(60)
                await scenario.wait_for_versions(2)
        await scenario.check_promises()


async def test_every_client_resends_after_all_its_replies_were_lost(tmp_path: Path) -> None:
    """The connections stay open and answer pings, so only a timeout per call can notice."""
    faults = [
        build_fault("drop_responses", "ledger:all", trigger=trigger)
        for trigger in (None, "after_batch_read")
    ]
    async with open_loaded_scenario(tmp_path, faults) as scenario:
        for fault in faults:
            async with scenario.apply_fault(fault):
                await asyncio.sleep(REPLY_LOSS_S)
            await scenario.wait_for_acknowledgements()
            await scenario.wait_for_versions(2)
        await scenario.check_promises()
