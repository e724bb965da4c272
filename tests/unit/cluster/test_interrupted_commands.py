"""Each command that writes keys is failed and killed at its file operations, and then repeated."""

import errno
import os
import re
import shutil
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest import mock

import pytest

from rollex.cli import provisioning as commands
from rollex.cli import voters as voter_commands
from rollex.cluster.config import writer
from rollex.cluster.config.credentials import create_signer_loader, read_manifest_key
from rollex.cluster.config.schema import load_config
from rollex.cluster.config.writer import update_config_file
from rollex.cluster.provisioning import directories
from rollex.cluster.provisioning.certificates import check_certificate, issue_certificate
from rollex.protocol.errors import ConfigError, RollexError
from rollex.protocol.run import PluginSpec
from rollex.worker.disk import MemoryDisk
from rollex.worker.trust import OperatorTrust
from tests.support.interrupted_commands import FileFaults, iterate_faults
from tests.unit.cluster.test_rotation import DOCUMENT, build_invite

HOSTS = {"ledger": ["a", "b", "c"], "gateway": ["c"], "verifier": ["v"], "learner": ["v"]}
NEW_CELL = {"ledger": ["d", "e", "f"], "gateway": ["f"], "verifier": ["f"]}
SHARED_CELL = {"ledger": ["a", "b", "c"], "gateway": ["c"], "verifier": ["v"]}
# `is_forced` keeps the command from connecting to those hosts.
RETIRE_STEP = partial(commands.retire_credentials, is_forced=True)
ROOT_STEPS = [commands.prepare_root, commands.rotate_credentials, RETIRE_STEP]


def describe_fleet(directory, template):
    """Return what does not depend on random numbers. Check that the keys fit together."""
    description = {}
    for path in directory.rglob("*"):
        name = path.relative_to(directory)
        if path.name in ("rollex.toml", "voter.json"):
            text = path.read_text()
            description[name] = tomllib.loads(text) if path.suffix == ".toml" else text
        elif path.is_file() and path.suffix != ".rollex-lock":
            is_same = (template / name).exists() and (
                template / name
            ).read_bytes() == path.read_bytes()
            line_count = len(path.read_text().split()) if path.name.endswith("secret") else None
            description[name] = is_same, line_count
    own = directory / "credentials"
    for host in directory.glob("hosts/*/credentials"):
        check_certificate(own, host / "certificate.pem", host / "key.pem", host.parent.name)
        for name in ("cluster-secret", "cluster-id", "ca-certificate.pem"):
            assert (
                not (host / name).exists() or (host / name).read_text() == (own / name).read_text()
            )
    issue_certificate(own, probe := directory.with_name("probe"), ["probe"])
    check_certificate(own, probe / "certificate.pem", probe / "key.pem", "probe")
    if (own / "prepared-root").exists():
        description["successions"] = len(
            read_manifest_key(own / "prepared-root").delegation.successions
        )
    return description


def check_every_fault(template, run_command, check_result=lambda: None):
    directory, expected = template.with_name("fleet"), None
    for has_succeeded in iterate_faults(template, directory, partial(run_command, directory)):
        with FileFaults(directory) as faults:
            is_unfinished = (directory / "credentials/unfinished-command.json").exists()
            # Without that record, a fault has preceded the first change or followed the last.
            if not has_succeeded and (is_unfinished or is_unchanged(directory, template)):
                run_command(directory)
        assert faults.list_unsynced_directories() == []
        description = describe_fleet(directory, template)
        assert description == (expected := expected or description)
        check_result()


def is_unchanged(directory, template):
    def read_files(root):
        paths = [path for path in root.rglob("*") if path.is_file()]
        paths = [path for path in paths if not re.search(r"\.partial|\.rollex-lock", str(path))]
        return {path.relative_to(root): path.read_bytes() for path in paths}

    return read_files(directory) == read_files(template)


@pytest.fixture(autouse=True)
def cache_edits(monkeypatch):
    """Editing TOML takes most of a command's time."""
    set_key, results = writer._set_key, {}

    def set_key_once(*arguments):
        if (key := repr(arguments)) not in results:
            results[key] = set_key(*arguments)
        return results[key]

    monkeypatch.setattr(writer, "_set_key", set_key_once)


@pytest.fixture
def template(tmp_path):
    commands.init_cluster(tmp_path / "template", **HOSTS)
    update_config_file(tmp_path / "template/hosts/v/rollex.toml", {"run.max_lag": 1})
    return tmp_path / "template"


@pytest.mark.parametrize("hosts", [{}, HOSTS], ids=["local", "named hosts"])
def test_init(tmp_path, hosts):
    (tmp_path / "template").mkdir()
    check_every_fault(tmp_path / "template", partial(commands.init_cluster, **hosts))


@pytest.mark.parametrize(
    "command",
    [
        partial(commands.add_host, "new"),
        partial(commands.add_host, "c", is_learner=True, is_verifier=True),
        partial(commands.add_cell, **NEW_CELL),
        partial(commands.add_cell, **SHARED_CELL),
        partial(commands.replace_ledger_node, 0, "new"),
        partial(voter_commands.retire_voter, "a"),
    ],
    ids=["new host", "new roles", "cell add", "shared cell", "ledger replace", "verifier retire"],
)
def test_change_of_hosts(template, command):
    with mock.patch.object(voter_commands, "_submit_command", return_value=[]):
        check_every_fault(template, lambda directory: command(config_path=directory))


@pytest.mark.parametrize("cell_index", [None, 1])
def test_replacement_of_a_machine_with_several_cells(template, cell_index):
    commands.add_cell(**SHARED_CELL, config_path=template)
    command = partial(commands.replace_ledger_node, 0, "new", cell_index)
    check_every_fault(template, lambda directory: command(config_path=directory))


@pytest.mark.parametrize(
    ("earlier_steps", "step"),
    [([], 0), ([0], 0), ([0], 1), ([0, 1], 2)],
    ids=["prepare-root", "second prepare-root", "rotate", "retire"],
)
def test_replacement_of_the_root(template, earlier_steps, step):
    invite = build_invite(load_config(template))
    for index in earlier_steps:
        ROOT_STEPS[index](config_path=template)

    def check_that_a_worker_follows():
        trust = OperatorTrust(invite, MemoryDisk())
        for directory in (template, template.with_name("fleet")):
            signer = create_signer_loader(load_config(directory / "hosts/a"))()
            assert trust.open_document(signer.sign_document(DOCUMENT), PluginSpec) == DOCUMENT

    def run_step(directory):
        ROOT_STEPS[step](config_path=directory)

    check_every_fault(template, run_step, check_that_a_worker_follows)


def interrupt_command(directory, command, file_name):
    """Fail the replacement of `file_name`."""
    replace_file = os.replace

    def fail_replacement(source, destination):
        if str(destination).endswith(file_name):
            raise OSError(errno.ENOSPC, "no space")
        replace_file(source, destination)

    with mock.patch.object(os, "replace", fail_replacement), pytest.raises(RollexError):
        command(config_path=directory)


def test_no_other_command_starts_from_the_files_of_an_interrupted_one(template):
    commands.prepare_root(config_path=template)
    interrupt_command(template, commands.rotate_credentials, "manifest-key.json")
    for command in (ROOT_STEPS[0], ROOT_STEPS[2], partial(commands.add_host, "new")):
        with pytest.raises(ConfigError, match="`rollex credentials rotate` was interrupted"):
            command(config_path=template)


def test_a_command_that_has_changed_nothing_need_not_be_repeated(template):
    interrupt_command(template, partial(commands.add_host, "new"), "verifier-secret")
    commands.rotate_credentials(config_path=template)
    assert not list(template.rglob("new"))


def test_concurrent_commands_run_in_turn(template):
    barrier = threading.Barrier(2)

    def add_cell(name):
        barrier.wait()
        hosts = [f"{name}{index}" for index in range(3)]
        commands.add_cell(hosts, hosts[:1], hosts[:1], config_path=template)
        return load_config(template / "hosts" / hosts[0]).cell_index

    with ThreadPoolExecutor(2) as executor:
        assert sorted(executor.map(add_cell, "xy")) == [1, 2]
    assert len(load_config(template).cells) == 2


@pytest.mark.parametrize("hosts", [{}, HOSTS], ids=["local", "named hosts"])
def test_a_new_cluster_refuses_the_credentials_of_another(template, hosts):
    expected = shutil.copytree(template, template.with_name("expected"))
    assignment = f"credentials_directory={template / 'credentials'}"
    with pytest.raises(ConfigError, match="credentials exists"):
        commands.init_cluster(template.with_name("other"), assignments=[assignment], **hosts)
    assert is_unchanged(template, expected)
    assert not template.with_name("other").exists()


def test_a_new_local_cluster_refuses_the_data_of_another(tmp_path):
    (tmp_path / "data/ledger-0").mkdir(parents=True)
    with pytest.raises(ConfigError, match="ledger-0 exists"):
        directories.create_local_cluster(tmp_path / "new", {"data_directory": tmp_path / "data"})
