"""The fixed quick set of seeds, and proof that the simulator finds bugs."""

from collections import Counter
from contextlib import suppress

import pytest

from rollex.protocol.commands import COMMAND_TYPES, Tick
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.simulation import run_seed
from tests.simulation.world import ViolationError

QUICK_SEED_COUNT = 100
MAX_SEARCHED_SEED_COUNT = 1000
CLIENT_COMMANDS = [command for command in COMMAND_TYPES if command is not Tick]
RARE_PATHS = {
    "ban between claim and seal",
    "batch replayed after a restart",
    "ban between preparation and commit",
    "batch of a rank above 0",
    "publication without a dead rank",
    "blob collected",
    "blob read failed",
    "blob repaired",
    "checkpoint of a replayed version",
    "crash during recovery",
    "disk trusted",
    "election by transfer",
    "entries fetched",
    "entries skipped",
    "failed verdict after a lift",
    *(f"gateway move: {action}" for action in ("abort", "close", "dial", "drain")),
    "page archived",
    "recovery ended after blob repair",
    "recovery ended without the store",
    "refused: fenced",
    "refused: invalid_receipt",
    "refused: stale",
    "refused: superseded",
    "refused: unknown_client",
    "reveal beside an ordered command",
    "sample acknowledged in a bundle",
    "seal repeated",
    "snapshot chunk fetched",
    "snapshot installed",
    "start from a snapshot",
    "transfer from a slow disk",
    "transfer from a stalled applier",
    "wait after two lost logs",
    "write retried on a full disk",
    *(f"late copy of {command.__name__}" for command in CLIENT_COMMANDS),
    *(f"another run's {command.__name__}" for command in CLIENT_COMMANDS),
}


def test_quick_seeds_pass_and_reach_the_rare_paths():
    counts = Counter()
    for seed in range(QUICK_SEED_COUNT):
        try:
            counts += run_seed(seed)
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    assert RARE_PATHS - set(counts) == set()


def test_seed_determines_the_run():
    assert run_seed(1) == run_seed(1) != run_seed(2)


@pytest.mark.parametrize("name", [name for name, bug in PLANTED_BUGS.items() if not bug.is_rare])
def test_planted_bug_is_found(name):
    with PLANTED_BUGS[name].plant(), pytest.raises(ViolationError):
        for seed in range(MAX_SEARCHED_SEED_COUNT):
            # On some seeds a bug corrupts the state before the oracle sees it. That is no finding.
            with suppress(KeyError):
                run_seed(seed)
