"""Workers and verifiers on a GPU agree with those on a CPU."""

import numpy as np
import pytest

from rollex import TrainerState, connect_learner
from rollex.cluster.local.supervisor import ROLLEX_COMMAND
from rollex.policies import load_policy
from rollex.policies.int8.tensors import create_seeded_file, view_tensors
from rollex.protocol.queries import ListWorkers
from tests.support.cluster import open_cluster
from tests.support.int8_models import write_model
from tests.support.problems import write_rows

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="it needs an NVIDIA GPU")

DEVICES = "cuda", "cpu"
MIN_SAMPLE_COUNT = 64


@pytest.mark.parametrize("verifier_device", DEVICES)
async def test_every_audit_passes_in_a_mixed_fleet(tmp_path, verifier_device):
    rows = [{"question": "a b " * 20 * index + "c", "answer": "2"} for index in range(8)]
    model = write_model(tmp_path / "model", hidden_size=256, num_attention_heads=4)
    settings = {
        "run.policy": {"name": "int8", "options": {"model": model}},
        "run.environment": {
            "name": "math",
            "options": {"path": write_rows(tmp_path / "train.jsonl", rows)},
        },
        "run.sampling": {"max_tokens": 100, "temperature": 0.9, "top_p": 0.95},
        "run.verification.min_audit_rate": 1.0,
        "verifier.core_count": 1,
        "verifier.device": verifier_device,
    }
    async with (
        open_cluster(tmp_path / "cluster", **settings) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        architecture = load_policy(client.settings.policy).architecture
        buffer, random = create_seeded_file(architecture), np.random.default_rng(0)
        await client.open_session(lambda: TrainerState(bytes(buffer), b"0"))
        for index, device in enumerate(DEVICES):
            name, flags = f"worker-{index}", ["--cores=1", f"--device={device}"]
            invite = await cluster.create_invite(name)
            cluster.add_worker(name, invite, flags, [*ROLLEX_COMMAND, "worker"])
            cluster.start_process(name)
        counts = []
        while len(counts) < len(DEVICES) or min(counts) < MIN_SAMPLE_COUNT:
            async for batch in client.stream_batches():
                assert all(sample.record.is_reexecuted for sample in batch.samples)
            for values in view_tensors(architecture, buffer).values():
                if values.ndim == 2:
                    values[random.random(values.shape) < 0.001] *= -1
            await client.publish_version(TrainerState(bytes(buffer), b"0"))
            workers = await cluster.ledger.query(ListWorkers())
            assert not any(worker.is_banned for worker in workers)
            counts = [worker.consumed_count for worker in workers]
            cluster.check_processes()
        print(f"{client.step} versions; samples trained on, by worker: {counts}")
