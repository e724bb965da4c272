"""The example trainers' checkpoint files. Runs only with the `huggingface` extra."""

import runpy
import subprocess
import sys
from pathlib import Path

import pytest

from rollex import delete_checkpoints, finish_checkpoint
from rollex.protocol.run import PluginSpec
from rollex.protocol.settings import RunSettings
from tests.support.int8_models import write_seeded_model
from tests.unit.policies.test_huggingface import create_policy, torch

safetensors_torch = pytest.importorskip("safetensors.torch")

ROOT = Path(__file__).parents[3]


@pytest.fixture
def model_directory(tmp_path):
    (directory := tmp_path / "model").mkdir()
    torch.manual_seed(0)
    create_policy(directory).files.create_model().save_pretrained(directory)
    return directory


@pytest.mark.parametrize(
    ("example_name", "rank_count", "policy_name", "update_count"),
    [
        ("train_torchrun", 2, "huggingface", 6),
        ("train_torchrun", 2, "int8", 6),
        ("train_torchrun", 1, "huggingface", 6),
        # Its step without samples has no gradient.
        ("train_huggingface", 1, "int8", 5),
    ],
)
def test_resumed_ranks_reach_the_state_of_an_uninterrupted_run(
    example_name, rank_count, policy_name, update_count, model_directory, tmp_path, monkeypatch
):
    if policy_name == "int8":
        model_directory = write_seeded_model(tmp_path / "int8-model")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if sys.platform == "linux" else "lo0")
    command = [sys.executable, "-m", "torch.distributed.run", f"--nproc-per-node={rank_count}"]
    command += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    command += [ROOT / "tests/support/torchrun_resumes.py", example_name, policy_name]
    command += [model_directory, tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr

    expected, resumed = (
        safetensors_torch.load_file(*(tmp_path / name).glob("*/*.safetensors"))
        for name in ("uninterrupted", "resumed")
    )
    assert expected["model.norm.weight/step"] == update_count
    assert expected["model.norm.weight/exp_avg_sq"].min() > 0
    torch.testing.assert_close(resumed, expected, rtol=0, atol=0)


@pytest.fixture
def trainers(model_directory, tmp_path):
    """A fenced trainer and its successor, with one checkpoint directory."""
    example = runpy.run_path(ROOT / "examples" / "train_huggingface.py")
    settings = RunSettings(policy=PluginSpec("huggingface", {"model": str(model_directory)}))
    return [example["Trainer"](settings, 0.01, tmp_path / "checkpoints") for _ in range(2)]


def test_fenced_trainer_cannot_overwrite_the_checkpoint_of_its_successor(trainers, monkeypatch):
    fenced, successor = trainers
    save_file = safetensors_torch.save_file

    def write_and_interleave(tensors, path):
        """The fenced trainer writes its file just after the successor has, and then dies."""
        save_file(tensors, path)
        if is_fenced_trainer:
            raise SystemExit
        is_fenced_trainer.append(True)
        with pytest.raises(SystemExit):
            fenced.save_checkpoint({"value": torch.zeros(1)})

    is_fenced_trainer = []
    monkeypatch.setattr(safetensors_torch, "save_file", write_and_interleave)
    checkpoint = successor.save_checkpoint({"value": torch.ones(1)})
    assert is_fenced_trainer
    assert successor.read_checkpoint(checkpoint)["value"] == 1


def test_fenced_trainer_cannot_delete_an_equal_checkpoint_of_its_successor(trainers):
    fenced, successor = (trainer.export_state({}).checkpoint() for trainer in trainers)
    assert fenced.digest == successor.digest
    delete_checkpoints([fenced.uri])
    assert trainers[1].read_checkpoint(successor)


def test_full_disk_leaves_no_partial_checkpoint(trainers, monkeypatch):
    def write_and_fail(_tensors, path):
        path.with_name(".temporary").touch()
        raise OSError("No space left on device")

    monkeypatch.setattr(safetensors_torch, "save_file", write_and_fail)
    with pytest.raises(OSError, match="No space"):
        trainers[0].export_state({}).checkpoint()
    assert not list(trainers[0].directory.iterdir())


def test_checkpoint_file_of_an_earlier_release_is_read(trainers, tmp_path):
    safetensors_torch.save_file({"value": torch.ones(1)}, path := tmp_path / "5.safetensors")
    assert trainers[0].read_checkpoint(finish_checkpoint(path))["value"] == 1
