"""Which hosts get a voter's credential, and which voters each one reports to the ledger."""

import hmac

import msgspec
import pytest

from rollex.cluster.config.credentials import load_security, load_voter, read_voter
from rollex.cluster.config.schema import Voter, load_config
from rollex.cluster.provisioning.directories import remove_verifier_role, replace_ledger_host
from rollex.cluster.provisioning.rotation import retire_credentials, rotate_credentials
from rollex.cluster.provisioning.voters import describe_uncounted_standbys
from rollex.protocol.errors import ConfigError
from rollex.protocol.roles import Role
from tests.support.cluster import run_rollex

FLAGS = ["--ledger=a", "--ledger=b", "--ledger=c", "--gateway=front"]


def read_voters(directory):
    voters = (read_voter(path) for path in sorted(directory.glob("hosts/*/credentials")))
    return {voter.host: voter for voter in voters if voter}


def list_secrets(directory, host):
    security = load_security(load_config(directory / "hosts" / host), Role.VERIFIER)
    assert security.host == host
    return security.list_secrets(Role.VERIFIER, host)


@pytest.mark.parametrize(
    ("flags", "full_hosts", "standbys"),
    [
        (["--verifier=v", "--learner=v", "--dashboard=v"], ["v"], ["a", "b"]),
        (["--verifier=v", "--learner=trainer"], ["v"], ["a", "trainer"]),
        (["--verifier=v", "--verifier=a"], ["a", "v"], ["b"]),
        (["--verifier=u", "--verifier=v", "--verifier=w"], ["u", "v", "w"], []),
        (["--verifier=v", "--no-standbys"], ["v"], []),
    ],
)
async def test_init_gives_a_cell_three_voters(tmp_path, flags, full_hosts, standbys):
    result = await run_rollex("init", tmp_path, *FLAGS, *flags)
    assert result.stdout.count("standby verifier") == len(standbys)
    hosts = sorted(full_hosts + standbys)
    assert read_voters(tmp_path) == {h: Voter(h, h in standbys, hosts) for h in hosts}
    assert len({list_secrets(tmp_path, host)[0] for host in hosts}) == len(hosts)


async def test_each_cell_has_its_own_voters(tmp_path):
    await run_rollex("init", tmp_path, *FLAGS, "--verifier=v", "--learner=trainer")
    flags = ["--ledger=d", "--ledger=e", "--ledger=f", "--gateway=g", "--verifier=w"]
    await run_rollex("cell", "add", *flags, "--config", tmp_path)
    required_hosts = {host: voter.required_hosts for host, voter in read_voters(tmp_path).items()}
    assert required_hosts == {
        **{host: ["a", "trainer", "v"] for host in ("v", "a", "trainer")},
        **{host: ["d", "e", "w"] for host in ("w", "d", "e")},
    }


async def test_hosts_are_added_promoted_replaced_and_removed(tmp_path):
    path = tmp_path / "rollex.toml"
    await run_rollex("init", tmp_path, *FLAGS, "--verifier=v")
    for arguments in (["any"], ["a", "--verifier"], ["s", "--standby"], ["s", "--dashboard"]):
        await run_rollex("host", "add", *arguments, "--config", path)
    result = await run_rollex("ledger", "replace", "1", "new-b", "--config", path)
    assert "rollex verifier retire b" in result.stdout
    replace_ledger_host(path, 0, "new-a", None)
    assert read_voters(tmp_path) == {
        host: Voter(host, host in ("s", "new-b"), ["a", "new-b", "s", "v"])
        for host in ("a", "any", "new-b", "s", "v")
    }

    assert remove_verifier_role(path, "v") is None
    assert remove_verifier_role(path, "s") == tmp_path / "hosts/s"
    rotate_credentials(path, None)
    required_hosts = {host: voter.required_hosts for host, voter in read_voters(tmp_path).items()}
    assert required_hosts == {host: ["a", "new-b"] for host in ("a", "any", "new-b")}
    assert not (tmp_path / "hosts/s/credentials/verifier-secret").exists()


async def test_standbys_of_release_0_7_become_required_with_the_next_change(tmp_path):
    await run_rollex("init", tmp_path, *FLAGS, "--verifier=v", "--learner=v")
    for host in "abv":
        content = msgspec.json.encode(Voter(host, host != "v", ["v"]))
        (tmp_path / "hosts" / host / "credentials/voter.json").write_bytes(content)
    directories = sorted(tmp_path.glob("hosts/*"))
    assert "the standbys b do not" in describe_uncounted_standbys(directories, {"v", "a"})
    await run_rollex("host", "add", "v", "--verifier", "--config", tmp_path)
    assert describe_uncounted_standbys(directories, {"v"}) is None
    assert read_voters(tmp_path) == {h: Voter(h, h != "v", ["a", "b", "v"]) for h in "abv"}


async def test_rotation_gives_the_hosts_of_release_0_6_their_own_credentials(tmp_path):
    await run_rollex("init", tmp_path, *FLAGS, "--verifier=v", "--verifier=w", "--no-standbys")
    for directory in tmp_path.glob("hosts/[vw]/credentials"):
        (directory / "voter.json").unlink()
        (directory / "verifier-secret").write_text("ab" * 32)
    with pytest.raises(ConfigError, match="rollex credentials rotate"):
        load_voter(load_config(tmp_path / "hosts/v"))

    # A ledger node accepts the hosts before and after it gets its own new files.
    server = load_security(load_config(tmp_path / "hosts/a"), Role.LEDGER, is_server=True)
    accepted_secrets = {h: server.list_secrets(Role.VERIFIER, h)[0] for h in "vw"}
    rotate_credentials(tmp_path / "rollex.toml", None)
    assert read_voters(tmp_path) == {host: Voter(host, False, ["v", "w"]) for host in "vw"}
    assert all(accepted_secrets[host] in list_secrets(tmp_path, host) for host in "vw")
    retire_credentials(tmp_path / "rollex.toml")
    assert all(accepted_secrets[host] not in list_secrets(tmp_path, host) for host in "vw")


async def test_ledger_host_without_the_role_cannot_vote(tmp_path):
    await run_rollex("init", tmp_path, *FLAGS, "--verifier=v")
    remove_verifier_role(tmp_path / "rollex.toml", "a")
    for host in "ac":
        with pytest.raises(ConfigError, match="no verifier or was retired"):
            load_voter(load_config(tmp_path / "hosts" / host))


async def test_verifier_can_go_back_to_release_0_6_until_the_retirement(tmp_path):
    await run_rollex("init", tmp_path, *FLAGS, "--verifier=v", "--no-standbys")
    cluster_secret = bytes.fromhex((tmp_path / "credentials/cluster-secret").read_text())
    shared_secret = hmac.digest(cluster_secret, b"role/verifier", "sha256")
    (tmp_path / "hosts/v/credentials/verifier-secret").write_text(shared_secret.hex())
    rotate_credentials(tmp_path / "rollex.toml", None)
    assert shared_secret in list_secrets(tmp_path, "v")
    retire_credentials(tmp_path / "rollex.toml")
    assert shared_secret not in list_secrets(tmp_path, "v")
