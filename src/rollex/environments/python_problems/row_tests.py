"""Finds a row's tests in the fields and encodings of published data sets."""

import ast
import base64
import json
import pickletools
import re
import zlib
from collections.abc import Sequence
from typing import Any, NamedTuple

from rollex.environments.problem_files import Row, UnsolvableRowError
from rollex.environments.python_problems.syntax import list_statements

# A row's tests are those of all these fields.
TEST_FIELDS = (
    *("tests", "test_cases", "input_output", "test", "test_code", "ground_truth"),
    *("public_tests", "private_tests", "generated_tests"),
    *("public_test_cases", "private_test_cases"),
)
# Since rules version 4, so are those of these, and no test of a row goes unused in silence.
_OTHER_TEST_FIELD = re.compile(
    r"""(?x) (?! (?:n|num|has|is|use|pass\w*|fail\w*|max|min)_ | (?:challenge_)?test_list$ )
    (?:[a-z0-9]+_)* (?: (?:unit|py|doc)?tests?(?:_?(?:cases?|list|code|suite|script))?
        | assert(?:ion)?s? | (?<=_)cases | io ) (?:_(?:plus|extra|hidden|private|public|\d))?
    | cases | examples | verification_info"""
)
# EvalPlus computes their results with the solution, after conversions that the row does not state.
_INPUT_FIELD = re.compile(r"(?:base|plus|tests?|extra|hidden)_inputs?")
_SOURCE_FIELDS = ("functional", "pytest", "assert_case")
_ASSERTION = re.compile(r"assert|raise|==|\bdef \w+\(")
_MAX_DEPTH = 8
_MAX_UNPACKED_BYTES = 2**30
_JSON_START = re.compile(r'\s*(?:[\[{]|"(?!"")|null\s*\Z)')
# The first two characters encode the header of zlib.
_PACKED = re.compile(r"e[AFJN][A-Za-z0-9+/]+={0,2}\s*")
_STRING_OPCODES = ("SHORT_BINUNICODE", "BINUNICODE", "BINUNICODE8")
_FRAMING_OPCODES = ("PROTO", "FRAME", "MEMOIZE", "BINPUT", "STOP")


class Case(NamedTuple):
    input: Any
    output: Any


class RowTests:
    """The `cases` and the `sources` of tests that a row has."""

    def __init__(self, row: Row, names: Sequence[str]) -> None:
        self.cases: list[Case] = []
        self.sources: list[str] = []
        self.function_name = ""
        self.has_call_cases = self.has_stdin_cases = False
        fields = _merge_reward_model(row)
        if "inputs" in names:
            fields["inputs"] = {name: fields[name] for name in ("inputs", "outputs")}
        if not names:
            raise ValueError(
                f"the row has no test_list or entry_point, nor any of "
                f"{', '.join(TEST_FIELDS)}; "
                f"its fields: {', '.join(row) or 'none'}"
            )
        self._read_function_name(row)
        for name in names:
            try:
                self._add_tests(fields[name], _MAX_DEPTH)
            except (ValueError, RecursionError) as error:
                raise ValueError(f"{name}: {error}") from error

    def _add_tests(self, value: object, max_depth: int) -> None:
        if max_depth == 0:
            raise ValueError(f"the tests are nested more than {_MAX_DEPTH} levels deep")
        items: list[Any] = []
        match value:
            case None | "":
                pass
            case str() if _JSON_START.match(value):
                items = [json.loads(value)]
            case str() if _PACKED.fullmatch(value):
                items = [_unpack_string(value)]
            case str():
                self.sources.append(value)
            case list():
                items = value
            case dict():
                self._read_function_name(value)
                items = self._add_table(value)
            case _:
                raise ValueError(f"a test is {value!r:.60}; expected an object or Python source")
        for item in items:
            self._add_tests(item, max_depth - 1)

    def _add_table(self, table: dict[str, Any]) -> list[Any]:
        """Add the cases of `table`, or return its nested tests."""
        kind = table.get("testtype") or table.get("type")
        self.has_call_cases |= kind in ("functional", "function_call")
        self.has_stdin_cases |= kind in ("stdin", "stdin_stdout")
        match table:
            case {"inputs": list() as inputs, "outputs": list() as outputs}:
                pass
            # CodeContests has parallel lists, where the lists of one call's case are its values.
            case {"input": list() as inputs, "output": list() as outputs} if not (
                kind or self.function_name
            ):
                pass
            case {"input": value, "output": expected}:
                inputs, outputs = [value], [expected]
            case _:
                names = [name for name in (*TEST_FIELDS, *_SOURCE_FIELDS) if name in table]
                if table and not names:
                    raise ValueError(
                        f"a test has the keys {', '.join(table)}; expected input and output"
                    )
                return [table[name] for name in names]
        if len(inputs) != len(outputs):
            raise ValueError(f"there are {len(inputs)} inputs and {len(outputs)} outputs")
        self.cases += map(Case, inputs, outputs)
        return []

    def _read_function_name(self, table: Row) -> None:
        metadata = table.get("metadata")
        if isinstance(metadata, str) and "func_name" in metadata:
            metadata = json.loads(metadata)
        name = table.get("fn_name") or (isinstance(metadata, dict) and metadata.get("func_name"))
        if name and not (isinstance(name, str) and name.strip().isidentifier()):
            raise ValueError(f"the function's name is {name!r:.60}; expected an identifier")
        self.function_name = name.strip() if name else self.function_name


def list_test_fields(row: Row, *, includes_other_fields: bool) -> list[str]:
    """Return the names of the fields with tests, apart from MBPP's `test_list`."""
    fields = _merge_reward_model(row)
    names = [name for name in TEST_FIELDS if fields.get(name) is not None]
    for name, value in fields.items() if includes_other_fields else ():
        if not value or not isinstance(value, str | list | dict) or name in names:
            continue
        if _INPUT_FIELD.fullmatch(name):
            raise UnsolvableRowError(
                f"{name} has inputs without their results; use a file whose `test` has both, "
                "as those of EvalPlus on the Hugging Face Hub do"
            )
        is_table = name == "inputs" and isinstance(fields.get("outputs"), list)
        if is_table or (_OTHER_TEST_FIELD.fullmatch(name.lower()) and not _is_prose(name, value)):
            names.append(name)
    return names


def _is_prose(name: str, value: object) -> bool:
    """Whether `value` is a label or a description, and neither data nor source that asserts."""
    if isinstance(value, list):
        return all(_is_prose(name, item) for item in value)
    return isinstance(value, str) and not (
        _JSON_START.match(value)
        or _PACKED.fullmatch(value)
        or _ASSERTION.search(value)
        or (name.lower() != "examples" and _has_several_calls(value))
    )


def _has_several_calls(source: str) -> bool:
    """A test may assert through a helper, as in `check_equal(f(3), 6)`. A driver reads input."""
    nodes = (node for statement, _ in list_statements(source) for node in ast.walk(statement))
    names = [ast.unparse(node.func) for node in nodes if isinstance(node, ast.Call)]
    return len(names) > 1 and "input" not in names


def has_test_fields(row: Row) -> bool:
    """Whether `row` is a code problem. verl's math rows have a `ground_truth` too."""
    fields = _merge_reward_model(row)
    ground_truth = str(fields.pop("ground_truth", ""))
    has_cases = re.search(r"(?:inputs?|functional|pytest)\\*[\"']|\bassert\b", ground_truth)
    names = ("test_list", "plus_input", "official_tests", "verification_info", *TEST_FIELDS)
    has_field = any(fields.get(name) is not None for name in names)
    return has_field or bool(has_cases or _PACKED.fullmatch(ground_truth))


def _merge_reward_model(row: Row) -> dict[str, Any]:
    nested = row.get("reward_model")
    return {**row, **nested} if isinstance(nested, dict) else dict(row)


def _unpack_string(text: str) -> str:
    """Read LiveCodeBench's private tests: a pickled string, compressed and in Base64.

    `pickle.loads` would run the file's code. `genops` only lists the opcodes.
    """
    try:
        data = zlib.decompressobj().decompress(base64.b64decode(text), _MAX_UNPACKED_BYTES)
    except zlib.error as error:
        raise ValueError(f"the compressed tests are damaged: {error}") from error
    if len(data) == _MAX_UNPACKED_BYTES:
        raise ValueError(f"the compressed tests exceed {_MAX_UNPACKED_BYTES:,} bytes")
    if data.startswith((b"[", b"{")):
        return data.decode()
    strings = []
    for opcode, argument, _ in pickletools.genops(data):
        if opcode.name not in _FRAMING_OPCODES:
            strings.append(str(argument))
            if opcode.name not in _STRING_OPCODES or len(strings) > 1:
                raise ValueError(
                    f"the tests are a pickle of more than one string ({opcode.name}), and "
                    "unpickling could run code; store them as JSON"
                )
    return "".join(strings)
