"""The shape of a model that the engine covers, read from its `config.json`."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from rollex.protocol.errors import ConfigError

# The width of a Hadamard transform, which divides the width of every quantized row.
BLOCK_SIZE = 64

_Count = Annotated[int, Meta(ge=1, le=2**24)]
_Positive = Annotated[float, Meta(gt=0)]
# Below 2**17 inputs, the int32 sum of a matrix product cannot overflow.
_Width = Annotated[int, Meta(ge=1, le=2**17 - 1, multiple_of=BLOCK_SIZE)]
# What `transformers` assumes if `config.json` omits the key, where model types differ.
_TYPE_DEFAULTS: dict[str, dict[str, Any]] = {
    "llama": {"max_position_embeddings": 2048},
    "mistral": {"max_position_embeddings": 2**17, "num_key_value_heads": 8, "sliding_window": 4096},
    "qwen2": {"num_key_value_heads": 32, "sliding_window": 4096},
    "qwen3": {"num_key_value_heads": 32, "sliding_window": 4096, "head_dim": 128},
}


class Rope(Struct, frozen=True):
    """The rotary position embedding, with the keys of `transformers`."""

    rope_type: Literal["default", "linear", "llama3", "yarn"] = "default"
    rope_theta: Annotated[float, Meta(gt=1)] = 10_000.0
    factor: Annotated[float, Meta(ge=1)] = 1.0
    original_max_position_embeddings: _Count = 8192
    low_freq_factor: _Positive = 1.0
    high_freq_factor: _Positive = 4.0
    beta_fast: _Positive = 32.0
    beta_slow: _Positive = 1.0
    attention_factor: _Positive | None = None
    # Variants that the engine does not compute.
    mscale: None = None
    partial_rotary_factor: Annotated[float, Meta(ge=1, le=1)] = 1.0
    truncate: Literal[True] = True


class Architecture(Struct, frozen=True, kw_only=True):
    vocabulary_size: int
    hidden_size: int
    intermediate_size: int
    layer_count: int
    head_count: int
    kv_head_count: int
    head_size: int
    context_length: int
    epsilon: float = 1e-6
    rope: Rope = Rope()
    has_qkv_bias: bool = False
    has_head_norms: bool = False
    has_tied_head: bool = False

    @property
    def head_name(self) -> str:
        """The name of the matrix that yields the logits."""
        return "embedding" if self.has_tied_head else "head"

    def list_matrices(self) -> dict[str, tuple[int, int]]:
        """Return the shape [output, input] of each int8 matrix."""
        hidden, attended = self.hidden_size, self.head_count * self.head_size
        shapes = dict.fromkeys(("embedding", self.head_name), (self.vocabulary_size, hidden))
        for layer in range(self.layer_count):
            shapes[f"{layer}.qkv"] = attended + 2 * self.kv_head_count * self.head_size, hidden
            shapes[f"{layer}.output"] = hidden, attended
            shapes[f"{layer}.gate_up"] = 2 * self.intermediate_size, hidden
            shapes[f"{layer}.down"] = hidden, self.intermediate_size
        return shapes

    def list_vectors(self) -> dict[str, int]:
        """Return the length of each float32 vector."""
        lengths = {f"{name}.scale": shape[0] for name, shape in self.list_matrices().items()}
        lengths["norm"] = self.hidden_size
        for layer in range(self.layer_count):
            lengths[f"{layer}.attention_norm"] = lengths[f"{layer}.mlp_norm"] = self.hidden_size
            if self.has_qkv_bias:
                lengths[f"{layer}.qkv.bias"] = lengths[f"{layer}.qkv.scale"]
                lengths[f"{layer}.key_offset"] = self.kv_head_count * self.head_size
            if self.has_head_norms:
                lengths[f"{layer}.query_norm"] = lengths[f"{layer}.key_norm"] = self.head_size
        return lengths


class _Config(Struct):
    vocab_size: _Count
    hidden_size: _Width
    intermediate_size: _Width
    num_hidden_layers: Annotated[int, Meta(ge=1, le=256)]
    num_attention_heads: Annotated[int, Meta(ge=1, le=256)]
    num_key_value_heads: _Count | None = None
    head_dim: _Count | None = None
    max_position_embeddings: _Count = 32_768
    rms_norm_eps: Annotated[float, Meta(ge=1e-12, le=1)] = 1e-6
    tie_word_embeddings: bool = False
    sliding_window: _Count | None = None
    use_sliding_window: bool = False
    rope_theta: float = 10_000.0
    rope_scaling: dict[str, Any] | None = None
    rope_parameters: dict[str, Any] | None = None
    # Variants that the engine does not compute.
    hidden_act: Literal["silu"] = "silu"
    attention_bias: Literal[False] = False
    mlp_bias: Literal[False] = False
    quantization_config: None = None


def parse_architecture(config: dict[str, Any]) -> Architecture:
    """Raise `ConfigError` unless the engine computes the model that `config` describes.

    A model with a sliding window is covered up to the window's length.
    """
    model_type = str(config.get("model_type"))
    try:
        return _parse_architecture(model_type, config)
    except (msgspec.ValidationError, ValueError) as error:
        raise ConfigError(
            f"the policy 'int8' does not cover this {model_type} model ({error}); "
            "use the policy 'huggingface'"
        ) from error


def _parse_architecture(model_type: str, values: dict[str, Any]) -> Architecture:
    if model_type not in _TYPE_DEFAULTS:
        raise ValueError(f"expected a model_type of {', '.join(_TYPE_DEFAULTS)}")
    config = msgspec.convert(_TYPE_DEFAULTS[model_type] | values, _Config)
    head_count = config.num_attention_heads
    kv_head_count = config.num_key_value_heads or head_count
    head_size = config.head_dim or config.hidden_size // head_count
    if head_size not in (64, 128):
        raise ValueError(f"a head has {head_size} dimensions; expected 64 or 128")
    if head_count % kv_head_count:
        raise ValueError(f"num_key_value_heads {kv_head_count} does not divide {head_count}")
    length = config.max_position_embeddings
    rope = config.rope_scaling or config.rope_parameters or {}
    rope_defaults = {
        "rope_type": rope.get("type", "default"),
        "rope_theta": config.rope_theta,
        "original_max_position_embeddings": length,
    }
    has_window = model_type == "mistral" or (model_type != "llama" and config.use_sliding_window)
    return Architecture(
        vocabulary_size=config.vocab_size,
        hidden_size=config.hidden_size,
        intermediate_size=config.intermediate_size,
        layer_count=config.num_hidden_layers,
        head_count=head_count,
        kv_head_count=kv_head_count,
        head_size=head_size,
        context_length=min(length, config.sliding_window or length) if has_window else length,
        epsilon=config.rms_norm_eps,
        rope=msgspec.convert(rope_defaults | rope, Rope),
        has_qkv_bias=model_type == "qwen2",
        has_head_norms=model_type == "qwen3",
        has_tied_head=config.tie_word_embeddings,
    )
