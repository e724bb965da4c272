"""The torchrun example on two CPU ranks. It runs only with the `huggingface` extra."""

import asyncio
import re
import subprocess
import sys
from pathlib import Path

from rollex.protocol.blobs import compute_digest
from rollex.protocol.queries import GetStatus, ListSteps
from tests.support.cluster import PARITY_RUN, open_cluster, start_worker
from tests.support.plugins import install_plugins
from tests.unit.policies.test_huggingface import create_policy, huggingface, torch
from tests.unit.policies.test_huggingface_export import list_values

EXAMPLE_PATH = Path(__file__).parents[3] / "examples" / "train_torchrun.py"


async def run_example(cluster, checkpoint_directory, until_version):
    """Return (rank, version, sample count) for each step of each rank."""
    command = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2"]
    command += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    command += [EXAMPLE_PATH, f"--config={cluster.config_path}", "--learning-rate=0.01"]
    command += [f"--checkpoint-dir={checkpoint_directory}", f"--until-version={until_version}"]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    steps = re.findall(r"rank (\d): version (\d) from (\d+) samples", result.stdout)
    return sorted(tuple(map(int, step)) for step in steps)


async def test_two_ranks_train_a_sharded_model_and_resume(tmp_path, monkeypatch):
    from safetensors.torch import load, load_file

    install_plugins(tmp_path / "plugins", monkeypatch)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if sys.platform == "linux" else "lo0")
    model_directory, checkpoint_directory = tmp_path / "model", tmp_path / "checkpoints"
    model_directory.mkdir()
    torch.manual_seed(0)
    model = create_policy(model_directory).files.create_model().bfloat16().float()
    model.save_pretrained(model_directory)
    run = {
        "run.policy": {"name": "huggingface", "options": {"model": str(model_directory)}},
        **PARITY_RUN,
    }
    async with open_cluster(tmp_path / "cluster", **run) as cluster:
        await start_worker(cluster, "worker", "ana")
        for versions in ([1, 2], [3]):
            steps = await run_example(cluster, checkpoint_directory, versions[-1])
            assert steps == [(rank, version, 8) for rank in (0, 1) for version in versions]
        hashes = [step.weights_hash for step in await cluster.ledger.query(ListSteps())]
        assert (await cluster.ledger.query(GetStatus())).banned_worker_count == 0

    assert len(set(hashes)) == 4
    assert compute_digest(huggingface.export_weights(model)) == hashes[0]
    tensors = load_file(*checkpoint_directory.glob("*/*.safetensors"))
    initial = list_values(model)
    for name, parameter in model.named_parameters():
        assert tensors[f"{name}/step"] == 3
        parameter.data.copy_(tensors[f"{name}/value"])
    weights = huggingface.export_weights(model)
    assert compute_digest(weights) == hashes[-1]
    # The steps are far below the grid of bfloat16, on which a pretrained model starts.
    update = list_values(model) - initial
    model.load_state_dict(load(weights), strict=False)
    assert (list_values(model) - initial) @ update / (update @ update) > 0.5
