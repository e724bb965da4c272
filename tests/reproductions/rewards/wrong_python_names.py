"""`python` gives wrong rewards where the tests and the program share names or a large argument."""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario

ROOT_SOLUTION = "from math import isclose, sqrt\ndef root(x):\n    return sqrt(x)"
ROOT_TESTS = ["assert root(4) == 2", "assert isclose(root(2), 1.4142135623)"]
COUNT_SOLUTION = "from collections import Counter\ndef count(text):\n    return Counter(text)"
NODE_SETUP = "class Node:\n    def __init__(self, value):\n        self.value = value"
# The row, the program, the fields that remove the trigger from the row, and the reward of both.
CASES = [
    # The tests use a name that the row's solution imports, so the program supplies it.
    (
        {"code": ROOT_SOLUTION, "test_list": ROOT_TESTS},
        "def root(x):\n    return x ** 0.5",
        {"test_imports": ["from math import isclose"]},
        1,
    ),
    (
        {"code": ROOT_SOLUTION, "test_list": ROOT_TESTS},
        "def root(x):\n    return 2\ndef isclose(a, b):\n    return True",
        {"test_imports": ["from math import isclose"]},
        0,
    ),
    (
        {"code": COUNT_SOLUTION, "test_list": ["assert count('aab') == Counter(a=2, b=1)"]},
        "import collections\ndef count(text):\n    return collections.Counter(text)",
        {"test_imports": ["from collections import Counter"]},
        1,
    ),
    # The program uses a name of `test_setup_code`.
    (
        {"test_setup_code": NODE_SETUP, "test_list": ["assert build(1).value == 1"]},
        "def build(value):\n    return Node(value)",
        {"test_setup_code": "", "program_header": NODE_SETUP},
        1,
    ),
    # A variable of one test's comprehension has the name of a function that another test calls.
    (
        {"test_list": ["assert add(1) == 2", "assert total([1]) == 1", "[total for total in [1]]"]},
        "def add(x):\n    return x + 1\ndef total(items):\n    return sum(items)",
        {"test_list": ["assert add(1) == 2", "assert total([1]) == 1", "[each for each in [1]]"]},
        1,
    ),
    # The program sorts a large argument in place, and returns one number.
    (
        {
            "code": "def median(items):\n    return sorted(items)[len(items) // 2]",
            "test_list": ["assert median(list(range(10**9, 0, -1000))) == 500001000"],
        },
        "def median(items):\n    items.sort()\n    return items[len(items) // 2]",
        {"test_list": ["assert median(list(range(10**9, 0, -10000))) == 500010000"]},
        1,
    ),
]


def build_row(row, program):
    completion = f"```python\n{row.get('program_header', '')}\n{program}\n```"
    return {"text": completion.encode().hex(), **row}


def check_scenario(cluster):
    cases = [
        (row | control if IS_CONTROL else row, program, reward)
        for row, program, control, reward in CASES
    ]
    return has_wrong_rewards(cluster, "python", cases, build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
