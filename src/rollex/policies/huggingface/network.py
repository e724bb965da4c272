"""A model that computes in float32 on the shared buffer of a version."""

import contextlib
import json
import math
import warnings
from collections.abc import Iterator
from functools import cache, partial
from typing import Any

import safetensors.torch
import torch
from transformers.initialization import no_init_weights

from rollex.policies.huggingface.model_files import ModelFiles
from rollex.policies.pacing import StepTimes
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Weights
from rollex.weights.format.tensors import list_tensors

# Tests show that left padding leaves the logits of these unchanged, and that they use a matrix
# only through its module. Padding changes the logits of Llama 4, which counts positions from the
# start of the row. So any other architecture is not padded, and gets a copy of the weights.
PADDED_MODEL_TYPES = frozenset(
    {"gemma2", "gemma3_text", "gpt2", "llama", "mistral", "phi3", "qwen2", "qwen3", "qwen3_5_text"}
)
# Elements of a matrix that are converted at once, so that they stay in the processor's cache.
_BLOCK_ELEMENT_COUNT = 2**20


class Network:
    """Matrices are read where they are, and converted on each use. Other tensors are copied."""

    def __init__(self, files: ModelFiles) -> None:
        # Memory that is never initialized is never committed.
        # Some layers draw random values regardless, which must not change a trainer's generator.
        with no_init_weights(), torch.random.fork_rng([]):
            self.model = files.create_model().requires_grad_(False)
        self.model.tie_weights()
        self.can_pad = files.text_config.model_type in PADDED_MODEL_TYPES
        self.times = StepTimes()
        self._state = list_state(self.model)
        self._shapes = {name: tuple(tensor.shape) for name, tensor in self._state.items()}
        shared_ids = _convert_on_use(self.model) if self.can_pad else set()
        self._shared_names = {
            name for name, tensor in self._state.items() if id(tensor) in shared_ids
        }
        self._weights: Weights | None = None
        self._copied_hash: bytes | None = None
        self._unload_weights()

    def check_weights(self, weights: Weights) -> None:
        """A missing tensor would have arbitrary values, and honest machines would disagree."""
        actual = {tensor.name: tensor.shape for tensor in list_tensors(weights.buffer)[1:]}
        expected = self._shapes
        if names := [name for name in actual | expected if actual.get(name) != expected.get(name)]:
            raise RefusedError(
                Reason.MALFORMED,
                f"version {weights.version} and the model differ in tensor {names[0]!r} "
                f"({actual.get(names[0], 'absent')} and {expected.get(names[0], 'absent')}) and "
                f"{len(names) - 1} more; publish the result of export_weights",
            )

    def load_weights(self, weights: Weights) -> None:
        if weights is self._weights:
            return
        self.check_weights(weights)
        has_copies, self._copied_hash = self._copied_hash == weights.weights_hash, None
        for name, tensor in _view_tensors(weights):
            if name in self._shared_names:
                self._state[name].data = tensor
            elif not has_copies:
                self._state[name].copy_(tensor)
        self._weights, self._copied_hash = weights, weights.weights_hash

    @contextlib.contextmanager
    def use_weights(self, weights: Weights) -> Iterator[Any]:
        """Yield the model. Afterwards it does not keep the buffer of `weights` in memory."""
        try:
            self.load_weights(weights)
            with torch.inference_mode():
                yield self.model
        finally:
            self._unload_weights()

    def _unload_weights(self) -> None:
        self._weights = None
        for name in self._shared_names:
            self._state[name].data = torch.empty(0)


def list_state(model: Any) -> dict[str, Any]:
    """Return the state of `model`, with tied parameters under their first name only."""
    unique_names = {name for name, _ in (*model.named_parameters(), *model.named_buffers())}
    state = model.state_dict(keep_vars=True)
    return {name: tensor for name, tensor in state.items() if name in unique_names}


@cache
def _get_dtype(name: str) -> Any:
    """Return PyTorch's type for a safetensors name such as "BF16", through the public loader."""
    header = json.dumps({"": {"dtype": name, "shape": [0], "data_offsets": [0, 0]}}).encode()
    return safetensors.torch.load(len(header).to_bytes(8, "little") + header)[""].dtype


def _view_tensors(weights: Weights) -> list[tuple[str, Any]]:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "The given buffer is not writable")
        return [
            (
                tensor.name,
                torch.frombuffer(
                    weights.buffer,
                    dtype=_get_dtype(tensor.dtype),
                    count=math.prod(tensor.shape),
                    offset=tensor.offset,
                ).view(tensor.shape),
            )
            for tensor in list_tensors(weights.buffer)[1:]
            if tensor.size
        ]


def _convert_on_use(model: Any) -> set[int]:
    """Return the IDs of the parameters that may now have any floating-point type."""
    converted_ids, other_ids = set(), set()
    for module in model.modules():
        forward = {torch.nn.Linear: _multiply_matrix, torch.nn.Embedding: _look_up_rows}
        if type(module) in forward:
            module.forward = partial(forward[type(module)], module, module.weight.dtype)
            converted_ids.add(id(module.weight))
        else:
            other_ids |= set(map(id, module.parameters(recurse=False)))
    return converted_ids - other_ids


def _multiply_matrix(module: Any, dtype: Any, inputs: Any) -> Any:
    blocks = module.weight.split(max(1, _BLOCK_ELEMENT_COUNT // module.in_features))
    parts = [torch.nn.functional.linear(inputs, block.to(dtype)) for block in blocks]
    outputs = parts[0] if len(parts) == 1 else torch.cat(parts, -1)
    return outputs if module.bias is None else outputs + module.bias


def _look_up_rows(module: Any, dtype: Any, token_ids: Any) -> Any:
    return module.weight[token_ids].to(dtype)
