"""Need 9: outbound HTTPS suffices, proxies are honoured, and errors name the failing layer."""

import asyncio
import contextlib
import os
import socket
import ssl
import traceback

import msgspec
import pytest

from rollex.cluster.config.credentials import Credential
from rollex.cluster.provisioning.certificates import generate_authority, issue_certificate
from rollex.protocol.errors import UnavailableError
from rollex.protocol.invites import encode_invite
from rollex.protocol.run import PluginSpec
from rollex.protocol.swarm import Priority
from rollex.transport.proxies import find_proxy
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker.doctor import diagnose_worker
from rollex.worker.link import WebSocketLink, create_ssl_context
from tests.support.volunteers import open_memory_cluster
from tests.support.waiting import wait_until
from tests.support.weights import LOOPBACK


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


def create_authority(directory):
    directory.mkdir()
    generate_authority(directory)
    return ssl.PEM_cert_to_DER_cert((directory / Credential.CA_CERTIFICATE).read_text())


@pytest.fixture
async def cluster(tmp_path):
    directory = tmp_path / "credentials"
    ca_certificate = create_authority(directory)
    issue_certificate(directory, directory, [])
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(directory / Credential.CERTIFICATE, directory / Credential.KEY)
    async with open_memory_cluster(ssl_context=context, ca_certificate=ca_certificate) as opened:
        yield opened


class Proxy:
    """Tunnels CONNECT requests to one loopback port."""

    def __init__(self, gateway_port):
        self._gateway_port = gateway_port
        self.requests = []
        self.status = 200

    async def handle_connection(self, reader, writer):
        self.requests.append((await reader.readuntil(b"\r\n\r\n")).decode())
        writer.write(f"HTTP/1.1 {self.status} Status\r\n\r\n".encode())
        if self.status != 200:
            writer.close()
            return
        gateway_reader, gateway_writer = await asyncio.open_connection(LOOPBACK, self._gateway_port)
        await asyncio.gather(copy_bytes(reader, gateway_writer), copy_bytes(gateway_reader, writer))


async def copy_bytes(reader, writer):
    with contextlib.suppress(ConnectionError), contextlib.closing(writer):
        while data := await reader.read(65536):
            writer.write(data)


@pytest.fixture
async def proxy(cluster, monkeypatch):
    proxy = Proxy(int(cluster.urls[0].rpartition(":")[2]))
    proxy.server = await asyncio.start_server(proxy.handle_connection, LOOPBACK)
    port = proxy.server.sockets[0].getsockname()[1]
    monkeypatch.setenv("HTTPS_PROXY", f"http://user:secret@{LOOPBACK}:{port}")
    yield proxy
    proxy.server.close()


async def submit_sample_over_tls(cluster):
    context = create_ssl_context(cluster.invite.ca_certificate)
    volunteer = cluster.add_volunteer(
        link=WebSocketLink(context), transport=HttpTransport(ssl=context)
    )
    await volunteer.submit_samples()


async def list_failures(directory, invite):
    findings = [path async for path in diagnose_worker(directory, encode_invite(invite))]
    assert not any("secret" in finding.detail for finding in findings)
    return [f"{finding.check}: {finding.detail}" for finding in findings if not finding.is_ok]


async def test_session_and_weights_go_through_the_proxy(cluster, proxy, tmp_path):
    await submit_sample_over_tls(cluster)
    assert len(proxy.requests) >= 2
    assert all(request.startswith("CONNECT") for request in proxy.requests)
    assert all("Proxy-Authorization: Basic" in request for request in proxy.requests)
    assert await list_failures(tmp_path, cluster.invite) == []


async def test_no_proxy_is_honoured(cluster, proxy, monkeypatch):
    monkeypatch.setenv("NO_PROXY", LOOPBACK)
    await submit_sample_over_tls(cluster)
    assert not proxy.requests


@pytest.mark.parametrize("no_proxy", ["::1", "[::1]"])
def test_no_proxy_may_name_an_ipv6_address(no_proxy, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert find_proxy("https://[::1]:7443") is None
    assert find_proxy("https://[::2]:7443") is not None


async def test_all_proxy_is_used(cluster, proxy, monkeypatch):
    monkeypatch.setenv("ALL_PROXY", os.environ["HTTPS_PROXY"])
    monkeypatch.delenv("HTTPS_PROXY")
    await submit_sample_over_tls(cluster)
    assert len(proxy.requests) >= 2


@pytest.mark.parametrize("variable", ["ALL_PROXY", "HTTPS_PROXY", "SOCKS_PROXY"])
async def test_socks_proxy_is_never_bypassed(cluster, variable, tmp_path, monkeypatch):
    monkeypatch.setenv(variable, f"socks5h://user:secret@{LOOPBACK}:1")
    [failure] = await list_failures(tmp_path, cluster.invite)
    assert f"{variable} or the system's settings name a SOCKS proxy" in failure
    transport = HttpTransport()
    # It also turns off the exchange with peers.
    assert transport.has_proxy
    with pytest.raises(UnavailableError, match="SOCKS"):
        await anext(transport.stream_body(cluster.urls[0], "", next(iter(Priority))))
    await transport.close()
    monkeypatch.setenv("NO_PROXY", LOOPBACK)
    assert await list_failures(tmp_path, cluster.invite) == []


async def test_plain_http_relay_is_reached_through_the_https_proxy(cluster, proxy):
    proxy.status, direct_writers = 502, []
    relay = await asyncio.start_server(lambda _, writer: direct_writers.append(writer), LOOPBACK)
    url, transport = f"http://{LOOPBACK}:{relay.sockets[0].getsockname()[1]}/a", HttpTransport()
    download = asyncio.ensure_future(anext(transport.stream_body(url, "", next(iter(Priority)))))
    await wait_until(lambda: direct_writers or proxy.requests)
    relay.close()
    assert not direct_writers
    with pytest.raises(UnavailableError, match="502"):
        await download
    assert proxy.requests[0].startswith(f"GET {url} ")
    await transport.close()


async def test_doctor_says_why_a_proxy_does_not_apply(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("HTTP_PROXY", f"http://{LOOPBACK}:1")
    details = [each.detail async for each in diagnose_worker(tmp_path, cluster.invite_text)]
    assert any("directly, since neither HTTPS_PROXY nor ALL_PROXY" in each for each in details)


async def test_doctor_names_the_proxy(cluster, proxy, tmp_path):
    proxy.status = 407
    [failure] = await list_failures(tmp_path, cluster.invite)
    assert "proxy: it refused the tunnel with HTTP 407" in failure
    proxy.server.close()
    [failure] = await list_failures(tmp_path, cluster.invite)
    assert "proxy: cannot reach" in failure


async def test_doctor_names_dns(cluster, tmp_path, monkeypatch):
    def fail_lookup(*arguments, **options):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr(socket, "getaddrinfo", fail_lookup)
    urls = [cluster.urls[0].replace(LOOPBACK, "localhost")]
    [failure] = await list_failures(
        tmp_path, msgspec.structs.replace(cluster.invite, gateway_urls=urls)
    )
    assert "DNS: cannot resolve localhost" in failure


async def test_doctor_names_tls_the_operator_and_tcp(cluster, tmp_path):
    other_authority = create_authority(tmp_path / "other")
    for changes, expected in [
        ({"ca_certificate": other_authority}, "TLS: the certificate"),
        ({"ca_certificate": b"damaged"}, "invite: "),
        ({"operator_key": bytes(32)}, "another operator"),
    ]:
        [failure] = await list_failures(
            tmp_path, msgspec.structs.replace(cluster.invite, **changes)
        )
        assert expected in failure
    await cluster.stop_gateway(cluster.urls[0])
    [failure] = await list_failures(tmp_path, cluster.invite)
    assert "TCP: cannot reach" in failure


async def test_doctor_names_the_protocol_version(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("rollex.worker.link.SESSION_PATH", "/v999/session")
    [failure] = await list_failures(tmp_path, cluster.invite)
    assert "version: the gateway refuses protocol" in failure


async def test_doctor_names_determinism(cluster, tmp_path):
    [url] = cluster.urls
    await cluster.stop_gateway(url)
    run = cluster.state.run
    other_policy = PluginSpec("synthetic", {"median_tokens": 51})
    description = msgspec.structs.replace(run.description, policy=other_policy)
    cluster.ledger.exchange.state.root.run = msgspec.structs.replace(run, description=description)
    await cluster.start_gateway(url)
    [failure] = await list_failures(tmp_path, cluster.invite)
    assert failure.startswith("determinism: ")
    assert not cluster.state.workers


@pytest.mark.parametrize("proxy_url", [None, "http://user:secret/@proxy", "ftp://user:secret@"])
async def test_failed_download_does_not_disclose_the_proxy_password(
    cluster, proxy, proxy_url, monkeypatch
):
    proxy.status = 407
    if proxy_url:
        monkeypatch.setenv("HTTPS_PROXY", proxy_url)
    transport = HttpTransport()
    with pytest.raises(UnavailableError, match="proxy") as raised:
        await anext(transport.stream_body(cluster.urls[0], "", next(iter(Priority))))
    await transport.close()
    assert "secret" not in "".join(traceback.format_exception(raised.value))
