"""Promise 1: an acknowledged sample is durable on two of three nodes."""

import contextlib
from pathlib import Path

import pytest

from rollex.bench.faults.actions import CopyDisk, KillNode, ReplaceDisk, StartNode
from rollex.bench.faults.topology import LEDGER_NODES
from rollex.protocol.errors import UnavailableError
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.messages import Goodbye
from rollex.protocol.queries import GetStatus, ReadSamples
from tests.support.scenario import (
    Scenario,
    build_fault,
    open_loaded_scenario,
    open_scenario,
    poll_until,
)
from tests.support.waiting import wait_until

A, B, C = LEDGER_NODES
POWER_LOSS = build_fault("power_loss", "ledger:all")
SAMPLE_COUNT = 25
# How long a ledger that must not answer is given to do so.
SILENCE_S = 1.5


async def acknowledge_samples(scenario: Scenario) -> None:
    worker = await scenario.connect_worker()
    await worker.submit_samples(SAMPLE_COUNT)


async def acknowledge_without_c(scenario: Scenario) -> None:
    """Leave all nodes killed, with samples that only A and B hold, and B's older copy "old"."""
    await acknowledge_samples(scenario)
    await scenario.wait_for_recovery()
    await scenario.perform_actions(KillNode(C), CopyDisk(B, "old"))
    await acknowledge_samples(scenario)
    await scenario.perform_actions(KillNode(A), KillNode(B))


async def check_samples_are_trained(scenario: Scenario, sample_count: int) -> None:
    await scenario.read_samples()
    await scenario.start_learner()
    await scenario.wait_for_status(
        lambda status: (
            status.sample_counts.get("verified", 0) + status.sample_counts["consumed"]
            >= sample_count
        )
    )
    await scenario.wait_for_versions()
    coverage = await scenario.check_promises()
    assert coverage.acknowledged_count == sample_count
    assert coverage.trained_count > 0


@pytest.mark.parametrize("disk", ["intact", "empty", "old"])
async def test_leader_is_killed_under_load(tmp_path: Path, disk: str) -> None:
    keys = {"disk_age_s": 0} if disk == "old" else {}
    fault = build_fault("kill", "ledger:leader", disk=disk, **keys)
    async with open_loaded_scenario(tmp_path) as scenario:
        await scenario.wait_for_recovery()
        await scenario.perform_actions(*(CopyDisk(node, "old") for node in LEDGER_NODES))
        await scenario.wait_for_acknowledgements()
        async with scenario.apply_fault(fault, "old"):
            await scenario.wait_for_acknowledgements()
            await scenario.read_samples()
        await scenario.wait_for_recovery()
        # Whichever node leads now, the returned one is needed for a quorum.
        async with scenario.apply_fault(build_fault("kill", "ledger:leader")):
            await scenario.wait_for_acknowledgements()
            await scenario.wait_for_versions()
            await scenario.check_promises()


@pytest.mark.parametrize("copy_name", ["old", None])
async def test_old_or_empty_disk_waits_for_the_node_that_remembers(
    tmp_path: Path, copy_name: str | None
) -> None:
    async with open_scenario(tmp_path) as scenario:
        await acknowledge_without_c(scenario)
        await scenario.perform_actions(ReplaceDisk(B, copy_name), StartNode(B), StartNode(C))
        await scenario.wait_for_nodes(lambda status: status.waiting_reason, [1, 2])
        with pytest.raises(UnavailableError):
            await scenario.system.ledger.query(GetStatus(), timeout_s=SILENCE_S)
        await scenario.perform_actions(StartNode(A))
        await scenario.wait_for_recovery()
        # A node that has rejoined holds the payloads too, so A can now fail.
        await scenario.perform_actions(KillNode(A))
        await check_samples_are_trained(scenario, 2 * SAMPLE_COUNT)


async def test_intact_disk_resumes_without_the_third_node(tmp_path: Path) -> None:
    async with open_scenario(tmp_path) as scenario:
        await acknowledge_without_c(scenario)
        await scenario.perform_actions(StartNode(B), StartNode(C))
        await acknowledge_samples(scenario)
        await check_samples_are_trained(scenario, 3 * SAMPLE_COUNT)


async def test_node_is_killed_again_in_mid_recovery(tmp_path: Path) -> None:
    slow_disk = build_fault("slow_disk", "ledger:1", fsync_ms=200)
    async with open_scenario(tmp_path) as scenario:
        await acknowledge_without_c(scenario)
        await scenario.perform_actions(ReplaceDisk(B, "old"), StartNode(A), StartNode(C))
        await acknowledge_samples(scenario)
        commit_index = (await scenario.system.ledger.get_node_statuses())[0].commit_index
        async with scenario.apply_fault(slow_disk):
            await scenario.perform_actions(StartNode(B))
            await scenario.wait_for_nodes(lambda status: status.last_index >= commit_index, [1])
            await scenario.perform_actions(KillNode(B), KillNode(A))
        await scenario.perform_actions(StartNode(B))
        await scenario.wait_for_nodes(lambda _: True, [1])
        await scenario.perform_actions(StartNode(A))
        await scenario.wait_for_recovery()
        await scenario.perform_actions(KillNode(C))
        await check_samples_are_trained(scenario, 3 * SAMPLE_COUNT)


async def test_power_loss_on_all_nodes_under_load(tmp_path: Path) -> None:
    """A slow fsync widens the interval in which an early acknowledgement would be lost."""
    overrides = {"environment.fsync_ms": 20}
    async with open_loaded_scenario(tmp_path, [POWER_LOSS], **overrides) as scenario:
        for _ in range(3):
            async with scenario.apply_fault(POWER_LOSS):
                pass
            await scenario.read_samples()
            await scenario.wait_for_acknowledgements()
        await scenario.check_promises()


@pytest.mark.parametrize("lost_index", range(3))
async def test_any_two_nodes_suffice_after_power_loss(tmp_path: Path, lost_index: int) -> None:
    overrides = {"environment.fsync_ms": 20}
    lost_node = build_fault("kill", f"ledger:{lost_index}")
    async with open_scenario(tmp_path, [POWER_LOSS], **overrides) as scenario:
        scenario.start_load()
        await wait_until(lambda: scenario.count_acknowledgements() >= 2 * SAMPLE_COUNT, 90)
        async with contextlib.AsyncExitStack() as stack:
            async with scenario.apply_fault(POWER_LOSS):
                await stack.enter_async_context(scenario.apply_fault(lost_node))
            survivors = [index for index in range(3) if index != lost_index]
            await scenario.wait_for_nodes(lambda status: status.waiting_reason, survivors)

            async def trust_disks() -> bool:
                statuses = await scenario.system.ledger.trust_disks()
                return any(status and status.role == "leader" for status in statuses)

            await poll_until(trust_disks)
            await scenario.read_samples()
            await scenario.start_learner()
            await scenario.wait_for_versions(2)
            assert (await scenario.check_promises()).trained_count >= SAMPLE_COUNT


async def test_archived_sample_survives_an_empty_disk_and_its_retry_is_acknowledged(
    tmp_path: Path,
) -> None:
    overrides = {"samples.tokens": {"median": 16}, "learner.step_interval_s": 0.2}
    async with open_loaded_scenario(tmp_path, **overrides) as scenario:
        worker = await scenario.connect_worker()
        [submission] = await worker.submit_samples(1)
        await worker.send_message(Goodbye())
        scenario.start_load(24)
        while scenario.count_acknowledgements() < SAMPLES_PER_ARCHIVE_PAGE:
            await scenario.wait_for_acknowledgements()

        async def is_archived() -> bool:
            [entry] = await scenario.system.ledger.query(ReadSamples([submission.lease.sample_id]))
            return isinstance(entry, bytes)

        await poll_until(is_archived)
        async with scenario.apply_fault(build_fault("kill", "ledger:0", disk="empty")):
            pass
        await scenario.wait_for_recovery()
        await scenario.perform_actions(KillNode(B))
        await worker.connect()
        await worker.submit_sample(submission)
        await scenario.check_promises()
