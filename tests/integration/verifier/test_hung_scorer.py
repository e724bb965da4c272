"""A scorer that hangs costs a verifier a short timeout, and one that is only slow still scores."""

import asyncio
import contextlib
import os
import time
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from rollex.environments.interface import Score
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.execution.interface import Failure, Job, ScorePendingError
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.protocol.payloads import FinishReason, Generation, Payload, encode_payload
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.samples import SampleState
from rollex.verifier import self_test
from rollex.verifier.self_test import MachineFaultError
from rollex.verifier.service import VerifierOptions, run_verifier
from tests.support.exchange import NO_AUDITS
from tests.support.plugins import install_plugins
from tests.support.volunteers import DEFAULT_SETTINGS, cancel_task, open_memory_cluster
from tests.support.waiting import wait_until

# With only the full timeout, no test here would end.
OPTIONS = PoolOptions(score_timeout_s=3600, min_rescore_timeout_s=0.2)
GENERATION = Generation(np.ones(1, np.uint32), np.zeros(1, np.float32), FinishReason.STOP)

pytestmark = pytest.mark.timeout(120)


class SleepingEnvironment(SyntheticEnvironment):
    """Sleeps for a numeric reference, and for ever while the file `HANG_PATH` exists."""

    def __init__(self, runs_code=False):
        super().__init__()
        self.runs_code = runs_code

    def score_completion(self, problem, completion):
        if Path(os.environ["HANG_PATH"]).exists():
            time.sleep(1e6)
        if isinstance(problem.reference, float):
            time.sleep(problem.reference)
        return Score(1.0)


@pytest.fixture
async def runner(tmp_path, monkeypatch):
    install_plugins(tmp_path, monkeypatch)
    with next(tmp_path.glob("*/entry_points.txt")).open("a") as file:
        file.write(f"sleeping = {__name__}:SleepingEnvironment\n")
    monkeypatch.setenv("HANG_PATH", str(tmp_path / "hang"))
    specs = DEFAULT_SETTINGS["policy"], PluginSpec("sleeping")
    runner = await ProcessRunner.start(*specs, SamplingParameters(), OPTIONS)
    yield runner
    await runner.close()


async def score_durations(runner, *durations_s, **fields):
    jobs = [Job(0, 0, Problem("", float(duration_s)), 0, **fields) for duration_s in durations_s]
    return await runner.score_payloads(jobs, [encode_payload(Payload(GENERATION, 1))] * len(jobs))


async def test_hung_scores_fail_and_the_others_of_their_call_succeed(runner):
    results = await score_durations(runner, 0, 1e6, 1e6, 1e6, 0)
    assert list(map(type, results)) == [Score, Failure, Failure, Failure, Score]


async def test_a_slow_score_succeeds_once_its_duration_is_known(runner):
    [result] = await score_durations(runner, 1)
    assert "timed out" in result.detail
    assert result.is_provisional
    while isinstance(result, Failure):
        with contextlib.suppress(ScorePendingError):
            [result] = await score_durations(runner, 1)
        await asyncio.sleep(0.05)
    assert await score_durations(runner, 1) == [Score(1.0)]


@pytest.mark.parametrize(
    ("duration_s", "timeout_s", "expected_state"),
    [(3.0, 3600, SampleState.VERIFIED), (1e6, 1, SampleState.REJECTED)],
    ids=["slow", "hung"],
)
async def test_sample_is_rejected_only_after_the_full_timeout(
    runner, monkeypatch, duration_s, timeout_s, expected_state
):
    score_payloads = runner.score_payloads

    async def score_slowly(jobs, payloads):
        jobs = [replace(job, problem=Problem("", duration_s)) for job in jobs]
        return await score_payloads(jobs, payloads)

    monkeypatch.setattr(runner, "score_payloads", score_slowly)
    monkeypatch.setattr(runner, "_options", replace(OPTIONS, score_timeout_s=timeout_s))
    monkeypatch.setattr(self_test, "_INITIAL_ERROR_TIMEOUT_S", 3600)
    async with open_memory_cluster(verification=NO_AUDITS) as cluster:
        options, counts = VerifierOptions(tests_scoring_cases=False), cluster.state.state_counts
        await cluster.add_volunteer().submit_samples()
        verifier = run_verifier(
            options, cluster.ledger, cluster.stores, AsyncMock(return_value=runner)
        )
        task = asyncio.create_task(verifier)
        await wait_until(lambda: not counts[SampleState.ACKNOWLEDGED], 100)
        await cancel_task(task)
    assert counts[expected_state] == 1


@pytest.mark.parametrize(("runs_code", "expected_type"), [(True, Score), (False, Failure)])
async def test_an_added_set_has_the_full_timeout_if_it_runs_code(runner, runs_code, expected_type):
    environment = msgspec.msgpack.encode(PluginSpec("sleeping", {"runs_code": runs_code}))
    [result] = await score_durations(runner, 1, encoded_environment=environment)
    assert type(result) is expected_type


async def test_a_verifier_whose_scorer_always_hangs_leaves_its_checks_to_another(runner, tmp_path):
    async def get_runner(_run):
        return runner

    async with open_memory_cluster() as cluster:
        counts = cluster.state.state_counts
        # The runner has another environment than the run.
        options = VerifierOptions(tests_scoring_cases=False)
        verifier = run_verifier(options, cluster.ledger, cluster.stores, get_runner)
        task, volunteer = asyncio.create_task(verifier), cluster.add_volunteer(slot_count=20)
        await volunteer.submit_samples()
        await wait_until(lambda: counts[SampleState.VERIFIED] == 1)

        (tmp_path / "hang").touch()
        await volunteer.submit_samples(20)
        with pytest.raises(MachineFaultError, match="timed out"):
            await task
        await cluster.ledger.advance_time(6)
        cluster.start_verifier()
        await wait_until(lambda: counts[SampleState.VERIFIED] == 21)
