"""Times the scheduling half of one cell alone, at any fleet size, and then a gateway's loss.

Samples are delivered straight to the scheduler, and are never verified or consumed. Times are the
thread's CPU time, with the decoding of commands and the encoding of results.

Run from the repository root:
    python -m benchmarks.leases --worker-count 160000
"""

import argparse
import gc
import random
import time
from collections import Counter, defaultdict

import msgspec

from rollex.exchange.cell.lifecycle import ACKNOWLEDGED, LEASED
from rollex.exchange.cell.scheduling.deliveries import record_delivery
from rollex.protocol import commands
from rollex.protocol.messages import Release
from rollex.protocol.operations import AttachSession, LeaseRequest, ReleaseLeases, UpdateSessions
from rollex.protocol.run import SamplingParameters
from rollex.protocol.segments import Segment, count_tokens, extend_segments
from tests.support.exchange import Harness, hash_text

ROUND_MS, HEARTBEAT_MS, SAMPLE_MS, STEP_MS = 30, 8000, 18_500, 30_000
WORKERS_PER_PROCESS = 6000
SLOT_COUNT_WEIGHTS = {1: 11, 2: 8, 16: 1}
LOST_SHARE = 0.002


class Fleet(Harness):
    def __init__(self, worker_count):
        super().__init__(
            problem_count=100_000,
            group_size=8,
            max_batch_samples=6 * worker_count,
            sampling=SamplingParameters(100_000),
        )
        self.rng, self.durations_s, self.delivery_count = random.Random(0), Counter(), 0
        self.process_count = -(-worker_count // WORKERS_PER_PROCESS)
        self.sequences = Counter()
        # By round: the workers that send a heartbeat, and each (worker, sample ID) that ends.
        self.heartbeats, self.completions = defaultdict(list), defaultdict(list)
        # By worker ID, which is the session ID less 1.
        self.slot_counts = self.rng.choices(
            *zip(*SLOT_COUNT_WEIGHTS.items(), strict=True), k=worker_count
        )
        self.reservations = [{} for _ in range(worker_count)]
        for start in range(0, worker_count, 1000):
            names = [f"account {index}" for index in range(start // 2, start // 2 + 500)]
            accounts = [commands.ImportedAccount(name, 2, 1000, hash_text(name)) for name in names]
            self.apply(commands.ImportAccounts(accounts))
        for worker_id in range(worker_count):
            self.exchange.apply(commands.Intake([self.create_attachment(worker_id)]), 0)
        self.attach_workers(range(worker_count), first_gateway_id=0)
        for worker_id, slot_count in enumerate(self.slot_counts):
            self.heartbeats[self.draw_round(HEARTBEAT_MS)].append(worker_id)
            for _ in range(slot_count):
                self.completions[self.draw_round(SAMPLE_MS)].append((worker_id, None))

    def draw_round(self, max_delay_ms):
        return (self.time_ms + int(self.rng.random() * max_delay_ms)) // ROUND_MS + 1

    def time_command(self, name, command):
        data, started_at = msgspec.msgpack.encode(command), time.thread_time()
        result = self.exchange.apply(commands.decode_command(data), self.time_ms)
        msgspec.msgpack.encode(result)
        self.durations_s[name] += time.thread_time() - started_at
        return result

    def update_sessions(self, name, gateway_id, **fields):
        self.sequences[gateway_id] += 1
        operation = UpdateSessions(gateway_id, self.sequences[gateway_id], **fields)
        return self.time_command(name, commands.Intake([operation]))[0]

    def create_request(self, worker_id, count):
        counts = count, self.state.last_sample_id + 10**6, 500
        return LeaseRequest(worker_id, worker_id + 1, self.state.version, *counts)

    def attach_workers(self, worker_ids, first_gateway_id):
        for index in range(self.process_count):
            own_ids = [key for key in worker_ids if key % self.process_count == index]
            for start in range(0, len(own_ids), 64):
                batch = own_ids[start : start + 64]
                self.time_command("attach", commands.Intake([*map(self.create_attachment, batch)]))
                requests = [self.create_request(key, 0) for key in batch]
                for request in requests:
                    request.starts_watch = True
                self.update_sessions("watch", first_gateway_id + index, requests=requests)

    def create_attachment(self, worker_id):
        return AttachSession(
            hash_text(str(worker_id)),
            worker_id + 1,
            hash_text(f"account {worker_id // 2}"),
            "",
            self.slot_counts[worker_id],
            [*self.reservations[worker_id]],
        )

    def run_until(self, end_ms):
        while self.time_ms < end_ms:
            self.time_ms += ROUND_MS
            completions = self.completions.pop(self.time_ms // ROUND_MS, [])
            worker_ids = self.heartbeats.pop(self.time_ms // ROUND_MS, [])
            self.heartbeats[(self.time_ms + HEARTBEAT_MS) // ROUND_MS] += worker_ids
            self.deliver_samples(completions)
            for index in range(self.process_count):
                self.request_leases(index, completions[index :: self.process_count])
                self.extend_leases(index, worker_ids[index :: self.process_count])
            if self.time_ms % (3 * ROUND_MS) == 0:
                self.time_command("tick", commands.Tick())
            if self.time_ms % STEP_MS == 0:
                self.publish()

    def deliver_samples(self, completions):
        state, samples = self.state, []
        for worker_id, sample_id in completions:
            if self.reservations[worker_id].pop(sample_id, None):
                samples.append((sample_id, self.rng.randrange(500, 3500)))
        started_at = time.thread_time()
        for sample_id, token_count in samples:
            sample = state.samples[sample_id]
            if sample.session_id:
                sample.state, sample.token_count = ACKNOWLEDGED, token_count
                state.state_counts[LEASED] -= 1
                record_delivery(state, state.workers[sample.worker_id], sample, 0)
        self.durations_s["delivery"] += time.thread_time() - started_at
        self.delivery_count += len(samples)

    def request_leases(self, gateway_id, completions):
        requests = [self.create_request(worker_id, 1) for worker_id, _ in completions]
        grants = self.update_sessions("lease", gateway_id, requests=requests).grants
        for (worker_id, _), grant in zip(completions, grants, strict=True):
            [lease] = grant.leases
            delay_ms = SAMPLE_MS * self.rng.lognormvariate(-0.245, 0.7)
            self.completions[self.draw_round(0) + int(delay_ms) // ROUND_MS].append(
                (worker_id, lease.sample_id)
            )
            self.reservations[worker_id][lease.sample_id] = (Segment(lease.version, 500),)
            if self.rng.random() < LOST_SHARE:
                del self.reservations[worker_id][lease.sample_id]
                self.apply(commands.Intake([self.create_release(worker_id, lease.sample_id)]))

    def create_release(self, worker_id, sample_id):
        return ReleaseLeases(worker_id, worker_id + 1, Release([sample_id], is_failure=False))

    def extend_leases(self, gateway_id, worker_ids):
        extensions, increments, version = [], [], self.state.version
        for worker_id in worker_ids:
            reservations = self.reservations[worker_id]
            for sample_id, segments in reservations.items():
                extended = extend_segments(segments, version, count_tokens(segments) + 1000)
                reservations[sample_id] = extended
                if len(extended) == len(segments):
                    increments.append((sample_id, len(extended) - 1, extended[-1].token_count))
                else:
                    extensions.append((worker_id, sample_id, extended))
        records = {"extensions": extensions, "increments": increments}
        result = self.update_sessions("extension", gateway_id, **records)
        assert all(result.secrets) and not result.refused_indexes

    def print_costs(self, unit, count):
        costs = {name: 1e6 * duration_s / count for name, duration_s in self.durations_s.items()}
        terms = ", ".join(f"{name} {cost:.1f}" for name, cost in costs.items())
        print(f"us per {unit}: {terms}; all {sum(costs.values()):.1f}")
        self.durations_s.clear()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-count", type=int, default=40_000, help="a multiple of 1,000")
    worker_count = parser.parse_args().worker_count
    gc.disable()
    fleet = Fleet(worker_count)
    fleet.run_until(33_000)
    fleet.durations_s.clear()
    fleet.delivery_count = 0
    fleet.run_until(63_000)
    fleet.print_costs("sample", fleet.delivery_count)
    moved_ids = range(0, worker_count, 3)
    fleet.attach_workers(moved_ids, first_gateway_id=fleet.process_count)
    fleet.print_costs("reconnection", len(moved_ids))


if __name__ == "__main__":
    main()
