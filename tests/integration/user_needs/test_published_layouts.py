"""Rows in the layouts of published data sets train on a cluster of processes."""

import asyncio

from rollex.protocol.queries import GetStatus
from tests.support.cluster import open_cluster, start_worker, train_steps
from tests.support.code_layouts import CORRECT_PROGRAM, LAYOUTS, WRONG_PROGRAM, create_verl_row
from tests.support.plugins import install_plugins
from tests.support.problems import requires_sandbox, write_rows
from tests.support.scenario import WAIT_TIMEOUT_S

MATH_ROWS = {
    "dapo_math": create_verl_row('What is 30 + 4? End with a line "Answer: $Answer".', "34"),
    "deepscaler": {"problem": "What is 31 + 3?", "answer": "34", "solution": ""},
    "math": {"problem": "What is 32 + 2?", "level": "Level 1", "solution": r"So $\boxed{34}$."},
    "omni_math": {"domain": ["Algebra"], "problem": "33 + 1?", "solution": "Add.", "answer": "34"},
    "olympiad_bench": {"question": "17 + 17?", "solution": ["Add."], "final_answer": ["$34$"]},
}
REWARDS = {
    f"```python\n{CORRECT_PROGRAM}\n```\nAnswer: 34": 1,
    f"```python\n{WRONG_PROGRAM}\n```\nAnswer: 35": 0,
}


@requires_sandbox
async def test_each_layout_trains_with_correct_rewards(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    rows = {"math": [*MATH_ROWS.values()] * 2, "python": [row for row, _ in LAYOUTS.values()]}
    sets = {
        name: {
            "name": name,
            "weight": len(rows[name]),
            "options": {"path": write_rows(tmp_path / f"{name}.jsonl", rows[name])},
        }
        for name in rows
    }
    overrides = {
        "run.policy": {"name": "scripted", "options": {"completions": list(REWARDS)}},
        "run.environment": {"name": "mix", "options": sets},
        "run.sampling.max_tokens": 256,
        "run.group_size": 2,
        "verifier.process_count": 2,
    }
    problem_count, results = len(MATH_ROWS) + len(LAYOUTS), set()
    async with open_cluster(tmp_path / "run", **overrides) as cluster:
        await train_steps(cluster.config_path, 0)
        await start_worker(cluster, "laptop", "ana")
        async with asyncio.timeout(4 * WAIT_TIMEOUT_S):
            while len({index for index, _, reward in results if reward}) < problem_count:
                for sample in await train_steps(cluster.config_path, 1):
                    completion = bytes(sample.generation.token_ids.tolist()).decode()
                    assert sample.record.reward == REWARDS[completion], sample.record
                    results.add((sample.record.problem_index, completion, sample.record.reward))
        assert (await cluster.ledger.query(GetStatus())).ban_count == 0
    assert {index for index, _, _ in results} == set(range(problem_count))
    assert {completion for _, completion, _ in results} == set(REWARDS)
