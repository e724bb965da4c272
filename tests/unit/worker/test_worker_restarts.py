"""What `rollex worker` carries from one `Worker` to the next."""

import asyncio
import gc
import signal
import time
import weakref
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.worker import volunteer
from rollex.worker.core import RunChangedError
from rollex.worker.settings import Settings


@pytest.fixture
def run_workers(tmp_path, monkeypatch):
    """Return a function that runs the restart loop with `run` in place of `Worker.run`."""
    monkeypatch.setattr(volunteer, "OperatorTrust", Mock())
    monkeypatch.setattr(volunteer, "WebSocketLink", Mock(return_value=AsyncMock()))
    monkeypatch.setattr(volunteer, "show_status", AsyncMock())

    async def run_loop(run):
        monkeypatch.setattr(volunteer.Worker, "run", run)
        await volunteer._Volunteer(tmp_path, Settings(), Mock(), Mock(), Mock(), Mock()).run()

    monkeypatch.setattr("rollex.worker.core.Session", lambda *arguments: list(arguments))
    return run_loop


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
async def test_signal_is_kept_across_a_run_change(run_workers, signal_number):
    workers = []

    async def run(worker):
        workers.append(worker)
        if len(workers) == 1:
            signal.raise_signal(signal_number)
            await asyncio.sleep(0)
            raise RunChangedError("another run")

    await run_workers(run)
    assert len(workers) == 1


async def test_previous_worker_is_freed_before_the_next_one_runs(run_workers):
    references, live_counts = [], []

    async def run(worker):
        references.append(weakref.ref(worker))
        live_counts.append(sum(reference() is not None for reference in references))
        if len(references) == 1:
            raise RunChangedError("another run")

    gc.disable()
    try:
        await run_workers(run)
    finally:
        gc.enable()
    assert live_counts == [1, 1]


async def test_each_run_change_waits_for_the_backoff_delay(run_workers, monkeypatch):
    draw_delay = Mock(return_value=0.2)
    monkeypatch.setattr("rollex.transport.backoff.Backoff.draw_delay", draw_delay)
    start_times = []

    async def run(worker):
        start_times.append(time.monotonic())
        if len(start_times) < 3:
            raise RunChangedError("another run")

    await run_workers(run)
    assert draw_delay.call_count == 2
    assert start_times[2] - start_times[0] >= 0.39
