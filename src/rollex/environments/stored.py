"""A run's problems as the ledger stores them, including the sets that are added during the run."""

import asyncio
from collections.abc import Iterable
from typing import Self

from rollex.ledger.client.blobs import read_while_needed
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.run_watcher import check_run_id
from rollex.protocol.envelopes import check_same_run
from rollex.protocol.queries import GetRun
from rollex.protocol.records import Run
from rollex.protocol.run import Problem, decode_problems
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_file


class StoredProblems:
    """`problems` starts with those of `run.problems`, and grows in place."""

    def __init__(
        self, ledger: LedgerClient, source: BlobSource, run: Run, problems: list[Problem]
    ) -> None:
        self.problems = problems
        self.ledger = ledger
        self._source = source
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
