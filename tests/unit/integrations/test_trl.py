"""The TRL trainer on fixed samples. Runs only with the `trl` extra."""

import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from rollex import ConfigError, CorruptDataError, TrainerState
from tests.support.int8_models import write_seeded_model

trl = pytest.importorskip("trl")

import torch  # noqa: E402
from accelerate import Accelerator, DistributedType  # noqa: E402
from transformers import AutoModelForCausalLM  # noqa: E402

from rollex.policies import load_policy  # noqa: E402
from tests.support.trl_fixed_samples import (  # noqa: E402
    SAMPLING,
    FixedSampleClient,
    create_samples,
    train_step,
)
from tests.support.trl_trainer import create_trainer  # noqa: E402


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return write_seeded_model(tmp_path_factory.mktemp("model"))


@pytest.fixture
def client(model_directory):
    return FixedSampleClient(model_directory, create_samples())


def compute_expected_gradients(client, loss_type, skipped_index=None):
    """One sample at a time, without TRL, padding or `compute_importance_weights`."""
    policy = load_policy(client.settings.policy)
    model = AutoModelForCausalLM.from_pretrained(client.settings.policy.options["model"])
    losses = []
    for index, sample in enumerate(client.samples):
        prompt_ids = policy.encode_prompt(sample.problem.prompt)
        sequence = sample.build_sequence(prompt_ids, applies_loss_mask=True)
        targets = torch.tensor(sequence.target_ids)
        logits = model(torch.tensor(sequence.input_ids)[None]).logits[0, -len(targets) :]
        current = (logits / sample.record.sampling.temperature).log_softmax(-1)
        current = current[range(len(targets)), targets]
        ratios = (current.detach() - torch.tensor(sequence.log_probabilities)).exp()
        if index != skipped_index:
            losses.append(-(ratios.clamp(max=2) * current * sample.advantage)[sequence.loss_mask])
    means = torch.cat(losses) if loss_type == "dapo" else torch.stack([e.mean() for e in losses])
    means.mean().backward()
    return {name: parameter.grad for name, parameter in model.named_parameters()}


def assert_equal_gradients(actual, expected):
    torch.testing.assert_close(actual, expected, rtol=1e-3, atol=2e-6)


# Seven samples in 4 passes need a padding row, and in 16 leave passes without a sample.
@pytest.mark.parametrize(("loss_type", "pass_count"), [("dapo", 4), ("grpo", 4), ("grpo", 16)])
def test_gradient_has_importance_weights_and_masks(client, tmp_path, loss_type, pass_count):
    options = {"loss_type": loss_type, "gradient_accumulation_steps": pass_count}
    gradients, trainer = train_step(client, tmp_path, **options)
    assert_equal_gradients(gradients, compute_expected_gradients(client, loss_type))
    logs = trainer.state.log_history[0]
    assert (logs["sample_count"], logs["reward"]) == (7, pytest.approx(3 / 7))
    assert 0 < logs["importance_weight/truncated_ratio"] < 1
    assert client.states[1].metrics["loss"] == logs["loss"]


@pytest.mark.parametrize("loss_type", ["bnpo", "cispo", "dr_grpo", "luspo", "sapo", "vespo"])
def test_gradient_is_proportional_to_importance_weights(model_directory, tmp_path, loss_type):
    def compute_norm(offset):
        client = FixedSampleClient(model_directory, create_samples(offset))
        gradients, _ = train_step(client, tmp_path, loss_type=loss_type)
        return gradients["lm_head.weight"].norm()

    # With these offsets, no weight is truncated.
    assert compute_norm(1.5) / compute_norm(2.5) == pytest.approx(torch.e, rel=1e-3)


def test_only_samples_that_reached_max_tokens_count_as_truncated(client, tmp_path):
    gradients, _ = train_step(client, tmp_path, mask_truncated_completions=True)
    assert_equal_gradients(gradients, compute_expected_gradients(client, "dapo", skipped_index=3))


@pytest.mark.parametrize("loss_type", ["dapo", "grpo", "bnpo", "cispo", "luspo", "vespo"])
def test_step_without_samples_has_no_gradient(model_directory, tmp_path, loss_type):
    client = FixedSampleClient(model_directory, [])
    gradients, trainer = train_step(client, tmp_path, loss_type=loss_type, beta=0.1)
    assert all(not gradient.any() for gradient in gradients.values())
    assert (client.step, trainer.state.log_history[0]["sample_count"]) == (1, 0)


def test_two_ranks_with_unequal_shares_compute_the_gradient_of_one(
    client, model_directory, tmp_path, monkeypatch
):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if sys.platform == "linux" else "lo0")
    command = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2"]
    command += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    command += ["-m", "tests.support.trl_fixed_samples", model_directory, tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[3])
    assert result.returncode == 0, result.stderr
    for loss_type in ("dapo", "grpo"):
        expected = compute_expected_gradients(client, loss_type)
        for rank in range(2):
            assert_equal_gradients(torch.load(tmp_path / f"{loss_type}-{rank}.pt"), expected)


@pytest.mark.parametrize(
    ("policy_name", "options"),
    [("int8", {"lora_rank": 4, "bf16": True}), ("huggingface", {"save_strategy": "epoch"})],
)
def test_resumed_trainer_publishes_the_same_weights(
    model_directory, tmp_path, policy_name, options
):
    def train_versions(*max_step_counts):
        client = FixedSampleClient(model_directory, create_samples(), policy_name)
        for count in max_step_counts:
            trainer = create_trainer(client, tmp_path, max_steps=count, beta=0.1, **options)
            trainer.train()
        assert client.states[-1].metrics["kl"] > 0
        return [state.weights for state in client.states]

    expected = train_versions(3)
    assert len(set(expected)) == 4
    assert train_versions(1, 3, 3) == expected


def test_new_run_continues_from_the_checkpoint_of_another(client, tmp_path):
    create_trainer(client, tmp_path, max_steps=2).train()
    client.step = 0
    create_trainer(client, tmp_path, max_steps=1).train()
    assert len({state.weights for state in client.states}) == 4


@pytest.mark.parametrize("pass_count", [1, 4])
def test_loss_uses_each_samples_temperature(client, tmp_path, pass_count):
    for sample, temperature in zip(client.samples, (1.2, 0.3, 1.2), strict=False):
        sample.record = replace(sample.record, sampling=replace(SAMPLING, temperature=temperature))
    gradients, trainer = train_step(
        client, tmp_path, gradient_accumulation_steps=pass_count, beta=1
    )
    assert_equal_gradients(gradients, compute_expected_gradients(client, "dapo"))
    assert trainer.state.log_history[0]["kl"] == pytest.approx(0, abs=1e-6)


LONG_ROPE = {"rope_type": "longrope", "short_factor": [1.0] * 32, "long_factor": [8.0] * 32}


# The longest sample has 14 tokens. The longest prompt and the longest completion have 15.
@pytest.mark.parametrize(
    "config",
    [
        {"model_type": "gpt2", "max_position_embeddings": 14, "tie_word_embeddings": True}
        | dict.fromkeys(("attn_pdrop", "embd_pdrop", "resid_pdrop"), 0),
        {"model_type": "phi3", "original_max_position_embeddings": 14, "rope_scaling": LONG_ROPE},
    ],
    ids=lambda config: config["model_type"],
)
def test_padding_changes_no_position(tmp_path, config):
    directory = write_seeded_model(tmp_path / "model", pad_token_id=0, **config)
    client = FixedSampleClient(directory, create_samples(), "huggingface")
    gradients, _ = train_step(client, tmp_path, gradient_accumulation_steps=1)
    assert_equal_gradients(gradients, compute_expected_gradients(client, "dapo"))


@pytest.mark.parametrize("model_type", ["modernbert-decoder", "llama"])
def test_loss_has_every_layer_of_the_head(tmp_path, model_type):
    config = {"model_type": model_type, "pad_token_id": 0, "cls_token_id": 0, "sep_token_id": 0}
    directory = write_seeded_model(tmp_path / "model", **config)
    client = FixedSampleClient(directory, create_samples(), "huggingface")
    gradients, trainer = train_step(client, tmp_path, beta=1)
    assert_equal_gradients(gradients, compute_expected_gradients(client, "dapo"))
    assert trainer._is_fused_head_exact == (model_type == "llama")


@pytest.mark.parametrize("loss_type", ["dapo", "bnpo", "grpo"])
def test_padding_rows_scale_no_term_of_the_loss(tmp_path, loss_type):
    experts = {"model_type": "mixtral", "num_local_experts": 4, "num_key_value_heads": 1}
    directory = write_seeded_model(tmp_path / "model", initializer_range=0.1, **experts)
    options = {"loss_type": loss_type, "entropy_coef": 1.0, "router_aux_loss_coef": 1.0}

    def compute_gradients(sample_count, pass_count):
        client = FixedSampleClient(directory, create_samples()[:sample_count], "huggingface")
        return train_step(client, tmp_path, gradient_accumulation_steps=pass_count, **options)[0]

    torch.testing.assert_close(compute_gradients(7, 16), compute_gradients(7, 7))


@pytest.mark.parametrize("dropout_key", ["resid_pdrop", "attention_dropout"])
def test_importance_weights_are_computed_without_dropout(tmp_path, dropout_key):
    def measure_mean_weight(probability):
        config = {"model_type": "phi", "initializer_range": 0.15, dropout_key: probability}
        directory = write_seeded_model(tmp_path / "model", **config)
        client = FixedSampleClient(directory, create_samples(), "huggingface")
        trainer = train_step(client, tmp_path, gradient_accumulation_steps=1)[1]
        return trainer.state.log_history[0]["importance_weight/mean"]

    assert measure_mean_weight(0.3) == pytest.approx(measure_mean_weight(0.0))


def test_ranks_sum_their_gradients_in_the_same_order_in_every_step(client, tmp_path):
    trainer = create_trainer(client, tmp_path, activation_checkpointing=True)
    [handler] = trainer._build_accelerator_args()["kwargs_handlers"]
    assert handler.find_unused_parameters


@pytest.mark.parametrize(
    "options",
    [
        {"num_iterations": 2},
        {"steps_per_generation": 8},
        {"steps_per_generation": 2, "num_generations": 2},
        {"temperature": 1.0},
        {"max_steps": -1},
        {"save_only_model": True},
        {"enable_jit_checkpoint": True},
        {"fp16": True},
        {"use_vllm": True},
        {"top_p": 0.9},
        {"top_k": 5},
        {"min_p": 0.1},
        {"repetition_penalty": 1.1},
        {"generation_kwargs": {"num_beams": 2}},
        {"chat_template_kwargs": {"enable_thinking": False}},
        {"reward_weights": [2.0]},
        {"scale_rewards": "none"},
        {"multi_objective_aggregation": "normalize_then_sum"},
        {"eval_strategy": "steps", "num_generations": 2},
        {"eval_on_start": True},
        {"load_best_model_at_end": True, "save_strategy": "no"},
        {"fsdp": True},
    ],
    ids=lambda options: next(iter(options)),
)
def test_setting_is_refused(client, tmp_path, options):
    with pytest.raises(ConfigError, match=f"GRPOConfig.{next(iter(options))}"):
        create_trainer(client, tmp_path, **options)


@pytest.mark.parametrize(
    ("name", "value"), [("mixed_precision", "fp16"), ("distributed_type", DistributedType.FSDP)]
)
def test_option_of_accelerate_launch_is_refused(client, tmp_path, monkeypatch, name, value):
    monkeypatch.setattr(Accelerator, name, value)
    with pytest.raises(ConfigError, match=f"accelerate's {name} is"):
        create_trainer(client, tmp_path)


def test_other_trl_release_is_refused(client, tmp_path, monkeypatch):
    monkeypatch.setattr(trl, "__version__", "1.22.0")
    with pytest.raises(ConfigError, match=r"trl is 1\.22\.0"):
        create_trainer(client, tmp_path)


def test_own_rewards_and_checkpoints_are_refused(client, tmp_path):
    with pytest.raises(ConfigError, match="reward_funcs cannot be passed"):
        create_trainer(client, tmp_path, extras={"reward_funcs": [len]})
    with pytest.raises(ConfigError, match="resume_from_checkpoint"):
        create_trainer(client, tmp_path).train("checkpoint-5")
    assert not client.states


def test_resume_refuses_another_model_a_changed_file_and_another_trainer(client, tmp_path):
    trainer = create_trainer(client, tmp_path, lora_rank=4)
    trainer.train()
    with pytest.raises(RuntimeError, match="already called"):
        trainer.train()

    other_model = AutoModelForCausalLM.from_pretrained(client.settings.policy.options["model"])
    other_model.model.norm.weight.data[0] += 1
    for options in ({"lora_rank": 8}, {"lora_rank": 4, "extras": {"model": other_model}}):
        with pytest.raises(ConfigError, match="initial parameters"):
            create_trainer(client, tmp_path, max_steps=2, **options).train()

    Path(client.states[-1].checkpoint.uri, "checkpoint-1", "optimizer.pt").unlink()
    with pytest.raises(CorruptDataError, match=r"optimizer\.pt is missing"):
        create_trainer(client, tmp_path, lora_rank=4, max_steps=2).train()

    client.states = [TrainerState(b"", b"pretrained")]
    with pytest.raises(ConfigError, match="another trainer"):
        create_trainer(client, tmp_path, lora_rank=4, max_steps=2).train()
