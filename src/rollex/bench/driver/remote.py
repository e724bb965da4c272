"""The calls from the coordinator of a `cluster` run to the part on another machine."""

import asyncio
import time
from enum import IntEnum
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from rollex.bench.driver.part import FleetProgress
from rollex.bench.faults.actions import Action, BeginRun
from rollex.bench.fleet.context import Shard
from rollex.bench.metrics.report import NodeUsage
from rollex.bench.saturate.machine import CpuSeconds
from rollex.bench.saturate.options import Plan
from rollex.bench.workload.machines import Interval
from rollex.bench.workload.schema import Workload
from rollex.protocol.errors import UnavailableError
from rollex.transport.client import RpcClient
from rollex.transport.security import Security

T = TypeVar("T")

PART_PORT = 7450
RANK_SERVER_PORT = 7451
FILE_CHUNK_BYTES = 4 * 2**20
CONNECT_TIMEOUT_S = 60.0

# The version of these calls: parts and coordinators of different versions refuse each other.
_CLUSTER_ID = b"rollex-bench-v02"
_CLOCK_PROBE_COUNT = 50
_SILENCE_TIMEOUT_S = 60.0
_RETRY_DELAY_S = 0.5


class Method(IntEnum):
    READ_CLOCK = 0
    OPEN_PART = 1
    PERFORM_ACTION = 2
    START_FLEET = 3
    BEGIN_RUN = 4
    GET_PROGRESS = 5
    FINISH_RUN = 6
    LIST_FILES = 7
    READ_FILE = 8
    # For `rollex bench saturate`.
    INSTALL_FILES = 9
    START_PLANS = 10
    STOP_PLAN = 11
    READ_CPU_SECONDS = 12


class Assignment(Struct):
    """The nodes that a part runs, with its machine's configuration and credentials by path."""

    name: str
    workload: Workload
    nodes: list[str]
    files: dict[str, bytes]
    rank_server_addresses: dict[str, str]


class ClockOffset(NamedTuple):
    """Adding `offset_s` to a part's monotonic time gives the coordinator's, within `error_s`."""

    offset_s: float
    error_s: float


def create_security(secret: str) -> Security:
    return Security(_CLUSTER_ID, secret.encode())


class RemotePart:
    """A `Part` and a fault injector's `Host`. The part stops its processes after `close`."""

    def __init__(self, address: str, secret: str) -> None:
        self._client = RpcClient(
            address, create_security(secret), silence_timeout_s=_SILENCE_TIMEOUT_S
        )
        self._clock = ClockOffset(0.0, 0.0)
        self.core_count = 0

    @property
    def clock_offset_s(self) -> float:
        return self._clock.offset_s

    async def connect(self) -> None:
        """Wait for the part to listen, and measure its clock."""
        deadline = time.monotonic() + CONNECT_TIMEOUT_S
        while True:
            try:
                self._clock = await self._measure_clock()
                return
            except UnavailableError:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(_RETRY_DELAY_S)

    def close(self) -> None:
        self._client.close()

    async def open_part(self, assignment: Assignment) -> None:
        self.core_count = await self._call(Method.OPEN_PART, assignment, int)

    async def perform_action(self, action: Action) -> None:
        if isinstance(action, BeginRun):
            action = BeginRun(action.node, action.started_at - self._clock.offset_s)
        await self._call(Method.PERFORM_ACTION, action, type(None))

    async def start_fleet(self, shards: list[Shard]) -> None:
        await self._call(Method.START_FLEET, shards, type(None))

    async def begin_run(self, started_at: float, window: Interval) -> None:
        await self._call(Method.BEGIN_RUN, (started_at - self._clock.offset_s, window), type(None))

    async def get_progress(self) -> FleetProgress:
        return await self._call(Method.GET_PROGRESS, None, FleetProgress)

    async def finish_run(self) -> dict[str, NodeUsage]:
        return await self._call(Method.FINISH_RUN, None, dict[str, NodeUsage])

    async def install_files(self, files: dict[str, bytes]) -> None:
        await self._call(Method.INSTALL_FILES, files, type(None))

    async def start_plans(self, plans: dict[str, Plan]) -> None:
        await self._call(Method.START_PLANS, plans, type(None))

    async def stop_plan(self, name: str) -> None:
        await self._call(Method.STOP_PLAN, name, type(None))

    async def read_cpu_seconds(self) -> dict[str, CpuSeconds]:
        return await self._call(Method.READ_CPU_SECONDS, None, dict[str, CpuSeconds])

    async def bound_clock_offset(self) -> ClockOffset:
        """Return an offset whose error covers the drift since `connect`."""
        first, last = self._clock, await self._measure_clock()
        error_s = max(first.error_s, last.error_s) + abs(first.offset_s - last.offset_s) / 2
        return ClockOffset((first.offset_s + last.offset_s) / 2, error_s)

    async def list_files(self) -> list[str]:
        """Return the relative paths of the part's histories and logs."""
        return await self._call(Method.LIST_FILES, None, list[str])

    async def read_file(self, path: str) -> bytes:
        chunks: list[bytes] = []
        while not chunks or len(chunks[-1]) == FILE_CHUNK_BYTES:
            offset = len(chunks) * FILE_CHUNK_BYTES
            chunks.append(await self._call(Method.READ_FILE, (path, offset), bytes))
        return b"".join(chunks)

    async def _measure_clock(self) -> ClockOffset:
        """The part read its clock within the round trip, so half of that bounds the error."""
        offsets = []
        for _ in range(_CLOCK_PROBE_COUNT):
            sent_at = time.monotonic()
            remote_time = await self._call(Method.READ_CLOCK, None, float)
            error_s = (time.monotonic() - sent_at) / 2
            offsets.append(ClockOffset(sent_at + error_s - remote_time, error_s))
        return min(offsets, key=lambda offset: offset.error_s)

    async def _call(self, method: Method, argument: Any, result_type: type[T]) -> T:
        reply = await self._client.call(method, msgspec.msgpack.encode(argument))
        return msgspec.msgpack.decode(reply, type=result_type)
