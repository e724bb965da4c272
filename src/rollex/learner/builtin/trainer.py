"""`Trainer`: GRPO on the built-in transformer. It does no I/O."""

from collections.abc import Sequence
from statistics import fmean

from rollex.learner.batches import TrainingSample
from rollex.learner.builtin.grpo import Rollout, build_losses
from rollex.learner.builtin.optimizer import Adam
from rollex.learner.deviations import Deviation, Logits
from rollex.learner.screen import measure_samples
from rollex.policies.interface import GenerationRequest
from rollex.policies.transformer import TransformerPolicy
from rollex.policies.transformer.tensors import build_weights


class Trainer:
    """On one machine, `weights` is a function of the first optimizer and the samples since."""

    def __init__(self, optimizer: Adam, learning_rate: float) -> None:
        self.optimizer = optimizer
        self.weights = build_weights(optimizer.quantize_parameters(), optimizer.update_count)
        self._learning_rate = learning_rate
        self._policy = TransformerPolicy()

    def train_step(self, samples: Sequence[TrainingSample]) -> dict[str, float]:
        """Update the weights once, and return the step's metrics."""
        rollouts = [
            Rollout(self._build_request(sample), sample.build_sequence([]), sample.advantage)
            for sample in samples
        ]
        metrics = self.optimizer.minimize_losses(build_losses(rollouts), self._learning_rate)
        self.weights = build_weights(self.optimizer.quantize_parameters(), self.weights.version + 1)
        if samples:
            metrics["reward"] = fmean(sample.record.reward or 0.0 for sample in samples)
        return metrics

    def compute_logits(self, samples: Sequence[TrainingSample]) -> list[Logits]:
        requests = [self._build_request(sample) for sample in samples]
        return self._policy.compute_logits(self.weights, requests, [s.generation for s in samples])

    def measure_deviations(self, samples: Sequence[TrainingSample]) -> list[Deviation]:
        return measure_samples(self._policy, self.compute_logits, samples)

    def _build_request(self, sample: TrainingSample) -> GenerationRequest:
        return GenerationRequest(sample.problem.prompt, sample.record.seed, sample.record.sampling)
