"""Seeds with two to four verifier hosts, of which one votes at random."""

from collections import Counter

import pytest

from tests.simulation.planted_bugs import PLANTED_VOTING_BUGS
from tests.simulation.simulation import run_seed
from tests.simulation.world import ViolationError

SEED_COUNT = 30
MAX_SEARCHED_SEED_COUNT = 300
PATHS = {
    "ban by two hosts",
    "false vote for a ban",
    "host excluded",
    "hosts of one kind",
    "undecided audit",
    "vote that holds a worker",
}


def test_seeds_with_a_faulty_host_pass_and_end_disputes_in_every_way():
    counts = Counter()
    # One seed in ten reaches the rarest path, and any change of the code changes which.
    for seed in range(MAX_SEARCHED_SEED_COUNT):
        counts += run_seed(seed, has_faulty_verifiers=True)
        if seed + 1 >= SEED_COUNT and set(counts) >= PATHS:
            break
    assert PATHS - set(counts) == set()


@pytest.mark.parametrize("name", PLANTED_VOTING_BUGS)
def test_planted_bug_is_found(name):
    with PLANTED_VOTING_BUGS[name].plant(), pytest.raises(ViolationError):
        for seed in range(MAX_SEARCHED_SEED_COUNT):
            run_seed(seed, has_faulty_verifiers=True)
