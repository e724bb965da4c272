"""The shipped tracker and followers in virtual time, with too little bandwidth for everyone."""

import subprocess
import sys
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[3]


def test_fleet_keeps_fresh_capacity_with_under_two_deltas_per_step_of_egress():
    overrides = [
        "fleet.worker_count=80",
        "fleet.account_count=44",
        "environment.gateway_count=1",
        "environment.weight_egress_mbit_s=50",
        "measure_from_s=270",
        "measure_until_s=300",
    ]
    workload_path = "benchmarks/workloads/home-15gb.toml"
    command = [sys.executable, "-m", "benchmarks.mesh_simulation", workload_path, *overrides]
    output = subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY, text=True)
    fresh_share = float(output.split()[-1])
    assert fresh_share > 0.4
