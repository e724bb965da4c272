"""A verifier with a pool for each kind of check, or with only one, on an in-process ledger."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from rollex.execution.interface import Failure
from rollex.execution.pool import PoolOptions
from rollex.protocol.queries import GetRun
from rollex.protocol.run import Problem
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from rollex.verifier import service
from rollex.verifier.pools import PoolSizes, Runners, start_runners
from rollex.verifier.probes import PROBE_SAMPLE_ID
from tests.integration.verifier.test_votes import ALL_AUDITS, ScriptedRunner, wait_for_verified
from tests.support.plugins import create_job
from tests.support.volunteers import cancel_task, create_inline_runner, open_memory_cluster
from tests.support.waiting import wait_until


@contextlib.asynccontextmanager
async def run_host(cluster, create_runners, host="a"):
    options = service.VerifierOptions(host=host)
    verifier = service.run_verifier(options, cluster.ledger, cluster.stores, create_runners)
    task = asyncio.create_task(verifier)
    try:
        yield
        assert not task.done()
    finally:
        await cancel_task(task)


def create_process_factory(*counts):
    return lambda run: start_runners(run, PoolOptions(), PoolSizes(1, *counts))


async def test_hosts_of_one_kind_each_verify_samples_together(monkeypatch):
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await cluster.add_volunteer().submit_samples(2)
        verification = cluster.state.verification
        with monkeypatch.context() as patch:
            patch.setattr(service, "VerifierWeights", None)
            async with run_host(cluster, create_process_factory(1, 0)):
                await wait_until(lambda: not verification.rescores)
        assert len(verification.audits) == 2
        async with run_host(cluster, create_process_factory(0, 1), "b"):
            await wait_for_verified(cluster, 2)


@pytest.mark.parametrize(
    ("counts", "is_threaded", "expected_counts"),
    [((None, None), False, [2]), ((None, None), True, [2, 1]), ((1, None), False, [1, 2])],
)
async def test_pool_sizes(counts, is_threaded, expected_counts):
    async with open_memory_cluster() as cluster:
        run = (await cluster.ledger.query(GetRun())).run.description
        runners = await start_runners(
            replace(run, is_threaded=is_threaded), PoolOptions(2), PoolSizes(2, *counts)
        )
        try:
            assert [runner.slot_count for runner in runners.list_distinct()] == expected_counts
            [score] = await runners.audit.score_cases([create_job(0, Problem("1", "1"))], ["1"])
            lacks_environment = isinstance(score, Failure) and "environment" in score.detail
            assert lacks_environment == (runners.audit is not runners.rescore)
        finally:
            await runners.close()


@pytest.mark.parametrize("blocked_kind", ["scores", "audits"])
async def test_full_pool_does_not_delay_the_other_kind(blocked_kind):
    scripts = {blocked_kind: [event := asyncio.Event()]}

    async def create_runners(run):
        return Runners(*[await create_inline_runner(run, ScriptedRunner, **scripts) for _ in "ab"])

    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        volunteer, is_audit = cluster.add_volunteer(), blocked_kind == "audits"
        async with run_host(cluster, create_runners):
            await volunteer.submit_samples(3)
            await wait_until(lambda: not cluster.state.verification.get_checks(not is_audit))
            assert cluster.state.verification.get_checks(is_audit)
            event.set()
            await wait_for_verified(cluster, 3)


async def test_audits_that_wait_for_a_slot_reach_the_policy_as_one_batch():
    batch_sizes, event = [], asyncio.Event()

    class RecordingRunner(ScriptedRunner):
        async def verify_payloads(self, weights, jobs, payloads):
            if jobs[0].sample_id != PROBE_SAMPLE_ID:
                batch_sizes.append(len(jobs))
                await event.wait()
            return await super().verify_payloads(weights, jobs, payloads)

    async def create_runners(run):
        auditor = await create_inline_runner(run, RecordingRunner)
        auditor.batch_size = 8
        return Runners(await create_inline_runner(run), auditor)

    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        volunteer = cluster.add_volunteer()
        async with run_host(cluster, create_runners):
            # Each audit is assigned in its own poll, with its rescore.
            for _ in range(4):
                await volunteer.submit_samples()
                await wait_until(lambda: not cluster.state.verification.rescores and batch_sizes)
            event.set()
            await wait_for_verified(cluster, 4)
    assert batch_sizes == [1, 3]


async def test_volunteer_check_that_differs_only_in_its_claim_causes_no_audit():
    verification = VerificationSettings(0, 0, probation_count=0, checker_rate=1, audit_hold_s=60)
    async with open_memory_cluster(verification=verification) as cluster:
        cluster.start_verifier()
        volunteer = cluster.add_volunteer()
        await volunteer.submit_samples()
        await wait_until(lambda: cluster.state.verification.checkable_ids)
        checker = cluster.add_volunteer()
        [check_id] = await checker.wait_for_running()
        # As on a machine that has no sandbox.
        checker.runner._engine.environment = None
        await checker.submit_samples()
        check = cluster.state.samples[check_id]
        assert check.state is SampleState.DUPLICATE
        repeated = cluster.state.samples[check.repeated_sample_id]
        assert check.payload_size < repeated.payload_size
        assert not cluster.state.verification.audits and not cluster.state.totals.reexecuted_count
