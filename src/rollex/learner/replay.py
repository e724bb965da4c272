"""`StepBatches`: a rank's sealed batches of one step, and which of them the trainer has."""

from rollex.learner.batches import Batch, Rank, create_batch
from rollex.learner.supply import SampleSupply
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.batches import CommittedBatch, assign_batches, count_missing_samples
from rollex.protocol.errors import CorruptDataError, Reason, RefusedError
from rollex.protocol.queries import ListBatches
from rollex.protocol.settings import RunSettings

# By batch index: the root's entry, and the positions of this rank's samples in the batch.
Assignments = dict[int, tuple[CommittedBatch, range]]


class StepBatches:
    """`seal_count` is as in `Resumption`. A batch is undelivered until a call has returned it."""

    def __init__(
        self,
        ledger: LedgerClient,
        supply: SampleSupply,
        settings: RunSettings,
        rank: Rank,
        epoch: int,
        step: int,
        seal_count: int,
        is_published: bool,
    ) -> None:
        self.seal_count = seal_count
        self._ledger = ledger
        self._supply = supply
        self._settings = settings
        self._rank = rank
        self._query = ListBatches(epoch, step)
        self._is_published = is_published
        # Those of a published step, which the ledger drops once a checkpoint covers it.
        self._final_assignments: Assignments | None = None
        self._delivered_indexes: set[int] = set()
        # The undelivered batches that an open claim holds.
        self._claimed_indexes: set[int] = set()
        # True only if no batch is undelivered. It saves a query for each claim and seal.
        self._is_fully_delivered = not seal_count

    async def list_assignments(self) -> Assignments:
        if not self.seal_count:
            return {}
        if self._final_assignments is not None:
            return self._final_assignments
        committed = await self._ledger.query(self._query)
        ranges = assign_batches(committed, self._settings, self._rank.index, self._rank.count)
        assignments = {index: (committed[index], positions) for index, positions in ranges.items()}
        self._final_assignments = assignments if self._is_published else None
        return assignments

    async def count_missing_samples(self) -> int:
        """Return what the other ranks have yet to seal of their shares of `min_batch_samples`."""
        batches = await self._ledger.query(self._query)
        counts = count_missing_samples(batches, self._settings, self._rank.count)
        return sum(max(0, count) for rank, count in enumerate(counts) if rank != self._rank.index)

    async def read_batch(self, index: int, batch: CommittedBatch, positions: range) -> Batch:
        samples, statistics, baselines = await self._supply.replay_batch(batch, positions)
        if len(samples) != len(positions):
            raise CorruptDataError(
                f"cells {batch.cell_indexes} hold {len(positions)} samples of {batch.batch_id} "
                f"for this rank, but {len(samples)} were read"
            )
        return create_batch(self._query.step, index, samples, statistics, baselines)

    async def claim_undelivered_batch(self) -> Batch | None:
        """Return the first undelivered batch that no open claim holds."""
        for index, assignment in (await self._list_undelivered()).items():
            if index not in self._claimed_indexes:
                self._claimed_indexes.add(index)
                try:
                    return await self.read_batch(index, *assignment)
                except BaseException:
                    self._claimed_indexes.discard(index)
                    raise
        return None

    def deliver_claimed_batch(self, batch: Batch) -> Batch:
        """Return `batch`, or an empty one if it is already delivered or is of another step."""
        if batch.step != self._query.step or batch.index in self._delivered_indexes:
            return Batch(self._query.step, batch.index, [], {})
        return self.record_delivery(batch)

    def record_delivery(self, batch: Batch) -> Batch:
        self._delivered_indexes.add(batch.index)
        self._claimed_indexes.discard(batch.index)
        return batch

    def revoke_delivery(self, batch: Batch) -> None:
        """Call if `batch`, or its claim, was the result of a call that the trainer cancelled."""
        if batch.samples and batch.step == self._query.step:
            self._delivered_indexes.discard(batch.index)
            self._claimed_indexes.discard(batch.index)
            self._is_fully_delivered = False

    async def must_defer_seal(self) -> bool:
        """Return whether a sealed batch must reach the trainer before any new one is sealed."""
        undelivered = (await self._list_undelivered()).keys()
        return bool(undelivered if self._is_published else undelivered - self._claimed_indexes)

    async def check_delivery(self) -> None:
        """Refuse to end the step without one of its sealed batches."""
        if indexes := sorted(await self._list_undelivered()):
            raise RefusedError(
                Reason.CONFLICT,
                f"batches {indexes} are sealed for step {self._query.step}, but rank "
                f"{self._rank.index} has not received them; train on read_sealed_batches() first",
            )

    async def _list_undelivered(self) -> Assignments:
        if self._is_fully_delivered:
            return {}
        assignments = await self.list_assignments()
        undelivered = {i: a for i, a in assignments.items() if i not in self._delivered_indexes}
        self._is_fully_delivered = not undelivered
        return undelivered
