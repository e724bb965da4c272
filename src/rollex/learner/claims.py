"""Makes a large claim as several small ones, since acknowledgements wait behind each command.

The parts are sent in concurrent rounds, so that the ledger's latency does not bound the rate.
"""

import asyncio
import itertools

from rollex.ledger.client import LedgerClient
from rollex.protocol.commands import ClaimSamples
from rollex.protocol.limits import SAMPLES_PER_SHORT_COMMAND
from rollex.protocol.samples import Sample

# As many as 256 claims of the largest size have.
_MAX_OPEN_PARTS = 4096


class Claimer:
    """Safe for concurrent calls."""

    def __init__(self, ledger: LedgerClient, group_size: int) -> None:
        self._ledger = ledger
        self._group_size = group_size
        self._part_size = SAMPLES_PER_SHORT_COMMAND + -SAMPLES_PER_SHORT_COMMAND % group_size
        self._claim_indexes = itertools.count()
        # One more than the previous claim needed. An excess part costs a log entry.
        self._expected_part_count = 1
        # If the previous claim left samples behind, the next one tries without the waiting round.
        self._has_backlog = False
        # The parts of each claim that was cancelled while it waited, with their samples.
        self._cancelled: list[tuple[list[ClaimSamples], list[Sample]]] = []

    async def claim_records(
        self, epoch: int, min_count: int, max_count: int, wait_s: float, *, allow_partial: bool
    ) -> tuple[list[ClaimSamples], list[Sample]]:
        """Return the commands that reserved any samples, and those samples."""
        parts, records = await self._resume_cancelled_claim(epoch, max_count)
        must_wait = wait_s > 0 and min_count > len(records) and not self._has_backlog
        is_full = is_done = max_count <= len(records)
        while not is_done:
            missing_count, vacancy_count = min_count - len(records), max_count - len(records)
            # Only one part can wait: it takes the samples for which the others would wait.
            part_count = 1 if must_wait else max(len(parts), self._expected_part_count - len(parts))
            commands = [
                self._create_part(epoch, offset, missing_count, vacancy_count, allow_partial)
                for offset in range(0, vacancy_count, self._part_size)[:part_count]
            ]
            try:
                replies = await self._submit_parts(commands, wait_s if must_wait else 0)
            except asyncio.CancelledError:
                if parts:
                    self._cancelled.append((parts, records))
                raise
            parts += itertools.compress(commands, replies)
            records = _merge_records([records, *replies])
            if must_wait:
                must_wait, wait_s = False, 0
            if len(records) >= min_count:
                is_drained = len(replies[-1]) + self._group_size <= commands[-1].max_count
                is_full = len(records) + self._group_size > max_count
                is_done = is_drained or is_full or not any(replies)
            elif any(len(r) < c.min_count for c, r in zip(commands, replies, strict=True)):
                must_wait = wait_s > 0
                is_done = not must_wait
        self._expected_part_count = len(parts) + 1
        self._has_backlog = is_full and len(records) > min_count
        return parts, records

    async def list_claimed_records(self, parts: list[ClaimSamples]) -> list[Sample]:
        """Repeat `parts`, which gives only the samples that they still reserve."""
        return _merge_records(await self._submit_parts(parts, wait_s=0))

    async def _resume_cancelled_claim(
        self, epoch: int, max_count: int
    ) -> tuple[list[ClaimSamples], list[Sample]]:
        """Take over reserved samples that no caller has received, and that would expire."""
        for index, (parts, records) in enumerate(self._cancelled):
            if parts[0].epoch == epoch and len(records) <= max_count:
                del self._cancelled[index]
                return parts, await self.list_claimed_records(parts)
        return [], []

    def _create_part(
        self, epoch: int, offset: int, missing_count: int, vacancy_count: int, allow_partial: bool
    ) -> ClaimSamples:
        """Return the part of a round that follows parts for `offset` samples."""
        min_count = max(0, missing_count - offset)
        max_count = min(vacancy_count - offset, self._part_size)
        if max_count < vacancy_count:
            # A higher `min_count` could split a group that the whole claim has room for.
            min_count = min(min_count, max(0, max_count - self._group_size + 1))
        return ClaimSamples(
            epoch,
            next(self._claim_indexes),
            min_count,
            max_count,
            allow_partial,
            ready_count=max(0, missing_count),
            max_open_claims=_MAX_OPEN_PARTS,
        )

    async def _submit_parts(self, parts: list[ClaimSamples], wait_s: float) -> list[list[Sample]]:
        return await asyncio.gather(*(self._ledger.submit(part, wait_s=wait_s) for part in parts))


def _merge_records(replies: list[list[Sample]]) -> list[Sample]:
    """A sample that leaves one part to be re-executed can be reserved again by a later one."""
    return list({record.sample_id: record for record in itertools.chain(*replies)}.values())
