"""Where a run takes place: the system under test, and the machines that have a part in it."""

import contextlib
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from rollex.bench.driver.part import LocalPart, Part
from rollex.bench.faults.system import BenchSystem
from rollex.bench.workload.schema import Workload


@dataclass(frozen=True)
class Deployment:
    """`fleet_parts` are those of `parts` that run workers, in at most `max_process_count` each.

    `release_fleet` and `release_nodes` bring other machines' files to the system's directory, and
    end those machines' parts: first the ones that ran only workers, and then the rest.
    """

    system: BenchSystem
    parts: Sequence[Part]
    fleet_parts: Sequence[Part]
    max_process_count: int
    release_fleet: Callable[[], Awaitable[None]] | None = None
    release_nodes: Callable[[], Awaitable[None]] | None = None


@contextlib.asynccontextmanager
async def deploy_locally(workload: Workload, directory: Path) -> AsyncIterator[Deployment]:
    async with BenchSystem(workload, directory) as system:
        part = LocalPart(directory, "fleet", system.local_host)
        try:
            yield Deployment(system, [part], [part], len(os.sched_getaffinity(0)))
        finally:
            await part.close()
