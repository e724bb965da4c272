"""`BenchSystem`: the system under test of one workload, from its start to the final reads."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from typing import Any, Self

from rollex.bench.faults.actions import LEARNER, RANKS, VERIFIER, BeginRun, FinishLearner, Host
from rollex.bench.faults.host import NodeHost
from rollex.bench.faults.injector import Injector
from rollex.bench.faults.launcher import HostPaths
from rollex.bench.faults.topology import build_cell_values, list_candidates, list_nodes
from rollex.bench.history.files import Recorder
from rollex.bench.roles.final_reads import record_bans, record_reads, replay_lineage
from rollex.bench.workload.schema import Workload
from rollex.cluster.clients import open_clients
from rollex.cluster.config.schema import CONFIG_FILE_NAME, LOOPBACK_HOST, load_config
from rollex.cluster.local.ports import PortReservations
from rollex.cluster.provisioning.directories import create_local_cluster
from rollex.protocol.errors import RollexError
from rollex.protocol.manifests import Manifest
from rollex.protocol.queries import GetRun
from rollex.transport.addresses import format_address

START_TIMEOUT_S = 120.0
# Once every fault is undone, the time that the system has to recover and answer the final reads.
FINISH_TIMEOUT_S = 300.0
_POLL_INTERVAL_S = 0.5
# Each gateway process adds writes and commands, so there are no more than the fleet needs.
MACHINES_PER_GATEWAY_PROCESS = 1500


def build_config_overrides(workload: Workload) -> dict[str, Any]:
    """Return the configuration that an operator derives from `[environment]` and the accounts."""
    environment = workload.environment
    egress_mbit_s = environment.weight_egress_mbit_s * workload.model.weight_byte_scale
    machines_per_gateway = workload.fleet.worker_count / environment.gateway_count
    process_count = math.ceil(machines_per_gateway / MACHINES_PER_GATEWAY_PROCESS)
    return {
        "gateway.process_count": environment.gateway_process_count
        or min(environment.cores_per_node, process_count),
        "gateway.weight_egress_mbit_s": egress_mbit_s / environment.gateway_count,
        "gateway.allow_private_peers": True,
    }


class BenchSystem:
    """Runs every node on this machine, with its files in `directory`.

    With `hosts`, which maps each node to its machine, it starts nothing and uses the cluster that
    `config_path` describes. `async with` calls `start` and `stop`.
    """

    def __init__(
        self,
        workload: Workload,
        directory: Path,
        *,
        config_path: Path | None = None,
        hosts: Mapping[str, Host] | None = None,
    ) -> None:
        self.workload = workload
        self.history_directory = HostPaths(directory).history
        self.config_path = config_path or directory / CONFIG_FILE_NAME
        self.local_host: NodeHost | None = None
        self._directory = directory
        self._hosts = hosts
        self._resources = contextlib.AsyncExitStack()

    async def __aenter__(self) -> Self:
        await self.start()
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.stop()

    async def start(self) -> None:
        """Return when version 0 is published. The learner then waits for `begin_run`."""
        async with contextlib.AsyncExitStack() as stack:
            hosts = self._hosts or self._start_local_nodes(stack)
            self.config = load_config(self.config_path)
            self.gateway_urls = self.config.gateway.urls
            clients = await stack.enter_async_context(open_clients(self.config))
            self.ledger, self.blobs, self.cells = clients.ledger, clients.blobs, clients.cells
            self.recorder = Recorder(self.history_directory, "system")
            stack.callback(self.recorder.close)
            self.injector = Injector(self.workload, hosts, self.ledger, self.recorder)
            async with self._limit_time(START_TIMEOUT_S, "publish version 0"):
                for cell in self.cells:
                    await cell.ledger.query(GetRun(), wait_s=START_TIMEOUT_S)
            self._resources = stack.pop_all()

    async def wait_for_version(self, version: int) -> Manifest:
        """Return the first manifest that is seen with `version` or a later one."""
        seen_version = -1
        while True:
            async with self._limit_time(START_TIMEOUT_S, f"publish version {seen_version + 1}"):
                while (view := await self.ledger.query(GetRun())) is None or (
                    view.manifest.version == seen_version
                ):
                    await asyncio.sleep(_POLL_INTERVAL_S)
            if (seen_version := view.manifest.version) >= version:
                return view.manifest

    async def stop(self) -> None:
        await self._resources.aclose()

    def get_node_pids(self) -> dict[str, list[int]]:
        return self.local_host.get_node_pids() if self.local_host else {}

    async def begin_run(self, started_at: float) -> None:
        """Give the learner and the verifiers time 0 of the run, on the monotonic clock."""
        nodes = [LEARNER, *list_candidates(self.workload, VERIFIER)]
        await self.injector.perform_actions(BeginRun(node, started_at) for node in nodes)

    async def run_faults(self, started_at: float) -> None:
        """Begin the run, and return when every fault of the workload has been undone."""
        await self.begin_run(started_at)
        await self.injector.run_faults(started_at)

    async def finish(self) -> None:
        """End the learner's step and record the final reads. No fault may be in force."""
        # One process reads all cells.
        timeout_s = FINISH_TIMEOUT_S * math.ceil(len(self.cells) / 2)
        async with self._limit_time(timeout_s, "end its step and answer the final reads"):
            await self.injector.perform_actions([FinishLearner(LEARNER)])
            await self.record_reads()
            for cell in self.cells:
                await record_bans(cell.ledger, self.recorder)
        if self.local_host is not None:
            await self.record_replay()

    async def record_reads(self) -> None:
        await asyncio.gather(
            *(record_reads(c.ledger, c.blobs, self.recorder, i) for i, c in enumerate(self.cells))
        )

    async def record_replay(self) -> None:
        """With `hosts`, call this once the learner's files are in `history_directory`."""
        self.recorder.append(
            await asyncio.to_thread(replay_lineage, self.workload, self.history_directory)
        )

    def _start_local_nodes(self, stack: contextlib.AsyncExitStack) -> dict[str, Host]:
        ports = stack.enter_context(contextlib.closing(PortReservations()))

        def reserve_addresses(count: int) -> list[str]:
            return [format_address(LOOPBACK_HOST, ports.reserve_port()) for _ in range(count)]

        gateway_addresses = reserve_addresses(self.workload.environment.gateway_count)
        node_count = len(list_candidates(self.workload, "ledger"))
        has_tls = self.workload.environment.tls
        overrides = build_config_overrides(self.workload) | build_cell_values(
            reserve_addresses(node_count),
            reserve_addresses(node_count),
            [f"http{'s' * has_tls}://{address}" for address in gateway_addresses],
        )
        overrides["tls"] = has_tls
        self._directory.mkdir(parents=True, exist_ok=True)
        create_local_cluster(self._directory, overrides)
        nodes = list_nodes(self.workload)
        rank_nodes = list_candidates(self.workload, RANKS)
        servers = dict(zip(rank_nodes, reserve_addresses(len(rank_nodes)), strict=True))
        self.local_host = NodeHost(self.workload, self.config_path, self._directory, nodes, servers)
        self.local_host.open()
        stack.push_async_callback(self.local_host.close)
        return dict.fromkeys(nodes, self.local_host)

    @contextlib.asynccontextmanager
    async def _limit_time(self, timeout_s: float, goal: str) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(timeout_s):
                yield
        except TimeoutError:
            logs = HostPaths(self._directory).logs
            raise RollexError(
                f"the system did not {goal} within {timeout_s:g} s; its logs are in {logs}"
            ) from None
