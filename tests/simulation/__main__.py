"""Runs many seeds on all cores: `python -m tests.simulation --seeds 1000`."""

import argparse
import contextlib
import functools
import multiprocessing
import os
import sys
import time
import traceback
from collections import Counter

from tests.simulation.cells import simulation as cell_simulation
from tests.simulation.cells.shortcuts import SHORTCUTS
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.simulation import run_seed

_SEEDS_PER_TASK = 10
_BUGS_BY_NAME = {name: [bug] for name, bug in PLANTED_BUGS.items()} | SHORTCUTS


def _try_seed(
    has_cells: bool, options: dict[str, bool], bug_name: str | None, seed: int
) -> tuple[int, Counter[str] | str]:
    try:
        with contextlib.ExitStack() as stack:
            for bug in _BUGS_BY_NAME.get(bug_name, []):
                stack.enter_context(bug.plant())
            if has_cells:
                return seed, cell_simulation.run_seed(seed)
            return seed, run_seed(seed, **options)
    except Exception:
        return seed, traceback.format_exc(limit=-4)


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seeds", type=int, default=1000, help="number of seeds")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--cells", action="store_true", help="several cells, without Raft")
    mode.add_argument("--faulty-problems", action="store_true", help="most workers fail some")
    mode.add_argument("--faulty-verifiers", action="store_true", help="up to four hosts; one lies")
    parser.add_argument("--planted-bug", choices=_BUGS_BY_NAME, help="seeds should then fail")
    return parser.parse_args()


def main() -> int:
    arguments = _parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    event_counts: Counter[str] = Counter()
    seed_counts: Counter[str] = Counter()
    failure_count, started_at = 0, time.monotonic()
    options = {
        "has_faulty_problems": arguments.faulty_problems,
        "has_faulty_verifiers": arguments.faulty_verifiers,
    }
    try_seed = functools.partial(_try_seed, arguments.cells, options, arguments.planted_bug)
    with multiprocessing.Pool(arguments.processes) as pool:
        for seed, result in pool.imap_unordered(try_seed, seeds, _SEEDS_PER_TASK):
            if isinstance(result, str):
                failure_count += 1
                command = f"python -m tests.simulation --first-seed {seed} --seeds 1"
                command += " --cells" * arguments.cells
                command += " --faulty-problems" * arguments.faulty_problems
                command += " --faulty-verifiers" * arguments.faulty_verifiers
                if arguments.planted_bug:
                    command += f" --planted-bug {arguments.planted_bug}"
                print(f"Seed {seed} failed. To repeat it: {command}\n{result}", flush=True)
            else:
                event_counts.update(result)
                seed_counts.update((+result).keys())
    print(f"{'path':<40}{'times':>14}{'seeds':>10}")
    for name in sorted(event_counts):
        print(f"{name:<40}{event_counts[name]:>14,}{seed_counts[name]:>10,}")
    elapsed_s = time.monotonic() - started_at
    print(f"{len(seeds):,} seeds, {failure_count:,} failed, {elapsed_s:.0f} s")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
