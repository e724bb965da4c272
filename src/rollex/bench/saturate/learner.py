"""The benchmark's learner: reads and checks every payload, and publishes without training."""

import numpy as np
import safetensors.numpy

from rollex.bench.saturate.records import SampleLog
from rollex.learner.batches import TrainerState
from rollex.learner.client import LearnerClient

PARAMETER_COUNT = 4096
SEAL_SIZE = 1024


async def run_learner(client: LearnerClient, log: SampleLog) -> None:
    """Consume samples until cancelled. The client checks each payload against its digest."""
    await client.open_session(lambda: create_state(0))
    while True:
        async for batch in client.stream_batches(seal_size=SEAL_SIZE):
            for sample in batch.samples:
                record = sample.record
                log.add_record(record.sample_id, record.payload_digest)
                log.error_count += not 0 <= batch.step - record.version <= client.settings.max_lag
        await client.publish_version(create_state(client.step + 1))


def create_state(version: int) -> TrainerState:
    parameters = np.random.default_rng(version).integers(2**16, size=PARAMETER_COUNT, dtype="<u2")
    weights = safetensors.numpy.save({"parameters": parameters})
    return TrainerState(weights, checkpoint=weights)
