"""A torn, corrupt, full or failing disk loses nothing, and its node rejoins by itself."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from random import Random

import pytest

from rollex.bench.faults.actions import KillNode, SetCondition, StartNode
from rollex.bench.faults.topology import LEDGER_NODES
from rollex.protocol.errors import RefusedError
from tests.support.scenario import open_loaded_scenario, open_scenario

A, B, C = LEDGER_NODES
SAMPLE_COUNT = 60
FLIP_INTERVAL_BYTES = 20_000
# How long a ledger that must not acknowledge is given to do so.
SILENCE_S = 2.0


def tear_file(content: bytearray, random: Random) -> None:
    del content[random.randrange(len(content.rstrip(b"\0")) + 1) :]


def flip_bits(content: bytearray, random: Random) -> None:
    used_bytes = len(content.rstrip(b"\0"))
    for _ in range(-(-used_bytes // FLIP_INTERVAL_BYTES)):
        content[random.randrange(used_bytes)] ^= 1 << random.randrange(8)


@pytest.mark.parametrize("damage_file", [tear_file, flip_bits])
async def test_damaged_node_is_repaired_before_it_counts(
    tmp_path: Path, damage_file: Callable[[bytearray, Random], None]
) -> None:
    async with open_scenario(tmp_path) as scenario:
        await scenario.wait_for_recovery()
        await scenario.perform_actions(KillNode(C))
        await (await scenario.connect_worker()).submit_samples(SAMPLE_COUNT)
        await scenario.perform_actions(KillNode(B))
        random = Random(1)
        for path in sorted(scenario.system.config.get_node_directory(1).rglob("*")):
            if path.is_file():
                content = bytearray(path.read_bytes())
                damage_file(content, random)
                path.write_bytes(content)
        await scenario.perform_actions(StartNode(B))
        await scenario.wait_for_nodes(lambda _: True, [1])
        await scenario.perform_actions(StartNode(C))
        await scenario.wait_for_recovery()
        # B was damaged and C was down, so only a repair lets them do without A.
        await scenario.perform_actions(KillNode(A))
        await scenario.read_samples()
        await scenario.start_learner()
        await scenario.wait_for_versions()
        assert (await scenario.check_promises()).acknowledged_count == SAMPLE_COUNT


@pytest.mark.parametrize("condition", ["is_disk_full", "is_fsync_failing"])
async def test_failing_disks_acknowledge_nothing_and_rejoin(tmp_path: Path, condition: str) -> None:
    async with open_loaded_scenario(tmp_path) as scenario:
        worker = await scenario.connect_worker()
        await scenario.wait_for_recovery()
        [leader] = await scenario.system.injector.find_nodes("ledger:leader")
        second, third = (node for node in LEDGER_NODES if node != leader)
        await scenario.perform_actions(SetCondition(leader, condition, 1))
        await scenario.wait_for_acknowledgements()

        submission = worker.prepare_submission((await worker.take_leases())[0])
        await worker.commit_sample(submission)
        await scenario.perform_actions(SetCondition(second, condition, 1))
        worker.reply_timeout_s = SILENCE_S
        with contextlib.suppress(TimeoutError, RefusedError):
            await worker.reveal_sample(submission)
        assert worker.acknowledged_count == 0

        await scenario.perform_actions(*(SetCondition(n, condition, 0) for n in (leader, second)))
        await scenario.wait_for_recovery()
        await scenario.perform_actions(KillNode(third))
        await scenario.wait_for_acknowledgements()
        await scenario.wait_for_versions()
        await scenario.check_promises()


async def test_small_disk_is_reused(tmp_path: Path) -> None:
    """The run writes more payloads than the disk holds."""
    disk_mb, token_count = 150, 60_000
    overrides = {
        "environment.ledger_disk_mb": disk_mb,
        "environment.verifier_seconds_per_sample": 0,
        "samples.tokens": {"median": token_count},
        "learner.max_batch_samples": 16,
        "learner.step_interval_s": 0.1,
    }
    async with open_loaded_scenario(tmp_path, **overrides) as scenario:
        for _ in range(4):
            await scenario.wait_for_acknowledgements(disk_mb * 10**6 // (8 * token_count) // 2)
        await scenario.check_promises()
