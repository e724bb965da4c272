"""A gateway process: the production `IntakeQueue` on a virtual event loop, and its faults."""

import asyncio
import math
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from msgspec.structs import replace

from rollex.gateway.intake import IntakeQueue
from rollex.gateway.session_updates import SessionUpdater
from rollex.protocol.blobs import Upload
from rollex.protocol.commands import Intake
from rollex.protocol.errors import Reason
from rollex.protocol.messages import Grant
from rollex.protocol.operations import (
    Operation,
    OperationResult,
    RevealBundle,
    SessionUpdates,
    UpdateSessions,
)
from rollex.protocol.queries import GetRun
from tests.simulation.cluster import Cluster
from tests.simulation.ledger_client import LedgerClient
from tests.simulation.world import Process, require
from tests.support.virtual_time import VirtualLoop

_MAX_FAULT_DURATION = 2500
_POLL_INTERVAL = 50


class GatewayProcess:
    """It is also the ledger client and the blob client of its `IntakeQueue`."""

    def __init__(self, cluster: Cluster) -> None:
        self.loop = VirtualLoop(cluster.world)
        self.is_partitioned = False
        self._world = cluster.world
        self._oracle = cluster.oracle
        self._ledger = LedgerClient(cluster)
        self._intake = IntakeQueue(self, self)
        self._has_ordered_call = False
        self._updater = SessionUpdater(self._intake, self.loop.time)
        self.loop.create_task(self._intake.run())
        self.loop.create_task(self._updater.run())

    @property
    def is_silent(self) -> bool:
        return self._world.now < self.loop.paused_until

    def handle_request(self, operations: list[Operation], reply: Callable[[Any], None]) -> None:
        self.loop.create_task(self._serve_request(operations, reply))

    async def submit(self, command: Intake) -> list[OperationResult]:
        if all(isinstance(operation, RevealBundle) for operation in command.operations):
            self._world.counters["reveal beside an ordered command"] += self._has_ordered_call
            return await self._run_call(self._ledger.call(command))
        require(not self._has_ordered_call, "a gateway has two ordered commands in flight")
        self._has_ordered_call = True
        results = await self._run_call(self._ledger.call(command))
        self._has_ordered_call = False
        return results

    async def put_blobs(self, _payloads: list[bytes], digests: list[bytes]) -> Upload:
        return await self._run_call(self._ledger.put_blobs(digests))

    async def _serve_request(
        self, operations: list[Operation], reply: Callable[[Any], None]
    ) -> None:
        """It forms its own bundles from those of the worker, which have one reveal each."""
        futures = [self.loop.create_future() for _ in operations]
        for operation, future in zip(operations, futures, strict=True):
            if isinstance(operation, RevealBundle):
                [reveal] = operation.reveals
                payload = reveal.payload_digest.ljust(reveal.payload_size)
                self._intake.submit_reveal(reveal, payload, future.set_result)
            elif isinstance(operation, UpdateSessions):
                self._submit_demand(operation, future)
            else:
                self._intake.submit_operation(operation, future.set_result)
        for future in futures:
            reason = getattr(await future, "reason", None)
            require(reason is not Reason.INVALID_RECEIPT, "a worker got invalid_receipt")
        reply([future.result() for future in futures])

    def _submit_demand(self, operation: UpdateSessions, future: asyncio.Future) -> None:
        """Only a session that is not watched asks for a watch, as in `DemandTracker`."""
        [request], watched = operation.requests, self._updater.watched
        session = watched.get(request.session_id) or SimpleNamespace(
            session_id=request.session_id, wait_reason=None, fetch_changes=lambda: None
        )
        session.heard_at, session.version = self.loop.time(), request.version
        request = replace(request, starts_watch=request.session_id not in watched)
        self._world.counters["demand of a watched session"] += not request.starts_watch

        def handle_result(result: SessionUpdates) -> None:
            if request.starts_watch and isinstance(result.grants[index], Grant):
                watched[request.session_id] = session
            future.set_result(replace(result, grants=[result.grants[index]], secrets=[]))

        requests = self._updater.join_operation(handle_result).requests
        index = len(requests)
        requests.append(request)

    def _run_call(self, call: Process) -> asyncio.Future:
        def run_process() -> Process:
            # A real gateway serves nobody before the run exists.
            while self.is_partitioned or self._oracle.reference.query(GetRun()) is None:
                yield _POLL_INTERVAL
            result = yield from call
            if not future.cancelled():
                future.set_result(result)

        future = self.loop.create_future()
        self._world.start_process(run_process())
        return future


class Gateways:
    """Two gateways by URL. In some runs the first stays silent after the faults have healed."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.processes = {url: GatewayProcess(cluster) for url in ("first", "second")}

    def inject_faults(self) -> Process:
        world = self._cluster.world
        yield world.draw_duration(_MAX_FAULT_DURATION)
        while not world.is_healed:
            url, process = world.random.choice(list(self.processes.items()))
            kind = world.random.choice(["kill", "pause", "partition"])
            duration = world.draw_duration(_MAX_FAULT_DURATION)
            world.counters[f"fault: {kind}_gateway"] += 1
            process.is_partitioned = kind == "partition"
            if kind == "pause":
                process.loop.paused_until = world.now + duration
            elif kind == "kill":
                process.loop.close()
            yield duration
            process.is_partitioned = False
            if kind == "kill":
                self.processes[url] = GatewayProcess(self._cluster)
            yield world.draw_duration(_MAX_FAULT_DURATION)

    def silence_first_gateway(self) -> None:
        self.processes["first"].loop.paused_until = math.inf

    def close(self) -> None:
        for process in self.processes.values():
            process.loop.close()
