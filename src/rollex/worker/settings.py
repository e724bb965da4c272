"""A volunteer's settings. Each is a flag of `rollex worker`, and is kept for later starts."""

from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

import filelock
import msgspec
from msgspec import Meta, Struct, field

from rollex.execution.pool import PoolOptions
from rollex.protocol.devices import DeviceKind
from rollex.protocol.errors import ConfigError
from rollex.protocol.limits import DEFAULT_WORKER_NAME, Name
from rollex.subprocesses import count_usable_cores
from rollex.weights.swarm.pacing import BYTES_PER_MBIT
from rollex.worker.files import update_small_file
from rollex.worker.hours import parse_hours
from rollex.worker.supervisor import SETTINGS_FILE_NAME

# A change of any other setting replaces the engine and the session.
IN_PLACE_SETTINGS = frozenset(
    {"hours", "max_owner_load", "max_download_mbit_s", "max_download_gb_per_month"}
)
_RESET_ADVICE = "pass --reset-settings, with every limit that should hold"

# What the programs of the worker, one engine and one scorer take, apart from the engine's arrays.
_PROCESS_MEMORY_MB = 600

_Count = Annotated[int, Meta(ge=1)]


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: Name = DEFAULT_WORKER_NAME
    cores: _Count = field(default_factory=lambda: max(1, count_usable_cores() // 2))
    # The default is all cores for a threaded policy such as `int8`, and otherwise 1. There, more
    # threads use less memory and finish a sample sooner, but eight give under half the tokens of
    # eight processes. Raise it if samples go stale: journal/continuous-batching.md.
    threads_per_slot: _Count | None = None
    batch_size: _Count | None = None
    device: DeviceKind = DeviceKind.AUTO
    max_gpu_memory_mb: _Count | None = None
    max_disk_mb: _Count = 20_000
    max_memory_mb: _Count | None = None
    # Covers samples and, with `serve_weights`, uploads to other volunteers.
    max_upload_mbit_s: Annotated[float, Meta(gt=0)] | None = None
    max_download_mbit_s: Annotated[float, Meta(gt=0)] | None = None
    max_download_gb_per_month: Annotated[float, Meta(gt=0)] | None = None
    serve_weights: bool = False
    max_shared_gb_per_month: _Count | None = None
    serve_port: _Count | None = None
    peers: bool = True
    run_code: bool = True
    dedicated: bool = False
    hours: str | None = None
    max_owner_load: _Count | None = None

    def __post_init__(self) -> None:
        if (self.threads_per_slot or 1) > self.cores:
            raise ConfigError(
                f"--threads-per-slot {self.threads_per_slot} exceeds --cores {self.cores}"
            )
        if self.hours is not None:
            parse_hours(self.hours)

    def build_pool_options(self, *, is_threaded: bool) -> PoolOptions:
        thread_count = self.threads_per_slot or (self.cores if is_threaded else 1)
        max_mb, max_gpu_mb = self.max_memory_mb, self.max_gpu_memory_mb
        return PoolOptions(
            slot_count=self.cores // thread_count,
            batch_size=self.batch_size,
            thread_count=thread_count,
            device=self.device,
            max_memory_bytes=max_mb and max(1, max_mb - _PROCESS_MEMORY_MB) * 10**6,
            max_gpu_memory_bytes=max_gpu_mb and max_gpu_mb * 10**6,
        )

    @property
    def max_download_bytes_per_s(self) -> float | None:
        return self.max_download_mbit_s and self.max_download_mbit_s * BYTES_PER_MBIT

    @property
    def max_upload_bytes_per_s(self) -> float | None:
        return self.max_upload_mbit_s and self.max_upload_mbit_s * BYTES_PER_MBIT


class _SettingsFile(Struct):
    """It holds only the flags that were given, so the others follow the machine and the release."""

    format: Literal[1]
    flags: dict[str, Any]


def resolve_settings(
    directory: Path, flags: Mapping[str, object], *, is_reset: bool, unset: Collection[str] = ()
) -> tuple[Settings, dict[str, object]]:
    """Add `flags` to the stored ones, unless `is_reset`. Return the settings and all the flags."""
    path = directory / SETTINGS_FILE_NAME
    all_flags = dict(flags)
    try:
        if path.exists() and not is_reset:
            stored = msgspec.json.decode(path.read_text("utf-8-sig"), type=_SettingsFile)
            all_flags = {k: v for k, v in stored.flags.items() if k not in unset} | all_flags
        settings = msgspec.convert(all_flags, Settings)
    except (OSError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        # Running with the defaults would lift the volunteer's limits.
        raise ConfigError(f"cannot use {path} ({error}); {_RESET_ADVICE}") from error
    if "serve_port" in flags and not settings.serve_weights:
        raise ConfigError(f"--serve-port {settings.serve_port} needs --serve-weights")
    return settings, all_flags


def save_flags(directory: Path, flags: dict[str, object]) -> None:
    path = directory / SETTINGS_FILE_NAME
    data = msgspec.json.format(msgspec.json.encode(_SettingsFile(1, flags))) + b"\n"
    # A start with no new flags must work on a full disk.
    if not path.exists() or path.read_bytes() != data:
        try:
            update_small_file(path, data)
        except OSError as error:
            raise ConfigError(f"cannot write {path}: {error.strerror}") from error


def change_settings(
    directory: Path, flags: Mapping[str, object], unset_flags: Collection[str]
) -> Settings:
    """Store `flags`, and restore the defaults of `unset_flags`. A running worker follows."""
    unset = {flag.lstrip("-").removeprefix("no-").replace("-", "_") for flag in unset_flags}
    if unknown := unset - {*Settings.__struct_fields__}:
        raise ConfigError(f"--unset names {min(unknown)!r}; expected a flag such as max-memory-mb")
    if not (directory / SETTINGS_FILE_NAME).exists():
        raise ConfigError(f"no worker has run in {directory}; pass the flags to `rollex worker`")
    with filelock.FileLock(directory / "settings.lock"):
        settings, all_flags = resolve_settings(directory, flags, is_reset=False, unset=unset)
        save_flags(directory, all_flags)
    return settings


def read_stored_settings(directory: Path) -> Settings | None:
    """Return None if the file is missing, which must not lift a running worker's limits."""
    if not (directory / SETTINGS_FILE_NAME).exists():
        return None
    return resolve_settings(directory, {}, is_reset=False)[0]


def format_flags(settings: Settings) -> str:
    """Return the flags that give `settings`."""
    defaults, flags = Settings(), []
    for name, value in msgspec.structs.asdict(settings).items():
        if value != getattr(defaults, name):
            flag = ("--no-" if value is False else "--") + name.replace("_", "-")
            flags.append(flag if isinstance(value, bool) else f"{flag} {value}")
    return " ".join(flags)
