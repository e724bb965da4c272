"""What reservations cost an honest worker: the real scheduler and decode loop, in virtual time.

    python -m benchmarks.reservations benchmarks/workloads/reasoning.toml --outage-s 1.5

The engine is that of `rollex bench run`. The gateway grants every demand, except in an outage.
"""

import argparse
import asyncio
import itertools
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random
from types import SimpleNamespace

from rollex.bench.fleet.calls import MachineLog
from rollex.bench.fleet.misbehavior import Misbehavior
from rollex.bench.fleet.runner import SleepingRunner
from rollex.bench.fleet.slots import SlotMeter
from rollex.bench.metrics.truth import SampleTruth, SlotUse
from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import load_workload
from rollex.protocol.manifests import Manifest, Weights
from rollex.protocol.messages import Demand, Grant, ReservedTokens
from rollex.protocol.samples import Lease
from rollex.protocol.segments import count_tokens
from rollex.worker.events import Observer
from rollex.worker.options import WorkerOptions
from rollex.worker.scheduler import Constraints, Scheduler
from tests.support.workloads import create_fleet_context
from tests.unit.fleet.test_runner import SkippingSelector

DURATION_S, WARMUP_S = 1500, 150
# No multiple of a step, so that outages meet every phase of one.
OUTAGE_INTERVAL_S = 67.3
sample_ids = itertools.count(1)


class Gateway:
    """Stands in for the worker's `Channel`."""

    def __init__(self, context, random, outage_s, totals):
        self.context, self.random, self.outage_s, self.totals = context, random, outage_s, totals
        self.scheduler, self.last_sample_id, self.leases, self.replied_at = None, 0, [], 0.0
        self.outage_phase_s = random.uniform(0, OUTAGE_INTERVAL_S)

    def send(self, message):
        if isinstance(message, Demand):
            now = time.monotonic()
            self.totals["demands"] += now > WARMUP_S
            outage_s = max(0, self.outage_s - (now + self.outage_phase_s) % OUTAGE_INTERVAL_S)
            reply_at = now + outage_s + 0.07 * self.random.lognormvariate(0, 0.4)
            self.replied_at = max(reply_at, self.replied_at + 1e-6)
            asyncio.get_running_loop().call_at(self.replied_at, self.answer_demand, message)

    def answer_demand(self, demand):
        self.leases = [lease for lease in self.leases if lease.sample_id > demand.last_sample_id]
        while len(self.leases) < demand.count:
            key, index = next(sample_ids), self.random.randrange(len(self.context.problems))
            self.context.samples[key] = SampleTruth(0, key, key, demand.version, 0, 0, 0)
            self.leases.append(
                Lease(key, key, index, key, demand.version, None, False, demand.token_count)
            )
        reserved = [
            ReservedTokens(each.sample_id, 0, count_tokens(each.segments), b"")
            for each in demand.reservations
        ]
        self.scheduler.handle_grant(Grant(self.leases[:], [], None, demand.version, reserved))


async def follow_versions(scheduler, runner, constraints, arguments, random, totals):
    step_s, loop = arguments.step_s, asyncio.get_running_loop()
    for version in range(int(DURATION_S / step_s) + 1):
        manifest = Manifest(b"", version, 0, b"", [], step_s)
        loop.call_at(version * step_s, scheduler.handle_manifest, manifest)
    for version in range(int(DURATION_S / step_s)):
        download_s = arguments.download_s * random.lognormvariate(0, 0.3)
        await asyncio.sleep(version * step_s + download_s - loop.time())
        downloaded_at = loop.time()
        scheduler.record_download(version)
        scheduler.set_version(version)
        await scheduler.wait_for_old_leases(version)
        await runner.unload_weights(version)
        constraints.loaded_version = version
        runner.load_weights(Weights(version, bytes([version % 256]) * 32, b""))
        if downloaded_at > WARMUP_S:
            totals["switches"] += 1
            totals["delay_s"] += loop.time() - downloaded_at


async def run_machine(context, machine, arguments, totals):
    random, log = Random(machine.index), MachineLog(context, machine)
    meter, gateway = SlotMeter(machine, log), Gateway(context, random, arguments.outage_s, totals)
    runner = SleepingRunner(machine, log, meter, Misbehavior(None, log))
    constraints, submitter = (
        Constraints(context.problems),
        SimpleNamespace(entries={}, outbox_bytes=0, estimate_upload_s=lambda: 0.0),
    )
    async with asyncio.TaskGroup() as tasks:
        scheduler = gateway.scheduler = Scheduler(
            runner, submitter, lambda *_: None, constraints, WorkerOptions(), Observer(), tasks
        )
        scheduler.attach_channel(gateway, [])
        await follow_versions(scheduler, runner, constraints, arguments, random, totals)
        scheduler.close()
    await runner.close()
    meter.flush_idle_time()
    totals.update(log.truth.slot_seconds)
    totals["slot_s"] += sum(log.truth.slot_seconds.values())


def measure_machine(context, machine, arguments, totals):
    selector = SkippingSelector()
    time.monotonic = context.clock.get_time_s = lambda: selector.time_s
    context.clock.__init__()
    context.clock.start(0)
    loop = asyncio.SelectorEventLoop(selector)
    loop.run_until_complete(run_machine(context, machine, arguments, totals))
    loop.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--machines", type=int, default=6, help="of each class")
    parser.add_argument("--step-s", type=float, default=30)
    parser.add_argument("--download-s", type=float, default=5.4)
    parser.add_argument("--outage-s", type=float, default=0)
    arguments = parser.parse_args()
    window = f"measure_from_s={WARMUP_S}", f"measure_until_s={DURATION_S - 2 * arguments.step_s}"
    overrides = [f"duration_s={DURATION_S}", *window, "churn={}", "adversaries=[]", "faults=[]"]
    workload = load_workload(arguments.workload, overrides)
    print("| Class | Switch delay, s | Suspended | Waiting for a lease | Demands per version |")
    with tempfile.TemporaryDirectory() as directory:
        context, machines = (
            create_fleet_context(workload, Path(directory)),
            draw_fleet(workload).machines,
        )
        for name in [entry.name for entry in workload.classes]:
            totals = Counter()
            for machine in [m for m in machines if m.hardware.class_name == name][
                : arguments.machines
            ]:
                measure_machine(context, machine, arguments, totals)
            shares = [
                totals[use] / totals["slot_s"] for use in (SlotUse.SUSPENDED, SlotUse.DISCONNECTED)
            ]
            print(
                f"| {name} | {totals['delay_s'] / totals['switches']:.2f} | {shares[0]:.2%} "
                f"| {shares[1]:.2%} | {totals['demands'] / totals['switches']:.1f} |"
            )
