"""A `Runner` that calls its plug-ins directly on the event loop."""

from collections.abc import Sequence

from rollex.environments.interface import Environment, Score
from rollex.execution.engine import Engine
from rollex.execution.interface import Failure, Job
from rollex.policies.interface import Comparison, Policy
from rollex.protocol.manifests import Weights
from rollex.protocol.run import SamplingParameters


class InlineRunner:
    """For plug-ins that take microseconds and cannot hang: a call has no timeout."""

    def __init__(
        self,
        policy: Policy,
        environment: Environment,
        sampling: SamplingParameters,
        *,
        slot_count: int = 1,
        batch_size: int | None = None,
    ) -> None:
        self._engine = Engine(policy, environment, sampling)
        self.slot_count = slot_count
        self.batch_size = batch_size or policy.batch_size
        self.is_scoring_deterministic = environment.is_deterministic

    async def compute_fingerprint(self) -> bytes:
        return self._engine.policy.compute_fingerprint()

    async def generate_payloads(
        self, weights: Weights, jobs: Sequence[Job]
    ) -> Sequence[bytes | Failure]:
        generations = self._engine.generate_tokens(weights, jobs)
        return [
            result if isinstance(result, Failure) else self._engine.build_payload(job, result)
            for job, result in zip(jobs, generations, strict=True)
        ]

    async def score_payloads(
        self, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Score | Failure]:
        return [self._engine.score_payload(*pair) for pair in zip(jobs, payloads, strict=True)]

    async def verify_payloads(
        self, weights: Weights, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Comparison | Failure]:
        return self._engine.verify_payloads(weights, jobs, payloads)

    async def close(self) -> None:
        """There is nothing to release."""
