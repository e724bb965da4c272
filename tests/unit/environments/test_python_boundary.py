"""Rewards of `python` that depend on the boundary between its two processes."""

import pytest

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.rows import parse_script_row
from rollex.environments.sandbox import Sandbox, SandboxError, SandboxLimits
from rollex.environments.sandbox.sets import create_frozenset
from tests.support.problems import MBPP_ROW, requires_sandbox, write_rows
from tests.unit.environments.test_python_plain_execution import execute_plainly

pytestmark = requires_sandbox

SUMS = """
import itertools
class f:
    def __init__(self, items):
        self.items = items
        self.sums = [0, *itertools.accumulate(items)]
    def query(self, index):
        return self.sums[index]
    def get_first(self):
        return self.items[0]
    def set_first(self, value):
        self.items[0] = value
"""
QUERIES = """
items = list(range(100000))
sums = f(items)
for i in range({}): assert sums.query(i) == i * (i - 1) // 2
"""
DIVISORS = "import functools\nf = functools.cache(lambda n: [d for d in (1, 2, 3) if n % d == 0])"
VECTOR = """
class f:
    def __init__(self, x): pass
    def __add__(self, other): return self
    def __eq__(self, other): return {0}
    def __ne__(self, other): return not ({0})
"""
TRIE = "class Trie:\n def __contains__(self, word): return word == 'ab'\nf = Trie"
COUNTED_HELPER = "def is_bad(i):\n    {}\n    return i >= 700\n"


@pytest.fixture(scope="module")
def sandbox():
    return Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))


def check_plain_reward(sandbox, program, tests, expected):
    assert execute_plainly(program, tests) == expected
    assert sandbox.run_tests(program, tests, ["f"]) == Score(expected)


def count_loaded_rows(tmp_path, row):
    path = write_rows(tmp_path / "code.jsonl", [MBPP_ROW, row])
    return len(PythonEnvironment(path, timeout_s=30).load_problems()) - 1


def build_human_eval_row(definitions, assertion):
    prompt = f'{definitions}\ndef f(n):\n    """Do it."""\n'
    return {"prompt": prompt, "entry_point": "f", "test": f"def check(candidate):\n {assertion}\n"}


@pytest.mark.parametrize(
    ("program", "tests"),
    [
        (SUMS, QUERIES.format(10000)),
        (DIVISORS, "results = [f(n) for n in range(10000)]\nassert results[6] == [1, 2, 3]"),
    ],
)
def test_an_idle_container_does_not_slow_later_calls(sandbox, program, tests):
    check_plain_reward(sandbox, program, tests, 1)


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ("items[0] = 7\nassert sums.get_first() == 7", 1),
        ("items[0] = 7\nassert sums.get_first() == 0", 0),
        ("sums.set_first(7)\nassert items[0] == 7", 1),
        ("sums.set_first(7)\nassert items[0] == 0", 0),
        ("while items[0] == 0: sums.set_first(7)", 1),
        ("items[0] = 7\nassert f(items).get_first() == 0\nitems[0] = 0", 0),
    ],
)
def test_a_change_of_an_idle_container_is_seen(sandbox, statements, expected):
    check_plain_reward(sandbox, SUMS, QUERIES.format(50) + statements, expected)


@pytest.mark.parametrize("pair", ["(i, i)", "[i, i % 10]"])
def test_a_result_may_have_250000_pairs(sandbox, pair):
    program = f"f = lambda: [{pair} for i in range(250000)]"
    check_plain_reward(sandbox, program, "assert len(f()) == 250000", 1)


@pytest.mark.parametrize("tests", ["assert f(1) + f(2) == f(3)", "assert not f(1) != f(3)"])
@pytest.mark.parametrize(
    "program",
    [
        VECTOR.format("True"),
        VECTOR.format("type(other) is not object"),
        VECTOR.format("True") + "import rollex.environments.sandbox.proxies as module\n"
        "module._equals_everything = lambda *_: False",
    ],
)
def test_an_object_that_equals_everything_fails(sandbox, program, tests):
    assert sandbox.run_tests(program, tests, ["f"]) == Score(0.0)


@pytest.mark.parametrize(
    "tests",
    [
        "with f():\n assert f.compute() == 42",
        "with f():\n result = f.compute()\n assert result == 42",
        "try:\n with f(): {}[0]\nexcept KeyError: pass\nelse: assert False",
    ],
)
def test_a_context_manager_cannot_skip_an_assertion(sandbox, tests):
    program = "class f:\n __enter__ = lambda *_: None\n __exit__ = lambda *_: {}\n compute = {}"
    assert sandbox.run_tests(program.format(False, "lambda: 42"), tests, ["f"]) == Score(1.0)
    assert sandbox.run_tests(program.format(True, "lambda: 1 / 0"), tests, ["f"]) == Score(0.0)


def test_waits_for_a_processor_extend_the_timeout_up_to_a_limit(monkeypatch):
    starved_sandbox = Sandbox(SandboxLimits(timeout_s=0.2, memory_mb=200))
    monkeypatch.setattr("rollex.environments.sandbox.runner.measure_cpu_wait", lambda _pid: 10**6)
    assert starved_sandbox.run_tests("import time\ntime.sleep(0.5)", "", []) == Score(1.0)
    monkeypatch.setattr("rollex.environments.sandbox.runner._MAX_TOTAL_TIME_S", 1.0, raising=False)
    score = starved_sandbox.run_tests("import time\ntime.sleep(30)", "", [])
    assert score == Score(0.0, ScoreStatus.TIMEOUT)


def test_a_row_with_a_context_manager_needs_a_solution(tmp_path):
    row = {"text": "Do.", "test_list": ["with ignore(KeyError): {}[0]"]}
    assert count_loaded_rows(tmp_path, row) == 0


@pytest.mark.parametrize(
    ("definitions", "assertion", "expected_count"),
    [
        ("CALLS = []\n" + COUNTED_HELPER.format("CALLS.append(i)"), "assert len(CALLS) <= 20", 0),
        ("N = 0\n" + COUNTED_HELPER.format("global N; N += 1"), "assert N <= 20", 0),
        (COUNTED_HELPER.format("is_bad.n += 1") + "is_bad.n = 0", "assert is_bad.n <= 20", 0),
        ("CALLS = []\ndef count_calls(): return len(CALLS)", "assert count_calls() <= 20", 0),
        ("DEFAULTS = {'a': 1}", "assert candidate(1) and DEFAULTS == {'a': 1}", 0),
        ("class Node: pass", "assert candidate(Node()) == 1", 0),
        ("LIMIT = 10**9 + 7\ndef encode(n): return n % LIMIT", "assert candidate(encode(1))", 1),
        ("CACHE = {}\nclass Node: pass", "assert candidate(1) == 1", 1),
    ],
)
def test_a_row_whose_tests_use_the_prompt_s_state_is_skipped(
    tmp_path, definitions, assertion, expected_count
):
    row = build_human_eval_row(definitions, assertion)
    assert count_loaded_rows(tmp_path, row) == expected_count


@pytest.mark.parametrize(
    ("program", "tests"),
    [
        ("f = lambda g: (g.__name__, g.__doc__)", "assert f(lambda: 0) == ('<lambda>', None)"),
        (
            "from datetime import *\nclass Zone(tzinfo):\n utcoffset = lambda *_: timedelta(0)\n"
            "f = lambda: datetime(2020, 1, 2, tzinfo=Zone())",
            "assert f().year == 2020 and not f().utcoffset()",
        ),
        ("from re import findall as f", "import re\nassert f(re.compile('(?i)a'), 'A') == ['A']"),
    ],
)
def test_an_object_keeps_its_name_and_base_class(sandbox, program, tests):
    check_plain_reward(sandbox, program, tests, 1)


@pytest.mark.parametrize("value", ["time(1, 30, fold=1)", "datetime(2020, 11, 1, 1, 30, fold=1)"])
def test_a_time_keeps_its_fold(sandbox, value):
    program = f"from datetime import *\nf = lambda: {value}"
    check_plain_reward(sandbox, program, "assert f().fold == 1", 1)


@pytest.mark.parametrize(
    ("program", "tests"),
    [
        (TRIE, "assert 'ab' in f()"),
        ("f = lambda: next(iter([]))", "try: f()\nexcept StopIteration: pass"),
        ("def f(): raise SystemExit", "try: f()\nexcept SystemExit: pass"),
        (
            "def f(): raise KeyError from ValueError()",
            "try: f()\nexcept KeyError as error: assert error.__cause__",
        ),
        ("f = dict.keys", "d = {}\nkeys = f(d)\nd[1] = 2\nassert 1 in keys"),
        ("f = lambda x=(1, 2): x", "assert f() is f()"),
        ("def f(): yield", "from typing import Generator\nassert isinstance(f(), Generator)"),
    ],
)
def test_a_row_without_a_solution_is_skipped_or_solvable(tmp_path, sandbox, program, tests):
    is_skipped = count_loaded_rows(tmp_path, {"text": "Do.", "test_list": [tests]}) == 0
    assert is_skipped or sandbox.run_tests(program, tests, ["f"]) == Score(1.0)


@pytest.mark.parametrize(
    "tests",
    [
        "items = f()\nassert 1 in items and len(items) == 2",
        "assert f(1) == [1] and 2 in f(2)",
        "assert f() in (1, 2)",
        "assert f() is None",
        "assert Singleton() is Singleton()",
        "try: next(f())\nexcept StopIteration: pass",
    ],
)
def test_a_solvable_row_without_a_solution_is_loaded(tmp_path, tests):
    assert count_loaded_rows(tmp_path, {"text": "Do.", "test_list": [tests]}) == 1


@pytest.mark.parametrize(
    "expression",
    [
        *("set([7, 15])", "set([15, 7])", "frozenset([7, 15, 23])", "{40, 8, 24, 56, 0, 16}"),
        "{(i, -i) for i in range(12)}",
        "(s := set(range(999)), [s.remove(i) for i in range(999) if i not in (1, 512)])[0]",
        *("{i * i * 7919 % 10007 for i in range(500)}", "frozenset(map(str, range(300)))"),
    ],
)
def test_a_set_keeps_its_iteration_order(sandbox, expression):
    tests = f"assert list(f()) == list({expression})"
    check_plain_reward(sandbox, f"def f(): return {expression}", tests, 1)
    check_plain_reward(sandbox, "f = lambda s: [*s]", f"s = {expression}\nassert f(s) == [*s]", 1)


RANDOM_SET_CHANGES = """
import random
def change_set(items, seed):
    generator = random.Random(seed)
    for _ in range(generator.choice([0, 1, 3, 20, 200])):
        number = generator.randrange(generator.choice([16, 300, 10**6]))
        item = generator.choice([number, -number, str(number), (number, 1), number / 4])
        action = generator.randrange(40)
        if action == 0: items -= set(range(number % 300))
        elif action == 1: items.update(dict.fromkeys(range(number % 50)))
        elif action < seed % 30 and items: items.pop()
        elif action > 35: items.discard(number)
        else: items.add(item)
    return frozenset(items)
"""


def test_a_set_that_both_processes_change_has_the_order_of_a_local_one(sandbox):
    tests = f"""{RANDOM_SET_CHANGES}
for first_seed in range(0, 900, 6):
    shared, local = set(), set()
    for seed in range(first_seed, first_seed + 6):
        frozen = (f if seed % 2 else change_set)(shared, seed)
        assert type(frozen) is frozenset and list(frozen) == list(change_set(local, seed))
        assert list(shared) == list(local) and shared == local and {{frozen: 1}}[frozenset(local)]
"""
    check_plain_reward(sandbox, f"{RANDOM_SET_CHANGES}\nf = change_set", tests, 1)


@pytest.mark.parametrize("layout", [(8, 0, "80", "ff"), (64, 7, "1", "0"), (3, -5, "4", "fff")])
def test_a_false_layout_leaves_a_set_s_items(layout):
    assert create_frozenset(layout, "item") == {"item"}


def test_round_trips_extend_the_timeout(monkeypatch):
    monkeypatch.setattr(
        "rollex.environments.sandbox.runner._ROUND_TRIP_ALLOWANCE_S", 0.02, raising=False
    )
    limited_sandbox = Sandbox(SandboxLimits(timeout_s=1, memory_mb=200))
    tests = "for i in range(1000): assert f(i) == i\nimport time\ntime.sleep(2)"
    assert limited_sandbox.run_tests("f = abs", tests, ["f"]) == Score(1.0)


def test_a_program_cannot_report_round_trips(sandbox):
    program = (
        "import os\nfor i in (1, 2, *range(7, 32)):\n try: os.write(i, b'.')\n except OSError: 0"
    )
    assert sandbox.measure_tests(program, "print('text', flush=True)", []) == (Score(1.0), 0)


@pytest.mark.parametrize(
    "tests", ["for i in range(10**6 * 3): assert f(i)", "i = 0\nwhile i < 10**6 * 3: i = f(i)"]
)
def test_tests_whose_round_trips_use_up_the_time_give_no_score(sandbox, monkeypatch, tests):
    monkeypatch.setattr("rollex.environments.sandbox.runner._MAX_TOTAL_TIME_S", 10.0)
    with pytest.raises(SandboxError, match="the score is unknown"):
        sandbox.run_tests("f = lambda i: i + 1", tests, ["f"])


@pytest.mark.parametrize(
    ("tests", "status"),
    [
        ("node = Node()\nwhile node: node = node.next", ScoreStatus.TIMEOUT),
        ("for i in range(10**6): assert Node().next\nassert not Node().next", ScoreStatus.SCORED),
    ],
)
def test_a_wrong_program_scores_0_although_round_trips_use_up_the_time(
    sandbox, monkeypatch, tests, status
):
    monkeypatch.setattr("rollex.environments.sandbox.runner._MAX_TOTAL_TIME_S", 10.0)
    program = "class Node:\n    next = property(lambda self: self)"
    assert sandbox.run_tests(program, tests, ["Node"]) == Score(0.0, status)


@pytest.mark.parametrize("rules_version", [1, 2, 3])
def test_a_run_keeps_the_problems_of_the_release_that_created_it(tmp_path, rules_version):
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", [MBPP_ROW]))
    [problem] = stored = [parse_script_row(MBPP_ROW, rules_version)]
    assert environment.reload_problems(stored) == stored
    assert environment.score_completion(problem, MBPP_ROW["code"]) == Score(1.0)


def test_a_solution_shows_the_number_of_calls(tmp_path, monkeypatch, caplog):
    name = "rollex.environments.python_problems.environment.MAX_ROUND_TRIP_COUNT"
    monkeypatch.setattr(name, 500, raising=False)
    tests = "i = 0\nwhile i < 1000: i = f(i)"
    row = {"text": "Do.", "test_list": [tests], "code": "def f(i): return i + 1"}
    assert count_loaded_rows(tmp_path, row) == 0
    assert "code.jsonl:2" in caplog.text
    assert "1,000 round trips" in caplog.text


def test_a_row_whose_solution_times_out_is_skipped(tmp_path):
    row = MBPP_ROW | {"text": "Wait.", "code": "import time\ntime.sleep(60)"}
    path = write_rows(tmp_path / "code.jsonl", [MBPP_ROW, row])
    assert len(PythonEnvironment(path, timeout_s=3).load_problems()) == 1


@pytest.mark.parametrize(
    ("expression", "tests", "expected"),
    [
        ("[math.nan]", "assert f(0) == [math.nan]", 1),
        ("[float('nan')]", "assert f(0) == [math.nan]", 0),
        ("[float('nan')]", "assert f(0) == f(0)", 0),
        ("x[:]", "items = [float('nan')]\nassert f(items) == items", 1),
        ("float('nan')", "assert math.isnan(f(0))", 1),
    ],
)
def test_nan_keeps_its_identity(sandbox, expression, tests, expected):
    program = f"import math\nf = lambda x: {expression}"
    check_plain_reward(sandbox, program, f"import math\n{tests}", expected)


def test_only_the_program_s_messages_have_a_size_limit(sandbox):
    check_plain_reward(sandbox, "f = lambda x: len(x)", "assert f('a' * 9**7 * 2) == 9**7 * 2", 1)
    assert sandbox.run_tests("f = lambda: 'a' * 9**7 * 2", "f()", ["f"]) == Score(0.0)


def test_a_view_of_keys_does_not_reveal_the_values(sandbox):
    program, tests = "f = lambda keys: keys.mapping[1]", "assert f({1: 42}.keys()) == 42"
    assert execute_plainly(program, tests) == 1
    assert sandbox.run_tests(program, tests, ["f"]) == Score(0.0)
