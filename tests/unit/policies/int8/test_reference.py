"""The reference has fixed results, which are close to those of `transformers`."""

import json

import numpy as np
import pytest

from rollex.policies.int8 import arithmetic, reference
from rollex.policies.int8.architecture import parse_architecture
from rollex.policies.int8.arithmetic import quantize_rows
from rollex.policies.int8.backend import Chunk, create_step
from rollex.policies.int8.export import dequantize_parameters, export_model
from rollex.policies.int8.reference import ReferenceBackend
from rollex.policies.int8.rope import build_rope_table
from rollex.protocol.errors import ConfigError
from rollex.protocol.manifests import Weights
from tests.unit.policies.int8.backend_checks import ARCHITECTURES, check_backend

SHAPE = {
    "vocab_size": 300,
    "hidden_size": 256,
    "intermediate_size": 384,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "max_position_embeddings": 512,
}
LLAMA3_ROPE = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
YARN_ROPE = {"type": "yarn", "factor": 4.0, "original_max_position_embeddings": 128}
CONFIGS = {
    "smollm2": {"model_type": "llama", "tie_word_embeddings": True, "rope_theta": 100_000},
    "llama3": {"model_type": "llama", "rope_theta": 5e5, "rope_scaling": LLAMA3_ROPE},
    "linear": {"model_type": "llama", "rope_scaling": {"type": "linear", "factor": 4.0}},
    "mistral": {"model_type": "mistral", "head_dim": 128, "rms_norm_eps": 0.01},
    "qwen2": {"model_type": "qwen2", "rope_theta": 1e6, "sliding_window": 16},
    "qwen3": {"model_type": "qwen3", "rope_theta": 1e6, "rope_scaling": YARN_ROPE},
}


def create_model(name):
    """Return a seeded model whose gains, biases and attention all affect its logits."""
    torch, transformers = pytest.importorskip("torch"), pytest.importorskip("transformers")
    values = json.loads(json.dumps(SHAPE | CONFIGS[name]))
    architecture = parse_architecture(values)
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(**values)
    )
    for key, parameter in model.named_parameters():
        if parameter.ndim == 2:
            parameter.data.normal_(0, parameter.shape[1] ** -0.5)
        else:
            parameter.data.uniform_(*((0.5, 1.5) if key.endswith("weight") else (-1, 1)))
    return architecture, model.eval()


def load_backend(architecture, model, page_count=16):
    backend = ReferenceBackend(architecture, page_count)
    backend.load_weights(Weights(0, b"", export_model(architecture, model)))
    return backend


def measure_logit_error(architecture, model, backend=None):
    torch = pytest.importorskip("torch")
    token_ids = np.random.default_rng(0).integers(300, size=200)
    step = create_step([Chunk(token_ids, 0, [3, 1, 0, 2], 200)])
    actual = (backend or load_backend(architecture, model)).compute_logits(step)
    expected = model(torch.tensor(token_ids)[None]).logits[0].detach().numpy()
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("name", ARCHITECTURES)
def test_every_schedule_gives_the_fixed_digest(name):
    check_backend(ReferenceBackend, name)


@pytest.mark.parametrize("name", CONFIGS)
def test_logits_are_close_to_those_of_transformers(name):
    architecture, model = create_model(name)
    assert measure_logit_error(architecture, model) < 0.08
    assert parse_architecture(json.loads(model.config.to_json_string())) == architecture


@pytest.mark.parametrize("name", CONFIGS)
def test_only_rounding_to_int8_separates_it_from_transformers(name, monkeypatch):
    architecture, model = create_model(name)
    backend = load_backend(architecture, model)
    for key, values in dequantize_parameters(architecture, export_model(architecture, model)):
        model.get_parameter(key).detach().numpy()[:] = values
    backend._cache = backend._cache.astype(np.float32)
    for module in (arithmetic, reference):
        monkeypatch.setattr(module, "quantize_rows", lambda rows, _: quantize_rows(rows, 2**20))
    assert measure_logit_error(architecture, model, backend) < 2e-4


@pytest.mark.parametrize("name", CONFIGS)
def test_rope_table_equals_that_of_transformers(name):
    torch = pytest.importorskip("torch")
    architecture, model = create_model(name)
    expected = torch.cat(model.model.rotary_emb(torch.zeros(1), torch.arange(500)[None])).numpy()
    table = build_rope_table(architecture, 500)
    assert np.abs(np.tile(table, 2) - expected).max() < 1e-4
    assert np.array_equal(build_rope_table(architecture, 70), table[:, :70])


def test_large_key_bias_in_a_slow_channel_costs_no_accuracy():
    architecture, model = create_model("qwen2")
    for layer in model.model.layers:
        layer.self_attn.k_proj.bias.data[[31, 61, 94, 127]] = 200
    assert measure_logit_error(architecture, model) < 0.08


def test_context_ends_at_a_sliding_window():
    windowed = SHAPE | {"model_type": "mistral", "sliding_window": 100}
    assert parse_architecture(windowed).context_length == 100
    assert parse_architecture(windowed | {"sliding_window": None}).context_length == 512
    assert parse_architecture(windowed | {"model_type": "qwen2"}).context_length == 512


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"model_type": "gpt2"}, "model_type"),
        ({"hidden_act": "gelu"}, "hidden_act"),
        ({"attention_bias": True}, "attention_bias"),
        ({"intermediate_size": 100}, "intermediate_size"),
        ({"head_dim": 96}, "96 dimensions"),
        ({"num_key_value_heads": 3}, "num_key_value_heads"),
        ({"rope_scaling": {"type": "dynamic", "factor": 2}}, "rope_type"),
        ({"quantization_config": {"bits": 4}}, "quantization_config"),
    ],
)
def test_uncovered_model_is_refused_with_the_cause(changes, cause):
    with pytest.raises(ConfigError, match=f"{cause}.*use the policy 'huggingface'"):
        parse_architecture(SHAPE | {"model_type": "llama"} | changes)
