"""What a learner checks before it resumes a run or publishes a version."""

import pytest
import safetensors.numpy

from rollex.environments.math_problems import MathEnvironment
from rollex.learner.batches import TrainerState
from rollex.learner.client import LearnerClient
from rollex.policies.transformer.tensors import build_fixed_weights
from rollex.protocol.errors import RollexError
from rollex.protocol.run import PluginSpec, Problem
from tests.support.problems import write_rows
from tests.support.volunteers import MemoryCluster, open_memory_cluster


async def resume_problems(cluster):
    learner = LearnerClient(cluster.learner.settings, cluster.ledger, cluster.stores)
    await learner.open_session(pytest.fail)
    return learner.problems


async def test_a_run_resumes_with_the_problems_that_0_4_0_stored(tmp_path, monkeypatch):
    path = write_rows(tmp_path / "train.jsonl", [{"question": "?", "answer": "1e-3"}])
    stored = [Problem("?", {"rules_version": 2, "answer": "1e-3"})]
    monkeypatch.setattr(MathEnvironment, "iterate_problems", lambda _self: stored)
    async with open_memory_cluster(environment=PluginSpec("math", {"path": path})) as cluster:
        monkeypatch.undo()
        assert await resume_problems(cluster) == stored


async def test_a_run_does_not_resume_with_an_edited_answer(tmp_path):
    path = write_rows(tmp_path / "train.jsonl", [{"question": "?", "answer": 1}])
    async with open_memory_cluster(environment=PluginSpec("math", {"path": path})) as cluster:
        assert await resume_problems(cluster) == cluster.learner.problems
        write_rows(tmp_path / "train.jsonl", [{"question": "?", "answer": 2}])
        with pytest.raises(RollexError, match="differ from the 1 that"):
            await resume_problems(cluster)


async def test_weights_that_the_policy_cannot_load_are_not_published(monkeypatch):
    policy, weights = PluginSpec("transformer"), build_fixed_weights().buffer
    prefixed = {
        f"module.{name}": tensor for name, tensor in safetensors.numpy.load(weights).items()
    }
    valid, invalid = (
        TrainerState(weights, b"0"),
        TrainerState(safetensors.numpy.save(prefixed), b"0"),
    )
    monkeypatch.setattr(MemoryCluster, "_create_trainer_state", lambda _self: invalid)
    with pytest.raises(RollexError, match=r"module\."):
        async with open_memory_cluster(policy=policy):
            pass
    monkeypatch.setattr(MemoryCluster, "_create_trainer_state", lambda _self: valid)
    async with open_memory_cluster(policy=policy) as cluster:
        with pytest.raises(RollexError, match=r"module\."):
            await cluster.learner.publish_version(invalid)
        assert await cluster.learner.publish_version(valid) == 1
