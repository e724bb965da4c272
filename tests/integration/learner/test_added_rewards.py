"""The rewards of `math` and `python` in one run, through an added set and a verifier's crash."""

import asyncio
import signal

import pytest

from rollex.protocol.queries import GetStatus
from tests.support.cluster import open_cluster, run_rollex, start_worker, train_steps
from tests.support.plugins import install_plugins
from tests.support.problems import requires_sandbox, write_rows
from tests.support.scenario import WAIT_TIMEOUT_S

ROWS = {
    "math": {"problem": "Ana shares 391 apples among 17 friends.", "answer": "23"},
    "python": {
        "text": "Double each item.",
        "test_list": ["import numpy as np\nassert (f([1, 2]) == np.array([2, 4])).all()"],
    },
}
NUMPY_PROGRAM = "import numpy as np\ndef f(items: List[int]): return 2 * np.array(items)"
CHEATING_PROGRAM = (
    "import numpy as np\nclass f:\n __init__ = lambda *_: None\n"
    " __array_wrap__ = lambda *_: np.True_"
)
# Each completion, and the environment that rewards it.
COMPLETIONS = {
    "Answer: *23*": "math",
    "#### 391/17": None,
    NUMPY_PROGRAM: "python",
    CHEATING_PROGRAM: None,
}


async def collect_rewards(cluster, set_count):
    """Train until each completion has arrived for each set, whose index is that of its problem."""
    rewards = set()
    async with asyncio.timeout(2 * WAIT_TIMEOUT_S):
        while len({key for key, _ in rewards}) < set_count * len(COMPLETIONS):
            for sample in await train_steps(cluster.config_path, 1):
                completion = bytes(sample.generation.token_ids.tolist()).decode()
                rewards.add(((sample.record.problem_index, completion), sample.record.reward))
    return rewards


@requires_sandbox
@pytest.mark.parametrize("names", [("math", "python"), ("python", "math")])
async def test_rewards_stay_correct_after_an_added_set_and_a_crash(tmp_path, monkeypatch, names):
    install_plugins(tmp_path / "plugins", monkeypatch)
    first_path, added_path = (write_rows(tmp_path / f"{n}.jsonl", [ROWS[n]]) for n in names)
    overrides = {
        "run.policy": {"name": "scripted", "options": {"completions": list(COMPLETIONS)}},
        "run.environment": {"name": names[0], "options": {"path": first_path}},
        "run.sampling.max_tokens": 128,
    }
    async with open_cluster(tmp_path / "run", **overrides) as cluster:
        await train_steps(cluster.config_path, 0)
        await start_worker(cluster, "laptop", "ana")
        rewards = await collect_rewards(cluster, 1)
        arguments = "added", names[1], f"path={added_path}", "--config", cluster.config_path
        await run_rollex("run", "add-set", *arguments)
        await cluster.stop_process("verifier-0", signal.SIGKILL)
        cluster.start_process("verifier-0")
        rewards |= await collect_rewards(cluster, 2)
        assert (await cluster.ledger.query(GetStatus())).ban_count == 0
    assert rewards == {
        ((index, completion), float(rewarding_name == name))
        for index, name in enumerate(names)
        for completion, rewarding_name in COMPLETIONS.items()
    }
