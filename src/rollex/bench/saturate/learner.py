"""The benchmark's learner: reads and checks every payload, and publishes without training."""

import asyncio

import numpy as np
import safetensors.numpy

from rollex.bench.saturate.records import SampleLog
from rollex.learner.batches import Batch, Claim, TrainerState
from rollex.learner.client import LearnerClient

PARAMETER_COUNT = 4096
MIN_CLAIM_SIZE = 256
MAX_CLAIM_SIZE = 2048
# Claims and their reads overlap each other and the seals, as they would overlap training.
CONCURRENT_CLAIM_COUNT = 5
CLAIM_WAIT_S = 0.5


async def run_learner(client: LearnerClient, log: SampleLog) -> None:
    """Consume samples until cancelled. The client checks each payload against its digest."""
    await client.open_session(lambda: create_state(0))
    claims: asyncio.Queue[Claim] = asyncio.Queue(1)
    async with asyncio.TaskGroup() as tasks:
        for _ in range(CONCURRENT_CLAIM_COUNT):
            tasks.create_task(_queue_claims(client, claims))
        while True:
            sample_count = 0
            while sample_count < client.settings.min_batch_samples:
                batch = await client.seal_batch(await claims.get())
                _record_batch(batch, client.settings.max_lag, log)
                sample_count += len(batch.samples)
            await client.publish_version(create_state(client.step + 1))


async def _queue_claims(client: LearnerClient, claims: asyncio.Queue[Claim]) -> None:
    while True:
        claim = await client.claim_samples(
            MAX_CLAIM_SIZE, min_count=MIN_CLAIM_SIZE, wait_s=CLAIM_WAIT_S
        )
        if claim.samples or claim.unreadable_sample_ids:
            await claims.put(claim)


def _record_batch(batch: Batch, max_lag: int, log: SampleLog) -> None:
    for sample in batch.samples:
        log.add_record(sample.record.sample_id, sample.record.payload_digest)
        log.error_count += not 0 <= batch.step - sample.record.version <= max_lag


def create_state(version: int) -> TrainerState:
    parameters = np.random.default_rng(version).integers(2**16, size=PARAMETER_COUNT, dtype="<u2")
    weights = safetensors.numpy.save({"parameters": parameters})
    return TrainerState(weights, checkpoint=weights)
