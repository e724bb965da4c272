"""The `Tool` plug-in interface, loaded from the `rollex.tools` entry-point group."""

from collections.abc import Sequence
from functools import lru_cache
from typing import Protocol, runtime_checkable

from msgspec import msgpack

from rollex.plugins import check_option_types, load_plugin
from rollex.protocol.run import PluginSpec


class Tool(Protocol):
    """Answers the model between its turns, on a worker and again in every rescore.

    The constructor takes the options of `Problem.tool`, which are public. It must be fast and must
    work on every machine.
    """

    # Whether `answer_turn` executes generated code. `--no-run-code` then forbids calling it.
    runs_code: bool
    # Strings that end a turn, in addition to the model's stop tokens and `sampling.stop`.
    stop: Sequence[str]
    # The role with which the chat template renders an answer. If empty, it is inserted as text.
    role: str

    def answer_turn(self, prompt: str, turns: Sequence[str]) -> str | None:
        """Return the observation that follows `turns[-1]`, or None to end the episode.

        `turns` are the model's untrusted texts so far. The result must depend only on the
        arguments and the options. Raise an exception only for a fault of this machine.
        """


@runtime_checkable
class MachineCheckingTool(Protocol):
    def check_machine(self) -> None:
        """Raise `RollexError` if `answer_turn` cannot work here, as without a sandbox."""


@runtime_checkable
class ChangedTool(Protocol):
    def answer_as_earlier_release(self, prompt: str, turns: Sequence[str]) -> str | None:
        """Return the answer that a worker of the previous release gets. A rescore accepts it."""


@runtime_checkable
class TimedTool(Protocol):
    def may_answer_on_faster_host(self, prompt: str, turns: Sequence[str]) -> bool:
        """Whether a timeout can explain why `answer_turn` has returned None on this host only."""


def load_tool(spec: PluginSpec) -> Tool:
    """Return the tool that `spec` names, or raise `PluginError`. Episodes share the instance."""
    return _load_encoded_tool(msgpack.encode(spec))


def check_tool_options(spec: PluginSpec) -> None:
    """Raise `PluginError` if an option of a new `spec` has another type than its parameter."""
    _check_encoded_options(msgpack.encode(spec))


@lru_cache(maxsize=256)
def _check_encoded_options(encoded_spec: bytes) -> None:
    check_option_types("rollex.tools", msgpack.decode(encoded_spec, type=PluginSpec))


@lru_cache(maxsize=256)
def _load_encoded_tool(encoded_spec: bytes) -> Tool:
    tool: Tool = load_plugin("rollex.tools", msgpack.decode(encoded_spec, type=PluginSpec))
    return tool
