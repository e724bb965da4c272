"""Measures how much of a trainer's model its int8 version loses. It needs PyTorch."""

import logging
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch

from rollex.policies.int8.backend import PAGE_SIZE, Backend, Chunk, create_step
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

_logger = logging.getLogger(__name__)


def check_fidelity(
    backend: Backend,
    model: Any,
    encode_prompt: Callable[[str], list[int]],
    max_divergence: float = MAX_DIVERGENCE,
    context_length: int = PAGES_PER_PROMPT * PAGE_SIZE,
) -> None:
    """Raise `ConfigError` unless `backend`, which has loaded the export of `model`, is close to it.

    `backend` needs `PAGES_PER_PROMPT` pages for each of `PROBE_PROMPTS`.
    """
    prompts = [encode_prompt(prompt) for prompt in PROBE_PROMPTS]
    divergence = measure_divergence(backend, model, prompts, context_length)
    _logger.info("the int8 model is within %.4f nats per token of the trainer's", divergence)
    if not divergence <= max_divergence:
        raise ConfigError(
            f"in int8 this model differs from the trainer's by a KL divergence of {divergence:.3g} "
            f"nats per token; max_divergence is {max_divergence}. Create the run with the policy "
            "'huggingface', or to resume one, pass export_weights a higher max_divergence"
        )


def measure_divergence(
    backend: Backend, model: Any, prompts: Sequence[list[int]], context_length: int
) -> float:
    """Return the mean KL divergence from `model` to `backend`, on tokens that `backend` samples.

    If `model` is sharded, every rank must make this call.
    """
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
        expected = _compute_logits(model, ids[:-1])[-token_count:].log_softmax(-1)
        divergences.append(float((expected.exp() * (expected - actual)).sum(-1).mean()))
    return float(np.mean(divergences))


def _compute_logits(model: Any, token_ids: list[int]) -> Any:
    """Without dropout, the call leaves the trainer's random state unchanged."""
    modes = [(module, module.training) for module in model.modules()]
    inputs = torch.tensor([token_ids], device=next(model.parameters()).device)
    try:
        with torch.no_grad():
            return model.eval()(input_ids=inputs, use_cache=False).logits[0].float().cpu()
    finally:
        for module, is_training in modes:
            module.training = is_training
