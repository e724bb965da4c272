"""An unexpected exception in a task that nothing awaits does not end its duty silently."""

import asyncio
import contextlib
import sys
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.cluster.local.supervisor import Process, Supervisor
from rollex.gateway import listener
from rollex.transport.security import Security
from rollex.weights.swarm.mesh import Mesh
from rollex.weights.swarm.source import SwarmSource
from rollex.worker import volunteer
from rollex.worker.settings import Settings
from tests.support.volunteers import cancel_task
from tests.support.waiting import wait_until
from tests.unit.gateway.test_listener import RecordingServer
from tests.unit.transport.test_rpc import SECURITY, connect_pair, echo_request
from tests.unit.weights.test_tracker import Gateway


def fail_next_call(monkeypatch, owner, name):
    """Return a list that gets an element once the call has failed."""
    function, failures = getattr(owner, name), []

    def call_or_fail(*arguments):
        if not failures:
            failures.append(name)
            raise RuntimeError("injected")
        return function(*arguments)

    monkeypatch.setattr(owner, name, call_or_fail)
    return failures


@pytest.mark.parametrize("name", ["_add_silent", "_start_protocol"])
async def test_listener_serves_later_connections(monkeypatch, caplog, name):
    failures = fail_next_call(monkeypatch, listener.ConnectionQueue, name)
    with contextlib.ExitStack() as stack:
        server = RecordingServer(stack)
        queue = listener.ConnectionQueue([server.socket], server.create_protocol)
        try:
            server.connect_clients(1)
            await wait_until(lambda: failures)
            server.connect_clients(1)
            await wait_until(lambda: server.accepted_ports)
        finally:
            await queue.close()
    assert "injected" in caplog.text


async def test_tracker_links_later_members(monkeypatch):
    failures = fail_next_call(monkeypatch, Mesh, "_repair_links")
    gateway = Gateway()
    try:
        await gateway.publish_versions()
        receiver = gateway.add_member(upload_bytes_per_s=0)
        await wait_until(lambda: failures)
        gateway.add_member(upload_bytes_per_s=1e6)
        await wait_until(lambda: receiver.sources)
    finally:
        await gateway.tracker.close()


async def test_worker_keeps_its_gateway_if_joining_the_mesh_fails(monkeypatch):
    join_mesh = AsyncMock(side_effect=[RuntimeError("injected"), None])
    monkeypatch.setattr(SwarmSource, "_join_mesh", join_mesh)
    monkeypatch.setattr("rollex.weights.swarm.links.LinkTable.listen", AsyncMock())
    source = SwarmSource(Mock(has_proxy=False), AsyncMock(), Mock())
    task = asyncio.create_task(source.run())
    try:
        for call_count in (1, 2):
            source.connect("https://gateway", "token", Mock())
            await wait_until(lambda expected=call_count: join_mesh.await_count == expected)
            assert source.get_gateway_source() is not None
    finally:
        await cancel_task(task)


async def test_server_drops_a_retired_secret_after_a_failed_check(monkeypatch):
    own_secrets = [b"new", b"secret"]
    security = replace(SECURITY, secret=lambda _role, _host: own_secrets)
    async with connect_pair({0: echo_request}, security, silence_timeout_s=3600) as client:
        await client.call(0)
        failures = fail_next_call(monkeypatch, Security, "list_secrets")
        await wait_until(lambda: failures)
        own_secrets.pop()
        await wait_until(lambda: not client.is_connected)


async def test_supervisor_restarts_a_process_after_a_failed_poll(monkeypatch, tmp_path):
    supervisor = Supervisor()
    supervisor.open()
    try:
        command = [sys.executable, "-c", "raise SystemExit(1)"]
        process = Process("script", command, tmp_path / "log", is_restarted=True)
        supervisor.start_process(process)
        fail_next_call(monkeypatch, Supervisor, "_collect_exit")
        await wait_until(lambda: process.crash_count >= 2)
    finally:
        await supervisor.close()


@pytest.fixture
def run_volunteer(tmp_path, monkeypatch):
    """Return a function that runs `rollex worker` with `run` in place of `Worker.run`."""
    monkeypatch.setattr(volunteer, "OperatorTrust", Mock())
    monkeypatch.setattr(volunteer, "WebSocketLink", Mock(return_value=AsyncMock()))
    monkeypatch.setattr(volunteer, "show_status", AsyncMock())
    monkeypatch.setattr("rollex.worker.core.Session", Mock())

    async def run_loop(settings, run):
        monkeypatch.setattr(volunteer.Worker, "run", run)
        await volunteer._Volunteer(tmp_path, settings, Mock(), Mock(), Mock(), Mock()).run()

    return run_loop


async def test_worker_pauses_while_its_pause_check_fails(run_volunteer, monkeypatch):
    find_pause_reason = Mock(side_effect=OSError("injected"), return_value=None)
    monkeypatch.setattr(volunteer.PausePolicy, "find_pause_reason", find_pause_reason)

    async def run(worker):
        await wait_until(lambda: worker._is_paused)
        find_pause_reason.side_effect = None
        await wait_until(lambda: not worker._is_paused)

    await run_volunteer(Settings(), run)


async def test_worker_exits_if_its_memory_cannot_be_measured(run_volunteer, monkeypatch):
    monkeypatch.setattr(volunteer, "MEASUREMENT_INTERVAL_S", 0)
    monkeypatch.setattr(volunteer, "measure_memory_bytes", Mock(side_effect=OSError("injected")))

    async def run(worker):
        await wait_until(worker._stop_requested.is_set)

    with pytest.raises(OSError, match="injected"):
        await run_volunteer(Settings(max_memory_mb=10**6), run)
