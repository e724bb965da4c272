"""Gives one cell a large workload's load on one machine, by leaving out the workers' connections.

The ledger, the verifiers, the learner and the faults are those of `rollex bench run`. In place of
each gateway process, one process feeds a gateway's queues from modelled machines, which are
honest and stay online. They fetch no weights and sign nothing, and no history is checked.

Run from the repository root:
    python -m benchmarks.ledger_load benchmarks/workloads/registry.toml learner.rank_count=4
"""

import argparse
import asyncio
import contextlib
import math
import multiprocessing
import random
import tempfile
import time
from collections import defaultdict
from functools import partial
from itertools import pairwise
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from rollex.admin.accounts import import_accounts
from rollex.bench.driver.shards import list_account_rows
from rollex.bench.faults.system import BenchSystem
from rollex.bench.history.files import read_history
from rollex.bench.history.records import Propagation, Result, Seal
from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import load_workload
from rollex.bench.workload.sample_model import SAMPLING, SampleModel, build_run_settings
from rollex.cluster.clients import open_clients
from rollex.cluster.garbage_collection import reduce_garbage_collection
from rollex.gateway.budgets import MessageBudget
from rollex.gateway.credit import (
    FIRST_REPORT_DELAY_S,
    REPORT_INTERVAL_S,
    CreditRecipient,
    CreditReporter,
)
from rollex.gateway.demands import DemandTracker, WaitingLists
from rollex.gateway.intake import IntakeQueue
from rollex.gateway.session_updates import SessionUpdater
from rollex.learner.problems import load_problems
from rollex.ledger.client.run_watcher import watch_bans, watch_run
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import SyntheticSequence
from rollex.protocol.blobs import compute_digest
from rollex.protocol.invites import decode_invite
from rollex.protocol.limits import HEARTBEAT_INTERVAL_S
from rollex.protocol.messages import Commit, Demand, Reservation
from rollex.protocol.operations import AttachSession, RevealSample
from rollex.protocol.payloads import Payload, encode_payload
from rollex.protocol.queries import GetStatus
from rollex.protocol.roles import Role
from rollex.protocol.segments import Segment, extend_segments, truncate_segments
from rollex.runtime import run_event_loop

START_DELAY_S = 10
MAX_WEIGHTS_DELAY_S = 10
RESERVED_S = 12


class Gateway:
    def __init__(self, workload, config):
        self.config = config
        self.policy = SampleModel(workload).policy
        self.problems = load_problems(build_run_settings(workload).environment)
        tokens = workload.samples.tokens
        self.mean_token_count = tokens.median * math.exp(tokens.sigma**2 / 2)

    async def run(self, machines, invites):
        process_count = len(self.config.gateway.urls) * self.config.gateway.process_count
        async with (
            open_clients(self.config, Role.GATEWAY) as clients,
            asyncio.TaskGroup() as self.tasks,
        ):
            self.ledger, self.call_later = clients.ledger, asyncio.get_running_loop().call_later
            self.intake = IntakeQueue(clients.ledger, clients.blobs, process_count)
            self.updater, self.lists = SessionUpdater(self.intake), WaitingLists()
            self.credits = CreditReporter(clients.ledger, clients.ledger)
            for service in (self.intake, self.updater, self.lists, self.credits):
                self.tasks.create_task(service.run())
            self.tasks.create_task(self.poll_bans())
            workers = []
            async for view in watch_run(clients.ledger):
                for worker in workers:
                    delay_s = random.uniform(1, MAX_WEIGHTS_DELAY_S)
                    self.call_later(delay_s, worker.switch_version, view.manifest)
                workers = workers or [
                    Worker(self, machine, invites[machine.account], view.manifest)
                    for machine in machines
                ]

    async def poll_bans(self):
        async for _ in watch_bans(self.ledger, set()):
            pass


class Worker:
    """It is also the `Channel` of its `DemandTracker`."""

    is_closed = False

    def __init__(self, gateway, machine, invite, manifest):
        self.gateway, self.hardware = gateway, machine.hardware
        # Each with the time from which its weights are used.
        self.manifests = [(0.0, manifest)]
        self.session_id = machine.index + 1
        # By sample ID: when the lease started, and its reserved segments.
        self.reservations = {}
        self.free_slot_count, self.last_sample_id, self.demanded_at = self.hardware.slot_count, 0, 0
        invite_id = compute_digest(decode_invite(invite).token)
        operation = AttachSession(
            random.randbytes(32), self.session_id, invite_id, "", self.free_slot_count, []
        )
        gateway.intake.submit_operation(operation, self.handle_welcome)

    def handle_welcome(self, welcome):
        self.worker_id, self.budget, gateway = welcome.worker_id, MessageBudget(), self.gateway
        self.recipient = CreditRecipient(self, welcome, bytes(32))
        self.tracker = DemandTracker(
            self.worker_id, self.session_id, self, gateway.updater, gateway.lists, print
        )
        self.gateway.call_later(random.uniform(0, HEARTBEAT_INTERVAL_S), self.send_heartbeat)
        self.gateway.call_later(random.uniform(1, 2) * FIRST_REPORT_DELAY_S, self.query_credit)

    def query_credit(self):
        self.gateway.credits.queue_report(self.recipient)
        self.gateway.call_later(random.uniform(1, 2) * REPORT_INTERVAL_S, self.query_credit)

    def switch_version(self, manifest):
        if manifest.version > self.manifests[-1][1].version:
            self.manifests.append((time.monotonic(), manifest))
            self.send_demand()

    def send_heartbeat(self):
        if time.monotonic() - self.demanded_at > 0.9 * HEARTBEAT_INTERVAL_S:
            self.send_demand()
        delay_s = self.demanded_at + HEARTBEAT_INTERVAL_S - time.monotonic()
        self.gateway.call_later(delay_s, self.send_heartbeat)

    def send_demand(self):
        """Each demand reserves the next `RESERVED_S` of tokens on the newest version."""
        self.demanded_at, count = time.monotonic(), max(0, self.free_slot_count)
        version, reservations = self.manifests[-1][1].version, []
        tokens_per_s = self.gateway.mean_token_count / self.hardware.seconds_per_sample
        for sample_id, (started_at, segments) in self.reservations.items():
            token_count = math.ceil(tokens_per_s * (self.demanded_at - started_at + RESERVED_S))
            segments = extend_segments(segments, version, token_count)
            self.reservations[sample_id] = started_at, segments
            reservations.append(Reservation(sample_id, segments))
        first_count = math.ceil(tokens_per_s * RESERVED_S)
        demand = Demand(version, count, self.last_sample_id, first_count, reservations)
        self.tracker.update_demand(demand)

    def send_message(self, grant):
        gateway = self.gateway
        for lease in getattr(grant, "leases", ()):
            if lease.sample_id > self.last_sample_id:
                self.last_sample_id = lease.sample_id
                self.free_slot_count -= 1
                segments = (Segment(lease.version, lease.token_count),)
                self.reservations[lease.sample_id] = time.monotonic(), segments
                prompt = gateway.problems[lease.problem_index].prompt
                request = GenerationRequest(prompt, lease.seed, SAMPLING)
                plan = gateway.policy.plan_sample(request, lease.version)
                length_factor = plan.token_count / gateway.mean_token_count
                gateway.call_later(
                    length_factor * self.hardware.seconds_per_sample,
                    partial(self.commit_sample, lease, SyntheticSequence(request, plan)),
                )

    def commit_sample(self, lease, sequence):
        _, reserved = self.reservations.pop(lease.sample_id)
        hashes = {manifest.version: manifest.weights_hash for _, manifest in self.manifests}
        generation = finish_generation(sequence, reserved, hashes)
        payload = encode_payload(Payload(generation, None))
        digest, intake = compute_digest(payload), self.gateway.intake
        commit = Commit(
            lease.sample_id, lease.task_id, lease.seed, lease.version, hashes[lease.version],
            digest, bytes(64),
        )  # fmt: skip
        reveal = RevealSample(
            self.worker_id, commit, bytes(16), digest, len(payload), sequence.token_count,
            segments=generation.segments,
        )  # fmt: skip
        intake.submit_reveal(reveal, payload, lambda _: None)
        self.free_slot_count += 1
        self.send_demand()


def finish_generation(sequence, reserved, weights_hashes):
    segments = truncate_segments(reserved, sequence.plan.token_count) or reserved
    for segment in segments:
        sequence.append_tokens(weights_hashes[segment.version], segment.token_count)
    return replace(sequence.build_generation(), segments=segments if segments[1:] else ())


def run_gateway_process(workload, config, machines, invites):
    gateway = Gateway(workload, config)
    reduce_garbage_collection()
    run_event_loop(gateway.run(machines, invites))


async def measure_appliers(system, started_at):
    """Print the load of the busiest applier, which is the leader's unless a node is recovering."""
    workload, core_counts, previous = system.workload, [], {}
    await asyncio.sleep(started_at + workload.measure_from_s - time.monotonic())
    first = await system.ledger.query(GetStatus())
    while time.monotonic() < started_at + workload.measure_until_s:
        readings = {}
        for node, pids in system.get_node_pids().items():
            for pid in pids if node.startswith("ledger") else ():
                with contextlib.suppress(psutil.NoSuchProcess):
                    for child in psutil.Process(pid).children():
                        readings[child.pid] = np.array(
                            [sum(child.cpu_times()[:2]), time.monotonic()]
                        )
        if pids := readings.keys() & previous.keys():
            core_counts.append(max(np.divide(*(readings[pid] - previous[pid])) for pid in pids))
        previous = readings
        await asyncio.sleep(1)
    last = await system.ledger.query(GetStatus())
    count = last.totals.acknowledged_count - first.totals.acknowledged_count
    rate_per_s, mean = 1000 * count / (last.time_ms - first.time_ms), np.mean(core_counts)
    print(
        f"{rate_per_s:.0f} samples/s; applier: {1e6 * mean / rate_per_s:.1f} us per sample, "
        f"{mean:.2f} cores, p95 {np.percentile(core_counts, 95):.2f}"
    )


def print_steps(history):
    seals_by_step = defaultdict(list)
    for seal in history.get_records(Seal):
        if seal.result is Result.OK:
            seals_by_step[seal.step].append(seal)
    print("step  seconds  samples  seals  mean seal ms  first to last s  publish s")
    for start, end in pairwise(history.get_records(Propagation)):
        seals = seals_by_step[start.version]
        span_s = max(s.returned_at for s in seals) - min(s.invoked_at for s in seals)
        print(
            f"{start.version:4} {end.returned_at - start.returned_at:8.2f} "
            f"{sum(len(s.sample_ids) for s in seals):8} {len(seals):6} "
            f"{1000 * np.mean([s.returned_at - s.invoked_at for s in seals]):13.0f} "
            f"{span_s:16.2f} {end.returned_at - end.invoked_at:10.2f}"
        )


async def run_load(workload, directory):
    machines = [replace(m, is_new_account=False) for m in draw_fleet(workload).machines]
    machines = [machine for machine in machines if machine.is_online(0)]
    async with BenchSystem(workload, directory) as system, contextlib.AsyncExitStack() as stack:
        config = system.config
        invites = await import_accounts(config, system.ledger, list_account_rows(machines))
        process_count = len(config.gateway.urls) * config.gateway.process_count
        for index in range(process_count):
            process = multiprocessing.Process(
                target=run_gateway_process,
                args=(workload, config, machines[index::process_count], invites),
            )
            process.start()
            stack.callback(process.kill)
        started_at = time.monotonic() + START_DELAY_S
        stack.callback(asyncio.create_task(system.run_faults(started_at)).cancel)
        await measure_appliers(system, started_at)
        await asyncio.sleep(started_at + workload.duration_s - time.monotonic())
    print_steps(read_history(system.history_directory, "learner"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("overrides", nargs="*", metavar="KEY=VALUE")
    options = parser.parse_args()
    multiprocessing.set_start_method("forkserver")
    multiprocessing.set_forkserver_preload(["rollex.bench.driver.shards"])
    overrides = ["environment.topology=single_host", *options.overrides]
    with tempfile.TemporaryDirectory() as directory:
        run_event_loop(run_load(load_workload(options.workload, overrides), Path(directory)))


if __name__ == "__main__":
    main()
