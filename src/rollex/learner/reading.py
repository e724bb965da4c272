"""Reads and decodes the payloads of claimed and sealed samples."""

import asyncio

from rollex.environments.stored import StoredProblems
from rollex.learner.batches import TrainingSample
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.samples import read_live_payloads
from rollex.protocol.batches import SampleRecord
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.payloads import decode_accepted_payload

# Enough to hide the stores' latency. More would only delay the claim that is needed first.
_MAX_CONCURRENT_READS = 3


class SampleReader:
    def __init__(self, ledger: LedgerClient, blobs: BlobClient, problems: StoredProblems) -> None:
        self._ledger = ledger
        self._blobs = blobs
        self._problems = problems
        self._read_slots = asyncio.Semaphore(_MAX_CONCURRENT_READS)

    async def read_claimed_samples(self, records: list[SampleRecord]) -> list[TrainingSample]:
        """Omit the samples whose payloads are lost, or were freed by a ban or an expiry."""
        async with self._read_slots:
            payloads = await read_live_payloads(self._ledger, self._blobs, records)
        return await self._decode_samples(records, payloads)

    async def read_sealed_samples(self, records: list[SampleRecord]) -> list[TrainingSample]:
        payloads = await self._blobs.get_payloads(records)
        if None in payloads:
            sample_id = records[payloads.index(None)].sample_id
            raise CorruptDataError(f"no store holds the payload of sealed sample {sample_id}")
        return await self._decode_samples(records, payloads)

    async def _decode_samples(
        self, records: list[SampleRecord], payloads: list[bytes | None]
    ) -> list[TrainingSample]:
        await self._problems.fetch_missing(record.problem_index for record in records)
        problems = self._problems.problems
        return [
            TrainingSample(
                record,
                problems[record.problem_index],
                decode_accepted_payload(payload).generation,
                payload,
                set_name=self._problems.get_set_name(record.problem_index),
            )
            for record, payload in zip(records, payloads, strict=True)
            if payload is not None
        ]
