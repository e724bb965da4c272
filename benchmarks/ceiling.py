"""The token efficiency of an ideal scheduler, for a workload whose limit is its verifiers.

Usage: ceiling.py WORKLOAD [--seed N] [--set KEY=VALUE ...]

A fluid model of the workload's own machines, in steps of one second. A machine without weights
waits only for its own downlink. It then generates unless verifier time is used up: each sample
costs a rescore, and an audit at the production rate for the machine's credit. Verifiers never
idle while a machine waits, and may run half a step behind. No sample is lost, scoring is free on
workers, and the operator's egress is unlimited. The result is the best of two orders of service.
"""

import argparse
from pathlib import Path

import numpy as np

from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import load_workload
from rollex.bench.workload.values import REFERENCE_TOKEN_COUNT
from rollex.protocol.settings import VerificationSettings

QUANTILES = (np.arange(64) + 0.5) / 64
ESTABLISHED_CREDIT = 1000


def compute_efficiencies(workload, is_fastest_first):
    """Return the tokens that are generated, and those that could be, in each second."""
    machines = [machine for machine in draw_fleet(workload).machines if machine.is_honest]
    samples, environment, settings = workload.samples, workload.environment, VerificationSettings()
    lengths = np.array([samples.tokens.compute_quantile(q) for q in QUANTILES])
    mean_length = lengths.mean()
    score_s = np.mean([samples.score_ms.compute_quantile(q) for q in QUANTILES]) / 1000
    audit_times_s = lengths * environment.verifier_seconds_per_sample / REFERENCE_TOKEN_COUNT
    speeds = np.array([m.hardware.slot_count * m.hardware.slot_tokens_per_s for m in machines])
    useful_share = mean_length / (mean_length + samples.prompt_tokens * samples.prefill_cost_share)
    useful_share *= 1 - workload.model.switch_s / workload.learner.step_interval_s
    arrivals_s = np.array([machine.arrives_at_s for machine in machines])
    departures_s = np.array([machine.departs_at_s for machine in machines])
    snapshot_mbit = 8 * workload.model.snapshot_mb
    ready_times_s = arrivals_s + [
        0 if m.has_weights else snapshot_mbit / m.hardware.download_mbit_s for m in machines
    ]
    reputations = np.array([0 if m.is_new_account else ESTABLISHED_CREDIT for m in machines])
    counts = np.zeros(len(machines))
    is_shared = environment.rescore_slots is None
    max_balance_s = balance_s = environment.verifier_slots * workload.learner.step_interval_s / 2
    rows = []
    for time_s in range(int(workload.measure_until_s)):
        is_online = (arrivals_s <= time_s) & (time_s < departures_s)
        offers = speeds * useful_share / mean_length * (is_online & (ready_times_s <= time_s))
        credits = reputations[:, None] + counts[:, None] * np.minimum(1, mean_length / lengths)
        scale = settings.probation_count
        rates = np.maximum(settings.min_audit_rate, scale / (scale + credits))
        costs_s = (rates * audit_times_s).mean(axis=1) + score_s * is_shared
        order = np.argsort(
            -speeds - 1e9 * reputations if is_fastest_first else costs_s - speeds / 1e9
        )
        demands_s = (offers * costs_s)[order]
        balance_s = min(balance_s, max_balance_s) + environment.verifier_slots
        left_s = balance_s - (np.cumsum(demands_s) - demands_s)
        served = np.zeros(len(machines))
        served[order] = np.clip(left_s, 0, demands_s) / costs_s[order]
        if not is_shared:
            served *= min(1, environment.rescore_slots / max(1e-9, served.sum() * score_s))
        balance_s -= served @ costs_s
        counts += served
        rows.append((served.sum() * mean_length, speeds @ is_online))
    return np.array(rows)[int(workload.measure_from_s) :]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    arguments = parser.parse_args()
    seeds = [] if arguments.seed is None else [f"seed={arguments.seed}"]
    workload = load_workload(arguments.workload, arguments.overrides + seeds)
    results = [
        compute_efficiencies(workload, is_fastest_first) for is_fastest_first in (False, True)
    ]
    rows = max(results, key=lambda each: each[:, 0].sum())
    minutes = rows[: len(rows) // 60 * 60].reshape(-1, 60, 2).sum(axis=1)
    print(f"ceiling {rows[:, 0].sum() / rows[:, 1].sum():.3f}")
    print("by minute", *(f"{generated / possible:.3f}" for generated, possible in minutes))


if __name__ == "__main__":
    main()
