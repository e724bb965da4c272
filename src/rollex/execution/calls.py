"""The frames that a `ProcessRunner` and its children exchange over pipes.

Both ends run the same installation, so the format needs no version. A frame is a length and one
MessagePack value. The first request is `Setup`; every other one gets one reply per job.
"""

from typing import Generic, TypeVar

from msgspec import Struct

from rollex.execution.interface import Failure, Job
from rollex.protocol.run import PluginSpec, SamplingParameters

T = TypeVar("T")


class Setup(Struct):
    policy: PluginSpec
    environment: PluginSpec | None
    sampling: SamplingParameters


class Capabilities(Struct):
    """The reply to `Setup`."""

    batch_size: int
    is_scoring_deterministic: bool
    runs_code: bool


class WeightsReference(Struct):
    """Weights at `path`, or else in `buffer`, or else in a buffer that was sent before.

    The child keeps only the buffers of `cached_hashes`.
    """

    version: int
    weights_hash: bytes
    path: str | None
    buffer: bytes | None
    cached_hashes: list[bytes]


class Request(Struct, tag=True):
    pass


class ComputeFingerprint(Request):
    """Gives one reply, of bytes."""


class GenerateTokens(Request):
    """Gives payloads without scores."""

    weights: WeightsReference
    jobs: list[Job]


class ClaimScores(Request):
    """Gives the payloads again, with scores."""

    jobs: list[Job]
    payloads: list[bytes]


class ScorePayloads(Request):
    jobs: list[Job]
    payloads: list[bytes]


class VerifyPayloads(Request):
    weights: WeightsReference
    jobs: list[Job]
    payloads: list[bytes]


AnyRequest = ComputeFingerprint | GenerateTokens | ClaimScores | ScorePayloads | VerifyPayloads


class Reply(Struct, Generic[T], array_like=True):
    """Exactly one field is set."""

    value: T | None
    failure: Failure | None
