"""What a verifier does before it votes, and while its checks are slow, on an in-process ledger."""

import asyncio
import contextlib
from functools import partial
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from rollex.environments.interface import Score
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure
from rollex.execution.process import FingerprintChangedError
from rollex.ledger.client.blobs import STALLED_READ_INTERVAL_S
from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.commands import TakeChecks
from rollex.protocol.queries import GetRun
from rollex.protocol.run import ScoringCases
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from rollex.verifier import leases, probes, self_test, weights
from rollex.verifier.probes import PROBE_SAMPLE_ID
from rollex.verifier.service import VerifierOptions, run_verifier
from rollex.verifier.verdicts import MachineFaultError
from rollex.verifier.weights import VerifierWeights
from tests.support.known_issues import mark_known_issue
from tests.support.volunteers import cancel_task, create_inline_runner, open_memory_cluster
from tests.support.waiting import wait_until

ALL_AUDITS = VerificationSettings(1, 1, probation_count=0)
MISMATCH = Comparison(Agreement.MISMATCH)


class ScriptedRunner(InlineRunner):
    """Takes its results from `audits`, `scores` and `cases` while they last.

    It waits for a result that is an event, and then computes the true one.
    """

    def __init__(self, *arguments, audits=(), scores=(), cases=()):
        super().__init__(*arguments)
        self._audits, self._scores, self._cases = audits, scores, cases

    async def verify_payloads(self, weights, jobs, payloads):
        is_probe = jobs[0].sample_id == PROBE_SAMPLE_ID
        results = await self._pop_results(() if is_probe else self._audits, jobs)
        return results or await super().verify_payloads(weights, jobs, payloads)

    async def score_payloads(self, jobs, payloads):
        results = await self._pop_results(self._scores, jobs)
        return results or await super().score_payloads(jobs, payloads)

    async def score_cases(self, jobs, completions):
        results = await self._pop_results(self._cases, jobs)
        return results or await super().score_cases(jobs, completions)

    async def _pop_results(self, script, jobs):
        result = script.pop() if script else None
        if isinstance(result, Exception):
            raise result
        if isinstance(result, asyncio.Event):
            await result.wait()
            return None
        return result and [result] * len(jobs)


@contextlib.asynccontextmanager
async def run_host(cluster, host="a", peers=(), is_standby=False, **scripts):
    create_runner = partial(create_inline_runner, runner_type=ScriptedRunner, **scripts)
    options = VerifierOptions(host=host, peers=peers, is_standby=is_standby)
    task = asyncio.create_task(run_verifier(options, cluster.ledger, cluster.stores, create_runner))
    try:
        verifiers = cluster.state.verification.verifiers
        await wait_until(lambda: task.done() or host in [v.host for v in verifiers.values()])
        yield task
    finally:
        await cancel_task(task)


async def wait_for_verified(cluster, count):
    await wait_until(lambda: cluster.state.state_counts[SampleState.VERIFIED] == count)


async def alter_next_generation(volunteer, alter):
    await volunteer.wait_for_running()
    policy = volunteer.runner._engine.policy

    def generate_altered(weights, requests):
        del policy.generate_tokens
        generations = policy.generate_tokens(weights, requests)
        alter(generations[0])
        return generations

    policy.generate_tokens = generate_altered


def forge_first_token(generation):
    generation.token_ids[0] ^= 1


def forge_last_token(generation):
    generation.token_ids[-1] ^= 1


def flip_one_bit(generation):
    generation.log_probabilities.view("u4")[0] ^= 1


def list_rewards(cluster, volunteer):
    return [cluster.state.samples[key].reward for key in volunteer.acknowledged_ids]


@pytest.mark.parametrize(
    ("check", "results"),
    [
        ("audits", [MISMATCH]),
        ("audits", [Failure("crashed"), MISMATCH]),
        ("scores", [Score(-1.0)]),
        ("scores", [Score(2.0)]),
        ("scores", [Score(-2.0), Score(-1.0)]),
    ],
)
async def test_result_that_does_not_repeat_on_the_only_host_has_no_effect(check, results):
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        volunteer = cluster.add_volunteer()
        async with run_host(cluster, **{check: (script := [])}):
            await volunteer.submit_samples()
            await wait_for_verified(cluster, 1)
            script += results
            await volunteer.submit_samples()
            await wait_for_verified(cluster, 2)
        assert set(list_rewards(cluster, volunteer)) <= {0, 1}


@pytest.mark.parametrize("score", [Score(-1.0), Score(2.0)], ids=["low", "high"])
@pytest.mark.parametrize("host_count", [1, 2])
async def test_hosts_that_fail_the_scoring_cases_exit_without_a_vote(host_count, score):
    async with open_memory_cluster() as cluster, contextlib.AsyncExitStack() as stack:
        script = []
        tasks = [
            await stack.enter_async_context(run_host(cluster, host, scores=script, cases=script))
            for host in "ab"[:host_count]
        ]
        script += [score] * 1000
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: all(task.done() for task in tasks))
        assert all("the learner stored" in str(task.exception()) for task in tasks)
        [check] = cluster.state.verification.rescores.values()
        assert (check.votes, check.exits) == ((), ())


async def test_score_without_a_claim_needs_a_recent_self_test():
    async with open_memory_cluster(keep_references_private=True) as cluster:
        async with run_host(cluster, scores=(script := []), cases=script) as task:
            script += [Score(0.5)] * 1000
            await cluster.add_volunteer().submit_samples()
            await wait_until(task.done)
        assert not cluster.state.state_counts[SampleState.VERIFIED]


@pytest.mark.parametrize("stored_release", [None, "0.0.1"])
async def test_run_without_cases_of_this_release_continues_and_bans(stored_release):
    async with open_memory_cluster() as cluster:
        root = cluster.ledger.exchange.state.root
        cases = replace(root.run.scoring_cases, release=stored_release)
        root.run = replace(root.run, scoring_cases=cases if stored_release else ScoringCases())
        async with run_host(cluster, scores=[Score(-1.0)] * 2, cases=[Score(-1.0)] * 9):
            await cluster.add_volunteer().submit_samples()
            await wait_until(lambda: cluster.state.bans)


async def test_cases_of_a_release_with_the_same_rules_stop_a_faulty_scorer():
    async with open_memory_cluster() as cluster:
        assert cluster.ledger.exchange.state.root.run.scoring_cases.release == "0.7.0"
        async with run_host(cluster, scores=(script := []), cases=script) as task:
            script += [Score(-1.0)] * 1000
            await cluster.add_volunteer().submit_samples()
            await wait_until(task.done)
        assert not cluster.state.bans


async def test_changed_fingerprint_during_a_repeat_bans_nobody():
    scores = [FingerprintChangedError(b"a", b"b"), Score(-1.0)]
    async with open_memory_cluster() as cluster, run_host(cluster, scores=scores) as task:
        await cluster.add_volunteer().submit_samples()
        await wait_until(task.done)
        assert isinstance(task.exception(), MachineFaultError)
        assert not cluster.state.bans


async def test_only_a_vote_for_a_ban_needs_a_new_fingerprint(monkeypatch):
    monkeypatch.setattr(self_test, "_MAX_REUSED_AGE_S", 3600)
    scores = [Score(-1.0)] * 2 + [Score(2.0)] * 4
    async with open_memory_cluster() as cluster, run_host(cluster, scores=scores) as task:
        await (volunteer := cluster.add_volunteer()).submit_samples()
        await wait_for_verified(cluster, 1)
        monkeypatch.setattr(ScriptedRunner, "compute_fingerprint", AsyncMock(return_value=b"other"))
        await volunteer.submit_samples()
        await wait_for_verified(cluster, 2)
        await volunteer.submit_samples()
        await wait_until(task.done)
        assert "fingerprint" in str(task.exception())
        assert not cluster.state.bans


async def test_host_whose_weights_are_not_the_ledgers_exits_without_a_vote():
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await cluster.add_volunteer().submit_samples()
        cluster.state.weights_hashes[0] = bytes(32)
        async with run_host(cluster) as task:
            await wait_until(task.done)
        assert "in the ledger" in str(task.exception())
        assert not any(check.votes for check in cluster.state.verification.audits.values())


@pytest.mark.parametrize(("has_true_score", "expected_rewards"), [(True, {0, 1}), (False, {0.5})])
@pytest.mark.parametrize("is_reported_as_subjective", [False, True])
async def test_first_score_counts_only_for_a_scorer_without_a_true_score(
    monkeypatch, has_true_score, expected_rewards, is_reported_as_subjective
):
    monkeypatch.setattr(SyntheticEnvironment, "is_deterministic", False)
    monkeypatch.setattr(SyntheticEnvironment, "has_true_score", has_true_score, raising=False)
    scores = [Score(0.5, has_true_value=has_true_score and not is_reported_as_subjective)]
    async with open_memory_cluster() as cluster, run_host(cluster, "a", "abc", scores=scores):
        await (volunteer := cluster.add_volunteer()).submit_samples()
        await wait_until(lambda: not scores)
        async with run_host(cluster, "b"), run_host(cluster, "c"):
            await wait_for_verified(cluster, 1)
        assert set(list_rewards(cluster, volunteer)) <= expected_rewards
        assert cluster.state.verification.excluded_host is None


async def test_standbys_take_only_disputes_and_outvote_the_only_other_host(monkeypatch):
    monkeypatch.setattr("rollex.exchange.cell.verification.repeats._MAX_QUEUED_COUNTS", (0, 16))
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_host(cluster, "a", audits=(audits := [])),
        run_host(cluster, "b", is_standby=True, scores=(standby_scores := [None] * 100)),
        run_host(cluster, "c", is_standby=True, scores=standby_scores),
    ):
        await (volunteer := cluster.add_volunteer()).submit_samples(10)
        await wait_for_verified(cluster, 10)
        assert len(standby_scores) == 100
        audits += [MISMATCH] * 1000
        for count in (11, 12):
            await volunteer.submit_samples()
            await wait_for_verified(cluster, count)
        assert cluster.state.verification.excluded_host == "a"


@pytest.mark.parametrize("is_hung", [False, True])
async def test_long_audit_stays_with_its_host_unless_it_hangs(monkeypatch, is_hung):
    monkeypatch.setattr(leases, "INITIAL_HANG_S", 0 if is_hung else 3600)
    audits, other_audits, renewals = [has_finished := asyncio.Event()], [None], []
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_host(cluster, "a", audits=audits),
    ):
        submit = cluster.ledger.submit

        async def record_renewals(command, **options):
            result = await submit(command, **options)
            if isinstance(command, TakeChecks):
                renewals.extend(command.renewed_audit_ids)
            return result

        monkeypatch.setattr(cluster.ledger, "submit", record_renewals)
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: not audits)
        async with run_host(cluster, "b", audits=other_audits):
            while other_audits and len(renewals) < 5:
                await cluster.ledger.advance_time(0.1)
                await asyncio.sleep(0.1)
            assert bool(other_audits) != is_hung
            if not is_hung:
                has_finished.set()
            await wait_for_verified(cluster, 1)


@pytest.mark.parametrize("is_evicted", [False, True])
async def test_audit_that_waits_for_weights_blocks_no_rescore(monkeypatch, is_evicted):
    is_waiting = asyncio.Event()

    @contextlib.asynccontextmanager
    async def use_version_without_root(_weights, _version):
        is_waiting.set()
        yield await asyncio.Event().wait()

    async def skip_fetch(_weights, _version):
        pass

    monkeypatch.setattr(VerifierWeights, "use_version", use_version_without_root)
    if is_evicted:
        monkeypatch.setattr(VerifierWeights, "fetch_version", skip_fetch)
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster, run_host(cluster):
        for _ in range(2):
            await (volunteer := cluster.add_volunteer()).submit_samples()
            await wait_until(is_waiting.is_set)
        await wait_until(lambda: None not in list_rewards(cluster, volunteer))


async def test_wait_for_a_later_segment_ends_when_a_download_stalls(monkeypatch):
    monkeypatch.setattr(weights, "STALL_TIMEOUT_S", 0)
    async with open_memory_cluster() as cluster:
        view = await cluster.ledger.query(GetRun())
        monkeypatch.setattr(cluster.stores, "get_blobs", lambda *_, **__: asyncio.Event().wait())
        subject = VerifierWeights(cluster.stores, view, None)
        with pytest.raises(weights.StalledReadError):
            async with subject.interrupt_on_stall(), subject.use_version(0):
                pass


async def test_idle_host_downloads_the_weights_that_its_vote_will_need(monkeypatch):
    ready_caches, fetch_version = set(), VerifierWeights.fetch_version

    async def record_fetch(self, version):
        await fetch_version(self, version)
        ready_caches.add(self)

    monkeypatch.setattr(VerifierWeights, "fetch_version", record_fetch)
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_host(cluster, "a", audits=[MISMATCH] * 10),
        run_host(cluster, "b", audits=[MISMATCH] * 10),
    ):
        await wait_until(lambda: len(ready_caches) == 2)
        monkeypatch.setattr(VerifierWeights, "complete_download", lambda *_: asyncio.Event().wait())
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: cluster.state.bans)


async def test_audit_of_an_expired_sample_outlasts_a_slow_read_of_its_payload(monkeypatch):
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await alter_next_generation(volunteer := cluster.add_volunteer(), forge_first_token)
        await volunteer.submit_samples()
        sample = cluster.state.samples[volunteer.acknowledged_ids[0]]
        digest, get_blobs = sample.payload_digest, cluster.stores.get_blobs

        async def read_slowly(digests, **options):
            await asyncio.sleep(1.5 * STALLED_READ_INTERVAL_S * (digest in digests))
            return await get_blobs(digests, **options)

        monkeypatch.setattr(cluster.stores, "get_blobs", read_slowly)
        await cluster.publish_versions(cluster.state.settings.context_lag_limit + 1)
        assert sample.state is SampleState.EXPIRED
        async with run_host(cluster):
            await wait_until(lambda: cluster.state.bans)


@pytest.mark.parametrize("keeps_one_copy", [False, True])
async def test_memory_limit_leaves_one_copy_of_the_weights(keeps_one_copy):
    async with open_memory_cluster() as cluster:
        await cluster.publish_versions(2)
        view = await cluster.ledger.query(GetRun())
        options = {"updates_in_place": True, "keeps_one_copy": keeps_one_copy}
        subject = VerifierWeights(cluster.stores, view, None, **options)
        for version in range(3):
            await subject.fetch_version(version)
        assert (subject._store.get_newest(1) is None) == keeps_one_copy


async def wait_for_decision(cluster):
    counts = cluster.state.state_counts
    await wait_until(lambda: cluster.state.bans or counts[SampleState.VERIFIED])


@mark_known_issue("a worker does not audit its own samples, so one flipped bit bans it")
async def test_one_flipped_bit_on_an_honest_machine_does_not_ban_it():
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster, run_host(cluster):
        await alter_next_generation(volunteer := cluster.add_volunteer(), flip_one_bit)
        volunteer.permit_batches(2)
        await wait_for_decision(cluster)
        assert not cluster.state.bans


async def test_only_host_that_fails_real_samples_and_passes_its_own_bans_nobody():
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_host(cluster, audits=[MISMATCH] * 2),
    ):
        await cluster.add_volunteer().submit_samples()
        await wait_for_decision(cluster)
        assert not cluster.state.bans


@pytest.mark.parametrize("alter", [forge_first_token, forge_last_token, flip_one_bit])
async def test_only_host_bans_for_a_sample_that_its_decoder_does_not_reproduce(monkeypatch, alter):
    monkeypatch.setattr(probes, "SHORT_TOKEN_COUNT", 2)
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster, run_host(cluster):
        await alter_next_generation(volunteer := cluster.add_volunteer(), alter)
        volunteer.permit_batches()
        await wait_for_decision(cluster)
        assert cluster.state.bans


@mark_known_issue("a scorer has no second code path, and no other host votes")
async def test_only_host_whose_scorer_is_wrong_on_one_problem_bans_nobody():
    async with (
        open_memory_cluster() as cluster,
        run_host(cluster, scores=[Score(-1.0)] * 2),
    ):
        await cluster.add_volunteer().submit_samples()
        await wait_for_decision(cluster)
        assert not cluster.state.bans
