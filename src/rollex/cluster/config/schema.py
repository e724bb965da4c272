"""The typed configuration: defaults, then a TOML file, then overrides from flags."""

import ipaddress
import os
import re
import tomllib
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from typing import Annotated, Any, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from rollex.learner.builtin.options import LearnerOptions
from rollex.protocol.cells import MAX_CELL_COUNT
from rollex.protocol.devices import DeviceKind
from rollex.protocol.errors import ConfigError, RollexError
from rollex.protocol.messages import MAX_LISTED_GATEWAYS
from rollex.protocol.roles import Role
from rollex.protocol.settings import RunSettings
from rollex.transport.addresses import MAX_PORT, parse_address

CONFIG_FILE_NAME = "rollex.toml"
DEFAULT_MARKER_DIRECTORY = Path("/dev/shm")
LEDGER_NODE_COUNT = 3
LOOPBACK_HOST = "127.0.0.1"
MIN_AUDIT_RATE = 0.05
# The roles of which each cell has its own processes. Each has a table of its name.
CELL_ROLES = (Role.LEDGER, Role.GATEWAY, Role.VERIFIER)

_Port = Annotated[int, Meta(ge=1, le=MAX_PORT)]
_ProcessCount = Annotated[int, Meta(ge=1, le=256)]
_PoolSize = Annotated[int, Meta(ge=0, le=256)]
_Rate = Annotated[float, Meta(gt=0, le=1e9)]
# The cells for which a machine runs a role. None stands for `Config.cell_index`.
_CellIndexes = list[Annotated[int, Meta(ge=0)]] | None
_NodeAddresses = Annotated[
    list[str], Meta(min_length=LEDGER_NODE_COUNT, max_length=LEDGER_NODE_COUNT)
]

# By node index: how often `rollex ledger replace` has assigned that node. Absent values are 0.
_ReplacementCounts = Annotated[
    list[Annotated[int, Meta(ge=0, lt=2**31)]], Meta(max_length=LEDGER_NODE_COUNT)
]

_ADDRESS_KEYS = {
    "ledger",
    "ledger.replica_addresses",
    "ledger.store_addresses",
    "ledger.replacement_counts",
    "cells",
}


class _Table(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class LedgerConfig(_Table, frozen=True):
    replica_addresses: _NodeAddresses
    store_addresses: _NodeAddresses
    # The index of this machine in both lists, and in those of its other cells.
    node_index: Annotated[int, Meta(ge=0, lt=LEDGER_NODE_COUNT)] | None = None
    # See `cluster.marker_directory`.
    marker_directory: Path = DEFAULT_MARKER_DIRECTORY
    cell_indexes: _CellIndexes = None
    replacement_counts: _ReplacementCounts = []

    def __post_init__(self) -> None:
        _check_addresses(self.replica_addresses + self.store_addresses)


class CellConfig(_Table, frozen=True, omit_defaults=True):
    replica_addresses: _NodeAddresses
    store_addresses: _NodeAddresses
    gateway_urls: Annotated[list[str], Meta(min_length=1, max_length=MAX_LISTED_GATEWAYS)]
    # Added to `gateway.port` and the admin ports. The cells of one machine differ in it.
    port_offset: Annotated[int, Meta(ge=0, lt=MAX_PORT)] = 0
    replacement_counts: _ReplacementCounts = []

    def __post_init__(self) -> None:
        _check_gateway_urls("gateway_urls", self.gateway_urls)

    def list_replacement_counts(self) -> list[int]:
        return self.replacement_counts + [0] * (LEDGER_NODE_COUNT - len(self.replacement_counts))


def _check_addresses(addresses: list[str]) -> None:
    for address, count in Counter(addresses).items():
        try:
            parse_address(address)
        except RollexError as error:
            raise ValueError(str(error)) from error
        if count > 1:
            raise ValueError(f"address {address!r} is listed twice")


def _check_gateway_urls(key: str, urls: list[str]) -> None:
    for url in urls:
        scheme, host = _parse_url(key, url)
        if scheme == "http" and not is_loopback(host):
            raise ValueError(f"{key} has {url!r}; off loopback the scheme must be https")


def _parse_url(key: str, url: str) -> tuple[str, str]:
    """Return the scheme and the host of an HTTP or HTTPS URL."""
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
        raise ValueError(f"{key} has {url!r}, which is not https://HOST[:PORT]")
    if not parts.hostname.isascii():
        raise ValueError(f"{key} has {url!r}; write its host in the ASCII form, as xn--...")
    return parts.scheme, parts.hostname


class RelayConfig(_Table, frozen=True):
    url: str
    egress_mbit_s: _Rate
    # Off loopback, HTTP shows the weights and the workers' download tokens to the network.
    allow_plain_http: bool = False

    def __post_init__(self) -> None:
        scheme, host = _parse_url("url", self.url)
        if scheme == "http" and not (self.allow_plain_http or is_loopback(host)):
            raise ValueError(
                f"url {self.url!r} would send weights and download tokens in clear; use https, or "
                "set allow_plain_http = true for this relay"
            )


class GatewayConfig(_Table, frozen=True):
    # The URLs of cell 0's gateways as volunteers reach them. Invites carry them.
    urls: Annotated[list[str], Meta(min_length=1)]
    port: _Port = 7443
    process_count: _ProcessCount = 1
    # A certificate from a public CA. Without one, the gateway presents the machine's own.
    certificate_file: Path | None = None
    key_file: Path | None = None
    # The only TLS key exchange offered to volunteers. Either cuts a handshake from 2.1 to 0.35 ms
    # where OpenSSL would negotiate P-384. Off, because it replaces the host's list of groups,
    # including post-quantum ones. See journal/gateway-overload.md.
    key_exchange_group: Literal["X25519", "prime256v1"] | None = None
    # The rate at which this gateway, all its processes together, may send weights.
    weight_egress_mbit_s: _Rate | None = None
    relays: list[RelayConfig] = []
    # Let workers fetch weights from peers with private addresses. Always on for loopback.
    allow_private_peers: bool = False
    cell_indexes: _CellIndexes = None

    def __post_init__(self) -> None:
        if (self.certificate_file is None) != (self.key_file is None):
            raise ValueError("certificate_file and key_file must be set together")
        _check_gateway_urls("urls", self.urls)


class Voter(_Table, frozen=True):
    """A verifier host. All of its processes together have one vote."""

    host: Annotated[str, Meta(min_length=1, max_length=253)] = "localhost"
    # A standby gets only the checks that no other host can take.
    is_standby: bool = False
    # The hosts of the cell that count as voters even if they have never started.
    required_hosts: list[str] = []
    # The same for a host of several cells, whose `required_hosts` are those of its first.
    required_hosts_by_cell: dict[int, list[str]] | UnsetType = UNSET


class VerifierConfig(_Table, frozen=True):
    # Processes that rescore and re-execute. The default is one per core, or per four on a standby.
    process_count: _ProcessCount | None = None
    # Setting either gives each kind of check its own processes. With 0, the host does not run it.
    rescore_process_count: _PoolSize | None = None
    audit_process_count: _PoolSize | None = None
    # Only for a directory that has the cluster's secret and no voter.json, as that of `rollex up`.
    voter: Voter = Voter()
    # Whether the self-test includes the scores that the learner stored with the problems.
    tests_scoring_cases: bool = True
    # The cores to use. The default is all of them, or a quarter on a standby.
    core_count: _ProcessCount | None = None
    # These three are for the audits of a threaded policy, such as `int8`.
    device: DeviceKind = DeviceKind.AUTO
    max_memory_mb: Annotated[int, Meta(ge=1)] | None = None
    max_gpu_memory_mb: Annotated[int, Meta(ge=1)] | None = None
    cell_indexes: _CellIndexes = None

    def __post_init__(self) -> None:
        if self.rescore_process_count == self.audit_process_count == 0:
            raise ValueError("rescore_process_count and audit_process_count cannot both be 0")


class DashboardConfig(_Table, frozen=True):
    port: _Port = 7480
    # What a visitor without the admin token may read.
    public: Literal["nothing", "leaderboard", "everything"] = "leaderboard"


class AdminConfig(_Table, frozen=True):
    """The ports of /health and /metrics. Those of a gateway's processes begin at `gateway_port`."""

    replica_port: _Port = 7410
    store_port: _Port = 7411
    verifier_port: _Port = 7412
    learner_port: _Port = 7413
    dashboard_port: _Port = 7414
    gateway_port: _Port = 7420


class LogConfig(_Table, frozen=True):
    level: Literal["debug", "info", "warning", "error"] = "info"
    # "auto" is text on a terminal and JSON elsewhere.
    format: Literal["auto", "json", "text"] = "auto"


@dataclass(frozen=True)
class ConfigSource:
    """The file of a `Config`, and the ledger addresses that it had. It is not compared."""

    path: Path = field(compare=False)
    addresses: list[str] = field(compare=False)


class Config(_Table, frozen=True):
    """One machine's view of a cluster. Relative paths in a file start at its directory."""

    ledger: LedgerConfig
    gateway: GatewayConfig
    data_directory: Path
    credentials_directory: Path
    format: Literal[1] = 1
    listen_host: str = LOOPBACK_HOST
    tls: bool = False
    # Cells 1 and up. `ledger` and `gateway.urls` describe cell 0.
    cells: Annotated[list[CellConfig], Meta(max_length=MAX_CELL_COUNT - 1)] = []
    # The cell of this machine's ledger node, gateway and verifier, unless `cell_indexes` is set.
    cell_index: Annotated[int, Meta(ge=0)] = 0
    verifier: VerifierConfig = VerifierConfig()
    learner: LearnerOptions = LearnerOptions()
    dashboard: DashboardConfig = DashboardConfig()
    admin: AdminConfig = AdminConfig()
    log: LogConfig = LogConfig()
    run: RunSettings = RunSettings()
    # Identifies a `run` that may differ from the ledger's. See `cluster.unconfirmed_settings`.
    unconfirmed_run_digest: str | None = None
    # No key of the file: `parse_config` sets it, unless an override has set an address.
    source: ConfigSource | None = None

    def __post_init__(self) -> None:
        audit_rate = self.run.verification.min_audit_rate
        if audit_rate < MIN_AUDIT_RATE:
            raise ValueError(
                f"run.verification.min_audit_rate {audit_rate} is below {MIN_AUDIT_RATE}"
            )
        if self.cell_index > len(self.cells):
            raise ValueError(f"cell_index is {self.cell_index}; the last cell is {len(self.cells)}")
        for role in CELL_ROLES:
            if max(indexes := self.list_cell_indexes(role), default=0) > len(self.cells):
                raise ValueError(
                    f"{role}.cell_indexes is {indexes}; the last cell is {len(self.cells)}"
                )
        marker_directory = Path(os.path.normpath(self.ledger.marker_directory))
        if marker_directory.is_relative_to(os.path.normpath(self.data_directory)):
            raise ValueError(
                f"ledger.marker_directory {marker_directory} is inside data_directory, so an old "
                "copy of the data would pass for the current one"
            )
        addresses = self.list_ledger_addresses()
        _check_addresses(addresses)
        for host in [self.listen_host, *(parse_address(address)[0] for address in addresses)]:
            if not self.tls and not is_loopback(host):
                raise ValueError(f"tls must be true, because host {host!r} is not loopback")

    def list_cells(self) -> list[CellConfig]:
        ledger = self.ledger
        host_cell = CellConfig(
            ledger.replica_addresses,
            ledger.store_addresses,
            self.gateway.urls,
            replacement_counts=ledger.replacement_counts,
        )
        return [host_cell, *self.cells]

    def list_ledger_addresses(self) -> list[str]:
        return [a for c in self.list_cells() for a in c.replica_addresses + c.store_addresses]

    def get_own_cell(self) -> CellConfig:
        return self.list_cells()[self.cell_index]

    def list_cell_indexes(self, role: Role) -> list[int]:
        """Return the cells that this machine serves if it runs `role`, one of `CELL_ROLES`."""
        indexes = getattr(self, role).cell_indexes
        return [self.cell_index] if indexes is None else sorted(set(indexes))

    def has_ledger_node(self, cell_index: int) -> bool:
        is_listed = cell_index in self.list_cell_indexes(Role.LEDGER)
        return is_listed and self.ledger.node_index is not None

    def select_cell(self, cell_index: int) -> "Config":
        """Return the configuration of a machine in that cell."""
        return msgspec.structs.replace(self, cell_index=cell_index)

    def get_gateway_admin_port(self, process_index: int) -> int:
        """Count from `admin.gateway_port`, past the ports that volunteers and browsers use."""
        ports = range(self.admin.gateway_port, MAX_PORT + 1)
        free_ports = (
            port for port in ports if port not in (self.gateway.port, self.dashboard.port)
        )
        if (port := next(islice(free_ports, process_index, None), None)) is None:
            raise ConfigError(
                f"admin.gateway_port {ports.start} leaves no port for process {process_index}"
            )
        return port

    def get_cell_port(self, port: int) -> int:
        """Return what `port`, of a role in `CELL_ROLES`, is in the cell `cell_index`."""
        if port + (offset := self.get_own_cell().port_offset) > MAX_PORT:
            raise ConfigError(
                f"port {port} plus cell {self.cell_index}'s port_offset {offset} exceeds {MAX_PORT}"
            )
        return port + offset

    def get_node_index(self) -> int:
        if self.ledger.node_index is None:
            raise ConfigError("ledger.node_index is not set; pass --index 0, 1 or 2")
        return self.ledger.node_index

    def get_node_directory(self, node_index: int) -> Path:
        """Return the directory that holds all durable state of a node of this machine's cell."""
        return self.data_directory / f"ledger-{self.cell_index * LEDGER_NODE_COUNT + node_index}"

    def get_replacement_count(self, node_index: int) -> int:
        return self.get_own_cell().list_replacement_counts()[node_index]

    def get_checkpoint_record_path(self, node_index: int) -> Path:
        """Return the file in which a node of cell 0 lists the checkpoints that backups need."""
        return self.data_directory / f"backup-checkpoints-{node_index}.json"


def encode_cells(cells: Iterable[CellConfig]) -> dict[str, Any]:
    """Return the dotted keys for which `Config.list_cells` gives `cells`."""
    host_cell, *remote_cells = cells
    counts = host_cell.replacement_counts
    return {
        "ledger.replica_addresses": host_cell.replica_addresses,
        "ledger.store_addresses": host_cell.store_addresses,
        **({"ledger.replacement_counts": counts} if counts else {}),
        "gateway.urls": host_cell.gateway_urls,
        **({"cells": msgspec.to_builtins(remote_cells)} if remote_cells else {}),
    }


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def find_config_file(path: Path | str) -> Path:
    """Accept a configuration file or the directory that holds it."""
    path = Path(path).absolute()
    return path / CONFIG_FILE_NAME if path.is_dir() else path


def read_config_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except FileNotFoundError as error:
        raise ConfigError(
            f"{path} does not exist; pass --config, or create it with `rollex init`"
        ) from error
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigError(f"cannot read {path} as UTF-8 text: {error}") from error


def load_config(path: Path | str, overrides: Mapping[str, Any] | None = None) -> Config:
    """Read the file at `path`. `overrides` maps dotted keys, such as "run.max_lag", to values."""
    path = find_config_file(path)
    return parse_config(read_config_text(path), path, overrides)


def parse_config(text: str, path: Path, overrides: Mapping[str, Any] | None = None) -> Config:
    def resolve_path(_type: type, value: Any) -> Path:
        if not isinstance(value, str | Path):
            raise TypeError(f"Expected a path, got `{type(value).__name__}`")
        try:
            return path.parent / Path(value).expanduser()
        except RuntimeError as error:
            raise ValueError("No such home directory") from error

    default_paths = {"data_directory": "data", "credentials_directory": "credentials"}
    tables = default_paths | _parse_toml(text, path)
    apply_overrides(tables, overrides or {})
    try:
        config = msgspec.convert(tables, Config, dec_hook=resolve_path)
    except msgspec.ValidationError as error:
        detail = _describe_error(error, tables)
        is_override = any(key in detail for key in overrides or ())
        prefix = "cannot apply the given settings to " if is_override else ""
        raise ConfigError(f"{prefix}{path}: {detail}") from error
    is_overridden = not _ADDRESS_KEYS.isdisjoint(overrides or ())
    source = None if is_overridden else ConfigSource(path, config.list_ledger_addresses())
    return msgspec.structs.replace(config, source=source)


def apply_overrides(tables: dict[str, Any], overrides: Mapping[str, Any]) -> None:
    for dotted_key, value in overrides.items():
        # As in TOML, a name in quotes may contain dots.
        parts = re.findall(r'(?:^|\.)(?:"([^"]*)"(?=\.|$)|([^.]*))', dotted_key)
        *table_names, key = map("".join, parts)
        table = tables
        for name in table_names:
            if name not in table:
                table[name] = {}
            table = table[name]
            if not isinstance(table, dict):
                raise ConfigError(f"cannot set {dotted_key}: {name} is not a table")
        table[key] = value


def read_overrides(path: Path) -> dict[str, Any]:
    """Return the keys of a partial configuration file as dotted overrides."""

    def flatten_table(table: dict[str, Any], prefix: str) -> Iterator[tuple[str, Any]]:
        for key, value in table.items():
            # A plug-in's name and options belong together, so they are replaced as one value.
            if isinstance(value, dict) and "name" not in value:
                yield from flatten_table(value, f"{prefix}{key}.")
            else:
                yield prefix + key, value

    return dict(flatten_table(_parse_toml(read_config_text(path), path), ""))


def parse_assignments(assignments: Sequence[str]) -> dict[str, Any]:
    """Parse `--set KEY=VALUE` flags. A value that is not valid TOML is taken as a string."""
    overrides = {}
    for assignment in assignments:
        key, separator, text = assignment.partition("=")
        if not separator or not key.strip():
            raise ConfigError(f"--set {assignment!r} is not KEY=VALUE")
        try:
            overrides[key.strip()] = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            overrides[key.strip()] = text
    return overrides


def _parse_toml(text: str, path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        raise ConfigError(f"{path} is not valid TOML: {error}") from error


def _describe_error(error: msgspec.ValidationError, tables: dict[str, Any]) -> str:
    """Restate a validation error in terms of the file's dotted keys, with the refused value."""
    message, _, location = str(error).partition(" - at `$.")
    dotted_key = location.removesuffix("`")
    if match := re.fullmatch(r"Object (contains unknown|missing required) field `(.*)`", message):
        problem = "unknown key" if match[1] == "contains unknown" else "missing key"
        return f"{problem} {dotted_key}{'.' if dotted_key else ''}{match[2]}"
    if not dotted_key:
        return message
    value: Any = tables
    for name in dotted_key.split("."):
        value = value.get(name, {}) if isinstance(value, dict) else {}
    shown_value = "" if isinstance(value, dict) else f" = {value!r}"
    return f"{dotted_key}{shown_value}: {message[0].lower()}{message[1:]}"
