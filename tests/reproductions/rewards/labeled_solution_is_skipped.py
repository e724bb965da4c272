"""`math` skips a row whose solution is "The answer is 42.", although it can read that value.

With --control, the same texts are in the `answer` field.
"""

import asyncio

from rewards_harness import IS_CONTROL, TIMEOUT_S, read_rewards, run_scenario, start_servers

REFERENCES = ["42", "The answer is 42.", "The final answer is $42$.", "So the answer is 42."]


def check_scenario(cluster):
    field = "answer" if IS_CONTROL else "solution"
    rows = [
        {"problem": f"{b'#### 42'.hex()} {index}", field: reference}
        for index, reference in enumerate(REFERENCES)
    ]
    start_servers(cluster, "math", rows)
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    rewards = asyncio.run(asyncio.wait_for(read_rewards(cluster), TIMEOUT_S))
    print(f"the rewards by problem are {rewards}; expected {len(rows)} rewards of 1")
    return sum(rewards.values()) != len(rows)


if __name__ == "__main__":
    run_scenario(check_scenario)
