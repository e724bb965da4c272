"""`python` keeps rows with an uncalled test, or with a `__main__` block that fails every program.

A row may be skipped instead of scored. With --control, the test is called and the block is absent.
"""

import asyncio

from rewards_harness import (
    IS_CONTROL,
    TIMEOUT_S,
    build_state,
    read_rewards,
    run_scenario,
    start_servers,
)

from rollex import connect_learner

ASSERTION = "assert add(1, 2) == 3"
TEST_FUNCTION = f"assert add(0, 0) == 0\ndef test_add():\n    {ASSERTION}"
MAIN_GUARD = f"{ASSERTION}\nif __name__ == '__main__':\n    "
# A row's tests, those tests without the trigger, the program's result, and the expected reward.
CASES = [
    (TEST_FUNCTION, f"{TEST_FUNCTION}\ntest_add()", "0", 0),
    (f"{MAIN_GUARD}raise SystemExit(0)", ASSERTION, "a + b", 1),
    (f"{MAIN_GUARD}print(add(int(input()), 1))", ASSERTION, "b + a", 1),
    # The run needs one valid row.
    (ASSERTION, ASSERTION, "a + b + 0", 1),
]


def encode_completion(result):
    return f"```python\ndef add(a, b):\n    return {result}\n```".encode().hex()


async def read_prompt_rewards(cluster):
    rewards = await read_rewards(cluster)
    async with connect_learner(cluster.directory / "operator.toml") as client:
        await client.open_session(lambda: build_state(0))
        return {client.problems[index].prompt.split()[0]: rewards[index] for index in rewards}


def check_scenario(cluster):
    rows = [{"text": encode_completion(case[2]), "test_list": [case[IS_CONTROL]]} for case in CASES]
    start_servers(cluster, "python", rows)
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    rewards = asyncio.run(asyncio.wait_for(read_prompt_rewards(cluster), TIMEOUT_S))
    wrong_tests = [
        row["test_list"]
        for row, (*_, expected) in zip(rows, CASES, strict=True)
        if rewards.get(row["text"], expected) != expected
    ]
    print(f"{len(wrong_tests)} rows give a wrong reward: {wrong_tests}")
    return bool(wrong_tests)


if __name__ == "__main__":
    run_scenario(check_scenario)
