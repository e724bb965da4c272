"""What a problem stores, and the sources that the sandbox runs."""

import ast
import builtins
import contextlib
import re

import msgspec

from rollex.environments.python_problems.contract import (
    find_unsupported_use,
)
from rollex.environments.python_problems.names import (
    list_unbound_globals,
)
from rollex.environments.python_problems.prelude import build_prelude
from rollex.environments.python_problems.syntax import PARSE_ERRORS, list_names, parse_module

_RUNNER_CALL = '\n__import__("pytest").run_tests(globals(), {!r})\n'
_MAIN_GUARD = re.compile(r"""^if __name__ *== *["']__main__["']""", re.MULTILINE)
_FUTURE_IMPORT = re.compile(r"^from __future__ import [\w, ]+\n", re.MULTILINE)


class Reference(msgspec.Struct, omit_defaults=True):
    # The source that a completion continues.
    prefix: str
    tests: str
    # What the tests take from the program.
    names: list[str]
    # What the program takes from the tests' setup.
    header: str = ""
    # Whether the row's own solution has passed `tests`.
    has_solution: bool = False
    # Whether the program may use the names of LeetCode's prelude without importing them.
    has_prelude: bool = False
    # Whether a runner calls the `test` functions and classes of `tests`.
    has_test_runner: bool = False

    def build_program(self, code: str) -> str:
        return build_module(self.header + self.prefix + code, has_prelude=self.has_prelude)

    def build_tests(self) -> str:
        """0.5.0 ran no `__main__` block, and stored rows whose block would fail every program."""
        if self.has_test_runner:
            return _postpone_annotations(self.tests + _RUNNER_CALL.format(self.names))
        if (
            not self.has_solution
            and "__main__" in self.tests
            and find_unsupported_use(
                parse_module(self.tests), parse_module(self.prefix), self.names
            )
        ):
            return _postpone_annotations(_MAIN_GUARD.sub("if False", self.tests))
        return _postpone_annotations(self.tests)


class CaseReference(msgspec.Struct, omit_defaults=True):
    """Inputs and expected outputs, which are compared outside the sandbox."""

    inputs: list[str]
    outputs: list[str]
    # Without it, the cases are standard input and output. With it, they are JSON, and the
    # outputs have sorted keys.
    function_name: str = ""
    # Whether the problem allows `YES` and `NO` in any case.
    ignores_case: bool = False
    # What the problem's statement allows.
    absolute_error: float = 0.0
    relative_error: float = 0.0


def decode_reference(value: dict[str, object]) -> Reference | CaseReference:
    if "inputs" in value:
        return msgspec.convert(value, CaseReference)
    return msgspec.convert(value, Reference)


def build_module(source: str, *, has_prelude: bool) -> str:
    prelude = build_prelude(source) if has_prelude else ""
    return _postpone_annotations(hoist_future_imports(prelude + source))


def hoist_future_imports(source: str) -> str:
    """They must come first, which they do not once two sources are joined."""
    return "".join(_FUTURE_IMPORT.findall(source)) + _FUTURE_IMPORT.sub("", source)


def _postpone_annotations(source: str) -> str:
    """Starter code has `List[int]` or `TreeNode` without a definition, which Python 3.14 allows.

    Other source keeps its annotations, since it may read them.
    """
    with contextlib.suppress(*PARSE_ERRORS):
        nodes = ast.walk(parse_module(source))
        fields = [getattr(node, key, None) for node in nodes for key in ("annotation", "returns")]
        names = list_names([*filter(None, fields)]) - vars(builtins).keys()
        if names and not names.isdisjoint(list_unbound_globals(source)):
            return f"from __future__ import annotations\n{source}"
    return source
