"""Token efficiency of the ledger's scheduling alone, with the fleet and lengths of `reasoning`.

The real state machine runs in simulated time. Weights, links and verification take no time. Run it
from the repository's root: `python -m benchmarks.placement`.
"""

import argparse
import contextlib
import heapq
import random

from rollex.protocol.errors import RefusedError
from tests.support.exchange import Harness

STEP_S, WINDOW_S, END_S = 30, range(360, 660), 1100
# Share of machines, median seconds per 2,000 tokens, and slots.
CLASSES = [(0.55, 30, 1), (0.4, 20, 2), (0.05, 16, 16)]


def draw_length(lease, median):
    problem = random.Random(f"problem {lease.problem_index}").lognormvariate(0, 0.7 * 0.7**0.5)
    task = random.Random(lease.seed).lognormvariate(0, 0.7 * 0.3**0.5)
    return min(32768, max(16, int(median * problem * task)))


def divide_tokens(start_s, length, speed):
    counts, done_count, version = {}, 0, int(start_s // STEP_S)
    while done_count < length:
        end_count = min(length, 1 + int(((version + 1) * STEP_S - start_s) * speed))
        counts[version], done_count, version = end_count - done_count, end_count, version + 1
    return counts


def simulate_run(arguments):
    harness = Harness(
        str(arguments.seed),
        group_size=8,
        max_batch_samples=20_000,
        max_context_lag=arguments.max_context_lag,
    )
    rng, slots = random.Random(arguments.seed), []
    harness.import_account("fleet", arguments.workers)
    weights = [share for share, *_ in CLASSES]
    for _, seconds, slot_count in rng.choices(CLASSES, weights, k=arguments.workers):
        volunteer = harness.add_volunteer(account="fleet", slot_count=slot_count)
        slots += [(volunteer, 2000 / seconds * rng.lognormvariate(0, 0.35))] * slot_count
    events = sorted((20 * rng.random(), index, None, None) for index in range(len(slots)))
    trained_count = 0
    for second in range(1, END_S):
        while events[0][0] < second:
            now, index, lease, counts = heapq.heappop(events)
            harness.time_ms, (volunteer, speed) = int(1000 * now), slots[index]
            if lease:
                with contextlib.suppress(RefusedError):
                    volunteer.submit_segments(lease, counts)
            event = (now + 1, index, None, None)
            for lease in volunteer.request_grant(1, token_count=1).leases:
                length = draw_length(lease, arguments.median_tokens)
                stale_s = (lease.version + arguments.max_context_lag + 1) * STEP_S + 0.01
                end_s = min(now + length / speed, stale_s)
                event = (end_s, index, lease, divide_tokens(now, length, speed))
            heapq.heappush(events, event)
        harness.time_ms = 1000 * second
        for volunteer, _ in slots[second % 20 :: 20]:
            volunteer.request_grant(0)
        harness.rescore_all()
        for sample in harness.consume():
            if sample.leased_at_ms // 1000 in WINDOW_S:
                trained_count += sample.token_count - sample.context_token_count
        if second % STEP_S == 0:
            harness.publish()
        harness.advance_time(0)
    return trained_count / (len(WINDOW_S) * sum(speed for _, speed in slots))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=3000)
    parser.add_argument("--median-tokens", type=int, default=8000)
    parser.add_argument("--max-context-lag", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    print(f"token efficiency {simulate_run(parser.parse_args()):.3f}")
