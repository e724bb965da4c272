import contextlib
import itertools
import shutil
import ssl
import stat

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from rollex.cluster import monitoring
from rollex.cluster.config.credentials import (
    load_public_context,
    load_security,
)
from rollex.cluster.config.schema import load_config
from rollex.cluster.config.writer import update_config_file
from rollex.cluster.invites import InviteEncoder
from rollex.cluster.provisioning.certificates import generate_authority, issue_certificate
from rollex.cluster.provisioning.directories import (
    Topology,
    add_cell,
    create_distributed_cluster,
    create_local_cluster,
    replace_ledger_host,
    write_host_directory,
)
from rollex.cluster.unconfirmed_settings import compute_settings_digest
from rollex.protocol.errors import ConfigError
from rollex.protocol.invites import decode_invite
from rollex.protocol.roles import Role
from tests.support.cluster import run_rollex

HOSTS = {Role.LEDGER: ["a", "b", "10.0.0.3"], Role.GATEWAY: ["front"], Role.LEARNER: ["trainer"]}
COMMON_FILES = {"cluster-id", "admin-token", "ca-certificate.pem"}
HOST_FILES = COMMON_FILES | {"certificate.pem", "key.pem"}
LEDGER_FILES = {"cluster-secret", "manifest-key.json"}
OPERATOR_FILES = {"signing-key", "invite-key", "ca-key.pem"}


def list_credentials(directory):
    return {path.name for path in (directory / "credentials").iterdir()}


def test_each_host_gets_only_the_credentials_of_its_roles(tmp_path):
    create_distributed_cluster(tmp_path, Topology(HOSTS), {})
    assert list_credentials(tmp_path) == COMMON_FILES | LEDGER_FILES | OPERATOR_FILES
    assert list_credentials(tmp_path / "hosts/front") == HOST_FILES | {"gateway-secret"}
    assert list_credentials(tmp_path / "hosts/a") == HOST_FILES | LEDGER_FILES
    assert list_credentials(tmp_path / "hosts/trainer") == HOST_FILES | {"learner-secret"}
    modes = {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob("**/credentials/*")}
    assert modes == {0o600}
    assert len({path.read_bytes() for path in tmp_path.glob("hosts/*/credentials/key.pem")}) == 5


def test_a_host_directory_works_wherever_it_is_copied(tmp_path):
    create_distributed_cluster(tmp_path / "fleet", Topology(HOSTS), {"run.max_lag": 2})
    shutil.move(tmp_path / "fleet/hosts/b", tmp_path / "etc")
    shutil.rmtree(tmp_path / "fleet")
    config = load_config(tmp_path / "etc")
    assert (config.tls, config.ledger.node_index, config.run.max_lag) == (True, 1, 2)
    assert load_security(config, is_server=True).server_context is not None


def test_an_existing_cluster_is_never_overwritten(tmp_path):
    create_local_cluster(tmp_path)
    secret = (tmp_path / "credentials/cluster-secret").read_bytes()
    (tmp_path / "rollex.toml").unlink()
    with pytest.raises(ConfigError, match="credentials exists"):
        create_local_cluster(tmp_path)
    assert (tmp_path / "credentials/cluster-secret").read_bytes() == secret


@pytest.mark.parametrize(
    ("hosts", "message"),
    [
        ({Role.LEDGER: ["a", "b"]}, "3 different hosts"),
        ({Role.LEDGER: ["a", "b", "b"]}, "3 different hosts"),
        ({Role.GATEWAY: []}, "--gateway"),
        ({Role.GATEWAY: ["front:443"]}, "without a port"),
        ({Role.LEARNER: ["../x"]}, "not a DNS name"),
    ],
)
def test_impossible_topologies_are_refused(hosts, message):
    with pytest.raises(ConfigError, match=message):
        Topology(HOSTS | hosts)


def test_supplied_certificates_are_used_and_checked_first(tmp_path):
    supplied, topology = tmp_path / "supplied", Topology(HOSTS)
    generate_authority(supplied)
    with pytest.raises(ConfigError, match=r"a\.pem"):
        create_distributed_cluster(tmp_path / "fleet", topology, {}, supplied)
    for host in topology.get_roles_by_host():
        issue_certificate(supplied, supplied, [host])
        (supplied / "certificate.pem").rename(supplied / f"{host}.pem")
        (supplied / "key.pem").rename(supplied / f"{host}.key")
    create_distributed_cluster(tmp_path / "fleet", topology, {}, supplied)
    installed = tmp_path / "fleet/hosts/front/credentials"
    assert (installed / "certificate.pem").read_bytes() == (supplied / "front.pem").read_bytes()
    assert "ca-key.pem" not in list_credentials(tmp_path / "fleet")


def test_invites_carry_the_ca_unless_the_gateway_has_a_public_certificate(tmp_path):
    config = create_distributed_cluster(tmp_path, Topology(HOSTS), {})
    invite = decode_invite(InviteEncoder(config).encode_token(b"token"))
    assert invite.gateway_urls == ["https://front:7443"]
    assert invite.ca_certificate
    config = load_config(tmp_path, {"gateway.certificate_file": "c", "gateway.key_file": "k"})
    assert decode_invite(InviteEncoder(config).encode_token(b"token")).ca_certificate is None


def test_replacing_a_node_updates_every_configuration(tmp_path):
    create_distributed_cluster(tmp_path, Topology(HOSTS), {})
    with pytest.raises(ConfigError, match="listed twice"):
        replace_ledger_host(tmp_path / "rollex.toml", 1, "a", None)
    directory = replace_ledger_host(tmp_path / "rollex.toml", 1, "new", None)
    assert load_config(directory).ledger.node_index == 1
    assert load_config(tmp_path / "hosts/a").ledger.node_index == 0
    for path in tmp_path.glob("**/rollex.toml"):
        assert load_config(path).ledger.store_addresses == ["a:7401", "new:7401", "10.0.0.3:7401"]


def list_cell_flags(name):
    ledger_flags = [f"--ledger={name}{index}" for index in range(3)]
    return [*ledger_flags, f"--gateway={name}-front", f"--verifier={name}0"]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


async def test_every_provisioning_command_keeps_each_host_in_its_cell(tmp_path):
    async def run_command(*arguments, exit_code=0):
        return await run_rollex(*arguments, "--config", tmp_path, exit_code=exit_code)

    flags = [*list_cell_flags("a"), *list_cell_flags("b"), "--learner=b-front"]
    await run_rollex("init", tmp_path, "--cells=2", *flags)
    await run_command("cell", "add", *list_cell_flags("c"), "--gateway-url=https://c.example")
    await run_command("ledger", "replace", "2", "new", "--cell=1")
    await run_command("host", "add", "extra", "--gateway", "--cell=2")
    await run_command("host", "add", "extra", "--verifier")
    await run_command("credentials", "rotate")

    configs = {path.name: load_config(path) for path in (tmp_path / "hosts").iterdir()}
    positions = {host: (c.cell_index, c.ledger.node_index) for host, c in configs.items()}
    expected = {"a1": (0, 1), "new": (1, 2), "c0": (2, 0), "b-front": (1, None), "extra": (2, None)}
    assert positions.items() >= expected.items()
    cells = load_config(tmp_path).list_cells()
    assert cells[1].store_addresses == ["b0:7401", "b1:7401", "new:7401"]
    assert all(config.list_cells() == cells for config in configs.values())
    secret = (tmp_path / "credentials/cluster-secret").read_bytes()
    assert (tmp_path / "hosts/c1/credentials/cluster-secret").read_bytes() == secret
    certificate = (tmp_path / "hosts/extra/credentials/certificate.pem").read_text()
    assert b"c.example" in ssl.PEM_cert_to_DER_cert(certificate)

    files = read_files(tmp_path)
    for arguments, message in [
        (["host", "add", "a-front", "--verifier", "--cell=1"], "use the same ports"),
        (["ledger", "replace", "0", "c0", "--cell=0"], "listed twice"),
        (["ledger", "replace", "0", "other"], "--cell"),
        (["host", "add", "other", "--cell=3"], "the last cell is 2"),
    ]:
        assert message in (await run_command(*arguments, exit_code=2)).stderr
    assert read_files(tmp_path) == files


@pytest.mark.parametrize(
    ("ledger_hosts", "gateways", "message"),
    [
        ("abcdef", "g", "a multiple of 2"),
        ("abcd", "gh", "3 for each of 2"),
        ("abcdde", "gh", "same node index"),
        ("abcbca", "gh", "same node index"),
    ],
)
def test_hosts_that_do_not_divide_into_cells_are_refused(ledger_hosts, gateways, message):
    with pytest.raises(ConfigError, match=message):
        Topology({Role.LEDGER: list(ledger_hosts), Role.GATEWAY: list(gateways)}, cell_count=2)


def test_a_damaged_secret_is_named(tmp_path):
    config = create_local_cluster(tmp_path)
    (tmp_path / "credentials/cluster-secret").write_text("abc\n")
    with pytest.raises(ConfigError, match="cluster-secret is not 64 hexadecimal digits"):
        load_security(config)


def perform_handshake(config, client_group):
    ca_file = config.credentials_directory / "ca-certificate.pem"
    client_context = ssl.create_default_context(cafile=ca_file)
    client_context.set_ecdh_curve(client_group)
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname="localhost")
    server = load_public_context(config).wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    client.do_handshake()


def test_gateway_offers_only_its_key_exchange_group(tmp_path):
    overrides = {"tls": True, "gateway.key_exchange_group": "prime256v1"}
    config = create_local_cluster(tmp_path, overrides)
    perform_handshake(config, "prime256v1")
    with pytest.raises(ssl.SSLError):
        perform_handshake(config, "secp384r1")


def test_edits_of_a_host_file_survive_every_provisioning_command(tmp_path):
    create_distributed_cluster(tmp_path, Topology(HOSTS), {})
    path, host_path = tmp_path / "rollex.toml", tmp_path / "hosts/a/rollex.toml"
    update_config_file(host_path, {"run.max_lag": 1})
    update_config_file(path, {"gateway.urls": ["https://a:7443"]})
    write_host_directory(path, "a", [Role.LEARNER, Role.GATEWAY], None)
    replace_ledger_host(path, 0, "a", None)
    replace_ledger_host(path, 1, "new", None)
    config = load_config(host_path)
    assert (config.run.max_lag, config.ledger.node_index) == (1, 0)
    assert config.list_cells() == load_config(path).list_cells()


def test_edited_gateway_urls_of_a_host_survive_every_provisioning_command(tmp_path):
    create_distributed_cluster(tmp_path, Topology(HOSTS), {})
    path, urls = tmp_path / "rollex.toml", ["https://front:7443", "https://public.example"]
    update_config_file(tmp_path / "hosts/front/rollex.toml", {"gateway.urls": urls})
    add_cell(path, Topology({Role.LEDGER: ["d", "e", "f"], Role.GATEWAY: ["g"]}), [], None)
    edited_cell = replace(load_config(path).list_cells()[1], gateway_urls=["https://g.example"])
    update_config_file(tmp_path / "hosts/d/rollex.toml", {"cells": [edited_cell]})
    replace_ledger_host(path, 0, "d", None, cell_index=1)
    replace_ledger_host(path, 1, "new", None, cell_index=1)
    replace_ledger_host(path, 1, "other", None)
    write_host_directory(path, "front", [Role.GATEWAY, Role.DASHBOARD], None)
    first, second = load_config(path).list_cells()
    expected_by_host = {
        "front": [replace(first, gateway_urls=urls), second],
        "d": [first, replace(second, gateway_urls=edited_cell.gateway_urls)],
        "trainer": [first, second],
    }
    for host, expected in expected_by_host.items():
        assert load_config(tmp_path / "hosts" / host).list_cells() == expected


@pytest.mark.parametrize(
    ("host", "roles"), [("new", [Role.LEARNER]), ("new", []), ("front", [Role.LEARNER])]
)
def test_a_new_learner_host_gets_the_settings_of_the_existing_one(tmp_path, host, roles):
    create_distributed_cluster(tmp_path, Topology(HOSTS), {"run.retention.payload_limit_mb": 1})
    values = {
        "run.max_lag": 1,
        "run.retention": {"payload_age_hours": 900},
        "run.environment": {"name": "mix", "options": {"sets": [{"a.b": 1}]}},
        "learner.learning_rate": 0.01,
    }
    expected = update_config_file(tmp_path / "hosts/trainer/rollex.toml", values)
    config = load_config(write_host_directory(tmp_path / "rollex.toml", host, roles, None))
    assert (config.run, config.learner) == (expected.run, expected.learner)


def test_learner_hosts_without_a_predecessor_are_marked_as_unconfirmed(tmp_path):
    create_distributed_cluster(tmp_path, Topology(HOSTS), {})
    assert load_config(tmp_path / "hosts/trainer").unconfirmed_run_digest is None
    shutil.rmtree(tmp_path / "hosts/trainer")
    for host in ("second", "third"):
        config = load_config(write_host_directory(tmp_path / "rollex.toml", host, [], None))
        assert config.unconfirmed_run_digest == compute_settings_digest(config.run)


def test_a_new_learner_host_is_refused_if_the_settings_are_ambiguous(tmp_path):
    create_distributed_cluster(tmp_path, Topology(HOSTS), {})
    path = tmp_path / "rollex.toml"
    update_config_file(tmp_path / "hosts/trainer/rollex.toml", {"run.max_lag": 1})
    update_config_file(tmp_path / "hosts/front/rollex.toml", {"run.max_lag": 2})
    with pytest.raises(ConfigError, match=r"front.* differs from .*trainer.* in run\.max_lag"):
        write_host_directory(path, "front", [Role.LEARNER], None)
    assert "learner-secret" not in list_credentials(tmp_path / "hosts/front")

    write_host_directory(path, "second", [Role.LEARNER], None)
    update_config_file(tmp_path / "hosts/second/rollex.toml", {"run.max_lag": 3})
    with pytest.raises(ConfigError, match=r"second.* and .*trainer.* differ in run\.max_lag"):
        write_host_directory(path, "third", [Role.LEARNER], None)
    assert not (tmp_path / "hosts/third").exists()
    write_host_directory(path, "third", [Role.VERIFIER], None)
    assert load_config(write_host_directory(path, "second", [Role.LEARNER], None)).run.max_lag == 3


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("a.example", "A.Example."),
        ("fd00::1", "FD00:0:0:0:0:0:0:1"),
        ("10.0.0.1", "::ffff:10.0.0.1"),
        ("10.0.0.8", "0xa.010"),
        ("localhost", "127.0.0.1"),
        ("::1", "127.0.0.1"),
    ],
)
def test_two_spellings_of_a_host_are_not_two_machines(tmp_path, first, second):
    for role in (Role.LEDGER, Role.VERIFIER):
        with pytest.raises(ConfigError, match="one host is listed twice"):
            Topology(HOSTS | {role: [first, "b", second]})
    hosts = HOSTS | {Role.LEDGER: [first, "b", "c"], Role.VERIFIER: [first]}
    create_distributed_cluster(tmp_path, Topology(hosts), {})
    with pytest.raises(ConfigError, match="one host is listed twice"):
        replace_ledger_host(tmp_path / "rollex.toml", 2, second, None)
    with pytest.raises(ConfigError, match="one host is listed twice"):
        write_host_directory(tmp_path / "rollex.toml", second, [Role.VERIFIER], None)
    replace_ledger_host(tmp_path / "rollex.toml", 0, second, None)


def test_two_ports_of_a_host_are_not_two_machines(tmp_path):
    addresses = {"ledger.replica_addresses": ["a:7400", "b:7500", "c:7600"]}
    addresses["ledger.store_addresses"] = ["a:7401", "b:7501", "c:7601"]
    create_distributed_cluster(tmp_path / "first", Topology(HOSTS), addresses)
    with pytest.raises(ConfigError, match="one host is listed twice"):
        replace_ledger_host(tmp_path / "first/rollex.toml", 2, "a", None)
    addresses["ledger.replica_addresses"][2] = "a:7600"
    with pytest.raises(ConfigError, match="one host is listed twice"):
        create_distributed_cluster(tmp_path / "second", Topology(HOSTS), addresses)


def test_token_of_a_gateway_opens_admin_ports_but_not_the_dashboard(tmp_path):
    def create_request(token):
        return make_mocked_request("GET", "/", {"Authorization": f"Bearer {token}"})

    operator = create_distributed_cluster(tmp_path, Topology(HOSTS | {Role.DASHBOARD: ["d"]}), {})
    configs = [operator, *(load_config(tmp_path / "hosts" / host) for host in ("d", "a", "front"))]
    *_, gateway_token = tokens = list(map(monitoring.load_admin_token, configs))
    assert [monitoring.is_authorized(create_request(t), tokens[1]) for t in tokens] == [1, 1, 1, 0]
    assert set(map(monitoring.load_monitoring_token, configs)) == {gateway_token}
    for own, presented in itertools.product(tokens, [*tokens, "00" * 32, "x", ""]):
        is_accepted = monitoring.is_monitoring_authorized(create_request(presented), own)
        assert is_accepted == (presented in tokens)


def test_relay_without_tls_must_be_allowed(tmp_path):
    relay = {"url": "http://relay.example:7490", "egress_mbit_s": 1}
    with pytest.raises(ConfigError, match="in clear"):
        create_local_cluster(tmp_path, {"gateway.relays": [relay]})
    create_local_cluster(tmp_path, {"gateway.relays": [relay | {"allow_plain_http": True}]})
