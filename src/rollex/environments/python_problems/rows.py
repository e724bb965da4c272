"""Reads the rows in MBPP or HumanEval form, and binds the names of any tests that are source."""

import ast
import builtins
import contextlib
import re
import sys

import msgspec

from rollex.environments.problem_files import (
    Row,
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
from rollex.environments.python_problems.syntax import (
    Definition,
    list_free_names,
    list_statements,
    parse_module,
)
from rollex.protocol.run import Problem

# Version 1 is that of 0.5.0 and earlier, and 2 that of 0.6.0.
RULES_VERSION = 3
_NUMPY_IMPORTS = {"numpy": "numpy", "np": "numpy as np"}


def parse_script_row(row: Row, rules_version: int = RULES_VERSION) -> Problem:
    """Return the problem that the release with `rules_version` stores for `row`."""
    is_mbpp = find_field(row, "test_list", "entry_point")[0] == "test_list"
    prompt, reference = (
        _parse_mbpp_row(row, rules_version) if is_mbpp else parse_human_eval_row(row)
    )
    reference.has_solution = rules_version >= 3 and bool(get_solution(row))
    return Problem(prompt, msgspec.to_builtins(reference))


def parse_human_eval_row(row: Row) -> tuple[str, Reference]:
    prompt, name = get_text(row, "prompt").rstrip() + "\n", get_text(row, "entry_point").strip()
    if name not in list_definitions(parse_source("prompt", prompt)):
        raise ValueError(f"prompt does not define the entry_point {name!r}")
    test = get_text(row, "test")
    if "check" not in list_definitions(parse_source("test", test)):
        raise ValueError("test does not define check(candidate)")
    # Tests may call the prompt's helper functions, and must get them unmodified.
    tests = f"_candidate = {name}\n{prompt}\n{name} = _candidate\n{test}\ncheck({name})\n"
    return prompt, Reference(prompt, hoist_future_imports(tests), [name])


def _parse_mbpp_row(row: Row, rules_version: int) -> tuple[str, Reference]:
    assertions = _get_sources(row, "test_list")
    if not assertions:
        raise ValueError("test_list is empty")
    setup = _get_sources(row, "test_imports") + _get_sources(row, "test_setup_code")
    checks = [*assertions, *_get_sources(row, "challenge_test_list")]
    reference = bind_tests(setup, checks, str(row.get("code")), rules_version)
    # The task's text does not name the function, so the prompt shows one test.
    prompt = (
        f"{get_text(row, 'text', 'prompt').strip()}\nYour code should pass this test:\n"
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
