"""A restarted TRL trainer computes the weights of an uninterrupted one, with any model."""

import copy
import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from rollex import ConfigError, RefusedError, finish_checkpoint
from rollex.policies import load_policy
from tests.support.int8_models import CONFIG, write_model

pytest.importorskip("trl")

import peft
import torch
import transformers

from tests.support.trl_fixed_samples import ReplayingClient, create_samples
from tests.support.trl_trainer import create_trainer

HEADS = {"num_attention_heads": 2, "num_key_value_heads": 2, "head_dim": 32}
EXPERTS = HEADS | {"num_local_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 32}
QWEN3_5 = HEADS | {
    "model_type": "qwen3_5_text",
    "layer_types": ["linear_attention", "full_attention"],
    **{f"linear_num_{kind}_heads": 2 for kind in ("key", "value")},
    **{f"linear_{kind}_head_dim": 16 for kind in ("key", "value")},
}
GEMMA3 = HEADS | {"model_type": "gemma3_text", "tie_word_embeddings": True}
VISION = {"hidden_size": 16, "intermediate_size": 16}
ARCHITECTURES = {
    **dict.fromkeys(("llama", "mistral", "qwen2", "qwen3", "gemma2", "gpt_neox"), HEADS),
    **dict.fromkeys(("mixtral", "qwen3_moe"), EXPERTS),
    "phi3": {"pad_token_id": 0},
    "gpt2": {"tie_word_embeddings": True},
    "gemma3_text": GEMMA3,
    "qwen3_5_text": QWEN3_5,
    # These are published with a vision encoder.
    "gemma3": {
        "text_config": CONFIG | GEMMA3,
        "vision_config": VISION | {"num_attention_heads": 1, "num_hidden_layers": 1},
    },
    "qwen3_5": {
        "text_config": CONFIG | QWEN3_5,
        "vision_config": VISION | {"depth": 1, "num_heads": 1},
        "tie_word_embeddings": False,
    },
}
LORA = peft.LoraConfig(target_modules="all-linear")
ADAPTERS = {
    "dropout": peft.LoraConfig(target_modules="all-linear", lora_dropout=0.05),
    "dora": peft.LoraConfig(target_modules="all-linear", use_dora=True),
    "pissa": peft.LoraConfig(target_modules="all-linear", init_lora_weights="pissa"),
    "random": peft.LoraConfig(target_modules="all-linear", init_lora_weights=False),
    "modules_to_save": peft.LoraConfig(target_modules=["q_proj"], modules_to_save=["norm"]),
    "ia3": peft.IA3Config(),
}


def create_client(directory, model_type="llama", policy_name="huggingface", **overrides):
    config = ARCHITECTURES[model_type] | {"model_type": model_type} | overrides
    write_model(directory := directory / "model", **config)
    model_class = transformers.AutoModelForCausalLM
    if "vision_config" in config:
        (directory / "config.json").write_text(json.dumps(config))
        model_class = transformers.AutoModelForImageTextToText
    torch.manual_seed(0)
    model_config = transformers.AutoConfig.from_pretrained(directory)
    model_class.from_config(model_config).save_pretrained(directory)
    return ReplayingClient(directory, create_samples()[:4], policy_name)


def load_model(client):
    directory = client.settings.policy.options["model"]
    return transformers.AutoModelForCausalLM.from_pretrained(directory)


def train_until(client, directory, version, create_extras=dict, **options):
    """Return the parameters and the learning rate of each step."""
    options = {"max_steps": version, "gradient_accumulation_steps": 1} | options
    trainer = create_trainer(client, directory / "output", extras=create_extras(), **options)
    first_step = len(client.states)
    trainer.train()
    rates = [state.metrics.get("learning_rate") for state in client.states[max(1, first_step) :]]
    return trainer.model.state_dict(), rates


def check_restart(client, directory, create_extras=dict, *, checkpoint_version=2, **options):
    """Compare a trainer that was killed after version 2 with one that went on to version 3."""
    expected, _ = train_until(client, directory, 3, create_extras, **options)
    expected_weights = [state.weights for state in client.states]
    assert len(set(expected_weights)) == 4
    client.states = [
        state if version <= checkpoint_version else replace(state, checkpoint=None)
        for version, state in enumerate(client.states[:3])
    ]
    actual, _ = train_until(client, directory, 3, create_extras, **options)
    assert [state.weights for state in client.states] == expected_weights
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def use_adapters(config):
    return lambda: {"peft_config": copy.deepcopy(config)}


@pytest.mark.parametrize("model_type", ARCHITECTURES)
@pytest.mark.parametrize("create_extras", [dict, use_adapters(LORA)], ids=["full", "lora"])
def test_restart_with_each_architecture(tmp_path, model_type, create_extras):
    check_restart(create_client(tmp_path, model_type), tmp_path, create_extras)


@pytest.mark.parametrize("name", ADAPTERS)
def test_restart_with_each_adapter(tmp_path, name):
    client = create_client(
        tmp_path, policy_name="huggingface" if name == "ia3" else "int8", head_dim=64
    )
    check_restart(client, tmp_path, use_adapters(ADAPTERS[name]), beta=0.1)


@pytest.mark.parametrize(
    ("model_type", "options"),
    [
        ("llama", {"lr_scheduler_type": "cosine", "warmup_steps": 0, "weight_decay": 0.1}),
        ("llama", {"use_adaptive_entropy": True, "entropy_coef": 0.1, "entropy_target": 10.0}),
        ("qwen3_5", {"beta": 0.1, "sync_ref_model": True, "ref_model_sync_steps": 1}),
    ],
    ids=["schedule", "adaptive_entropy", "sync_ref_model"],
)
def test_restart_with_state_outside_the_model(tmp_path, model_type, options):
    check_restart(create_client(tmp_path, model_type), tmp_path, **options)


@pytest.mark.parametrize("model_type", ["llama", "gpt_neox", "mixtral", "qwen3_5", "gemma3"])
def test_restart_with_a_compiled_model(tmp_path, model_type):
    client = create_client(tmp_path, model_type)
    with torch.compiler.set_stance("force_eager"):
        check_restart(client, tmp_path, lambda: {"model": torch.compile(load_model(client))})


@pytest.mark.parametrize("checkpoint_version", [0, 2])
def test_restart_with_a_peft_model_that_has_a_trained_base_parameter(tmp_path, checkpoint_version):
    def create_extras():
        model = load_model(client)
        torch.manual_seed(len(client.states))
        model = peft.get_peft_model(model, copy.deepcopy(ADAPTERS["random"]))
        model.base_model.model.model.norm.requires_grad_()
        return {"model": model}

    client = create_client(tmp_path)
    check_restart(client, tmp_path, create_extras, checkpoint_version=checkpoint_version, beta=0.1)


def test_replay_from_version_0_is_exact_although_its_evaluation_draws_random_numbers(tmp_path):
    def create_extras():
        extras = use_adapters(ADAPTERS["dropout"])()
        return extras | {"evaluate_version": lambda *_: {"accuracy": float(torch.rand(()))}}

    check_restart(create_client(tmp_path), tmp_path, create_extras, checkpoint_version=0)


def test_check_of_weights_leaves_the_trainers_generator_unchanged(tmp_path):
    policy = load_policy(create_client(tmp_path, "qwen3_5").settings.policy)
    random_state = torch.get_rng_state()
    assert policy.network
    assert torch.equal(torch.get_rng_state(), random_state)


def test_adapters_of_a_checkpoint_of_an_earlier_release_are_restored(tmp_path):
    client = create_client(tmp_path, "qwen3_moe")
    expected, _ = train_until(client, tmp_path, 2, use_adapters(LORA))
    state = client.states[1]
    Path(state.checkpoint.uri, "extra-tensors.safetensors").unlink()
    client.states[1:] = [replace(state, checkpoint=finish_checkpoint(state.checkpoint.uri))]
    actual, _ = train_until(client, tmp_path, 2, use_adapters(LORA))
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


@pytest.mark.parametrize("change", [{"lora_alpha": 32}, {"use_rslora": True}])
def test_restart_that_rescales_the_adapters_is_refused(tmp_path, change):
    client = create_client(tmp_path)
    train_until(client, tmp_path, 1, use_adapters(LORA))
    other = peft.LoraConfig(target_modules="all-linear", **change)
    with pytest.raises(RefusedError, match="not the weights of 1"):
        train_until(client, tmp_path, 2, use_adapters(other))
    assert len(client.states) == 2


def test_restart_deletes_released_checkpoints_before_it_writes_one(tmp_path):
    client = create_client(tmp_path)
    train_until(client, tmp_path, 2)
    client.list_released_checkpoints = lambda: {client.states[1].checkpoint.uri}
    train_until(client, tmp_path, 2)
    assert [path.name for path in tmp_path.glob("output/*/checkpoint-*")] == ["checkpoint-2"]


def test_schedule_covers_the_steps_of_a_new_or_extended_run(tmp_path):
    def list_rates(version, **options):
        return train_until(client, tmp_path, version, lr_scheduler_type="linear", **options)[1]

    client = create_client(tmp_path)
    assert list_rates(2) == pytest.approx([0.01, 0.005])
    client.states = client.states[-1:]
    assert list_rates(2) == pytest.approx([0.005, 0.0025])
    assert list_rates(3, learning_rate=0.1) == pytest.approx([0.02])


def test_own_scheduler_starts_again_in_a_new_run(tmp_path):
    def create_extras():
        model = load_model(client)
        optimizer = torch.optim.AdamW(model.parameters(), 0.01)
        scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, total_iters=2)
        return {"model": model, "optimizers": (optimizer, scheduler)}

    client = create_client(tmp_path)
    for _ in range(2):
        rates = [train_until(client, tmp_path, version, create_extras)[1] for version in (1, 2)]
        assert rates == [[0.01], [0.005]]
        client.states = client.states[-1:]


@pytest.mark.parametrize("policy_name", ["int8", "huggingface"])
@pytest.mark.parametrize(
    "config_class", [peft.PrefixTuningConfig, peft.PromptTuningConfig, peft.PromptEncoderConfig]
)
def test_adapter_that_cannot_be_merged_is_refused(tmp_path, policy_name, config_class):
    client = create_client(tmp_path, policy_name=policy_name, head_dim=64)
    config = config_class(task_type="CAUSAL_LM", num_virtual_tokens=4)
    with pytest.raises(ConfigError, match=f"{config_class.__name__} cannot be merged"):
        train_until(client, tmp_path, 1, use_adapters(config), gradient_checkpointing=False)
    assert not client.states


def test_export_refuses_a_model_that_is_trained_only_outside_the_exported_part(tmp_path):
    client = create_client(tmp_path)
    policy, model = load_policy(client.settings.policy), load_model(client)
    wrapper = torch.nn.ModuleDict({"model": model, "head": torch.nn.Linear(4, 1)})
    assert policy.export_weights(wrapper) == policy.export_weights(model)
    model.requires_grad_(False)
    with pytest.raises(ConfigError, match=r"such as 'head\.weight', are all outside"):
        policy.export_weights(wrapper)
