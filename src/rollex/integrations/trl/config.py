"""Which values of `GRPOConfig` a run can be trained with."""

import math
import os
from typing import Any

import trl
from trl import GRPOConfig

from rollex.protocol.errors import ConfigError
from rollex.protocol.settings import RunSettings

# The trainer overrides private methods of this minor release. pyproject.toml has the same range.
SUPPORTED_TRL_RELEASE = "1.21"

_SAMPLING = "workers generate the samples, with run.sampling"
_REWARDS = "the ledger computes the advantages, with run.baseline"
_EVALUATION = "TRL generates nothing; use a held-out set of the run, or evaluate_version"
_UNSHARDED = "several ranks need DistributedDataParallel"
# By parameter: its only allowed value, and the reason.
_REQUIRED_VALUES: dict[str, tuple[object, str]] = {
    "num_iterations": (1, "each sample may be trained on only once"),
    "save_only_model": (False, "a restart needs the optimizer's state"),
    "enable_jit_checkpoint": (False, "a checkpoint inside a step would repeat or lose samples"),
    "fp16": (False, "loss scaling skips steps, whose samples would be lost; use bf16"),
    "use_vllm": (False, _SAMPLING),
    "top_k": (0, _SAMPLING),
    "min_p": (None, _SAMPLING),
    "repetition_penalty": (1.0, _SAMPLING),
    "generation_kwargs": (None, _SAMPLING),
    "chat_template_kwargs": (None, "set it in run.policy.options, from which workers read it"),
    "reward_weights": (None, _REWARDS),
    "scale_rewards": ("group", _REWARDS),
    "multi_objective_aggregation": ("sum_then_normalize", _REWARDS),
    "eval_strategy": ("no", _EVALUATION),
    "eval_on_start": (False, _EVALUATION),
    "load_best_model_at_end": (False, _EVALUATION),
}
_UNSHARDED_DISTRIBUTED_TYPES = ("NO", "MULTI_CPU", "MULTI_GPU")


def create_grpo_config(settings: RunSettings, **options: Any) -> Any:
    """Return `GRPOConfig(**options)`, with defaults that fit the run.

    `gradient_accumulation_steps` defaults to the micro-batches of `run.max_batch_samples`.
    """
    rows_per_pass = options.get("per_device_train_batch_size", 8)
    rows_per_pass *= int(os.environ.get("WORLD_SIZE", 1))
    pass_count = options.get("gradient_accumulation_steps") or math.ceil(
        settings.max_batch_samples / rows_per_pass
    )
    defaults = {
        "temperature": settings.sampling.temperature,
        "max_completion_length": settings.sampling.max_tokens,
        "gradient_accumulation_steps": pass_count,
        # Groups come from the ledger. TRL only requires that this divides its batch.
        "num_generations": rows_per_pass * pass_count,
    }
    return GRPOConfig(**defaults | options)


def check_config(args: Any, settings: RunSettings) -> None:
    """Raise `ConfigError` with every value of `args` that would break a guarantee or be ignored."""
    if trl.__version__.split(".")[:2] != SUPPORTED_TRL_RELEASE.split("."):
        raise ConfigError(
            f"trl is {trl.__version__}; expected {SUPPORTED_TRL_RELEASE}.*, "
            "which the `trl` extra of rollex installs"
        )
    required_values = _REQUIRED_VALUES | {
        "temperature": (settings.sampling.temperature, "that is run.sampling.temperature"),
        "steps_per_generation": (
            args.gradient_accumulation_steps,
            "a generation batch must be one optimizer step of gradient_accumulation_steps, or "
            "its samples could exceed run.max_lag and be lost in a restart",
        ),
    }
    if args.top_p != 1:
        required_values["top_p"] = (settings.sampling.top_p, _SAMPLING)
    errors = [
        f"{name} is {getattr(args, name)!r}; expected {expected!r}: {reason}"
        for name, (expected, reason) in required_values.items()
        if getattr(args, name) != expected
    ]
    if args.max_steps <= 0:
        errors.append(f"max_steps is {args.max_steps}; expected the last version to publish")
    if args.fsdp or args.deepspeed or args.parallelism_config:
        errors.append(f"fsdp, deepspeed or parallelism_config is set; {_UNSHARDED}")
    if errors:
        raise ConfigError("\n".join(f"GRPOConfig.{error}" for error in errors))


def check_accelerator(accelerator: Any) -> None:
    """The options of `accelerate launch` take effect without showing in `GRPOConfig`."""
    if accelerator.mixed_precision == "fp16":
        raise ConfigError(f"accelerate's mixed_precision is 'fp16': {_REQUIRED_VALUES['fp16'][1]}")
    distributed_type = accelerator.distributed_type.value
    if distributed_type not in _UNSHARDED_DISTRIBUTED_TYPES or accelerator.parallelism_config:
        raise ConfigError(
            f"accelerate's distributed_type is {distributed_type}, and its parallelism_config "
            f"{accelerator.parallelism_config}; {_UNSHARDED}"
        )
