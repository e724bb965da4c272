"""A verifier whose own machine fails, or whose reads cannot end because a store is down."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure
from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.commands import AddBan
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import GetRun
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from rollex.verifier.probes import PROBE_SAMPLE_ID
from rollex.verifier.self_test import MachineFaultError
from rollex.verifier.service import VerifierOptions, run_verifier
from rollex.verifier.weights import VerifierWeights
from tests.integration.verifier.test_votes import alter_next_generation, forge_first_token
from tests.support.volunteers import cancel_task, create_inline_runner, open_memory_cluster
from tests.support.waiting import wait_until


class MismatchingRunner(InlineRunner):
    """Finds a mismatch in every sample of a worker, after `cause_fault(runner, buffer)`."""

    def __init__(self, *arguments, cause_fault):
        super().__init__(*arguments)
        self.wrong_fingerprint = None
        self._cause_fault = cause_fault

    async def compute_fingerprint(self):
        return self.wrong_fingerprint or await super().compute_fingerprint()

    async def verify_payloads(self, weights, jobs, payloads):
        if jobs[0].sample_id == PROBE_SAMPLE_ID:
            return await super().verify_payloads(weights, jobs, payloads)
        self._cause_fault(self, weights.buffer)
        return [Comparison(Agreement.MISMATCH)] * len(jobs)


class FailingScorer(InlineRunner):
    def __init__(self, *arguments, failing_ids):
        super().__init__(*arguments)
        self._failing_ids = failing_ids

    async def score_payloads(self, jobs, payloads):
        if jobs[0].sample_id in self._failing_ids:
            return [Failure("planted failure")] * len(jobs)
        return await super().score_payloads(jobs, payloads)


def zero_page(_runner, buffer):
    buffer[4096:8192] = bytes(4096)


def change_fingerprint(runner, _buffer):
    runner.wrong_fingerprint = bytes(32)


async def audit_one_sample(cluster, directory, cause_fault, is_forged=False):
    volunteer = cluster.add_volunteer()
    if is_forged:
        await alter_next_generation(volunteer, forge_first_token)
    await volunteer.submit_samples()
    create_runner = partial(
        create_inline_runner, runner_type=MismatchingRunner, cause_fault=cause_fault
    )
    await run_verifier(VerifierOptions(directory), cluster.ledger, cluster.stores, create_runner)


def start_failing_scorer(cluster, failing_ids):
    create_runner = partial(
        create_inline_runner, runner_type=FailingScorer, failing_ids=failing_ids
    )
    verifier = run_verifier(VerifierOptions(), cluster.ledger, cluster.stores, create_runner)
    return asyncio.create_task(verifier)


def stop_one_store(stores):
    """Without the third store's answer, a read of a deleted blob is repeated for ever."""
    get_blobs = stores.get_blobs

    async def get_existing_blobs(digests, **options):
        if None in (blobs := await get_blobs(digests, **options)):
            await asyncio.Event().wait()
        return blobs

    stores.get_blobs = get_existing_blobs


@pytest.mark.parametrize(
    ("cause_fault", "message"),
    [(zero_page, "their hash"), (change_fingerprint, "fingerprint")],
)
async def test_faulty_verifier_exits_without_a_verdict(tmp_path, cause_fault, message):
    async with open_memory_cluster(verification=VerificationSettings()) as cluster:
        with pytest.raises(MachineFaultError, match=message):
            await asyncio.wait_for(audit_one_sample(cluster, tmp_path, cause_fault), 30)

        await cluster.ledger.advance_time(6)
        cluster.start_verifier()
        await wait_until(lambda: cluster.state.state_counts[SampleState.VERIFIED] == 1)
        assert not cluster.state.bans


async def test_intact_verifier_reports_a_mismatch(tmp_path):
    async with open_memory_cluster(verification=VerificationSettings()) as cluster:
        task = asyncio.create_task(audit_one_sample(cluster, tmp_path, lambda *_: None, True))
        await wait_until(lambda: cluster.state.bans)
        assert not task.done()
        await cancel_task(task)


@pytest.mark.parametrize("is_scorer_broken", [False, True])
async def test_scoring_error_rejects_a_sample_only_if_the_scorer_works(is_scorer_broken):
    async with open_memory_cluster() as cluster:
        failing_ids, counts = set(), cluster.state.state_counts
        task, volunteer = start_failing_scorer(cluster, failing_ids), cluster.add_volunteer()
        await volunteer.submit_samples()
        await wait_until(lambda: counts[SampleState.VERIFIED] == 1)

        failing_ids.update(await volunteer.wait_for_running())
        if is_scorer_broken:
            failing_ids.update(volunteer.acknowledged_ids)
        await volunteer.submit_samples()
        await wait_until(lambda: task.done() or counts[SampleState.REJECTED])
        assert counts[SampleState.REJECTED] == (not is_scorer_broken)
        assert (task.done() and isinstance(task.exception(), MachineFaultError)) == is_scorer_broken
        await cancel_task(task)


async def test_scorer_that_never_worked_leaves_its_retries_to_another_verifier():
    async with open_memory_cluster() as cluster:
        await cluster.add_volunteer(slot_count=20).submit_samples(20)
        task, state = start_failing_scorer(cluster, range(1000)), cluster.state
        await wait_until(lambda: state.totals.score_status_counts.get("error", 0) >= 22)
        # Without the limit, every sample would have its third error within this time.
        await asyncio.sleep(0.5)
        cluster.start_verifier()
        await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
        assert state.state_counts[SampleState.VERIFIED] == 20
        await cancel_task(task)


async def test_deleted_payload_does_not_block_other_checks_while_a_store_is_down():
    async with open_memory_cluster() as cluster:
        for _ in range(2):
            await cluster.add_volunteer().submit_samples()
        excluded, other = [sample for sample in cluster.state.samples if sample.payload_digest]
        stop_one_store(cluster.stores)
        del cluster.stores.blobs[excluded.payload_digest]
        cluster.start_verifier()
        await wait_until(lambda: not cluster.state.verification.queues[False])

        await cluster.ledger.submit(AddBan(excluded.worker_id, "test"))
        await wait_until(lambda: other.reward is not None)
        assert excluded.state is SampleState.EXCLUDED


async def test_download_ends_when_its_file_is_pruned_while_a_store_is_down():
    async with open_memory_cluster() as cluster:
        view = await cluster.ledger.query(GetRun())
        stop_one_store(cluster.stores)
        weights = VerifierWeights(cluster.stores, view, None)
        [artifact] = view.manifest.artifacts
        del cluster.stores.blobs[artifact.file.index_digest]

        async def use_version():
            async with weights.use_version(0):
                pass

        task = asyncio.create_task(use_version())
        assert not (await asyncio.wait([task], timeout=0.1))[0]
        await weights.update_manifest(replace(view.manifest, artifacts=[]))
        with pytest.raises(RefusedError, match="no longer kept"):
            await asyncio.wait_for(task, 30)
