"""An export carries small updates, never clips, and is refused if it loses too much."""

import numpy as np
import pytest

from rollex.policies.int8.export import dequantize_parameters, export_model
from rollex.policies.int8.tensors import check_tensors, view_tensors
from rollex.protocol.errors import ConfigError, RefusedError
from rollex.weights.format.tensors import list_tensors
from tests.unit.policies.int8.test_reference import create_model, load_backend, measure_logit_error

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
    fidelity.check_fidelity(
        load_backend(architecture, model), model, lambda text: list(text.encode())
    )
    assert model.training
    assert torch.equal(torch.get_rng_state(), random_state)
    for layer in model.model.layers:
        layer.self_attn.v_proj.bias.data[0] = 300
        layer.self_attn.o_proj.weight.data[:, ::64] = 0
    with pytest.raises(ConfigError, match="KL divergence"):
        fidelity.check_fidelity(
            load_backend(architecture, model), model, lambda text: list(text.encode())
        )
