"""An `int8` run on a real cluster, whose model directory only the learner has."""

import shutil
from pathlib import Path

import pytest

from rollex import TrainerState, connect_learner
from rollex.policies import load_policy
from rollex.protocol.queries import GetStatus
from tests.support.cluster import open_cluster, run_rollex, start_worker
from tests.support.int8_models import write_model
from tests.support.problems import write_rows

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")


def build_settings(tmp_path):
    rows = [{"question": f"a b {index}", "answer": "2"} for index in range(8)]
    path = write_rows(tmp_path / "train.jsonl", rows)
    return {
        "run.policy": {"name": "int8", "options": {"model": write_model(tmp_path / "model")}},
        "run.environment": {"name": "math", "options": {"path": path}},
        "run.sampling": {"max_tokens": 12, "temperature": 0.9, "top_p": 0.99},
        "run.verification.min_audit_rate": 1.0,
        "verifier.core_count": 1,
    }


def compute_log_probabilities(model, policy, sample):
    sequence = sample.build_sequence(policy.encode_prompt(sample.problem.prompt))
    targets = torch.tensor(sequence.target_ids)
    logits = model(torch.tensor(sequence.input_ids)[None]).logits[0, -len(targets) :] / 0.9
    return logits.log_softmax(-1).gather(1, targets[:, None])[:, 0].tolist()


async def test_run_needs_no_model_files_after_its_creation(tmp_path):
    settings = build_settings(tmp_path)
    torch.manual_seed(0)
    config = transformers.AutoConfig.from_pretrained(tmp_path / "model", initializer_range=0.1)
    model = transformers.AutoModelForCausalLM.from_config(config)
    async with (
        open_cluster(tmp_path / "cluster", **settings) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        policy, flags = load_policy(client.settings.policy), ["--config", cluster.directory]
        await client.open_session(lambda: TrainerState(policy.export_weights(model), b"0"))
        shutil.rmtree(tmp_path / "model")
        await start_worker(cluster, "worker", "ana")
        for _ in range(3):
            samples = [each async for batch in client.stream_batches() for each in batch.samples]
            await client.publish_version(TrainerState(policy.export_weights(model), b"0"))
        assert all(sample.record.is_reexecuted for sample in samples)
        assert not (await cluster.ledger.query(GetStatus())).ban_count
        shown = await run_rollex("sample", "show", samples[0].record.sample_id, *flags)
        assert "token IDs only" not in shown.stderr
        await run_rollex("run", "new", "--yes", *flags)
        await run_rollex("weights", "export", tmp_path / "exported", *flags)
    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "exported")
    assert transformers.AutoTokenizer.from_pretrained(tmp_path / "exported").encode("b") == [2]
    for sample in samples:
        for each in (model, exported):
            expected = compute_log_probabilities(each, policy, sample)
            assert list(sample.generation.log_probabilities) == pytest.approx(expected, abs=0.1)
    assert list(Path(cluster.directory).rglob("rollex.policy"))
