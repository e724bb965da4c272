"""`MultiCellSupply`: all cells as one supply of samples. It goes on without any that are down."""

import asyncio
from collections import deque
from collections.abc import Sequence
from itertools import chain

from msgspec.structs import replace

from rollex.environments.stored import StoredProblems
from rollex.learner.batches import TrainingSample
from rollex.learner.cell_link import CALL_TIMEOUT_S, CellLink, Preparation, RateComparison
from rollex.learner.slow_cells import SlowCells
from rollex.learner.supply import ReplayedSamples, WithdrawnBatch
from rollex.ledger.client.cells import CellClients
from rollex.protocol.batches import (
    BatchContents,
    BatchId,
    ClaimedSamples,
    CommittedBatch,
    SampleCounts,
    SampleRecord,
    SealedBatch,
)
from rollex.protocol.cells import CELL_TIMEOUT_MS, get_sample_cell_index
from rollex.protocol.commands import (
    ClaimSamples,
    ClaimScope,
    CommitBatch,
    ReportUnreachableCell,
    SealRequest,
)
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import CountReadySamples, GetStatus, ListBatches, ListCurrentCells

_POLL_INTERVAL_S = 0.05
# Concurrent reads share the learner's own link, so a smaller difference says nothing about a cell.
_RATE_RATIO = 4
# A smaller share of a claim would mostly need a second call.
_MIN_SHARE_GROUP_COUNT = 16
# A claim visits every cell for one kind of group before it takes the next kind from any.
_SCOPE_PASSES = {
    ClaimScope.EXPIRING_OR_COMPLETE: [ClaimScope.EXPIRING, ClaimScope.COMPLETE],
    ClaimScope.ALL: [ClaimScope.EXPIRING, ClaimScope.COMPLETE, ClaimScope.ALL],
}


class MultiCellSupply:
    """A `SampleSupply`. `cells[0]` also holds the root."""

    def __init__(
        self,
        cells: Sequence[CellClients],
        problems: StoredProblems,
        epoch: int,
        rank: int,
        group_size: int = 1,
    ) -> None:
        self._group_size = group_size
        self._root = cells[0].ledger
        self._epoch = epoch
        self._slow_cells = SlowCells(len(cells))
        self._links = [
            CellLink(
                index,
                clients,
                problems,
                epoch,
                self._list_current_cells,
                self._report_unreachable_cell,
                self._slow_cells,
            )
            for index, clients in enumerate(cells)
        ]
        self._claim_order = deque(self._links)
        self._claim_order.rotate(-rank)
        self._last_claim: tuple[int, asyncio.Task[ClaimedSamples]] | None = None
        self._preparations: dict[BatchId, dict[CellLink, Preparation]] = {}

    async def count_ready_samples(self, query: CountReadySamples, wait_s: float) -> SampleCounts:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + wait_s
        while True:
            polls = {link: link.start_count(query.allow_partial) for link in self._links}
            # A slow cell's count is that of its last answer.
            for link, poll in polls.items():
                if not self._slow_cells.is_slow(link.index):
                    await asyncio.shield(poll)
            counts = self._sum_counts()
            if counts.ready_count >= query.min_count or loop.time() >= deadline:
                return counts
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def claim_samples(self, command: ClaimSamples) -> ClaimedSamples:
        if self._last_claim is None or self._last_claim[0] != command.claim_index:
            self._last_claim = command.claim_index, asyncio.create_task(self._visit_cells(command))
        return await asyncio.shield(self._last_claim[1])

    async def read_claimed_samples(self, records: list[SampleRecord]) -> list[TrainingSample]:
        parts = self._divide_records(records).items()
        reads = (
            link.read_claimed_samples(part, self._create_rate_comparison(link))
            for link, part in parts
        )
        return [*chain(*await asyncio.gather(*reads))]

    def prepare_batch(self, request: SealRequest) -> None:
        if request.batch_id not in self._preparations:
            self._preparations[request.batch_id] = {
                link: link.start_prepare(part)
                for link, part in self._divide_request(request).items()
            }

    def abort_batch(self, request: SealRequest) -> bool:
        for link, preparation in self._preparations.pop(request.batch_id).items():
            link.abort_prepare(preparation)
        return True

    async def seal_batch(self, request: SealRequest) -> SealedBatch:
        """Prepare the batch's part in each cell, and commit the parts of the cells that answer."""
        self.prepare_batch(request)
        preparations = self._preparations.pop(request.batch_id)
        parts = {link: part for link, each in preparations.items() if (part := await each.task)}
        contents = BatchContents([], {})
        for part in parts.values():
            contents.add_part(part)
        cell_indexes = tuple(link.index for link in parts)
        batch = CommittedBatch(request.batch_id, cell_indexes, len(contents.sample_ids))
        command = CommitBatch(
            batch,
            {link.index: part.forwarded_ban_count for link, part in parts.items()},
            {link.index: part.key_prefixes for link, part in parts.items()},
            contents.set_rewards,
        )
        index, is_withdrawn = await self._commit_batch(command)
        if not is_withdrawn:
            if contents.sample_ids:
                for link in self._links:
                    link.record_seal()
            return SealedBatch(index, contents)
        aborts = (
            link.reopen_part(preparations[link].request, part) for link, part in parts.items()
        )
        claimed_ids, _ = await asyncio.gather(asyncio.gather(*aborts), self.wait_for_cells())
        return WithdrawnBatch(index, BatchContents([], {}), [*chain(*claimed_ids)])

    async def replay_batch(self, batch: CommittedBatch, positions: range) -> ReplayedSamples:
        parts = [await self._links[index].get_batch(batch.batch_id) for index in batch.cell_indexes]
        records = [*chain(*(part.records for part in parts))][positions.start : positions.stop]
        replayed = ReplayedSamples([], {}, {})
        for link, own_records in self._divide_records(records).items():
            replayed.samples.extend(await link.reader.read_sealed_samples(own_records))
        for part in parts:
            replayed.statistics.update(part.statistics)
            replayed.baselines.update(part.baselines)
        return replayed

    async def find_max_lag_start_step(self) -> int:
        return (await self._root.query(GetStatus())).max_lag_start_step

    async def wait_for_cells(self) -> None:
        current_indexes = await self._list_current_cells(wait_s=2 * CELL_TIMEOUT_MS / 1000)
        for link in self._links:
            if link.index not in current_indexes:
                link.suspend_until_current()

    def close(self) -> None:
        if self._last_claim is not None:
            self._last_claim[1].cancel()
        for link in self._links:
            link.close()

    async def _list_current_cells(self, wait_s: float = 0) -> list[int]:
        return await self._root.query(ListCurrentCells(self._epoch), wait_s=wait_s)

    def _create_rate_comparison(self, own_link: CellLink) -> RateComparison:
        """Compare a read that starts now with the cells that read much faster, or have not yet.

        They are faster only if they supply more samples per second than `own_link` can deliver.
        """
        start_counts = {link: link.delivered_count for link in self._links}
        other_samples_per_s = 0.0

        def count_new_samples(link: CellLink) -> int:
            return link.delivered_count - start_counts[link]

        async def are_others_faster(bytes_per_s: float, elapsed_s: float) -> bool:
            nonlocal other_samples_per_s
            min_bytes_per_s = _RATE_RATIO * bytes_per_s
            links = [link for link in self._links if link.read_bytes_per_s > min_bytes_per_s]
            ready_counts = await asyncio.gather(*(link.count_ready_samples() for link in links))
            other_count = sum(ready_counts) + sum(map(count_new_samples, links))
            # A cell's supply stops at its admission limit while the step waits for this read.
            other_samples_per_s = max(other_samples_per_s, other_count / elapsed_s)
            own_count = own_link.pending_count + count_new_samples(own_link)
            return other_samples_per_s >= own_count / elapsed_s

        return are_others_faster

    async def _report_unreachable_cell(self, cell_index: int) -> None:
        await self._root.submit(ReportUnreachableCell(self._epoch, cell_index))

    async def _visit_cells(self, command: ClaimSamples) -> ClaimedSamples:
        """Take all that each cell has until the claim is full. Each claim starts one cell later."""
        records: list[SampleRecord] = []
        scopes = _SCOPE_PASSES.get(command.scope, [command.scope])
        if command.max_count == 0:
            await asyncio.gather(*(link.claim_samples(command) for link in self._links))
            return ClaimedSamples([], self._sum_counts())
        self._claim_order.rotate(-1)
        for scope in scopes:
            links = [link for link in self._claim_order if not link.is_left_out]
            if scope is ClaimScope.EXPIRING and command.max_bytes is None:
                records, links = await self._claim_expiring_shares(command, links)
                command = _deduct_records(command, records)
            has_counts = scope is ClaimScope.COMPLETE and scope is not scopes[0]
            for link in links:
                # A further call is not worth the room for less than a group.
                min_room = self._group_size if records and not command.min_count else 1
                has_room = command.max_count >= min_room and command.max_bytes != 0
                if has_room and (link.unclaimed.ready_count or not has_counts):
                    claimed = await link.claim_samples(replace(command, scope=scope))
                    command = _deduct_records(command, claimed)
                    records += claimed
        return ClaimedSamples(records, self._sum_counts())

    async def _claim_expiring_shares(
        self, command: ClaimSamples, links: list[CellLink]
    ) -> tuple[list[SampleRecord], list[CellLink]]:
        """No count tells where they are, so ask all at once. Also return who may have more."""
        count = command.max_count // max(1, len(links))
        if count < _MIN_SHARE_GROUP_COUNT * self._group_size:
            return [], links
        share = replace(command, min_count=0, max_count=count, scope=ClaimScope.EXPIRING)
        parts = await asyncio.gather(*(link.claim_samples(share) for link in links))
        pairs = zip(links, parts, strict=True)
        full_links = [link for link, part in pairs if len(part) > count - self._group_size]
        return [*chain(*parts)], full_links

    def _sum_counts(self) -> SampleCounts:
        counts = [link.unclaimed for link in self._links if not link.is_left_out]
        return SampleCounts(
            sum(each.ready_count for each in counts), sum(each.expiring_count for each in counts)
        )

    async def _commit_batch(self, command: CommitBatch) -> tuple[int, bool]:
        """Return the batch's index, and whether an empty batch has taken its place.

        A commit that waited for a stalled root would ignore the bans since its prepare. So it is
        withdrawn by an empty batch with the same ID; the root keeps whichever came first.
        """
        batch_id = command.batch.batch_id
        try:
            return await self._root.submit(command, timeout_s=CALL_TIMEOUT_S), False
        except RollexError:
            # If the rank is fenced, this is refused too.
            index = await self._root.submit(CommitBatch(CommittedBatch(batch_id, (), 0)))
        committed = await self._root.query(ListBatches(self._epoch, batch_id.step))
        return index, not committed[index].cell_indexes

    def _divide_records(self, records: list[SampleRecord]) -> dict[CellLink, list[SampleRecord]]:
        parts: dict[int, list[SampleRecord]] = {}
        for record in records:
            parts.setdefault(get_sample_cell_index(record.sample_id), []).append(record)
        return {self._links[index]: part for index, part in parts.items()}

    def _divide_request(self, request: SealRequest) -> dict[CellLink, SealRequest]:
        parts = [
            SealRequest(request.batch_id, [], [], [], request.allow_partial) for _ in self._links
        ]
        withheld_ids = set(request.withheld_sample_ids)
        contested_ids = set(request.contested_sample_ids)
        for sample_id in request.sample_ids:
            part = parts[get_sample_cell_index(sample_id)]
            part.sample_ids.append(sample_id)
            if sample_id in withheld_ids:
                part.withheld_sample_ids.append(sample_id)
            if sample_id in contested_ids:
                part.contested_sample_ids.append(sample_id)
        for sample_id in request.unreadable_sample_ids:
            parts[get_sample_cell_index(sample_id)].unreadable_sample_ids.append(sample_id)
        pairs = zip(self._links, parts, strict=True)
        return {link: part for link, part in pairs if part.sample_ids or part.unreadable_sample_ids}


def _deduct_records(command: ClaimSamples, records: list[SampleRecord]) -> ClaimSamples:
    max_bytes = command.max_bytes
    return replace(
        command,
        min_count=max(0, command.min_count - len(records)),
        max_count=command.max_count - len(records),
        max_bytes=max_bytes and max(0, max_bytes - sum(record.payload_size for record in records)),
    )
