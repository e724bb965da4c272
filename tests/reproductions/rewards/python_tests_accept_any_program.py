"""`python` keeps rows whose tests cannot fail in the sandbox, and rewards a wrong program.

A row may be skipped instead of scored. With --control, each row's assertion runs.
"""

import asyncio

from rewards_harness import IS_CONTROL, TIMEOUT_S, read_rewards, run_scenario, start_servers

SOLUTION = "def add(a, b):\n    return a + b"
WRONG_COMPLETION = "```python\ndef add(a, b):\n    return 0\n```"
ASSERTION = "assert add(1, 2) == 3"
TEST_FUNCTION = f"def test_add():\n    {ASSERTION}\n"
# A row's tests, and those tests without the trigger.
CASES = [
    # As a script, these two fail the wrong program.
    (f"{TEST_FUNCTION}if __name__ == '__main__':\n    test_add()", f"{TEST_FUNCTION}test_add()"),
    (f"if __name__ == '__main__':\n    {ASSERTION}", ASSERTION),
    # Nothing calls the function.
    (f"def run_tests():\n    {ASSERTION}", f"def run_tests():\n    {ASSERTION}\nrun_tests()"),
    (f"{TEST_FUNCTION}def main():\n    test_add()", f"{TEST_FUNCTION}test_add()"),
    # Nothing raises.
    ("add(1, 2) == 3", ASSERTION),
    ("assert (add(1, 2) == 3, 'wrong sum')", f"{ASSERTION}, 'wrong sum'"),
    # The run needs one valid row.
    (ASSERTION, ASSERTION),
]


def check_scenario(cluster):
    rows = [
        {"text": WRONG_COMPLETION.encode().hex(), "code": SOLUTION, "test_list": [case[IS_CONTROL]]}
        for case in CASES
    ]
    start_servers(cluster, "python", rows)
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    rewards = asyncio.run(asyncio.wait_for(read_rewards(cluster), TIMEOUT_S))
    print(f"rewards of the wrong program, by problem index: {dict(sorted(rewards.items()))}")
    return any(rewards.values())


if __name__ == "__main__":
    run_scenario(check_scenario)
