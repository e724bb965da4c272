"""Reads the rows in MBPP or HumanEval form, and binds the names of any tests that are source."""

import ast
import builtins
import contextlib
import re
import sys
from collections.abc import Sequence

import msgspec

from rollex.environments.extra_fields import join_data_fields
from rollex.environments.problem_files import (
    Row,
    UnsolvableRowError,
    find_field,
    get_text,
    normalize_line_breaks,
)
from rollex.environments.python_problems.names import (
    CLASS_SETTER_NAME,
    find_solution_imports,
    list_unbound_globals,
    share_setup,
)
from rollex.environments.python_problems.reference import Reference, hoist_future_imports
from rollex.environments.python_problems.row_tests import RowTests, list_test_fields
from rollex.environments.python_problems.syntax import (
    Definition,
    list_free_names,
    list_names,
    list_statements,
    parse_module,
)
from rollex.protocol.run import Problem

# Version 1 is that of 0.5.0 and earlier, 2 that of 0.6.0, and 3 that of 0.7.0.
RULES_VERSION = 4
# The parts of a problem's statement that some data sets store separately.
DETAIL_FIELDS = (
    *(
        f"{side}_{part}"
        for part in ("format", "spec", "description")
        for side in ("input", "output")
    ),
    *("input_specification", "output_specification", "examples", "note", "notes"),
)
_NUMPY_IMPORTS = {"numpy": "numpy", "np": "numpy as np"}


def parse_script_row(row: Row, rules_version: int = RULES_VERSION) -> Problem:
    """Return the problem that the release with `rules_version` stores for `row`."""
    is_mbpp = find_field(row, "test_list", "entry_point")[0] == "test_list"
    other_tests = _read_other_tests(row, is_mbpp=is_mbpp) if rules_version >= 4 else []
    if is_mbpp:
        prompt, reference = _parse_mbpp_row(row, other_tests, rules_version)
    else:
        prompt, reference = parse_human_eval_row(row, other_tests)
    reference.has_solution = rules_version >= 3 and bool(get_solution(row))
    return Problem(prompt, msgspec.to_builtins(reference))


def _add_check_call(field_name: str, source: str, entry_point: object) -> str:
    """Call the function `check` if `source` only defines it."""
    module = parse_source(field_name, source := normalize_line_breaks(source))
    is_uncalled = "check" in list_definitions(module) - list_names([module])
    return f"{source}\ncheck({entry_point})" if is_uncalled and entry_point else source


def _read_other_tests(row: Row, *, is_mbpp: bool) -> list[str]:
    """Return the tests beside those of the row's form, such as the `test` of MBPP+."""
    sources: list[str] = []
    for name in list_test_fields(row, includes_other_fields=True):
        if is_mbpp or name != "test":
            if (tests := RowTests(row, [name])).cases:
                raise UnsolvableRowError(
                    f"{name} has inputs and outputs, and the row's other tests are source; "
                    "expected one kind"
                )
            sources += (
                _add_check_call(name, each, row.get("entry_point")) for each in tests.sources
            )
    return sources


def parse_human_eval_row(row: Row, other_tests: Sequence[str] = ()) -> tuple[str, Reference]:
    prompt, name = get_text(row, "prompt").rstrip() + "\n", get_text(row, "entry_point").strip()
    if name not in list_definitions(parse_source("prompt", prompt)):
        raise ValueError(f"prompt does not define the entry_point {name!r}")
    test = get_text(row, "test")
    if "check" not in list_definitions(parse_source("test", test)):
        raise ValueError("test does not define check(candidate)")
    # Tests may call the prompt's helper functions, and must get them unmodified.
    tests = f"_candidate = {name}\n{prompt}\n{name} = _candidate\n{test}\ncheck({name})\n"
    tests += "".join(f"candidate = {name}\n{source}\n" for source in other_tests)
    return prompt, Reference(prompt, hoist_future_imports(tests), [name])


def _parse_mbpp_row(row: Row, other_tests: list[str], rules_version: int) -> tuple[str, Reference]:
    assertions = _get_sources(row, "test_list")
    if not assertions:
        raise ValueError("test_list is empty")
    setup = _get_sources(row, "test_imports") + _get_sources(row, "test_setup_code")
    checks = [*assertions, *_get_sources(row, "challenge_test_list"), *other_tests]
    reference = bind_tests(setup, checks, str(row.get("code")), rules_version)
    text = get_text(row, "text", "prompt").strip()
    if rules_version >= 4:
        text = join_data_fields(row, text, DETAIL_FIELDS, can_extend=True)
    # The task's text does not name the function, so the prompt shows one test.
    prompt = (
        f"{text}\nYour code should pass this test:\n"
        f"{assertions[0]}\nAnswer with one Python code block."
    )
    return prompt, reference


def bind_tests(
    setup: list[str], checks: list[str], code: str, rules_version: int = RULES_VERSION
) -> Reference:
    """Decide which names the tests take from the program. `code` is the row's solution."""
    tests, header = "\n".join([*setup, *checks]), ""
    free_names = list_free_names(parse_source("the tests", tests))
    if rules_version >= 2:
        # `ast` accepts some source that does not compile, such as a `return` outside a function.
        with contextlib.suppress(SyntaxError):
            header, sharing = share_setup(parse_module("\n".join(setup)))
            tests = "\n".join(filter(None, [*setup, sharing, *checks]))
            free_names = list_unbound_globals(tests)
    # Only the reference solution shows that a name such as `sum` is meant to be the program's.
    defined = set(re.findall(r"^(?:def|class) +(\w+)", code, re.MULTILINE))
    aliases = _NUMPY_IMPORTS if rules_version >= 3 else {}
    modules = sorted((free_names - defined) & {*sys.stdlib_module_names, *aliases})
    names = sorted(free_names - (set(dir(builtins)) - defined) - set(modules))
    if not set(names) - {CLASS_SETTER_NAME}:
        raise ValueError("the tests use nothing that the program defines")
    imports = [f"import {aliases.get(module, module)}" for module in modules]
    if rules_version >= 2:
        solution = list_statements(normalize_line_breaks(code))
        imported = find_solution_imports(ast.Module([each for each, _ in solution], []), names)
        # A solution may consist of an import.
        if set(names) - {CLASS_SETTER_NAME, *imported}:
            names = [name for name in names if name not in imported]
            imports += imported.values()
    return Reference("", "\n".join([*imports, tests]), names, header)


def _get_sources(row: Row, name: str) -> list[str]:
    value = row.get(name) or []
    sources = value if isinstance(value, list) else [value]
    if not all(isinstance(source, str) for source in sources):
        raise ValueError(f"{name} is {value!r:.60}; expected Python source or a list of it")
    return [normalize_line_breaks(source).strip() for source in sources if source.strip()]


def parse_source(label: str, source: str) -> ast.Module:
    try:
        return parse_module(source)
    except SyntaxError as error:
        raise ValueError(f"syntax error in {label}: {error}") from error


def list_definitions(module: ast.Module) -> set[str]:
    return {node.name for node in module.body if isinstance(node, Definition)}


def get_solution(row: Row) -> str:
    solution = row.get("canonical_solution") or row.get("code")
    return normalize_line_breaks(solution) if isinstance(solution, str) and solution.strip() else ""
