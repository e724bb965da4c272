"""A verifier's two pools of processes: tests need CPU cores, and audits may need a GPU."""

import asyncio
from typing import NamedTuple

from msgspec.structs import replace

from rollex.execution.interface import Runner
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.protocol.records import RunDescription


class Runners(NamedTuple):
    """Indexed by `is_audit`. None for a kind that the host does not run.

    If both are one object, the two kinds share its slots.
    """

    rescore: Runner | None
    audit: Runner | None

    def list_distinct(self) -> list[Runner]:
        return list({id(runner): runner for runner in self if runner is not None}.values())

    async def close(self) -> None:
        await asyncio.gather(*(runner.close() for runner in self.list_distinct()))


class PoolSizes(NamedTuple):
    """A process count of None selects the default, and 0 disables that kind of check."""

    core_count: int
    rescore_process_count: int | None = None
    audit_process_count: int | None = None


async def start_runners(run: RunDescription, options: PoolOptions, sizes: PoolSizes) -> Runners:
    """`options.slot_count` is a pool's default size, but a threaded policy audits in one process.

    With any other policy both kinds need the same cores, so by default they share one pool: a fixed
    split would leave either part idle.
    """
    core_count, rescore_count, audit_count = sizes

    async def start_pool(options: PoolOptions, *, can_score: bool) -> Runner | None:
        if not options.slot_count:
            return None
        environment = run.environment if can_score else None
        return await ProcessRunner.start(
            run.policy, environment, run.sampling, options, run.fingerprint
        )

    if rescore_count is None and audit_count is None and not run.is_threaded:
        runner = await start_pool(options, can_score=True)
        return Runners(runner, runner)
    if audit_count is None:
        audit_count = 1 if run.is_threaded else options.slot_count
    thread_count = max(1, core_count // max(1, audit_count)) if run.is_threaded else 1
    audit_options = replace(options, slot_count=audit_count, thread_count=thread_count)
    if rescore_count is not None:
        options = replace(options, slot_count=rescore_count)
    rescore_runner = await start_pool(replace(options, device=None), can_score=True)
    try:
        return Runners(rescore_runner, await start_pool(audit_options, can_score=False))
    except BaseException:
        await Runners(rescore_runner, None).close()
        raise
