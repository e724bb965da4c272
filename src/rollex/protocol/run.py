"""What a run trains: its plug-ins, sampling parameters and problems."""

from collections.abc import Sequence
from functools import cache
from importlib.metadata import version
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct, field

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_TOKENS_PER_SAMPLE
from rollex.protocol.manifests import StoredFile

PROBLEMS_FORMAT = 1
MIX_ENVIRONMENT_NAME = "mix"
# The name that the problems of a run without sets get once a set is added.
INITIAL_SET_NAME = "initial"

MaxTokens = Annotated[int, Meta(ge=1, le=MAX_TOKENS_PER_SAMPLE)]
Temperature = Annotated[float, Meta(gt=0, le=100)]
TopP = Annotated[float, Meta(gt=0, le=1)]
_StopString = Annotated[str, Meta(min_length=1, max_length=32)]
StopStrings = Annotated[tuple[_StopString, ...], Meta(max_length=8)]
Weight = Annotated[float, Meta(ge=0, le=1000)]


class PluginSpec(Struct, frozen=True, forbid_unknown_fields=True):
    """An entry-point name and the keyword arguments of its constructor."""

    name: str
    options: dict[str, Any] = field(default_factory=dict)

    def add_policy_file(self, content: bytes) -> "PluginSpec":
        """Return the spec with which a role loads a policy that has stored `content`."""
        return PluginSpec(self.name, self.options | {"policy_file": content})

    def omit_revision(self) -> "PluginSpec":
        """A policy's `revision` only locates its files, which the run's fingerprint identifies."""
        return PluginSpec(self.name, {k: v for k, v in self.options.items() if k != "revision"})


class SamplingParameters(Struct, frozen=True, forbid_unknown_fields=True):
    max_tokens: MaxTokens = 23
    temperature: Temperature = 1.0
    # Only for a policy that lists them in its `sampling_options`.
    top_p: TopP = 1.0
    stop: StopStrings = ()


class Problem(Struct, frozen=True, array_like=True):
    """A prompt and the JSON-like data that scores a completion of it.

    `reference` is None on a worker when it is private or stored separately. With a `tool`, which
    is public, each sample of the problem is an episode.
    """

    prompt: str
    reference: Any = None
    tool: PluginSpec | None = None


# The first release that scores every completion as this one does.
SCORING_RELEASE = "0.7.0"


class ScoringCase(Struct, frozen=True, array_like=True):
    """`problem_index` counts from the first problem of the file that the case was stored with."""

    problem_index: int
    completion: str
    score: float


class ScoringCases(Struct, frozen=True):
    """Scores from the learner's machine. They bind only verifiers of the same `SCORING_RELEASE`."""

    release: str = ""
    cases: tuple[ScoringCase, ...] = ()


class AddedProblems(Struct, frozen=True):
    """A set that was added during the run. Workers get only its `prompts`, and score nothing."""

    environment: PluginSpec
    problems: StoredFile
    prompts: StoredFile
    scoring_cases: ScoringCases = ScoringCases()
    # The references that `problems` has only the locations of.
    references: StoredFile | None = None
    # With `references`: by `path` option, the SHA-256 of the files that were loaded.
    source_digests: dict[str, str] = {}


class ProblemSet(Struct, frozen=True):
    """Consecutive problems of a run. `weight` is the one that the set was created with."""

    name: str
    problem_count: int
    weight: Weight
    # Its samples are verified and counted, and never trained on.
    is_held_out: bool = False
    added: AddedProblems | None = None
    # Whether any of its problems has a tool.
    needs_tools: bool = False


@cache
def get_release() -> str:
    return version("rollex")


def check_token_count(token_count: int, max_tokens: int) -> None:
    if token_count > max_tokens:
        raise RefusedError(Reason.OVERSIZED, f"{token_count} tokens exceed max_tokens {max_tokens}")


def encode_problems(problems: Sequence[Problem]) -> bytes:
    # A run's `problems_hash` covers these bytes, which had no `tool` in earlier releases.
    rows = [each if each.tool else (each.prompt, each.reference) for each in problems]
    return msgspec.msgpack.encode((PROBLEMS_FORMAT, rows), order="deterministic")


def decode_problems(data: bytes) -> list[Problem]:
    format_version, problems = decode_message(_problems_decoder, data)
    if format_version != PROBLEMS_FORMAT:
        raise RefusedError(
            Reason.UNSUPPORTED_FORMAT,
            f"problem set format is {format_version}, not {PROBLEMS_FORMAT}",
        )
    return problems


_problems_decoder = msgspec.msgpack.Decoder(tuple[int, list[Problem]])
