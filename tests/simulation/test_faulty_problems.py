"""Seeds with many problems, some of which fail on most workers."""

from collections import Counter

from rollex.exchange.cell.scheduling import deliveries, tasks
from tests.simulation.simulation import run_seed

MIN_SEED_COUNT = 40
MAX_SEED_COUNT = 1000


def test_seeds_pass_and_reach_a_late_reveal_on_a_faulty_problem(monkeypatch):
    counts, record_win = Counter(), deliveries._record_win

    def count_and_record_win(state, sample):
        if tasks._is_problem_faulty(state, state.get_group(sample.task_id)):
            is_held = tasks.find_task_holder(state, sample.task_id) is not None
            counts["takeover on a faulty problem"] += is_held
        record_win(state, sample)

    monkeypatch.setattr(deliveries, "_record_win", count_and_record_win)
    for seed in range(MAX_SEED_COUNT):
        if seed >= MIN_SEED_COUNT and counts["takeover on a faulty problem"]:
            break
        try:
            # That phase delays the checks of liveness, so the first seeds omit it.
            has_phase = seed >= MIN_SEED_COUNT
            counts.update(run_seed(seed, has_faulty_problems=True, has_healed_phase=has_phase))
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    assert counts["task closed"] > 0
    assert counts["takeover on a faulty problem"] > 0
