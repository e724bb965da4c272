"""Turns a row of any layout into a problem whose tests are cases or source."""

import json
import re
from collections.abc import Iterable
from typing import Any

import msgspec

from rollex.environments.extra_fields import join_data_fields
from rollex.environments.problem_files import (
    Row,
    UnsolvableRowError,
    find_field,
    get_text,
    normalize_line_breaks,
    read_conversation,
)
from rollex.environments.python_problems.extraction import extract_script
from rollex.environments.python_problems.names import CLASS_SETTER_NAME
from rollex.environments.python_problems.reference import CaseReference, Reference
from rollex.environments.python_problems.row_tests import Case, RowTests, list_test_fields
from rollex.environments.python_problems.rows import (
    DETAIL_FIELDS,
    RULES_VERSION,
    get_solution,
    parse_script_row,
)
from rollex.environments.python_problems.source_tests import (
    find_entry_point,
    join_sources,
    read_source_tests,
)
from rollex.environments.python_problems.statements import allows_any_case, find_allowed_errors
from rollex.environments.python_problems.syntax import has_bare_return, list_statements
from rollex.protocol.run import Problem

_PROMPT_FIELDS = ("query", "prompt", "question", "problem", "question_content", "description")
_SOLUTION_FIELDS = ("solutions", "solution", "completion")
# Published solutions include some for Python 2, and some that fail.
_MAX_SOLUTION_COUNT = 3
# A scorer decodes the whole reference for each sample.
_MAX_CASE_BYTES = 32_000_000
_PYTHON_3_LANGUAGES = (3, "PYTHON3")
_SCRIPT_INSTRUCTION = "Write a Python program that reads standard input and writes standard output."
_FORMAT_INSTRUCTION = "Answer with one Python code block."
_METHOD = re.compile(r"class Solution\b.*:\s+def (\w+)")
_NODE_ANNOTATION = re.compile(r"(?:[:\[]|->) ?'?(?:List|Tree)Node\b")
# Codeforces shows 255 or 511 bytes of a longer test, whose line breaks have two, and then "...".
_TRUNCATED_LENGTHS = (258, 259, 514, 515)


def parse_row(
    row: Row, max_test_count: int | None = None, rules_version: int = RULES_VERSION
) -> Problem:
    """Return the problem that the release with `rules_version` stores for `row`."""
    if is_script_row(row):
        return parse_script_row(row, rules_version)
    test_fields = list_test_fields(row, includes_other_fields=rules_version >= 4)
    prompt_fields: tuple[str, ...] = _PROMPT_FIELDS
    if rules_version >= 4 and row.get("entry_point") and row.get("test"):
        # In LeetCodeDataset, `input_output` repeats `test` as text, and `prompt` has imports.
        test_fields = [name for name in test_fields if name != "input_output"]
        prompt_fields = ("query", "problem_description", *_PROMPT_FIELDS[1:])
    tests, solutions = RowTests(row, test_fields), list_solutions(row)
    field, value = find_field(row, *prompt_fields)
    text = read_conversation(value) if isinstance(value, list) else get_text(row, field).strip()
    statement = (
        "\n".join(str(each.get("content")) for each in value) if isinstance(value, list) else text
    )
    bare_text, can_extend = text, not isinstance(value, list)
    if rules_version >= 4:
        statement = join_data_fields(row, statement, DETAIL_FIELDS, can_extend=can_extend)
        text = statement if can_extend else text
    starter_code = _get_starter_code(row)
    reference: Reference | CaseReference
    if (tests.cases and tests.sources) or (tests.has_call_cases and tests.has_stdin_cases):
        raise ValueError(
            "the row mixes tests of standard input, calls or source in "
            f"{', '.join(test_fields)}; expected one kind"
        )
    if tests.cases:
        if "class Solution" in starter_code and not (tests.function_name or tests.has_call_cases):
            raise UnsolvableRowError("the starter code is a class, but no test calls a method")
        reference = _read_cases(
            tests, f"{statement}\n{starter_code}", max_test_count, rules_version
        )
        names = [reference.function_name] if reference.function_name else []
    elif tests.sources:
        join = join_sources if rules_version >= 4 else "\n".join
        source = normalize_line_breaks(join(tests.sources))
        solution = "".join(solutions[:1])
        if entry_point := find_entry_point(bare_text, source):
            fields = {"prompt": bare_text, "entry_point": entry_point, "test": source}
            return parse_script_row(fields | {"canonical_solution": solution}, rules_version)
        if row.get("entry_point"):
            source += f"\ncheck({row['entry_point']})"
        reference = read_source_tests(source, solution)
        names = [name for name in reference.names if name != CLASS_SETTER_NAME]
    else:
        raise UnsolvableRowError("the row has no tests")
    prompt = text if isinstance(value, list) else _add_instructions(text, starter_code, names)
    return Problem(prompt, msgspec.to_builtins(reference))


def is_script_row(row: Row) -> bool:
    """Whether `row` is in MBPP or HumanEval form. LeetCode's `entry_point` is `Solution().name`."""
    entry_point = row.get("entry_point")
    has_function = entry_point is not None and not str(entry_point).startswith("Solution().")
    return row.get("test_list") is not None or has_function


def list_solutions(row: Row) -> list[str]:
    """Return the first of the row's solutions that are Python 3."""
    if solution := get_solution(row):
        return [solution]
    value: Any = next(filter(None, map(row.get, _SOLUTION_FIELDS)), [])
    if isinstance(value, str):
        value = json.loads(value) if re.match(r'\s*\[\s*["\]]', value) else [value]
    if isinstance(value, dict):
        pairs = zip(value.get("language") or [], value.get("solution") or [], strict=True)
        value = [source for language, source in pairs if language in _PYTHON_3_LANGUAGES]
    solutions: list[str] = []
    for text in msgspec.convert(value, list[str]):
        source = extract_script(text) if "```" in text else normalize_line_breaks(text)
        statements = list_statements(source)
        # APPS has replaced `exit()` with `return`, which no script can run.
        if any(has_bare_return(statement) for statement, _ in statements):
            continue
        # HumanEval's solutions are a function's body.
        if statements or list_statements(f"def function():\n{source}"):
            solutions.append(source)
        if len(solutions) == _MAX_SOLUTION_COUNT:
            break
    return solutions


def _get_starter_code(row: Row) -> str:
    """KodCode's `test_info` has the declarations of the functions that its tests call."""
    items = row["test_info"] if isinstance(row.get("test_info"), list) else []
    declarations = [item.get("function_declaration") for item in items if isinstance(item, dict)]
    # A method's declaration would be taken for a function's.
    functions = [each for each in declarations if isinstance(each, str) and "(self" not in each]
    return normalize_line_breaks(str(row.get("starter_code") or "\n".join(functions))).strip()


def _add_instructions(text: str, starter_code: str, names: list[str]) -> str:
    """`names` are what the program must define. Without any, it is a script."""
    parts = [text]
    if starter_code and starter_code not in text:
        parts.append(f"Use this starter code:\n```python\n{starter_code}\n```")
    missing = [name for name in names if not re.search(rf"(?:def|class) {name}\b", "".join(parts))]
    instructions = [f"Define {', '.join(f'`{name}`' for name in missing)}."] if missing else []
    instructions += [] if names else [_SCRIPT_INSTRUCTION]
    return "\n\n".join([*parts, " ".join([*instructions, _FORMAT_INSTRUCTION])])


def _read_cases(
    tests: RowTests, statement: str, max_count: int | None, rules_version: int
) -> CaseReference:
    function_name, methods = tests.function_name, _METHOD.findall(statement)
    if tests.has_call_cases and not function_name:
        if not methods:
            raise ValueError("the tests call a function, but no fn_name or starter code names it")
        function_name = methods[-1]
    if function_name and _NODE_ANNOTATION.search(statement):
        raise UnsolvableRowError(
            "the function takes or returns nodes, which JSON cases cannot hold"
        )
    if function_name:
        pairs = _encode_calls(tests.cases, is_method=bool(methods))
    else:
        pairs = [(_join_lines(case.input), _join_lines(case.output)) for case in tests.cases]
        pairs = [pair for pair in pairs if not any(map(_is_truncated, pair))]
        if not pairs:
            raise UnsolvableRowError('each test is truncated with "..."')
    pairs = list(dict.fromkeys(pairs))
    if max_count is not None:
        longest = set(sorted(pairs, key=lambda pair: -len(pair[0]))[:max_count])
        pairs = [pair for pair in pairs if pair in longest]
    if rules_version < 4:
        pairs = _limit_size(pairs)
    elif (total_bytes := sum(map(_count_bytes, pairs))) > _MAX_CASE_BYTES:
        raise UnsolvableRowError(
            f"the cases have {total_bytes:,} bytes, and the limit is {_MAX_CASE_BYTES:,}; "
            "remove some from the row, or lower max_test_count"
        )
    inputs, outputs = map(list, zip(*pairs, strict=True))
    if all(output.strip() in ("", "null") for output in outputs):
        raise UnsolvableRowError("every expected output is empty, so an empty program would pass")
    ignores_case = not function_name and allows_any_case(statement)
    errors = find_allowed_errors(statement, excludes_bound=rules_version >= 4)
    return CaseReference(inputs, outputs, function_name, ignores_case, *errors)


def _is_truncated(text: str) -> bool:
    text = text.rstrip("\n")
    return text.endswith("...") and len(text) + text.count("\n") in _TRUNCATED_LENGTHS


def _count_bytes(pair: tuple[str, str]) -> int:
    return sum(len(text.encode()) for text in pair)


def _limit_size(pairs: list[tuple[str, str]]) -> list[tuple[str, str]]:
    """0.7.0 omitted each case that would take the total past `_MAX_CASE_BYTES`."""
    kept, total_bytes = [], 0
    for pair in pairs:
        size = _count_bytes(pair)
        if total_bytes + size <= _MAX_CASE_BYTES:
            kept.append(pair)
            total_bytes += size
    if not kept:
        raise UnsolvableRowError(f"each test has more than {_MAX_CASE_BYTES:,} bytes")
    return kept


def _join_lines(value: object) -> str:
    lines = value if isinstance(value, list) else [value]
    if not all(type(line) in (str, int, float) for line in lines):
        raise ValueError(f"a test has {value!r:.60}; expected text or a list of lines")
    return normalize_line_breaks("\n".join(map(str, lines)))


def _encode_calls(cases: list[Case], *, is_method: bool) -> list[tuple[str, str]]:
    """Return each call's arguments and result as JSON."""
    calls: Iterable[tuple[Any, Any]]
    if all(isinstance(case.input, str) and isinstance(case.output, str) for case in cases):
        # LiveCodeBench has one argument on each line. Decoded, a case may take 20 times its size.
        calls = (
            (
                [json.loads(line) for line in case.input.split("\n") if line.strip()],
                json.loads(case.output),
            )
            for case in cases
        )
    elif not all(isinstance(case.input, list) for case in cases):
        raise ValueError("the input of a call is neither a list of arguments nor lines of JSON")
    elif not is_method and all(
        type(case.output) is list and len(case.output) == 1 for case in cases
    ):
        # APPS and TACO put each result of a plain function in a list.
        calls = [(case.input, case.output[0]) for case in cases]
    else:
        calls = list(cases)
        strings = _list_strings([case.input for case in cases])
        if strings and all(re.fullmatch('".*"', each) for each in strings):
            raise UnsolvableRowError("each string argument includes its quotes, as in APPS")
    try:
        return [
            (json.dumps(arguments), json.dumps(result, sort_keys=True))
            for arguments, result in calls
        ]
    except TypeError as error:
        raise ValueError(f"a call has a value that is not JSON: {error}") from error


def _list_strings(value: object) -> list[str]:
    if isinstance(value, list):
        return [string for item in value for string in _list_strings(item)]
    return [value] if isinstance(value, str) else []
