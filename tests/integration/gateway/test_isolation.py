"""A gateway sends its workers away only when another gateway reaches the ledger."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from aiohttp import web

from rollex.gateway.intake import IntakeQueue
from rollex.gateway.isolation import IsolationMonitor
from rollex.protocol.operations import DetachSession
from rollex.transport.http import serve_http
from tests.support.waiting import wait_until


class SwitchableLedger:
    def __init__(self):
        self.is_reachable = asyncio.Event()
        # Whether a leader answers status requests while commands wait.
        self.is_overloaded = False

    async def get_node_statuses(self):
        if not self.is_overloaded:
            await self.is_reachable.wait()
        return [SimpleNamespace(role="leader"), None, None]

    async def submit(self, command):
        await self.is_reachable.wait()
        return [None] * len(command.operations)


@contextlib.asynccontextmanager
async def run_gateway(gateway_urls, on_isolation):
    ledger = SwitchableLedger()
    intake = IntakeQueue(ledger, blobs=None)
    monitor = IsolationMonitor(ledger, intake, gateway_urls, None)

    def submit_next(_result=None):
        intake.submit_operation(DetachSession(0, 1), submit_next)

    app = web.Application()
    app.add_routes(monitor.create_routes())
    async with serve_http(app, "127.0.0.1", 0) as port:
        gateway_urls.append(f"http://127.0.0.1:{port}")
        submit_next()
        running = asyncio.gather(intake.run(), monitor.run(on_isolation))
        yield ledger, intake, monitor
        running.cancel()
        with pytest.raises(asyncio.CancelledError):
            await running


async def test_only_an_isolated_gateway_sends_its_workers_away():
    urls, isolated_names = [], []
    async with (
        run_gateway(urls, lambda: isolated_names.append("first")) as (ledger, intake, monitor),
        run_gateway(urls, lambda: isolated_names.append("second")) as (other_ledger, _, _),
    ):
        await wait_until(lambda: intake.ledger_calls.get_stall_s() > 2.5)
        assert isolated_names == []

        ledger.is_overloaded = True
        other_ledger.is_reachable.set()
        await wait_until(lambda: intake.ledger_calls.get_stall_s() > 4.5)
        assert isolated_names == []

        ledger.is_overloaded = False
        await wait_until(lambda: monitor.is_isolated)
        assert isolated_names == ["first"]

        ledger.is_reachable.set()
        await wait_until(lambda: not monitor.is_isolated)
