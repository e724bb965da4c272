"""Promise 3: versions never go back, and a learner's restart neither replays nor loses."""

from pathlib import Path

import psutil
import pytest

from rollex.bench.faults.actions import LEARNER, ReplaceLearner
from rollex.bench.history.records import Replay, Restore, Seal
from rollex.bench.workload.faults import Trigger
from rollex.cluster.exit_codes import ExitCode
from tests.support.scenario import build_fault, open_loaded_scenario
from tests.support.waiting import wait_until

CADENCES = pytest.mark.parametrize(
    ("checkpoint_every_steps", "claim_mode", "rank_count"),
    [
        (1, "per_step", 1),
        (5, "per_step", 1),
        (1, "streaming", 1),
        (5, "streaming", 1),
        (5, "per_step", 2),
    ],
)


def build_overrides(
    checkpoint_every_steps: int, claim_mode: str, rank_count: int = 1
) -> dict[str, object]:
    return {
        "learner.checkpoint_every_steps": checkpoint_every_steps,
        "learner.claim_mode": claim_mode,
        "learner.rank_count": rank_count,
        "learner.step_interval_s": 0.2,
        # Not a whole number of groups, and fewer than the workers supply.
        "learner.max_batch_samples": 15,
    }


@CADENCES
async def test_learner_is_killed_at_each_point_of_a_step(
    tmp_path: Path, checkpoint_every_steps: int, claim_mode: str, rank_count: int
) -> None:
    overrides = build_overrides(checkpoint_every_steps, claim_mode, rank_count)
    async with open_loaded_scenario(tmp_path, **overrides) as scenario:
        for trigger in (*Trigger, None):
            async with scenario.apply_fault(build_fault("kill", "learner", trigger=trigger)):
                pass
            await scenario.wait_for_versions(2)
        assert any(seal.is_recovered for seal in scenario.read_history().get_records(Seal))
        coverage = await scenario.check_promises()
        history = scenario.read_history()
        assert coverage.learner_count == len(Trigger) + 2
        assert [replay.version for replay in history.get_records(Replay)] == [
            coverage.final_version
        ]
        restored_versions = [restore.version for restore in history.get_records(Restore)]
        assert all(version % checkpoint_every_steps == 0 for version in restored_versions)


@CADENCES
async def test_paused_learner_is_replaced_and_fenced(
    tmp_path: Path, checkpoint_every_steps: int, claim_mode: str, rank_count: int
) -> None:
    overrides = build_overrides(checkpoint_every_steps, claim_mode, rank_count)
    async with open_loaded_scenario(tmp_path, **overrides) as scenario:
        host = scenario.system.local_host
        for trigger in (Trigger.AFTER_BATCH_READ, Trigger.AFTER_CHECKPOINT):
            [pid] = host.get_node_pids()[LEARNER]
            [replaced] = (process for process in host.list_processes() if process.pid == pid)
            async with scenario.apply_fault(build_fault("pause", "learner", trigger=trigger)):
                await scenario.perform_actions(ReplaceLearner(LEARNER))
                await scenario.wait_for_versions(2)
            await wait_until(lambda process=replaced: process.is_finished)
            assert replaced.exit_code == ExitCode.REFUSED
        await scenario.wait_for_versions()
        assert (await scenario.check_promises()).learner_count == 3


async def test_versions_do_not_go_back_when_everything_restarts(tmp_path: Path) -> None:
    faults = [build_fault("kill", target) for target in ("learner", "gateway:all", "ledger:all")]
    async with open_loaded_scenario(tmp_path, **build_overrides(5, "per_step")) as scenario:
        await scenario.wait_for_versions(2)
        async with (
            scenario.apply_fault(faults[0]),
            scenario.apply_fault(faults[1]),
            scenario.apply_fault(faults[2]),
        ):
            pass
        await scenario.wait_for_versions(3)
        assert (await scenario.check_promises()).learner_count == 2


def find_newest_child(process: psutil.Process) -> psutil.Process:
    return max(process.children(), key=lambda child: (child.create_time(), child.pid))


async def test_any_one_of_three_ranks_on_two_nodes_is_killed(tmp_path: Path) -> None:
    overrides = build_overrides(5, "streaming", 3) | {"environment.learner_node_count": 2}
    async with open_loaded_scenario(tmp_path, **overrides) as scenario:
        for rank in range(3):
            pids = scenario.system.get_node_pids()
            first, server = psutil.Process(*pids[LEARNER]), psutil.Process(*pids["ranks-1"])
            [first, find_newest_child(server), find_newest_child(first)][rank].kill()
            await wait_until(
                lambda count=rank + 2: len(scenario.read_history().get_records(Restore)) == count
            )
            await scenario.wait_for_versions(2)
        seals = scenario.read_history().get_records(Seal)
        assert {seal.rank for seal in seals if seal.is_recovered} == {0, 1, 2}
        assert (await scenario.check_promises()).learner_count == 4
