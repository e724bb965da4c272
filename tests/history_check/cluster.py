"""Runs unchanged rollex programs as separate processes, with a proxy on every link to a ledger."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import psutil
from host_faults import SLEEP_PATCH, build_clock_environment
from proxy import HOST, Link, ProxyEndpoint

from rollex.cluster.provisioning.certificates import issue_certificate

HARNESS_DIRECTORY = Path(__file__).absolute().parent
CLIENT_SOURCES = ["learner-0-0", "learner-0-1", "operator-0-0"]
# It connects without a proxy.
OBSERVER = "observer-0-0"
THROTTLE_PERIOD_S = 0.1
REPLACEMENT_HOSTS = [f"127.0.0.{index}" for index in range(2, 34)]


class ScenarioTimeoutError(Exception):
    """A condition did not hold within its timeout."""


def throttle_processes(processes, share, period_count=20):
    """It runs in a thread, since a busy event loop would stretch the periods."""
    phases = (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)
    for signal_number, phase_share in phases * period_count:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        time.sleep(phase_share * THROTTLE_PERIOD_S)


async def wait_until(condition, description, timeout_s=60.0, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while True:
        result = condition()
        if asyncio.iscoroutine(result):
            result = await result
        if result:
            return result
        if time.monotonic() > deadline:
            raise ScenarioTimeoutError(f"timeout of {timeout_s} s while waiting for {description}")
        await asyncio.sleep(interval_s)


def parse_name(name):
    """A process is named ROLE-CELL-INDEX."""
    role, cell_index, index = name.split("-")
    return role, int(cell_index), int(index)


def format_toml_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{k} = {format_toml_value(v)}" for k, v in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


class Cluster:
    def __init__(self, directory, base_port, cell_count, run_settings, record_event):
        self.directory, self.cell_count = directory, cell_count
        self.run_settings, self.record_event = run_settings, record_event
        self.servers = self.list_names("replica") + self.list_names("store")
        self.roles = self.servers + self.list_names("gateway") + self.list_names("verifier")
        ports = iter(range(base_port, base_port + 200 * cell_count))
        self.ports = {name: next(ports) for name in self.servers + self.list_names("gateway")}
        self.sources = self.roles + CLIENT_SOURCES
        self.admin_ports = {name: next(ports) for name in [*self.sources, OBSERVER]}
        self.proxy_ports, self.links, call_times = {}, {}, {}
        failing_votes = defaultdict(list)
        for source in self.sources:
            role, cell_index, _ = parse_name(source)
            for target in self.servers:
                target_role, target_cell_index, _ = parse_name(target)
                is_used = source in CLIENT_SOURCES or target_cell_index in (0, cell_index)
                if is_used and source != target:
                    is_reconciler = role == "replica" and cell_index != target_cell_index
                    is_client = role in ("verifier", "learner") or is_reconciler
                    is_recorded = is_client and target_role == "replica"
                    self.proxy_ports[source, target] = next(ports)
                    self.links[source, target] = Link(
                        self.ports[target], is_recorded, record_event, call_times, failing_votes
                    )
        self.processes, self.listeners = {}, {}
        # By server, the address of its proxies. A replacement machine gets another one.
        self.proxy_hosts, self.replacement_count = dict.fromkeys(self.servers, HOST), 0
        self.configured_cell_count = cell_count
        self.python_path = Path(sys.executable)
        # If True, servers start with the undo journal that a power loss needs.
        self.has_undo_journals = False
        self.has_tls = self.has_clock_offsets = False
        import_paths = [directory / "plugins", HARNESS_DIRECTORY, os.environ.get("PYTHONPATH")]
        self.environment = os.environ | {
            "PYTHONPATH": os.pathsep.join(map(str, filter(None, import_paths))),
            "OPENBLAS_NUM_THREADS": "1",
        }

    @property
    def rollex_path(self):
        return self.python_path.with_name("rollex")

    def set_cell_count(self, cell_count, abandoned_count=0):
        """Use only the first `cell_count` of the cells for which ports are reserved."""
        self.cell_count = cell_count
        self.configured_cell_count = cell_count + abandoned_count
        self.servers = self.list_names("replica") + self.list_names("store")
        self.roles = self.servers + self.list_names("gateway") + self.list_names("verifier")
        self.sources = self.roles + CLIENT_SOURCES

    def add_cell(self):
        """Write the configurations as `rollex cell add` does, and start the new cell's roles."""
        self.set_cell_count(self.cell_count + 1)
        for source in [*self.sources, OBSERVER]:
            self.write_config(source)
        self.start_roles(*self.list_cell_roles(self.cell_count - 1))

    def list_cell_roles(self, cell_index):
        return [name for name in self.roles if parse_name(name)[1] == cell_index]

    def list_names(self, role, cell_index=None):
        cell_indexes = range(self.cell_count) if cell_index is None else [cell_index]
        count = 2 if role == "gateway" else 3
        return [f"{role}-{cell}-{index}" for cell in cell_indexes for index in range(count)]

    def list_gateway_urls(self, cell_index):
        scheme, names = "https" if self.has_tls else "http", self.list_names("gateway", cell_index)
        return [f"{scheme}://{HOST}:{self.ports[name]}" for name in names]

    def get_config_path(self, source):
        return self.directory / f"{source}.toml"

    def get_node_directory(self, cell_index, node_index):
        return self.directory / "data" / f"ledger-{3 * cell_index + node_index}"

    def get_journal_directory(self, cell_index, node_index):
        return self.get_node_directory(cell_index, node_index).with_suffix(".undo")

    def delete_journal(self, cell_index, node_index):
        """Call after replacing files of a stopped node. All its writes then count as synced."""
        shutil.rmtree(self.get_journal_directory(cell_index, node_index), ignore_errors=True)

    def get_marker_directory(self, cell_index, node_index):
        """No disk fault copies or restores it. Deleting it simulates a reboot."""
        return self.directory / f"markers-{cell_index}-{node_index}"

    def get_address(self, source, target):
        if (source, target) in self.proxy_ports:
            return f"{self.proxy_hosts[target]}:{self.proxy_ports[source, target]}"
        return f"{HOST}:{self.ports[target]}"

    def write_config(self, source):
        def list_addresses(role, cell):
            return [self.get_address(source, target) for target in self.list_names(role, cell)]

        role, cell_index, index = parse_name(source)
        values = {
            "data_directory": f"data/{source}" if role == "verifier" else "data",
            "credentials_directory": "init/credentials",
            "cell_index": cell_index,
            "tls": self.has_tls,
            "cells": [
                {
                    "replica_addresses": list_addresses("replica", cell),
                    "store_addresses": list_addresses("store", cell),
                    "gateway_urls": self.list_gateway_urls(cell),
                }
                for cell in range(1, self.configured_cell_count)
            ],
            "ledger.replica_addresses": list_addresses("replica", 0),
            "ledger.store_addresses": list_addresses("store", 0),
            "ledger.marker_directory": self.get_marker_directory(cell_index, index).name,
            "gateway.urls": self.list_gateway_urls(0),
            "gateway.port": self.ports[source if role == "gateway" else "gateway-0-0"],
            "verifier.process_count": int(os.environ.get("VERIFIER_PROCESS_COUNT", 1)),
        }
        if role == "verifier":
            hosts = self.list_names("verifier", cell_index)
            values["verifier.voter"] = {"host": source, "required_hosts": hosts}
        for admin_role in ("replica", "store", "verifier", "learner", "dashboard", "gateway"):
            values[f"admin.{admin_role}_port"] = self.admin_ports[source]
        values |= {f"run.{key}": value for key, value in self.run_settings.items()}
        lines = [f"{key} = {format_toml_value(value)}\n" for key, value in values.items()]
        path = self.get_config_path(source)
        path.with_suffix(".partial").write_text("".join(lines))
        path.with_suffix(".partial").rename(path)

    def register_policy(self):
        metadata_directory = self.directory / "plugins" / "recording_policy-1.dist-info"
        metadata_directory.mkdir(parents=True)
        (metadata_directory / "METADATA").write_text("Name: recording-policy\nVersion: 1\n")
        (metadata_directory / "entry_points.txt").write_text(
            "[rollex.policies]\nrecording = recording_policy:RecordingPolicy\n"
            "[rollex.environments]\nfaulty = recording_policy:FaultyEnvironment\n"
        )

    async def start_cluster(self):
        self.register_policy()
        await self.run_command("init", self.directory / "init", source=None)
        (self.directory / "init" / "rollex.toml").unlink()
        if self.has_tls:
            self.create_tls_contexts()
        if self.has_clock_offsets:
            (self.directory / "plugins" / "sitecustomize.py").write_text(SLEEP_PATCH)
        for source in [*self.sources, OBSERVER]:
            self.write_config(source)
        for key in self.proxy_ports:
            await self.start_proxy(key)
        self.start_roles(*self.roles)

    def create_tls_contexts(self):
        directory = self.directory / "init" / "credentials"
        issue_certificate(directory, directory, REPLACEMENT_HOSTS)
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        client_context = ssl.create_default_context(cafile=directory / "ca-certificate.pem")
        self.tls_contexts = server_context, client_context

    async def start_proxy(self, key):
        link, (source, target) = self.links[key], map(parse_name, key)
        # Only the commands of a replica's clients are recorded or delayed.
        if self.has_tls and target[0] == "replica" and source[:2] != target[:2]:
            link.tls_contexts = self.tls_contexts
        create_endpoint = partial(ProxyEndpoint, link)
        address = self.proxy_hosts[key[1]], self.proxy_ports[key]
        self.listeners[key] = await asyncio.get_running_loop().create_server(
            create_endpoint, *address, ssl=link.tls_contexts[0]
        )

    @contextlib.asynccontextmanager
    async def replace_addresses(self, names, is_silent):
        """Give the servers `names` another address, which no configuration has yet.

        The old address refuses connections. If `is_silent`, it first accepts and ignores them.
        """
        self.replacement_count += 1
        host = REPLACEMENT_HOSTS[self.replacement_count % len(REPLACEMENT_HOSTS)]
        self.proxy_hosts |= dict.fromkeys(names, host)
        keys = [key for key in self.links if key[1] in names]
        old_proxies = [(self.links[key], self.listeners[key]) for key in keys]
        for key in keys:
            old_link = self.links[key]
            self.links[key] = old_link.create_copy()
            old_link.block_count += 1
            await self.start_proxy(key)

        def close_old_proxies():
            for link, listener in old_proxies:
                listener.close()
                link.abort_connections()

        try:
            if not is_silent:
                close_old_proxies()
            yield
        finally:
            close_old_proxies()

    async def stop_cluster(self):
        await self.kill_processes(*self.processes)
        for listener in self.listeners.values():
            listener.close()

    def get_clock_path(self, name):
        return self.directory / f"{name}.clock"

    def spawn_process(self, name, command):
        environment = self.environment | {"PROCESS_NAME": name}
        if self.has_clock_offsets:
            environment |= build_clock_environment(self.get_clock_path(name))
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [str(part) for part in command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                cwd=self.directory,
                env=environment,
                start_new_session=True,
            )

    def start_roles(self, *names):
        for name in names:
            if name not in self.processes:
                role, cell_index, index = parse_name(name)
                arguments = ["ledger", role, "--index", index] if name in self.servers else [role]
                program, config_path = [self.rollex_path], self.get_config_path(name)
                if self.has_undo_journals and name in self.servers:
                    program = [self.python_path, HARNESS_DIRECTORY / "journaled_server.py"]
                    program.append(self.get_node_directory(cell_index, index))
                self.spawn_process(name, [*program, *arguments, "--config", config_path])

    def signal_processes(self, signal_number, *names):
        """Signal the process groups that `spawn_process` created, by their IDs."""
        for name in names:
            if process := self.processes.get(name):
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal_number)

    async def throttle_appliers(self, share):
        """Stop each replica's applier for all but `share` of the time."""
        while share < 1:
            appliers = await asyncio.to_thread(self.list_appliers)
            await asyncio.to_thread(throttle_processes, appliers, share)

    def list_appliers(self):
        appliers = []
        for child in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if "rollex.ledger.replica.applier_process" in child.cmdline():
                    appliers.append(child)
        return appliers

    async def kill_processes(self, *names):
        self.signal_processes(signal.SIGKILL, *names)
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        await wait_until(
            lambda: all(process.poll() is not None for process in processes),
            f"the exit of {names}",
            interval_s=0.01,
        )

    def list_links(self, sources, targets):
        return [link for (s, t), link in self.links.items() if s in sources and t in targets]

    def list_boundary_links(self, names):
        return [link for (s, t), link in self.links.items() if (s in names) != (t in names)]

    @contextlib.contextmanager
    def block_links(self, links):
        for link in links:
            link.block_count += 1
        try:
            yield
        finally:
            for link in links:
                link.unblock_traffic()

    @contextlib.contextmanager
    def inject_verifier_fault(self, name, **values):
        """recording_policy.py reads `values`. Scorer faults need the `faulty` environment."""
        path = self.directory / f"{name}.fault"
        path.write_text(json.dumps(values))
        try:
            yield
        finally:
            path.unlink()

    async def run_command(self, *arguments, source=OBSERVER, is_checked=True, timeout_s=120):
        """Return (exit code, stdout, stderr). After `timeout_s`, the command gets SIGKILL."""
        config_arguments = [] if source is None else ["--config", self.get_config_path(source)]
        process = subprocess.Popen(
            [str(part) for part in (self.rollex_path, *arguments, *config_arguments)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            cwd=self.directory,
            env=self.environment,
        )
        timer = asyncio.get_running_loop().call_later(timeout_s, process.kill)
        try:
            stdout, stderr = await asyncio.to_thread(process.communicate)
        finally:
            timer.cancel()
            process.kill()
        if is_checked and process.returncode:
            raise RuntimeError(f"{arguments} exited with {process.returncode}: {stderr}")
        return process.returncode, stdout, stderr

    async def read_json(self, *arguments):
        return json.loads((await self.run_command(*arguments, "--json"))[1])
