"""Only a reproducible overclaim or a clear mismatch is a failure."""

from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from rollex.environments import bind_scorer
from rollex.environments.arithmetic import ArithmeticEnvironment
from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.math_problems.environment import RULES_VERSION, MathEnvironment
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure, Job
from rollex.policies.interface import Agreement, Comparison
from rollex.policies.transformer import TransformerPolicy
from rollex.policies.transformer.vocabulary import END_TOKEN, VOCABULARY_SIZE
from rollex.protocol.commands import Certainty, Outcome
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import (
    FinishReason,
    Generation,
    Payload,
    decode_payload,
    encode_payload,
)
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.samples import Sample
from rollex.verifier.verdicts import reexecute_samples, rescore_samples
from tests.support.plugins import ScriptedPolicy, create_job

SAMPLE = Sample(1, 0, 0, 5, 0, 0, 0, 0)
PROBLEMS = [Problem("prompt")]


class ScriptedRunner:
    def __init__(self, results):
        self.results = iter(results)

    async def score_payloads(self, jobs, payloads):
        return [next(self.results)]

    async def verify_payloads(self, weights, jobs, payloads):
        return [next(self.results)]


def create_payload(score):
    generation = Generation(np.ones(1, np.uint32), np.zeros(1, np.float32), FinishReason.STOP)
    return encode_payload(Payload(generation, score))


REPRODUCIBLE, VARIABLE, SUBJECTIVE = Certainty
RESCORES = {
    "true claim": (1.0, Score(1.0), Outcome.PASS, 1.0, REPRODUCIBLE),
    "underclaim": (0.0, Score(1.0), Outcome.PASS, 1.0, REPRODUCIBLE),
    "no claim": (None, Score(0.5), Outcome.PASS, 0.5, REPRODUCIBLE),
    "overclaim": (1.0, Score(0.5), Outcome.FAIL, 0.5, REPRODUCIBLE),
    "timeout": (1.0, Score(0.0, ScoreStatus.TIMEOUT), Outcome.PASS, 0.0, VARIABLE),
    "other release": (1.0, Score(0.0, is_reproducible=False), Outcome.PASS, 0.0, VARIABLE),
    "judge": (1.0, Score(0.0, has_true_value=False), Outcome.PASS, 0.0, SUBJECTIVE),
    "scorer error": (1.0, Failure("crashed"), Outcome.ERROR, 0.0, REPRODUCIBLE),
    "NaN score": (1.0, Score(float("nan")), Outcome.ERROR, 0.0, REPRODUCIBLE),
}


@pytest.mark.parametrize("name", RESCORES)
@pytest.mark.parametrize("is_deterministic", [True, False])
async def test_rescore(name, is_deterministic):
    claimed, score, outcome, reward, certainty = RESCORES[name]
    environment = SimpleNamespace(
        is_deterministic=is_deterministic,
        has_true_score=True,
        score_completion=lambda problem, completion: score,
    )
    result = bind_scorer(environment)(PROBLEMS[0], "", str) if isinstance(score, Score) else score
    runner = ScriptedRunner([result])
    [verdict] = await rescore_samples(runner, PROBLEMS, [SAMPLE], [create_payload(claimed)])
    if not is_deterministic and outcome is not Outcome.ERROR:
        outcome, certainty = Outcome.PASS, max(certainty, VARIABLE)
    assert (verdict.outcome, verdict.reward, verdict.certainty) == (outcome, reward, certainty)
    assert (verdict.evidence == SAMPLE) == (outcome is Outcome.FAIL)


@pytest.mark.parametrize(
    ("is_deterministic", "certainty"), [(True, REPRODUCIBLE), (False, SUBJECTIVE)]
)
async def test_changed_reward_can_outvote_a_host_and_bans_no_worker(
    monkeypatch, is_deterministic, certainty
):
    monkeypatch.setattr(SyntheticEnvironment, "is_deterministic", is_deterministic)
    spec = PluginSpec("synthetic", {"problem_count": 1 + is_deterministic})
    sample = replace(SAMPLE, encoded_environment=msgpack.encode(spec))
    runner = InlineRunner(ScriptedPolicy(["1"]), ArithmeticEnvironment(), SamplingParameters())
    [verdict] = await rescore_samples(runner, PROBLEMS, [sample], [create_payload(1.0)])
    assert (verdict.outcome, verdict.reward, verdict.certainty) == (Outcome.PASS, 0, certainty)


async def test_claim_of_a_worker_whose_scorer_timed_out_never_fails(monkeypatch):
    worker = InlineRunner(ScriptedPolicy(["1"]), ArithmeticEnvironment(), SamplingParameters())
    monkeypatch.setattr(worker._engine, "_scorer", lambda *_: Score(0.0, ScoreStatus.TIMEOUT))
    generation = decode_payload(create_payload(None)).generation
    payload = worker._engine.build_payload(Job(0, 0, Problem("", "1"), 0), generation)
    assert decode_payload(payload).score == 0
    [verdict] = await rescore_samples(ScriptedRunner([Score(-1.0)]), PROBLEMS, [SAMPLE], [payload])
    assert (verdict.outcome, verdict.reward) == (Outcome.PASS, -1)


@pytest.mark.parametrize(
    ("result", "outcome"),
    [
        (Comparison(Agreement.MATCH), Outcome.PASS),
        (Comparison(Agreement.DOUBTFUL), Outcome.DOUBTFUL),
        (Comparison(Agreement.MISMATCH), Outcome.FAIL),
        (Failure("timed out"), Outcome.ERROR),
    ],
)
async def test_reexecution(result, outcome):
    runner = ScriptedRunner([result])
    [verdict] = await reexecute_samples(
        runner, nullcontext, PROBLEMS, [SAMPLE], [create_payload(1.0)]
    )
    assert (verdict.is_audit, verdict.outcome) == (True, outcome)


async def rescore_tokens(runner, problem, token_ids, finish_reason, score=None, log_probability=-1):
    values = np.full(len(token_ids), log_probability, np.float32)
    generation = Generation(np.array(list(token_ids), np.uint32), values, finish_reason)
    payload = encode_payload(Payload(generation, score))
    [verdict] = await rescore_samples(runner, [problem], [SAMPLE], [payload])
    return verdict


@pytest.mark.parametrize(
    ("token_ids", "finish_reason", "log_probability", "outcome"),
    [
        ([1, END_TOKEN], "stop", -1, Outcome.PASS),
        ([1, 1, 1], "length", 0, Outcome.PASS),
        ([VOCABULARY_SIZE, END_TOKEN], "stop", -1, Outcome.DOUBTFUL),
        ([END_TOKEN, 1, END_TOKEN], "stop", -1, Outcome.DOUBTFUL),
        ([1, 1], "length", -1, Outcome.DOUBTFUL),
        ([1, 1, 1], "stop", -1, Outcome.DOUBTFUL),
        ([1, END_TOKEN], "stop", 50, Outcome.DOUBTFUL),
    ],
)
async def test_an_impossible_sample_never_passes(
    token_ids, finish_reason, log_probability, outcome
):
    runner = InlineRunner(TransformerPolicy(), ArithmeticEnvironment(), SamplingParameters(3))
    problem = Problem("1234+5678=", "06912")
    verdict = await rescore_tokens(runner, problem, token_ids, finish_reason, None, log_probability)
    assert verdict.outcome is outcome


def create_math_runner():
    return InlineRunner(ScriptedPolicy(["#### 7"]), MathEnvironment("unused"), SamplingParameters())


@pytest.mark.parametrize(("finish_reason", "reward"), [("stop", 1.0), ("length", 0.0)])
async def test_a_truncated_completion_has_no_final_answer(finish_reason, reward):
    problem = Problem("?", {"rules_version": RULES_VERSION, "answer": "7"})
    verdict = await rescore_tokens(create_math_runner(), problem, rb"\boxed{7}? But", finish_reason)
    assert (verdict.outcome, verdict.reward) == (Outcome.PASS, reward)


@pytest.mark.parametrize(
    ("rules_version", "claimed", "outcome"),
    [(RULES_VERSION, 1.0, Outcome.FAIL), (4, None, Outcome.PASS), (99, None, Outcome.PASS)],
)
async def test_only_the_rules_of_the_problem_claim_and_convict(rules_version, claimed, outcome):
    runner = create_math_runner()
    problem = Problem("?", {"rules_version": rules_version, "answer": "7"})
    runner.load_weights(Weights(0, bytes(32), b""))
    [output] = await runner.generate_payloads([create_job(0, problem)])
    decoded = decode_payload(output.payload)
    assert (decoded.score, decoded.is_score_reproducible) == (1.0, claimed is not None)
    verdict = await rescore_tokens(runner, problem, b"#### 7 million", "stop", score=1.0)
    assert (verdict.outcome, verdict.reward) == (outcome, 0.0)
