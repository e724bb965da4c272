"""`GRPOTrainer` on samples that it has not generated. This module does not use the ledger."""

import math
from functools import cached_property, partial
from typing import Any, NamedTuple
from unittest import mock

import numpy as np
import torch
from accelerate.utils import gather_object
from datasets import Dataset
from transformers import AutoModelForCausalLM
from trl import GRPOTrainer
from trl.trainer import grpo_trainer

from rollex.integrations.trl.passes import (
    get_random_state,
    is_fused_head_exact,
    scale_gradient,
    score_with_logits,
    score_without_left_padding,
    use_evaluation_mode,
    use_temperature,
)
from rollex.learner.batches import TrainingSample, TrainingSequence
from rollex.learner.importance import compute_importance_weights
from rollex.protocol.payloads import FinishReason

# These divide by the number of rows, which includes padding rows.
_ROW_MEAN_LOSS_TYPES = ("grpo", "sapo", "dr_grpo", "luspo")


class Row(NamedTuple):
    """What the ranks exchange of a sample."""

    prompt: str
    sequence: TrainingSequence
    advantage: float
    reward: float
    is_truncated: bool
    has_zero_signal: bool
    temperature: float


# TRL needs a row even in a replayed step whose samples were all in an abandoned cell. It is masked.
_EMPTY_SEQUENCE = TrainingSequence(
    np.zeros(2, np.int64), np.zeros(1, np.float32), np.zeros(1, bool)
)
_EMPTY_ROW = Row("", _EMPTY_SEQUENCE, 0.0, 0.0, False, True, 1.0)


def create_row(sample: TrainingSample, prompt_ids: list[int]) -> Row:
    return Row(
        sample.problem.prompt,
        sample.build_sequence(prompt_ids, applies_loss_mask=True),
        sample.advantage,
        sample.record.reward,
        sample._generation.finish_reason is not FinishReason.STOP,
        sample.baseline is not None and sample.baseline.squared_deviation_sum == 0,
        sample.record.sampling.temperature,
    )


def get_verified_reward(verified_reward: list[float], **_: Any) -> list[float]:
    return verified_reward


class OffPolicyGRPOTrainer(GRPOTrainer):  # type: ignore[misc]
    """Each optimizer step trains once on all the rows of `read_rows`, however many there are."""

    def __init__(self, model: Any, args: Any, max_importance_weight: float, **options: Any) -> None:
        if not max_importance_weight >= 1:
            raise ValueError(f"max_importance_weight is {max_importance_weight}; expected >= 1")
        # It only drives TRL's loop, with one optimizer step per epoch.
        prompts = [""] * (args.generation_batch_size // args.num_generations)
        dataset = Dataset.from_dict({"prompt": prompts})
        # Otherwise DistributedDataParallel regroups the gradients after a launch's first step, so
        # a replay sums the ranks in another order. Reentrant checkpointing forbids the option.
        is_reentrant = (args.activation_checkpointing_kwargs or {}).get("use_reentrant")
        if args.ddp_find_unused_parameters is None and not is_reentrant:
            args.ddp_find_unused_parameters = True
        # TRL loads a named model, and the KL reference, with the class in `config.json`. That may
        # have a vision encoder, which the workers' class lacks.
        load_model = partial(grpo_trainer.create_model_from_path, architecture=AutoModelForCausalLM)
        with mock.patch.object(grpo_trainer, "create_model_from_path", load_model):
            super().__init__(model, get_verified_reward, args, dataset, **options)
        self.rollout_func = lambda *_: self._build_rollouts()
        # TRL takes every completion without a final EOS token for truncated, also at a stop string.
        self.mask_truncated_completions = False
        self.max_importance_weight = max_importance_weight
        self.step_metrics: dict[str, float] = {}
        self._local_rows: list[Row] = []
        self._loss_inputs: dict[str, Any] | None = None
        self._row_count = 1

    def read_rows(self) -> list[Row]:
        """Return this rank's part of the next step."""
        raise NotImplementedError

    def compute_loss(self, model: Any, inputs: dict[str, Any], *args: Any, **kwargs: Any) -> Any:
        self._loss_inputs = dict(inputs)
        try:
            loss = super().compute_loss(model, self._loss_inputs, *args, **kwargs)
        finally:
            self._loss_inputs = None
        return loss * self._compute_loss_scales(inputs)[0]

    def _compute_loss_scales(self, inputs: dict[str, Any]) -> tuple[float, float]:
        """Return the factors that cancel padding rows: of the policy's loss, and of a pass's mean.

        TRL gives each pass the same weight, whatever number of samples it has.
        """
        pass_count = self.args.steps_per_generation * self.accelerator.num_processes
        row_weight = pass_count / self._row_count
        mean_scale = row_weight * int(inputs["is_sample"].sum())
        if self.loss_type in _ROW_MEAN_LOSS_TYPES:
            return row_weight * len(inputs["is_sample"]), mean_scale
        return mean_scale if self.loss_type == "bnpo" else 1.0, mean_scale

    def _get_per_token_logps_and_entropies(self, model: Any, *tokens: Any, **options: Any) -> Any:
        """Inside the loss, also multiply the advantages by the importance weights.

        TRL uses the sampled log-probabilities only with vLLM. Its loss reads the advantages after
        this call, and is proportional to them, so the weights need no forward pass of their own,
        unless the loss's pass is random, as with dropout.
        """
        if (inputs := self._loss_inputs) is None:
            rows = self._local_rows
            temperatures = {index: row.temperature for index, row in enumerate(rows)}
            return self._score_rows(model, temperatures, *tokens, **options)
        # A pass without a sample still needs a row, since every rank takes part in its backward.
        indexes = inputs["is_sample"].nonzero()[:, 0].tolist() or [0]
        temperatures = {i: self._local_rows[inputs["row_indexes"][i]].temperature for i in indexes}
        device = self.accelerator.device
        random_state = get_random_state(device)
        trained, *pass_terms = self._score_rows(model, temperatures, *tokens, **options)
        exact = trained
        if not torch.equal(get_random_state(device), random_state):
            with torch.no_grad(), use_evaluation_mode(self.model):
                exact = self._score_rows(self.model, temperatures, *tokens)[0]
        self._apply_importance_weights(inputs, exact)
        # TRL adds the entropy bonus and the router's loss to the loss, as means over the pass.
        loss_scale, mean_scale = self._compute_loss_scales(inputs)
        return trained, *(scale_gradient(x, mean_scale / (loss_scale or 1)) for x in pass_terms)

    def _score_rows(
        self,
        model: Any,
        temperatures: dict[int, float],
        input_ids: Any,
        attention_mask: Any,
        completion_width: int,
        **options: Any,
    ) -> tuple[Any, Any, Any]:
        """Score the rows whose indexes are the keys of `temperatures`. The others get 0."""
        unwrapped = self.ref_model if model is self.ref_model else self.model
        totals: list[Any] = [None, None, None]
        for temperature in sorted(set(temperatures.values())):
            rows = [index for index, value in temperatures.items() if value == temperature]
            score_tokens = partial(super()._get_per_token_logps_and_entropies, model, **options)
            if not self._is_fused_head_exact:
                score_tokens = partial(score_with_logits, model, temperature, **options)
            with use_temperature(unwrapped, temperature, self.args):
                results = score_without_left_padding(
                    score_tokens, input_ids[rows], attention_mask[rows], completion_width
                )
            for index, values in enumerate(results):
                if values is not None:
                    share = (
                        _expand_rows(values, rows, len(input_ids))
                        if values.ndim
                        else values * len(rows) / len(temperatures)
                    )
                    totals[index] = share if totals[index] is None else totals[index] + share
            # A pass of DistributedDataParallel communicates, so every rank makes only one.
            model = unwrapped
        return totals[0], totals[1], totals[2]

    @cached_property
    def _is_fused_head_exact(self) -> bool:
        return is_fused_head_exact(self.model, self.args)

    def _apply_importance_weights(self, inputs: dict[str, Any], log_probabilities: Any) -> None:
        weights = compute_importance_weights(
            log_probabilities, inputs["sampling_per_token_logps"], self.max_importance_weight
        )
        mask = (inputs["completion_mask"] * inputs["tool_mask"]).bool()
        inputs["advantages"] = inputs["advantages"][:, None] * weights.where(mask, 1.0)
        is_truncated = weights[mask] >= self.max_importance_weight * (1 - 1e-6)
        sums = torch.stack([weights[mask].sum(), is_truncated.sum(), mask.sum()])
        weight_sum, truncated_count, token_count = self.accelerator.reduce(sums, "sum").tolist()
        if token_count:
            metrics = self._metrics["train"]
            metrics["importance_weight/mean"].append(weight_sum / token_count)
            metrics["importance_weight/truncated_ratio"].append(truncated_count / token_count)

    def _generate_and_score_completions(self, _: Any) -> dict[str, Any]:
        rows: list[Row] = gather_object(self.read_rows()) or [_EMPTY_ROW]
        rank_count, pass_count = self.accelerator.num_processes, self.args.steps_per_generation
        # TRL needs equal row counts on all ranks and in all passes. Padding repeats a row, masked.
        local_count = math.ceil(len(rows) / rank_count)
        padded_count = math.ceil(local_count / pass_count) * pass_count
        start = self.accelerator.process_index * local_count
        own_rows = rows[start : start + local_count]
        self._local_rows = own_rows + rows[-1:] * (local_count - len(own_rows))
        # TRL's own advantages are discarded, so its groups need only divide the rows.
        group_size, self.num_generations = self.num_generations, 1  # type: ignore[has-type]
        inputs = [{"prompt": row.prompt} for row in self._local_rows]
        batch: dict[str, Any] = super()._generate_and_score_completions(inputs)
        self.num_generations = group_size

        device, masks_truncated = self.accelerator.device, self.args.mask_truncated_completions
        batch["advantages"] = torch.tensor([row.advantage for row in self._local_rows]).to(device)
        indexes = torch.arange(padded_count, device=device).clamp(max=local_count - 1)
        batch = {key: value[indexes] if value.ndim else value for key, value in batch.items()}
        is_trained = [not (masks_truncated and row.is_truncated) for row in own_rows]
        is_trained += [False] * (padded_count - len(own_rows))
        batch["tool_mask"] *= torch.tensor(is_trained, device=device)[:, None]
        token_count = (batch["tool_mask"] * batch["completion_mask"]).sum()
        batch["num_items_in_batch"] = self.accelerator.reduce(token_count, "sum")
        sample_count = sum(row is not _EMPTY_ROW for row in own_rows)
        batch["is_sample"] = torch.arange(padded_count, device=device) < sample_count
        batch["row_indexes"], self._row_count = indexes, len(rows)
        self._replace_metrics(rows, local_count * rank_count)
        return batch

    def _build_rollouts(self) -> dict[str, list[Any]]:
        sequences = [row.sequence for row in self._local_rows]
        return {
            # Context tokens are part of the prompt.
            "prompt_ids": [each.token_ids[: -len(each.loss_mask)].tolist() for each in sequences],
            "completion_ids": [each.target_ids.tolist() for each in sequences],
            "logprobs": [each.log_probabilities.tolist() for each in sequences],
            "env_mask": [each.loss_mask.astype(int).tolist() for each in sequences],
            "verified_reward": [row.reward for row in self._local_rows],
        }

    def _replace_metrics(self, rows: list[Row], logged_row_count: int) -> None:
        """Replace those that TRL derives from its own groups, EOS tokens or padding rows."""
        rewards = [row.reward for row in rows]
        self.step_metrics = {
            "reward": float(np.mean(rewards)),
            "reward_std": float(np.std(rewards, ddof=min(1, len(rows) - 1))),
            "frac_reward_zero_std": float(np.mean([row.has_zero_signal for row in rows])),
            "completions/clipped_ratio": float(np.mean([row.is_truncated for row in rows])),
        }
        metrics = self._metrics["train"]
        for name in list(metrics):
            if name.startswith("rewards/") or name.endswith("_terminated_length"):
                del metrics[name]
        for name, value in self.step_metrics.items():
            metrics[name][-1] = value
        metrics["sample_count"].append(sum(row is not _EMPTY_ROW for row in rows))
        advantages = [row.advantage for row in rows + rows[-1:] * (logged_row_count - len(rows))]
        logged = self._logs["advantages"]
        for _ in range(min(len(logged), logged_row_count)):
            logged.pop()
        logged.extend(advantages)


def _expand_rows(values: Any, indexes: list[int], row_count: int) -> Any:
    expanded = values.new_zeros(row_count, values.size(1))
    expanded[indexes] = values
    return expanded
