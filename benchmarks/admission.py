"""Admission control under oversupply: the real state machine, with a modelled fleet and learner.

    python -m benchmarks.admission --step-s 10 --group-size 32 --supply-ratio 2

The fleet and the verifiers are a third of `beacon`'s. Time is virtual, with no churn and no faults.
"""

import argparse
import heapq
import math
import random
from collections import Counter, deque

from rollex.protocol.commands import ClaimScope
from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import HEARTBEAT_INTERVAL_S, MAX_SAMPLES_PER_COMMAND
from rollex.protocol.messages import WaitReason
from rollex.protocol.queries import CountReadySamples
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness

# (machine count, slots, median seconds for a sample of the mean length)
MACHINE_CLASSES = [(550, 1, 30), (400, 2, 20), (50, 16, 16)]
SPEED_SIGMA = 0.35
MEDIAN_TOKENS, TOKEN_SIGMA, MAX_TOKENS = 1550, 0.7, 16384
MEAN_TOKENS = MEDIAN_TOKENS * math.exp(TOKEN_SIGMA**2 / 2)
VERSION_DELAY_MS = 4000
MACHINES_PER_VERIFIER_SLOT, AUDIT_MS_PER_TOKEN = 10, 3
TICK_MS = 100
# Means over trained tokens: the lag, and the time until the end of the token's sample, from then to
# the end of its group's last sample, and from then to the seal.
TOKEN_AGE_NAMES = ["mean_token_lag", "sample_wait_s", "group_wait_s", "seal_wait_s"]


class Simulation(Harness):
    def __init__(self, options):
        self.options, self.rng = options, random.Random(options.seed)
        machines = [
            (slot_count, seconds * self.rng.lognormvariate(0, SPEED_SIGMA))
            for count, slot_count, seconds in MACHINE_CLASSES
            for _ in range(count)
        ]
        supply = options.step_s * sum(slot_count / seconds for slot_count, seconds in machines)
        group_size = options.group_size
        self.batch_size = int(supply / options.supply_ratio) // group_size * group_size
        super().__init__(
            problem_count=1024,
            verification=VerificationSettings(probation_count=0),
            group_size=group_size,
            min_batch_samples=self.batch_size // (1 if options.fixed_batch else 8),
            max_batch_samples=self.batch_size,
        )
        self.events, self.waiting, self.switch_times_ms = [], deque(), []
        self.free_verifier_count = len(machines) // MACHINES_PER_VERIFIER_SLOT
        # (mean version, start, end) by sample ID, and the end of each group's latest sample.
        self.generations, self.group_end_times_ms = {}, {}
        self.totals = Counter()
        for slot_count, seconds in machines:
            worker = self.add_volunteer(slot_count=slot_count)
            worker.ms_per_token, worker.free_count = 1000 * seconds / MEAN_TOKENS, slot_count
            worker.is_waiting = False
            self.call_later(self.rng.random() * 5000, self.send_heartbeat, worker)

    def apply(self, command):
        return self.exchange.apply(command, self.time_ms)

    def call_later(self, delay_ms, action, *arguments):
        event = self.time_ms + int(delay_ms), next(self.identifiers), action, arguments
        heapq.heappush(self.events, event)

    def send_heartbeat(self, worker):
        worker.request_grant(0, len(self.switch_times_ms))
        self.add_demand(worker)
        self.call_later(1000 * HEARTBEAT_INTERVAL_S, self.send_heartbeat, worker)

    def add_demand(self, worker):
        if worker.free_count and not worker.is_waiting:
            worker.is_waiting = True
            self.waiting.append(worker)

    def serve_demands(self):
        """As a gateway does: in turn, until one finds the learner busy."""
        while self.waiting:
            worker = self.waiting.popleft()
            grant = worker.request_grant(worker.free_count, len(self.switch_times_ms))
            worker.free_count, worker.is_waiting = worker.free_count - len(grant.leases), False
            for lease in grant.leases:
                length = min(
                    int(MEDIAN_TOKENS * self.rng.lognormvariate(0, TOKEN_SIGMA)), MAX_TOKENS
                )
                duration_ms = length * worker.ms_per_token
                self.call_later(duration_ms, self.finish_sample, worker, lease, length, duration_ms)
            if grant.wait_reason is WaitReason.LEARNER_BUSY:
                self.add_demand(worker)
                return

    def finish_sample(self, worker, lease, token_count, duration_ms):
        mean_version = sum(min(1, (self.time_ms - t) / duration_ms) for t in self.switch_times_ms)
        self.generations[lease.sample_id] = mean_version, self.time_ms - duration_ms, self.time_ms
        self.group_end_times_ms[lease.task_id // self.options.group_size] = self.time_ms
        try:
            worker.submit(lease, token_count=token_count)
        except RefusedError:
            self.totals["refused_tokens"] += token_count
        worker.free_count += 1
        self.add_demand(worker)

    def start_checks(self):
        checks = self.take_checks(audit_count=self.free_verifier_count)
        self.report_verdicts(checks.rescores, is_audit=False)
        self.free_verifier_count -= len(checks.audits)
        for sample in checks.audits:
            self.call_later(AUDIT_MS_PER_TOKEN * sample.token_count, self.finish_audit, sample)

    def finish_audit(self, sample):
        self.report_verdicts([sample], is_audit=True)
        self.free_verifier_count += 1

    def run_fleet(self, duration_ms):
        for _ in range(round(duration_ms / TICK_MS)):
            self.advance_time(TICK_MS / 1000)
            while self.events[0][0] <= self.time_ms:
                _, _, action, arguments = heapq.heappop(self.events)
                action(*arguments)
            self.start_checks()
            self.serve_demands()

    def take_samples(self, count, scope):
        while count := min(count, self.batch_size - sum(self.state.batches.step.lag_counts)):
            command = self.create_claim(min(count, MAX_SAMPLES_PER_COMMAND))
            command.min_count = command.max_count if self.options.fixed_batch else 0
            command.scope = scope
            sample_ids = [record.sample_id for record in self.apply(command).records]
            if not (samples := sample_ids and self.seal_samples(sample_ids).samples):
                return
            for sample in samples:
                self.record_token_ages(sample)
            count -= len(sample_ids)

    def record_token_ages(self, sample):
        mean_version, start_ms, end_ms = self.generations.pop(sample.sample_id)
        group_end_ms = self.group_end_times_ms[sample.task_id // self.options.group_size]
        for name, value in zip(
            TOKEN_AGE_NAMES,
            [
                self.state.version - mean_version,
                (end_ms - start_ms) / 2000,
                (group_end_ms - end_ms) / 1000,
                (self.time_ms - group_end_ms) / 1000,
            ],
            strict=True,
        ):
            self.totals[name] += value * sample.token_count

    def get_supply(self):
        return self.exchange.query(CountReadySamples(self.epoch, 0))

    def run_step(self):
        step_ms, scope = 1000 * self.options.step_s, ClaimScope.EXPIRING_OR_COMPLETE
        part_count = 25 if self.options.claim_mode == "streaming" else 0
        for part in range(part_count):
            capacity = min(
                self.batch_size * (part + 1) // part_count
                - sum(self.state.batches.step.lag_counts),
                self.batch_size // part_count + self.options.group_size,
            )
            expiring_count = self.get_supply().expiring_count
            is_final = part / part_count >= 0.75 - expiring_count / self.batch_size
            self.take_samples(capacity, scope if is_final else ClaimScope.COMPLETE)
            self.run_fleet(step_ms / part_count)
        started_at_ms = self.time_ms
        if not part_count:
            while self.get_supply().ready_count < self.settings.min_batch_samples:
                self.run_fleet(TICK_MS)
            self.take_samples(self.batch_size, scope)
        while sum(self.state.batches.step.lag_counts) < self.settings.min_batch_samples:
            self.run_fleet(TICK_MS)
            self.take_samples(self.batch_size, ClaimScope.COMPLETE)
        wait_ms = self.time_ms - started_at_ms
        self.run_fleet(0 if part_count else step_ms)
        self.publish(wait_ms=wait_ms)
        self.call_later(VERSION_DELAY_MS, lambda: self.switch_times_ms.append(self.time_ms))
        self.run_fleet(TICK_MS)

    def count_lost_tokens(self):
        return self.totals["refused_tokens"] + sum(self.state.totals.lost_token_counts.values())

    def run(self):
        step_count = self.options.steps
        for _ in range(self.options.warmup_steps):
            self.run_step()
        self.totals.clear()
        lost_count = -self.count_lost_tokens()
        for _ in range(step_count):
            self.run_step()
        lost_count += self.count_lost_tokens()
        steps = self.state.batches.step_summaries[-step_count:]
        count, token_count = (
            sum(sum(s.lag_counts) for s in steps),
            sum(s.token_count for s in steps),
        )
        return {
            "batch_fill": count / (step_count * self.batch_size),
            "step_s": (steps[-1].time_ms - steps[0].time_ms) / (step_count - 1) / 1000,
            **{name: self.totals[name] / token_count for name in TOKEN_AGE_NAMES},
            "split_share": sum(step.split_count for step in steps) / count,
            "lost_token_share": lost_count / (lost_count + token_count),
            "relative_length": token_count / count / MEAN_TOKENS,
        }


def parse_arguments(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--step-s", type=float, default=30)
    parser.add_argument("--group-size", type=int, default=8)
    parser.add_argument("--supply-ratio", type=float, default=2)
    parser.add_argument("--claim-mode", choices=["streaming", "per_step"], default="streaming")
    parser.add_argument("--fixed-batch", action="store_true", help="wait for a full batch")
    parser.add_argument("--warmup-steps", type=int, default=10)
    parser.add_argument("--steps", type=int, default=16)
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args(arguments)


if __name__ == "__main__":
    print(*(f"{name}={value:.3f}" for name, value in Simulation(parse_arguments()).run().items()))
