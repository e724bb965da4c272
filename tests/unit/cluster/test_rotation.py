import asyncio
import contextlib
import shutil
import ssl
import time
from functools import partial

import pytest
from aiohttp import web
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from msgspec.structs import replace
from nacl.signing import SigningKey

from rollex.cluster.config import reloading
from rollex.cluster.config.credentials import (
    Credential,
    create_signer_loader,
    load_certificate,
    load_secret,
    load_security,
    read_secrets,
)
from rollex.cluster.config.schema import load_config
from rollex.cluster.config.writer import update_config_file
from rollex.cluster.invites import InviteEncoder
from rollex.cluster.provisioning import certificates
from rollex.cluster.provisioning.directories import create_local_cluster, replace_ledger_host
from rollex.cluster.provisioning.rotation import (
    prepare_root,
    retire_credentials,
    rotate_credentials,
)
from rollex.protocol.errors import ConfigError, RefusedError
from rollex.protocol.invites import decode_invite
from rollex.protocol.roles import Role
from rollex.protocol.run import PluginSpec
from rollex.protocol.signing import Delegation, Signer, TrustRoot
from rollex.transport.http import serve_http
from rollex.transport.security import MAX_SECRET_COUNT
from rollex.worker.directory import DirectoryDisk
from rollex.worker.disk import MemoryDisk
from rollex.worker.trust import OperatorTrust
from tests.support.cluster import run_rollex
from tests.support.known_issues import mark_known_issue

DOCUMENT = PluginSpec("any document")
INIT_FLAGS = ["--ledger=a", "--ledger=b", "--ledger=c", "--gateway=a"]


def build_invite(config):
    return decode_invite(InviteEncoder(config).encode_token(b""))


def open_as_worker(directory, invite, signer):
    trust = OperatorTrust(invite, DirectoryDisk(directory))
    return trust.open_document(signer.sign_document(DOCUMENT), PluginSpec)


def replace_root(directory):
    """Return the signers after the rotation and after the retirement."""
    path = directory / "rollex.toml"
    prepare_root(path, None)
    rotate_credentials(path, None)
    rotated = create_signer_loader(load_config(path))()
    retire_credentials(path)
    return rotated, create_signer_loader(load_config(path))()


def test_workers_accept_a_rotation_from_a_copy_that_predates_two_others(tmp_path):
    def rotate_and_retire(directory):
        # The generation has a resolution of 1 ms.
        time.sleep(0.002)
        rotate_credentials(directory / "rollex.toml", None)
        retire_credentials(directory / "rollex.toml")
        return create_signer_loader(load_config(directory / "rollex.toml"))()

    invite = build_invite(create_local_cluster(tmp_path / "own"))
    shutil.copytree(tmp_path / "own", tmp_path / "copy")
    for name in ("own", "own", "copy"):
        signer = rotate_and_retire(tmp_path / name)
        assert open_as_worker(tmp_path / "worker", invite, signer) == DOCUMENT


@mark_known_issue("`retire` cannot check a host whose processes are stopped")
async def test_retire_locks_out_no_host_that_missed_the_rotation(tmp_path):
    await run_rollex("init", fleet := tmp_path / "fleet", *INIT_FLAGS)
    installed = shutil.copytree(fleet / "hosts/b", tmp_path / "b")
    rotate_credentials(fleet / "rollex.toml", None)
    with contextlib.suppress(ConfigError):
        retire_credentials(fleet / "rollex.toml")
    old_secrets, new_secrets = (
        read_secrets(path / "credentials", Credential.CLUSTER_SECRET)
        for path in (installed, fleet / "hosts/a")
    )
    assert set(old_secrets) & set(new_secrets)


async def test_prepared_root_makes_earlier_invites_trust_a_public_certificate(tmp_path):
    await run_rollex("init", fleet := tmp_path / "fleet", *INIT_FLAGS)
    path = fleet / "rollex.toml"
    trust = OperatorTrust(build_invite(load_config(path)), MemoryDisk())
    update_config_file(path, {"gateway.certificate_file": "c", "gateway.key_file": "k"})
    # None stands for the system's authorities.
    assert None not in trust.list_authorities()
    prepare_root(path, None)
    signer = create_signer_loader(load_config(fleet / "hosts/a"))()
    assert trust.open_document(signer.sign_document(DOCUMENT), PluginSpec) == DOCUMENT
    assert None in trust.list_authorities()


def test_a_copy_of_a_replaced_signing_key_works_only_on_workers_that_missed_that(tmp_path):
    config = create_local_cluster(tmp_path / "own")
    invite, old = build_invite(config), create_signer_loader(config)()
    old_key = SigningKey(load_secret(config, Credential.SIGNING_KEY))
    _, forked = replace_root(shutil.copytree(tmp_path / "own", tmp_path / "copy"))
    rotated, retired = replace_root(tmp_path / "own")

    restart_and_open = partial(open_as_worker, tmp_path / "online", invite)
    for signer in (rotated, old):
        assert restart_and_open(signer) == DOCUMENT
    with pytest.raises(RefusedError):
        restart_and_open(forked)
    assert restart_and_open(retired) == DOCUMENT
    for signer in (old, forked, Signer(old_key)):
        with pytest.raises(RefusedError):
            restart_and_open(signer)

    assert open_as_worker(tmp_path / "misled", invite, forked) == DOCUMENT
    with pytest.raises(RefusedError):
        open_as_worker(tmp_path / "misled", invite, retired)
    assert open_as_worker(tmp_path / "misled", build_invite(config), retired) == DOCUMENT


async def test_clients_refuse_a_certificate_once_they_know_that_its_authority_is_retired(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(reloading, "CHECK_INTERVAL_S", 0)
    config = create_local_cluster(tmp_path, {"tls": True, "gateway.urls": ["https://localhost"]})
    trust = OperatorTrust(build_invite(config), MemoryDisk())
    client_contexts = [trust.create_ssl_context(), load_security(config).client_context]
    paths = [config.credentials_directory / name for name in ("certificate.pem", "key.pem")]

    async def connect_client(client_context, server_context):
        async with serve_http(web.Application(), "127.0.0.1", 0, server_context) as port:
            _, writer = await asyncio.open_connection("127.0.0.1", port, ssl=client_context)
            writer.transport.abort()

    old_context = load_certificate(*paths)
    for context in client_contexts:
        await connect_client(context, old_context)
    replace_root(tmp_path)
    _, retired = replace_root(tmp_path)
    trust.open_document(retired.sign_document(DOCUMENT), PluginSpec)
    for context in client_contexts:
        await connect_client(context, load_certificate(*paths))
        with pytest.raises(ssl.SSLCertVerificationError):
            await connect_client(context, old_context)


def test_a_worker_refuses_a_manifest_key_once_it_has_seen_its_retirement(tmp_path):
    config = create_local_cluster(tmp_path)
    restart_and_open = partial(open_as_worker, tmp_path / "worker", build_invite(config))
    old = create_signer_loader(config)()
    rotate_credentials(tmp_path / "rollex.toml", None)
    rotated = create_signer_loader(config)()
    retire_credentials(tmp_path / "rollex.toml")
    for signer in (rotated, old, create_signer_loader(config)(), rotated):
        assert restart_and_open(signer) == DOCUMENT
    with pytest.raises(RefusedError, match="retired"):
        restart_and_open(old)
    own_delegation = old.sign_document(Delegation(bytes(old.key.verify_key), 2**62, 0))
    with pytest.raises(RefusedError, match="Delegation is invalid"):
        restart_and_open(Signer(old.key, own_delegation))


def test_a_manifest_key_cannot_name_a_successor_of_the_operator_key(tmp_path):
    config = create_local_cluster(tmp_path)
    restart_and_open = partial(open_as_worker, tmp_path / "worker", build_invite(config))
    retired = create_signer_loader(config)()
    rotate_credentials(tmp_path / "rollex.toml", None)
    retire_credentials(tmp_path / "rollex.toml")
    current = create_signer_loader(config)()
    assert restart_and_open(current) == DOCUMENT

    key = SigningKey.generate()
    succession = retired.sign_document(TrustRoot(bytes(key.verify_key), None))
    delegation = Signer(key).sign_document(Delegation(bytes(key.verify_key), 1, 1))
    with pytest.raises(RefusedError):
        restart_and_open(Signer(key, replace(delegation, successions=(succession,))))
    assert restart_and_open(current) == DOCUMENT


def test_a_process_keeps_its_secrets_while_their_file_is_incomplete(tmp_path, monkeypatch):
    monkeypatch.setattr(reloading, "CHECK_INTERVAL_S", 0)
    security = load_security(create_local_cluster(tmp_path))
    for _ in range(MAX_SECRET_COUNT - 1):
        rotate_credentials(tmp_path / "rollex.toml", None)
    with pytest.raises(ConfigError, match=r"every host.*Only once all have them.*retire"):
        rotate_credentials(tmp_path / "rollex.toml", None)
    secrets = security.list_secrets(Role.OPERATOR)
    assert len(set(secrets)) == MAX_SECRET_COUNT
    (tmp_path / "credentials/cluster-secret").write_text("abc")
    assert security.list_secrets(Role.OPERATOR) == secrets


def test_a_prepared_root_can_be_activated_with_the_maximum_count_of_secrets(tmp_path):
    config, path = create_local_cluster(tmp_path), tmp_path / "rollex.toml"
    for _ in range(MAX_SECRET_COUNT - 1):
        rotate_credentials(path, None)
    prepare_root(path, None)
    previous_secrets = load_security(config).list_secrets(Role.OPERATOR)
    rotate_credentials(path, None)
    assert load_security(config).list_secrets(Role.OPERATOR)[1:] == previous_secrets[:-1]
    retire_credentials(path)
    assert len(load_security(config).list_secrets(Role.OPERATOR)) == 1


def supply_certificates(directory):
    certificates.generate_authority(directory)
    for host in "abc":
        certificates.issue_certificate(directory, directory, [host])
        (directory / "certificate.pem").rename(directory / f"{host}.pem")
        (directory / "key.pem").rename(directory / f"{host}.key")
    return f"--certificates={directory}"


async def test_init_refuses_an_authority_without_key_usage(tmp_path):
    """`openssl req -x509` creates such a one, which only Python 3.12 and earlier accept."""
    flag = supply_certificates(tmp_path)
    key = serialization.load_pem_private_key((tmp_path / "ca-key.pem").read_bytes(), None)
    authority = (
        certificates._start_certificate(certificates._CA_NAME, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=None), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    (tmp_path / "ca-certificate.pem").write_bytes(
        authority.public_bytes(serialization.Encoding.PEM)
    )
    result = await run_rollex("init", tmp_path / "fleet", *INIT_FLAGS, flag, exit_code=2)
    assert "key usage" in result.stderr
    assert not (tmp_path / "fleet").exists()


async def test_rotation_refuses_certificates_of_another_authority(tmp_path):
    own_flag, other_flag = (supply_certificates(tmp_path / name) for name in ("own", "other"))
    await run_rollex("init", tmp_path / "fleet", *INIT_FLAGS, own_flag)
    rotate = ["credentials", "rotate", "--config", tmp_path / "fleet"]
    assert "would reject" in (await run_rollex(*rotate, other_flag, exit_code=2)).stderr
    await run_rollex(*rotate, own_flag)
    assert len((tmp_path / "fleet/credentials/cluster-secret").read_text().split()) == 2


async def test_a_supplied_authority_is_replaced_only_by_the_steps_in_order(tmp_path):
    old_flag, _ = (supply_certificates(tmp_path / name) for name in ("old", "new"))
    await run_rollex("init", tmp_path / "fleet", *INIT_FLAGS, old_flag)
    path = tmp_path / "fleet/rollex.toml"
    prepare_root(path, tmp_path / "new")
    with pytest.raises(ConfigError, match="rotate` first"):
        retire_credentials(path)
    for certificate_directory in (None, tmp_path / "old"):
        with pytest.raises(ConfigError, match="would reject"):
            rotate_credentials(path, certificate_directory)
    rotate_credentials(path, tmp_path / "new")
    with pytest.raises(ConfigError, match=r"two trust roots.*Only once all have them"):
        prepare_root(path, None)
    retire_credentials(path)
    installed = {path.read_text() for path in tmp_path.glob("fleet/**/ca-certificate.pem")}
    assert installed == {(tmp_path / "new/ca-certificate.pem").read_text()}


async def test_replaced_ledger_host_keeps_only_the_credentials_of_its_other_roles(tmp_path):
    await run_rollex("init", tmp_path, *INIT_FLAGS)
    for node_index, host in [(0, "new-a"), (2, "new-c")]:
        replace_ledger_host(tmp_path / "rollex.toml", node_index, host, None)
    assert not (tmp_path / "hosts/c").exists()
    secrets = [path.name for path in tmp_path.glob("hosts/a/credentials/*-secret")]
    assert secrets == ["gateway-secret"]
    roles = rotate_credentials(tmp_path / "rollex.toml", None)
    assert {path.parent.name: each for path, each in roles.items()} == {
        "a": [Role.GATEWAY],
        **{host: [Role.LEDGER, Role.VERIFIER] for host in ("b", "new-a", "new-c")},
    }


async def test_rotation_refuses_a_directory_that_an_earlier_replacement_left(tmp_path):
    path, directory = tmp_path / "fleet/rollex.toml", tmp_path / "fleet/hosts/c"
    await run_rollex("init", path.parent, *INIT_FLAGS, "--no-standbys")
    shutil.copytree(directory, tmp_path / "c")
    replace_ledger_host(path, 2, "new-c", None)
    shutil.copytree(tmp_path / "c", directory, dirs_exist_ok=True)
    for step in (prepare_root, rotate_credentials, lambda path, _: retire_credentials(path)):
        with pytest.raises(ConfigError, match="no longer a ledger node"):
            step(path, None)
    assert [each.name for each in directory.glob("credentials/*-secret")] == ["cluster-secret"]


async def test_worker_trusts_the_next_authority_before_any_host_uses_it(tmp_path):
    await run_rollex("init", tmp_path, *INIT_FLAGS)
    path, ledger_host = tmp_path / "rollex.toml", tmp_path / "hosts/b"
    trust = OperatorTrust(build_invite(load_config(path)), MemoryDisk())
    earlier_signer = create_signer_loader(load_config(ledger_host))()
    for _ in range(2):
        prepare_root(path, None)
        for signer in (create_signer_loader(load_config(ledger_host))(), earlier_signer):
            assert trust.open_document(signer.sign_document(DOCUMENT), PluginSpec) == DOCUMENT

    rotate_credentials(path, None)
    assert build_invite(load_config(path)).ca_certificate in trust.list_authorities()
    signer = create_signer_loader(load_config(ledger_host))()
    assert trust.open_document(signer.sign_document(DOCUMENT), PluginSpec) == DOCUMENT


async def test_supplied_certificate_of_a_gateway_needs_a_name_of_its_urls(tmp_path):
    flag, fleet = supply_certificates(tmp_path / "own"), tmp_path / "fleet"
    urls = '--set=gateway.urls=["https://public.example"]'
    result = await run_rollex("init", fleet, *INIT_FLAGS, flag, urls, exit_code=2)
    assert "not valid for public.example" in result.stderr
    await run_rollex("init", fleet, *INIT_FLAGS, flag)
    update_config_file(fleet / "rollex.toml", {"gateway.urls": ["https://public.example"]})
    for step in (prepare_root, rotate_credentials):
        with pytest.raises(ConfigError, match="not valid for public"):
            step(fleet / "rollex.toml", tmp_path / "own")
    update_config_file(fleet / "rollex.toml", {"gateway.urls": ["https://a", "https://b"]})
    rotate_credentials(fleet / "rollex.toml", tmp_path / "own")


async def test_hosts_end_with_only_the_certificate_of_the_last_supplied_authority(tmp_path):
    old_flag, _ = (supply_certificates(tmp_path / name) for name in ("old", "new"))
    with (tmp_path / "old/ca-certificate.pem").open("a") as file:
        file.write((tmp_path / "old/ca-key.pem").read_text())
    await run_rollex("init", tmp_path / "fleet", *INIT_FLAGS, old_flag)
    paths, path = list(tmp_path.glob("fleet/**/ca-certificate.pem")), tmp_path / "fleet/rollex.toml"
    assert not any("PRIVATE" in each.read_text() for each in paths)
    for certificate_directory in (tmp_path / "new", None):
        prepare_root(path, certificate_directory)
    rotate_credentials(path, tmp_path / "new")
    retire_credentials(path)
    expected = (tmp_path / "new/ca-certificate.pem").read_text()
    assert {each.read_text() for each in paths} == {expected}
