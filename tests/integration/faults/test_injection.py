"""Each fault, target and environment key really reaches the processes under test."""

import datetime
import json
import os
import time
from pathlib import Path

import psutil
import pytest

from rollex.bench.faults.actions import LEARNER, KillNode, StartNode
from rollex.bench.faults.topology import LEDGER_NODES
from rollex.bench.history.records import Fault, Publish, Result, Seal, Starvation, Train
from rollex.protocol.commands import Tick
from rollex.protocol.errors import UnavailableError
from tests.support.scenario import Scenario, build_fault, open_scenario
from tests.support.waiting import wait_until

# How long a call that must fail is given to succeed.
SILENCE_S = 0.5


def get_pids(scenario: Scenario, node: str) -> list[int]:
    return scenario.system.get_node_pids()[node]


async def measure_commit_s(scenario: Scenario) -> float:
    await scenario.system.ledger.submit(Tick())
    started_at = time.monotonic()
    await scenario.system.ledger.submit(Tick())
    return time.monotonic() - started_at


async def test_targets_signals_and_disks(tmp_path: Path) -> None:
    power_loss = build_fault("power_loss", "ledger:2")
    async with open_scenario(tmp_path, [power_loss]) as scenario:
        injector, config = scenario.system.injector, scenario.system.config
        await scenario.wait_for_recovery()
        statuses = await scenario.system.ledger.get_node_statuses()
        roles = dict(zip(LEDGER_NODES, (status.role for status in statuses), strict=True))
        assert [roles[node] for node in await injector.find_nodes("ledger:leader")] == ["leader"]
        assert await injector.find_nodes("ledger:follower") == [
            next(node for node in LEDGER_NODES if roles[node] == "follower")
        ]
        assert all(len(os.sched_getaffinity(pid)) == 1 for pid in get_pids(scenario, "ledger-0"))

        for target in ("gateway:all", "verifier:all", "learner"):
            async with scenario.apply_fault(build_fault("pause", target)) as [node]:
                [pid] = get_pids(scenario, node)
                assert psutil.Process(pid).status() == psutil.STATUS_STOPPED
            async with scenario.apply_fault(build_fault("kill", target)):
                assert not psutil.pid_exists(pid)
            assert get_pids(scenario, node) not in ([], [pid])

        markers = set(config.ledger.marker_directory.glob("*.marker"))
        async with scenario.apply_fault(power_loss):
            assert any(not path.exists() for path in markers if path.stem.endswith("-2"))
        await scenario.wait_for_recovery()
        async with scenario.apply_fault(build_fault("kill", "ledger:0", disk="empty")):
            assert not config.get_node_directory(0).exists()
        await scenario.wait_for_recovery()
        assert await injector.find_nodes("ledger:oldest") == ["ledger-1"]


async def test_network_and_disk_faults_reach_the_ledger(tmp_path: Path) -> None:
    partition = build_fault("partition", "ledger:all", peers="ledger:all", one_way=True)
    lost_replies = build_fault("drop_responses", "gateway:0")
    overrides = {"environment.ledger_rtt_ms": 40, "environment.fsync_ms": 20}
    async with open_scenario(tmp_path, [partition, lost_replies], **overrides) as scenario:
        assert await measure_commit_s(scenario) >= 0.06
        async with scenario.apply_fault(build_fault("slow_disk", "ledger:all", fsync_ms=150)):
            assert await measure_commit_s(scenario) >= 0.19
        for fault in (partition, build_fault("disk_full", "ledger:all")):
            async with scenario.apply_fault(fault):
                with pytest.raises(UnavailableError):
                    await scenario.system.ledger.submit(Tick(), timeout_s=SILENCE_S)
            await scenario.wait_for_recovery()

        worker = await scenario.connect_worker()
        submission = worker.prepare_submission((await worker.take_leases())[0])
        await worker.commit_sample(submission)
        async with scenario.apply_fault(lost_replies):
            worker.reply_timeout_s = SILENCE_S
            with pytest.raises(TimeoutError):
                await worker.reveal_sample(submission)
            await scenario.wait_for_status(lambda status: status.totals.acknowledged_count == 1)


async def test_clock_jump_moves_the_wall_clock(tmp_path: Path) -> None:
    offset_s = 10**8
    fault = build_fault("clock_jump", "ledger:0", offset_s=offset_s)
    async with open_scenario(tmp_path, [fault]) as scenario, scenario.apply_fault(fault):
        await scenario.perform_actions(KillNode("ledger-0"), StartNode("ledger-0"))
        await scenario.wait_for_recovery()
        last_line = json.loads(scenario.read_logs()["replica-0"].splitlines()[-1])
        logged_at = datetime.datetime.fromisoformat(last_line["time"]).timestamp()
        assert logged_at - time.time() == pytest.approx(offset_s, rel=0.01)


async def test_triggers_stop_the_learner_at_their_moment(tmp_path: Path) -> None:
    async with open_scenario(tmp_path, **{"learner.checkpoint_every_steps": 2}) as scenario:
        await scenario.start_learner()
        await wait_until(lambda: scenario.read_history().get_records(Starvation))
        scenario.start_load()
        await scenario.wait_for_versions()

        async def pause_at(trigger: str) -> tuple[int, int, int, int]:
            """Return the last step sealed and trained, and the ledger's version and checkpoint."""
            async with scenario.apply_fault(build_fault("pause", LEARNER, trigger=trigger)):
                history, status = scenario.read_history(), await scenario.get_status()
            sealed, trained = (history.get_records(kind)[-1].step for kind in (Seal, Train))
            return sealed, trained, status.version, status.checkpoint_version

        sealed, trained, version, _ = await pause_at("after_batch_read")
        assert sealed == trained + 1 == version
        _, trained, version, checkpoint = await pause_at("after_publish_before_checkpoint")
        assert trained + 1 == version == checkpoint + 1
        for trigger in ("during_checkpoint", "after_checkpoint"):
            _, trained, version, checkpoint = await pause_at(trigger)
            assert trained == version == checkpoint + 1
        await scenario.check_promises()


async def test_schedule_and_learner_events_run_from_the_workload(tmp_path: Path) -> None:
    faults = [
        build_fault("kill", "ledger:follower", at_s=2, duration_s=0.5, disk="old", disk_age_s=1),
        build_fault("pause", "learner", at_s=1, duration_s=3, replace_after_s=0.1),
    ]
    events = [
        {"kind": "large_update", "at_s": 0, "changed_share": 0.5},
        {"kind": "step_interval_change", "at_s": 0, "duration_s": 3600, "step_interval_s": 0.6},
    ]
    overrides = {"events": events, "learner.checkpoint_every_steps": 1000}
    async with open_scenario(tmp_path, faults, **overrides) as scenario:
        scenario.start_load()
        await scenario.system.run_faults(time.monotonic())
        await scenario.wait_for_versions(3)
        await scenario.wait_for_recovery()
        assert (await scenario.check_promises()).learner_count == 2
        history = scenario.read_history()
        assert {fault.kind for fault in history.get_records(Fault)} == {"kill", "pause"}
        assert any(
            "may be old" in log.partition("is follower")[2] for log in scenario.read_logs().values()
        )
        steps = history.get_records(Train)
        assert {step.step for step in steps if step.changed_share == 0.5} == {0}
        published = [call for call in history.get_records(Publish) if call.result is Result.OK]
        assert published[-2].invoked_at - published[-3].returned_at >= 0.6
