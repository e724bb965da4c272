"""A gateway sends its workers away only when another gateway reaches the ledger."""

import asyncio
import contextlib
from functools import partial
from types import SimpleNamespace

import pytest
from aiohttp import web

from rollex.gateway import isolation
from rollex.gateway.intake import IntakeQueue
from rollex.gateway.isolation import IsolationMonitor
from rollex.gateway.server import run_gateway as run_gateway_server
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import STATUS_TIMEOUT_S
from rollex.protocol.operations import DetachSession
from rollex.transport.http import serve_http
from tests.support.volunteers import cancel_task, open_memory_cluster
from tests.support.waiting import wait_until


class SwitchableLedger:
    def __init__(self):
        self.is_reachable = asyncio.Event()
        # Whether a leader answers status requests while commands wait.
        self.is_overloaded = False

    async def get_node_statuses(self):
        # The call waits this long for a silent follower too.
        await asyncio.sleep(STATUS_TIMEOUT_S)
        has_leader = self.is_overloaded or self.is_reachable.is_set()
        return [SimpleNamespace(role="leader") if has_leader else None, None, None]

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
        await wait_until(lambda: intake.ledger_calls.get_stall_s() > 7)
        assert isolated_names == []

        ledger.is_overloaded = False
        await wait_until(lambda: monitor.is_isolated)
        assert isolated_names == ["first"]

        ledger.is_reachable.set()
        await wait_until(lambda: not monitor.is_isolated)


async def test_gateway_is_isolated_only_if_it_alone_cannot_write(monkeypatch):
    stalled_urls, probe_results, volunteers = set(), [], {}
    is_any_served = IsolationMonitor._is_any_served

    async def record_probe(monitor, path):
        probe_results.append(result := await is_any_served(monitor, path))
        return result

    async def put_blobs(url, blobs, **options):
        await wait_until(lambda: url not in stalled_urls)
        return await stores.put_blobs(blobs, **options)

    monkeypatch.setattr(IsolationMonitor, "_is_any_served", record_probe)
    async with open_memory_cluster(gateway_count=2) as cluster:
        stores = cluster.stores
        for url in cluster.urls:
            await cluster.stop_gateway(url)
            cluster.stores = SimpleNamespace(
                get_blobs=stores.get_blobs, put_blobs=partial(put_blobs, url)
            )
            await cluster.start_gateway(url, advertised_urls=cluster.urls)
        while len(volunteers) < len(cluster.urls):
            volunteer = cluster.add_volunteer()
            await volunteer.wait_for_running()
            volunteers[volunteer.gateway_url] = volunteer
        first, second = (volunteers[url] for url in cluster.urls)

        stalled_urls.update(cluster.urls)
        first.permit_batches(100_000)
        second.permit_batches(100_000)
        await wait_until(lambda: len(probe_results) > 3 * isolation._STORES_CONFIRMATION_COUNT)
        assert not first.events["disconnected"]

        stalled_urls.remove(second.gateway_url)
        await first.wait_for_acknowledged(1)
        assert first.gateway_url == second.gateway_url
        assert not second.events["disconnected"]


@pytest.mark.parametrize("is_in_host_cell", [False, True])
async def test_gateway_that_alone_cannot_read_weights_sends_its_workers_away(
    monkeypatch, is_in_host_cell
):
    stalled_ports = set()

    async def get_blobs(port, digests, **options):
        await wait_until(lambda: port not in stalled_ports)
        return await cluster.stores.get_blobs(digests, **options)

    async def run_remote_gateway(options, ledger, blobs):
        host_blobs = SimpleNamespace(get_blobs=partial(get_blobs, options.port))
        blobs = host_blobs if is_in_host_cell else blobs
        await run_gateway_server(options, ledger, blobs, CellClients(ledger, host_blobs))

    async with open_memory_cluster(gateway_count=2) as cluster:
        monkeypatch.setattr("tests.support.volunteers.run_gateway", run_remote_gateway)
        for url in cluster.urls:
            await cluster.stop_gateway(url)
            await cluster.start_gateway(url, advertised_urls=cluster.urls)
        volunteer = cluster.add_volunteer()
        await volunteer.wait_for_running()

        # The second round needs the first gateway to accept workers again.
        for _ in range(2):
            stalled_url = volunteer.gateway_url
            stalled_ports.clear()
            stalled_ports.add(int(stalled_url.rpartition(":")[2]))
            [other_url] = set(cluster.urls) - {stalled_url}
            await wait_until(lambda url=other_url: volunteer.gateway_url == url)


async def test_late_read_of_overloaded_stores_does_not_isolate_other_gateways():
    monitor, ages_s, delay_s = IsolationMonitor(None, None, [], None), [], isolation._STALL_S

    async def get_blobs(_digests):
        response = await monitor._handle_weights_probe(SimpleNamespace(headers={}))
        ages_s.append(float(response.text))
        await asyncio.sleep(delay_s)

    polling = asyncio.create_task(
        monitor.poll_weight_stores(SimpleNamespace(get_blobs=get_blobs), b"")
    )
    await wait_until(lambda: len(ages_s) > 1)
    await cancel_task(polling)
    assert min(ages_s) > isolation._STALL_S / 2
