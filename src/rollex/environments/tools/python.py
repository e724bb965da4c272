"""The `python` tool: runs the program with which a turn ends, and returns what it printed."""

import contextlib
import json
import re
import time
from collections.abc import Sequence
from functools import cache
from importlib.resources import files

import msgspec

from rollex.environments.sandbox import (
    LoadedProgram,
    ProgramResult,
    ProgramStatus,
    Sandbox,
    SandboxLimits,
)

# By format: the delimiters of a call, and those of its output.
_DELIMITERS = {
    "inline": ("<code>", "</code>", "\n<interpreter>", "</interpreter>\n"),
    "chat": ("<tool_call>", "</tool_call>", "", ""),
}
_INSTRUCTIONS = {
    "inline": "You can run Python: write it between {0} and {1}, and its output will follow.",
    "chat": 'You can run Python: reply with {0}{{"name": "python", "arguments": {{"code": '
    '"print(1 + 1)"}}}}{1}, and you will get its output.',
}
_MALFORMED_CALL_OUTPUT = 'Error: expected {"name": "python", "arguments": {"code": "..."}}'
_FENCED_CODE = re.compile(r"\s*```(?:python3?|py)?\n(.*?)```\s*", re.DOTALL)
# In a `repr`, such as `<function f at 0x7f00>` or `<code object f at 0x7f00, file ...>`.
_ADDRESS = re.compile(r"(?<= at 0x)(?:[0-9a-f]{6,16}(?=[>;]|, file )|7[0-9a-f]{11}\b)")
_EARLIER_ADDRESS = re.compile(r"(?<= at 0x)[0-9a-f]{6,16}")
# A rescore replays all calls of an episode, and is killed after 60 s.
_MAX_EPISODE_TIME_S = 40
_MAX_STDOUT_BYTES, _EARLIER_STDOUT_BYTES = 2**22, 2**16
_MAX_OUTPUT_CHARACTERS = 2**14
# `LoadedProgram` limits the time of all its runs.
_MAX_SANDBOX_AGE_S = 10.0


class PythonTool:
    """Each call is a new process, so no variable outlives it. A timeout ends the episode."""

    runs_code = True

    def __init__(
        self,
        format: str = "inline",
        delimiters: Sequence[str] | None = None,
        max_calls: int = 8,
        max_output_characters: int = 1000,
        timeout_s: float = 5.0,
        memory_mb: int = 1024,
    ) -> None:
        if format not in _DELIMITERS:
            raise ValueError(f"format is {format!r}; expected one of {', '.join(_DELIMITERS)}")
        self._call_start, self._call_end, self._output_start, self._output_end = msgspec.convert(
            delimiters or _DELIMITERS[format], tuple[str, str, str, str]
        )
        if not (self._call_start and self._call_end):
            raise ValueError(f"delimiters is {delimiters}; expected the first two to be non-empty")
        limits = {"timeout_s": timeout_s, "memory_mb": memory_mb}
        self._limits = msgspec.convert(limits, SandboxLimits)
        if not 0 < max_calls * timeout_s <= _MAX_EPISODE_TIME_S:
            raise ValueError(
                f"max_calls is {max_calls} and timeout_s is {timeout_s}; "
                f"expected a positive product of at most {_MAX_EPISODE_TIME_S}"
            )
        if not 0 < msgspec.convert(max_output_characters, int) <= _MAX_OUTPUT_CHARACTERS:
            raise ValueError(
                f"max_output_characters is {max_output_characters}; "
                f"expected 1 to {_MAX_OUTPUT_CHARACTERS}"
            )
        self._max_calls, self._max_output_characters = max_calls, max_output_characters
        self._is_chat = format == "chat"
        # In a chat, the model ends its message itself.
        self.stop = () if self._is_chat else (self._call_end,)
        self.role = "tool" if self._is_chat else ""
        self.instruction = _INSTRUCTIONS[format].format(self._call_start, self._call_end)

    def check_machine(self) -> None:
        _get_interpreter(self._limits)

    def answer_turn(self, prompt: str, turns: Sequence[str]) -> str | None:
        return self._run_call(turns, is_earlier=False)

    def answer_as_earlier_release(self, prompt: str, turns: Sequence[str]) -> str | None:
        return self._run_call(turns, is_earlier=True)

    def may_answer_on_faster_host(self, prompt: str, turns: Sequence[str]) -> bool:
        return self._find_call(turns) is not None

    def _find_call(self, turns: Sequence[str]) -> str | None:
        before_end, end, _ = turns[-1].rpartition(self._call_end)
        _, start, call = before_end.rpartition(self._call_start)
        return call if start and end and len(turns) <= self._max_calls else None

    def _run_call(self, turns: Sequence[str], *, is_earlier: bool) -> str | None:
        if (call := self._find_call(turns)) is None:
            return None
        if (source := _parse_json_call(call) if self._is_chat else call) is None:
            return _MALFORMED_CALL_OUTPUT
        if fenced := _FENCED_CODE.fullmatch(source):
            source = fenced[1]
        result = _get_interpreter(self._limits).run_source(source.strip(), is_earlier=is_earlier)
        if result.exit_code is None:
            return None
        error = "Error: too much output" if result.status is ProgramStatus.OUTPUT_LIMIT else ""
        address = _EARLIER_ADDRESS if is_earlier else _ADDRESS
        output = address.sub("0", result.stdout + (error or result.error)).rstrip()
        if len(output) > (limit := self._max_output_characters):
            # The end has the result or the error.
            output = f"{output[: limit // 2]}...{output[limit // 2 - limit :]}"
        return self._output_start + output + self._output_end


class _Interpreter:
    """Consecutive calls share a sandbox, in which a fork is much faster than a new sandbox."""

    def __init__(self, limits: SandboxLimits) -> None:
        self._sandbox = Sandbox(limits)
        self._driver_source = files(__package__).joinpath("driver.py").read_text("utf-8")
        self._exit_stack = contextlib.ExitStack()
        self._program: LoadedProgram | None = None
        self._loaded_at = 0.0

    def run_source(self, source: str, *, is_earlier: bool) -> ProgramResult:
        program, self._program = self._program, None
        if program is None or time.monotonic() - self._loaded_at > _MAX_SANDBOX_AGE_S:
            self._exit_stack.close()
            self._loaded_at = time.monotonic()
            program = self._sandbox.load_program(self._driver_source)
            self._exit_stack.enter_context(program)
        max_bytes = _EARLIER_STDOUT_BYTES if is_earlier else _MAX_STDOUT_BYTES
        result = program.run_input(f"{is_earlier:d}{source}", max_bytes)
        if result.exit_code is not None:
            self._program = program
        return result


_get_interpreter = cache(_Interpreter)


def _parse_json_call(call: str) -> str | None:
    """Return the program of a call in the Hermes format, or None if it is malformed."""
    with contextlib.suppress(ValueError, RecursionError):
        match json.loads(call, strict=False):
            case {"name": "python", "arguments": {"code": str(source)}}:
                return source
    return None
