"""Generation and verification with a causal language model, in float32 on the CPU."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import safetensors.torch
import torch
import transformers
from blake3 import blake3

from rollex.policies.huggingface.model_files import ModelFiles
from rollex.policies.interface import Agreement, Comparison, GenerationRequest
from rollex.policies.tolerant import (
    Logits,
    Tolerance,
    choose_token,
    draw_noise,
    find_impossibility,
    measure_errors,
)
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation

_FINGERPRINT_PROMPT = "Ünïcode, 数学 and  1,234.5\n\tdef f(): pass"


class HuggingFacePolicy:
    """`model` supplies the architecture and the tokenizer; weights come only from the run."""

    batch_size = 8

    def __init__(
        self,
        model: str,
        revision: str | None = None,
        use_chat_template: bool = True,
        match_margin: float = Tolerance.match_margin,
        mismatch_margin: float = Tolerance.mismatch_margin,
    ) -> None:
        self._tolerance = Tolerance(match_margin, mismatch_margin)
        self.files = ModelFiles(model, revision)
        self._use_chat_template = use_chat_template
        self._model: Any = None
        self._weights_hash: bytes | None = None

    def encode_prompt(self, prompt: str) -> list[int]:
        """Return the token IDs that precede a generation. A trainer must use the same ones."""
        return self.files.encode_prompt(prompt, use_chat_template=self._use_chat_template)

    def generate_tokens(
        self, weights: Weights, requests: Sequence[GenerationRequest]
    ) -> list[Generation]:
        with torch.inference_mode():
            rows = self._sample_rows(self._load_model(weights), requests)
        return [
            Generation(
                np.array([token_id for token_id, _ in row], np.uint32),
                np.array([log_probability for _, log_probability in row], np.float32),
                FinishReason.STOP if row[-1][0] in self.files.stop_ids else FinishReason.LENGTH,
            )
            for row in rows
        ]

    def verify_tokens(
        self,
        weights: Weights,
        requests: Sequence[GenerationRequest],
        generations: Sequence[Generation],
    ) -> list[Comparison]:
        comparisons = []
        for request, generation in zip(requests, generations, strict=True):
            max_length = self._compute_max_length(request, self.encode_prompt(request.prompt))
            if impossibility := find_impossibility(
                generation, max_length, self.files.config.vocab_size, self.files.stop_ids
            ):
                comparisons.append(Comparison(Agreement.MISMATCH, impossibility))
                continue
            logits = self.compute_logits(weights, request.prompt, generation)
            errors = measure_errors(request, generation, logits)
            comparisons.append(self._tolerance.judge_errors(errors))
        return comparisons

    def compute_logits(self, weights: Weights, prompt: str, generation: Generation) -> Logits:
        """Return the logits [step, token] from one teacher-forced pass."""
        count = len(generation.token_ids)
        inputs = torch.tensor([self.encode_prompt(prompt) + generation.token_ids[:-1].tolist()])
        with torch.inference_mode():
            output = self._load_model(weights)(inputs, use_cache=False, logits_to_keep=count)
        logits: Logits = output.logits[0, -count:].numpy()
        return logits

    def decode_tokens(self, generation: Generation) -> str:
        return str(self.files.tokenizer.decode(generation.token_ids, skip_special_tokens=True))

    def compute_fingerprint(self) -> bytes:
        """Covers what must agree exactly. A minor release may change an architecture's formulas."""
        release = transformers.__version__.split(".")[:2]
        noise_order = draw_noise(0, 0, 64).argsort().tolist()
        facts = (release, self.encode_prompt(_FINGERPRINT_PROMPT), noise_order)
        return blake3(self.files.digest + repr(facts).encode()).digest()

    def _sample_rows(
        self, model: Any, requests: Sequence[GenerationRequest]
    ) -> list[list[tuple[int, float]]]:
        """Return each request's token IDs and log-probabilities. Finished rows leave the batch."""
        prompts = [self.encode_prompt(request.prompt) for request in requests]
        max_lengths = list(map(self._compute_max_length, requests, prompts))
        width = max(map(len, prompts))
        inputs = torch.tensor([[0] * (width - len(each)) + each for each in prompts])
        mask = torch.tensor([[0] * (width - len(each)) + [1] * len(each) for each in prompts])
        rows: list[list[tuple[int, float]]] = [[] for _ in requests]
        active, cache = list(range(len(requests))), None
        while True:
            positions = (mask.cumsum(1) - 1).clamp(min=0)[:, -inputs.shape[1] :]
            output = model(
                inputs,
                attention_mask=mask,
                position_ids=positions,
                cache=cache,
                use_cache=True,
                logits_to_keep=1,
            )
            kept = []
            for slot, index in enumerate(active):
                row = rows[index]
                row.append(choose_token(requests[index], len(row), output.logits[slot, -1].numpy()))
                if row[-1][0] not in self.files.stop_ids and len(row) < max_lengths[index]:
                    kept.append(slot)
            if not kept:
                return rows
            cache = output.cache
            if len(kept) < len(active):
                cache.reorder_cache(torch.tensor(kept))
            active = [active[slot] for slot in kept]
            inputs = torch.tensor([[rows[index][-1][0]] for index in active])
            mask = torch.nn.functional.pad(mask[kept], (0, 1), value=1)

    def _compute_max_length(self, request: GenerationRequest, prompt_ids: list[int]) -> int:
        context_length = self.files.context_length
        if not 0 < len(prompt_ids) < context_length:
            raise ValueError(
                f"the prompt has {len(prompt_ids)} tokens; expected 1 to {context_length - 1}"
            )
        return min(request.sampling.max_tokens, context_length - len(prompt_ids))

    def _load_model(self, weights: Weights) -> Any:
        if self._model is None:
            self._model = self.files.create_model()
        if weights.weights_hash != self._weights_hash:
            self._weights_hash = None
            tensors = (
                safetensors.torch.load(bytes(weights.buffer))
                if weights.path is None
                else safetensors.torch.load_file(weights.path)
            )
            # A missing tensor would keep its random values, and honest machines would disagree.
            if names := set(tensors) ^ set(_list_tensors(self._model)):
                raise ValueError(
                    f"version {weights.version} and the model differ in tensor {min(names)!r} and "
                    f"{len(names) - 1} more; publish the result of export_weights"
                )
            self._model.load_state_dict(tensors, strict=False)
            self._weights_hash = weights.weights_hash
        return self._model


def export_weights(model: Any, dtype: Any = torch.bfloat16) -> bytes:
    """Return a version's safetensors file. In bfloat16, a step changes few of its elements."""
    tensors = {
        name: tensor.detach().to("cpu", dtype if tensor.requires_grad else None).contiguous()
        for name, tensor in _list_tensors(model).items()
    }
    data: bytes = safetensors.torch.save(tensors)
    return data


def _list_tensors(model: Any) -> dict[str, Any]:
    """Return the state of `model`, with tied parameters under their first name only."""
    unique_names = {name for name, _ in (*model.named_parameters(), *model.named_buffers())}
    state = model.state_dict(keep_vars=True)
    return {name: tensor for name, tensor in state.items() if name in unique_names}
