"""Makes the forward passes of TRL's loss compute the distribution that a worker sampled from."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import torch
from trl.trainer.utils import add_fused_lm_head

# Takes `input_ids`, `attention_mask` and the number of last tokens to score. Returns their
# log-probabilities, their entropies or None, and the router's loss or None.
ScoreTokens = Callable[[Any, Any, int], tuple[Any, Any, Any]]

_PROBE_TOKEN_COUNT = 8
# In nats. A model beyond them only takes more memory.
_16_BIT_TOLERANCE, _32_BIT_TOLERANCE = 0.25, 1e-3


def score_without_left_padding(
    score_tokens: ScoreTokens, input_ids: Any, attention_mask: Any, completion_width: int
) -> tuple[Any, Any, Any]:
    """Call `score_tokens` on rows that start at position 0, in a pass as long as the longest row.

    TRL pads prompts on the left, and completions on the right. That shifts absolute positions, and
    the padded length can exceed the model's limit, or switch LongRoPE's frequencies.
    """
    prompt_width, device = input_ids.size(1) - completion_width, input_ids.device
    prompt_lengths = attention_mask[:, :prompt_width].sum(1, keepdim=True)
    lengths = attention_mask.sum(1, keepdim=True)
    positions = torch.arange(int(lengths.max()), device=device)
    columns = (positions + prompt_width - prompt_lengths).clamp(max=input_ids.size(1) - 1)
    first_position = int(prompt_lengths.min())
    scored_count = len(positions) - first_position
    log_probabilities, entropies, router_loss = score_tokens(
        input_ids.gather(1, columns), (positions < lengths).to(attention_mask.dtype), scored_count
    )
    indexes = torch.arange(completion_width, device=device) + prompt_lengths - first_position

    def select_completions(values: Any) -> Any:
        selected = values.gather(1, indexes.clamp(max=scored_count - 1).to(values.device))
        return selected.masked_fill(attention_mask[:, prompt_width:].to(values.device) == 0, 0)

    return (
        select_completions(log_probabilities),
        None if entropies is None else select_completions(entropies),
        router_loss,
    )


def is_fused_head_exact(model: Any, args: Any) -> bool:
    """TRL's fused head skips any layer between the backbone and the output embedding."""
    token_ids = torch.arange(1, _PROBE_TOKEN_COUNT + 1, device=args.device)[None]
    token_ids %= model.get_input_embeddings().weight.size(0)
    mask = torch.ones_like(token_ids)
    with torch.no_grad(), use_evaluation_mode(model):
        fused = model(
            input_ids=token_ids, attention_mask=mask, labels=token_ids, fused_lm_head=True
        ).log_probs
        expected = score_with_logits(model, args.temperature, token_ids, mask, fused.size(1))[0]
    is_rounded = args.bf16 or any(each.element_size() < 4 for each in model.parameters())
    tolerance = _16_BIT_TOLERANCE if is_rounded else _32_BIT_TOLERANCE
    return bool((fused - expected).abs().max() <= tolerance / min(1, args.temperature))


def score_with_logits(
    model: Any,
    temperature: float,
    input_ids: Any,
    attention_mask: Any,
    token_count: int,
    compute_entropy: bool = False,
    compute_aux_loss: bool = False,
    batch_size: int | None = None,
    **_: Any,
) -> tuple[Any, Any, Any]:
    """A `ScoreTokens` through the model's own head, which holds the logits of a whole pass."""
    options = {"use_cache": False} | ({"output_router_logits": True} if compute_aux_loss else {})
    size, results = batch_size or len(input_ids), []
    for ids, mask in zip(input_ids.split(size), attention_mask.split(size), strict=True):
        outputs = model(input_ids=ids, attention_mask=mask, **options)
        rows = (outputs.logits[:, -token_count - 1 : -1].float() / temperature).log_softmax(-1)
        entropies = -(rows.exp() * rows).sum(-1) if compute_entropy else None
        results.append((rows.gather(2, ids[:, -token_count:, None])[..., 0], entropies))
    return (
        torch.cat([each for each, _ in results]),
        torch.cat([each for _, each in results]) if compute_entropy else None,
        outputs.aux_loss if compute_aux_loss else None,
    )


@contextlib.contextmanager
def use_temperature(model: Any, temperature: float, args: Any) -> Iterator[None]:
    """TRL's fused head divides the logits by a constant, so another temperature needs its own."""
    if temperature == args.temperature:
        yield
        return
    model = model.get_base_model() if hasattr(model, "get_base_model") else model
    forward = model.forward
    add_fused_lm_head(model, temperature, args.cast_lm_head_to_fp32, ("log_probs", "entropy"))
    try:
        yield
    finally:
        model.forward = forward


@contextlib.contextmanager
def use_evaluation_mode(model: Any) -> Iterator[None]:
    modes = [(module, module.training) for module in model.modules()]
    model.eval()
    try:
        yield
    finally:
        for module, is_training in modes:
            module.training = is_training


def get_random_state(device: Any) -> Any:
    if device.type == "cpu":
        return torch.get_rng_state()
    return torch.get_device_module(device).get_rng_state(device)


def scale_gradient(values: Any, factor: float) -> Any:
    """Return equal values, whose gradient is multiplied by `factor`. None stays None."""
    return None if values is None else values.detach() + (values - values.detach()) * factor
