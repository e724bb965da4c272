"""A real `LearnerClient` on the real state machine, with samples that the test supplies."""

import asyncio
import itertools

import numpy as np

from rollex.learner.batches import Rank
from rollex.learner.client import LearnerClient
from rollex.protocol import commands
from rollex.protocol.payloads import FinishReason, Generation, Payload, encode_payload
from rollex.protocol.settings import RunSettings
from tests.support.cluster import build_trainer_state
from tests.support.exchange import Harness, hash_text
from tests.support.volunteers import DEFAULT_SETTINGS, MemoryLedger, MemoryStores

GENERATION = Generation(np.ones(4, np.uint32), -np.ones(4, np.float32), FinishReason.STOP)
PAYLOAD = encode_payload(Payload(GENERATION, 0.0))


class PayloadStores(MemoryStores):
    """Holds `PAYLOAD` under every digest that was not uploaded."""

    async def get_blobs(self, digests, **options):
        return [blob or PAYLOAD for blob in await super().get_blobs(digests, **options)]


class LearnerHarness(Harness):
    """Use `create_learner_harness`. The volunteer's and the verifier's calls are `Harness`'s."""

    def __init__(self, settings):
        self.settings = settings
        self.ledger, self.stores = MemoryLedger(), PayloadStores()
        self.exchange = self.ledger.exchange
        self.time_ms = 0
        self.identifiers = itertools.count(1)

    async def start_ranks(self, count):
        """Open a session of `count` ranks, the last of which calls first, and return them."""
        token = next(self.identifiers)
        ranks = [LearnerClient(self.settings, self.ledger, self.stores) for _ in range(count)]
        indexes = reversed(range(count))
        await asyncio.gather(*(ranks[i].open_session(None, Rank(i, count, token)) for i in indexes))
        return ranks

    async def restart_learner(self):
        self.learner = LearnerClient(self.settings, self.ledger, self.stores)
        return await self.learner.open_session(lambda: build_trainer_state(0))

    def lease_tasks(self, count):
        return [self.volunteer.take_lease() for _ in range(count)]

    def deliver_samples(self, leases, rewards=None):
        """Submit and verify a sample for each lease."""
        for lease, reward in zip(leases, rewards or [1.0] * len(leases), strict=True):
            self.volunteer.reveal(lease, claimed_score=reward)
            self.rescore_all(reward)

    async def collect_samples(self, *arguments, **options):
        batches = self.learner.stream_batches(*arguments, **options)
        return [sample async for batch in batches for sample in batch.samples]

    async def publish_version(self):
        await self.learner.publish_version(build_trainer_state(self.learner.step + 1))


async def create_learner_harness(**settings):
    """Keyword arguments are `RunSettings`."""
    harness = LearnerHarness(RunSettings(**DEFAULT_SETTINGS | settings))
    await harness.restart_learner()
    harness.apply(commands.CreateInvite(hash_text("open"), "open"))
    harness.volunteer = harness.add_volunteer()
    return harness
