"""The token efficiency that an ideal scheduler reaches on a workload with a capped learner.

    python -m benchmarks.capacity_ceiling benchmarks/workloads/capacity-loss.toml

At each moment the fastest honest slots supply the learner's cap, and the others idle. Problems go
to slots by rank of length and speed. A sample is verified at once and sealed at the next seal,
versions arrive at once, and a departure is known at once. A sample that outlasts the window loses
its first tokens, or all of them without context. So does one whose machine leaves.
"""

import argparse
import math
import random
from pathlib import Path

from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import load_workload

INTERVAL_S = 4
ITERATION_COUNT = 4


def compute_trained_rate(workload, slots, time_s, rng):
    """Return the trained tokens per second of the samples that start at `time_s`."""
    learner, tokens = workload.learner, workload.samples.tokens
    max_sample_rate = learner.max_batch_samples / learner.step_interval_s
    token_rate = max_sample_rate * tokens.median * math.exp(tokens.sigma**2 / 2)
    for _ in range(ITERATION_COUNT):
        sample_rate, trained_rate = simulate_samples(workload, slots, time_s, token_rate, rng)
        # Lost samples do not count toward the cap.
        token_rate *= max_sample_rate / max(sample_rate, max_sample_rate / 2)
    return trained_rate * min(1.0, max_sample_rate / sample_rate)


def simulate_samples(workload, slots, time_s, free_rate, rng):
    """Return the trained samples and tokens per second if slots generate `free_rate` tokens."""
    learner, tokens = workload.learner, workload.samples.tokens
    step_s, length_share = learner.step_interval_s, workload.samples.problem_length_share
    # Slowest first.
    used, lengths = [], []
    for machine in sorted(slots, key=lambda each: -each.hardware.slot_tokens_per_s):
        if free_rate > 0:
            free_rate -= machine.hardware.slot_tokens_per_s
            used.insert(0, machine)
    total_speed = sum(machine.hardware.slot_tokens_per_s for machine in used)
    problem_sigma = tokens.sigma * math.sqrt(length_share)
    factors = sorted(rng.lognormvariate(0, problem_sigma) for _ in range(2 * len(used)))
    total_factor = sum(factors)
    index, speed_sum, factor_sum, generated_count = 0, 0.0, 0.0, 0.0
    for factor in factors:
        factor_sum += factor
        while index < len(used) - 1 and speed_sum / total_speed < factor_sum / total_factor:
            speed_sum += used[index].hardware.slot_tokens_per_s
            index += 1
        machine = used[index]
        speed = machine.hardware.slot_tokens_per_s
        noise = rng.lognormvariate(0, tokens.sigma * math.sqrt(1 - length_share))
        length = min(tokens.median * factor * noise, tokens.max or math.inf)
        # A learner that takes its batch at the start of a step has one step less.
        fresh_s = step_s * (learner.max_lag + rng.random() - (learner.claim_mode == "per_step"))
        context_s = fresh_s + step_s * (
            (learner.max_context_lag or learner.max_lag) - learner.max_lag
        )
        generated_count += length
        if length / speed <= min(context_s, machine.departs_at_s - time_s):
            lengths.append(min(length, speed * fresh_s))
    return total_speed * len(lengths) / generated_count, total_speed * sum(
        lengths
    ) / generated_count


def compute_ceiling(workload):
    machines = [machine for machine in draw_fleet(workload).machines if machine.is_honest]
    rng, trained_rate, capacity = random.Random(workload.seed), 0.0, 0.0
    for time_s in range(int(workload.measure_from_s), int(workload.measure_until_s), INTERVAL_S):
        slots = [m for m in machines if m.is_online(time_s) for _ in range(m.hardware.slot_count)]
        trained_rate += compute_trained_rate(workload, slots, time_s, rng)
        capacity += sum(machine.hardware.slot_tokens_per_s for machine in slots)
    return trained_rate / capacity


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    print(f"ceiling {compute_ceiling(load_workload(options.workload, options.set)):.3f}")
