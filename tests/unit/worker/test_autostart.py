"""The service definitions, with a recorder in place of the system's service manager."""

import json
import plistlib
import shutil
import subprocess
import sys

import pytest
from nacl.signing import SigningKey

from rollex import subprocesses
from rollex.protocol.errors import ConfigError
from rollex.protocol.invites import InviteCode
from rollex.worker import autostart, supervisor
from rollex.worker.identity import open_identity


@pytest.fixture
def commands(tmp_path, monkeypatch):
    recorded = []
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.delenv("XDG_CONFIG_HOME", raising=False)
    monkeypatch.setattr(autostart, "_run_program", lambda *command: recorded.append(command))
    return recorded


@pytest.fixture
def directory(tmp_path):
    (path := tmp_path / 'a "b" %h $HOME\nExecStop=é').mkdir()
    open_identity(path, InviteCode(["http://a"], bytes(SigningKey.generate().verify_key), b"t"))
    return path


def test_systemd_unit_keeps_the_proxy_and_is_undone(commands, directory, tmp_path, monkeypatch):
    monkeypatch.setenv("https_proxy", "http://user:secret@proxy")
    location = autostart.enable_autostart(directory, is_default_directory=True)
    unit_path = tmp_path / ".config/systemd/user/rollex-worker.service"
    assert location == str(unit_path)
    assert rf'"{tmp_path}/a \"b\" %%h $$HOME\nExecStop=é"' in unit_path.read_text()
    assert "secret" not in unit_path.read_text()
    variables_path = directory / supervisor.ENVIRONMENT_FILE_NAME
    assert json.loads(variables_path.read_text())["https_proxy"] == "http://user:secret@proxy"
    assert variables_path.stat().st_mode & 0o077 == 0
    assert [command[2] for command in commands] == ["daemon-reload", "enable", "restart"]
    if shutil.which("systemd-analyze"):
        subprocess.run(["systemd-analyze", "verify", "--man=no", unit_path], check=True)

    assert autostart.disable_autostart(directory, is_default_directory=True)
    assert not unit_path.exists()
    assert not variables_path.exists()
    assert not autostart.disable_autostart(directory, is_default_directory=True)


def test_repeat_in_a_shell_without_a_proxy_keeps_the_proxy(commands, directory, monkeypatch):
    def enable_with(**variables):
        monkeypatch.setattr(autostart.os, "environ", {"HOME": str(directory), **variables})
        autostart.enable_autostart(directory, is_default_directory=True)
        return json.loads((directory / supervisor.ENVIRONMENT_FILE_NAME).read_text())

    first = enable_with(HTTPS_PROXY="http://a", NO_PROXY="b")
    assert enable_with(NO_PROXY="*", https_proxy="") == first
    assert enable_with(ALL_PROXY="http://c") == {"ALL_PROXY": "http://c"}
    autostart.disable_autostart(directory, is_default_directory=True)
    assert enable_with() == {}


def test_own_unit_and_missing_invite_are_refused(commands, directory, tmp_path):
    with pytest.raises(ConfigError, match="has not joined"):
        autostart.enable_autostart(tmp_path / "new", is_default_directory=False)
    (unit_path := tmp_path / ".config/systemd/user/rollex-worker.service").parent.mkdir(
        parents=True
    )
    unit_path.write_text("[Service]\n")
    for change in (autostart.enable_autostart, autostart.disable_autostart):
        with pytest.raises(ConfigError, match="did not write"):
            change(directory, is_default_directory=True)
    assert (unit_path.read_text(), commands) == ("[Service]\n", [])


def test_launch_agent_is_written_and_undone(commands, directory, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "platform", "darwin")
    autostart.enable_autostart(directory, is_default_directory=False)
    [path] = (tmp_path / "Library/LaunchAgents").iterdir()
    assert plistlib.loads(path.read_bytes())["ProgramArguments"][-1] == str(directory)
    assert commands[-1][:2] == ("launchctl", "bootstrap")
    assert autostart.disable_autostart(directory, is_default_directory=False)
    assert not path.exists()


def test_supervisor_loads_no_compiled_package():
    script = (
        "import sys, rollex.worker.supervisor\n"
        "print(*(getattr(m, '__file__', '') for m in sys.modules.values()), sep='\\n')"
    )
    paths = subprocess.check_output([sys.executable, "-c", script], text=True).splitlines()
    assert {path[-3:] for path in paths if "site-packages" in path} == {".py"}


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has cgroups")
def test_usable_cores_follow_the_quota_of_a_parent_cgroup(tmp_path, monkeypatch):
    (tmp_path / "a/b").mkdir(parents=True)
    (tmp_path / "own").write_text("1:cpu:/other\n0::/a/b\n")
    (tmp_path / "a/b/cpu.max").write_text("max 100000\n")
    (tmp_path / "a/cpu.max").write_text("250000 100000\n")
    monkeypatch.setattr(subprocesses, "_OWN_CGROUP_PATH", tmp_path / "own")
    monkeypatch.setattr(subprocesses, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr("psutil.Process.cpu_affinity", lambda _: range(8))
    assert subprocesses.count_usable_cores() == 3
