"""Short runs of the forgery benchmark. They are deterministic on one machine."""

import pytest

from rollex.bench.forgery.collusion import FLOOR_RATE, CheckerDesign, measure_collusion
from rollex.bench.forgery.experiments import AUDIT_CAP, FULL_DEFENSE, compute_warm_start
from rollex.bench.forgery.forgers import SEGMENT_KINDS, SUBTLE_KINDS, ForgerKind
from rollex.bench.forgery.simulation import Defense, Scenario, run_scenario
from rollex.bench.forgery.strategies import Strategy, run_strategy, summarize_strategy

OTHER_KINDS = tuple(kind for kind in ForgerKind if kind not in SEGMENT_KINDS)


def count_forged(outcome, kinds=OTHER_KINDS):
    return sum(sum(outcome.forged_counts[kind]) for kind in kinds)


@pytest.mark.timeout(600)
def test_each_defense_against_trusted_forgers_of_every_kind():
    """One test, because the warm start costs more than the runs."""
    checkpoint = compute_warm_start(0)
    arrivals = [(2, kind) for kind in OTHER_KINDS] * 2
    spare, screened, unverified = (
        run_scenario(Scenario(0, checkpoint, 8, defense, 48, arrivals))
        for defense in (Defense(0.05, 1), FULL_DEFENSE, Defense(0, 0))
    )
    assert spare.honest_ban_count == screened.honest_ban_count == 0
    assert count_forged(spare) == 0
    assert screened.reexecuted_share < AUDIT_CAP + 0.002
    for kinds in (tuple(ForgerKind)[:5], SUBTLE_KINDS[:3]):
        assert 10 * count_forged(screened, kinds) < count_forged(unverified, kinds)
    assert not any(unverified.ban_counts.values())

    arrivals = [(0, kind) for kind in SEGMENT_KINDS] * 8
    outcome = run_scenario(Scenario(0, checkpoint, 6, Defense(1, 1), 48, arrivals))
    assert outcome.ban_counts == {ForgerKind.FALSE_SEGMENTS: 8, ForgerKind.SWITCH_GRINDER: 0}
    assert count_forged(outcome, SEGMENT_KINDS) == 0


def test_forger_that_starts_after_probation_gains_about_one_sample_for_eleven():
    strategy = Strategy(honest_count=12)
    result = summarize_strategy(strategy, run_strategy(strategy, 400, seed=0))
    assert result.standard_error < 0.01
    assert result.forged_per_honest_sample == pytest.approx(1 / 11, abs=0.025)


def test_colluding_checkers_defeat_a_committee_but_not_the_floor():
    accusing = measure_collusion(0.9, CheckerDesign.ACCUSE, 40, 0)
    clearing = measure_collusion(0.9, CheckerDesign.COMMITTEE, 40, 0)
    assert accusing.forged_checked_share >= FLOOR_RATE
    assert accusing.cleared_forged_count == 0
    assert clearing.forged_checked_share < FLOOR_RATE / 2
    assert clearing.cleared_forged_count > 0
