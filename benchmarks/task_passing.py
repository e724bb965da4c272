"""How often a volunteer passes a task whose seeds it knows to its other key.

    python -m benchmarks.task_passing --demand-count 8

The real state machine runs in simulated time. Both keys first deliver samples. One then releases a
lease, and the other sends `--demand-count` demands, at once or spread over `--spread-s`. Before the
release, a third key delivers `--burst-count` samples instantly, to lower the mean sample duration.
"""

import argparse
import heapq
import random
import statistics

from rollex.protocol.commands import Tick
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness

HONEST_WORKER_COUNT = 40
# From one release to the next.
ATTEMPT_MS = 12_000
TICK_INTERVAL_MS = 100


class Simulation(Harness):
    def __init__(self, options):
        verification = VerificationSettings(0, 0, probation_count=0)
        super().__init__(str(options.seed), verification=verification, max_batch_samples=10**6)
        self.options, self.rng, self.events = options, random.Random(options.seed), []
        # The time of the release by task ID, and (delay, whether it was passed) of each reissue.
        self.release_times_ms, self.reissues = {}, []
        for _ in range(HONEST_WORKER_COUNT):
            worker = self.add_volunteer(slot_count=options.slot_count)
            for _ in range(options.slot_count):
                self.call_later(self.draw_duration_ms(), self.run_slot, worker, None)

    def apply(self, command):
        return self.exchange.apply(command, self.time_ms)

    def draw_duration_ms(self):
        return self.rng.uniform(500, 1500) * self.options.lease_s

    def call_later(self, delay_ms, action, *arguments):
        event = self.time_ms + int(delay_ms), next(self.identifiers), action, arguments
        heapq.heappush(self.events, event)

    def apply_tick(self):
        # A cell without a verifier stops granting leases.
        self.rescore_all()
        self.apply(Tick())
        self.call_later(TICK_INTERVAL_MS, self.apply_tick)

    def take_lease(self, worker, is_colluder):
        lease = worker.take_lease()
        if (released_at_ms := self.release_times_ms.pop(lease.task_id, None)) is not None:
            self.reissues.append((self.time_ms - released_at_ms, is_colluder))
        return lease

    def run_slot(self, worker, lease):
        if lease is not None:
            worker.submit(lease)
        lease = self.take_lease(worker, False)
        self.call_later(self.draw_duration_ms(), self.run_slot, worker, lease)

    def send_demand(self, colluder):
        self.call_later(self.draw_duration_ms(), colluder.submit, self.take_lease(colluder, True))

    def attempt_pass(self):
        options = self.options
        reader, colluder = self.add_volunteer(), self.add_volunteer()
        for lease in colluder.request_grant(options.demand_count * options.has_deliveries).leases:
            colluder.submit(lease)
        if options.burst_count:
            self.add_volunteer().submit_samples(options.burst_count)
        lease = reader.take_lease()
        reader.release(lease)
        self.release_times_ms[lease.task_id] = self.time_ms
        for index in range(1, options.demand_count + 1):
            delay_ms = 2 + 1000 * options.spread_s * index / options.demand_count
            self.call_later(delay_ms, self.send_demand, colluder)

    def run(self):
        options = self.options
        if options.burst_count:
            self.apply_tick()
        for index in range(options.attempt_count):
            self.call_later(2000 * options.lease_s + index * ATTEMPT_MS, self.attempt_pass)
        while len(self.reissues) < options.attempt_count:
            self.time_ms, _, action, arguments = heapq.heappop(self.events)
            action(*arguments)
        honest_count = (
            HONEST_WORKER_COUNT * options.slot_count * ATTEMPT_MS / options.lease_s / 1000
        )
        delays_s = [delay_ms / 1000 for delay_ms, _ in self.reissues]
        return {
            "win_rate": statistics.fmean(is_passed for _, is_passed in self.reissues),
            "lease_share": options.demand_count / (options.demand_count + honest_count),
            "mean_delay_s": statistics.fmean(delays_s),
            "max_delay_s": max(delays_s),
        }


def parse_arguments(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slot-count", type=int, default=8, help="of each honest worker")
    parser.add_argument("--lease-s", type=float, default=8)
    parser.add_argument("--demand-count", type=int, default=1)
    parser.add_argument("--spread-s", type=float, default=0)
    parser.add_argument("--burst-count", type=int, default=0)
    parser.add_argument("--no-deliveries", dest="has_deliveries", action="store_false")
    parser.add_argument("--attempt-count", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args(arguments)


if __name__ == "__main__":
    print(*(f"{name}={value:.3f}" for name, value in Simulation(parse_arguments()).run().items()))
