"""The training loop that docs/ml-engineer.md prints, on a real cluster with a tool."""

import asyncio
import re
from pathlib import Path

import pytest

import rollex
from rollex.protocol.queries import GetStatus
from tests.integration.learner.test_tools import build_math_environment
from tests.support.cluster import PARITY_RUN, open_cluster, start_worker
from tests.support.int8_models import write_seeded_model

pytest.importorskip("transformers")

GUIDE_PATH = Path(__file__).parents[3] / "docs/ml-engineer.md"


def run_printed_loop(until_version):
    [source] = re.findall(r"```python\n(.*?)```", GUIDE_PATH.read_text("utf-8"), re.DOTALL)
    assert "client.step < 1000" in source
    source = source.replace("client.step < 1000", f"client.step < {until_version}")
    exec(source, namespace := {})
    return namespace


async def test_printed_loop_screens_resumes_and_masks_tool_output(tmp_path, monkeypatch):
    model_path = str(write_seeded_model(tmp_path / "model", initializer_range=0.1))
    settings = {
        "run.policy": {"name": "int8", "options": {"model": model_path}},
        "run.environment": build_math_environment(tmp_path),
        "run.sampling": {"max_tokens": 60, "temperature": 0.7},
        "run.min_batch_samples": 10,
        "run.max_batch_samples": 10,
        "run.verification": PARITY_RUN["run.verification"],
        "verifier.core_count": 1,
    }
    screened_samples, forward_passes = [], []
    create_screen, compute_weights = rollex.create_screen, rollex.compute_importance_weights

    def create_recording_screen(client, compute_logits):
        screen = create_screen(client, compute_logits)
        return lambda samples: screened_samples.extend(samples) or screen(samples)

    def record_forward_pass(current, sampled):
        current.retain_grad()
        forward_passes.append((current, sampled))
        return compute_weights(current, sampled)

    monkeypatch.setattr(rollex, "create_screen", create_recording_screen)
    monkeypatch.chdir(tmp_path)
    async with open_cluster(tmp_path / "rollex-data", **settings) as cluster:
        await start_worker(cluster, "worker", "ana")
        await asyncio.to_thread(run_printed_loop, 1)
        namespace = await asyncio.to_thread(run_printed_loop, 2)
        assert not (await cluster.ledger.query(GetStatus())).banned_worker_count
    assert {state["step"].item() for state in namespace["optimizer"].state.values()} == {2}

    # Every reward of the seeded model is 0, so the loop's gradients are 0 too.
    monkeypatch.setattr(rollex, "compute_importance_weights", record_forward_pass)
    episode = next(s for s in screened_samples if s.completion_length > s.record.token_count)
    episode.advantage = 1.0
    namespace["compute_loss"](episode).backward()
    [(current, sampled)] = forward_passes
    loss_mask = episode.build_sequence([], applies_loss_mask=True).loss_mask
    assert (current.grad < 0).tolist() == loss_mask.tolist()
    assert current[loss_mask].tolist() == pytest.approx(sampled[loss_mask].tolist(), abs=0.2)
