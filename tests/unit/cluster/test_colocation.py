import socket
from types import SimpleNamespace

import psutil
import pytest

from rollex.cli import roles as commands
from rollex.cluster import roles
from rollex.cluster.provisioning.directories import Topology, create_distributed_cluster
from rollex.protocol.errors import ConfigError
from rollex.protocol.roles import Role

OWN_ADDRESS = "192.0.2.1"


@pytest.fixture(params=["replica", "store"])
def start_node(request, tmp_path, monkeypatch):
    """Return a function that starts a process of node 0, and returns whether it would serve."""

    def start_process(peer_host, peer_address, own_address=OWN_ADDRESS):
        addresses, started = {"a": own_address, "b": "192.0.2.2", peer_host: peer_address}, []

        def resolve_host(host, *_arguments, **_options):
            if addresses[host] is None:
                raise socket.gaierror(socket.EAI_NONAME, "unknown name")
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (addresses[host], 0))]

        interface = SimpleNamespace(family=socket.AF_INET, address=OWN_ADDRESS)
        monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
        monkeypatch.setattr(psutil, "net_if_addrs", lambda: {"eth0": [interface]})
        monkeypatch.setattr(roles, f"run_{request.param}_process", started.append)
        topology = Topology({Role.LEDGER: ["a", "b", peer_host], Role.GATEWAY: ["front"]})
        create_distributed_cluster(tmp_path, topology, {})
        getattr(commands, f"run_{request.param}")(tmp_path / "hosts/a")
        return bool(started)

    return start_process


@pytest.mark.parametrize(
    ("host", "address"),
    [
        ("alias-of-a", OWN_ADDRESS),
        ("alias-of-a", f"::ffff:{OWN_ADDRESS}"),
        ("alias-of-a", "127.0.1.1"),
        (OWN_ADDRESS, OWN_ADDRESS),
        ("alias-of-b", "192.0.2.2"),
    ],
)
def test_two_names_of_one_machine_are_not_two_machines(start_node, host, address):
    with pytest.raises(ConfigError, match=f"{host}' of node 2 .* need a machine each"):
        start_node(host, address)


def test_two_names_of_one_nat_address_are_not_two_machines(start_node):
    with pytest.raises(ConfigError, match=r"alias-of-a' of node 2 .* need a machine each"):
        start_node("alias-of-a", "198.51.100.1", own_address="198.51.100.1")


@pytest.mark.parametrize(
    ("host", "address"), [("c", "192.0.2.3"), ("c", None), ("127.0.0.4", "127.0.0.4")]
)
def test_a_node_starts_with_a_remote_unknown_or_loopback_peer(start_node, host, address):
    assert start_node(host, address)
