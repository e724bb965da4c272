"""Runners: the asynchronous boundary between a role and its policy and environment."""

import logging
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager
from typing import Protocol

from msgspec import Struct

from rollex.environments.interface import Score
from rollex.execution.progress import DecodeProgress
from rollex.policies.interface import Comparison
from rollex.protocol.errors import HardwareFaultError
from rollex.protocol.manifests import Weights
from rollex.protocol.run import Problem, SamplingParameters
from rollex.protocol.seeds import PositionSeeds
from rollex.protocol.segments import Segment, Segments

MAX_FAILURE_DETAIL_LENGTH = 500

# Takes a version, whose weights stay unchanged until the block ends.
UseVersion = Callable[[int], AbstractAsyncContextManager[Weights]]

logger = logging.getLogger(__name__)


class Job(Struct, frozen=True):
    """The inputs of one sample, apart from the weights."""

    sample_id: int
    task_id: int
    problem: Problem
    seed: int
    # These replace the sampling parameters and the environment that the runner was started with.
    sampling: SamplingParameters | None = None
    encoded_environment: bytes = b""
    # None for a sample of 0.6.0 or earlier, whose every position used `seed`.
    position_seeds: PositionSeeds | None = None
    # Only for generation: the version of each token. A token also needs its seed.
    reservations: Segments = ()
    # Only for scoring: the reported score has already banned its worker.
    is_evidence: bool = False
    # Only for scoring: this machine generated the payload, so its tools are not replayed.
    is_trusted: bool = False


class Failure(Struct, frozen=True, tag=True):
    """A job raised an exception, crashed its process or timed out."""

    detail: str
    # No weights could yield the payload, so a retry is pointless.
    is_impossible: bool = False
    # No job can have caused it.
    is_machine_fault: bool = False
    # Nothing has failed, but the weights of some of the job's reserved tokens are gone.
    lacks_weights: bool = False
    # A machine with more memory may succeed.
    exceeds_memory: bool = False
    has_timed_out: bool = False
    # The timeout was shorter than the plug-in is promised, or a tool's may have caused it.
    is_provisional: bool = False


class ScorePendingError(Exception):
    """A job has exceeded its provisional timeout, and waits for the full one. Repeat it later."""


class Output(Struct, frozen=True, tag=True, gc=False):
    """A generated payload, and the version of its first token."""

    version: int
    payload: bytes


class TokenLimit(Struct, frozen=True, array_like=True, gc=False):
    """The arguments of `Decoder.limit_sequence`."""

    token_count: int
    position_seeds: PositionSeeds | None
    # The observation with which a suspended episode resumes.
    observation_ids: list[int] | None = None


class DecodedSteps(Struct):
    """By sample ID: the jobs that have ended, and the token counts of all jobs of the call.

    The `Output` of an episode ends only a turn. The episode stays in the engine, suspended.
    """

    results: dict[int, Output | Failure]
    token_counts: dict[int, int]
    # The results of the methods of a `BoundedDecoder`.
    waiting_ids: list[int] = []
    capacity: int | None = None


class BaseRunner(Protocol):
    """Runs up to `slot_count` calls at once, each of up to `batch_size` jobs.

    Results are in the order of the jobs, whose sample IDs are unique. A failing job fails no other.
    Cancelling a call frees its slot. Payloads are in the format of `encode_payload`.
    """

    batch_size: int
    # Whether the policy is a `StepwisePolicy`, whose weights may be updated in place.
    is_stepwise: bool

    @property
    def slot_count(self) -> int: ...

    async def compute_fingerprint(self) -> bytes: ...

    async def close(self) -> None: ...


class GenerationRunner(BaseRunner, Protocol):
    """A worker's runner. Unless it `is_stepwise`, a job must reserve all tokens on one version."""

    progress: DecodeProgress
    can_run_tools: bool

    def load_weights(self, weights: Weights) -> None:
        """Add a version. A job waits until the version of its next token is loaded."""

    async def unload_weights(self, min_version: int) -> None:
        """Drop lower versions once the tokens that are reserved on them are generated.

        If it `is_stepwise`, they may be overwritten when this returns.
        """

    def update_job(self, job: Job) -> None:
        """Give a job of `generate_payloads`, if it is still running, more reservations or seeds."""

    async def generate_payloads(self, jobs: Sequence[Job]) -> Sequence[Output | Failure]:
        """Return scored payloads. `progress.on_generated` may free the slot before that."""


class Runner(BaseRunner, Protocol):
    """A verifier's runner."""

    async def score_payloads(
        self, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Score | Failure]:
        """The repeat of a job whose failure was provisional may raise `ScorePendingError`."""

    async def score_cases(
        self, jobs: Sequence[Job], completions: Sequence[str]
    ) -> Sequence[Score | Failure]:
        """Score texts that no policy generated, for a self-test."""

    async def generate_probe(self, weights: Weights, job: Job) -> bytes | Failure:
        """Generate a payload as a worker does, for a self-test. `job.sampling` must be set."""

    async def verify_payloads(
        self, weights: Weights, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Comparison | Failure]: ...

    async def replay_payload(
        self, use_version: UseVersion, job: Job, payload: bytes, segments: Sequence[Segment]
    ) -> Comparison | Failure:
        """Re-execute the first tokens of `payload`, as `segments` divide them among versions."""


def build_weights_failure(version: int) -> Failure:
    return Failure(f"the weights of version {version} are unloaded", lacks_weights=True)


def build_failure(error: Exception) -> Failure:
    logger.debug("a job failed", exc_info=error)
    detail = f"{type(error).__name__}: {error}"[:MAX_FAILURE_DETAIL_LENGTH]
    return Failure(
        detail,
        is_machine_fault=isinstance(error, HardwareFaultError),
        exceeds_memory=isinstance(error, MemoryError),
    )
