"""One fleet process: `python -m rollex.bench.fleet.process SHARD_FILE HISTORY_DIRECTORY`."""

import asyncio
import contextlib
import logging
import sys
from pathlib import Path
from typing import Any

import msgspec

from rollex.bench.fleet.clock import RunClock, create_freezable_task, install_clock_skew
from rollex.bench.fleet.context import FleetContext, Shard, ShardStatus
from rollex.bench.fleet.machine import SimulatedMachine
from rollex.bench.fleet.protocol_machine import ProtocolMachine
from rollex.bench.history.files import Recorder
from rollex.bench.metrics.observations import compute_percentile
from rollex.bench.metrics.truth import FleetTruth
from rollex.bench.protocol_only.session import SessionGroup
from rollex.cluster.garbage_collection import GarbageCollector, reduce_garbage_collection
from rollex.runtime import run_event_loop

STATUS_SUFFIX = ".status"
TRUTH_SUFFIX = ".truth"
# The run starts even if some machines have not connected by then.
CONNECT_TIMEOUT_S = 60.0
MAX_RECORDED_ERRORS = 5

_MIN_CONNECT_INTERVAL_S = 0.005
# Before time 0 the whole fleet connects at this rate. Faster, workers time out and move on, which
# leaves some gateways with twice the share of others.
_CONNECTIONS_PER_S = 2000
# Protocol-only machines could also connect faster than the gateways accept them.
_MAX_CONNECTING_COUNT = 64
_CONNECT_WAIT_S = 0.5
_POLL_INTERVAL_S = 0.05
_DELAY_PROBE_INTERVAL_S = 0.025

logger = logging.getLogger(__name__)


async def run_shard(
    shard: Shard, status: ShardStatus, directory: Path, recorder: Recorder
) -> FleetTruth:
    """Run the machines of `shard` from the time 0 that `status` gives to the end of the run."""
    context = FleetContext(shard, status, directory, recorder)
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(lambda _, details: _record_error(context.truth, details))
    if any(machine.sleeps for machine in shard.machines):
        loop.set_task_factory(create_freezable_task)
    # A full collection would stall every machine of the process for half a second.
    GarbageCollector(has_full_collections=False).start_timer()
    machines: dict[int, SimulatedMachine] = {}
    try:
        await _start_machines(context, machines)
        status.is_ready = 1
        while not status.started_at:
            await asyncio.sleep(_POLL_INTERVAL_S)
        context.clock.start(status.started_at)
        delay_ms = await measure_scheduling_delay_ms(context.clock, shard.workload.duration_s)
    finally:
        # Errors from tearing down thousands of connections at once say nothing about the run.
        loop.set_exception_handler(lambda _loop, _details: None)
        for machine in machines.values():
            machine.resume_tasks()
        await context.close()
    context.truth.scheduling_delays_p99_ms.append(delay_ms)
    context.truth.samples = list(context.samples.values())
    return context.truth


async def measure_scheduling_delay_ms(clock: RunClock, duration_s: float) -> float:
    """Return the p99 lateness of a fixed schedule, so that a long stall counts many times."""
    delays_s = []
    for index in range(int(duration_s / _DELAY_PROBE_INTERVAL_S) + 1):
        due_s = index * _DELAY_PROBE_INTERVAL_S
        if clock.get_time_s() < due_s:
            await clock.sleep_until(due_s)
        delays_s.append(max(0.0, clock.get_time_s() - due_s))
    return 1000 * (compute_percentile(delays_s, 99) or 0.0)


async def _start_machines(context: FleetContext, machines: dict[int, SimulatedMachine]) -> None:
    """Add every shipped worker to `machines`, and wait for those of time 0 to connect."""
    connections = []
    connect_s = context.workload.fleet.worker_count / _CONNECTIONS_PER_S
    interval_s = connect_s / max(1, len(context.shard.machines))
    group = SessionGroup(context.open_invite)
    context.start_task(group.watch_sessions())
    for entry in context.shard.machines:
        if entry.is_protocol_only:
            protocol_machine = ProtocolMachine(context, group, entry)
            context.start_task(protocol_machine.run())
            has_connected, min_interval_s = protocol_machine.has_connected, 0.001
        else:
            original = None if entry.original_index is None else machines[entry.original_index]
            machine = machines[entry.index] = SimulatedMachine(context, entry, original)
            context.start_task(machine.run())
            has_connected, min_interval_s = machine.observer.has_connected, _MIN_CONNECT_INTERVAL_S
        if entry.arrives_at_s == 0 and entry.original_index is None:
            connections.append(has_connected)
            await asyncio.sleep(max(min_interval_s, interval_s))
            if entry.is_protocol_only and len(connections) > _MAX_CONNECTING_COUNT:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_CONNECT_WAIT_S):
                        await connections[-_MAX_CONNECTING_COUNT].wait()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            for has_connected in connections:
                await has_connected.wait()


def _record_error(truth: FleetTruth, details: dict[str, Any]) -> None:
    error = details.get("exception")
    logger.error("%s", details["message"], exc_info=error)
    if len(truth.errors) < MAX_RECORDED_ERRORS:
        truth.errors.append(f"error in a fleet process: {details['message']}: {error!r}")


def main(shard_path: Path, history_directory: Path) -> None:
    logging.basicConfig(format="%(asctime)s %(name)s %(message)s")
    reduce_garbage_collection()
    install_clock_skew()
    shard = msgspec.msgpack.decode(shard_path.read_bytes(), type=Shard)
    status = ShardStatus.open_file(shard_path.with_suffix(STATUS_SUFFIX))
    with contextlib.closing(Recorder(history_directory, shard_path.stem)) as recorder:
        truth = run_event_loop(run_shard(shard, status, shard_path.parent, recorder))
    truth_path = history_directory / shard_path.with_suffix(TRUTH_SUFFIX).name
    truth_path.write_bytes(msgspec.msgpack.encode(truth))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
