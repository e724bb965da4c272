"""Print the token efficiency of a workload with ideal delivery of weights.

    python -m benchmarks.delivery_ceiling WORKLOAD [KEY=VALUE ...]

All offered uplinks and the operator's egress form one pool: routers and round trips cost nothing,
and a machine uploads whether or not it has the file. Each second, the pool serves machines within
their downlinks, in order of tokens per byte that they need to catch up and to follow 8 versions.
Prefill, switches of versions and samples that a departure abandons are charged.
"""

import math
import sys
from pathlib import Path

import numpy as np

from rollex.bench.roles.model import build_earlier_weights
from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import load_workload
from rollex.bench.workload.schema import Workload
from rollex.weights.format.delta import encode_delta

HORIZON_VERSION_COUNT = 8


def measure_delta_mbit(workload: Workload) -> float:
    base, target = build_earlier_weights(workload, [0, 1]).values()
    byte_count = sum(map(len, encode_delta(base.buffer, target.buffer)))
    return 8e-6 * byte_count / workload.model.weight_byte_scale


def compute_ceiling(workload: Workload) -> float:
    machines, step_s = draw_fleet(workload).machines, workload.learner.step_interval_s
    delta_mbit, samples = measure_delta_mbit(workload), workload.samples
    mean_tokens = samples.tokens.median * math.exp(samples.tokens.sigma**2 / 2)
    slot_rates = np.array([m.hardware.slot_tokens_per_s for m in machines])
    rates = slot_rates * [m.hardware.slot_count * m.is_honest for m in machines]
    # The token that is generated at a random moment is this far from the end of its sample.
    residual_s = mean_tokens * math.exp(samples.tokens.sigma**2) / 2 / slot_rates
    useful_shares = 1 - samples.prompt_tokens * samples.prefill_cost_share / mean_tokens
    useful_shares -= workload.model.switch_s / step_s
    useful_shares -= residual_s * workload.churn.rate_per_hour / 3600
    uplinks = np.array([m.hardware.upload_mbit_s * m.weight_upload_share for m in machines])
    downlinks = np.array([m.hardware.download_mbit_s for m in machines])
    backlogs = np.array(
        [0.0 if m.has_weights else 8 * workload.model.snapshot_mb for m in machines]
    )
    useful_tokens = possible_tokens = 0.0
    for time_s in range(int(workload.measure_until_s)):
        backlogs += delta_mbit * (time_s > 0 and time_s % step_s < 1)
        is_online = np.array([machine.is_online(time_s) for machine in machines])
        order = np.argsort((backlogs + HORIZON_VERSION_COUNT * delta_mbit) / (rates + 1e-9))
        demands = (np.minimum(backlogs, downlinks) * is_online)[order]
        supply = workload.environment.weight_egress_mbit_s + uplinks @ is_online
        backlogs[order] -= np.clip(supply - (np.cumsum(demands) - demands), 0, demands)
        if time_s >= workload.measure_from_s:
            # A sample must end, and be verified, before its first version is stale.
            is_fresh = backlogs <= (workload.learner.max_lag - 1) * delta_mbit
            useful_tokens += (rates * useful_shares) @ (is_online & is_fresh)
            possible_tokens += rates @ is_online
    return float(useful_tokens / possible_tokens)


if __name__ == "__main__":
    print(f"{compute_ceiling(load_workload(Path(sys.argv[1]), sys.argv[2:])):.3f}")
