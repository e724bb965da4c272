"""A learner that changes a full-size model at random, and checkpoints it outside the ledger.

Usage: python -m rollex.bench.publish.learner CONFIG_FILE OPTIONS_JSON. It appends one JSON line
per version to `steps.jsonl` in its directory.
"""

import asyncio
import contextlib
import fcntl
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from rollex.bench.delta import ModelFile
from rollex.cluster.trainer import connect_learner
from rollex.learner.batches import ExternalCheckpoint, TrainerState
from rollex.runtime import run_event_loop, run_until_signal
from rollex.weights.cache.download import map_file
from rollex.weights.parallel import compute_weights_hash

STEPS_FILE_NAME = "steps.jsonl"
# Four times the default rate, so that a short run includes snapshots.
SNAPSHOT_EVERY_VERSIONS = 4


class LearnerOptions(msgspec.Struct, frozen=True):
    directory: str
    model_mb: float
    changed_share: float
    step_interval_s: float


class StepRecord(msgspec.Struct, frozen=True):
    version: int
    sample_count: int
    publish_s: float


@contextlib.asynccontextmanager
async def lock_steps_file(directory: Path) -> AsyncIterator[BinaryIO]:
    """The lock prevents a kill between a publication and its record."""
    with (directory / STEPS_FILE_NAME).open("ab") as file:
        await asyncio.to_thread(fcntl.flock, file, fcntl.LOCK_EX)
        yield file


async def run_learner(config_path: Path, options: LearnerOptions) -> None:
    model = ModelFile(round(options.model_mb * 1e6), options.changed_share)
    directory = Path(options.directory)

    def get_path(version: int) -> Path:
        return directory / f"{version}.safetensors"

    def create_state(version: int) -> TrainerState:
        path = get_path(version)
        model.write_version(version, path, get_path(version - 1) if version else None)
        get_path(version - 2).unlink(missing_ok=True)
        digest = compute_weights_hash(map_file(path))
        return TrainerState(path, ExternalCheckpoint(path.as_uri(), digest))

    async with connect_learner(
        config_path, snapshot_every_versions=SNAPSHOT_EVERY_VERSIONS
    ) as client:
        await client.open_session(lambda: create_state(0))
        await client.confirm_weights(get_path(client.step))
        step_end = time.monotonic()
        while True:
            step_end += options.step_interval_s
            sample_count = sum([len(batch.samples) async for batch in client.stream_batches()])
            state = await asyncio.to_thread(create_state, client.step + 1)
            await asyncio.sleep(step_end - time.monotonic())
            async with lock_steps_file(directory) as file:
                started_at = time.monotonic()
                version = await client.publish_version(state)
                record = StepRecord(version, sample_count, round(time.monotonic() - started_at, 2))
                file.write(msgspec.json.encode(record) + b"\n")


if __name__ == "__main__":
    learner_options = msgspec.json.decode(sys.argv[2], type=LearnerOptions)
    run_event_loop(run_until_signal(run_learner(Path(sys.argv[1]), learner_options)))
