"""`SampleSupply`: the calls by which a rank gets samples, and their form for one cell."""

from typing import NamedTuple, Protocol

from rollex.environments.stored import StoredProblems
from rollex.learner.batches import TrainingSample
from rollex.learner.reading import SampleReader
from rollex.ledger.client.cells import CellClients
from rollex.protocol.batches import (
    ClaimedSamples,
    CommittedBatch,
    SampleCounts,
    SampleRecord,
    SealedBatch,
)
from rollex.protocol.commands import ClaimSamples, SealBatch, SealRequest
from rollex.protocol.queries import CountReadySamples, GetBatch, GetStatus
from rollex.protocol.rewards import Baseline
from rollex.protocol.samples import GroupStatistics


class ReplayedSamples(NamedTuple):
    samples: list[TrainingSample]
    statistics: dict[int, GroupStatistics]
    baselines: dict[int, Baseline]


class WithdrawnBatch(SealedBatch):
    """An empty batch, in place of one that was not committed. `claimed_ids` need another seal."""

    claimed_ids: list[int]


class SampleSupply(Protocol):
    """Each method that takes a query or a command has the meaning of that message."""

    async def count_ready_samples(
        self, query: CountReadySamples, wait_s: float
    ) -> SampleCounts: ...

    async def claim_samples(self, command: ClaimSamples) -> ClaimedSamples: ...

    async def read_claimed_samples(self, records: list[SampleRecord]) -> list[TrainingSample]: ...

    def prepare_batch(self, request: SealRequest) -> None:
        """Start the part of a seal that consumes nothing. `seal_batch` or `abort_batch` follows."""

    def abort_batch(self, request: SealRequest) -> bool:
        """Return whether that releases the samples. Otherwise they are still claimed."""

    async def seal_batch(self, request: SealRequest) -> SealedBatch: ...

    async def replay_batch(self, batch: CommittedBatch, positions: range) -> ReplayedSamples: ...

    async def find_max_lag_start_step(self) -> int: ...

    async def wait_for_cells(self) -> None:
        """Return once every cell that is up has the root's epoch and version."""

    def close(self) -> None: ...


class SingleCellSupply:
    """Cell 0 shares the root's log, so it is never behind, and a seal is one entry."""

    def __init__(self, cell: CellClients, problems: StoredProblems) -> None:
        self._ledger = cell.ledger
        self._reader = SampleReader(cell.ledger, cell.blobs, problems)

    async def count_ready_samples(self, query: CountReadySamples, wait_s: float) -> SampleCounts:
        return await self._ledger.query(query, wait_s=wait_s)

    async def claim_samples(self, command: ClaimSamples) -> ClaimedSamples:
        return await self._ledger.submit(command)

    async def read_claimed_samples(self, records: list[SampleRecord]) -> list[TrainingSample]:
        return await self._reader.read_claimed_samples(records)

    def prepare_batch(self, request: SealRequest) -> None:
        pass

    def abort_batch(self, request: SealRequest) -> bool:
        return False

    async def seal_batch(self, request: SealRequest) -> SealedBatch:
        return await self._ledger.submit(SealBatch(request))

    async def replay_batch(self, batch: CommittedBatch, positions: range) -> ReplayedSamples:
        stored = await self._ledger.query(GetBatch(batch.batch_id))
        records = stored.records[positions.start : positions.stop]
        samples = await self._reader.read_sealed_samples(records)
        return ReplayedSamples(samples, stored.statistics, stored.baselines)

    async def find_max_lag_start_step(self) -> int:
        return (await self._ledger.query(GetStatus())).max_lag_start_step

    async def wait_for_cells(self) -> None:
        pass

    def close(self) -> None:
        pass
