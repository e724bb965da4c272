"""The `Environment` plug-in interface, loaded from the `rollex.environments` entry-point group."""

from collections.abc import Sequence
from enum import StrEnum
from typing import Protocol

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


class Environment(Protocol):
    """Problems and their scorer. The constructor takes the options of the run's `PluginSpec`.

    Only the learner's machine calls `load_problems`; workers and verifiers download the result.
    """

    # Whether every machine gives a completion the same score. Only then is an overclaim fraud.
    is_deterministic: bool
    # Whether scoring executes generated code. A volunteer is told before any runs.
    runs_code: bool

    def load_problems(self) -> Sequence[Problem]:
        """Return the training problems."""

    def score_completion(self, problem: Problem, completion: str) -> Score:
        """Score untrusted text. An exception is a scorer error: neither a pass nor a ban."""
