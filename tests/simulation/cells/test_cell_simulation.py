import contextlib
from collections import Counter

import pytest

from rollex.protocol.commands import AddBan
from tests.simulation.cells.shortcuts import SHORTCUTS
from tests.simulation.cells.simulation import open_system, run_seed
from tests.simulation.world import ViolationError

QUICK_SEED_COUNT = 30
MAX_SEEDS_PER_SHORTCUT = 500
RARE_PATHS = {
    "ban of a moved worker",
    "ban of a prepared sample",
    "batch from several cells",
    "batch prepared ahead and empty",
    "batch prepared ahead and sealed",
    "batch replayed",
    "learner fenced",
    "run ended before a cell knew of a commit",
    "run ended during a move",
    "run missed by a cell",
    "sample with context",
}


def test_quick_seeds_pass_and_reach_the_rare_paths():
    counts = sum(map(run_seed, range(QUICK_SEED_COUNT)), Counter())
    assert RARE_PATHS - set(counts) == set()


def test_seed_determines_the_run():
    assert run_seed(1) == run_seed(1)


@pytest.mark.parametrize("name", SHORTCUTS)
def test_shortcut_is_found(name):
    with contextlib.ExitStack() as stack:
        for bug in SHORTCUTS[name]:
            stack.enter_context(bug.plant())
        with pytest.raises(ViolationError):
            list(map(run_seed, range(MAX_SEEDS_PER_SHORTCUT)))


def test_commit_that_waits_for_the_root_does_not_outrun_a_ban():
    with open_system(0) as system:
        world, (root, log, *_) = system.world, system.logs
        world.heal_network()
        state = log.exchange.state.cell
        while not state.batches.prepared_ids:
            world.run_for(1)
        root.is_up = False
        sample = state.samples[next(iter(state.batches.prepared_ids))]
        world.run_for(3000)
        log.exchange.apply(AddBan(sample.worker_id, ""), world.now)
        root.is_up = True
        world.run_for(5000)
        assert sample.state.name == "EXCLUDED"


@pytest.mark.parametrize("seed", [2, 4])
def test_slow_learner_gets_fresh_samples_from_every_cell(seed):
    settings = {"max_lag": 4, "group_size": 2, "min_batch_samples": 32, "max_batch_samples": 32}
    with open_system(seed, max_context_lag=None, **settings) as system:
        system.training_s = 8
        system.world.heal_network()
        system.world.run_for(240_000)
        for log in system.logs:
            steps = log.exchange.state.cell.batches.step_summaries[-5:]
            lags = [
                lag for s in steps for lag, count in enumerate(s.lag_counts) for _ in range(count)
            ]
            assert sum(lags) < 2 * len(lags)


@pytest.mark.parametrize("seed", range(4))
def test_steps_continue_without_a_cell(seed):
    with open_system(seed) as system:
        root = system.logs[0].exchange.state.root
        system.world.heal_network()
        system.faults_end_at = 50_000
        system.world.run_for(20_000)
        system.logs[1].is_up, version = False, root.version
        system.world.run_for(30_000)
        assert root.version >= version + 5
