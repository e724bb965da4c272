"""An `int8` run on a real cluster, whose model directory only the learner has."""

import contextlib
import shutil

import pytest

from rollex import TrainerState, connect_learner
from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.cluster.local.processes import LocalCluster
from rollex.policies import load_policy
from rollex.policies.int8.probe import create_seeded_weights
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.queries import GetStatus
from tests.integration.cluster.test_cell_operations import wait_for_cell
from tests.support.cluster import (
    SYNTHETIC_RUN,
    open_cluster,
    run_rollex,
    start_worker,
    wait_for_status,
)
from tests.support.int8_models import write_model
from tests.support.problems import write_rows
from tests.support.scenario import poll_until
from tests.support.waiting import wait_until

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
        doctor = ["doctor", f"--invite={await cluster.create_invite()}", "--data-dir"]
        assert "sample model" in (await run_rollex(*doctor, tmp_path / "new")).stdout
        await start_worker(cluster, "worker", "ana")
        for _ in range(3):
            samples = [each async for batch in client.stream_batches() for each in batch.samples]
            await client.publish_version(TrainerState(policy.export_weights(model), b"0"))
        assert all(sample.record.is_reexecuted for sample in samples)
        assert not (await cluster.ledger.query(GetStatus())).banned_worker_count
        shown = await run_rollex("sample", "show", samples[0].record.sample_id, *flags)
        assert "token IDs only" not in shown.stderr
        [cached_path] = cluster.directory.rglob("rollex-run.policy")
        findings = (await run_rollex(*doctor, cached_path.parent)).stdout
        assert "gives the operator's result" in findings
        assert "processes: 1, threads in each: 1, samples at once: 32" in findings
        await run_rollex("run", "new", "--yes", *flags)
        await run_rollex("weights", "export", tmp_path / "exported", *flags)
    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "exported")
    assert transformers.AutoTokenizer.from_pretrained(tmp_path / "exported").encode("b") == [2]
    for sample in samples:
        for each in (model, exported):
            expected = compute_log_probabilities(each, policy, sample)
            assert list(sample.generation.log_probabilities) == pytest.approx(expected, abs=0.1)


@pytest.mark.parametrize("has_ended", [False, True])
async def test_restore_brings_back_the_model_files(tmp_path, has_ended):
    async with open_cluster(tmp_path / "cluster", **build_settings(tmp_path)) as cluster:
        flags, path = ["--config", cluster.directory], tmp_path / "backup.tar"
        server_names = [*cluster.processes]
        async with connect_learner(cluster.directory) as client:
            weights = create_seeded_weights(load_policy(client.settings.policy).architecture, 0)
            await client.open_session(lambda: TrainerState(weights.buffer, b"0"))
        shutil.rmtree(tmp_path / "model")
        if has_ended:
            await run_rollex("run", "new", "--yes", *flags)
        await run_rollex("backup", "create", path, "--index=0", *flags)
        for name in server_names:
            await cluster.stop_process(name)
        for index in range(LEDGER_NODE_COUNT):
            shutil.rmtree(cluster.get_data_directory(f"ledger-{index}"))
        await run_rollex("backup", "restore", path, "--index=0", *flags)
        for name in server_names:
            cluster.start_process(name)
        await cluster.wait_for_quorum()
        await run_rollex("weights", "export", tmp_path / "exported", *flags)
        assert (tmp_path / "exported" / "tokenizer.json").exists()
        if not has_ended:
            await start_worker(cluster, "worker", "ana")
            await wait_for_status(cluster, lambda status: status.sample_counts["verified"])


async def test_workers_of_every_cell_get_the_model_file_again_if_it_is_damaged(tmp_path):
    overrides = SYNTHETIC_RUN | build_settings(tmp_path)
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=overrides) as cluster:
        async with connect_learner(cluster.directory) as client:
            weights = create_seeded_weights(load_policy(client.settings.policy).architecture, 0)
            await client.open_session(lambda: TrainerState(weights.buffer, b"0"))
            await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
            shutil.rmtree(tmp_path / "model")
            for index in range(2):
                await start_worker(cluster, "worker", f"account-{index}")
                await wait_for_cell(cluster, index, lambda status: status.enrolled_worker_count)
            cell_indexes = set()

            async def train_and_check_cells():
                async for batch in client.stream_batches():
                    cell_indexes.update(
                        get_sample_cell_index(each.record.sample_id) for each in batch.samples
                    )
                await client.publish_version(TrainerState(weights.buffer, b"0"))
                return len(cell_indexes) == 2

            await poll_until(train_and_check_cells)
        name = [*cluster.processes][-1]
        await cluster.stop_process(name)
        path = cluster.get_data_directory(name) / "rollex-run.policy"
        content = path.read_bytes()
        path.write_bytes(content[:-1])
        cluster.start_process(name)

        def is_repaired():
            with contextlib.suppress(FileNotFoundError):
                return path.read_bytes() == content

        await wait_until(is_repaired)
