"""The benchmark's learner: the loop of training.md, with no time spent on training."""

from pathlib import Path

import numpy as np
import safetensors.numpy

from rollex.bench.saturate.records import SampleLog
from rollex.cluster.garbage_collection import reduce_garbage_collection
from rollex.cluster.trainer import connect_learner
from rollex.learner.batches import Batch, Rank, TrainerState

PARAMETER_COUNT = 4096


async def run_rank(config_path: Path, rank: Rank, log: SampleLog) -> None:
    """Consume samples until cancelled. The client checks each payload against its digest."""
    reduce_garbage_collection()
    async with connect_learner(config_path) as client:
        await client.open_session(lambda: create_state(0), rank)
        while True:
            async for batch in client.stream_batches():
                _record_batch(batch, client.settings.max_lag, log)
            await client.publish_version(create_state(client.step + 1))


def _record_batch(batch: Batch, max_lag: int, log: SampleLog) -> None:
    for sample in batch.samples:
        log.add_record(sample.record.sample_id, sample.record.payload_digest)
        log.error_count += not 0 <= batch.step - sample.record.version <= max_lag


def create_state(version: int) -> TrainerState:
    parameters = np.random.default_rng(version).integers(2**16, size=PARAMETER_COUNT, dtype="<u2")
    weights = safetensors.numpy.save({"parameters": parameters})
    return TrainerState(weights, checkpoint=weights)
