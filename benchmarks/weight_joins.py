"""Time a real worker's first sample with a full-size int8 model, and measure its peak memory.

    python -m benchmarks.weight_joins new|returning [--model-mb 7600] [--link-mbit-s 100]

The cluster is real, and its gateway's egress is the worker's link. The worker arrives at the worst
moment: just before the next base and the next merged delta. One large step stands for the many that
a merged delta spans, so the learner is told when to merge. It needs about 8 times the model in
memory, and 10 times on the disk of `--directory`.
"""

import argparse
import asyncio
import contextlib
import json
import math
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import numpy as np
import psutil
import safetensors.numpy

from rollex.bench.saturate.intake import build_overrides
from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.trainer import connect_learner
from rollex.learner import bases
from rollex.learner.batches import TrainerState
from rollex.learner.client import LearnerClient
from rollex.protocol.manifests import Manifest
from rollex.protocol.queries import GetRun, GetStatus
from rollex.weights.parallel import compute_weights_hash

STEP_INTERVAL_S = 30
# Shares of the model. With 7.6 GB they are 8 MB for a step, 360 MB for the 475 steps between two
# bases, and 960 MB for those and a day (journal/long-lived-bases.md).
STEP_SHARE, BASE_SHARE, DAY_SHARE = 0.00105, 0.047, 0.126
_BLOCK_BYTES = 64 * 2**20


class Model:
    def __init__(self, size: int) -> None:
        self._random = np.random.default_rng(0)
        values = self._random.integers(0, 2**63, size // 8).view(np.int8)
        self.buffer = bytearray(safetensors.numpy.save({"weights": values}))
        self._values = np.frombuffer(self.buffer, np.int8)[-len(values) :]

    def change_weights(self, delta_share: float) -> None:
        """Move enough weights by 1 that the delta has `delta_share` of the model's size."""
        share = delta_share
        for _ in range(10):
            share = 8 * delta_share / 1.05 / (math.log2(1 / share) + 2.44)
        for start in range(0, len(self._values), _BLOCK_BYTES):
            block = self._values[start : start + _BLOCK_BYTES]
            indexes = np.sort(self._random.integers(len(block), size=round(share * len(block))))
            block[indexes] += self._random.choice(np.array([-1, 1], np.int8), len(indexes))


class Trainer:
    def __init__(self, client: LearnerClient, model: Model) -> None:
        self._client, self._model = client, model
        self.publish_times_s: list[float] = []
        self.upload_times_s: list[float] = []
        self._plans: dict[int, tuple[int, int]] = {}

    def plan_versions(self, manifest: Manifest, *_options: object) -> tuple[int, int]:
        return self._plans.get(manifest.version, (manifest.version + 1, manifest.version + 1))

    async def publish_step(self, delta_share: float = STEP_SHARE) -> None:
        await asyncio.to_thread(self._model.change_weights, delta_share)
        state = TrainerState(await asyncio.to_thread(bytes, self._model.buffer), b"checkpoint")
        started_at = time.monotonic()
        await self._client.publish_version(state)
        if delta_share == STEP_SHARE:
            self.publish_times_s.append(round(time.monotonic() - started_at, 1))

    async def publish_merged_delta(self, delta_share: float, *, is_base: bool) -> None:
        """The last step is published while the files are stored."""
        await self.publish_step(delta_share)
        await self._client.wait_for_uploads()
        version, started_at = self._client.step + 1, time.monotonic()
        self._plans[version] = version + (not is_base), version
        await self.publish_step()
        await self.publish_step()
        await self._client.wait_for_uploads()
        self.upload_times_s.append(round(time.monotonic() - started_at, 1))

    async def publish_backlog(self) -> None:
        """Publish what has accumulated since the base just before it is replaced."""
        await self.publish_merged_delta(BASE_SHARE, is_base=False)
        await self.publish_step(BASE_SHARE / 2)

    async def publish_steps(self, starts_with_backlog: bool) -> None:
        if starts_with_backlog:
            await self.publish_backlog()
        while True:
            await asyncio.gather(asyncio.sleep(STEP_INTERVAL_S), self.publish_step())


def measure_memory_bytes(pid: int) -> int:
    total_bytes, worker = 0, psutil.Process(pid)
    for process in (worker, *worker.children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            total_bytes += process.memory_full_info().pss
    return total_bytes


async def time_first_sample(cluster: LocalCluster) -> dict[str, float]:
    cluster.start_process("worker")
    started_at, peak_bytes = time.monotonic(), 0
    while not (await cluster.ledger.query(GetStatus())).sample_counts.get("acknowledged"):
        cluster.check_processes()
        await asyncio.sleep(0.5)
        if pid := cluster.processes["worker"].pid:
            peak_bytes = max(peak_bytes, await asyncio.to_thread(measure_memory_bytes, pid))
    return {"first_sample_s": round(time.monotonic() - started_at), "peak_mb": peak_bytes // 10**6}


async def measure_join(arguments: argparse.Namespace, directory: Path) -> dict[str, object]:
    overrides = build_overrides(1) | {"gateway.weight_egress_mbit_s": arguments.link_mbit_s}
    started_at = time.monotonic()
    model = Model(round(arguments.model_mb * 1e6))
    async with (
        LocalCluster(directory, verifier_count=0, overrides=overrides) as cluster,
        connect_learner(cluster.config_path) as client,
    ):
        await client.open_session(lambda: TrainerState(bytes(model.buffer), b"checkpoint"))
        cluster.add_worker("worker", await cluster.create_invite(), ["--cores=1"])
        trainer = Trainer(client, model)
        with patch.object(bases, "plan_versions", trainer.plan_versions):
            if arguments.case == "returning":
                name = f"rollex-0-{compute_weights_hash(model.buffer).hex()}.safetensors"
                path = cluster.get_data_directory("worker") / "weights" / name
                path.parent.mkdir(parents=True)
                path.write_bytes(model.buffer)
                await trainer.publish_step()
                await trainer.publish_step()
                await trainer.publish_merged_delta(DAY_SHARE, is_base=True)
                await trainer.publish_backlog()
            # A new worker needs the backlog only after the snapshot, so the two overlap.
            training = asyncio.create_task(trainer.publish_steps(arguments.case == "new"))
            print(f"the worker starts after {time.monotonic() - started_at:.0f} s", flush=True)
            try:
                result = await time_first_sample(cluster)
            finally:
                training.cancel()
            view = await cluster.ledger.query(GetRun())
            assert view is not None
    return result | {
        "files_mb": {
            f"{each.base_version}-{each.version}": each.file.size // 10**6
            for each in view.manifest.artifacts
        },
        "publish_s": trainer.publish_times_s,
        "merge_and_upload_s": trainer.upload_times_s,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["new", "returning"])
    parser.add_argument("--model-mb", type=float, default=7600)
    parser.add_argument("--link-mbit-s", type=float, default=100)
    parser.add_argument("--directory", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        print(json.dumps(asyncio.run(measure_join(arguments, Path(directory)))))


if __name__ == "__main__":
    main()
