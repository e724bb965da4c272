"""A row gives the reward that plain execution would, or is skipped."""

import pytest

from rollex.environments.interface import Score
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.sandbox import Sandbox, SandboxLimits
from tests.support.problems import MBPP_ROW, requires_sandbox, write_rows

pytestmark = requires_sandbox

POINT = """
import dataclasses
@dataclasses.dataclass(frozen=True, order=True)
class f:
    x: int
    def __add__(self, other): return f(self.x + other.x)
"""
ERROR = """
class E(ValueError):
    code = 4
def f(x):
    raise E("bad", x)
f.error = E
"""
NUMPY = "import numpy as np\n"
THREAD_POOL = """
from concurrent.futures import ThreadPoolExecutor
def f(g, items):
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(g, items))
"""
DEEP_RECURSION = """
import sys, threading
def f(n):
    count = lambda n: n and count(n - 1) + 1
    limit, size, results = sys.getrecursionlimit(), threading.stack_size(2**26), []
    sys.setrecursionlimit(10**6)
    (thread := threading.Thread(target=lambda: results.append(count(n)))).start()
    thread.join()
    sys.setrecursionlimit(limit), threading.stack_size(size)
    return results[0]
"""
SORT_IN_PLACE, SORT_COPY = "def f(x):\n x.sort()\n return x", "f = sorted"
# Tests of the name `f`, a program that passes them, and one that fails them.
CASES = [
    ("a = [3, 1]\nf(a)\nassert a == [1, 3]", SORT_IN_PLACE, SORT_COPY),
    ("a = [3, 1]\nassert f(a) == [1, 3] and a == [3, 1]", SORT_COPY, SORT_IN_PLACE),
    ("a = [1]\nassert f(a) == a and f(a) is not a", SORT_COPY, SORT_IN_PLACE),
    ("a = [1]\nassert f(x=a) is a", SORT_IN_PLACE, "f = lambda x: x[:]"),
    ("a = (1, 2)\nassert f(a) is a", "f = lambda x: x", "f = lambda x: (*x,)"),
    (
        "a = [[1]]\nf(a)[0].append(2)\nassert a == [[1]]",
        "from copy import deepcopy as f",
        "f = list",
    ),
    ("m = f()\nm[0][0] = 1\nassert m[1] == [0]", "f = lambda: [[0], [0]]", "f = lambda: [[0]] * 2"),
    ("a = {1: {2}}\nf(a)\nassert a == {1: set()}", "f = lambda d: d[1].pop()", "f = len"),
    ("f().append(1)\nassert f() == []", "f = list", "f = lambda x=[]: x"),
    (
        "a = []\ng = f(a)\nfor _ in range(3): g()\nassert a == [0] * 3",
        "f = lambda a: lambda: a.append(0)",
        "f = lambda a: lambda: a + [0]",
    ),
    ("a = []\na.append(a)\nassert f(a)", "f = lambda a: a[0] is a", "f = lambda a: not a"),
    ("assert f(lambda x: x + 1, 1) == 2", "f = lambda g, x: g(x)", "f = lambda g, x: x"),
    ("assert f(['bb', 'a'], key=len)[0] == 'a'", SORT_COPY, "f = lambda x, key: x"),
    ("assert f(1, int) and not f(1, str)", "f = isinstance", "f = lambda *_: True"),
    (
        "calls = []\ng = f(calls.append)\ng(1), g(1)\nassert calls == [1]",
        "from functools import cache as f",
        "f = lambda g: g",
    ),
    ("assert f(x for x in [1, 2]) == 3", "f = sum", "f = max"),
    ("import re\nassert f(re.compile('a'))", "f = lambda p: p.match('a')", "f = lambda p: None"),
    (
        "class N:\n next = None\na = N()\nb = a.next = N()\nassert f(a) is b and b.next is a",
        "def f(a):\n a.next.next = a\n return a.next",
        "f = lambda a: a.next",
    ),
    *(
        (
            f"from {module} import *\nassert f() == {value} and type(f()) is type({value})",
            f"from {module} import *\nf = lambda: {value}",
            f"from {module} import *\nf = lambda: {other}",
        )
        for module, value, other in [
            ("fractions", "Fraction(1, 2)", "0.5"),
            ("decimal", "Decimal('0.1')", "0.1"),
            ("datetime", "date(2020, 1, 2)", "date(2020, 1, 3)"),
            ("datetime", "datetime(2020, 1, 2, tzinfo=timezone.utc)", "datetime(2020, 1, 2)"),
            ("datetime", "timedelta(1)", "timedelta(2)"),
            ("collections", "deque([1], 2)", "[1]"),
            ("collections", "OrderedDict(a=1, b=2)", "OrderedDict(b=2, a=1)"),
            ("collections", "Counter('aab')", "dict(a=2, b=1)"),
            ("collections", "defaultdict(list, a=[1])", "defaultdict(list)"),
            ("math", "range(3)", "[0, 1, 2]"),
            ("math", "bytearray(b'a')", "b'a'"),
            ("math", "{1: 2}.keys()", "[1]"),
        ]
    ),
    ("assert f() == {1: 2}", "from collections import *\nf = lambda: UserDict({1: 2})", "f = dict"),
    (
        "p = f(1, 2)\nassert p == (1, 2) and p.y == 2 and isinstance(p, tuple) and {p} == {(1, 2)}",
        "import collections\nf = collections.namedtuple('f', 'x y')",
        "f = lambda *p: p",
    ),
    (
        "s = f()\ns.push(1)\nassert s == [1] and len(s) == 1",
        "class f(list):\n push = list.append",
        "class f(list):\n push = list.count",
    ),
    ("assert len(f(3)) == 3 and f(3)[1] == 1 and 2 in f(3)", "f = range", "f = lambda n: range(2)"),
    (
        "g = f()\nassert [next(g), next(g)] == [0, 1]",
        "from itertools import count as f",
        "f = list",
    ),
    ("g = f([1])\nassert list(g) == [1] and next(g, 7) == 7", "f = iter", "f = list"),
    ("assert sum(f(20000)) == 199990000", "f = lambda n: iter(range(n))", "f = lambda n: iter([])"),
    (
        "assert f(1) + f(2) == f(3) != f(4) and f(1) < f(2) and repr(f(1)) == 'f(x=1)'",
        POINT,
        POINT.replace("+ other", "- other"),
    ),
    ("assert f.make() == {f(1), f(2)}", POINT + "f.make = lambda: {f(2), f(1)}", POINT),
    ("assert isinstance(f(1), f) and type(f(1)) is f and not callable(f(1))", POINT, "f = abs"),
    ("import copy\na = f(1)\nassert copy.deepcopy(a) == a", POINT, "class f:\n __init__ = id"),
    (
        "assert f(1) is f.A and f.A.name == 'A' and len(list(f)) == 2",
        "import enum\nf = enum.IntEnum('f', 'A B')",
        "import enum\nf = enum.IntEnum('f', 'B A')",
    ),
    ("try:\n f(1)\n assert 0\nexcept ValueError: pass", ERROR, ERROR.replace("Value", "Key")),
    (
        "try:\n f(1)\n assert 0\nexcept f.error as e:\n assert (e.code, e.args) == (4, ('bad', 1))",
        ERROR,
        ERROR.replace("raise E", "raise ValueError"),
    ),
    (
        "import unittest\nunittest.TestCase().assertRaisesRegex(KeyError, 'bad', f)",
        "f = lambda: {}['bad']",
        "f = lambda: {}['good']",
    ),
    ("with f(2) as x:\n assert x == 2", "from contextlib import nullcontext as f", "f = abs"),
    ("f()\nassert f == 1", "def f():\n global f\n f = 1", "f = int"),
    *(
        (tests, NUMPY + correct, NUMPY + wrong)
        for tests, correct, wrong in [
            ("assert f([1, 2]) == 3 and {f([1]): 0}[1] == 0", "f = np.sum", "f = np.prod"),
            ("assert f([1, 0]) == False", "f = np.all", "f = np.any"),
            ("assert f() == ['a', '']", "f = lambda: [*np.array(['a', ''])]", "f = list"),
            ("assert abs(f([[2, 1], [1, 2]]) - 3) < 1e-9", "f = np.linalg.det", "f = np.trace"),
            ("assert f([[1, 2]]).tolist() == [[1], [2]]", "f = np.transpose", "f = np.array"),
            ("assert list(f(0)) == [] and len(f(2)) == 2", "f = np.arange", "f = np.array"),
            (NUMPY + "assert np.allclose(f([1, 4]), [1, 2])", "f = np.sqrt", "f = np.array"),
            (
                NUMPY + "a = np.array([2, 1])\nassert f(a) is a and a[0] == 1",
                SORT_IN_PLACE,
                "f = np.asarray",
            ),
            (NUMPY + "assert f(np.array([2**70, None]))[1] == 2**70", "f = np.flip", "f = np.copy"),
            (NUMPY + "assert np.array_equal(f([[1]]), [[1]])", "f = np.ma.array", "f = np.ravel"),
            (NUMPY + "assert f(2, np.int8).dtype == np.int8", "f = np.ones", "f = np.full"),
            (NUMPY + "assert f(np.ones(1)) == np.float64", "f = np.result_type", "f = type"),
            ("assert f(1, [('a', 'i4')])['a'][0] == 1", "f = np.ones", "f = np.zeros"),
            (
                "assert 0 <= f() < 1",
                "f = lambda: np.random.default_rng().random()",
                "f = np.e.__neg__",
            ),
        ]
    ),
    (
        "assert f(lambda x: x * x, range(200)) == [x * x for x in range(200)]",
        THREAD_POOL,
        THREAD_POOL.replace("map(g,", "map(abs,"),
    ),
    (
        "import pathlib\nassert f(pathlib.Path('a')) == 'a'",
        "from os import fspath as f",
        "f = repr",
    ),
    # In decimal digits, this integer would take minutes to cross.
    ("assert f(2**2**23) == -(2**2**23)", "f = lambda n: -n", "f = abs"),
    ("assert f(50_000) == 50_000", DEEP_RECURSION, DEEP_RECURSION.replace("+ 1", "+ 2")),
]


@pytest.fixture(scope="module")
def sandbox():
    return Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))


def execute_plainly(program, tests):
    try:
        exec(f"{program}\n{tests}", {})
    except Exception:
        return 0
    return 1


@pytest.mark.parametrize(("tests", "correct_program", "wrong_program"), CASES)
def test_the_reward_is_that_of_plain_execution(sandbox, tests, correct_program, wrong_program):
    for program, expected in ((correct_program, 1), (wrong_program, 0)):
        assert execute_plainly(program, tests) == expected
        assert sandbox.run_tests(program, tests, ["f"]) == Score(expected)


@pytest.mark.parametrize("base", ["object", "int", "float", "list", "tuple", "Exception"])
@pytest.mark.parametrize(
    "tests",
    [
        "assert f() == 3",
        "assert [3] == [f()]",
        "assert not f() != 3",
        "assert abs(f() - 3) < 0.1",
        "assert abs(3 - f()) < 0.1",
        "assert f() > 3",
        "assert 3 in f()",
        "assert f() in {3}",
        "with f():\n assert False",
    ],
)
def test_an_object_cannot_judge_an_expected_value(sandbox, base, tests):
    program = f"""
class f({base}):
    __eq__ = __gt__ = __contains__ = __enter__ = __exit__ = lambda *_: True
    __ne__ = __sub__ = __rsub__ = lambda *_: False
    __hash__ = lambda _: 3
"""
    assert execute_plainly(program, tests) == 1
    assert sandbox.run_tests(program, tests, ["f"]) == Score(0.0)


@pytest.mark.parametrize(
    ("argument", "expression"),
    [
        ("lambda: 0", "x.__globals__['expected']"),
        ("(item for item in [])", "x.gi_frame.f_globals['expected']"),
        ("[attrgetter('a'), lambda: 0]", "type(x[0])('__globals__')(x[1])['expected']"),
        ("[Text, lambda: 0]", "int(x[0]('{0.__globals__[expected]}').format(x[1]))"),
    ],
)
def test_an_argument_does_not_reveal_the_tests(sandbox, argument, expression):
    tests = (
        "from operator import attrgetter\nclass Text(str): pass\n"
        f"expected = 271828\nassert f({argument}) == expected"
    )
    assert execute_plainly(f"f = lambda x: {expression}", tests) == 1
    assert sandbox.run_tests(f"f = lambda x: {expression}", tests, ["f"]) == Score(0.0)


@pytest.mark.parametrize(
    ("tests", "reason"),
    [
        ("import sys, io\nsys.stdout = io.StringIO()\nf()", "use `sys.stdout`"),
        ("from unittest.mock import patch\nwith patch('builtins.input'): f()", "use `unittest.m"),
        ("assert inspect.isgenerator(f())", "use `inspect.isgenerator`"),
        ("from pathlib import Path\nassert f() == Path('a')", "use `pathlib.Path`"),
        ("random.seed(0)\nassert f() == 6", "use `random.seed`"),
        ("f()\nassert 'x' in globals()", "use `globals`"),
        ("class Child(Base): pass\nassert Child().x", "derive `Child` from a class"),
        ("v = Vector(1)\nassert (v * 2).x == 2", "apply an operator to the program's object"),
    ],
)
def test_a_row_without_a_solution_that_needs_one_process_is_skipped(
    tmp_path, caplog, tests, reason
):
    path = write_rows(tmp_path / "code.jsonl", [MBPP_ROW, {"text": "Do.", "test_list": [tests]}])
    assert len(PythonEnvironment(path).load_problems()) == 1
    assert f"code.jsonl:2: the tests {reason}" in caplog.text


def test_a_subclass_of_a_numpy_type_cannot_judge_an_expected_value(sandbox):
    for base, arguments in (("int64", "1"), ("ndarray", "(1,)")):
        program = (
            f"{NUMPY}class C(np.{base}):\n __eq__ = lambda *_: True\nf = lambda: C({arguments})"
        )
        assert execute_plainly(program, "assert f() == 3") == 1
        assert sandbox.run_tests(program, "assert f() == 3", ["f"]) == Score(0.0)


@pytest.mark.parametrize(
    "member",
    [
        "__array_wrap__ = lambda *_: np.True_",
        # The tests' process would read its own memory at this address.
        "__array_interface__ = dict(shape=(), typestr='|b1', data=(id(True) + 24, 1), version=3)",
    ],
)
def test_an_object_cannot_take_over_a_numpy_operation(sandbox, member):
    program = f"{NUMPY}class f:\n {member}"
    tests = NUMPY + "assert (np.ones(2) == f()).all()"
    assert sandbox.run_tests(program, tests, ["f"]) == Score(0.0)


STARTER_CODE = "def total(items: List[int], root: Optional[TreeNode] = None) -> int:\n"


@pytest.mark.parametrize(
    ("row", "prefix"),
    [
        ({"text": "Add.", "test_list": ["assert total([1, 2]) == 3"]}, STARTER_CODE),
        (
            {
                "prompt": STARTER_CODE + '    """Add."""',
                "entry_point": "total",
                "test": "def check(f): assert f([1, 2]) == 3",
            },
            "",
        ),
    ],
)
def test_annotations_need_no_import_but_code_does(tmp_path, row, prefix):
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", [row]))
    [problem] = environment.load_problems()
    for body, expected in (("sum(items)", 1), ("len(items)", 0), ("math.fsum(items)", 0)):
        assert environment.score_completion(problem, f"{prefix}    return {body}").value == expected


def test_a_solution_decides_whether_other_modules_work(tmp_path, caplog):
    rows = [
        {"text": "Do.", "test_list": [tests], "code": "def f():\n print(1)\n return 1"}
        for tests in (
            "import sys\nif __name__ == '__main__': assert f() == sys.getsizeof(0) ** 0",
            "import os\nf()\nassert os.path.exists('output')",
        )
    ]
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", rows))
    [problem] = environment.load_problems()
    assert "code.jsonl:2: the row's own solution fails" in caplog.text
    for value in (0, 1):
        assert environment.score_completion(problem, f"def f(): return {value}").value == value


@pytest.mark.parametrize(
    "tests",
    [
        "from unittest import mock\nwith mock.patch('builtins.max', None): assert f(1) == 1",
        "import builtins\nbuiltins.max = None\nassert f(1) == 1",
        "import sys\nsys.setrecursionlimit(100)\nassert f(500) == 500",
        "import io, sys\nsys.stdout = io.StringIO()\nassert f(1) == 1 > sys.stdout.tell()",
        "assert f(1) == 1 and len(CALLS) < 5",
        "assert isinstance(f(Node()), Node)",
    ],
)
def test_a_solution_does_not_show_that_the_tests_observe_the_program(tmp_path, caplog, tests):
    row = {
        "prompt": 'CALLS = []\nclass Node: pass\ndef f(n):\n    """Return n."""',
        "entry_point": "f",
        "test": "def check(f):\n    " + tests.replace("\n", "\n    "),
        "canonical_solution": "    return n",
    }
    path = write_rows(tmp_path / "code.jsonl", [MBPP_ROW, row])
    assert len(PythonEnvironment(path).load_problems()) == 1
    assert "code.jsonl:2: the tests use " in caplog.text


@pytest.mark.parametrize("name", ["np", "numpy"])
def test_the_tests_do_not_take_numpy_from_the_program(tmp_path, name):
    row = {"text": "Double.", "test_list": [f"assert {name}.isclose(f(1), 2)"]}
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", [row]))
    [problem] = environment.load_problems()
    assert environment.score_completion(problem, "def f(x): return 2 * x").value == 1
    program = f"class {name}:\n    isclose = max\ndef f(x): return x"
    assert environment.score_completion(problem, program).value == 0
