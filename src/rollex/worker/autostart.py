"""Starts the worker's supervisor at each login, without administrator rights."""

import contextlib
import json
import os
import plistlib
import subprocess
import sys
from pathlib import Path
from typing import Protocol

import msgspec
from blake3 import blake3
from platformdirs import user_config_path

from rollex.protocol.errors import ConfigError, RollexError
from rollex.transport.proxies import PROXY_VARIABLES
from rollex.worker import supervisor
from rollex.worker.control import stop_worker
from rollex.worker.files import replace_file
from rollex.worker.identity import resolve_invite
from rollex.worker.settings import resolve_settings

# With those that end in `_proxy`, they are copied from the shell, which a service does not inherit.
_VARIABLE_PREFIXES = ("SSL_CERT_", "HF_", "CUDA_VISIBLE_DEVICES")
_UNIT_HEADER = "# Written by `rollex worker autostart`.\n"
_UNIT_TEMPLATE = """\
[Unit]
Description=rollex worker

[Service]
ExecStart={command}
Restart=on-failure
RestartSec=30
KillMode=mixed
# The worker replaces a child process that the kernel kills for its memory.
OOMPolicy=continue
CPUWeight={cpu_weight}

[Install]
WantedBy=default.target
"""
_RUN_KEY = r"Software\Microsoft\Windows\CurrentVersion\Run"
_MAX_RUN_COMMAND_LENGTH = 260


class LoginService(Protocol):
    location: str

    def install(self, command: list[str], *, is_dedicated: bool) -> None:
        """Register `command` for each login, without starting it."""

    def start(self, command: list[str]) -> None: ...

    def remove(self) -> bool:
        """Return whether it was installed."""


class SystemdUnit:
    def __init__(self, name: str) -> None:
        self._path = user_config_path() / "systemd" / "user" / f"{name}.service"
        self.location = str(self._path)

    def install(self, command: list[str], *, is_dedicated: bool) -> None:
        self._check_author()
        # It fails first if there is no user manager, as under `su` or in a container.
        _run_program("systemctl", "--user", "daemon-reload")
        program, *arguments = command
        # systemd expands variables in every word but the first.
        words = [program, *(argument.replace("$", "$$") for argument in arguments)]
        quoted = (json.dumps(word, ensure_ascii=False).replace("%", "%%") for word in words)
        text = _UNIT_TEMPLATE.format(
            command=" ".join(quoted), cpu_weight=100 if is_dedicated else 1
        )
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._path.write_bytes(os.fsencode(_UNIT_HEADER + text))
        _run_program("systemctl", "--user", "enable", self._path.name)

    def start(self, command: list[str]) -> None:
        _run_program("systemctl", "--user", "restart", self._path.name)

    def remove(self) -> bool:
        if not self._path.exists():
            return False
        self._check_author()
        _run_program("systemctl", "--user", "disable", "--now", self._path.name)
        self._path.unlink()
        _run_program("systemctl", "--user", "daemon-reload")
        return True

    def _check_author(self) -> None:
        if self._path.exists() and not self._path.read_bytes().startswith(_UNIT_HEADER.encode()):
            raise ConfigError(f"rollex did not write {self._path}; disable and delete it first")


class LaunchAgent:
    def __init__(self, name: str) -> None:
        self._name = name
        self._path = Path.home() / "Library" / "LaunchAgents" / f"{name}.plist"
        self._domain = f"gui/{os.getuid()}"
        self.location = str(self._path)

    def install(self, command: list[str], *, is_dedicated: bool) -> None:
        agent = {
            "Label": self._name,
            "ProgramArguments": command,
            "RunAtLoad": True,
            "KeepAlive": {"SuccessfulExit": False},
            # The other types throttle the CPU, although the worker lowers its own priority.
            "ProcessType": "Interactive",
        }
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._path.write_bytes(plistlib.dumps(agent))

    def start(self, command: list[str]) -> None:
        self._unload()
        _run_program("launchctl", "bootstrap", self._domain, str(self._path))

    def remove(self) -> bool:
        if not self._path.exists():
            return False
        self._unload()
        self._path.unlink()
        return True

    def _unload(self) -> None:
        # It fails if the agent is not loaded.
        with contextlib.suppress(RollexError):
            _run_program("launchctl", "bootout", f"{self._domain}/{self._name}")


if sys.platform == "win32":
    import winreg

    class RunKeyValue:
        def __init__(self, name: str) -> None:
            self._name = name
            self.location = rf"HKEY_CURRENT_USER\{_RUN_KEY}\{name}"

        def install(self, command: list[str], *, is_dedicated: bool) -> None:
            if len(line := subprocess.list2cmdline(command)) > _MAX_RUN_COMMAND_LENGTH:
                raise ConfigError(
                    f"Windows runs no command of over {_MAX_RUN_COMMAND_LENGTH} characters at "
                    f"login, so choose a shorter --data-dir: {line}"
                )
            with winreg.CreateKey(winreg.HKEY_CURRENT_USER, _RUN_KEY) as key:
                winreg.SetValueEx(key, self._name, 0, winreg.REG_SZ, line)

        def start(self, command: list[str]) -> None:
            flags = subprocess.DETACHED_PROCESS | subprocess.CREATE_NEW_PROCESS_GROUP
            subprocess.Popen(command, creationflags=flags, cwd=Path.home())

        def remove(self) -> bool:
            with winreg.CreateKey(winreg.HKEY_CURRENT_USER, _RUN_KEY) as key:
                try:
                    winreg.DeleteValue(key, self._name)
                except FileNotFoundError:
                    return False
            return True


def enable_autostart(directory: Path, *, is_default_directory: bool) -> str:
    """Replace the worker that runs in `directory`, if any. Return where the service is defined."""
    directory = directory.resolve()
    resolve_invite(directory, None)
    settings, _ = resolve_settings(directory, {}, is_reset=False)
    variables = {
        name: value
        for name, value in os.environ.items()
        if _is_proxy(name) or name.startswith(_VARIABLE_PREFIXES)
    }
    # A repeat in another terminal, as after an upgrade, must not bypass the proxy.
    if not list_proxy_names(variables) and list_proxy_names(stored := read_variables(directory)):
        variables = {name: value for name, value in variables.items() if not _is_proxy(name)}
        variables |= {name: value for name, value in stored.items() if _is_proxy(name)}
    service = _create_service(directory, is_default_directory)
    command = supervisor.build_module_command(
        supervisor.__name__, str(directory), has_console=False
    )
    service.install(command, is_dedicated=settings.dedicated)
    replace_file(directory / supervisor.ENVIRONMENT_FILE_NAME, json.dumps(variables).encode())
    stop_worker(directory)
    service.start(command)
    return service.location


def disable_autostart(directory: Path, *, is_default_directory: bool) -> bool:
    """Also stop the worker. Return whether autostart was on."""
    directory = directory.resolve()
    if not _create_service(directory, is_default_directory).remove():
        return False
    stop_worker(directory)
    (directory / supervisor.ENVIRONMENT_FILE_NAME).unlink(missing_ok=True)
    return True


def read_variables(directory: Path) -> dict[str, str]:
    """Return those that the supervisor passes to the worker; none if autostart is off."""
    path = directory / supervisor.ENVIRONMENT_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, str])
    except FileNotFoundError:
        return {}
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read {path} ({error}); delete it") from error


def list_proxy_names(variables: dict[str, str]) -> list[str]:
    """Return the variables that name a proxy."""
    return [name for name in variables if name.lower() in PROXY_VARIABLES and variables[name]]


def _is_proxy(variable_name: str) -> bool:
    return variable_name.lower().endswith("_proxy")


def _create_service(directory: Path, is_default_directory: bool) -> LoginService:
    suffix = "" if is_default_directory else f"-{blake3(os.fsencode(directory)).hexdigest(4)}"
    name = f"rollex-worker{suffix}"
    if sys.platform == "win32":
        return RunKeyValue(name)
    return LaunchAgent(name) if sys.platform == "darwin" else SystemdUnit(name)


def _run_program(*command: str) -> None:
    try:
        result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    except FileNotFoundError:
        raise RollexError(f"autostart needs {command[0]}, which is not installed") from None
    if result.returncode != 0:
        raise RollexError(f"`{' '.join(command)}` failed: {result.stderr.strip()}")
