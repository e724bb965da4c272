"""Workers of a running cluster sample from the prompt that a trainer's `AutoTokenizer` gives."""

import msgspec
import pytest

from rollex import TrainerState, connect_learner
from rollex.exchange.machine import Exchange
from rollex.protocol.run import PluginSpec
from tests.support.cluster import open_cluster, start_worker
from tests.support.problems import write_rows
from tests.unit.exchange.test_migration import CLUSTERS
from tests.unit.policies.test_huggingface import huggingface, torch
from tests.unit.policies.test_huggingface_prompts import (
    LAYOUTS,
    encode_with_transformers,
    write_model,
)

MESSAGES = [
    {"role": "assistant", "content": "", "tool_calls": [{"name": "add"}]},
    {"role": "user", "content": "1+1"},
]


async def test_log_probabilities_are_those_of_the_prompt_of_auto_tokenizer(tmp_path):
    directory = write_model(tmp_path, *LAYOUTS["token map"], max_position_embeddings=64)
    model = huggingface.HuggingFacePolicy(directory).files.create_model()
    path = write_rows(tmp_path / "train.jsonl", [{"question": MESSAGES, "answer": "2"}])
    run = {
        "run.policy": {"name": "huggingface", "options": {"model": directory}},
        "run.environment": {"name": "math", "options": {"path": path}},
        "run.sampling": {"max_tokens": 4, "temperature": 1.0},
        "verifier.process_count": 1,
    }
    async with (
        open_cluster(tmp_path / "cluster", **run) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        await client.open_session(
            lambda: TrainerState(huggingface.export_weights(model, torch.float32), b"0")
        )
        await start_worker(cluster, "worker", "ana")
        samples = [sample async for batch in client.stream_batches() for sample in batch.samples]
    assert samples
    for sample in samples:
        sequence = sample.build_sequence(encode_with_transformers(directory, MESSAGES))
        targets = torch.tensor(sequence.target_ids)
        logits = model(torch.tensor(sequence.input_ids)[None]).logits[0, -len(targets) :]
        expected = logits.log_softmax(-1).gather(1, targets[:, None])[:, 0].tolist()
        assert list(sequence.log_probabilities) == pytest.approx(expected, abs=1e-3)


def test_run_of_an_earlier_release_keeps_its_tokenizer():
    snapshot_format, state = msgspec.msgpack.decode(CLUSTERS[0][0])
    for owner in (state["cell"], state["root"]):
        for holder in (owner["settings"], owner["run"]["description"]):
            holder["policy"] = {"name": "huggingface", "options": {"model": "a"}}
    state = Exchange.decode_snapshot(msgspec.msgpack.encode((snapshot_format, state))).state
    expected = PluginSpec("huggingface", {"model": "a", "use_auto_tokenizer": False})
    for owner in (state.cell, state.root):
        assert owner.settings.policy == owner.run.description.policy == expected
