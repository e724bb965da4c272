"""The files and processes of hosts that serve several cells."""

import ssl
import sys
from unittest import mock

import pytest

from rollex.admin.health import list_admin_ports
from rollex.cli import provisioning as commands
from rollex.cli import roles as role_commands
from rollex.cli import voters as voter_commands
from rollex.cluster import roles
from rollex.cluster.config.credentials import load_voter
from rollex.cluster.config.schema import CELL_ROLES, load_config
from rollex.cluster.config.writer import update_config_file
from rollex.cluster.local.supervisor import supervise_commands
from rollex.cluster.provisioning.host_cells import read_host_cells
from rollex.protocol.errors import ConfigError

CELL = {"ledger": ["a", "b", "c"], "gateway": ["front"], "verifier": ["v"]}


def describe_hosts(directory):
    config = load_config(directory)
    return {
        path.name: {
            role.value: sorted(cells) for role, cells in read_host_cells(config, path).items()
        }
        for path in (directory / "hosts").iterdir()
    }


def list_required_hosts(directory, host, cell_index):
    config = load_config(directory / "hosts" / host, {"cell_index": cell_index})
    return sorted(load_voter(config).required_hosts)


def read_certificate(directory, host):
    text = (directory / "hosts" / host / "credentials/certificate.pem").read_text()
    return ssl.PEM_cert_to_DER_cert(text)


@pytest.fixture
def fleet(tmp_path):
    commands.init_cluster(tmp_path / "fleet", **CELL, learner=["trainer"], cells=2)
    return tmp_path / "fleet"


def test_cell_add_gives_the_same_layout_as_init(fleet, tmp_path):
    commands.init_cluster(grown := tmp_path / "grown", **CELL, learner=["trainer"])
    for path in grown.rglob("*"):
        # An earlier release refuses unknown keys.
        assert path.is_dir() or b"cell_indexes" not in path.read_bytes()
    commands.add_cell(**CELL, config_path=grown)
    both = [0, 1]
    for directory in (fleet, grown):
        assert describe_hosts(directory) == {
            "a": {"ledger": both, "verifier": both},
            "b": {"ledger": both},
            "c": {"ledger": both},
            "front": {"gateway": both},
            "v": {"verifier": both},
            "trainer": {"verifier": both},
        }
        [cell] = load_config(directory / "hosts/trainer").cells
        assert cell.store_addresses == ["a:7501", "b:7501", "c:7501"]
        assert cell.gateway_urls == ["https://front:7543"]


def test_no_two_processes_of_a_host_have_one_port(tmp_path):
    hosts = {role: ["a", "b", "c"] for role in CELL}
    settings = ["admin.verifier_port=7500", "dashboard.port=7601", "gateway.process_count=4"]
    commands.init_cluster(tmp_path, **hosts, cells=3, assignments=settings)
    config = load_config(path := tmp_path / "hosts/a/rollex.toml")
    ports = [config.dashboard.port, config.admin.dashboard_port, config.admin.learner_port]
    ports += [int(each[2:]) for each in config.list_ledger_addresses() if each.startswith("a:")]
    ports += [config.select_cell(index).get_cell_port(config.gateway.port) for index in range(3)]
    for role in CELL_ROLES:
        ports += list_admin_ports(path, role, config.list_cell_indexes(role)).values()
    assert len(set(ports)) == len(ports) == 3 + 3 * 10


def test_each_cell_has_its_own_voters_and_gateway_names(fleet):
    urls = ["https://public.example"]
    commands.add_cell(**CELL | {"verifier": ["w"]}, gateway_url=urls, config_path=fleet)
    commands.add_host("v", is_verifier=True, config_path=fleet)
    commands.add_host("w", is_verifier=True, cell_index=1, config_path=fleet)
    commands.rotate_credentials(config_path=fleet)
    assert [list_required_hosts(fleet, "a", index) for index in range(3)] == [
        ["a", "trainer", "v"],
        ["a", "trainer", "v", "w"],
        ["a", "trainer", "w"],
    ]
    assert b"public.example" in read_certificate(fleet, "front")


@pytest.mark.parametrize(("cell_index", "retired_indexes"), [(None, [0, 1]), (0, [0])])
def test_a_verifier_is_retired_in_one_cell_or_in_all(fleet, cell_index, retired_indexes):
    with mock.patch.object(voter_commands, "_submit_command", return_value=[]) as submit:
        voter_commands.retire_voter("v", cell_index, fleet)
    assert [call.args[2] for call in submit.call_args_list] == retired_indexes
    for index in range(2):
        assert ("v" in list_required_hosts(fleet, "a", index)) == (index not in retired_indexes)
    assert describe_hosts(fleet).get("v") == (None if cell_index is None else {"verifier": [1]})


def test_a_replacement_takes_all_nodes_and_the_standby(fleet):
    commands.replace_ledger_node(0, "new", config_path=fleet)
    assert describe_hosts(fleet)["new"] == {"ledger": [0, 1], "verifier": [0, 1]}
    assert not (fleet / "hosts/a").exists()
    assert list_required_hosts(fleet, "v", 1) == ["new", "trainer", "v"]
    assert load_config(fleet / "hosts/front").cells[0].replica_addresses[0] == "new:7500"


def test_one_cell_moves_to_a_machine_of_its_own_and_back(fleet):
    expected = describe_hosts(fleet)
    commands.replace_ledger_node(0, "new", 0, config_path=fleet)
    assert describe_hosts(fleet) == expected | {
        "a": {"ledger": [1], "verifier": [1]},
        "new": {"ledger": [0], "verifier": [0]},
    }
    with pytest.raises(ConfigError, match="runs no ledger of cell 0"):
        role_commands.run_replica(fleet / "hosts/a", cell_index=0)
    commands.replace_ledger_node(0, "a", 0, config_path=fleet)
    assert describe_hosts(fleet) == expected


@pytest.mark.parametrize(
    ("ledger_hosts", "message"), [("bac", "same node index"), ("Abc", "name it 'a'")]
)
def test_a_cell_that_does_not_fit_its_hosts_is_refused(fleet, ledger_hosts, message):
    def read_files():
        return {path: path.is_file() and path.read_bytes() for path in fleet.rglob("*")}

    expected = read_files()
    with pytest.raises(ConfigError, match=message):
        commands.add_cell(**CELL | {"ledger": list(ledger_hosts)}, config_path=fleet)
    assert read_files() == expected


def test_a_cell_that_the_operator_has_stopped_stays_stopped(fleet):
    update_config_file(fleet / "hosts/b/rollex.toml", {"ledger.cell_indexes": [0]})
    commands.add_cell(**CELL, config_path=fleet)
    assert describe_hosts(fleet)["b"] == {"ledger": [0, 2]}


def test_the_cells_of_a_host_divide_its_limits(fleet, tmp_path):
    values = {
        "cell_index": 1,
        "data_directory": tmp_path,
        "gateway.process_count": 2,
        "gateway.weight_egress_mbit_s": 800,
        "verifier.core_count": 8,
        "verifier.max_memory_mb": 4000,
    }
    with (
        mock.patch.object(roles, "run_role"),
        mock.patch("rollex.gateway.server.GatewayOptions") as gateway_options,
        mock.patch("rollex.execution.pool.PoolOptions") as pool_options,
    ):
        roles.run_gateway_process(load_config(fleet / "hosts/front", values))
        roles.run_verifier_process(load_config(fleet / "hosts/v", values))
    gateway, pool = gateway_options.call_args.kwargs, pool_options.call_args.kwargs
    assert (gateway["port"], gateway["weights"].egress_bytes_per_s) == (7543, 25e6)
    assert (pool["slot_count"], pool["max_memory_bytes"]) == (4, 2e9)


async def test_a_final_exit_stops_only_the_processes_of_its_own_cell(tmp_path):
    def build_command(code):
        return [
            sys.executable,
            "-c",
            f"import os, signal, sys, time; os.chdir(sys.argv[1])\n{code}",
            tmp_path,
        ]

    wait = "while not os.path.exists({!r}): time.sleep(0.01)\n".format
    on_stop = "signal.signal(signal.SIGTERM, lambda *_: sys.exit(os.mkdir('stopped')))\n"
    groups = [
        {
            "failing": build_command(wait("started") + "sys.exit(2)"),
            "sibling": build_command(on_stop + "os.mkdir('started'); time.sleep(600)"),
        },
        {"other cell": build_command(wait("stopped") + "time.sleep(0.2); os.mkdir('finished')")},
    ]
    assert await supervise_commands(groups) == 2
    assert (tmp_path / "finished").exists()
