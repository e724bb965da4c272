"""Measures how much of a trainer's model its int8 version loses. It needs PyTorch."""

import copy
import logging
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
import transformers

from rollex.policies.huggingface.export import collect_state, find_pretrained_model, gather_tensor
from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.backend import PAGE_SIZE, Backend, Chunk, create_step
from rollex.policies.int8.rope import build_rope_table
from rollex.policies.int8.sampling import create_draws
from rollex.protocol.errors import ConfigError
from rollex.protocol.run import SamplingParameters

# Eight to ten times SmolLM2's: docs/reference/engine.md.
MAX_DIVERGENCE = 0.025
PROBE_PROMPTS = (
    "A tank holds 240 liters and loses 15 liters an hour. When is it a quarter full? Explain.",
    "Write a Python function that returns the longest word of a sentence, and test it.",
    "Find all x with x^2 - 7x + 12 = 0, step by step.",
    "Why is the sum of two odd numbers even?",
)
# What `measure_divergence` needs for each prompt.
PAGES_PER_PROMPT = 4
_SAMPLE_TOKEN_COUNT = 64
# Relative. `transformers` computes the frequencies in float32.
_ROPE_TOLERANCE = 1e-4

_logger = logging.getLogger(__name__)


def check_fidelity(
    architecture: Architecture,
    backend: Backend,
    model: Any,
    encode_prompt: Callable[[str], list[int]],
    max_divergence: float = MAX_DIVERGENCE,
    context_length: int = PAGES_PER_PROMPT * PAGE_SIZE,
) -> None:
    """Raise `ConfigError` unless `backend`, which has loaded the export of `model`, is close to it.

    `backend` needs `PAGES_PER_PROMPT` pages for each of `PROBE_PROMPTS`. If `model` is sharded,
    every rank must make this call.
    """
    prompts = [encode_prompt(prompt) for prompt in PROBE_PROMPTS]
    reference = create_reference_model(find_pretrained_model(model).config, collect_state(model))
    _check_rope(architecture, reference.model.rotary_emb)
    divergence = measure_divergence(backend, reference, prompts, context_length)
    _logger.info("the int8 model is within %.4f nats per token of the trainer's", divergence)
    if not divergence <= max_divergence:
        raise ConfigError(
            f"in int8 this model differs from the trainer's by a KL divergence of {divergence:.3g} "
            f"nats per token; max_divergence is {max_divergence}. Create the run with the policy "
            "'huggingface', or pass export_weights a higher max_divergence"
        )


def measure_divergence(
    backend: Backend, model: Any, prompts: Sequence[list[int]], context_length: int
) -> float:
    """Return the mean KL divergence from `model` to `backend`, on tokens that `backend` samples."""
    length = min(context_length, PAGES_PER_PROMPT * PAGE_SIZE)
    token_count = min(_SAMPLE_TOKEN_COUNT, length // 2)
    sequences = [prompt[token_count - length :] for prompt in prompts]
    pages = np.arange(len(prompts) * PAGES_PER_PROMPT).reshape(len(prompts), -1).tolist()
    seeds, samplings = range(len(prompts)), [SamplingParameters()] * len(prompts)
    for position in range(token_count):
        chunks = [
            Chunk(ids[-1:], len(ids) - 1, table, 1) if position else Chunk(ids, 0, table, 1)
            for ids, table in zip(sequences, pages, strict=True)
        ]
        results = backend.compute_step(
            create_step(chunks), create_draws(seeds, position, samplings)
        )
        for ids, token_id in zip(sequences, results[:, 0].tolist(), strict=True):
            ids.append(token_id)
    divergences = []
    for ids in sequences:
        logits = backend.compute_logits(create_step([Chunk(ids[:-1], 0, pages[0], token_count)]))
        actual = torch.from_numpy(logits).log_softmax(-1)
        with torch.no_grad():
            output = model(torch.tensor([ids[:-1]]), use_cache=False, logits_to_keep=token_count)
        expected = output.logits[0].log_softmax(-1)
        divergences.append(float((expected.exp() * (expected - actual)).sum(-1).mean()))
    return float(np.mean(divergences))


def create_reference_model(config: Any, state: dict[str, Any]) -> Any:
    """Return a float32 model on the CPU that reads each of `state`'s tensors only while it uses it.

    The trainer's own module is never called: DistributedDataParallel would wait for the other
    ranks, and FSDP2 would leave its parameters gathered.
    """
    config = copy.deepcopy(config)
    with torch.device("meta"):
        model = transformers.AutoModelForCausalLM.from_config(
            config, dtype=torch.float32, attn_implementation="sdpa"
        )
    model.model.rotary_emb = type(model.model.rotary_emb)(config)
    # A tied parameter is in `state` under its first name only.
    names = {id(parameter): name for name, parameter in model.named_parameters()}

    def call_module(module: Any, sources: dict[str, Any], *arguments: Any) -> Any:
        tensors = {
            key: gather_tensor(each).to("cpu", torch.float32) for key, each in sources.items()
        }
        return torch.func.functional_call(module, tensors, arguments)

    for module in list(model.modules()):
        if sources := {
            k: state[names[id(each)]] for k, each in module.named_parameters(recurse=False)
        }:
            module.forward = partial(call_module, copy.deepcopy(module), sources)
    return model.eval()


def _check_rope(architecture: Architecture, rotary_embedding: Any) -> None:
    """The probes are too short to show an error in the lowest frequencies."""
    cosines, sines = build_rope_table(architecture, 2)[:, 1].astype(np.float64)
    frequencies = rotary_embedding.inv_freq.numpy()
    if not (
        frequencies.shape == sines.shape
        and np.allclose(np.arctan2(sines, cosines), frequencies, rtol=_ROPE_TOLERANCE, atol=0)
        and np.allclose(
            np.hypot(sines, cosines), rotary_embedding.attention_scaling, _ROPE_TOLERANCE
        )
    ):
        raise ConfigError(
            f"the trainer's model has the RoPE {rotary_embedding.config.rope_parameters}, but int8 "
            f"computes {architecture.rope}. Put all of its keys into rope_parameters or "
            "rope_scaling of the model's config.json, or use the policy 'huggingface'"
        )
