"""A workload's scheduling in simulated time: the real state machine, and a model of the rest.

    python -m benchmarks.scheduling benchmarks/workloads/capacity-loss.toml --set seed=2

It models the fleet, its churn and departures, withholders, audits and the learner. A version
reaches a machine in the time that its link takes for one delta. It has no faults and no other
event, and calls take no time.
"""

import argparse
import heapq
import math
import random
import statistics
from collections import Counter, deque
from pathlib import Path

from rollex.bench.workload.adversaries import AdversaryKind
from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import load_workload
from rollex.bench.workload.sample_model import SampleModel, build_run_settings
from rollex.exchange.cell.scheduling.tasks import iterate_waiting_groups
from rollex.protocol.commands import ClaimScope
from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import HEARTBEAT_INTERVAL_S, MAX_SAMPLES_PER_COMMAND
from rollex.protocol.messages import WaitReason
from rollex.protocol.operations import DetachSession
from rollex.protocol.queries import CountReadySamples
from tests.support.exchange import Harness

TICK_S = 0.25
# The size of a delta over that of the weights which it changes.
DELTA_SIZE_FACTOR = 0.7
# From a publication until a download starts, and from its end until the sequences switch.
ANNOUNCEMENT_S, SWITCH_DELAY_S = 1.5, 2.0
QUEUED_REASONS = (WaitReason.LEARNER_BUSY, WaitReason.VERIFIERS_BUSY, WaitReason.PROBATION_QUEUE)


class ModelledWorker:
    def __init__(self, simulation, machine):
        self.simulation, self.machine = simulation, machine
        self.volunteer = simulation.add_volunteer(
            account=machine.account, slot_count=machine.hardware.slot_count
        )
        self.tokens_per_s = machine.hardware.slot_tokens_per_s
        self.is_withholder = machine.adversary and machine.adversary.kind is AdversaryKind.WITHHOLD
        self.is_online, self.is_queued, self.is_downloading = True, False, False
        self.wait_reason, self.counted_at_s = None, simulation.time_s
        # (lease, start time, plan) by sample ID, and (time, version) of each switch.
        self.running, self.switches = {}, [(0.0, simulation.state.version)]

    @property
    def free_slot_count(self):
        return self.machine.hardware.slot_count - len(self.running)

    def count_idle_time(self):
        simulation = self.simulation
        idle_s = simulation.compute_overlap_s(self.counted_at_s, simulation.time_s)
        if self.machine.is_honest and self.wait_reason:
            token_count = idle_s * self.free_slot_count * self.tokens_per_s
            simulation.token_counts[f"idle_{self.wait_reason}"] += token_count
        self.counted_at_s = simulation.time_s

    def send_heartbeat(self):
        if self.is_online:
            self.send_demand()
            self.simulation.call_later(HEARTBEAT_INTERVAL_S, self.send_heartbeat)

    def send_demand(self, is_in_turn=False):
        """As behind a gateway, which serves the demands that the ledger refused in turn."""
        simulation = self.simulation
        self.count_idle_time()
        must_wait = not is_in_turn and (self.is_queued or bool(simulation.queue))
        count = 0 if must_wait else self.free_slot_count
        grant = self.volunteer.request_grant(count, self.switches[-1][1], token_count=1)
        for lease in grant.leases:
            self.start_lease(lease)
        for sample_id in grant.cancelled_sample_ids:
            self.drop_lease(sample_id, "duplicate")
        self.wait_reason = simulation.queue_reason if must_wait else grant.wait_reason
        if self.free_slot_count and not self.is_queued and self.wait_reason in QUEUED_REASONS:
            self.is_queued, simulation.queue_reason = True, self.wait_reason
            simulation.queue.append(self)
        return grant

    def start_lease(self, lease):
        simulation = self.simulation
        prompt = str(lease.problem_index)
        plan = simulation.model.plan_sample(prompt, lease.seed, lease.version, simulation.time_s)
        self.running[lease.sample_id] = lease, simulation.time_s, plan
        if (departed_at_s := simulation.departure_times_s.pop(lease.task_id, None)) is not None:
            simulation.reissue_times_s.append(simulation.time_s - departed_at_s)
        simulation.call_later(plan.token_count / self.tokens_per_s, self.finish_lease, lease)

    def drop_lease(self, sample_id, cause):
        if sample_id in self.running:
            _, start_s, _ = self.running.pop(sample_id)
            token_count = (self.simulation.time_s - start_s) * self.tokens_per_s
            self.simulation.record_tokens(self.machine, start_s, cause, token_count)

    def finish_lease(self, lease):
        if lease.sample_id not in self.running:
            return
        self.count_idle_time()
        _, start_s, plan = self.running[lease.sample_id]
        token_counts = self.divide_tokens(lease.version, start_s, plan.token_count)
        try:
            if self.is_withholder and not plan.is_correct:
                self.simulation.withheld_count += 1
                self.volunteer.release(lease, is_failure=True)
            else:
                self.volunteer.submit_segments(lease, token_counts)
                self.simulation.submissions[lease.sample_id] = self.machine, start_s, token_counts
            del self.running[lease.sample_id]
        except RefusedError as error:
            self.drop_lease(lease.sample_id, error.reason.value)
        self.send_demand()

    def divide_tokens(self, version, start_s, token_count):
        token_counts, done_count = {}, 0
        for time_s, next_version in self.switches:
            end_count = 1 + int((time_s - start_s) * self.tokens_per_s)
            if next_version > version and done_count < end_count < token_count:
                token_counts[version], done_count = end_count - done_count, end_count
                version = next_version
        return token_counts | {version: token_count - done_count}

    def handle_publication(self):
        state = self.simulation.state
        stale_ids = [k for k, x in self.running.items() if x[0].version < state.min_context_version]
        if stale_ids:
            self.count_idle_time()
            for sample_id in stale_ids:
                self.drop_lease(sample_id, "stale")
            self.send_demand()
        if not self.is_downloading:
            self.start_download(ANNOUNCEMENT_S + SWITCH_DELAY_S)

    def start_download(self, delay_s):
        simulation, version = self.simulation, self.simulation.state.version
        delta_count = version - self.switches[-1][1]
        self.is_downloading = delta_count > 0
        if self.is_downloading:
            # A merged delta grows more slowly than the number of its versions.
            size_mbit = simulation.delta_mbit * delta_count**0.7
            delay_s += size_mbit / self.machine.hardware.download_mbit_s
            simulation.call_later(delay_s, self.switch_version, version)

    def switch_version(self, version):
        if self.is_online:
            self.switches.append((self.simulation.time_s, version))
            self.send_demand()
            self.start_download(0)

    def depart(self):
        simulation, volunteer = self.simulation, self.volunteer
        self.count_idle_time()
        self.is_online = False
        simulation.workers.remove(self)
        for lease, _, _ in list(self.running.values()):
            self.drop_lease(lease.sample_id, "abandoned")
            if simulation.is_in_window(simulation.time_s):
                simulation.departure_times_s[lease.task_id] = simulation.time_s
        if self.machine.says_goodbye:
            simulation.apply_operation(DetachSession(volunteer.worker_id, volunteer.session_id))


class Simulation(Harness):
    def __init__(self, workload):
        settings = build_run_settings(workload)
        fields = {name: getattr(settings, name) for name in settings.__struct_fields__}
        super().__init__(str(workload.seed), workload.samples.problem_count, **fields)
        self.workload, self.model = workload, SampleModel(workload)
        self.machines = draw_fleet(workload).machines
        self.delta_mbit = 8 * workload.model.snapshot_mb * workload.model.changed_share
        self.delta_mbit *= DELTA_SIZE_FACTOR
        self.events, self.workers, self.queue, self.queue_reason = [], [], deque(), None
        self.free_verifier_count = workload.environment.verifier_slots
        self.token_counts, self.submissions, self.withheld_count = Counter(), {}, 0
        self.departure_times_s, self.reissue_times_s = {}, []
        # (group ID, members in its baseline) of the window's trained samples.
        self.baselines, self.trained_counts, self.lag_sum = [], Counter(), 0
        self.trained_lengths, self.wait_times_ms, self.final_count = [], [0], math.inf
        accounts = Counter(machine.account for machine in self.machines)
        for account, machine_count in accounts.items():
            self.import_account(account, machine_count)
        rng = random.Random(workload.seed)
        for machine in self.machines:
            self.call_later(machine.arrives_at_s + rng.random(), self.add_worker, machine)

    @property
    def time_s(self):
        return self.time_ms / 1000

    def apply(self, command):
        return self.exchange.apply(command, self.time_ms)

    def call_later(self, delay_s, action, *arguments):
        event = self.time_ms + int(1000 * delay_s), next(self.identifiers), action, arguments
        heapq.heappush(self.events, event)

    def is_in_window(self, time_s):
        return self.workload.measure_from_s <= time_s < self.workload.measure_until_s

    def compute_overlap_s(self, start_s, end_s):
        workload = self.workload
        return max(0, min(end_s, workload.measure_until_s) - max(start_s, workload.measure_from_s))

    def record_tokens(self, machine, start_s, name, token_count):
        if machine.is_honest and self.is_in_window(start_s):
            self.token_counts[name] += token_count

    def add_worker(self, machine):
        self.workers.append(worker := ModelledWorker(self, machine))
        worker.send_heartbeat()
        if machine.departs_at_s < math.inf:
            self.call_later(max(0, machine.departs_at_s - self.time_s), worker.depart)

    def serve_queue(self):
        while self.queue:
            worker = self.queue.popleft()
            worker.is_queued = False
            if worker.is_online and worker.free_slot_count:
                grant = worker.send_demand(is_in_turn=True)
                if not grant.leases and worker.is_queued:
                    return

    def start_checks(self):
        environment = self.workload.environment
        capacity = environment.verifier_slots
        checks = self.take_checks(audit_count=self.free_verifier_count, capacity=capacity)
        self.report_verdicts(checks.rescores, is_audit=False)
        self.free_verifier_count -= len(checks.audits)
        for sample in checks.audits:
            duration_s = environment.verifier_seconds_per_sample * sample.token_count / 2000
            self.call_later(duration_s, self.finish_audit, sample)

    def finish_audit(self, sample):
        self.report_verdicts([sample], is_audit=True)
        self.free_verifier_count += 1

    def run_fleet(self, duration_s):
        for _ in range(round(duration_s / TICK_S)):
            end_ms = self.time_ms + int(1000 * TICK_S)
            while self.events and self.events[0][0] <= end_ms:
                self.time_ms, _, action, arguments = heapq.heappop(self.events)
                action(*arguments)
            self.time_ms = end_ms
            self.advance_time(0)
            self.start_checks()
            self.serve_queue()

    def count_sealed_samples(self):
        return sum(batch.sample_count for batch in self.root.batches[self.root.version])

    def get_supply(self):
        return self.exchange.query(CountReadySamples(self.epoch, 0))

    def count_usable_samples(self):
        """Count as `StepPlanner` does, which claims the expiring groups while it waits."""
        state, count = self.state, self.get_supply().ready_count
        if min(self.wait_times_ms[-2:]) <= 1000 * self.workload.learner.step_interval_s:
            last_fresh_version = state.version - state.settings.max_lag
            for group in iterate_waiting_groups(state):
                members = state.samples.find_all(group.verified_ids)
                if any(sample.has_version(last_fresh_version) for sample in members):
                    count += len(members)
        return count

    def take_samples(self, count, scope, min_count=0):
        count = min(count, self.settings.max_batch_samples - self.count_sealed_samples())
        while count > 0:
            command = self.create_claim(min(count, MAX_SAMPLES_PER_COMMAND))
            command.scope, command.min_count = scope, min(min_count, command.max_count)
            sample_ids = [record.sample_id for record in self.apply(command).records]
            batch = sample_ids and self.seal_samples(sample_ids)
            if not (batch and batch.samples):
                return
            for sample in batch.samples:
                self.record_training(sample, batch)
            count, min_count = count - len(sample_ids), max(0, min_count - len(sample_ids))

    def record_training(self, sample, batch):
        machine, start_s, token_counts = self.submissions.pop(sample.sample_id)
        group_id = sample.task_id // self.settings.group_size
        self.trained_counts[group_id] += 1
        for version, count in token_counts.items():
            is_fresh = version >= self.state.min_version
            self.record_tokens(machine, start_s, "trained" if is_fresh else "context", count)
            if is_fresh and machine.is_honest and self.is_in_window(start_s):
                self.lag_sum += count * (self.state.version - version)
        if self.is_in_window(start_s):
            self.baselines.append((group_id, batch.statistics[group_id].count))
            self.trained_lengths.append(sample.token_count)

    def run_step(self):
        learner, scope = self.workload.learner, ClaimScope.EXPIRING_OR_COMPLETE
        step_s, max_count = learner.step_interval_s, learner.max_batch_samples
        part_count = round(step_s / TICK_S / 4) if learner.claim_mode == "streaming" else 0
        last_final_count, self.final_count = self.final_count, 0
        for part in range(1, part_count + 1):
            self.run_fleet(step_s / part_count)
            sealed_count = self.count_sealed_samples()
            count = max_count * part // part_count - sealed_count
            final_count = max_count / 4 + self.get_supply().expiring_count
            if sealed_count <= max_count * part / part_count / 3:
                final_count = min(final_count, max(max_count / 16, 1.25 * last_final_count))
            is_final = max_count * (1 - part / part_count) <= final_count
            self.take_samples(count, scope if is_final else ClaimScope.COMPLETE)
            self.final_count += is_final * (self.count_sealed_samples() - sealed_count)
        started_at_ms = self.time_ms
        while (missing_count := learner.min_batch_samples - self.count_sealed_samples()) > 0:
            if self.time_s > self.workload.duration_s:
                return
            if self.count_usable_samples() >= missing_count:
                self.take_samples(max_count, scope, missing_count)
            if self.count_sealed_samples() < learner.min_batch_samples:
                self.run_fleet(TICK_S)
        self.wait_times_ms.append(self.time_ms - started_at_ms)
        self.run_fleet(0 if part_count else step_s)
        self.publish(wait_ms=self.wait_times_ms[-1])
        self.advance_time(0)
        for worker in self.workers:
            worker.handle_publication()

    def run(self):
        workload, step_durations_s = self.workload, []
        while (start_s := self.time_s) < workload.duration_s:
            self.run_step()
            if self.compute_overlap_s(start_s, self.time_s):
                step_durations_s.append(self.time_s - start_s)
        for sample_id, (machine, start_s, token_counts) in self.submissions.items():
            name = self.state.samples[sample_id].state.name.lower()
            self.record_tokens(machine, start_s, name, sum(token_counts.values()))
        window = workload.measure_from_s, workload.measure_until_s
        capacity = sum(
            m.compute_awake_s(*window) * m.hardware.slot_count * m.hardware.slot_tokens_per_s
            for m in self.machines
            if m.is_honest
        )
        closed_ids = self.departure_times_s.keys() - {
            key for group in self.state.scheduling.groups.values() for key in group.open_task_ids
        }
        self.reissue_times_s += [
            self.time_s - time_s
            for key, time_s in self.departure_times_s.items()
            if key not in closed_ids
        ]
        return {
            "token_efficiency": self.token_counts["trained"] / capacity,
            "step_rate": workload.learner.step_interval_s / statistics.fmean(step_durations_s),
            "lag": self.lag_sum / self.token_counts["trained"],
            "whole_groups": statistics.fmean(
                self.trained_counts[k] == n for k, n in self.baselines
            ),
            "max_reissue_s": max(self.reissue_times_s, default=0),
            "mean_length": statistics.fmean(self.trained_lengths),
            "withheld_count": self.withheld_count,
            "closed_count": self.state.totals.closed_task_count,
        } | {k: v / capacity for k, v in self.token_counts.most_common() if k != "trained" and v}


def simulate_workload(path, overrides):
    return Simulation(load_workload(Path(path), overrides)).run()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    result = simulate_workload(options.workload, options.set)
    print(*(f"{name}={value:.3f}" for name, value in result.items()))
