"""A cluster whose certificates come from the operator's CA, and name only their hosts."""

import ipaddress
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp.test_utils import make_mocked_request
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from rollex.admin.health import _list_certified_hosts, find_health_problem
from rollex.cluster.config.credentials import load_server_context
from rollex.cluster.config.schema import load_config
from rollex.cluster.monitoring import create_admin_app, is_authorized, load_admin_token
from rollex.cluster.provisioning.directories import create_local_cluster
from rollex.cluster.provisioning.rotation import prepare_root, rotate_credentials
from rollex.transport.http import serve_http
from rollex.worker.link import create_ssl_context
from tests.support.cluster import run_rollex
from tests.unit.cluster.test_rotation import build_invite

HOSTS = ["a", "b.example.org", "192.0.2.3"]
PEM = serialization.Encoding.PEM


def sign_certificate(name, issuer=None, host=None):
    """Return a certificate and its key. Without `host`, it is a CA's.

    If `name` is the host's, the certificate has no subject alternative name.
    """
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name.from_rfc4514_string(f"CN={name}")
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (subject, key)
    now, day = datetime.now(UTC), timedelta(days=1)
    builder = x509.CertificateBuilder(
        issuer_name, subject, key.public_key(), x509.random_serial_number(), now - day, now + day
    )
    extensions = [
        x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
    ]
    if host is None:
        builder = builder.add_extension(x509.BasicConstraints(True, None), critical=True)
        extensions.append(x509.KeyUsage(*[False] * 5, True, True, False, False))
    elif host[0].isdigit():
        extensions.append(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))]))
    elif name != host:
        extensions.append(x509.SubjectAlternativeName([x509.DNSName(host.replace("b.", "*."))]))
    for extension in extensions:
        builder = builder.add_extension(extension, critical=False)
    return builder.sign(issuer_key, hashes.SHA256()), key


def supply_chain(directory, is_root_first=True, uses_common_names=False):
    directory.mkdir()
    root = sign_certificate(f"{directory.name} root")
    issuer = sign_certificate(f"{directory.name} issuer", root)
    chain = [root, issuer] if is_root_first else [issuer, root]
    (directory / "ca-certificate.pem").write_bytes(b"".join(c.public_bytes(PEM) for c, _ in chain))
    for host in HOSTS:
        certificate, key = sign_certificate(host if uses_common_names else "host", issuer, host)
        (directory / f"{host}.pem").write_bytes(certificate.public_bytes(PEM))
        (directory / f"{host}.key").write_bytes(
            key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        )
    return directory


async def create_fleet(tmp_path, is_root_first=True, uses_common_names=False):
    flags = [f"--ledger={host}" for host in HOSTS]
    directory = supply_chain(tmp_path / "own", is_root_first, uses_common_names)
    flags += ["--gateway=a", f"--certificates={directory}"]
    await run_rollex("init", tmp_path / "fleet", *flags)
    return tmp_path / "fleet"


def serve_health(config, host="127.0.0.1"):
    async def check_health():
        pass

    return serve_http(create_admin_app(check_health), host, 0, load_server_context(config))


@pytest.mark.parametrize("is_root_first", [True, False])
async def test_invite_trusts_a_gateway_of_an_intermediate_authority(tmp_path, is_root_first):
    fleet = await create_fleet(tmp_path, is_root_first)

    async def check_invite(expected_name):
        context = create_ssl_context(build_invite(load_config(fleet)).ca_certificate)
        names = {each["subject"][0][0][1] for each in context.get_ca_certs()}
        assert names == {f"{expected_name} root", f"{expected_name} issuer"}
        async with (
            serve_health(load_config(fleet / "hosts/a")) as port,
            aiohttp.ClientSession() as http,
            http.get(f"https://127.0.0.1:{port}/health", ssl=context, server_hostname="a") as reply,
        ):
            assert reply.ok

    await check_invite("own")
    prepare_root(fleet / "rollex.toml", supply_chain(tmp_path / "next", is_root_first))
    rotate_credentials(fleet / "rollex.toml", tmp_path / "next")
    await check_invite("next")


def test_health_check_expects_the_common_name_if_no_alternative_name_is_a_host():
    names = x509.SubjectAlternativeName([x509.RFC822Name("operator@example.org")])
    certificate = Mock(
        subject=x509.Name.from_rfc4514_string("CN=gateway.example.org"),
        extensions=x509.Extensions([x509.Extension(names.oid, False, names)]),
    )
    assert _list_certified_hosts(certificate) == ["gateway.example.org"]


@pytest.mark.parametrize("uses_common_names", [False, True])
async def test_health_check_on_loopback_expects_the_name_of_its_own_host(
    tmp_path, uses_common_names
):
    fleet = await create_fleet(tmp_path, uses_common_names=uses_common_names)
    configs = [load_config(fleet / "hosts" / host) for host in HOSTS]
    for config, other_config in zip(configs, configs[1:] + configs[:1], strict=True):
        async with serve_health(config) as port:
            assert await find_health_problem(config, "127.0.0.1", port) is None
            assert "not valid for" in await find_health_problem(other_config, "127.0.0.1", port)


@pytest.mark.parametrize(
    ("listen_host", "address"), [("0.0.0.0", "127.0.0.1"), ("127.0.0.2", "127.0.0.2")]
)
async def test_health_check_without_a_host_asks_the_address_of_listen_host(
    tmp_path, listen_host, address
):
    fleet = await create_fleet(tmp_path)
    config = load_config(fleet / "hosts" / HOSTS[0], {"listen_host": listen_host})
    async with serve_health(config, address) as port:
        assert await find_health_problem(config, None, port) is None


def test_admin_token_works_as_it_is_written(tmp_path):
    config, digits = create_local_cluster(tmp_path), "AB" * 32
    (config.credentials_directory / "admin-token").write_text(f"{digits}\n")
    for token, is_valid in [(digits, True), (digits.lower(), True), ("AC" * 32, False)]:
        request = make_mocked_request("GET", "/", {"Authorization": f"Bearer {token}"})
        assert is_authorized(request, load_admin_token(config)) == is_valid
