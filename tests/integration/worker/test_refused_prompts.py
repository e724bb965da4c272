"""The shipped worker, on problems of which some exceed the policy's context."""

import asyncio

from rollex import TrainerState, connect_learner
from rollex.policies.transformer.tensors import build_fixed_weights
from rollex.protocol.queries import GetStatus
from tests.support.cluster import open_cluster, start_worker
from tests.support.problems import write_rows
from tests.support.scenario import WAIT_TIMEOUT_S


async def test_overlong_prompts_do_not_make_a_worker_back_off(tmp_path):
    digit_counts = [4 if index % 4 else 200 for index in range(100)]
    rows = [{"prompt": f"{i:0{count}d}+1=", "answer": "1"} for i, count in enumerate(digit_counts)]
    options = {"path": write_rows(tmp_path / "rows.jsonl", rows), "instruction": ""}
    overrides = {
        "run.policy": {"name": "transformer"},
        "run.environment": {"name": "math", "options": options},
        "run.sampling.max_tokens": 8,
    }
    state = TrainerState(bytes(build_fixed_weights().buffer), b"checkpoint")
    async with (
        open_cluster(tmp_path / "run", **overrides) as cluster,
        connect_learner(cluster.config_path) as client,
    ):
        await client.open_session(lambda: state)
        await start_worker(cluster, "laptop", "ana")

        async def count_failures():
            return (await cluster.ledger.query(GetStatus())).totals.lost_lease_counts.get(
                "failed", 0
            )

        # The worker has the lowest priority, so only each step has a timeout, and not their sum.
        while client.step < 10 or await count_failures() < 200:
            async with asyncio.timeout(WAIT_TIMEOUT_S):
                async for _ in client.stream_batches():
                    pass
                await client.publish_version(state)
        [log_path] = cluster.directory.rglob("worker-*.log")
        assert "connected to" in log_path.read_text()
        assert "backing off" not in log_path.read_text()
