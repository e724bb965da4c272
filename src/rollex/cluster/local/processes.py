"""`LocalCluster`: every role as its own process on this machine, on free loopback ports."""

import asyncio
import contextlib
import logging
import math
import os
import signal
from collections.abc import Mapping, Sequence
from itertools import product
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

from rollex.cluster.clients import create_clients
from rollex.cluster.config.credentials import Credential, load_security
from rollex.cluster.config.schema import (
    CONFIG_FILE_NAME,
    LEDGER_NODE_COUNT,
    LOOPBACK_HOST,
    CellConfig,
    Config,
    encode_cells,
    load_config,
)
from rollex.cluster.config.writer import update_config_file, write_derived_config
from rollex.cluster.exit_codes import ExitCode
from rollex.cluster.files import has_entry
from rollex.cluster.invites import create_invite
from rollex.cluster.local.ports import PortReservations
from rollex.cluster.local.supervisor import ROLLEX_COMMAND, Process, Supervisor, signal_group
from rollex.cluster.provisioning.changes import describe_creation, find_unfinished_command
from rollex.cluster.provisioning.directories import create_local_cluster
from rollex.cluster.provisioning.keys import replace_manifest_key
from rollex.cluster.roles import REPLICA_DIRECTORY_NAME, build_replica_options, build_store_marker
from rollex.cluster.upgrades import check_directory_is_prepared, is_cell_abandoned
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replica_protocol import BARRIER_REASON, LOST_DISKS_REASON, NO_LOG_REASON
from rollex.protocol.blobs import REQUIRED_COPY_COUNT
from rollex.protocol.errors import ConfigError, RollexError, UnavailableError
from rollex.protocol.queries import GetStatus, Status
from rollex.storage.locks import lock_directory
from rollex.transport.addresses import format_address, parse_address

START_TIMEOUT_S = 120.0
STORE_POLL_INTERVAL_S = 0.05
# A process that crashes this often in a row is taken to be unable to run.
MAX_CONSECUTIVE_CRASHES = 5
LOG_TAIL_LINE_COUNT = 15
# Holds each process's own configuration file, which has its admin port.
PROCESSES_DIRECTORY_NAME = "processes"

_logger = logging.getLogger(__name__)


def is_new_directory(config_path: Path) -> bool:
    """Return whether no local cluster has been created there, or its creation was interrupted."""
    return not has_entry(config_path) or (
        find_unfinished_command(config_path) == describe_creation(config_path)
        and load_config(config_path).listen_host == LOOPBACK_HOST
    )


class LocalCluster:
    """A cluster in `directory`, which is created if it is new and resumed otherwise.

    The processes are "replica-N" and "store-N" (together "ledger-N"), "gateway-N.M" (process M of
    "gateway-N"), "verifier-N", and those added later. A method's `name` is any of these. Each cell
    has `gateway_count` gateways and `verifier_count` verifiers, and N counts across the cells.
    Each verifier is a voter.

    The constructor only locks the directory and chooses ports, so processes can be added before
    `start`. `async with` calls `start` and `stop`. `overrides` has dotted configuration keys.
    With `is_restarted`, crashed processes are restarted.
    """

    def __init__(
        self,
        directory: Path,
        *,
        cell_count: int | None = None,
        gateway_count: int = 1,
        verifier_count: int = 1,
        overrides: Mapping[str, Any] | None = None,
        is_restarted: bool = False,
    ) -> None:
        self.directory = directory.absolute()
        self.config_path = self.directory / CONFIG_FILE_NAME
        self.processes: dict[str, Process] = {}
        # The port of /health and /metrics, by process name.
        self.admin_ports: dict[str, int] = {}
        # Known once cell 0 has answered, or else only for a cell that missed an upgrade.
        self.abandoned_cell_indexes: set[int] = set()
        self._is_restarted = is_restarted
        self._supervisor = Supervisor()
        self._groups: dict[str, list[Process]] = {}
        self._process_values: dict[str, dict[str, Any]] = {}
        with contextlib.ExitStack() as stack:
            stack.enter_context(lock_directory(self.directory))
            self._ports = stack.enter_context(contextlib.closing(PortReservations()))
            self.config = self._prepare_config(cell_count, gateway_count, overrides or {})
            self.security = load_security(self.config)
            (self.directory / "logs").mkdir(exist_ok=True)
            # An earlier start may have had more gateway processes.
            for path in (self.directory / PROCESSES_DIRECTORY_NAME).glob("gateway-*.toml"):
                path.unlink()
            for cell_index in range(len(self.config.list_cells())):
                if cell_index not in self.abandoned_cell_indexes:
                    self._add_cell_roles(cell_index, verifier_count)
            self._resources = stack.pop_all()

    async def __aenter__(self) -> Self:
        await self.start()
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.stop()

    async def start(self) -> None:
        """Start every process, set `clients`, and wait for two replicas and stores in each cell."""
        self._delete_markers()
        self._supervisor.open()
        self.clients = create_clients(self.config)
        self.ledger, self.blobs = self.clients.ledger, self.clients.blobs
        try:
            for name in self.processes:
                self.start_process(name)
            await self.wait_for_quorum()
            await self._wait_for_stores()
        except BaseException:
            await self.stop()
            raise

    async def stop(self) -> None:
        """Stop every process, the ledger last, and release the ports and the directory."""
        with self._resources:
            try:
                await self.clients.close()
                # Workers return their leases through the gateways, which need the ledger for that.
                for kept in (("replica-", "store-", "gateway-"), ("replica-", "store-")):
                    await self._supervisor.stop_processes(
                        process
                        for process in self.processes.values()
                        if not process.name.startswith(kept)
                    )
            finally:
                await self._supervisor.close()
            self._delete_markers()

    async def wait_for_quorum(self, timeout_s: float = START_TIMEOUT_S) -> None:
        deadline_s = asyncio.get_running_loop().time() + timeout_s
        while True:
            try:
                await self.fetch_cell_statuses(timeout_s=1)
                return
            except UnavailableError:
                self.check_processes()
                may_wait = self._is_restarted and deadline_s < math.inf
                if may_wait and (reason := await self._find_lost_disks_reason()):
                    # The recovery reads from the running nodes.
                    deadline_s = math.inf
                    _logger.warning("%s with `--config %s` while this runs", reason, self.directory)
                if asyncio.get_running_loop().time() > deadline_s:
                    raise

    async def fetch_cell_statuses(self, timeout_s: float) -> list[Status]:
        """Return the status of each cell that is not abandoned."""
        status = await self.clients.ledger.query(GetStatus(), timeout_s=timeout_s)
        self.abandoned_cell_indexes.update(status.abandoned_cell_indexes)
        _, *others = self.get_active_cells().values()
        return [status, *[await c.ledger.query(GetStatus(), timeout_s=timeout_s) for c in others]]

    def get_active_cells(self) -> dict[int, CellClients]:
        cells = enumerate(self.clients.cells)
        return {index: cell for index, cell in cells if index not in self.abandoned_cell_indexes}

    def check_processes(self) -> None:
        """Raise an error with the end of its log if a process has failed and will not recover."""
        for process in self.processes.values():
            if process.exit_code == ExitCode.INVALID_CONFIGURATION:
                message = f"\n{self._read_log_tail(process)}".rpartition("\nerror: ")[2]
                raise ConfigError(f"{process.name} refuses its configuration: {message}")
            has_failed = process.is_finished and process.exit_code == ExitCode.FAILURE
            if has_failed or process.consecutive_crash_count >= MAX_CONSECUTIVE_CRASHES:
                tail = self._read_log_tail(process)
                raise RollexError(f"{process.name} failed; the end of {process.log_path}:\n{tail}")

    async def create_invite(self, account: str | None = None, max_uses: int | None = None) -> str:
        """Return an invite code. Without `account`, each machine that uses it gets a new one."""
        return await create_invite(self.config, self.ledger, "local", account, max_uses)

    # Changing the set of processes.

    def add_process(
        self, name: str, command: Sequence[str], environment: Mapping[str, str] | None = None
    ) -> Process:
        """Add a process, which `start` or a later `start_process` runs."""
        log_path = self.directory / "logs" / f"{name}.log"
        # Workers honour a configured proxy even for loopback, where it cannot reach this cluster.
        no_proxy = os.environ.get("no_proxy", os.environ.get("NO_PROXY", ""))
        environment = {"no_proxy": f"{no_proxy},{LOOPBACK_HOST}".lstrip(","), **(environment or {})}
        process = Process(name, list(command), log_path, environment, self._is_restarted)
        self.processes[name] = process
        return process

    def add_role(
        self,
        name: str,
        arguments: Sequence[str],
        values: Mapping[str, Any] | None = None,
        environment: Mapping[str, str] | None = None,
    ) -> Process:
        """Add `rollex ARGUMENTS`, such as ["learner"], with its own configuration file.

        That file has the cluster's configuration, a free admin port and the dotted `values`.
        """
        self.admin_ports[name] = self._ports.reserve_port()
        roles = ("replica", "store", "gateway", "verifier", "learner", "dashboard")
        role = next(argument for argument in arguments if argument in roles)
        self._process_values[name] = {
            f"admin.{role}_port": self.admin_ports[name],
            **(values or {}),
        }
        config_flag = f"--config={self.get_config_path(name)}"
        return self.add_process(name, [*ROLLEX_COMMAND, *arguments, config_flag], environment)

    def add_worker(
        self,
        name: str,
        invite: str,
        arguments: Sequence[str] = (),
        command: Sequence[str] = (*ROLLEX_COMMAND, "worker"),
    ) -> Process:
        """Add a worker, with an identity that is kept in the cluster's directory."""
        data_flag = f"--data-dir={self.get_data_directory(name)}"
        command = [*command, f"--invite={invite}", data_flag, *arguments]
        return self.add_process(name, command, {"ROLLEX_DEDICATED": "1"})

    # Controlling processes.

    def start_process(self, name: str) -> None:
        for process in self.get_processes(name):
            if process.name in self._process_values:
                values = self._process_values[process.name]
                write_derived_config(self.get_config_path(process.name), self.config, values)
            self._supervisor.start_process(process)

    async def stop_process(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        """Signal `name` and wait for its exit. It stays down until `start_process`."""
        await self._supervisor.stop_processes(self.get_processes(name), signal_number)

    def signal_process(self, name: str, signal_number: int) -> None:
        """Send a signal, such as SIGSTOP, to `name` and its descendants."""
        for process in self.get_processes(name):
            signal_group(process, signal_number)

    # Looking up processes and files.

    def get_processes(self, name: str) -> list[Process]:
        return self._groups.get(name) or [self.processes[name]]

    def get_config_path(self, name: str) -> Path:
        return self.directory / PROCESSES_DIRECTORY_NAME / f"{name}.toml"

    def get_data_directory(self, name: str) -> Path:
        """For "ledger-N", the directory has the subdirectories "replica" and "store"."""
        return self.config.data_directory / name

    def get_marker_path(self, node_index: int) -> Path:
        return build_replica_options(*self._locate_node(node_index)).marker_path

    def read_log(self, name: str) -> str:
        log_path = self.processes[name].log_path
        return log_path.read_text(errors="replace") if log_path and log_path.exists() else ""

    async def _find_lost_disks_reason(self) -> str | None:
        cells = [await cell.ledger.get_node_statuses() for cell in self.get_active_cells().values()]
        reasons = (node.waiting_reason for nodes in cells for node in nodes if node)
        return next((each for each in reasons if each in (LOST_DISKS_REASON, NO_LOG_REASON)), None)

    async def _wait_for_stores(self) -> None:
        """A store registers only after the election. Until two have, `rollex status` fails."""
        deadline_s = asyncio.get_running_loop().time() + START_TIMEOUT_S
        for cell in self.get_active_cells().values():
            while True:
                nodes = [*filter(None, await cell.ledger.get_node_statuses())]
                if any(n.role == "leader" and n.waiting_reason == BARRIER_REASON for n in nodes):
                    raise RollexError(BARRIER_REASON)
                if sum(node.is_store_registered for node in nodes) >= REQUIRED_COPY_COUNT:
                    break
                self.check_processes()
                if asyncio.get_running_loop().time() > deadline_s:
                    raise UnavailableError(
                        f"fewer than two blob stores have registered within {START_TIMEOUT_S:g} s"
                    )
                await asyncio.sleep(STORE_POLL_INTERVAL_S)

    def _read_log_tail(self, process: Process) -> str:
        return "\n".join(self.read_log(process.name).splitlines()[-LOG_TAIL_LINE_COUNT:])

    def _locate_node(self, node_index: int) -> tuple[Config, int]:
        """Return the configuration of the node's cell, and the node's index in that cell."""
        cell_index, index = divmod(node_index, LEDGER_NODE_COUNT)
        return self.config.select_cell(cell_index), index

    def _delete_markers(self) -> None:
        """The three nodes start together, so they recover from each other without markers."""
        for node_index in range(LEDGER_NODE_COUNT * len(self.config.list_cells())):
            self.get_marker_path(node_index).unlink(missing_ok=True)
            build_store_marker(*self._locate_node(node_index)).path.unlink(missing_ok=True)

    def _prepare_config(
        self, cell_count: int | None, gateway_count: int, overrides: Mapping[str, Any]
    ) -> Config:
        """Store the overrides and the ports. A port is kept if it is free, so invites last."""
        is_new = is_new_directory(self.config_path)
        if is_new:
            create_local_cluster(self.directory, overrides)
        config = load_config(self.config_path, overrides)
        if config.listen_host != LOOPBACK_HOST:
            raise ConfigError(
                f"{self.config_path} has listen_host {config.listen_host!r}, so it describes "
                "separate machines; start each role with its own command"
            )

        cells = config.list_cells()
        if cell_count is not None and cell_count < len(cells):
            raise ConfigError(f"{self.directory} has {len(cells)} cells; none can be removed")

        for cell_config, index in product(
            map(config.select_cell, range(len(cells))), range(LEDGER_NODE_COUNT)
        ):
            directory = cell_config.get_node_directory(index) / REPLICA_DIRECTORY_NAME
            try:
                check_directory_is_prepared(cell_config, directory, self.directory)
            except ConfigError:
                # No release can prepare an abandoned cell that has no quorum.
                if not is_cell_abandoned(config, cell_config.cell_index, REPLICA_DIRECTORY_NAME):
                    raise
                self.abandoned_cell_indexes.add(cell_config.cell_index)

        if not has_entry(config.credentials_directory / Credential.MANIFEST_KEY):
            # The directory is from before 0.5.0.
            replace_manifest_key(config.credentials_directory)

        # These come first, so that no other process is given one of them.
        named_ports = {
            key: self._reserve_named_port(key, port)
            for key, port in [
                ("gateway.port", config.gateway.port),
                ("dashboard.port", config.dashboard.port),
            ]
            if key in overrides
        }
        previous_cells = {} if is_new else dict(enumerate(cells))
        cells = [
            self._reserve_cell(
                previous_cells.get(index),
                gateway_count,
                config.tls,
                None if index else named_ports.get("gateway.port"),
            )
            for index in range(cell_count or len(cells))
        ]
        values = encode_cells(cells) | {
            "gateway.port": urlsplit(cells[0].gateway_urls[0]).port,
            "dashboard.port": named_ports.get("dashboard.port")
            or self._ports.reserve_port(0 if is_new else config.dashboard.port),
        }
        return update_config_file(self.config_path, {**overrides, **values})

    def _reserve_named_port(self, key: str, port: int) -> int:
        if self._ports.reserve_port(port) != port:
            raise ConfigError(f"{key} is {port}, which is in use")
        return port

    def _reserve_cell(
        self, previous: CellConfig | None, gateway_count: int, has_tls: bool, first_port: int | None
    ) -> CellConfig:
        """`first_port` is already reserved for the first gateway."""

        def reserve_addresses(previous_addresses: Sequence[str], count: int) -> list[str]:
            ports = [parse_address(address)[1] for address in previous_addresses] + [0] * count
            return [
                format_address(LOOPBACK_HOST, self._ports.reserve_port(p)) for p in ports[:count]
            ]

        replicas = previous.replica_addresses if previous else []
        stores = previous.store_addresses if previous else []
        urls = previous.gateway_urls if previous else []
        gateways = [format_address(LOOPBACK_HOST, first_port)] if first_port else []
        previous_gateways = [urlsplit(url).netloc for url in urls if urlsplit(url).port]
        gateways += reserve_addresses(
            previous_gateways[len(gateways) :], gateway_count - len(gateways)
        )
        return CellConfig(
            reserve_addresses(replicas, LEDGER_NODE_COUNT),
            reserve_addresses(stores, LEDGER_NODE_COUNT),
            [f"{'https' if has_tls else 'http'}://{address}" for address in gateways],
            replacement_counts=previous.replacement_counts if previous else [],
        )

    def _add_cell_roles(self, cell_index: int, verifier_count: int) -> None:
        def add_role(name: str, arguments: list[str], values: dict[str, Any]) -> Process:
            return self.add_role(name, arguments, {"cell_index": cell_index, **values})

        for node_index in range(LEDGER_NODE_COUNT):
            index = cell_index * LEDGER_NODE_COUNT + node_index
            self._groups[f"ledger-{index}"] = [
                add_role(f"{part}-{index}", ["ledger", part], {"ledger.node_index": node_index})
                for part in ("replica", "store")
            ]
        urls = self.config.list_cells()[cell_index].gateway_urls
        for index, url in enumerate(urls, cell_index * len(urls)):
            values: dict[str, Any] = {"gateway.port": urlsplit(url).port}
            self._groups[f"gateway-{index}"] = [
                add_role(f"gateway-{index}.{number}", ["gateway", "--process-index=0"], values)
                for number in range(self.config.gateway.process_count)
            ]
        names = [f"verifier-{cell_index * verifier_count + n}" for n in range(verifier_count)]
        for name in names:
            values = {"data_directory": self.get_data_directory(name)}
            # A sole verifier has the default host, so that one started by hand adds no voter.
            if verifier_count > 1:
                values["verifier.voter"] = {"host": name, "required_hosts": names}
            add_role(name, ["verifier"], values)
