"""A bit flips in the memory of a running `int8` worker."""

import mmap
from pathlib import Path

import pytest

from rollex import TrainerState, connect_learner
from rollex.policies import load_policy
from rollex.policies.int8.probe import create_seeded_weights
from rollex.policies.int8.tensors import view_tensors
from tests.integration.learner.test_int8 import build_settings
from tests.support.cluster import open_cluster, wait_for_status


def flip_bit(pid, architecture, size):
    paths = [each for each in Path(f"/proc/{pid}/fd").iterdir() if "memfd" in str(each.resolve())]
    path = next(each for each in paths if each.stat().st_size == size)
    with path.open("r+b") as file:
        view_tensors(architecture, mmap.mmap(file.fileno(), size))["0.down"][5, 7] ^= 64


@pytest.mark.skipif(not Path("/proc").exists(), reason="it needs /proc")
async def test_worker_loads_the_weights_again_and_is_not_banned(tmp_path):
    # One step's demand keeps the worker busy, so that no delta replaces the damaged version.
    sizes = {"run.min_batch_samples": 20_000, "run.max_batch_samples": 20_000}
    async with (
        open_cluster(tmp_path / "cluster", **build_settings(tmp_path), **sizes) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        architecture = load_policy(client.settings.policy).architecture
        buffer = create_seeded_weights(architecture, 0).buffer
        await client.open_session(lambda: TrainerState(buffer, b"0"))
        # The engine tests itself whenever its batch is empty, and so after each sample.
        flags = ["--cores=1", "--batch-size=1"]
        worker = cluster.add_worker("worker", await cluster.create_invite(), flags)
        cluster.start_process("worker")
        await wait_for_status(cluster, lambda status: status.sample_counts["verified"])
        flip_bit(worker.pid, architecture, len(buffer))
        status = await wait_for_status(
            cluster, lambda _: "gave two results" in cluster.read_log("worker")
        )
        expected_count = sum(status.sample_counts.values()) + 20
        status = await wait_for_status(
            cluster,
            lambda each: (
                each.banned_worker_count or each.sample_counts["verified"] > expected_count
            ),
        )
        assert not status.banned_worker_count
