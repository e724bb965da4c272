"""Python problems with tests, from files in MBPP or HumanEval form."""

import ast
import builtins
import contextlib
import functools
import inspect
import keyword
import re
import sys
import textwrap
from collections.abc import Sequence

import msgspec

from rollex.environments import python_call_probe
from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.problem_files import (
    Row,
    find_field,
    get_text,
    normalize_line_breaks,
    read_problems,
)
from rollex.environments.python_call_counts import estimate_round_trips
from rollex.environments.python_excerpts import list_excerpted_names
from rollex.environments.python_syntax import parse_module
from rollex.environments.python_test_limits import (
    find_uncalled_test,
    find_unsupported_use,
    find_unverified_use,
)
from rollex.environments.python_test_names import (
    CLASS_SETTER_NAME,
    find_solution_imports,
    list_unbound_globals,
    share_setup,
)
from rollex.environments.sandbox import MAX_ROUND_TRIP_COUNT, Sandbox, SandboxError, SandboxLimits
from rollex.protocol.reasoning import strip_reasoning
from rollex.protocol.run import Problem, encode_problems

# An opening fence is indented, or follows text and names a language. The closing one is optional.
# A fence with another indentation does not close the block inside a triple-quoted string.
_CODE_BLOCK = re.compile(
    r"""(?: ^(?P<indent>[\ \t]*)```[^\n`]* | ```\w+\ * ) \n
    (?P<code> (?:
        (?P<quotes>"{3}|'{3}) (?: (?!\n(?(indent)(?P=indent))```) . )*? (?P=quotes)
        | \#[^\n]* | "[^"\n]*" | '[^'\n]*' | .
    )*? ) (?: ^[\ \t]*``` | \Z )""",
    re.DOTALL | re.MULTILINE | re.VERBOSE,
)
_TILDE_BLOCK = re.compile(r"^~~~(\w*\n)(.*?)^~~~$", re.DOTALL | re.MULTILINE)
_LEADING_FENCE = re.compile(r"^[ \t]*```|```\w+ *$", re.MULTILINE)
# A closing fence on the last line of code.
_TRAILING_FENCE = re.compile(r"(?<=[^\s`])``` *$", re.MULTILINE)
_FUNCTION_BODY = re.compile(r"\n* (?:.*\n)*?[^#\n]*\breturn\b")
# A completion keeps the stop string that ended it.
_STOP_KEYWORD = re.compile(
    rf"(?<=\n)(?:{'|'.join(keyword.kwlist)}|async def|if __name__|@|print\() *\Z"
)
_MAIN_GUARD = re.compile(r"""^if __name__ *== *["']__main__["']""", re.MULTILINE)
_FUTURE_IMPORT = re.compile(r"^from __future__ import [\w, ]+\n", re.MULTILINE)
# A stub's attributes, items and results are new stubs. With length 0 it is false. With length 2
# it is true, and yields a true and a false item.
# The limit on their count ends a loop such as `while node: node = node.next`.
_STUB_PROGRAM = """
def _create_stubs(names):
    remaining = [None] * 1000
    def create_stub(*arguments, **keywords):
        if not remaining:
            raise SystemExit
        remaining.pop()
        return Stub()
    class Stub:
        __call__ = __getattr__ = __getitem__ = create_stub
        __len__ = lambda self: {length}
        __iter__ = lambda self: (item for item in [create_stub(), None][:{length}])
    return {{name: Stub() for name in names}}
globals().update(_create_stubs({names!r}))
"""
_Definition = ast.FunctionDef | ast.ClassDef


class _Reference(msgspec.Struct, omit_defaults=True):
    # The source that a completion continues.
    prefix: str
    tests: str
    # What the tests take from the program.
    names: list[str]
    # What the program takes from the tests' setup.
    header: str = ""

    def build_program(self, code: str) -> str:
        return _hoist_future_imports(self.header + self.prefix + code)

    def build_tests(self) -> str:
        """0.5.0 ran no `__main__` block, and stored rows whose block would fail every program."""
        if "__main__" in self.tests and find_unsupported_use(
            parse_module(self.tests), parse_module(self.prefix), self.names
        ):
            return _MAIN_GUARD.sub("if False", self.tests)
        return self.tests


class PythonEnvironment:
    """A completion scores 1 if it passes all tests. Without a sandbox, the constructor raises."""

    # A program can use the clock or random numbers, so an honest worker's score may not repeat.
    is_deterministic = False
    has_true_score = True
    runs_code = True

    def __init__(
        self, path: str, sha256: str | None = None, timeout_s: float = 10.0, memory_mb: int = 512
    ) -> None:
        self._path, self._sha256 = path, sha256
        limits = {"timeout_s": timeout_s, "memory_mb": memory_mb}
        self._sandbox = Sandbox(msgspec.convert(limits, SandboxLimits))
        self._can_execute = functools.cache(self._can_import)

    def load_problems(self) -> list[Problem]:
        return read_problems(self._path, self._sha256, _parse_row, self._find_defect)

    def reload_problems(self, stored: Sequence[Problem]) -> list[Problem]:
        """Run no solution again: that is slow, and a randomized test could end differently."""
        encoded = {encode_problems([problem]) for problem in stored}

        def find_defect(_row: Row, problem: Problem) -> str | None:
            return (
                None if encode_problems([problem]) in encoded else "the run was created without it"
            )

        def parse_row(row: Row) -> Problem:
            problem = None
            with contextlib.suppress(ValueError):
                problem = _parse_row(row, has_released_rules=True)
            return problem if problem and encode_problems([problem]) in encoded else _parse_row(row)

        # An earlier release may have created the run from a file with repeated keys.
        problems = read_problems(
            self._path, self._sha256, parse_row, find_defect, allows_repeated_keys=True
        )
        # A skipped row can give the same problem as a stored one, if only their solutions differ.
        kept: list[Problem] = []
        for problem in problems:
            if encode_problems([problem]) == encode_problems(stored[len(kept) : len(kept) + 1]):
                kept.append(problem)
        return kept

    def score_completion(
        self, problem: Problem, completion: str, final_text: str | None = None
    ) -> Score:
        reference = msgspec.convert(problem.reference, _Reference)
        text = strip_reasoning(completion) if final_text is None else final_text
        code = extract_code(text, reference.names, reference.prefix)
        if not code.strip():
            return Score(0.0, ScoreStatus.UNPARSED)
        program = reference.build_program(code)
        return self._sandbox.run_tests(program, reference.build_tests(), reference.names)

    def _find_defect(self, row: Row, problem: Problem) -> str | None:
        reference = msgspec.convert(problem.reference, _Reference)
        tests = parse_module(reference.tests)
        for statement in _list_required_imports(tests):
            if not self._can_execute(statement):
                return f"`{statement}` fails in the sandbox, which has only the standard library"
        if name := find_uncalled_test(tests, parse_module(reference.prefix)):
            return f"the tests define `{name}` and never call it, so a wrong program would pass"
        solution = row.get("canonical_solution") or row.get("code")
        has_solution = isinstance(solution, str) and bool(solution.strip())
        use = find_unsupported_use(tests, parse_module(reference.prefix), reference.names)
        if use := use or (None if has_solution else find_unverified_use(tests, reference.names)):
            return f"the tests {use}, which differs when the program runs in another process"
        if has_solution:
            program = reference.build_program(normalize_line_breaks(str(solution)))
            score, count = self._sandbox.measure_tests(program, reference.tests, reference.names)
            if score.status is ScoreStatus.TIMEOUT:
                return "the row's own solution exceeds timeout_s in the sandbox"
            if not score.value:
                return "the row's own solution fails its tests in the sandbox"
        else:
            count = estimate_round_trips(tests, reference.names)
        if count > MAX_ROUND_TRIP_COUNT:
            return (
                f"the tests need {count:,} round trips to the program's process; "
                f"the limit is {MAX_ROUND_TRIP_COUNT:,}"
            )
        if not has_solution and python_call_probe.has_loop(tests) and self._probe_calls(reference):
            return f"the tests need over {MAX_ROUND_TRIP_COUNT:,} round trips to the program"
        if all(self._accepts_stub(reference, length) for length in (0, 2)):
            return "a stub program passes the tests; check that they run and assert its results"
        return None

    def _accepts_stub(self, reference: _Reference, length: int) -> bool:
        """Return whether the tests pass if every value of the program is a stub of `length`."""
        program = _STUB_PROGRAM.format(length=length, names=reference.names)
        try:
            return bool(self._sandbox.run_tests(program, reference.tests, reference.names).value)
        except SandboxError:
            # Tests that crash with a stub may still accept a correct program.
            return False

    def _probe_calls(self, reference: _Reference) -> bool:
        """Return whether the tests exceed `MAX_ROUND_TRIP_COUNT` with every correct program."""
        arguments = reference.tests, reference.names, MAX_ROUND_TRIP_COUNT
        source = f"{inspect.getsource(python_call_probe)}\nassert exceeds_round_trips{arguments!r}"
        try:
            return bool(self._sandbox.run_tests("", source, []).value)
        except SandboxError:
            # Tests that crash without a program may still accept a correct one.
            return False

    def _can_import(self, statement: str) -> bool:
        """A timeout proves nothing, since this machine may be busy."""
        return self._sandbox.run_tests("", statement, []) != Score(0.0)


def extract_code(completion: str, names: Sequence[str], prefix: str = "") -> str:
    """Return the last fenced block that is a solution, or else the last block, or else all.

    A solution defines one of `names`, unlike an example of its use. If no block does and the code
    continues a `prefix`, it is a function's body. A quotation of either is none.
    """
    text = _STOP_KEYWORD.sub("", normalize_line_breaks(completion))
    if "```" not in text:
        text = _TILDE_BLOCK.sub(r"```\1\2```", text)
    elif _list_statements(prefix + text):
        # Every fence is in a string or a comment.
        return text
    text = _TRAILING_FENCE.sub("\n```", text) if len(_LEADING_FENCE.findall(text)) % 2 else text
    name = "|".join(map(re.escape, names))
    pattern = rf"(?m)^(?:def|class) +({name})\b|^({name}) *= *lambda\b"
    # An unpaired fence after code closes a block that the prompt was taken to have opened.
    before, _, after = f"{text}\n".partition("\n```\n")
    is_solution = re.search(pattern, before) or (prefix and _FUNCTION_BODY.match(before))
    if is_solution and len(_LEADING_FENCE.findall(text)) % 2 and _list_statements(prefix + before):
        text = f"```\n{text}"
    blocks = [
        re.sub(f"(?m)^{indent}", "", code) if indent else code
        for indent, code, _ in _CODE_BLOCK.findall(text)
    ]
    if not prefix and not any(re.search(pattern, block) for block in blocks):
        # The code can be indented further than its fence, as after the marker of a list item.
        blocks = [block if _list_statements(block) else textwrap.dedent(block) for block in blocks]
    excerpted_names = list_excerpted_names(blocks, prefix)
    originals = [
        index
        for index, block in enumerate(blocks)
        if not any(block != other and block.strip() in other for other in blocks[:index])
        or _list_statements(block)
    ]
    solutions = [
        index
        for index in originals
        if set(map("".join, re.findall(pattern, blocks[index]))) - excerpted_names[index]
    ]
    if prefix and not solutions:
        solutions = [index for index in originals if _FUNCTION_BODY.match(blocks[index])]
    if not solutions and "```" not in before + after and re.match(r"\n*( |def |class )", before):
        return before
    if not solutions:
        return str([text, *blocks][-1])
    return _add_definitions(blocks, solutions[-1], excerpted_names, names, prefix)


def _add_definitions(
    blocks: Sequence[str],
    code_index: int,
    excerpted_names: Sequence[set[str]],
    names: Sequence[str],
    prefix: str,
) -> str:
    """Return `blocks[code_index]` with the imports and definitions that it or the tests lack."""
    code = blocks[code_index]
    try:
        module = parse_module(code)
    except (SyntaxError, ValueError, RecursionError, MemoryError):
        return code
    own_statements = [*module.body, *(statement for statement, _ in _list_statements(prefix))]
    bound = {name for statement in own_statements for name in _list_bound_names(statement)}
    needed = (_list_free_names(module) | set(names)) - bound
    earlier: list[tuple[ast.stmt, str]] = []
    later: list[tuple[ast.stmt, str]] = []
    for index, block in enumerate(blocks):
        for statement, source in _list_statements(block) if index != code_index else []:
            # An example may use the name of a built-in for a variable, as in `sum = 1 + 2`.
            may_be_example = index > code_index or isinstance(statement, ast.Assign | ast.AnnAssign)
            ignored_names = excerpted_names[index].union(vars(builtins) if may_be_example else ())
            if _list_bound_names(statement).isdisjoint(ignored_names):
                (earlier if index < code_index else later).append((statement, source))
    # A definition before the code takes precedence.
    statements = later + earlier
    indexes: set[int] = set()
    while needed:
        bound.add(name := needed.pop())
        candidates = [i for i, each in enumerate(statements) if name in _list_bound_names(each[0])]
        if candidates:
            indexes.add(candidates[-1])
            needed |= _list_free_names(ast.Module([statements[candidates[-1]][0]], [])) - bound
    header, footer = "", ""
    for index in sorted(indexes):
        statement, source = statements[index]
        if index >= len(later) or isinstance(statement, ast.Import | ast.ImportFrom):
            header += source
        else:
            footer += source
    return header + code + footer


def _list_statements(block: str) -> list[tuple[ast.stmt, str]]:
    """Return the top-level statements with their source, or none if `block` is not Python."""
    try:
        return [
            (statement, f"{ast.unparse(statement)}\n") for statement in parse_module(block).body
        ]
    except (SyntaxError, ValueError, RecursionError, MemoryError):
        return []


def _list_bound_names(statement: ast.stmt) -> set[str]:
    if isinstance(statement, _Definition):
        return {statement.name}
    if isinstance(statement, ast.Import | ast.ImportFrom):
        return {alias.asname or alias.name.partition(".")[0] for alias in statement.names}
    if isinstance(statement, ast.Assign | ast.AnnAssign):
        nodes = (node for node in ast.walk(statement) if isinstance(node, ast.Name))
        return {node.id for node in nodes if isinstance(node.ctx, ast.Store)}
    return set()


def _hoist_future_imports(source: str) -> str:
    """They must come first, which they do not once two sources are joined."""
    return "".join(_FUTURE_IMPORT.findall(source)) + _FUTURE_IMPORT.sub("", source)


def _parse_row(row: Row, *, has_released_rules: bool = False) -> Problem:
    """With `has_released_rules`, return the problem that 0.5.0 stored for `row`."""
    is_mbpp = find_field(row, "test_list", "entry_point")[0] == "test_list"
    prompt, reference = (
        _parse_mbpp_row(row, has_released_rules) if is_mbpp else _parse_human_eval_row(row)
    )
    return Problem(prompt, msgspec.to_builtins(reference))


def _parse_human_eval_row(row: Row) -> tuple[str, _Reference]:
    prompt, name = get_text(row, "prompt").rstrip() + "\n", get_text(row, "entry_point").strip()
    if name not in _list_definitions(_parse_source("prompt", prompt)):
        raise ValueError(f"prompt does not define the entry_point {name!r}")
    test = get_text(row, "test")
    if "check" not in _list_definitions(_parse_source("test", test)):
        raise ValueError("test does not define check(candidate)")
    # Tests may call the prompt's helper functions, and must get them unmodified.
    tests = f"_candidate = {name}\n{prompt}\n{name} = _candidate\n{test}\ncheck({name})\n"
    return prompt, _Reference(prompt, _hoist_future_imports(tests), [name])


def _parse_mbpp_row(row: Row, has_released_rules: bool) -> tuple[str, _Reference]:
    assertions = _get_sources(row, "test_list")
    if not assertions:
        raise ValueError("test_list is empty")
    setup = _get_sources(row, "test_imports") + _get_sources(row, "test_setup_code")
    checks = [*assertions, *_get_sources(row, "challenge_test_list")]
    tests, header = "\n".join([*setup, *checks]), ""
    free_names = _list_free_names(_parse_source("the tests", tests))
    if not has_released_rules:
        # `ast` accepts some source that does not compile, such as a `return` outside a function.
        with contextlib.suppress(SyntaxError):
            header, sharing = share_setup(parse_module("\n".join(setup)))
            tests = "\n".join(filter(None, [*setup, sharing, *checks]))
            free_names = list_unbound_globals(tests)
    # Only the reference solution shows that a name such as `sum` is meant to be the program's.
    defined = set(re.findall(r"^(?:def|class) +(\w+)", str(row.get("code")), re.MULTILINE))
    modules = sorted((free_names - defined) & sys.stdlib_module_names)
    names = sorted(free_names - (set(dir(builtins)) - defined) - set(modules))
    if not set(names) - {CLASS_SETTER_NAME}:
        raise ValueError("the tests use nothing that the program defines")
    imports = [f"import {module}" for module in modules]
    if not has_released_rules:
        solution = _list_statements(normalize_line_breaks(str(row.get("code"))))
        imported = find_solution_imports(ast.Module([each for each, _ in solution], []), names)
        # A solution may consist of an import.
        if set(names) - {CLASS_SETTER_NAME, *imported}:
            names = [name for name in names if name not in imported]
            imports += imported.values()
    # The task's text does not name the function, so the prompt shows one test.
    prompt = (
        f"{get_text(row, 'text', 'prompt').strip()}\nYour code should pass this test:\n"
        f"{assertions[0]}\nAnswer with one Python code block."
    )
    return prompt, _Reference("", "\n".join([*imports, tests]), names, header)


def _get_sources(row: Row, name: str) -> list[str]:
    value = row.get(name) or []
    sources = value if isinstance(value, list) else [value]
    if not all(isinstance(source, str) for source in sources):
        raise ValueError(f"{name} is {value!r:.60}; expected Python source or a list of it")
    return [normalize_line_breaks(source).strip() for source in sources if source.strip()]


def _parse_source(label: str, source: str) -> ast.Module:
    try:
        return parse_module(source)
    except SyntaxError as error:
        raise ValueError(f"syntax error in {label}: {error}") from error


def _list_definitions(module: ast.Module) -> set[str]:
    return {node.name for node in module.body if isinstance(node, _Definition)}


def _list_required_imports(node: ast.AST) -> list[str]:
    """Return the import statements that no condition or exception handler guards."""
    if isinstance(node, ast.Import | ast.ImportFrom):
        return [ast.unparse(node)]
    if isinstance(node, ast.If | ast.Try | ast.expr):
        return []
    return [
        module_name
        for child in ast.iter_child_nodes(node)
        for module_name in _list_required_imports(child)
    ]


def _list_free_names(module: ast.Module) -> set[str]:
    """Return the names that `module` reads and never binds."""
    read: set[str] = set()
    bound: set[str] = set()
    for node in ast.walk(module):
        if isinstance(node, ast.Name):
            (read if isinstance(node.ctx, ast.Load) else bound).add(node.id)
        elif isinstance(node, ast.alias):
            bound.add(node.asname or node.name.partition(".")[0])
        elif isinstance(node, ast.arg):
            bound.add(node.arg)
        elif isinstance(node, _Definition | ast.ExceptHandler) and node.name:
            bound.add(node.name)
    return read - bound
