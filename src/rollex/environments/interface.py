"""The `Environment` plug-in interface, loaded from the `rollex.environments` entry-point group."""

from collections.abc import Iterable, Iterator, Sequence
from enum import StrEnum
from typing import Protocol, runtime_checkable

from msgspec import Struct

from rollex.protocol.run import Problem


class ScoreStatus(StrEnum):
    SCORED = "scored"
    # The completion contains no answer.
    UNPARSED = "unparsed"
    # The completion exceeded a time limit. Another machine may disagree, so it never convicts.
    TIMEOUT = "timeout"


class Score(Struct, frozen=True):
    value: float
    status: ScoreStatus = ScoreStatus.SCORED
    # False if another release may disagree. No reported score then convicts.
    is_reproducible: bool = True
    # False if correct machines often disagree, as with a judge model. One vote then decides.
    has_true_value: bool = True
    # The unweighted terms of `value` by name, for reports. Verifiers do not vote on them.
    components: dict[str, float] = {}

    @property
    def is_exact(self) -> bool:
        """Whether every correct machine computes `value`, given a deterministic environment."""
        return self.is_reproducible and self.status is not ScoreStatus.TIMEOUT


class Environment(Protocol):
    """Problems and their scorer. The constructor takes the options of the run's `PluginSpec`.

    Only the learner's machine calls `load_problems`; workers and verifiers download the result.

    One that is not deterministic may set `has_true_score = True` if its scores rarely vary. Two
    verifier hosts must then agree to overrule a worker. Otherwise the first one's score counts.
    """

    # Whether every machine gives a completion the same score. Only then is an inflated score fraud.
    is_deterministic: bool
    # Whether scoring executes generated code. A volunteer is told before any runs.
    runs_code: bool

    def load_problems(self) -> Sequence[Problem]:
        """Return the training problems."""

    def score_completion(self, problem: Problem, completion: str) -> Score:
        """Score untrusted text. An exception is a scorer error: neither a pass nor a ban.

        With a parameter `final_text`, it also gets the part of `completion` after the model's
        reasoning. That is empty if the token limit truncated the completion.
        """


@runtime_checkable
class StreamingEnvironment(Protocol):
    """For an environment whose references may not fit in memory together."""

    def iterate_problems(self) -> Iterator[Problem]:
        """Yield what `load_problems` returns. Nothing is stored unless this reaches its end."""


@runtime_checkable
class ResumableEnvironment(Protocol):
    """For an environment whose `load_problems` depends on the release or on the machine."""

    def reload_problems(self, stored: Sequence[Problem]) -> Iterable[Problem]:
        """Replace `load_problems` once the run exists. Any result but `stored` is refused."""


@runtime_checkable
class SolvingEnvironment(Protocol):
    """For an environment that can solve its problems. Verifiers test their scorers with that."""

    def write_solution(self, problem: Problem) -> str:
        """Return a completion with the full score, or an empty one if none is known."""


@runtime_checkable
class VersionedEnvironment(Protocol):
    """For an environment that keeps the problems that a release with other rules stored."""

    def has_other_rules(self, problem: Problem) -> bool:
        """Whether a release with other rules than this one stored `problem`."""

    def get_unchecked_options(self, stored: Sequence[Problem]) -> dict[str, object]:
        """Return the options that shape problems and that `reload_problems(stored)` ignores."""
