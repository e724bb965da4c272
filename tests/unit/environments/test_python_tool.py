"""The `python` tool, in the real sandbox."""

import json

import pytest

from rollex.environments.tools.python import PythonTool


def run_code(source, **options):
    tool = PythonTool(delimiters=["<code>", "</code>", "", ""], **options)
    return tool.answer_turn("", [f"First <code>1</code>, then <code>{source}</code>."])


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        (" 1234 * 5678", "7006652"),
        ("\n```python\nx = 2\nprint(x)\nx + 1\n```\n", "2\n3"),
        ("x = 1", ""),
        ("print(1); 1 / 0", "1\nZeroDivisionError: division by zero"),
        ("open('/tmp/file', 'w'); 'written'", "Error"),
        ("1 +", "SyntaxError"),
        ("while True: print('x' * 100)", "Error: too much output"),
    ],
)
def test_output(source, expected):
    output = run_code(source)
    assert expected in output if "Error" in expected else output == expected
    assert len(output) <= 1003


@pytest.mark.parametrize(
    "source",
    [
        "import time; time.time(), time.perf_counter_ns()",
        "from datetime import *; datetime.now(), datetime.today(), date.today()",
        "import random; random.random(), random.Random().random(), random.SystemRandom().random()",
        "import os, secrets, uuid; os.getpid(), secrets.token_hex(), uuid.uuid4()",
        "import numpy as np; np.random.rand(), np.random.default_rng().random()",
        "map(str, []), object(), set('abcdefgh')",
    ],
)
def test_output_is_reproducible_in_another_sandbox(source):
    outputs = {run_code(source, timeout_s=timeout_s) for timeout_s in (4.0, 5.0, 5.0)}
    assert len(outputs) == 1
    assert "Error" not in outputs.pop()


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("ctime()", "Wed Jan  1 00:00:00 2025"),
        ("asctime()", "Wed Jan  1 00:00:00 2025"),
        ("strftime('%F %T')", "2025-01-01 00:00:00"),
        ("gmtime()[0], localtime()[0], gmtime(0)[0], localtime(0)[0]", "(2025, 2025, 1970, 1970)"),
        ("clock_gettime(CLOCK_REALTIME)", "1735689600.0"),
        ("pickle.loads(pickle.dumps(datetime.datetime(2001, 2, 3))).strftime('%F')", "2001-02-03"),
    ],
)
def test_calendar_functions_read_the_fixed_clock(expression, expected):
    assert run_code(f"import datetime, pickle; from time import *; {expression}") == expected


def test_explicit_seed_is_kept():
    assert run_code("import random; random.seed(7); random.random()") == "0.32383276483316237"


def test_timeout_ends_the_episode_and_no_state_outlives_a_call():
    assert run_code("while True: pass", timeout_s=0.2) is None
    assert run_code("import math; math.pi = 3") == ""
    assert run_code("import math; math.pi") == "3.141592653589793"


def test_turn_without_a_call_or_after_max_calls_ends_the_episode():
    tool, call = PythonTool(max_calls=2), "<code>1</code>"
    assert tool.answer_turn("", [call, call]) == "\n<interpreter>1</interpreter>\n"
    for turns in ([call] * 3, [call, "#### 1"], ["<code>1"], ["1</code>"]):
        assert tool.answer_turn("", turns) is None


def test_chat_format():
    tool = PythonTool("chat")
    call = json.dumps({"name": "python", "arguments": {"code": "print(6 * 7)"}})
    assert tool.answer_turn("", [f"<tool_call>\n{call}\n</tool_call>"]) == "42"
    for malformed in ("{", "[" * 100_000, '{"name": "search", "arguments": {}}'):
        assert "expected" in tool.answer_turn("", [f"<tool_call>{malformed}</tool_call>"])


@pytest.mark.parametrize(
    "options",
    [{"format": "xml"}, {"max_calls": 9}, {"delimiters": ["", "", "", ""]}, {"timeout_s": 0}],
)
def test_invalid_options_are_refused(options):
    with pytest.raises(ValueError, match=next(iter(options))):
        PythonTool(**options)


LOG = "import logging, sys; logging.basicConfig(stream=sys.stdout, format='%(asctime).10s')"


@pytest.mark.parametrize(
    ("source", "expected", "earlier"),
    [
        ("print(*range(20000)); 'end'", "19999\nend", "Error: too much output"),
        (
            "f'found at {0xdeadbeef:#x}', len",
            "0xdeadbeef', <built-in function len>)",
            "0x0', <built-in function len>)",
        ),
        ("print(1); exit('no root')", "1\nno root", "1"),
        (f"print(1); {LOG}; logging.error('')", "1\n2025-01-01", "1"),
    ],
)
def test_the_observation_is_what_the_program_printed(source, expected, earlier):
    tool, turns = PythonTool(delimiters=["<code>", "</code>", "", ""]), [f"<code>{source}</code>"]
    assert tool.answer_turn("", turns).endswith(expected)
    assert tool.answer_as_earlier_release("", turns).endswith(earlier)


def test_the_hash_of_none_is_that_of_every_python():
    assert run_code("hash(None), {None: 1}[None]") == "(4238894112, 1)"


@pytest.mark.parametrize(
    ("turns", "expected"),
    [
        (["<code>while True: pass</code>"], True),
        (["No call."], False),
        (["<code>1</code>"] * 2, False),
    ],
)
def test_only_a_permitted_call_can_time_out(turns, expected):
    assert PythonTool(max_calls=1).may_answer_on_faster_host("", turns) == expected
