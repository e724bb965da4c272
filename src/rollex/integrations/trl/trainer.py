"""Connects `OffPolicyGRPOTrainer` to a run: its session, samples, checkpoints and versions."""

import logging
import math
import secrets
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import torch
from accelerate.utils import broadcast_object_list
from blake3 import blake3
from msgspec.structs import replace

from rollex.integrations.trl.batches import OffPolicyGRPOTrainer, Row, create_row
from rollex.integrations.trl.config import check_config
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
# A checkpoint has the model's identifier in this file. That of version 0 is the identifier alone.
_IDENTIFIER_FILE_NAME = "initial-model.txt"
_IDENTIFIER_PREFIX = b"trl "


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
        super().__init__(model, args, max_importance_weight, **options)
        self._screen = create_screen(client, self._compute_logits) if use_screen else None
        self._model_identifier = _identify_model(self.model)
        self._checkpoint_directory: Path | None = None
        self._temperatures = {args.temperature}
        self._has_started = False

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
        resume = self.client.open_session(self._create_initial_state, rank)
        return super().train(self._find_trainer_checkpoint(resume.checkpoint), **options)

    def read_samples(self) -> list[TrainingSample]:
        """Return this rank's samples of the step. Override it to inspect them."""
        self.model.eval()
        batches = self.client.stream_batches(self._screen)
        samples = [sample for batch in batches for sample in batch.samples]
        self.model.train()
        return samples

    def read_rows(self) -> list[Row]:
        samples = self.read_samples()
        # These samples are consumed, so a refusal would stop every restart too.
        for value in {each.record.sampling.temperature for each in samples} - self._temperatures:
            self._temperatures.add(value)
            logger.warning(
                "step %d has samples at temperature %s; the loss keeps GRPOConfig.temperature %s, "
                "and only the truncated importance weights correct for the difference",
                *(self.client.step, value, self.args.temperature),
            )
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
        return TrainerState(weights, self._model_identifier, dict(metrics))

    def _find_trainer_checkpoint(self, checkpoint: bytes | ExternalCheckpoint) -> str | None:
        """Return the directory for `resume_from_checkpoint`, or None at the initial weights."""
        identifier, trainer_directory = checkpoint, None
        if isinstance(checkpoint, ExternalCheckpoint):
            path = verify_checkpoint(checkpoint) / _IDENTIFIER_FILE_NAME
            if path.exists():
                identifier = path.read_bytes()
                [trainer_directory] = map(str, path.parent.glob("checkpoint-*"))
        if not (isinstance(identifier, bytes) and identifier.startswith(_IDENTIFIER_PREFIX)):
            raise ConfigError(
                "the run's checkpoint is from another trainer than RollexGRPOTrainer; resume with "
                "that trainer, or create a new run from the model of `rollex weights export`"
            )
        if identifier != self._model_identifier:
            raise ConfigError(
                "the model's initial parameters, their dtype or the adapters of peft_config differ "
                "from those that the run was created with; restore them to resume"
            )
        return trainer_directory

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
            with create_checkpoint_path(self.args.output_dir) as directory:
                # Every rank writes the state of its random generators, into rank 0's directory.
                [self._checkpoint_directory] = broadcast_object_list([directory])
                super()._save_checkpoint(model, trial)
                self._checkpoint_directory = None
                self.accelerator.wait_for_everyone()
                if state:
                    (directory / _IDENTIFIER_FILE_NAME).write_bytes(self._model_identifier)
                    state = replace(state, checkpoint=finish_checkpoint(directory))
        self.client.publish_version(state)
        if state:
            delete_checkpoints(self.client.list_released_checkpoints())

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


def _identify_model(model: Any) -> bytes:
    """A LoRA checkpoint lacks the base model, and every checkpoint lacks the KL reference."""
    hasher, adapter_names = blake3(), set(getattr(model, "peft_config", ()))
    for name, parameter in model.named_parameters():
        hasher.update(f"{name} {tuple(parameter.shape)}".encode())
        # An adapter's initial values are random.
        if adapter_names.isdisjoint(name.split(".")):
            hasher.update(parameter.detach().cpu().reshape(-1).view(torch.uint8).numpy().data)
    return _IDENTIFIER_PREFIX + hasher.hexdigest().encode()
