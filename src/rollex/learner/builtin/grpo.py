"""The GRPO loss, with clipped importance ratios because samples are up to `max_lag` steps old.

Departures from the original GRPO: the mean is over the batch's tokens instead of per sample, the
upper clip is wider, the ratio is capped for negative advantages too, and there is no KL term.
"""

import functools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import autograd.numpy as anp
import numpy as np

from rollex.learner.batches import TrainingSequence
from rollex.learner.builtin.network import Traced, compute_completion_log_probabilities
from rollex.learner.builtin.optimizer import LossFunction
from rollex.policies.interface import GenerationRequest
from rollex.policies.transformer.sequences import SequenceBatch

MIN_RATIO = 0.8
MAX_RATIO = 1.28
# Without it, one false log-probability on a sample with a negative advantage is an unbounded loss.
MAX_LOG_RATIO = 1.5

# The activations of this many samples stay in the processor's cache.
_MICRO_BATCH_SIZE = 32


class Rollout(NamedTuple):
    """`advantage` is the reward, standardized against the sample's baseline."""

    request: GenerationRequest
    # Built with no prompt.
    sequence: TrainingSequence
    advantage: float


def build_losses(rollouts: Sequence[Rollout]) -> Iterator[LossFunction]:
    """Yield one function per micro-batch. Their sum is the loss of `rollouts`."""
    token_count = sum(len(rollout.sequence.log_probabilities) for rollout in rollouts)
    # A group with equal rewards has no gradient, so its forward pass is skipped.
    informative = [rollout for rollout in rollouts if rollout.advantage != 0]
    for start in range(0, len(informative), _MICRO_BATCH_SIZE):
        micro_batch = informative[start : start + _MICRO_BATCH_SIZE]
        yield functools.partial(_compute_loss, micro_batch, token_count)


def _compute_loss(
    rollouts: Sequence[Rollout], token_count: int, parameters: dict[str, Traced]
) -> Traced:
    batch = SequenceBatch(
        [rollout.request for rollout in rollouts],
        [rollout.sequence.token_ids.astype(np.uint32) for rollout in rollouts],
    )
    # The cut of an overlong completion removes its last tokens, and context is its first ones.
    indexes, behaviors, end = [], [], 0
    for rollout, length in zip(rollouts, batch.completion_lengths, strict=True):
        log_probabilities = rollout.sequence.log_probabilities
        context_count = len(rollout.sequence.token_ids) - len(log_probabilities)
        indexes.append(np.arange(end + context_count, end + length))
        behaviors.append(log_probabilities[: len(indexes[-1])])
        end += length
    # These arrays have one entry per trained token, in the order of the rollouts.
    current = compute_completion_log_probabilities(parameters, batch)[np.concatenate(indexes)]
    behavior = np.concatenate(behaviors)
    advantages = np.repeat(
        np.array([rollout.advantage for rollout in rollouts], np.float32), [*map(len, indexes)]
    )

    ratios = anp.exp(anp.minimum(current - behavior, MAX_LOG_RATIO))
    clipped_ratios = anp.clip(ratios, MIN_RATIO, MAX_RATIO)
    objective = anp.minimum(ratios * advantages, clipped_ratios * advantages)
    return -anp.sum(objective) / token_count
