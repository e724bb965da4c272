"""The shipped workload files, and short variants of them."""

from pathlib import Path

from rollex.bench.workload.loading import load_workload
from rollex.bench.workload.schema import Workload

WORKLOADS_DIRECTORY = Path(__file__).parents[2] / "benchmarks" / "workloads"
SMOKE_PATH = WORKLOADS_DIRECTORY / "smoke.toml"


def load_quiet_workload(*overrides: str) -> Workload:
    """Return `smoke` with no fault, adversary, churn or criterion other than in `overrides`."""
    removals = ["faults=[]", "adversaries=[]", "churn={}", "pass={}"]
    return load_workload(SMOKE_PATH, [*removals, *overrides])


def format_entries(key: str, *entries: str) -> str:
    """Return the override that sets the array `key` to inline tables with these contents."""
    return f"{key}=[{', '.join(f'{{{entry}}}' for entry in entries)}]"
