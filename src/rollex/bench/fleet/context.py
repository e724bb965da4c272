"""What the machines of one fleet process share."""

import asyncio
import contextvars
import ssl
from collections.abc import Coroutine, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct

from rollex.bench.fleet.clock import RunClock
from rollex.bench.fleet.network import SharedEgress
from rollex.bench.fleet.storage import VersionPool
from rollex.bench.history.files import Recorder
from rollex.bench.metrics.truth import FleetTruth, SampleTruth
from rollex.bench.roles.conditions import SharedStructure, define_double_fields
from rollex.bench.roles.model import build_earlier_weights
from rollex.bench.workload.machines import Machine
from rollex.bench.workload.sample_model import SampleModel, build_run_settings
from rollex.bench.workload.schema import Workload
from rollex.environments import load_environment
from rollex.protocol.invites import decode_invite
from rollex.protocol.manifests import StoredFile
from rollex.protocol.run import Problem
from rollex.worker.link import create_ssl_context

_CANCEL_INTERVAL_S = 1.0
# The task table is a ring, far larger than the number of tasks that are open at once.
_TASK_TABLE_SIZE = 2**22
_TASK_ROW = np.dtype(
    [
        # `task_id` + 1, so that an empty row matches no task.
        ("key", "<u8"),
        ("first_leased_at_s", "<f4"),
        # Of the task's acknowledged sample: its version, or -1; the index of its machine's
        # `[[adversaries]]` entry, or -1; and whether it is forged.
        ("version", "<i4"),
        ("adversary_index", "<i2"),
        ("is_forged", "?"),
    ]
)


class Shard(Struct):
    """The machines of one fleet process.

    `invites` is keyed by account; other accounts are opened with `open_invite`. `egress_share` is
    the part of the operator's egress cap that this host's processes share. Machines that serve
    weights listen on `peer_ports[index]`, or else on any free port.
    """

    workload: Workload
    machines: list[Machine]
    invites: dict[str, str]
    open_invite: str
    egress_share: float = 1.0
    peer_ports: dict[int, int] = {}
    # The versions before time 0 from which the manifest lists a merged delta, or a snapshot.
    base_versions: list[int] = []

    def list_cached_versions(self, machine: Machine) -> list[int]:
        """Return the version that `machine` held last, and then the base that its disk has."""
        if not machine.has_weights:
            return []
        version = self.workload.first_version - machine.missed_version_count
        return [version, *sorted(base for base in self.base_versions if base <= version)[-1:]]


@define_double_fields
class ShardStatus(SharedStructure):
    """The coordinator sets `started_at`, time 0 on the monotonic clock, once `is_ready` is set."""

    is_ready: float
    started_at: float
    connected_count: float
    acknowledged_count: float


class TaskTable:
    """Ground truth about tasks, in a file that the fleet processes of one host share."""

    def __init__(self, path: Path) -> None:
        with path.open("a+b") as file:
            file.truncate(_TASK_TABLE_SIZE * _TASK_ROW.itemsize)
        self._rows = np.memmap(path, _TASK_ROW, "r+").view(np.ndarray)

    def record_lease(self, task_id: int, time_s: float) -> None:
        if self._get_row(task_id)["key"] != task_id + 1:
            self._rows[task_id % _TASK_TABLE_SIZE] = (task_id + 1, time_s, -1, -1, False)

    def record_sample(self, sample: SampleTruth, adversary_index: int) -> None:
        row = self._get_row(sample.task_id)
        if row["version"] != sample.version:
            row["adversary_index"], row["is_forged"] = adversary_index, sample.is_forged
            row["version"] = sample.version

    def get_first_lease_time_s(self, task_id: int) -> float:
        return float(self._get_row(task_id)["first_leased_at_s"])

    def find_sample(self, task_id: int, version: int) -> tuple[int, bool] | None:
        """Return (adversary index, is forged) if the task has an acknowledged sample."""
        row = self._get_row(task_id)
        if row["version"] != version:
            return None
        return int(row["adversary_index"]), bool(row["is_forged"])

    def _get_row(self, task_id: int) -> Any:
        return self._rows[task_id % _TASK_TABLE_SIZE]


class FleetContext:
    """`directory` is shared by the fleet processes of this host."""

    def __init__(
        self, shard: Shard, status: ShardStatus, directory: Path, recorder: Recorder
    ) -> None:
        self.shard = shard
        self.workload = workload = shard.workload
        self.status = status
        self.recorder = recorder
        self.clock = RunClock()
        self.truth = FleetTruth()
        self.samples: dict[int, SampleTruth] = {}
        self.settings = build_run_settings(workload)
        self.model = SampleModel(workload)
        self.problems = load_environment(self.settings.environment).load_problems()
        self.problem_sets: dict[StoredFile, Sequence[Problem]] = {}
        self.tasks = TaskTable(directory / "tasks.table")
        egress_mbit_s = workload.environment.weight_egress_mbit_s * shard.egress_share
        self.egress = SharedEgress(directory / "egress.queue", egress_mbit_s)
        self.version_pool = VersionPool()
        versions = {each for m in shard.machines for each in shard.list_cached_versions(m)}
        self.earlier_weights = build_earlier_weights(workload, versions)
        self.open_invite = decode_invite(shard.open_invite)
        self.ssl_context: ssl.SSLContext = create_ssl_context(self.open_invite.ca_certificate)
        self._background_tasks: set[asyncio.Task[None]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run `coroutine` outside any machine: it is never frozen, and outlives its caller."""
        task = asyncio.create_task(coroutine, context=contextvars.Context())
        self._background_tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    async def close(self) -> None:
        """End every other task of the process, even one that survives its first cancellation."""
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks, timeout=_CANCEL_INTERVAL_S)
        self.egress.close()

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._background_tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            task.get_loop().call_exception_handler({"message": "task failed", "exception": error})
