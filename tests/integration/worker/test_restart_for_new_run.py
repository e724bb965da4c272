"""`rollex worker` builds a new `Worker` in its process for a new run."""

import asyncio
import contextlib
import gc
import io
import signal
import weakref

import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey
from rich.console import Console

from rollex.worker import volunteer
from rollex.worker.settings import Settings
from tests.support.known_issues import is_true_within
from tests.support.volunteers import (
    GatedRunner,
    cancel_task,
    create_inline_runner,
    open_memory_cluster,
)
from tests.support.waiting import wait_until

NEXT_RUN_ID = b"the next run ID."


class WorkerCommand:
    """The command's loop on the test's event loop, with a `GatedRunner`."""

    def __init__(self, cluster, directory):
        self.start_count = 0
        self.runner = None
        console = Console(file=io.StringIO())
        settings, key = Settings(peers=False), SigningKey.generate()
        loop = volunteer._Volunteer(
            directory, settings, cluster.invite, key, self._start_runner, console
        )
        self.task = asyncio.create_task(loop.run())

    async def _start_runner(self, _settings, run):
        self.runner = await create_inline_runner(run, GatedRunner, permits=asyncio.Semaphore(0))
        self.start_count += 1
        return self.runner

    async def wait_for_lease(self, start_count):
        await wait_until(lambda: self.start_count == start_count and self.runner.running_ids)


@contextlib.asynccontextmanager
async def open_command(cluster, directory):
    command = WorkerCommand(cluster, directory)
    try:
        yield command
    finally:
        await cancel_task(command.task)


@pytest.fixture
async def cluster():
    async with open_memory_cluster() as opened:
        yield opened


@pytest.fixture
def disabled_collector():
    """A full collection is rare in a worker, and must not happen by chance here."""
    was_enabled = gc.isenabled()
    gc.disable()
    yield
    if was_enabled:
        gc.enable()


async def change_run_id(cluster):
    await cluster.stop_gateway(cluster.urls[0])
    run = cluster.state.run
    run = replace(run, description=replace(run.description, run_id=NEXT_RUN_ID))
    cluster.state.run = cluster.ledger.exchange.state.root.run = run
    await cluster.start_gateway(cluster.urls[0])


@pytest.mark.usefixtures("disabled_collector")
async def test_restart_frees_the_previous_weights(cluster, tmp_path):
    async with open_command(cluster, tmp_path) as command:
        await command.wait_for_lease(start_count=1)
        previous_buffer = weakref.ref(command.runner._weights[0].buffer)
        await change_run_id(cluster)
        # A worker with nothing to send is slow to reconnect.
        command.runner.permits.release()
        await command.wait_for_lease(start_count=2)
        assert await is_true_within(lambda: previous_buffer() is None, 30)


async def test_interrupted_worker_does_not_join_a_new_run(cluster, tmp_path):
    async with open_command(cluster, tmp_path) as command:
        await command.wait_for_lease(start_count=1)
        signal.raise_signal(signal.SIGINT)
        await change_run_id(cluster)
        await wait_until(lambda: command.task.done() or command.start_count > 1)
        assert command.start_count == 1
