"""The exported file must carry small updates, in the type that was asked for."""

import os

import pytest

from tests.unit.policies.test_huggingface import create_policy, create_weights, huggingface, torch

safetensors = pytest.importorskip("safetensors.torch")
export = pytest.importorskip("rollex.policies.huggingface.export")

DTYPES = [torch.bfloat16, torch.float16]


def create_pretrained_model(directory, dtype=torch.bfloat16):
    torch.manual_seed(0)
    policy = create_policy(directory, hidden_size=128, intermediate_size=1024)
    return policy.files.create_model().to(dtype).float()


def export_values(model, **options):
    tensors = safetensors.load(huggingface.export_weights(model, **options))
    return torch.cat([tensors[name].double().flatten() for name, _ in model.named_parameters()])


def list_values(model):
    return torch.cat([each.detach().double().flatten() for each in model.parameters()])


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize(("use_dither", "expected_share"), [(True, 1), (False, 0)])
def test_update_far_below_the_grid_step_arrives(tmp_path, dtype, use_dither, expected_share):
    model = create_pretrained_model(tmp_path, dtype)
    initial = list_values(model)
    assert torch.equal(export_values(model, dtype=dtype, use_dither=use_dither), initial)
    for parameter in model.parameters():
        parameter.data *= 1 + torch.finfo(dtype).eps / 50 * torch.randn_like(parameter).sign()
    update = list_values(model) - initial
    exported_update = export_values(model, dtype=dtype, use_dither=use_dither) - initial
    assert exported_update @ update / (update @ update) == pytest.approx(expected_share, abs=0.1)
    assert (exported_update != 0).double().mean() < 0.05


@pytest.mark.parametrize("dtype", DTYPES)
def test_rounding_gives_a_neighbour_and_keeps_special_values(dtype):
    values = torch.randn(700, 1000).T
    rounded = export.round_with_dither(values, dtype, "a")
    assert torch.equal(rounded, export.round_with_dither(values.contiguous(), dtype, "a"))
    assert not torch.equal(rounded, export.round_with_dither(values, dtype, "b"))
    assert ((rounded - values).abs() <= torch.finfo(dtype).eps * values.abs() + 2**-24).all()
    bits = torch.tensor([0x7FFFFFFF, 0x7F800000, 0] * 100, dtype=torch.int32)
    special = bits.view(torch.float32)
    rounded = export.round_with_dither(special, dtype, "a").float()
    torch.testing.assert_close(rounded, special, equal_nan=True, rtol=0, atol=0)


def test_frozen_parameters_give_the_same_file(tmp_path):
    """Merging a LoRA adapter leaves every parameter frozen."""
    model = create_policy(tmp_path).files.create_model()
    expected = huggingface.export_weights(model)
    assert huggingface.export_weights(model.requires_grad_(False)) == expected
    assert {tensor.dtype for tensor in safetensors.load(expected).values()} == {torch.bfloat16}


def test_unmerged_adapter_is_refused_with_the_remedy(tmp_path):
    model = create_policy(tmp_path).files.create_model()
    attention = model.model.layers[0].self_attn
    attention.q_proj = torch.nn.ModuleDict({"base_layer": attention.q_proj})
    with pytest.raises(ValueError, match="get_peft_model"):
        huggingface.export_weights(model)


def add_adapters(model, **options):
    peft = pytest.importorskip("peft")
    return peft.get_peft_model(model, peft.LoraConfig(**{"target_modules": "all-linear"} | options))


@pytest.mark.parametrize("options", [{}, {"use_dora": True}, {"modules_to_save": ["norm"]}])
def test_small_update_of_an_adapter_on_a_bfloat16_base_arrives(tmp_path, options):
    base = create_pretrained_model(tmp_path)
    names, initial = [name for name, _ in base.named_parameters()], list_values(base)
    model = add_adapters(base.bfloat16(), **options)
    for name, parameter in model.named_parameters():
        if "lora_B" in name:
            parameter.data.normal_(std=1e-4)
    trainer_values = list_values(model)
    tensors = safetensors.load(huggingface.export_weights(torch.compile(model)))
    assert torch.equal(list_values(model), trainer_values)
    assert {name: each.dtype for name, each in tensors.items()} == dict.fromkeys(
        names, torch.bfloat16
    )
    exported_update = torch.cat([tensors[name].double().flatten() for name in names]) - initial
    update = list_values(model.float().merge_and_unload()) - initial
    assert exported_update @ update / (update @ update) == pytest.approx(1, abs=0.1)


@pytest.mark.filterwarnings("ignore:.*tie")
@pytest.mark.parametrize("module_name", ["lm_head", "embed_tokens"])
def test_adapter_of_a_tied_parameter_is_refused(tmp_path, module_name):
    """A merge would add its update to the other layer too."""
    model = add_adapters(create_pretrained_model(tmp_path), target_modules=[module_name])
    with pytest.raises(ValueError, match=f"{module_name}.* is tied"):
        huggingface.export_weights(model)


def test_model_without_float32_parameters_gives_one_warning(tmp_path, caplog):
    export._warn_of_rounded_parameters.cache_clear()
    model = create_pretrained_model(tmp_path)
    huggingface.export_weights(model)
    assert "16-bit" not in caplog.text
    for _ in range(2):
        huggingface.export_weights(model.bfloat16())
    assert caplog.text.count("16-bit") == 1


@pytest.mark.parametrize("model_type", ["llama", "gpt_neox"])
def test_learner_calls_leave_the_state_of_the_process_unchanged(tmp_path, model_type, monkeypatch):
    policy = create_policy(tmp_path, model_type=model_type, intermediate_size=32)
    weights = create_weights(policy, 0)
    monkeypatch.delenv("USE_HUB_KERNELS", raising=False)
    environment, random_state = dict(os.environ), torch.get_rng_state()
    policy.check_weights(weights)
    policy.compute_fingerprint()
    assert os.environ == environment
    assert torch.equal(torch.get_rng_state(), random_state)


class ShiftTuner(torch.nn.Module):
    """The part of a `peft` tuner that the export uses, for installations without `peft`."""

    def __init__(self, model):
        super().__init__()
        self.model = model

    def merge_and_unload(self):
        for parameter in self.model.parameters():
            parameter.data *= 1 + 2**-12
        return self.model


def test_merge_is_computed_in_a_float32_copy(tmp_path):
    model = create_pretrained_model(tmp_path).bfloat16()
    expected = huggingface.export_weights(
        ShiftTuner(create_pretrained_model(tmp_path)).merge_and_unload()
    )
    initial = huggingface.export_weights(model)
    assert huggingface.export_weights(ShiftTuner(model)) == expected != initial
    assert huggingface.export_weights(model) == initial


@pytest.mark.parametrize("key", ["dtype", "torch_dtype"])
@pytest.mark.parametrize("dtype", [*DTYPES, torch.float32])
def test_exported_directory_loads_without_another_rounding(tmp_path, key, dtype):
    policy = create_policy(tmp_path, intermediate_size=32, **{key: "bfloat16"})
    model = policy.files.create_model()
    (directory := tmp_path / "export").mkdir()
    (directory / "model.safetensors").write_bytes(huggingface.export_weights(model, dtype))
    policy.copy_model_files(directory)
    loaded = export.transformers.AutoModelForCausalLM.from_pretrained(directory)
    assert torch.equal(list_values(loaded), export_values(model, dtype=dtype))
