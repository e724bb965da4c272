"""An export carries small updates, never clips, and is refused if it loses too much."""

import copy
import sys

import numpy as np
import pytest

from rollex import PluginSpec, RunSettings, TrainerState
from rollex.learner.client import LearnerClient
from rollex.policies import load_policy
from rollex.policies.int8 import Int8Policy
from rollex.policies.int8.export import dequantize_parameters, export_model
from rollex.policies.int8.tensors import check_tensors, view_tensors
from rollex.protocol.errors import ConfigError, RefusedError
from rollex.weights.format.tensors import list_tensors
from tests.support.int8_models import CONFIG, write_model, write_seeded_model
from tests.support.volunteers import DEFAULT_SETTINGS, MemoryLedger, MemoryStores
from tests.unit.policies.int8.test_reference import (
    CONFIGS,
    create_model,
    load_backend,
    measure_logit_error,
)

torch = pytest.importorskip("torch")
balancing = pytest.importorskip("rollex.policies.int8.balancing")
fidelity = pytest.importorskip("rollex.policies.int8.fidelity")


def export_values(architecture, model):
    parameters = dict(dequantize_parameters(architecture, export_model(architecture, model)))
    return np.concatenate([parameters[name].ravel() for name, _ in model.named_parameters()])


def list_values(model):
    parameters = {name: each.detach() for name, each in model.named_parameters()}
    parameters |= dict(balancing.balance_layers(2, parameters.__getitem__))
    return torch.cat([each.flatten() for each in parameters.values()]).numpy()


def check_fidelity(architecture, model):
    backend = load_backend(architecture, model)
    fidelity.check_fidelity(architecture, backend, model, lambda text: list(text.encode()))


def test_balancing_keeps_the_function_and_reduces_the_error(monkeypatch):
    architecture, model = create_model("llama3")
    for layer in model.model.layers:
        layer.mlp.up_proj.weight.data[::64] *= 32
        layer.mlp.down_proj.weight.data[:, ::64] /= 32
    error = measure_logit_error(architecture, model)
    with monkeypatch.context() as patch:
        patch.setattr(balancing, "_MAX_EXPONENT", 0)
        assert measure_logit_error(architecture, model) > 1.5 * error
    token_ids, state = torch.arange(50)[None], model.state_dict()
    expected = model(token_ids).logits
    model.load_state_dict(state | dict(balancing.balance_layers(2, state.__getitem__)))
    assert torch.equal(model(token_ids).logits, expected)


@pytest.mark.parametrize("name", ["smollm2", "qwen2", "qwen3"])
@pytest.mark.parametrize("growth", [1, 50])
def test_round_trip_is_close_however_weights_grow(name, growth):
    architecture, model = create_model(name)
    model.model.layers[0].mlp.down_proj.weight.data *= growth
    expected = list_values(model)
    error = export_values(architecture, model) - expected
    assert np.linalg.norm(error) < 0.01 * np.linalg.norm(expected)
    buffer = export_model(architecture, model)
    check_tensors(architecture, buffer)
    assert all(each.offset % 64 == 0 for each in list_tensors(buffer) if each.dtype == "I8")
    assert pytest.importorskip("safetensors.numpy").load(buffer)["norm"].shape == (256,)


def test_update_far_below_a_level_arrives_in_a_sparse_change():
    architecture, model = create_model("llama3")
    initial, initial_export = list_values(model), export_values(architecture, model)
    initial_bytes = np.frombuffer(export_model(architecture, model), np.uint8)
    for parameter in model.parameters():
        parameter.data += 1e-5 * torch.randn_like(parameter).sign()
    update = list_values(model) - initial
    exported_update = export_values(architecture, model) - initial_export
    assert exported_update @ update / (update @ update) == pytest.approx(1, abs=0.1)
    final_bytes = np.frombuffer(export_model(architecture, model), np.uint8)
    assert (final_bytes != initial_bytes).mean() < 0.02


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e6])
@pytest.mark.parametrize("name", ["model.layers.1.mlp.up_proj.weight", "model.norm.weight"])
def test_diverged_weights_are_refused(name, value):
    architecture, model = create_model("llama3")
    model.get_parameter(name).data[3] = value
    with pytest.raises(RefusedError, match="diverged"):
        check_tensors(architecture, export_model(architecture, model))


def test_another_model_is_refused():
    architecture, model = create_model("llama3")
    with pytest.raises(ValueError, match=r"has an extra parameter '.*bias'"):
        export_model(architecture, create_model("qwen2")[1])
    with pytest.raises(ValueError, match=r"q_proj.weight' has the shape \(512, 256\)"):
        export_model(architecture, create_model("mistral")[1])
    with pytest.raises(RefusedError, match="tensor 'embedding' is absent"):
        view_tensors(
            architecture, pytest.importorskip("safetensors.torch").save(model.state_dict())
        )


def test_adapters_are_merged():
    peft = pytest.importorskip("peft")
    architecture, model = create_model("qwen3")
    config = peft.LoraConfig(target_modules="all-linear", init_lora_weights=False)
    base = export_model(architecture, model)
    adapted = peft.get_peft_model(model, config)
    exported = export_model(architecture, adapted)
    assert base != exported == export_model(architecture, adapted.merge_and_unload())


def test_model_that_loses_too_much_is_refused():
    architecture, model = create_model("qwen2")
    model.train()
    random_state = torch.get_rng_state()
    check_fidelity(architecture, model)
    assert model.training
    assert torch.equal(torch.get_rng_state(), random_state)
    for layer in model.model.layers:
        layer.self_attn.v_proj.bias.data[0] = 300
        layer.self_attn.o_proj.weight.data[:, ::64] = 0
    with pytest.raises(ConfigError, match="KL divergence"):
        check_fidelity(architecture, model)


@pytest.mark.parametrize("name", CONFIGS)
def test_reference_model_has_the_logits_of_the_trainers(name):
    architecture, model = create_model(name)
    reference = fidelity.create_reference_model(model.config, fidelity.collect_state(model))
    token_ids = torch.arange(50)[None]
    torch.testing.assert_close(reference(token_ids).logits, model(token_ids).logits)
    fidelity._check_rope(architecture, reference.model.rotary_emb)


YARN = {"rope_type": "yarn", "factor": 4.0}


@pytest.mark.parametrize(
    ("config", "overrides"),
    [
        ({"rope_scaling": YARN, "original_max_position_embeddings": 128}, {}),
        ({"rope_scaling": YARN, "partial_rotary_factor": 0.5}, {}),
        ({}, {"rope_parameters": {"rope_type": "default", "rope_theta": 20_000.0}}),
    ],
)
def test_model_with_another_rope_is_refused(tmp_path, config, overrides):
    model = load_model(write_seeded_model(tmp_path / "model"), **config | overrides)
    policy = Int8Policy(write_model(tmp_path / "model", **config))
    with pytest.raises(ConfigError, match="has the RoPE"):
        policy.export_weights(model)


async def test_max_divergence_refuses_a_new_run_but_not_a_restart(tmp_path, caplog):
    model = load_model(write_seeded_model(tmp_path))
    spec = PluginSpec("int8", {"model": str(tmp_path)})
    with pytest.raises(ConfigError, match="KL divergence"):
        load_policy(spec).export_weights(model, max_divergence=0)
    weights = load_policy(spec).export_weights(model)
    settings = RunSettings(**DEFAULT_SETTINGS | {"policy": spec})
    client = LearnerClient(settings, MemoryLedger(), MemoryStores())
    await client.open_session(lambda: TrainerState(weights, b"checkpoint"))
    await client.close()
    assert load_policy(spec).export_weights(model, max_divergence=0) == weights
    assert "KL divergence" in caplog.text


def load_model(directory, **config):
    transformers = pytest.importorskip("transformers")
    model_config = transformers.AutoConfig.for_model(**copy.deepcopy(CONFIG | config))
    return transformers.AutoModelForCausalLM.from_pretrained(directory, config=model_config)


@pytest.fixture
def process_group(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if sys.platform == "linux" else "lo0")
    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/group", rank=0, world_size=1)
    yield
    torch.distributed.destroy_process_group()


def test_export_leaves_a_sharded_model_sharded(tmp_path, process_group):
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    model = load_model(directory := write_seeded_model(tmp_path / "model"))
    expected = Int8Policy(str(directory)).export_weights(model)
    for module in (*model.model.layers, model):
        fully_shard(module, mesh=init_device_mesh("cpu", (1,)))
    parameter_ids = list(map(id, model.parameters()))
    assert Int8Policy(str(directory)).export_weights(model) == expected
    assert list(map(id, model.parameters())) == parameter_ids


def test_export_does_not_call_a_module_that_may_wait_for_other_ranks(tmp_path, process_group):
    model = load_model(directory := write_seeded_model(tmp_path / "model"))
    wrapper = torch.nn.parallel.DistributedDataParallel(model)
    for module in wrapper.modules():
        module.register_forward_pre_hook(lambda module, _: pytest.fail(f"{module} was called"))
    Int8Policy(str(directory)).export_weights(wrapper)
