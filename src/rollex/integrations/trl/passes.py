"""Makes the forward passes of TRL's loss compute the distribution that a worker sampled from."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import torch
from trl.trainer.utils import add_fused_lm_head

# Takes `input_ids`, `attention_mask` and the number of last tokens to score. Returns their
# log-probabilities, their entropies or None, and the router's loss or None.
ScoreTokens = Callable[[Any, Any, int], tuple[Any, Any, Any]]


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
