"""A `Runner` and `GenerationRunner` that calls its plug-ins directly on the event loop."""

from collections.abc import Sequence
from itertools import groupby

from rollex.environments.interface import Environment, Score
from rollex.execution.engine import Engine
from rollex.execution.interface import Failure, Job, Output, UseVersion, build_weights_failure
from rollex.execution.probes import generate_probe
from rollex.execution.progress import DecodeProgress
from rollex.execution.replay import replay_segments
from rollex.policies.interface import Comparison, Policy
from rollex.protocol.manifests import Weights
from rollex.protocol.run import SamplingParameters
from rollex.protocol.segments import Segment


class InlineRunner:
    """For plug-ins that take microseconds and cannot hang: a call has no timeout."""

    is_stepwise = False
    can_run_tools = True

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
        self.progress = DecodeProgress()
        self._weights: dict[int, Weights] = {}

    async def compute_fingerprint(self) -> bytes:
        return self._engine.policy.compute_fingerprint()

    def load_weights(self, weights: Weights) -> None:
        self._weights[weights.version] = weights

    async def unload_weights(self, min_version: int) -> None:
        self._weights = {key: each for key, each in self._weights.items() if key >= min_version}

    def update_job(self, job: Job) -> None:
        """Its jobs have reserved all their tokens."""

    async def generate_payloads(self, jobs: Sequence[Job]) -> Sequence[Output | Failure]:
        return self._generate_on_versions(self._weights, jobs)

    def _generate_on_versions(
        self, versions: dict[int, Weights], jobs: Sequence[Job]
    ) -> list[Output | Failure]:
        results: list[Output | Failure] = []
        for version, run in groupby(jobs, lambda job: job.reservations[0].version):
            if version in versions:
                results += self._generate_outputs(versions[version], list(run))
            else:
                results += [build_weights_failure(version) for _ in run]
        return results

    def _generate_outputs(self, weights: Weights, jobs: Sequence[Job]) -> list[Output | Failure]:
        generations = self._engine.generate_tokens(weights, jobs)
        payloads = [
            result if isinstance(result, Failure) else self._engine.build_payload(job, result)
            for job, result in zip(jobs, generations, strict=True)
        ]
        version = weights.version
        return [
            payload if isinstance(payload, Failure) else Output(version, payload)
            for payload in payloads
        ]

    async def score_payloads(
        self, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Score | Failure]:
        return [self._engine.score_payload(*pair) for pair in zip(jobs, payloads, strict=True)]

    async def score_cases(
        self, jobs: Sequence[Job], completions: Sequence[str]
    ) -> Sequence[Score | Failure]:
        return list(map(self._engine.score_case, jobs, completions))

    async def generate_probe(self, weights: Weights, job: Job) -> bytes | Failure:
        return generate_probe(self._engine.policy, weights, job)

    async def verify_payloads(
        self, weights: Weights, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Comparison | Failure]:
        return self._engine.verify_payloads(weights, jobs, payloads)

    async def replay_payload(
        self, use_version: UseVersion, job: Job, payload: bytes, segments: Sequence[Segment]
    ) -> Comparison | Failure:
        check = self._engine.start_replay(job, payload)

        async def check_segment(weights: Weights, segment: Segment) -> Comparison | Failure:
            return check(weights, segment.token_count)

        return await replay_segments(use_version, segments, check_segment)

    async def close(self) -> None:
        """There is nothing to release."""
