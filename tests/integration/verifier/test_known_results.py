"""A lone verifier whose plug-ins have gone wrong exits at each start, and harms no worker."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from rollex.environments.interface import Score
from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure, Job
from rollex.policies.interface import Agreement, Comparison, GenerationRequest
from rollex.policies.synthetic import SyntheticPolicy
from rollex.policies.transformer.decoder import TransformerDecoder
from rollex.policies.transformer.policy import TransformerPolicy
from rollex.policies.transformer.tensors import build_fixed_weights
from rollex.protocol.commands import Outcome
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Payload, decode_payload, encode_payload
from rollex.protocol.run import Problem, SamplingParameters
from rollex.protocol.samples import SampleState
from rollex.protocol.seeds import KEY_BYTES, build_position_seeds
from rollex.protocol.segments import Segment
from rollex.verifier import probes
from rollex.verifier.known_scores import FILE_NAME
from rollex.verifier.service import VerifierOptions, run_verifier
from rollex.verifier.verdicts import MachineFaultError, WrongResultError
from rollex.weights.cache.store import WeightStore
from tests.integration.verifier.test_votes import ALL_AUDITS, wait_for_verified
from tests.support.volunteers import cancel_task, create_inline_runner, open_memory_cluster
from tests.support.waiting import wait_until
from tests.unit.verifier.test_verdicts import SAMPLE

AUDIT_FAULTS = {
    "strict": Comparison(Agreement.MISMATCH),
    "lenient": Comparison(Agreement.MATCH),
    "doubting": Comparison(Agreement.DOUBTFUL),
    "failing": Failure("planted"),
    "failing on long samples": Failure("out of memory"),
}
SCORE_FAULTS = {"low score": Score(-1.0), "high score": Score(2.0)}


class FaultyRunner(InlineRunner):
    """Its fingerprint and its scoring cases pass, whichever fault `faults` has."""

    def __init__(self, *arguments, faults):
        super().__init__(*arguments)
        self._faults = faults

    async def verify_payloads(self, weights, jobs, payloads):
        if weights.version == 1 and "diverged version" in self._faults:
            return [AUDIT_FAULTS[fault] for fault in self._faults & AUDIT_FAULTS.keys()] * len(jobs)
        if "diverged version" in self._faults:
            return await super().verify_payloads(weights, jobs, payloads)
        is_short = len(decode_payload(payloads[0]).generation.token_ids) <= probes.SHORT_TOKEN_COUNT
        for fault in self._faults & AUDIT_FAULTS.keys():
            if not (is_short and "long" in fault):
                return [AUDIT_FAULTS[fault]] * len(jobs)
        return await super().verify_payloads(weights, jobs, payloads)

    async def score_payloads(self, jobs, payloads):
        for fault in self._faults & SCORE_FAULTS.keys():
            return [SCORE_FAULTS[fault]] * len(jobs)
        if "no scorer" in self._faults:
            return [Failure("the judge is down")] * len(jobs)
        return await super().score_payloads(jobs, payloads)

    async def score_cases(self, jobs, completions):
        if "no scorer" in self._faults:
            return [Failure("the judge is down")] * len(jobs)
        return await super().score_cases(jobs, completions)


def start_host(cluster, faults, directory=None, **options):
    create_runner = partial(create_inline_runner, runner_type=FaultyRunner, faults=faults)
    verifier = run_verifier(
        VerifierOptions(directory, **options), cluster.ledger, cluster.stores, create_runner
    )
    return asyncio.create_task(verifier)


async def wait_for_exit(task):
    with pytest.raises(MachineFaultError) as raised:
        await asyncio.wait_for(task, 60)
    return raised.value


async def check_repair(cluster, volunteer, directory=None):
    task = start_host(cluster, set(), directory)
    await wait_for_verified(cluster, len(volunteer.acknowledged_ids))
    await cancel_task(task)
    assert not (cluster.state.bans or cluster.state.verification.undecided_checks)
    assert {cluster.state.samples[key].reward for key in volunteer.acknowledged_ids} <= {0, 1}


@pytest.mark.parametrize("fault", [*AUDIT_FAULTS, *SCORE_FAULTS])
async def test_host_that_goes_wrong_exits_also_after_each_restart(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(probes, "_ALTERED_TIME_SHARE", float("inf"))
    monkeypatch.setattr(probes, "SHORT_TOKEN_COUNT", 4)
    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        task, volunteer = start_host(cluster, faults := set(), tmp_path), cluster.add_volunteer()
        await volunteer.submit_samples(4)
        await wait_for_verified(cluster, 4)
        faults.add(fault)
        await volunteer.submit_samples()
        await wait_for_exit(task)
        await cluster.ledger.advance_time(6)
        for _ in range(6):
            error = await wait_for_exit(start_host(cluster, faults, tmp_path))
            assert isinstance(error, WrongResultError)
        assert cluster.state.state_counts[SampleState.VERIFIED] == 4
        await check_repair(cluster, volunteer, tmp_path)


@pytest.mark.parametrize("fault", ["failing", "doubting", "strict"])
@pytest.mark.parametrize("is_newest", [False, True])
async def test_version_on_which_the_policy_fails_ends_no_verifier(fault, is_newest):
    # With a higher `max_lag`, the worker may get a lease on version 0 before it has version 1.
    async with open_memory_cluster(verification=ALL_AUDITS, max_lag=1) as cluster:
        await cluster.publish_versions(1)
        await cluster.add_volunteer().submit_samples()
        await cluster.publish_versions(not is_newest)
        task, counts = start_host(cluster, {"diverged version", fault}), cluster.state.state_counts
        await wait_until(lambda: task.done() or counts[SampleState.REJECTED])
        assert not (task.done() or cluster.state.bans)
        await cancel_task(task)


async def test_host_that_cannot_load_weights_exits_without_a_vote(monkeypatch):
    def fail_to_load(*_):
        raise CorruptDataError("planted")

    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await (volunteer := cluster.add_volunteer()).submit_samples()
        with monkeypatch.context() as patch:
            patch.setattr(WeightStore, "use_version", fail_to_load)
            assert "cannot load version 0" in str(await wait_for_exit(start_host(cluster, set())))
        await check_repair(cluster, volunteer)


async def test_scorer_that_is_down_from_the_start_rejects_no_sample():
    async with open_memory_cluster() as cluster:
        await (volunteer := cluster.add_volunteer()).submit_samples()
        task = start_host(cluster, faults := {"no scorer"}, tests_scoring_cases=False)
        counts = cluster.state.totals.score_status_counts
        await wait_until(lambda: counts.get("error", 0) > 3 or task.done())
        faults.clear()
        await asyncio.gather(cancel_task(task), return_exceptions=True)
        await cluster.ledger.advance_time(6)
        await check_repair(cluster, volunteer)


async def test_damaged_file_of_known_scores_is_replaced(tmp_path):
    (tmp_path / FILE_NAME).write_bytes(damaged := b"\xc1")
    async with open_memory_cluster() as cluster:
        await (volunteer := cluster.add_volunteer()).submit_samples()
        await check_repair(cluster, volunteer, tmp_path)
    assert (tmp_path / FILE_NAME).read_bytes() != damaged


@pytest.mark.parametrize("keeps_position_seeds", [False, True])
async def test_policy_that_audits_without_the_position_seeds_fails_its_test(keeps_position_seeds):
    def adapt_request(request):
        rebuilt = GenerationRequest(request.prompt, request.seed, request.sampling)
        return request if keeps_position_seeds else rebuilt

    class SubclassDecoder(TransformerDecoder):
        def add_sequence(self, sequence_id, request):
            super().add_sequence(sequence_id, adapt_request(request))

    class SubclassPolicy(TransformerPolicy):
        def create_decoder(self):
            return SubclassDecoder(self._get_network)

        def verify_tokens(self, weights, requests, generations):
            return super().verify_tokens(weights, [*map(adapt_request, requests)], generations)

    sampling, weights = SamplingParameters(), build_fixed_weights()
    runner = InlineRunner(SubclassPolicy(), None, sampling)
    failure_count = 0
    # A short sample can have the same tokens under other seeds.
    for _ in range(20):
        subject = probes.PolicyTest(runner, [Problem("12+34=", None)], sampling)
        try:
            await subject.check_honest_sample(weights, replace(SAMPLE, problem_index=0))
        except probes.ProbeError as error:
            failure_count += "position_seeds" in str(error)
    assert bool(failure_count) != keeps_position_seeds


@pytest.mark.parametrize(
    ("has_segments", "is_faulty", "expected"),
    [(False, True, Outcome.PASS), (True, True, Outcome.ERROR), (True, False, Outcome.FAIL)],
)
async def test_regenerated_sample_exposes_audits_that_fail_on_long_samples(
    has_segments, is_faulty, expected
):
    class LengthFaultPolicy(SyntheticPolicy):
        def verify_tokens(self, weights, requests, generations):
            if is_faulty and len(generations[0].token_ids) > probes.SHORT_TOKEN_COUNT:
                return [AUDIT_FAULTS["strict"]]
            return super().verify_tokens(weights, requests, generations)

    sampling, weights = SamplingParameters(2000), Weights(0, bytes(32), b"")
    policy, problem = LengthFaultPolicy(median_tokens=500), Problem("problem 0", None)
    sample = replace(SAMPLE, problem_index=0, sampling=None, noise_key=bytes(KEY_BYTES))
    seeds = build_position_seeds(sample.seed, sample.noise_key)
    runner = InlineRunner(policy, None, sampling)
    job = Job(1, 0, problem, sample.seed, sampling, position_seeds=seeds)
    generation = decode_payload(await runner.generate_probe(weights, job)).generation
    count = len(generation.token_ids)
    assert count > 100
    if has_segments:
        token_ids, segments = generation.token_ids.copy(), (Segment(0, 50), Segment(1, count - 50))
        token_ids[50:] ^= 1
        generation = replace(generation, token_ids=token_ids, segments=segments)
    subject = probes.PolicyTest(runner, [problem], sampling)
    payload = encode_payload(Payload(generation, None))
    assert await subject.regenerate_sample(weights, sample, payload) is expected


async def test_no_slot_votes_while_the_first_test_of_an_altered_sample_runs():
    has_other_call_ended = asyncio.Event()

    class LenientRunner(InlineRunner):
        """Its first test of an altered sample ends after whatever the other slot does first."""

        altered_count, generated_payloads = 0, ()

        async def generate_probe(self, weights, job):
            payload = await super().generate_probe(weights, job)
            self.generated_payloads += (decode_payload(payload).generation.token_ids.tobytes(),)
            return payload

        async def verify_payloads(self, weights, jobs, payloads):
            token_bytes = decode_payload(payloads[0]).generation.token_ids.tobytes()
            if jobs[0].sample_id != probes.PROBE_SAMPLE_ID:
                audited_ids.append(jobs[0].sample_id)
                has_other_call_ended.set()
            elif token_bytes not in self.generated_payloads:
                self.altered_count += 1
                if self.altered_count == 1:
                    await has_other_call_ended.wait()
            return [AUDIT_FAULTS["lenient"]] * len(jobs)

    async with open_memory_cluster(verification=ALL_AUDITS) as cluster:
        await cluster.add_volunteer().submit_samples(2)
        audited_ids, options = [], {"slot_count": 2, "batch_size": 1}
        create_runner = partial(create_inline_runner, runner_type=LenientRunner, **options)
        verifier = run_verifier(VerifierOptions(), cluster.ledger, cluster.stores, create_runner)
        assert "altered" in str(await wait_for_exit(asyncio.create_task(verifier)))
        assert not audited_ids
