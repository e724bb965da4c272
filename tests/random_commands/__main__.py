"""Searches for a log entry that raises: `python -m tests.random_commands --seeds 1000`.

Such an entry crashes every replica, again at each restart. Unlike the simulator's actors, a history
sends any valid command in any state, to one to three cells. Pages and commits are small, so that
archiving and incremental consumption overlap with everything else.

`--check liveness` ends each history with sound actors, and `--check hostile-key` compares a run
with and without a key whose samples are never accepted.
"""

import argparse
import sys
import traceback

from rollex.protocol import limits


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.random_commands", description=__doc__)
    parser.add_argument("--seeds", type=int, default=1000, help="number of seeds")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--actions", type=int, default=4000, help="length of each history")
    parser.add_argument(
        "--check", choices=["replicas", "liveness", "hostile-key"], default="replicas"
    )
    arguments = parser.parse_args()
    # Other modules copy this constant when they are imported.
    limits.SAMPLES_PER_ARCHIVE_PAGE = 16
    from rollex.exchange.cell.batches import seals
    from rollex.exchange.cell.retention import volumes
    from tests.random_commands.history import History
    from tests.random_commands.hostile_key import check_hostile_key
    from tests.random_commands.liveness import check_liveness
    from tests.random_commands.replicas import accepted_counts

    seals.SAMPLES_PER_COMMIT = volumes.MAX_VOLUME_PAGES = 2
    check_seed = {
        "replicas": lambda seed: History(seed, arguments.actions).run_actions(),
        "liveness": lambda seed: check_liveness(seed, arguments.actions),
        "hostile-key": check_hostile_key,
    }[arguments.check]
    failure_count = 0
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.seeds):
        try:
            check_seed(seed)
        except Exception:
            failure_count += 1
            print(f"Seed {seed} failed.\n{traceback.format_exc(limit=-6)}", flush=True)
    for name, count in sorted(accepted_counts.items()):
        print(f"{name:<30}{count:>12,}")
    print(f"{arguments.seeds:,} seeds, {failure_count:,} failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
