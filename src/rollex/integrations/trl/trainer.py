"""Connects `OffPolicyGRPOTrainer` to a run: its session, samples, checkpoints and versions."""

import contextlib
import logging
import math
import secrets
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import torch
from accelerate.utils import broadcast_object_list, is_peft_model
from msgspec.structs import replace
from transformers.optimization import GreedyLR
from transformers.trainer import SCHEDULER_NAME

from rollex.integrations.trl.batches import OffPolicyGRPOTrainer, Row, create_row
from rollex.integrations.trl.config import check_accelerator, check_config
from rollex.integrations.trl.restoring import (
    IDENTIFIER_PREFIX,
    ExtraTensors,
    identify_model,
    keep_configured_schedule,
    keep_random_states,
    load_saved_model,
)
from rollex.learner.batches import ExternalCheckpoint, Rank, TrainerState, TrainingSample
from rollex.learner.checkpoints import (
    create_checkpoint_path,
    delete_checkpoints,
    finish_checkpoint,
    verify_checkpoint,
)
from rollex.learner.screen import create_screen
from rollex.learner.synchronous import SyncLearnerClient
from rollex.policies import load_policy
from rollex.protocol.errors import ConfigError

logger = logging.getLogger(__name__)

# Takes a version's number and weights, and returns metrics to publish and log with it.
EvaluateVersion = Callable[[int, bytes], Mapping[str, float]]

_SUPPORTED_OPTIONS = ("peft_config", "callbacks", "optimizers", "processing_class")
_PUBLISHED_LOG_KEYS = ("loss", "kl", "entropy", "grad_norm", "learning_rate")
# A checkpoint has the model's identifier in this file. That of version 0 may be it alone.
_IDENTIFIER_FILE_NAME = "initial-model.txt"
# Their rates follow from metrics, not from the number of steps.
_METRIC_SCHEDULERS = (torch.optim.lr_scheduler.ReduceLROnPlateau, GreedyLR)


class RollexGRPOTrainer(OffPolicyGRPOTrainer):
    """A `GRPOTrainer` whose optimizer steps are the run's steps. `train()` starts or resumes it.

    `model` defaults to that of `run.policy`. `options` are `peft_config`, `callbacks`, `optimizers`
    and `processing_class`. `evaluate_version` runs on rank 0, before each version is published.
    """

    def __init__(
        self,
        client: SyncLearnerClient,
        args: Any,
        model: Any = None,
        *,
        max_importance_weight: float = 2.0,
        use_screen: bool = True,
        checkpoint_every_steps: int = 1,
        evaluate_version: EvaluateVersion | None = None,
        **options: Any,
    ) -> None:
        check_config(args, client.settings)
        if unsupported := sorted(options.keys() - _SUPPORTED_OPTIONS):
            raise ConfigError(
                f"{', '.join(unsupported)} cannot be passed; problems, rewards and tools come from "
                f"run.environment, and GRPOTrainer gets only {', '.join(_SUPPORTED_OPTIONS)}"
            )
        if checkpoint_every_steps < 1:
            raise ConfigError(
                f"checkpoint_every_steps is {checkpoint_every_steps}; expected at least 1"
            )
        self._checkpoint_every_steps = checkpoint_every_steps
        spec = client.settings.policy
        self.client, self._evaluate_version = client, evaluate_version
        self.policy: Any = load_policy(spec)
        if not hasattr(self.policy, "export_weights"):
            raise ConfigError(f"run.policy is {spec.name!r}; expected 'int8' or 'huggingface'")
        if model is None:
            model = spec.options["model"]
            defaults = {"revision": spec.options.get("revision"), "dtype": "float32"}
            args.model_init_kwargs = defaults | (args.model_init_kwargs or {})
        # TRL seeds the adapters that it creates from `peft_config`.
        self._has_unseeded_adapters = not isinstance(model, str) and is_peft_model(model)
        super().__init__(model, args, max_importance_weight, **options)
        self._screen = create_screen(client, self._compute_logits) if use_screen else None
        self._model_identifier = identify_model(self.model)
        reference = self.ref_model if args.sync_ref_model else None
        self._extra_tensors = ExtraTensors(self.model, reference)
        self._checkpoint_directory: Path | None = None
        # The steps of the schedule that earlier runs have taken.
        self._schedule_offset = 0
        self._has_started = False

    def create_accelerator_and_postprocess(self) -> None:
        super().create_accelerator_and_postprocess()
        check_accelerator(self.accelerator)

    def train(self, resume_from_checkpoint: object = None, **options: Any) -> Any:
        """Train until version `max_steps`, from the checkpoint that the ledger names."""
        if resume_from_checkpoint not in (None, True):
            raise ConfigError(
                f"resume_from_checkpoint is {resume_from_checkpoint!r}; expected None: any other "
                "checkpoint than the ledger's would repeat or lose samples"
            )
        if self._has_started:
            raise RuntimeError("train() was already called; create a new trainer to resume")
        self._has_started = True
        [token] = broadcast_object_list([secrets.randbits(63)])
        rank = Rank(self.accelerator.process_index, self.accelerator.num_processes, token)
        # Only the launch that creates the run evaluates version 0, which may draw random numbers.
        with keep_random_states(self.accelerator.device):
            resume = self.client.open_session(self._create_initial_state, rank)
            directory = self._restore_model(resume.checkpoint)
            if self.accelerator.is_main_process:
                self.client.confirm_weights(self.policy.export_weights(self.model))
                delete_checkpoints(self.client.list_released_checkpoints())
        # A scheduler that was passed cannot be extended, so it starts again with each run.
        if directory and self.lr_scheduler is None:
            scheduler_state = torch.load(directory / SCHEDULER_NAME, "cpu", weights_only=True)
            self._schedule_offset = max(0, scheduler_state.get("last_epoch", 0) - self.client.step)
        return super().train(directory and str(directory), **options)

    def read_samples(self) -> list[TrainingSample]:
        """Return this rank's samples of the step. Override it to inspect them."""
        self.model.eval()
        batches = self.client.stream_batches(self._screen)
        samples = [sample for batch in batches for sample in batch.samples]
        self.model.train()
        return samples

    def read_rows(self) -> list[Row]:
        samples = self.read_samples()
        return [create_row(s, self.policy.encode_prompt(s.problem.prompt)) for s in samples]

    def _compute_logits(self, samples: Sequence[TrainingSample]) -> Iterator[Any]:
        for sample in samples:
            prompt_ids = self.policy.encode_prompt(sample.problem.prompt)
            sequence = sample.build_sequence(prompt_ids, applies_loss_mask=True)
            inputs = torch.tensor(sequence.input_ids, device=self.accelerator.device)[None]
            with torch.no_grad():
                output = self.model(inputs, logits_to_keep=sample.completion_length)
            yield output.logits[0]

    def _create_initial_state(self) -> TrainerState:
        weights = self.policy.export_weights(self.model)
        metrics = self._evaluate_version(0, weights) if self._evaluate_version else {}
        checkpoint: bytes | ExternalCheckpoint = self._model_identifier
        if self._has_unseeded_adapters:
            with create_checkpoint_path(self.args.output_dir) as directory:
                directory.mkdir()
                checkpoint = self._finish_checkpoint(directory)
        return TrainerState(weights, checkpoint, dict(metrics))

    def _restore_model(self, checkpoint: bytes | ExternalCheckpoint) -> Path | None:
        """Return the directory for `resume_from_checkpoint`, or None at the initial weights."""
        identifier, directory = checkpoint, None
        if isinstance(checkpoint, ExternalCheckpoint):
            directory = verify_checkpoint(checkpoint)
            if (path := directory / _IDENTIFIER_FILE_NAME).exists():
                identifier = path.read_bytes()
        self._check_identifier(identifier)
        if directory is None:
            return None
        trainer_directory = next(directory.glob("checkpoint-*"), None)
        has_extra_tensors = self._extra_tensors.load_tensors(directory)
        if trainer_directory is None:
            return None
        if not is_peft_model(self.model):
            load_saved_model(self.model, trainer_directory)
        elif not has_extra_tensors:
            super()._load_from_checkpoint(str(trainer_directory))
        if self.args.sync_ref_model and not has_extra_tensors:
            logger.warning("%s has no KL reference, so that is the initial model", directory)
        return trainer_directory

    def _check_identifier(self, identifier: bytes | ExternalCheckpoint) -> None:
        if not (isinstance(identifier, bytes) and identifier.startswith(IDENTIFIER_PREFIX)):
            raise ConfigError(
                "the run's checkpoint is from another trainer than RollexGRPOTrainer; resume with "
                "that trainer, or create a new run from the model of `rollex weights export`"
            )
        if identifier != self._model_identifier:
            raise ConfigError(
                "the model's initial parameters, their dtype or the adapters of peft_config differ "
                "from those that the run was created with; restore them to resume"
            )

    def _load_from_checkpoint(self, *_: Any) -> None:
        """`train` has restored the model. The inherited method skips tensors of other names."""

    def create_scheduler(self, num_training_steps: int, optimizer: Any = None) -> Any:
        return super().create_scheduler(self._schedule_offset + num_training_steps, optimizer)

    def _load_optimizer_and_scheduler(self, checkpoint: str | None) -> None:
        if checkpoint is None or isinstance(self.lr_scheduler, _METRIC_SCHEDULERS):
            super()._load_optimizer_and_scheduler(checkpoint)
            return
        step_count = self._schedule_offset + self.client.step
        with keep_configured_schedule(self.optimizer, self.lr_scheduler, step_count):
            super()._load_optimizer_and_scheduler(checkpoint)

    def _init_training_state(self, *args: Any, **kwargs: Any) -> tuple[int, int]:
        """Return the epoch and the step in it. A new run may start from another's checkpoint."""
        super()._init_training_state(*args, **kwargs)
        self.state.global_step = self.client.step
        return self.client.step, 0

    def _maybe_log_save_evaluate(self, *args: Any, **kwargs: Any) -> None:
        # Each optimizer step is published, whatever `save_strategy` is.
        self.control.should_save = self.state.global_step > self.client.step
        super()._maybe_log_save_evaluate(*args, **kwargs)

    def _get_output_dir(self, trial: Any) -> str:
        return str(self._checkpoint_directory or super()._get_output_dir(trial))

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        """Publish the step's version."""
        state = self._export_state() if self.accelerator.is_main_process else None
        [has_checkpoint] = broadcast_object_list([self._is_checkpoint_needed()])
        if has_checkpoint:
            # Where locks are local to a machine, another rank would take the path for abandoned.
            new_path = create_checkpoint_path(self.args.output_dir)
            with new_path if state else contextlib.nullcontext() as directory:
                # Every rank writes the state of its random generators, into rank 0's directory.
                [self._checkpoint_directory] = broadcast_object_list([directory])
                super()._save_checkpoint(model, trial)
                self._checkpoint_directory = None
                self.accelerator.wait_for_everyone()
                if state and directory:
                    state = replace(state, checkpoint=self._finish_checkpoint(directory))
        self.client.publish_version(state)
        if state:
            delete_checkpoints(self.client.list_released_checkpoints())

    def _finish_checkpoint(self, directory: Path) -> ExternalCheckpoint:
        self._extra_tensors.save_tensors(directory)
        (directory / _IDENTIFIER_FILE_NAME).write_bytes(self._model_identifier)
        return finish_checkpoint(directory)

    def _is_checkpoint_needed(self) -> bool:
        is_scheduled = self.state.global_step % self._checkpoint_every_steps == 0
        return is_scheduled or self.control.should_training_stop or self.client.is_checkpoint_due()

    def _export_state(self) -> TrainerState:
        weights, metrics = self.policy.export_weights(self.model), self._get_step_metrics()
        version = self.state.global_step
        if self._evaluate_version and (evaluation := self._evaluate_version(version, weights)):
            metrics |= evaluation
            logs = {f"eval_{name}": value for name, value in evaluation.items()}
            self.callback_handler.on_log(self.args, self.state, self.control, logs)
        return TrainerState(weights, None, metrics)

    def _get_step_metrics(self) -> dict[str, float]:
        history = self.state.log_history
        logs = history[-1] if history and history[-1]["step"] == self.state.global_step else {}
        values = {key: logs.get(key) for key in _PUBLISHED_LOG_KEYS}
        finite = {k: float(v) for k, v in values.items() if v is not None and math.isfinite(v)}
        return finite | {"reward": self.step_metrics["reward"]}
