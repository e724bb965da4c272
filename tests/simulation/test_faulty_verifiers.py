"""Seeds with two verifiers, which confirm or refute each other's suspicions."""

from collections import Counter

from tests.simulation.simulation import run_seed

SEED_COUNT = 30


def test_seeds_with_faulty_verifiers_pass_and_end_suspicions_both_ways():
    counts = Counter()
    for seed in range(SEED_COUNT):
        counts += run_seed(seed, has_faulty_verifiers=True)
    for path in ("audit: pass", "audit: fail", "rescore: pass"):
        assert counts[f"suspected {path}"]
