"""A verifier's own fault neither bans a worker nor rejects a sample."""

import asyncio
import contextlib
import math
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.environments.interface import Score
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure
from rollex.execution.process import FingerprintChangedError
from rollex.ledger.client.blobs import STALLED_READ_INTERVAL_S
from rollex.ledger.replica.access import check_access
from rollex.ledger.replica.root_barrier import needs_root_barrier
from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.pages import encode_bundle
from rollex.protocol.queries import ListBundles, ListDeletedBlobs
from rollex.protocol.roles import Role
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from rollex.verifier.controls import Controls
from rollex.verifier.service import VerifierOptions, run_verifier
from rollex.verifier.slots import VerifierSlots
from rollex.verifier.verdicts import MachineFaultError
from rollex.verifier.weights import VerifierWeights
from tests.support.known_issues import is_true_within, mark_known_issue
from tests.support.volunteers import cancel_task, create_inline_runner, open_memory_cluster
from tests.support.waiting import wait_until

ALL_AUDITS = VerificationSettings(1, 1, probation_count=0)
MISMATCH = Comparison(Agreement.MISMATCH)


@pytest.fixture(autouse=True)
def shorten_wait_for_controls(monkeypatch):
    monkeypatch.setattr("rollex.verifier.controls._CONTROL_WAIT_TIMEOUT_S", 0)


class ScriptedRunner(InlineRunner):
    """Each audit takes its result from `audits`, and each score from `scores`, while they last."""

    def __init__(self, *arguments, audits, scores):
        super().__init__(*arguments)
        self._audits, self._scores = audits, scores

    async def verify_payloads(self, weights, jobs, payloads):
        if self._audits:
            return [self._audits.pop()] * len(jobs)
        return await super().verify_payloads(weights, jobs, payloads)

    async def score_payloads(self, jobs, payloads):
        if not self._scores:
            return await super().score_payloads(jobs, payloads)
        if isinstance(result := self._scores.pop(), Exception):
            raise result
        return [result] * len(jobs)


@contextlib.asynccontextmanager
async def run_scripted_verifier(cluster, audits=(), scores=()):
    create_runner = partial(
        create_inline_runner, runner_type=ScriptedRunner, audits=audits, scores=scores
    )
    verifier = run_verifier(VerifierOptions(), cluster.ledger, cluster.stores, create_runner)
    task = asyncio.create_task(verifier)
    try:
        yield task
    finally:
        await cancel_task(task)


def count_decided_samples(state):
    states = SampleState.VERIFIED, SampleState.REJECTED, SampleState.EXCLUDED
    return sum(state.state_counts[value] for value in states)


async def test_transient_mismatch_on_the_only_verifier_bans_nobody():
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await cluster.add_volunteer().submit_samples()
        async with run_scripted_verifier(cluster, audits=[MISMATCH]):
            await wait_until(lambda: count_decided_samples(cluster.state))
        assert cluster.state.state_counts[SampleState.VERIFIED] == 1


@pytest.mark.parametrize(
    ("check", "result"),
    [("audits", MISMATCH), ("audits", Comparison(Agreement.DOUBTFUL)), ("scores", Score(-1.0))],
)
async def test_lasting_fault_beside_a_healthy_verifier_costs_no_sample(check, result):
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        results, state, volunteer = [result] * 1000, cluster.state, cluster.add_volunteer()
        cluster.start_verifier()
        async with run_scripted_verifier(cluster, **{check: results}):
            await wait_until(lambda: len(state.verifiers) == 2)
            while len(results) == 1000:
                await volunteer.submit_samples()
                await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
        assert state.state_counts[SampleState.VERIFIED] == len(volunteer.acknowledged_ids)


@pytest.mark.parametrize("method_name", ["verify_payloads", "score_payloads"])
async def test_check_from_a_time_alone_bans_nobody_once_another_verifier_is_back(
    monkeypatch, method_name
):
    has_started, may_finish = asyncio.Event(), asyncio.Event()

    async def return_wrong_results(_runner, *arguments):
        has_started.set()
        await may_finish.wait()
        return [MISMATCH if method_name == "verify_payloads" else Score(-1.0)] * len(arguments[-1])

    monkeypatch.setattr(ScriptedRunner, method_name, return_wrong_results)
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        state = cluster.state
        await cluster.add_volunteer().submit_samples()
        async with run_scripted_verifier(cluster):
            await wait_until(has_started.is_set)
            cluster.start_verifier()
            await wait_until(lambda: len(state.verifiers) == 2)
            may_finish.set()
            await wait_until(lambda: count_decided_samples(state))
        assert not state.bans
        assert state.state_counts[SampleState.VERIFIED] == 1


@pytest.mark.parametrize(("check", "result"), [("audits", MISMATCH), ("scores", Score(-1.0))])
async def test_only_verifier_holds_the_workers_samples_until_it_can_ban(monkeypatch, check, result):
    may_finish = asyncio.Event()
    for method_name in ("check_policy", "check_scorer"):
        monkeypatch.setattr(Controls, method_name, lambda *_: may_finish.wait())
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        results, state, volunteer = [], cluster.state, cluster.add_volunteer()
        async with run_scripted_verifier(cluster, **{check: results}):
            await volunteer.submit_samples()
            await wait_until(lambda: state.state_counts[SampleState.VERIFIED])
            results += [result] * 1000
            await volunteer.submit_samples()
            await wait_until(lambda: state.suspicions)
            assert not state.state_counts[SampleState.VERIFIED]
            may_finish.set()
            await wait_until(lambda: state.bans)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("check", "result"), [("audits", MISMATCH), ("scores", Score(-1.0))])
async def test_only_verifier_exits_when_it_fails_samples_that_have_passed(
    check, result, is_restarted
):
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        results, state, volunteer = [], cluster.state, cluster.add_volunteer()
        async with contextlib.AsyncExitStack() as stack:
            start_verifier = partial(run_scripted_verifier, cluster, **{check: results})
            task = await stack.enter_async_context(start_verifier())
            await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state))
            if is_restarted:
                await stack.aclose()
                await cluster.ledger.advance_time(6)
                task = await stack.enter_async_context(start_verifier())
            results += [result] * 1000
            await volunteer.submit_samples()
            await wait_until(lambda: task.done() or state.bans)
            assert not state.bans
            assert "would ban honest workers" in str(task.exception())


async def test_verifier_beside_a_peer_that_only_errs_runs_its_controls():
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=(scores := [])) as task,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        async with run_scripted_verifier(cluster, scores=[Failure("no sandbox")] * 1000):
            await wait_until(lambda: len(state.verifiers) == 2)
            scores += [Score(-1.0)] * 1000
            await volunteer.submit_samples()
            await wait_until(lambda: task.done() or state.bans)
        assert not state.bans
        assert "would ban honest workers" in str(task.exception())


@pytest.mark.parametrize("is_repaired", [False, True])
async def test_verifier_that_failed_its_controls_needs_a_pass_to_ban_without_them(
    monkeypatch, is_repaired
):
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        results, state, volunteer = [], cluster.state, cluster.add_volunteer()
        async with run_scripted_verifier(cluster, audits=results) as task:
            await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state))
            results += [MISMATCH] * 1000
            await volunteer.submit_samples()
            await wait_until(task.done)
            assert isinstance(task.exception(), MachineFaultError)
        await cluster.ledger.advance_time(6)
        monkeypatch.setattr(Controls, "_find_controls", AsyncMock(return_value=[]))
        if is_repaired:
            results.clear()
        async with run_scripted_verifier(cluster, audits=results) as task:
            if is_repaired:
                await wait_until(lambda: count_decided_samples(state) == 2)
                results += [MISMATCH] * 1000
                await volunteer.submit_samples()
            await wait_until(lambda: task.done() or state.bans)
            assert bool(state.bans) == is_repaired
            assert is_repaired or "would ban honest workers" in str(task.exception())


@pytest.mark.parametrize("has_control", [False, True])
async def test_samples_of_reward_0_do_not_let_a_scorer_that_gives_0_ban(monkeypatch, has_control):
    score, faulty_scores = Score(1.0), []
    monkeypatch.setattr(SyntheticEnvironment, "score_completion", lambda *_: score)
    # Each read then finds only one or two samples.
    monkeypatch.setattr("rollex.verifier.controls._IDS_PER_READ", 2)
    async with open_memory_cluster() as cluster:
        state, volunteer = cluster.state, cluster.add_volunteer()

        async def submit_scored_sample(value):
            nonlocal score
            score = Score(value)
            await volunteer.submit_samples()

        async def check_verifier_exits(task):
            await wait_until(lambda: task.done() or state.bans)
            assert not state.bans
            assert "would ban honest workers" in str(task.exception())

        async with run_scripted_verifier(cluster, scores=faulty_scores) as task:
            for value in (1.0, 0.0, 0.0):
                await submit_scored_sample(value)
                await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
            faulty_scores += [Score(0.0)] * 1000
            await submit_scored_sample(1.0)
            await check_verifier_exits(task)
        await cluster.ledger.advance_time(6)
        if not has_control:
            monkeypatch.setattr(Controls, "_find_controls", AsyncMock(return_value=[]))
        async with run_scripted_verifier(cluster, scores=faulty_scores) as task:
            await check_verifier_exits(task)
        await cluster.ledger.advance_time(6)
        cluster.start_verifier()
        await wait_until(lambda: count_decided_samples(state) == 4)
        assert state.failed_control_score is None


async def test_score_that_its_repeat_contradicts_is_no_reward(monkeypatch):
    monkeypatch.setattr(SyntheticEnvironment, "score_completion", lambda *_: Score(1.0))
    async with open_memory_cluster() as cluster:
        await cluster.add_volunteer().submit_samples()
        async with run_scripted_verifier(cluster, scores=[Score(0.0)]):
            await wait_until(lambda: count_decided_samples(cluster.state))
        assert cluster.state.samples[1].reward == 1.0


async def test_controls_do_not_wait_for_the_status_of_a_silent_node():
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        results, state, volunteer = [], cluster.state, cluster.add_volunteer()
        cluster.ledger.get_node_statuses = asyncio.Event().wait
        async with run_scripted_verifier(cluster, audits=results) as task:
            await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state))
            results += [MISMATCH] * 1000
            await volunteer.submit_samples()
            await wait_until(lambda: task.done() or state.bans)
            assert not state.bans


async def test_audit_of_an_expired_sample_outlasts_a_slow_read_of_its_payload():
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        state, get_blobs = cluster.state, cluster.stores.get_blobs

        async def get_blobs_slowly(digests, is_bulk=False, **_options):
            await asyncio.sleep(0 if is_bulk else 1.5 * STALLED_READ_INTERVAL_S)
            return await get_blobs(digests)

        await cluster.add_volunteer().submit_samples()
        await cluster.publish_versions(state.settings.context_lag_limit + 1)
        assert state.state_counts[SampleState.EXPIRED] == 1
        cluster.stores.get_blobs = get_blobs_slowly
        cluster.start_verifier()
        await wait_until(lambda: not state.audits)
        assert state.workers[0].passed_audit_count == 1


@mark_known_issue("no sample has passed, so its reports equal a correct verifier's on a forgery")
async def test_lasting_fault_on_the_only_verifier_bans_nobody():
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await cluster.add_volunteer().submit_samples()
        async with run_scripted_verifier(cluster, audits=[MISMATCH] * 1000):
            await wait_until(lambda: count_decided_samples(cluster.state))
        assert not cluster.state.bans


async def decide_first_sample(verifier_count, **results):
    """Return a run's first sample once verifiers that share `results` have decided it."""
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        contextlib.AsyncExitStack() as stack,
    ):
        for _ in range(verifier_count):
            await stack.enter_async_context(run_scripted_verifier(cluster, **results))
        await wait_until(lambda: len(cluster.state.verifiers) == verifier_count)
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: count_decided_samples(cluster.state))
        return cluster.state.samples[1]


@mark_known_issue("no sample has passed, so the reports equal correct verifiers' on a forgery")
@pytest.mark.parametrize(
    ("verifier_count", "check", "result"),
    [
        (1, "audits", Comparison(Agreement.DOUBTFUL)),
        (1, "scores", Score(-1.0)),
        (2, "audits", MISMATCH),
        (2, "scores", Score(-1.0)),
    ],
)
async def test_fault_that_is_as_old_as_the_run_costs_no_sample(verifier_count, check, result):
    sample = await decide_first_sample(verifier_count, **{check: [result] * 1000})
    assert sample.state is SampleState.VERIFIED


@pytest.mark.parametrize("agreement", [Agreement.MATCH, Agreement.DOUBTFUL])
async def test_verifier_that_detects_no_forgery_refutes_no_mismatch(agreement):
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=(mismatches := [MISMATCH] * 1000)),
        run_scripted_verifier(cluster, audits=[Comparison(agreement)] * 1000),
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await wait_until(lambda: len(state.verifiers) == 2)
        while len(mismatches) == 1000:
            await volunteer.submit_samples()
            await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
        assert state.bans


async def test_verifier_that_doubts_everything_prevents_no_ban_by_reporting_first():
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=[Comparison(Agreement.DOUBTFUL)] * 1000),
        run_scripted_verifier(cluster, audits=[MISMATCH] * 1000),
    ):
        await wait_until(lambda: len(cluster.state.verifiers) == 2)
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: count_decided_samples(cluster.state))
        assert cluster.state.bans


async def test_verifier_whose_scores_are_too_high_refutes_no_overclaim(monkeypatch):
    score, healthy_scores = Score(0.0), []
    # Workers and the second verifier use this scorer.
    monkeypatch.setattr(SyntheticEnvironment, "score_completion", lambda *_: score)
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=healthy_scores),
        run_scripted_verifier(cluster),
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await wait_until(lambda: len(state.verifiers) == 2)
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        healthy_scores += [score] * 1000
        score = Score(1.0)
        while len(healthy_scores) == 1000:
            await volunteer.submit_samples()
            await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
        assert state.bans
        assert state.lenient_control_score == 1.0


@mark_known_issue("a scorer that is too high only for the disputed answer passes its controls")
async def test_verifier_that_accepts_only_forged_answers_refutes_no_overclaim(monkeypatch):
    scores_by_completion, new_score, healthy_scores = {}, Score(0.0), []

    def score_completion(_environment, _problem, completion, *_):
        return scores_by_completion.setdefault(completion, new_score)

    monkeypatch.setattr(SyntheticEnvironment, "score_completion", score_completion)
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=healthy_scores),
        run_scripted_verifier(cluster),
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await wait_until(lambda: len(state.verifiers) == 2)
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        healthy_scores += [new_score] * 1000
        new_score = Score(1.0)
        while len(healthy_scores) == 1000:
            await volunteer.submit_samples()
            await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
        assert state.bans


@pytest.mark.parametrize("is_faulty", [False, True])
async def test_only_verifier_rejects_a_doubted_sample_only_if_it_passes_its_controls(is_faulty):
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=(results := [])) as task,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        # The first two results are for the sample and for its forged copy.
        results += [Comparison(Agreement.DOUBTFUL)] * (1000 if is_faulty else 2)
        await volunteer.submit_samples()
        await wait_until(lambda: task.done() or state.state_counts[SampleState.REJECTED])
        assert state.state_counts[SampleState.REJECTED] == (not is_faulty)
        assert (task.done() and isinstance(task.exception(), MachineFaultError)) == is_faulty


@pytest.mark.parametrize(("check", "result"), [("audits", MISMATCH), ("scores", Score(-1.0))])
async def test_new_fault_on_both_verifiers_bans_nobody(check, result):
    results = []
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, **{check: results}) as first,
        run_scripted_verifier(cluster, **{check: results}) as second,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await wait_until(lambda: len(state.verifiers) == 2)
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        results += [result] * 1000
        await volunteer.submit_samples()
        await wait_until(lambda: first.done() or second.done() or state.bans)
        assert not state.bans


async def test_search_for_controls_of_a_confirmation_delays_no_other_check(monkeypatch):
    has_started, may_finish = asyncio.Event(), asyncio.Event()

    async def find_no_controls(*_):
        has_started.set()
        await may_finish.wait()
        return []

    monkeypatch.setattr(Controls, "_find_controls", find_no_controls)
    monkeypatch.setattr("rollex.verifier.service._RESCORES_PER_CAPACITY", 1)
    scores = [Score(-1.0)] * 4
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        state = cluster.state
        async with run_scripted_verifier(cluster, scores=scores):
            await wait_until(lambda: state.verifiers)
            async with run_scripted_verifier(cluster, scores=scores):
                await wait_until(lambda: len(state.verifiers) == 2)
                await cluster.add_volunteer().submit_samples()
                await wait_until(has_started.is_set)
                [searching_id] = [key for key, each in state.verifiers.items() if each.rescore_ids]
                monkeypatch.setattr(
                    "rollex.exchange.cell.verifiers.iterate_queued_checks",
                    lambda _state, key, _is_audit, queue: iter(
                        queue if key == searching_id else ()
                    ),
                )
                await cluster.add_volunteer().submit_samples()
                await wait_until(lambda: state.state_counts[SampleState.VERIFIED])
                assert not state.bans
                # A forgery also fails the repeat that follows the search.
                scores += [Score(-1.0)] * 2
                may_finish.set()
                await wait_until(lambda: state.bans)


@pytest.mark.parametrize("verifier_count", [1, 2])
@pytest.mark.parametrize("check", ["audits", "scores"])
async def test_fault_that_ends_before_the_controls_bans_nobody(
    monkeypatch, caplog, check, verifier_count
):
    results, find_controls = [], Controls._find_controls

    async def end_fault_and_find_controls(*arguments):
        results.clear()
        return await find_controls(*arguments)

    monkeypatch.setattr(Controls, "_find_controls", end_fault_and_find_controls)
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        contextlib.AsyncExitStack() as stack,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        for _ in range(verifier_count):
            await stack.enter_async_context(run_scripted_verifier(cluster, **{check: results}))
        await wait_until(lambda: len(state.verifiers) == verifier_count)
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        results += [MISMATCH] * 2 if check == "audits" else [Score(-1.0)] * 2 * verifier_count
        await volunteer.submit_samples()
        await wait_until(lambda: state.bans or "passed after the controls" in caplog.text)
        await wait_until(lambda: state.bans or count_decided_samples(state) == 2)
        assert not state.bans


async def test_mismatch_bans_nobody_if_the_controls_are_doubtful():
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=(results := [])) as task,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        results += [Comparison(Agreement.DOUBTFUL), MISMATCH, MISMATCH]
        await volunteer.submit_samples()
        await wait_until(lambda: task.done() or state.bans)
        assert not state.bans


@pytest.mark.parametrize(("check", "result"), [("audits", MISMATCH), ("scores", Score(-1.0))])
async def test_pending_samples_replace_controls_whose_payloads_are_deleted(
    monkeypatch, check, result
):
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        state, query_ledger = cluster.state, cluster.ledger.query
        async with run_scripted_verifier(cluster):
            await cluster.add_volunteer().submit_samples()
            await wait_until(lambda: count_decided_samples(state))
        del cluster.stores.blobs[digest := state.samples[1].payload_digest]

        async def query_with_deletion(query, **options):
            if isinstance(query, ListDeletedBlobs):
                return [each for each in query.digests if each == digest]
            return await query_ledger(query, **options)

        monkeypatch.setattr(cluster.ledger, "query", query_with_deletion)
        await cluster.ledger.advance_time(6)
        for _ in range(3):
            await cluster.add_volunteer().submit_samples()
        async with run_scripted_verifier(cluster, **{check: [result] * 1000}) as task:
            await wait_until(lambda: task.done() or state.bans)
            assert not state.bans
            assert "would ban honest workers" in str(task.exception())


async def test_verifier_that_passes_a_known_forgery_exits():
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=(mismatches := [MISMATCH] * 1000)),
        run_scripted_verifier(cluster, audits=[Comparison(Agreement.MATCH)] * 1000) as task,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await wait_until(lambda: len(state.verifiers) == 2)
        while len(mismatches) == 1000:
            await volunteer.submit_samples()
            await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
        await wait_until(task.done)
        assert "known forgery" in str(task.exception())


async def test_control_pins_its_weights_after_another_controls_were_missing(monkeypatch):
    pinned_versions, use_stored_version = [], VerifierWeights.use_version

    @contextlib.asynccontextmanager
    async def use_only_version_0(self, version):
        if version != 0:
            raise RollexError(f"version {version} is no longer kept")
        async with use_stored_version(self, version) as weights:
            pinned_versions.append(version)
            yield weights
            pinned_versions.pop()

    async def check_policy(_controls, _failed, use_version, _checks):
        with pytest.raises(RollexError):
            async with use_version(1):
                pass
        async with use_version(0):
            assert pinned_versions == [0]

    monkeypatch.setattr(VerifierWeights, "use_version", use_only_version_0)
    monkeypatch.setattr(Controls, "check_policy", check_policy)
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await cluster.add_volunteer().submit_samples()
        async with run_scripted_verifier(cluster, audits=[MISMATCH] * 10) as task:
            await wait_until(lambda: task.done() or cluster.state.bans)
        assert cluster.state.bans


async def test_mismatch_on_both_verifiers_bans():
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=(first := [MISMATCH] * 10)),
        run_scripted_verifier(cluster, audits=(second := [MISMATCH] * 10)),
    ):
        await wait_until(lambda: len(cluster.state.verifiers) == 2)
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: cluster.state.bans)
        assert len(first) < 10 and len(second) < 10


@pytest.mark.parametrize(
    ("check", "result", "earlier_count"),
    [
        ("audits", Failure("the weights are missing", is_machine_fault=True), 0),
        ("audits", Failure("MemoryError"), 1),
        ("scores", FingerprintChangedError(b"new", b"old"), 0),
    ],
)
async def test_only_verifier_exits_when_it_can_check_nothing(check, result, earlier_count):
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        results, state, volunteer = [], cluster.state, cluster.add_volunteer()
        async with run_scripted_verifier(cluster, **{check: results}) as task:
            for _ in range(earlier_count):
                await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state) == earlier_count)
            results += [result] * 1000
            await volunteer.submit_samples()
            await wait_until(lambda: task.done() or count_decided_samples(state) > earlier_count)
            assert count_decided_samples(state) == earlier_count
            assert isinstance(task.exception(), MachineFaultError)


async def test_verifier_whose_weights_are_not_the_ledgers_exits_without_a_verdict():
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await cluster.add_volunteer().submit_samples()
        # As after a recovery in which the ledger has published the version again.
        cluster.state.weights_hashes[0] = bytes(32)
        async with run_scripted_verifier(cluster, audits=[MISMATCH] * 10) as task:
            await wait_until(lambda: task.done() or cluster.state.bans)
            assert not cluster.state.bans
            assert "in the ledger" in str(task.exception())


@pytest.mark.parametrize("condition", ["root_is_unreachable", "payload_is_bundled"])
async def test_controls_need_only_the_cell_and_the_verifiers_role(monkeypatch, condition):
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=(scores := [])) as task,
    ):
        state, volunteer, query_ledger = (
            cluster.state,
            cluster.add_volunteer(),
            cluster.ledger.query,
        )
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        digest = state.samples[1].payload_digest
        if condition == "payload_is_bundled":
            cluster.stores.blobs[b"bundle"] = encode_bundle({1: cluster.stores.blobs.pop(digest)})

        async def query_as_verifier(query, **options):
            if condition == "root_is_unreachable":
                if needs_root_barrier(Mock(reveal_count=0), query):
                    await asyncio.Event().wait()
            elif isinstance(query, ListDeletedBlobs | ListBundles):
                check_access(Role.VERIFIER, query)
                return [b"bundle" if isinstance(query, ListBundles) else digest]
            return await query_ledger(query, **options)

        monkeypatch.setattr(cluster.ledger, "query", query_as_verifier)
        scores += [Score(-1.0)] * 1000
        await volunteer.submit_samples()
        await wait_until(lambda: task.done() or state.bans)
        assert not state.bans
        assert "would ban honest workers" in str(task.exception())


async def test_pending_samples_replace_controls_whose_weights_expire_in_the_search(monkeypatch):
    async def verify_payloads(_runner, _weights, jobs, _payloads):
        if jobs[0].sample_id == 1:
            raise RollexError("its version is no longer kept")
        return [MISMATCH] * len(jobs)

    async def find_controls_slowly(*arguments):
        await wait_until(lambda: state.state_counts[SampleState.ACKNOWLEDGED] == 3)
        return await find_controls(*arguments)

    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster) as task,
    ):
        state, find_controls = cluster.state, Controls._find_controls
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        monkeypatch.setattr(ScriptedRunner, "verify_payloads", verify_payloads)
        monkeypatch.setattr(Controls, "_find_controls", find_controls_slowly)
        for _ in range(3):
            await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: task.done() or state.bans)
        assert not state.bans
        assert "would ban honest workers" in str(task.exception())


async def test_score_above_the_claim_is_left_to_another_verifier(monkeypatch):
    monkeypatch.setattr(SyntheticEnvironment, "score_completion", lambda *_: Score(0.0))
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=(scores := [Score(1.0)] * 1000)) as task,
        run_scripted_verifier(cluster),
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await wait_until(lambda: len(state.verifiers) == 2)
        while len(scores) == 1000:
            await volunteer.submit_samples()
            await wait_until(
                lambda: task.done() or not state.state_counts[SampleState.ACKNOWLEDGED]
            )
        if task.done():
            # The other verifier had passed a control, so this one has exited and must time out.
            assert "this verifier is faulty" in str(task.exception())
            await cluster.ledger.advance_time(6)
            await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
        assert {state.samples[key].reward for key in volunteer.acknowledged_ids} == {0.0}


async def test_only_verifier_whose_scores_are_too_high_exits_without_a_verdict():
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=(scores := [])) as task,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        scores += [Score(2.0)] * 1000
        await volunteer.submit_samples()
        await wait_until(lambda: task.done() or count_decided_samples(state) == 2)
        assert count_decided_samples(state) == 1
        assert "this verifier is faulty" in str(task.exception())


@pytest.mark.parametrize(
    "case",
    [
        "fault_lasts",
        "fault_ends_with_the_search",
        "higher_score_precedes_the_controls",
        pytest.param("no_mismatch", marks=mark_known_issue("one verifier scores each sample")),
    ],
)
async def test_faulty_scorer_gives_no_low_reward_to_a_sample_without_a_claim(monkeypatch, case):
    score, may_search, find_controls = Score(1.0), asyncio.Event(), Controls._find_controls

    async def find_controls_slowly(*arguments):
        await may_search.wait()
        return await find_controls(*arguments)

    monkeypatch.setattr(SyntheticEnvironment, "score_completion", lambda *_: score)
    monkeypatch.setattr(Controls, "_find_controls", find_controls_slowly)
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=(scores := [])) as first,
        run_scripted_verifier(cluster, scores=scores) as second,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await wait_until(lambda: len(state.verifiers) == 2)
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        scores += [Score(0.0)] * 1000
        if case != "no_mismatch":
            await cluster.add_volunteer().submit_samples()
            # Each verifier scores the overclaim twice.
            await wait_until(lambda: len(scores) == 996)
        score, score_count = Score(1.0, is_reproducible=False), len(scores)
        await volunteer.submit_samples()
        unclaimed = state.samples[volunteer.acknowledged_ids[-1]]
        await wait_until(lambda: len(scores) < score_count)
        if case != "fault_lasts":
            scores.clear()
        if case == "higher_score_precedes_the_controls":
            # Either verifier may get each of these.
            while unclaimed.reward is None:
                await volunteer.submit_samples()
                await wait_until(lambda: state.samples[volunteer.acknowledged_ids[-1]].reward)
        may_search.set()
        if case == "fault_lasts":
            await wait_until(lambda: first.done() or second.done())
            # The other verifier gets the checks of the one that has exited.
            await cluster.ledger.advance_time(6)
        await wait_until(lambda: unclaimed.reward is not None or (first.done() and second.done()))
        assert unclaimed.reward == (None if case == "fault_lasts" else 1.0)


@mark_known_issue("the controls pass, so its reports equal a correct verifier's on a forgery")
@pytest.mark.parametrize("verifier_count", [1, 2])
@pytest.mark.parametrize("result", [MISMATCH, Comparison(Agreement.DOUBTFUL)])
async def test_fault_on_only_some_samples_costs_no_sample(monkeypatch, verifier_count, result):
    async def verify_payloads(_runner, _weights, jobs, _payloads):
        return [Comparison(Agreement.MATCH) if job.sample_id == 1 else result for job in jobs]

    monkeypatch.setattr(ScriptedRunner, "verify_payloads", verify_payloads)
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        contextlib.AsyncExitStack() as stack,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        for _ in range(verifier_count):
            await stack.enter_async_context(run_scripted_verifier(cluster))
        await wait_until(lambda: len(state.verifiers) == verifier_count)
        for _ in range(2):
            await volunteer.submit_samples()
            await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
        assert state.state_counts[SampleState.VERIFIED] == 2


async def test_confirmation_keeps_its_slot_from_the_control_through_the_repeat(monkeypatch):
    """Otherwise they may run in different child processes, of which only one is faulty."""
    events, initialize_slots = [], VerifierSlots.__init__

    class RecordingSemaphore(asyncio.Semaphore):
        def release(self):
            events.append("release")
            super().release()

    def initialize_recording_slots(self, slot_count):
        initialize_slots(self, slot_count)
        self.semaphore = RecordingSemaphore(slot_count)

    async def score_payloads(_runner, jobs, _payloads):
        events.append(jobs[0].sample_id)
        return [Score(float(jobs[0].sample_id == 1))]

    monkeypatch.setattr(VerifierSlots, "__init__", initialize_recording_slots)
    monkeypatch.setattr(SyntheticEnvironment, "score_completion", lambda *_: Score(1.0))
    monkeypatch.setattr(ScriptedRunner, "score_payloads", score_payloads)
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster),
        run_scripted_verifier(cluster),
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        await wait_until(lambda: len(state.verifiers) == 2)
        await volunteer.submit_samples()
        await wait_until(lambda: count_decided_samples(state))
        await volunteer.submit_samples()
        await wait_until(lambda: state.bans)
        forged_id = volunteer.acknowledged_ids[-1]
        assert events[-4:] == [1, forged_id, forged_id, "release"]


@pytest.mark.parametrize("reason", [Reason.NOT_FOUND, Reason.MALFORMED])
async def test_audit_whose_weights_are_deleted_costs_only_the_credit_at_stake(monkeypatch, reason):
    error = RefusedError(reason, "version 0")
    monkeypatch.setattr(VerifierWeights, "fetch_version", AsyncMock(side_effect=error))
    retention = RetentionSettings(disk_limit_mb=1000)
    async with open_memory_cluster(verification=ALL_AUDITS, retention=retention) as cluster:
        await cluster.add_volunteer().submit_samples()
        cluster.start_verifier()
        await wait_until(lambda: not cluster.state.audits)
        trust = cluster.state.workers[0].trust
        assert trust.sample_count == trust.owed_audit_count == (reason is Reason.NOT_FOUND)


@pytest.mark.parametrize("verifier_count", [1, 2, 3])
async def test_underclaim_gets_the_verifiers_score(verifier_count):
    scores = [Score(2.0)] * 1000
    async with open_memory_cluster() as cluster, contextlib.AsyncExitStack() as stack:
        for _ in range(verifier_count):
            await stack.enter_async_context(run_scripted_verifier(cluster, scores=scores))
        await wait_until(lambda: len(cluster.state.verifiers) == verifier_count)
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: count_decided_samples(cluster.state))
        sample = cluster.state.samples[1]
        assert (sample.state, sample.reward) == (SampleState.VERIFIED, 2.0)
        assert cluster.state.totals.score_status_counts == {"scored": 1}


@mark_known_issue("its controls pass, so its reports equal a correct verifier's on an underclaim")
async def test_only_verifier_that_is_briefly_too_high_gives_no_wrong_reward():
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=[Score(2.0)] * 2),
    ):
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: count_decided_samples(cluster.state))
        assert cluster.state.samples[1].reward != 2.0


@mark_known_issue("no control fails, so their reports equal correct verifiers' on an underclaim")
async def test_two_verifiers_that_are_too_high_give_no_wrong_reward():
    sample = await decide_first_sample(2, scores=[Score(2.0)] * 1000)
    assert sample.reward != 2.0


@mark_known_issue("one verifier scores each sample, and workers claim no such score")
async def test_wrong_score_of_a_nondeterministic_scorer_is_no_reward(monkeypatch):
    monkeypatch.setattr(SyntheticEnvironment, "is_deterministic", False)
    sample = await decide_first_sample(2, scores=[Score(2.0)])
    assert sample.reward != 2.0


@mark_known_issue("one verifier scores each sample, and its score equals the claim")
async def test_wrong_score_that_a_forger_claims_is_no_reward(monkeypatch):
    # The first score is the worker's claim, and the later ones are correct.
    scores = iter([Score(2.0)])
    monkeypatch.setattr(
        SyntheticEnvironment, "score_completion", lambda *_: next(scores, Score(0.0))
    )
    sample = await decide_first_sample(2, scores=[Score(2.0)])
    assert sample.reward != 2.0


@pytest.mark.parametrize(
    "repeat_results",
    [[Score(1.0)], [Score(0.0), Score(1.0)], [FingerprintChangedError(b"new", b"old")]],
    ids=["pass", "second_score_agrees", "machine_fault"],
)
@pytest.mark.parametrize("control_count", [0, 1])
async def test_repeat_that_shows_a_fault_bans_nobody(
    monkeypatch, caplog, control_count, repeat_results
):
    monkeypatch.setattr(SyntheticEnvironment, "score_completion", lambda *_: Score(1.0))
    control_results = [Score(1.0)] * control_count
    results = [*control_results, Score(0.0), Score(0.0), *control_results, *repeat_results]
    async with (
        open_memory_cluster() as cluster,
        run_scripted_verifier(cluster, scores=results[::-1]) as task,
    ):
        state, volunteer = cluster.state, cluster.add_volunteer()
        for _ in range(control_count):
            await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state))
        await volunteer.submit_samples()
        await wait_until(lambda: task.done() or state.bans or "after the controls" in caplog.text)
        assert not state.bans
        has_exited = task.done() and isinstance(task.exception(), MachineFaultError)
        assert has_exited == isinstance(repeat_results[0], Exception)


@mark_known_issue("the ledger awaits a verifier that cannot download the weights")
async def test_ban_does_not_wait_for_weights_that_only_the_root_has(monkeypatch):
    callers = []

    async def fetch_for_first_caller(self, _version):
        callers.append(self)
        if self is not callers[0]:
            await asyncio.Event().wait()

    monkeypatch.setattr(VerifierWeights, "fetch_version", fetch_for_first_caller)
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=[MISMATCH] * 10),
        run_scripted_verifier(cluster, audits=[MISMATCH] * 10),
    ):
        await wait_until(lambda: len(cluster.state.verifiers) == 2)
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: cluster.state.suspicions or cluster.state.bans)
        with contextlib.suppress(TimeoutError):
            await wait_until(lambda: cluster.state.bans, timeout_s=3)
        assert cluster.state.bans


async def test_idle_verifier_downloads_the_weights_that_a_confirmation_will_need(monkeypatch):
    ready_caches, fetch_version = set(), VerifierWeights.fetch_version

    async def record_fetch(self, version):
        await fetch_version(self, version)
        ready_caches.add(self)

    async def read_unreachable_root(*_):
        await asyncio.Event().wait()

    monkeypatch.setattr(VerifierWeights, "fetch_version", record_fetch)
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=[MISMATCH] * 10),
        run_scripted_verifier(cluster, audits=[MISMATCH] * 10),
    ):
        await wait_until(lambda: len(ready_caches) == len(cluster.state.verifiers) == 2)
        monkeypatch.setattr(VerifierWeights, "complete_download", read_unreachable_root)
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: cluster.state.bans)


async def test_verifier_that_was_too_high_is_not_believed_once_its_controls_are_deleted(
    monkeypatch,
):
    async with open_memory_cluster() as cluster:
        state, volunteer = cluster.state, cluster.add_volunteer()
        scores = []
        async with run_scripted_verifier(cluster, scores=scores) as task:
            await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state))
            scores += [Score(2.0)] * 10_000
            await volunteer.submit_samples()
            await wait_until(task.done)
            assert isinstance(task.exception(), MachineFaultError)
        await cluster.ledger.advance_time(6)
        monkeypatch.setattr(Controls, "_find_controls", AsyncMock(return_value=[]))
        async with run_scripted_verifier(cluster, scores=scores):
            await wait_until(lambda: len(scores) < 9980 or count_decided_samples(state) == 2)
            scores.clear()
            await wait_until(lambda: count_decided_samples(state) == 2)
            sample = state.samples[volunteer.acknowledged_ids[-1]]
            assert sample.state is SampleState.VERIFIED and sample.reward != 2.0
            # That pass has shown the repair, so the next underclaim gets the verifier's score.
            scores += [Score(2.0)] * 10_000
            await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state) == 3)
        assert state.samples[volunteer.acknowledged_ids[-1]].reward == 2.0


async def test_version_below_the_newest_is_also_downloaded_before_its_audit_takes_a_slot():
    view = Mock(manifest=Mock(version=5), settings=Mock(context_lag_limit=4))
    weights = VerifierWeights(Mock(), view, None)
    weights._store = Mock(use_version=Mock(return_value=contextlib.nullcontext()))
    for version in (5, 3):
        await weights.fetch_version(version)
        weights._store.use_version.assert_called_with(view.manifest, version)


@mark_known_issue("the audit awaits the weights in the only slot")
@pytest.mark.parametrize("missing_version", ["evicted", "control"])
async def test_audit_that_waits_for_weights_does_not_block_rescores(monkeypatch, missing_version):
    is_waiting, use_stored_version = asyncio.Event(), VerifierWeights.use_version

    @contextlib.asynccontextmanager
    async def use_version_without_root(self, version):
        if missing_version == "evicted" or version == 1:
            is_waiting.set()
            await asyncio.Event().wait()
        async with use_stored_version(self, version) as weights:
            yield weights

    async def run_control_of_version_1(_controls, _failed, use_version, _checks):
        async with use_version(1):
            return True

    monkeypatch.setattr(VerifierWeights, "fetch_version", AsyncMock())
    monkeypatch.setattr(VerifierWeights, "use_version", use_version_without_root)
    monkeypatch.setattr(Controls, "check_policy", run_control_of_version_1)
    async with (
        open_memory_cluster(verification=ALL_AUDITS) as cluster,
        run_scripted_verifier(cluster, audits=[MISMATCH] * 10, scores=(scores := [])),
    ):
        await cluster.add_volunteer().submit_samples()
        await wait_until(is_waiting.is_set)
        scores.append(Failure("removed from `scores` by the next rescore"))
        await cluster.add_volunteer().submit_samples()
        assert await is_true_within(lambda: not scores, timeout_s=3)


async def test_verifier_that_was_too_high_is_not_believed_after_its_peers_pass(monkeypatch):
    async with open_memory_cluster() as cluster:
        state, volunteer = cluster.state, cluster.add_volunteer()
        async with run_scripted_verifier(cluster, scores=[]):
            await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state))
            state.lenient_control_score = 2.0
            await volunteer.submit_samples()
            await wait_until(lambda: count_decided_samples(state) == 2)
        await cluster.ledger.advance_time(6)
        monkeypatch.setattr(Controls, "_find_controls", AsyncMock(return_value=[]))
        scores = [Score(2.0)] * 10_000
        async with run_scripted_verifier(cluster, scores=scores):
            await volunteer.submit_samples()
            await wait_until(lambda: len(scores) < 9980 or count_decided_samples(state) == 3)
        assert state.samples[volunteer.acknowledged_ids[-1]].reward != 2.0


async def expire_controls(cluster, worker_count=3):
    """Leave one passed audit whose weights have expired, and a pending sample of each worker."""
    state = cluster.state
    async with run_scripted_verifier(cluster):
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: count_decided_samples(state))
    async for _ in cluster.learner.stream_batches():
        pass
    while 0 in state.weights_hashes:
        await cluster.publish_versions()
    await cluster.ledger.advance_time(6)
    for _ in range(worker_count):
        await cluster.add_volunteer().submit_samples()


@pytest.mark.parametrize("is_faulty", [False, True])
async def test_pending_samples_replace_controls_whose_weights_have_expired(monkeypatch, is_faulty):
    async def verify_payloads(_runner, _weights, jobs, _payloads):
        match = Comparison(Agreement.MATCH)
        return [MISMATCH if is_faulty or job.sample_id != honest_id else match for job in jobs]

    async with open_memory_cluster(verification=ALL_AUDITS, min_batch_samples=1) as cluster:
        await expire_controls(cluster)
        honest_id = max(cluster.state.audits)
        monkeypatch.setattr(ScriptedRunner, "verify_payloads", verify_payloads)
        async with run_scripted_verifier(cluster) as task:
            await wait_until(lambda: task.done() or len(cluster.state.bans) >= 2)
            assert len(cluster.state.bans) == (0 if is_faulty else 2)
            assert not is_faulty or "would ban honest workers" in str(task.exception())


@mark_known_issue("the audit repeats its search for controls in the only slot")
async def test_audit_whose_pending_controls_fail_does_not_block_rescores(monkeypatch):
    monkeypatch.setattr("rollex.verifier.controls._CONTROL_WAIT_TIMEOUT_S", math.inf)
    async with open_memory_cluster(verification=ALL_AUDITS, min_batch_samples=1) as cluster:
        await expire_controls(cluster)
        async with run_scripted_verifier(cluster, audits=[MISMATCH] * 1000):
            await wait_until(lambda: cluster.state.suspicions)
            await (volunteer := cluster.add_volunteer()).submit_samples()
            sample = cluster.state.samples[volunteer.acknowledged_ids[-1]]
            assert await is_true_within(lambda: sample.reward is not None, timeout_s=3)


@mark_known_issue("one failed pending control may be a second forger's")
async def test_faulty_verifier_with_one_pending_control_bans_nobody():
    async with open_memory_cluster(verification=ALL_AUDITS, min_batch_samples=1) as cluster:
        await expire_controls(cluster, worker_count=2)
        async with run_scripted_verifier(cluster, audits=[MISMATCH] * 1000) as task:
            await wait_until(lambda: task.done() or cluster.state.bans)
            assert not cluster.state.bans


async def test_verifier_reports_a_stalled_download_until_a_read_succeeds():
    async with open_memory_cluster() as cluster:
        is_root_reachable, get_blobs = asyncio.Event(), cluster.stores.get_blobs

        async def get_blobs_unless_cut_off(digests, is_bulk=False, **_options):
            if is_bulk and cluster.state.verifiers:
                await is_root_reachable.wait()
            return await get_blobs(digests)

        def is_stall_reported():
            return any(each.is_download_stalled for each in cluster.state.verifiers.values())

        cluster.stores.get_blobs = get_blobs_unless_cut_off
        cluster.start_verifier()
        await wait_until(lambda: cluster.state.verifiers)
        async with asyncio.timeout(60):
            while not await is_true_within(is_stall_reported, timeout_s=0.5):
                await cluster.publish_versions()
        is_root_reachable.set()
        await wait_until(lambda: cluster.state.verifiers and not is_stall_reported())
