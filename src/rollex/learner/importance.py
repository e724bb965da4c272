"""The correction for samples whose engine and version differ from the trainer's."""

import math
from typing import Any

import numpy as np


def compute_importance_weights(
    trainer_log_probabilities: Any, sampled_log_probabilities: Any, max_weight: float = 2.0
) -> Any:
    """Return each token's probability ratio, trainer over worker, truncated at `max_weight`.

    Multiply each token's loss by it. `trainer_log_probabilities` is a PyTorch tensor or a NumPy
    array, under the weights that the step began with and at the sample's temperature. The result
    is of that kind, in float32, and has no gradient. Clip a PPO ratio against these values too,
    and not against the sampled ones, whose rounding is no change of the policy.
    """
    if not max_weight >= 1:
        raise ValueError(f"max_weight is {max_weight}; expected at least 1")
    shapes = [tuple(np.shape(e)) for e in (trainer_log_probabilities, sampled_log_probabilities)]
    if shapes[0] != shapes[1]:
        raise ValueError(
            f"trainer_log_probabilities has the shape {shapes[0]}, and "
            f"sampled_log_probabilities {shapes[1]}; expected one value per token in each"
        )
    max_exponent = math.log(max_weight)
    if not hasattr(trainer_log_probabilities, "detach"):
        exponents = np.subtract(trainer_log_probabilities, sampled_log_probabilities, dtype="f4")
        return np.exp(exponents.clip(max=max_exponent))
    import torch

    trainer = trainer_log_probabilities.detach().float()
    # A payload's array is read-only, which PyTorch accepts only with a copy.
    sampled = torch.asarray(sampled_log_probabilities, copy=True, requires_grad=False).to(trainer)
    return (trainer - sampled).clamp(max=max_exponent).exp()
