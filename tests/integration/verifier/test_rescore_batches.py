"""A scorer's fault in a batch of rescores costs only the sample that causes it."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from rollex.execution.interface import Failure, ScorePendingError
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.protocol.commands import Outcome
from rollex.protocol.run import PluginSpec
from rollex.protocol.samples import SampleState
from rollex.verifier import service
from tests.support.exchange import NO_AUDITS
from tests.support.plugins import install_plugins
from tests.support.volunteers import cancel_task, open_memory_cluster
from tests.support.waiting import wait_until

SAMPLE_COUNT = 12
# A hang costs several rescore timeouts and process restarts, while the probe occupies a core.
WAIT_TIMEOUT_S = 300.0
MAX_FAULTY_CALL_COUNT = 8
MIN_RESCORE_TIMEOUT_S = 3.0


@pytest.mark.parametrize("fault", ["raise", "crash", "hang", "nan"])
async def test_only_the_faulty_sample_of_a_batch_gets_errors(fault, tmp_path, monkeypatch):
    install_plugins(tmp_path, monkeypatch)
    batches, error_ids, timeouts_s = [], set(), []
    rescore_jobs, limits_s = ProcessRunner._rescore_jobs, [MIN_RESCORE_TIMEOUT_S]
    score_payloads, finish_check = ProcessRunner.score_payloads, service._Verifier._finish_check

    async def score_with_fault(runner, jobs, payloads):
        batches.append(batch := [job.sample_id for job in jobs])
        problem = replace(jobs[0].problem, prompt=f"score {fault}")
        jobs = [replace(j, problem=problem) if j.sample_id == faulty_id else j for j in jobs]
        try:
            return await score_payloads(runner, jobs, payloads)
        except ScorePendingError:
            # No process has run it.
            batches.remove(batch)
            raise

    async def record_timeout(runner, child, jobs, payloads, timeout_s):
        if child is not runner._probe:
            timeouts_s.append((timeout_s, max(limits_s)))
        started_at = time.monotonic()
        results = await rescore_jobs(runner, child, jobs, payloads, timeout_s)
        if not any(isinstance(result, Failure) for result in results):
            limits_s.append(2 * (time.monotonic() - started_at))
        return results

    def record_verdict(verifier, verdict):
        if verdict.outcome is Outcome.ERROR:
            error_ids.add(verdict.sample_id)
        finish_check(verifier, verdict)

    async def start_runner(run):
        environment = PluginSpec("faulty")
        # A verifier that waits for the probe's timeout fails the test.
        pool_options = PoolOptions(score_timeout_s=2 * WAIT_TIMEOUT_S)
        runner = await ProcessRunner.start(run.policy, environment, run.sampling, pool_options)
        runner.batch_size = SAMPLE_COUNT
        return runner

    monkeypatch.setattr(ProcessRunner, "score_payloads", score_with_fault)
    monkeypatch.setattr(ProcessRunner, "_rescore_jobs", record_timeout)
    monkeypatch.setattr(service._Verifier, "_finish_check", record_verdict)
    async with open_memory_cluster(verification=NO_AUDITS) as cluster:
        volunteer = cluster.add_volunteer(slot_count=SAMPLE_COUNT)
        await volunteer.submit_samples(SAMPLE_COUNT)
        faulty_id = sorted(volunteer.acknowledged_ids)[SAMPLE_COUNT // 2]
        # The runner has another environment than the run.
        options = service.VerifierOptions(tests_scoring_cases=False)
        verifier = asyncio.create_task(
            service.run_verifier(options, cluster.ledger, cluster.stores, start_runner)
        )
        try:
            counts = cluster.state.state_counts
            await wait_until(
                lambda: error_ids and counts[SampleState.VERIFIED] >= SAMPLE_COUNT - 1,
                WAIT_TIMEOUT_S,
            )
        finally:
            await cancel_task(verifier)
    assert any(faulty_id in batch[1:-1] for batch in batches)
    assert error_ids == {faulty_id}
    assert timeouts_s
    assert all(timeout_s <= limit_s for timeout_s, limit_s in timeouts_s)
    if fault == "hang":
        assert sum(faulty_id in batch for batch in batches) <= MAX_FAULTY_CALL_COUNT
