"""`rollex relay`, chains of relays, and a stock nginx cache in a relay's role."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Sequence
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web

from rollex.cluster.local.ports import PortReservations
from rollex.gateway.weights import Relay, WeightService, WeightServiceOptions
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.protocol.swarm import Priority
from rollex.transport.http import serve_http
from rollex.weights.files import fetch_file, store_file
from rollex.weights.format.index import encode_index
from rollex.weights.swarm.http_source import PATH_PREFIX, HttpSource
from rollex.weights.swarm.relay import FailoverSource, RelayOptions, RelayService
from rollex.weights.swarm.server import ACCESS_LIFETIME_S, SENT_BYTES
from rollex.weights.swarm.tokens import create_token, verify_token
from rollex.weights.swarm.transport import HttpTransport
from tests.support.namespaces import skip_without_namespaces
from tests.support.weights import LOOPBACK, VersionChain, fetch_status, open_swarm, serve_routes

NGINX_CONFIG = Path(__file__).parents[3] / "deploy" / "nginx-relay.conf"


@pytest.fixture
async def chain() -> VersionChain:
    chain = VersionChain()
    await chain.publish_versions()
    return chain


@pytest.fixture
async def transport() -> AsyncIterator[HttpTransport]:
    async with contextlib.AsyncExitStack() as stack:
        transport = HttpTransport()
        stack.push_async_callback(transport.close)
        yield transport


@contextlib.asynccontextmanager
async def serve_relay(*upstream_urls: str) -> AsyncIterator[str]:
    options = RelayOptions(upstream_urls=upstream_urls, cache_bytes=10**7)
    relay = RelayService(options)
    async with contextlib.aclosing(relay), serve_routes(relay.create_routes()) as url:
        yield url


@contextlib.asynccontextmanager
async def run_server(command: Sequence[str], port: int) -> AsyncIterator[None]:
    process = await asyncio.create_subprocess_exec(*command)
    try:
        while process.returncode is None:
            with contextlib.suppress(ConnectionError):
                (await asyncio.open_connection(LOOPBACK, port))[1].close()
                break
            await asyncio.sleep(0.05)
        yield
    finally:
        process.terminate()
        await process.wait()


def build_command(kind: str, port: int, upstream_url: str, directory: Path) -> list[str]:
    if kind == "rollex":
        flags = [f"--upstream={upstream_url}", f"--listen={LOOPBACK}:{port}"]
        return [sys.executable, "-m", "rollex", "relay", *flags]
    nginx = shutil.which("nginx") or pytest.skip("nginx is not installed")
    site = NGINX_CONFIG.read_text()
    site = site.replace("listen 7490", f"listen {LOOPBACK}:{port}")
    site = site.replace("192.0.2.1:7443", upstream_url.removeprefix("http://"))
    site = site.replace("https://", "http://").replace("/var/lib/nginx", str(directory))
    paths = "".join(
        f"{name}_temp_path {directory}/{name};"
        for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/pid; events {{}}\n"
        f"http {{ access_log off; {paths}\n{site} }}"
    )
    return [nginx, "-e", "stderr", "-c", str(directory / "nginx.conf")]


def test_nginx_accepts_the_shipped_file_in_the_system_configuration():
    skip_without_namespaces()
    directories = ["/etc/nginx/conf.d", "/var/lib/nginx", "/var/log/nginx", "/run"]
    if not all(Path(directory).is_dir() for directory in directories):
        pytest.skip("Debian's nginx is not installed")
    mounts = "".join(f"mount -t tmpfs tmpfs {directory}; " for directory in directories)
    script = mounts + 'cp "$0" /etc/nginx/conf.d; nginx -T'
    command = ["unshare", "--mount", "--net", "sh", "-ec", script, NGINX_CONFIG]
    assert NGINX_CONFIG.read_text() in subprocess.check_output(command, text=True)


def get_sent_bytes() -> float:
    return next(iter(SENT_BYTES.collect())).samples[0].value


@pytest.mark.parametrize("kind", ["rollex", "nginx"])
async def test_fleet_behind_a_relay_costs_the_gateway_one_copy(
    chain: VersionChain, kind: str, tmp_path: Path
) -> None:
    with contextlib.closing(PortReservations()) as ports:
        port = ports.reserve_port()
        options = WeightServiceOptions(relays=(Relay(f"http://{LOOPBACK}:{port}", 1e12),))
        async with (
            open_swarm(chain, options) as swarm,
            run_server(build_command(kind, port, swarm.url, tmp_path), port),
        ):
            for _ in range(12):
                swarm.add_worker(held=chain.versions[0])
            await swarm.wait_for_newest()
            sent_bytes = get_sent_bytes()
            await swarm.publish_version()
            await swarm.wait_for_newest()
            assert get_sent_bytes() - sent_bytes == chain.artifacts[-1].file.size


@pytest.mark.parametrize("kind", ["rollex", "nginx"])
async def test_relay_serves_its_cached_copy_only_with_a_valid_token(
    chain: VersionChain, kind: str, tmp_path: Path
) -> None:
    digest = chain.artifacts[0].file.index_digest
    with contextlib.closing(PortReservations()) as ports:
        port = ports.reserve_port()
        async with (
            open_swarm(chain, WeightServiceOptions()) as swarm,
            run_server(build_command(kind, port, swarm.url, tmp_path), port),
        ):
            swarm.service.banned_worker_ids.add(1)
            valid, banned, foreign = map(swarm.service.create_token, (0, 1, WORKER_IDS_PER_CELL))
            statuses = [
                await fetch_status(f"http://{LOOPBACK}:{port}", digest, token)
                for token in (valid, "", create_token(bytes(32), 0, digest), banned, foreign, valid)
            ]
    assert statuses == [200, 403, 403, 403, 403, 200]


@pytest.mark.parametrize("kind", ["rollex", "nginx"])
async def test_relay_does_not_ask_its_upstream_about_every_request(
    chain: VersionChain, kind: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    request_count, digest = 64, chain.artifacts[0].file.index_digest
    monkeypatch.setattr("rollex.gateway.weights.verify_token", verify := Mock(wraps=verify_token))
    with contextlib.closing(PortReservations()) as ports:
        port = ports.reserve_port()
        async with (
            open_swarm(chain, WeightServiceOptions()) as swarm,
            run_server(build_command(kind, port, swarm.url, tmp_path), port),
        ):
            url, token = f"http://{LOOPBACK}:{port}", swarm.service.create_token(1)
            assert await fetch_status(url, digest, token) == 200
            initial_count, started_at = verify.call_count, time.monotonic()
            for _ in range(request_count):
                assert await fetch_status(url, digest, token) == 200
            expiry_count = 1 + (time.monotonic() - started_at) // (ACCESS_LIFETIME_S / 2)
    assert initial_count > 0
    assert verify.call_count - initial_count <= expiry_count


@pytest.mark.parametrize("is_relayed", [False, True])
async def test_ban_ends_a_stream_in_progress(
    chain: VersionChain, is_relayed: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def send_first_bytes(_pacer, write, data, _priority) -> None:
        await write(data)
        if data != chain.blobs[digest]:  # The relay needs the index first.
            await asyncio.Event().wait()

    monkeypatch.setattr("rollex.weights.swarm.relay.ACCESS_LIFETIME_S", 0)
    monkeypatch.setattr("rollex.weights.swarm.server.STREAM_TIMEOUT_S", 10**4)
    monkeypatch.setattr("rollex.weights.swarm.pacing.Pacer.send_bytes", send_first_bytes)
    digest = chain.artifacts[0].file.index_digest
    index = await chain.source.fetch_index(digest)
    path = f"{PATH_PREFIX}/{digest.hex()}/chunks/0-{index.chunk_count}"
    async with open_swarm(chain, WeightServiceOptions()) as swarm, serve_relay(swarm.url) as url:
        headers = {"Authorization": f"Bearer {swarm.service.create_token(1)}"}
        url = url if is_relayed else swarm.url
        async with aiohttp.request("GET", url + path, headers=headers) as response:
            await response.content.readany()
            swarm.service.banned_worker_ids.add(1)
            with pytest.raises(aiohttp.ClientPayloadError):
                await asyncio.wait_for(response.read(), 20)


@pytest.mark.parametrize("kind", ["rollex", "nginx"])
async def test_relay_does_not_give_its_cached_answer_to_a_downstream_relay(
    chain: VersionChain, kind: str, tmp_path: Path
) -> None:
    digest = chain.artifacts[0].file.index_digest
    with contextlib.closing(PortReservations()) as ports:
        port = ports.reserve_port()
        upstream_url = f"http://{LOOPBACK}:{port}"
        async with (
            open_swarm(chain, WeightServiceOptions()) as swarm,
            run_server(build_command(kind, port, swarm.url, tmp_path), port),
        ):
            tokens = [swarm.service.create_token(worker_id) for worker_id in (0, 1)]
            for expected in ([200, 200], [200, 403]):
                async with serve_relay(upstream_url) as url:
                    assert [await fetch_status(url, digest, token) for token in tokens] == expected
                swarm.service.banned_worker_ids.add(1)


@pytest.mark.parametrize("has_cycle", [False, True])
async def test_refused_token_is_checked_a_bounded_number_of_times(
    chain: VersionChain, has_cycle: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    check_count, max_check_count, check_token = 0, 20, FailoverSource.check_token

    async def count_check(*arguments) -> bool:
        nonlocal check_count
        if (check_count := check_count + 1) >= max_check_count:
            raise RollexError(f"check_count has reached {max_check_count}")
        return await check_token(*arguments)

    monkeypatch.setattr(FailoverSource, "check_token", count_check)
    async with contextlib.AsyncExitStack() as stack:
        swarm = await stack.enter_async_context(open_swarm(chain, WeightServiceOptions()))
        port = stack.enter_context(contextlib.closing(PortReservations())).reserve_port()
        url = f"http://{LOOPBACK}:{port}"
        other_url = await stack.enter_async_context(serve_relay(swarm.url, *[url] * has_cycle))
        relay = RelayService(RelayOptions(upstream_urls=[swarm.url, other_url], cache_bytes=10**7))
        stack.push_async_callback(relay.aclose)
        app = web.Application()
        app.add_routes(relay.create_routes())
        await stack.enter_async_context(serve_http(app, LOOPBACK, port))
        swarm.service.banned_worker_ids.add(1)
        digest = chain.artifacts[0].file.index_digest
        # Only a refusal ends the streams that a banned worker has open.
        for _ in range(2):
            check_count = 0
            assert await fetch_status(url, digest, swarm.service.create_token(1)) == 403
        assert await fetch_status(url, digest, swarm.service.create_token(2)) == 200
    assert 0 < check_count < max_check_count


async def test_relay_refuses_a_banned_worker_once_its_last_answer_expires(
    chain: VersionChain, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("rollex.weights.swarm.relay.ACCESS_LIFETIME_S", 0.2)
    digest = chain.artifacts[0].file.index_digest
    async with open_swarm(chain, WeightServiceOptions()) as swarm, serve_relay(swarm.url) as url:
        token = swarm.service.create_token(1)
        assert await fetch_status(url, digest, token) == 200
        swarm.service.banned_worker_ids.add(1)
        await asyncio.sleep(0.3)
        assert await fetch_status(url, digest, token) == 403


async def test_admin_port_reports_metrics_and_whether_any_upstream_answers(
    chain: VersionChain, transport: HttpTransport, tmp_path: Path
) -> None:
    async def fetch_page(port: int, path: str) -> tuple[int, str]:
        async with aiohttp.request("GET", f"http://{LOOPBACK}:{port}{path}") as response:
            return response.status, await response.text()

    async with contextlib.AsyncExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservations()))
        port, admin_port, closed_port = (ports.reserve_port() for _ in range(3))
        async with open_swarm(chain, WeightServiceOptions()) as swarm:
            command = [
                *build_command("rollex", port, swarm.url, tmp_path),
                f"--upstream=http://{LOOPBACK}:{closed_port}",
                f"--admin-listen={LOOPBACK}:{admin_port}",
            ]
            await stack.enter_async_context(run_server(command, admin_port))
            source = HttpSource(transport, f"http://{LOOPBACK}:{port}", swarm.get_token)
            data = await fetch_file(source, chain.artifacts[0].file)
            _, metrics = await fetch_page(admin_port, "/metrics")
            assert f"rollex_weight_sent_bytes_total {len(data)}.0" in metrics
            assert (await fetch_page(admin_port, "/health"))[0] == 200
            assert (await fetch_page(port, "/metrics"))[0] == 404
        status, detail = await fetch_page(admin_port, "/health")
        assert status == 503
        assert swarm.url in detail


async def test_workers_outlast_a_dead_relay(chain: VersionChain) -> None:
    with contextlib.closing(PortReservations()) as ports:
        dead_relay = Relay(f"http://{LOOPBACK}:{ports.reserve_port()}", 1e12)
        async with open_swarm(chain, WeightServiceOptions(relays=(dead_relay,))) as swarm:
            worker = swarm.add_worker()
            await swarm.wait_for_newest()
            assert worker.grants[0].relay_url == dead_relay.url


async def test_chained_relays_forward_a_chunk_before_the_next_exists(
    chain: VersionChain, transport: HttpTransport
) -> None:
    digest = chain.artifacts[0].file.index_digest
    index = await chain.source.fetch_index(digest)
    chunks = [chain.blobs[index.get_digest(chunk_index)] for chunk_index in range(2)]
    is_first_received = asyncio.Event()

    async def send_index(request: web.Request) -> web.Response:
        return web.Response(body=encode_index(index))

    async def grant_access(request: web.Request) -> web.Response:
        return web.Response()

    async def send_chunks(request: web.Request) -> web.StreamResponse:
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(chunks[0])
        await is_first_received.wait()
        await response.write(chunks[1])
        return response

    path = f"{PATH_PREFIX}/{digest.hex()}"
    routes = [web.get(f"{path}/index", send_index), web.get(f"{path}/chunks/0-2", send_chunks)]
    routes.append(web.get(f"{path}/access", grant_access))
    async with (
        serve_routes(routes) as origin_url,
        serve_relay(origin_url) as inner_url,
        serve_relay(inner_url) as outer_url,
    ):
        received = []
        source = HttpSource(transport, outer_url, partial(create_token, bytes(32), 0))
        async for data in source.stream_chunks(digest, index, range(2), Priority.NEWEST):
            received.append(bytes(data))
            is_first_received.set()
    assert received == chunks


@pytest.mark.parametrize("body", [b"", bytes(10), bytes(200_000)], ids=len)
async def test_relay_passes_on_nothing_from_a_corrupt_upstream(
    chain: VersionChain, transport: HttpTransport, body: bytes
) -> None:
    stored_file = chain.artifacts[0].file

    async def send_wrong_bytes(request: web.Request) -> web.Response:
        if request.path.endswith("/access"):
            return web.Response()
        is_index = request.path.endswith("/index")
        return web.Response(body=chain.blobs[stored_file.index_digest] if is_index else body)

    async with (
        serve_routes([web.get("/{path:.*}", send_wrong_bytes)]) as corrupt_url,
        open_swarm(chain, WeightServiceOptions()) as swarm,
    ):
        async with serve_relay(corrupt_url) as url:
            with pytest.raises(RollexError) as failure:
                await fetch_file(HttpSource(transport, url, swarm.get_token), stored_file)
            assert not isinstance(failure.value, CorruptDataError)
        async with serve_relay(corrupt_url, swarm.url) as url:
            data = await fetch_file(HttpSource(transport, url, swarm.get_token), stored_file)
            assert data == chain.versions[0].buffer


async def test_invalid_requests_are_not_found_and_not_cacheable(chain: VersionChain) -> None:
    stored_file, _ = await store_file(chain.put_blobs, b"one chunk")
    digest, chunk_digest = stored_file.index_digest.hex(), list(chain.blobs)[-2].hex()
    paths = [
        f"{'0' * 64}/index",
        f"{chunk_digest}/index",
        f"{digest}/chunks/0-2",
        f"{digest}/chunks/1-0",
    ]
    service = WeightService(chain.get_blobs, WeightServiceOptions())
    headers = {"Authorization": f"Bearer {service.create_token(0)}"}
    async with (
        serve_routes(service.create_routes()) as url,
        aiohttp.ClientSession(headers=headers) as session,
    ):
        for path in paths:
            async with session.get(f"{url}{PATH_PREFIX}/{path}") as response:
                assert (response.status, response.headers["Cache-Control"]) == (404, "no-store")
