"""A run's problems as the ledger stores them, including the sets that are added during the run."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from typing import Self, TypeVar

from rollex.environments.reference_cache import ReferenceCache
from rollex.environments.references import (
    ReferenceFile,
    SpooledProblems,
    attach_reference,
    get_location,
)
from rollex.ledger.client.blobs import read_while_needed
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.run_watcher import check_run_id
from rollex.protocol.envelopes import check_same_run
from rollex.protocol.manifests import StoredFile
from rollex.protocol.queries import GetRun
from rollex.protocol.records import Run, find_set_name
from rollex.protocol.run import Problem, decode_problems
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_file

# The references in one call of a scoring process, unless it has only one.
_MAX_BATCH_BYTES = 2**20

T = TypeVar("T")


class StoredProblems:
    """`problems` starts with those of `run.problems`, and grows in place."""

    def __init__(
        self, ledger: LedgerClient, source: BlobSource, run: Run, problems: list[Problem]
    ) -> None:
        self.problems = problems
        self.ledger = ledger
        self._source = source
        self._references = ReferenceCache(source)
        self._reference_files = _map_reference_files(run)
        self._set_ranges = run.map_set_ranges()
        self._run_id = run.description.run_id
        self._lock = asyncio.Lock()

    @classmethod
    async def fetch_all(cls, ledger: LedgerClient, source: BlobSource, run: Run) -> Self:
        """Raise if the run ends meanwhile, since the stores then delete its files."""
        stored = cls(ledger, source, run, [])

        async def fetch_problems() -> None:
            stored.problems += decode_problems(await fetch_file(source, run.problems))
            await stored.fetch_added_sets(run)

        async def confirm_run() -> bool:
            await check_run_id(ledger, run.description.run_id)
            return True

        await read_while_needed(fetch_problems(), confirm_run)
        return stored

    async def fetch_added_sets(self, run: Run) -> None:
        check_same_run(self._run_id, run.description.run_id)
        self._reference_files |= _map_reference_files(run)
        self._set_ranges |= run.map_set_ranges()
        async with self._lock:
            for problem_set, indexes in zip(run.problem_sets, run.list_set_ranges(), strict=False):
                if problem_set.added is not None and indexes.start == len(self.problems):
                    data = await fetch_file(self._source, problem_set.added.problems)
                    self.problems += decode_problems(data)

    async def fetch_missing(self, problem_indexes: Iterable[int]) -> None:
        if max(problem_indexes, default=0) >= len(self.problems):
            view = await self.ledger.query(GetRun())
            if view is None:
                check_same_run(self._run_id, b"")
            else:
                await self.fetch_added_sets(view.run)

    def get_set_name(self, problem_index: int) -> str:
        return find_set_name(self._set_ranges, problem_index)

    async def fetch_problem(self, index: int) -> Problem:
        """Return a problem that `expand_problem` completes."""
        problem = self.problems[index]
        if (location := get_location(problem)) is None:
            return problem
        data = await self._references.fetch_bytes(self._get_reference_file(index), location)
        return attach_reference(problem, data)

    async def run_with_references(
        self,
        indexes: Sequence[int],
        run_batch: Callable[[dict[int, Problem], slice], Awaitable[Sequence[T]]],
    ) -> list[T]:
        """Call `run_batch` on slices of `indexes`, with the results of `fetch_problem` for them."""
        results: list[T] = []
        sizes = [len(get_location(self.problems[index]) or ()) for index in indexes]
        for part in _split_batch(sizes):
            if not (byte_count := sum(sizes[part])):
                results += await run_batch({i: self.problems[i] for i in indexes[part]}, part)
                continue
            async with self._references.reserve_bytes(byte_count):
                problems = {index: await self.fetch_problem(index) for index in indexes[part]}
                results += await run_batch(problems, part)
        return results

    async def fetch_set(self, indexes: range) -> SpooledProblems:
        """Return the complete problems of one set. Its references go to a temporary file."""
        spooled = SpooledProblems(self.problems[indexes.start : indexes.stop])
        if location := next(filter(None, map(get_location, reversed(spooled.listed))), None):
            spooled.file, stored_file = ReferenceFile(), self._get_reference_file(indexes.start)
            async for data in self._references.stream_bytes(stored_file, range(location.stop)):
                await asyncio.to_thread(spooled.file.append_bytes, data)
        return spooled

    def _get_reference_file(self, index: int) -> StoredFile:
        return next(file for indexes, file in self._reference_files.items() if index in indexes)


def _map_reference_files(run: Run) -> dict[range, StoredFile]:
    pairs = zip(run.list_set_ranges(), run.list_reference_files(), strict=True)
    return {indexes: file for indexes, file in pairs if file is not None}


def _split_batch(sizes: list[int]) -> Iterator[slice]:
    start = byte_count = 0
    for stop, size in enumerate(sizes):
        if byte_count and byte_count + size > _MAX_BATCH_BYTES:
            yield slice(start, stop)
            start, byte_count = stop, 0
        byte_count += size
    yield slice(start, None)
