"""Lets one command at a time change the operator's directory, and has an interrupted one repeated.

Such a command writes many files. Each of its steps can be repeated, and no other command starts
from the state between two of them.
"""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from rollex.cluster.config.credentials import Credential
from rollex.cluster.config.schema import CONFIG_FILE_NAME, load_config
from rollex.cluster.files import delete_file, delete_tree, has_entry, list_entries
from rollex.cluster.provisioning.keys import ACTIVATED_DIRECTORY_NAME, PREPARED_DIRECTORY_NAME
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import ConfigError, RollexError
from rollex.storage.atomic_files import lock_output_file, write_atomically
from rollex.storage.disk import Disk

HOSTS_DIRECTORY_NAME = "hosts"
# Holds a host's directory while that is being created or deleted.
PARTIAL_HOSTS_DIRECTORY_NAME = "hosts.partial"
_RECORD_NAME = "unfinished-command.json"
_LOCK_TIMEOUT_S = 120.0
_LOCK_POLL_INTERVAL_S = 0.05


class _Record(msgspec.Struct):
    command: str
    # Of the files before the command, by the keys of `_Fleet.compute_digests`.
    digests: dict[str, bytes]


@dataclass(frozen=True)
class _Fleet:
    config_path: Path
    credentials_directory: Path

    @property
    def record_path(self) -> Path:
        return self.credentials_directory / _RECORD_NAME

    def list_directories(self) -> dict[str, Path]:
        """Return the directories with files that a command writes, by a relative name."""
        directories = {"credentials": self.credentials_directory}
        for name in (PREPARED_DIRECTORY_NAME, ACTIVATED_DIRECTORY_NAME):
            directories[f"credentials/{name}"] = self.credentials_directory / name
        for path in list_entries(self.config_path.parent / HOSTS_DIRECTORY_NAME):
            directories[f"{HOSTS_DIRECTORY_NAME}/{path.name}"] = path
            directories[f"{HOSTS_DIRECTORY_NAME}/{path.name}/credentials"] = path / "credentials"
        return {name: path for name, path in directories.items() if path.is_dir()}

    def compute_digests(self) -> dict[str, bytes]:
        paths = {CONFIG_FILE_NAME: self.config_path} if has_entry(self.config_path) else {}
        file_names = {CONFIG_FILE_NAME, *Credential}
        for name, directory in self.list_directories().items():
            files = (path for path in directory.iterdir() if path.name in file_names)
            paths |= {f"{name}/{path.name}": path for path in files}
        return {name: compute_digest(path.read_bytes()) for name, path in paths.items()}

    def read_record(self) -> _Record | None:
        """Return None if the last command has finished, or has changed nothing."""
        if not has_entry(self.record_path):
            return None
        try:
            record = msgspec.json.decode(self.record_path.read_bytes(), type=_Record)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ConfigError(
                f"{self.record_path} does not parse: {error}; delete it, and repeat the last "
                "command that wrote this directory"
            ) from error
        return None if record.digests == self.compute_digests() else record


@dataclass(frozen=True)
class FleetChange:
    credentials_directory: Path
    # Of the files before the command's first attempt, by names such as "hosts/HOST/rollex.toml".
    initial_digests: dict[str, bytes]
    # Whether an earlier attempt has changed some of them.
    is_resumed: bool

    def has_replaced_credential(self, name: str) -> bool:
        """Return whether an earlier attempt has written that file of the operator's credentials."""
        path = self.credentials_directory / name
        initial_digest = self.initial_digests.get(f"credentials/{name}")
        return has_entry(path) and compute_digest(path.read_bytes()) != initial_digest

    def has_replaced_config(self, config_path: Path) -> bool:
        """Return whether an earlier attempt has written the operator's rollex.toml."""
        return compute_digest(config_path.read_bytes()) != self.initial_digests[CONFIG_FILE_NAME]

    def list_initial_voter_hosts(self) -> set[str]:
        paths = map(Path, self.initial_digests)
        return {path.parts[1] for path in paths if path.name == Credential.VERIFIER_SECRET}


def find_unfinished_command(config_path: Path) -> str | None:
    record = _Fleet(config_path, load_config(config_path).credentials_directory).read_record()
    return record.command if record else None


@contextlib.contextmanager
def change_fleet(config_path: Path, command: str) -> Iterator[FleetChange]:
    """Once the block has changed a file and failed, only the same `command` may enter it."""
    fleet = _Fleet(config_path, load_config(config_path).credentials_directory)
    if not has_entry(fleet.credentials_directory):
        raise ConfigError(f"{fleet.credentials_directory} does not exist")
    with _lock_fleet(fleet), _record_change(fleet, command) as change:
        yield change


@contextlib.contextmanager
def create_fleet(config_path: Path, credentials_directory: Path) -> Iterator[None]:
    """Like `change_fleet`, for a new cluster. Refuse to replace a file of any other."""
    fleet = _Fleet(config_path, credentials_directory)
    _check_is_new(fleet)
    for directory in (config_path.parent, credentials_directory):
        Disk().create_directory(directory)
    with _lock_fleet(fleet):
        _check_is_new(fleet)
        with _record_change(fleet, describe_creation(config_path)):
            # An interrupted attempt may have had other hosts.
            delete_tree(config_path.parent / HOSTS_DIRECTORY_NAME)
            yield


def describe_creation(config_path: Path) -> str:
    return f"rollex init {config_path.parent.resolve()}"


def _check_is_new(fleet: _Fleet) -> None:
    config_path, directory, record = fleet.config_path, fleet.credentials_directory, None
    if not has_entry(config_path) or load_config(config_path).credentials_directory == directory:
        record = fleet.read_record()
    if record and record.command == describe_creation(config_path):
        return
    paths = [config_path, config_path.parent / HOSTS_DIRECTORY_NAME]
    existing_paths = list(filter(has_entry, paths))
    # The default one may be that of a cluster whose rollex.toml is lost.
    for each in (directory, config_path.parent / "credentials"):
        existing_paths += [each] * any(has_entry(each / credential) for credential in Credential)
    if existing_paths:
        raise ConfigError(
            f"{existing_paths[0]} exists; a new cluster needs a new directory, and a "
            "credentials_directory of its own"
        )


@contextlib.contextmanager
def _lock_fleet(fleet: _Fleet) -> Iterator[None]:
    deadline_s = time.monotonic() + _LOCK_TIMEOUT_S
    with contextlib.ExitStack() as stack:
        while True:
            try:
                stack.enter_context(lock_output_file(fleet.record_path))
                break
            except RollexError as error:
                if isinstance(error.__cause__, OSError) or time.monotonic() > deadline_s:
                    raise
            time.sleep(_LOCK_POLL_INTERVAL_S)
        yield


@contextlib.contextmanager
def _record_change(fleet: _Fleet, command: str) -> Iterator[FleetChange]:
    unfinished = fleet.read_record()
    if unfinished and unfinished.command != command:
        raise ConfigError(
            f"`{unfinished.command}` was interrupted after it had changed some files; repeat it "
            f"first. If it cannot succeed, delete {fleet.record_path}"
        )
    record = unfinished or _Record(command, fleet.compute_digests())
    with write_atomically(fleet.record_path, 0o600) as partial_path:
        partial_path.write_bytes(msgspec.json.encode(record))
    directory = fleet.config_path.parent
    try:
        yield FleetChange(fleet.credentials_directory, record.digests, unfinished is not None)
    except BaseException:
        with contextlib.suppress(OSError, RollexError):
            delete_tree(directory / PARTIAL_HOSTS_DIRECTORY_NAME)
            if fleet.read_record() is None:
                delete_file(fleet.record_path)
        raise
    delete_tree(directory / PARTIAL_HOSTS_DIRECTORY_NAME)
    # An earlier attempt may have ended between a change and its sync.
    for path in (*fleet.list_directories().values(), directory / HOSTS_DIRECTORY_NAME, directory):
        if has_entry(path):
            Disk().sync_directory(path)
    delete_file(fleet.record_path)
