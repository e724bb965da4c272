"""Only a reproducible overclaim or a clear mismatch is a failure."""

import numpy as np
import pytest

from rollex.environments.interface import Score, ScoreStatus
from rollex.execution.interface import Failure
from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.commands import Outcome
from rollex.protocol.payloads import FinishReason, Generation, Payload, encode_payload
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample
from rollex.verifier.verdicts import reexecute_samples, rescore_samples

SAMPLE = Sample(1, 0, 0, 5, 0, 0, 0, 0)
PROBLEMS = [Problem("prompt")]


class ScriptedRunner:
    def __init__(self, results, is_scoring_deterministic=True):
        self.results = iter(results)
        self.is_scoring_deterministic = is_scoring_deterministic

    async def score_payloads(self, jobs, payloads):
        return [next(self.results)]

    async def verify_payloads(self, weights, jobs, payloads):
        return [next(self.results)]


def create_payload(score):
    generation = Generation(np.ones(1, np.uint32), np.zeros(1, np.float32), FinishReason.STOP)
    return encode_payload(Payload(generation, score))


@pytest.mark.parametrize(
    ("claimed", "runner", "outcome", "reward"),
    [
        (1.0, ScriptedRunner([Score(1.0)]), Outcome.PASS, 1.0),
        (0.0, ScriptedRunner([Score(1.0)]), Outcome.PASS, 1.0),
        (None, ScriptedRunner([Score(0.5)]), Outcome.PASS, 0.5),
        (1.0, ScriptedRunner([Score(0.0), Score(0.0)]), Outcome.FAIL, 0.0),
        (1.0, ScriptedRunner([Score(0.0), Score(1.0)]), Outcome.PASS, 0.0),
        (1.0, ScriptedRunner([Score(0.0)], is_scoring_deterministic=False), Outcome.PASS, 0.0),
        (1.0, ScriptedRunner([Score(0.0, ScoreStatus.TIMEOUT)]), Outcome.PASS, 0.0),
        (1.0, ScriptedRunner([Failure("crashed")]), Outcome.ERROR, 0.0),
        (1.0, ScriptedRunner([Score(float("nan"))]), Outcome.ERROR, 0.0),
    ],
    ids=[
        "true claim",
        "underclaim",
        "no claim",
        "overclaim",
        "overclaim that does not reproduce",
        "overclaim under a nondeterministic scorer",
        "timeout",
        "scorer error",
        "NaN score",
    ],
)
async def test_rescore(claimed, runner, outcome, reward):
    [verdict] = await rescore_samples(runner, PROBLEMS, [SAMPLE], [create_payload(claimed)])
    assert (verdict.outcome, verdict.reward) == (outcome, reward)
    assert (verdict.evidence == SAMPLE) == (outcome is Outcome.FAIL)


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
    [verdict] = await reexecute_samples(runner, None, PROBLEMS, [SAMPLE], [create_payload(1.0)])
    assert (verdict.is_audit, verdict.outcome) == (True, outcome)
