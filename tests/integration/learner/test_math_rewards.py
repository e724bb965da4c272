"""The rewards of `math` that a trainer receives from a running cluster."""

import asyncio

import pytest

from rollex import connect_learner
from rollex.environments.math_problems import MathEnvironment
from rollex.protocol.queries import GetStatus
from rollex.protocol.run import Problem
from tests.support.cluster import build_trainer_state, open_cluster, start_worker, train_steps
from tests.support.plugins import install_plugins
from tests.support.problems import write_rows
from tests.support.scenario import WAIT_TIMEOUT_S

REWARDS = {
    "Answer: 34": 1,
    "<answer>34 cm</answer>": 1,
    r"\boxed{34}": 1,
    "#### 34 or 35": 0,
    r"\boxed{30 + 4}": 0,
}
PROMPT = "A ribbon of 30 cm grows by 4 cm. How long is it?"


@pytest.fixture
def overrides(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    rows = [{"problem": PROMPT, "final_answer": [r"34 \mathrm{~cm}"]}] * 10
    rows += [{"problem": PROMPT, "answer": ""}]
    path = write_rows(tmp_path / "rows.jsonl", rows)
    return {
        "run.policy": {"name": "scripted", "options": {"completions": list(REWARDS)}},
        "run.environment": {"name": "math", "options": {"path": path}},
        "run.sampling.max_tokens": 64,
    }


async def collect_rewards(cluster):
    """Train until each completion has arrived, and return the pairs of completion and reward."""
    pairs = set()
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while {completion for completion, _ in pairs} != set(REWARDS):
            for sample in await train_steps(cluster.config_path, 1):
                completion = bytes(sample.generation.token_ids.tolist()).decode()
                pairs.add((completion, sample.record.reward))
    return pairs


async def test_the_trainer_gets_the_rewards_of_the_contract(tmp_path, overrides):
    async with open_cluster(tmp_path / "run", **overrides) as cluster:
        await train_steps(cluster.config_path, 0)
        await start_worker(cluster, "laptop", "ana")
        assert await collect_rewards(cluster) == set(REWARDS.items())
        assert (await cluster.ledger.query(GetStatus())).ban_count == 0


async def test_a_run_of_0_6_0_continues_and_no_claim_convicts(tmp_path, monkeypatch, overrides):
    stored = [Problem(PROMPT, {"rules_version": 4, "answer": r"34 \mathrm{~cm}"})]
    async with open_cluster(tmp_path / "run", **overrides) as cluster:
        with monkeypatch.context() as earlier_release:
            earlier_release.setattr(MathEnvironment, "iterate_problems", lambda _self: stored)
            async with connect_learner(cluster.config_path) as client:
                await client.open_session(lambda: build_trainer_state(0))
        # Its claims are higher than the scores, as those under other rules can be.
        await start_worker(cluster, "laptop", "ana", cheat="fake-score")
        assert await collect_rewards(cluster) == set(REWARDS.items())
        assert (await cluster.ledger.query(GetStatus())).ban_count == 0
