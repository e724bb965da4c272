"""The frames that a runner and its children exchange over pipes.

Both ends run the same installation, so the format needs no version. A frame is a length and one
MessagePack value. The first request is `Setup`; every other one gets one reply per job.
"""

from typing import Generic, TypeVar

from msgspec import Struct, msgpack

from rollex.execution.interface import Failure, Job, TokenLimit
from rollex.policies.interface import EngineOptions
from rollex.protocol.run import PluginSpec, SamplingParameters
from rollex.weights.cache.memory import BufferHandle

T = TypeVar("T")


class Setup(Struct):
    policy: PluginSpec
    environment: PluginSpec | None
    sampling: SamplingParameters
    # That of the runner's first children. A later child that computes another one exits.
    fingerprint: bytes | None = None
    # If set, a policy that has an `outage` and another fingerprint is unavailable.
    run_fingerprint: bytes | None = None
    # None for a child that only scores.
    engine: EngineOptions | None = None


class Capabilities(Struct):
    """The reply to `Setup`."""

    batch_size: int
    runs_code: bool
    is_stepwise: bool
    can_switch_versions: bool
    fingerprint: bytes
    # Empty unless the policy is a `ThreadedPolicy` that has started its engine.
    device_name: str
    # Why `fingerprint` is not `Setup.run_fingerprint`, if the policy's `explain_fingerprint` knows.
    fingerprint_explanation: str = ""


class WeightsReference(Struct):
    version: int
    weights_hash: bytes
    buffer: BufferHandle
    # The fields of each `AppliedDelta`.
    deltas: list[tuple[frozenset[bytes], BufferHandle]] = []


class Request(Struct, tag=True):
    pass


class ComputeFingerprint(Request):
    """Gives one reply, of bytes."""


class GetRunsCode(Request):
    """Gives one reply: `runs_code` of the environment that `Job.encoded_environment` names."""

    encoded_environment: bytes


class DecodeSteps(Request):
    """Gives one reply: the result of `Engine.decode_steps`, whose payloads have no scores."""

    weights: WeightsReference
    kept_ids: list[int]
    added: list[Job]
    limits: dict[int, TokenLimit]


class ReportScores(Request):
    """Gives the payloads again, with scores."""

    jobs: list[Job]
    payloads: list[bytes]


class CheckTools(Request):
    """Gives one reply: whether any of `tools` runs code. A failure says why one cannot be used."""

    tools: tuple[PluginSpec, ...]
    may_run_code: bool


class ContinueEpisode(Request):
    """Gives one reply: the result of `Engine.continue_episode`."""

    job: Job
    payload: bytes
    may_run_code: bool


class ScorePayloads(Request):
    jobs: list[Job]
    payloads: list[bytes]


class ScoreCases(Request):
    jobs: list[Job]
    completions: list[str]


class GenerateProbe(Request):
    """Gives one reply: the result of `generate_probe`."""

    weights: WeightsReference
    job: Job


class VerifyPayloads(Request):
    weights: WeightsReference
    jobs: list[Job]
    payloads: list[bytes]


class CheckSegment(Request):
    """Gives one comparison. `sample` starts a replay; without it, the last one continues."""

    weights: WeightsReference
    token_count: int
    sample: tuple[Job, bytes] | None


AnyRequest = (
    ComputeFingerprint
    | GetRunsCode
    | DecodeSteps
    | ReportScores
    | CheckTools
    | ContinueEpisode
    | ScorePayloads
    | ScoreCases
    | GenerateProbe
    | VerifyPayloads
    | CheckSegment
)


class Reply(Struct, Generic[T], array_like=True):
    """Exactly one field is set."""

    value: T | None
    failure: Failure | None


bytes_decoder = msgpack.Decoder(Reply[bytes])
bool_decoder = msgpack.Decoder(Reply[bool])
