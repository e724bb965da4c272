"""Generates a sample inside a verifier, whose audit then has a known result."""

from rollex.execution.engine import Engine
from rollex.execution.interface import Failure, Job, TokenLimit
from rollex.policies.interface import Policy
from rollex.protocol.manifests import Weights
from rollex.protocol.seeds import ALL_POSITIONS


def generate_probe(policy: Policy, weights: Weights, job: Job) -> bytes | Failure:
    """Return an unscored payload, from the calls that a worker makes. `job` has no tool.

    The engine is temporary, so that no decoder keeps the weights or a cache.
    """
    assert job.sampling is not None
    engine, sample_id = Engine(policy, None, job.sampling), job.sample_id
    limits = {sample_id: TokenLimit(ALL_POSITIONS, job.position_seeds)}
    steps = engine.decode_steps(weights, [], [job], limits)
    while not isinstance(steps, Failure) and sample_id not in steps.results:
        if steps.waiting_ids:
            return Failure("the decoder has no memory for one sequence", exceeds_memory=True)
        steps = engine.decode_steps(weights, [sample_id], [], {})
    result = steps if isinstance(steps, Failure) else steps.results[sample_id]
    return result if isinstance(result, Failure) else result.payload
