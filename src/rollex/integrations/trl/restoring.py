"""Restores the parts of a trainer that `transformers` omits, or loads incompletely."""

import contextlib
import copy
import random
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.torch
import torch
from blake3 import blake3

from rollex.policies.huggingface.export import find_pretrained_model
from rollex.policies.huggingface.network import list_state
from rollex.protocol.errors import ConfigError

IDENTIFIER_PREFIX = b"trl "

_EXTRA_TENSORS_FILE_NAME = "extra-tensors.safetensors"
_REFERENCE_PREFIX = "kl_reference."
# Of an optimizer's parameter groups. Some optimizers also keep state there, which is restored.
_HYPERPARAMETER_KEYS = ("lr", "initial_lr", "weight_decay", "betas", "eps")


class ExtraTensors:
    """All that training can change in a model with adapters, and in a synchronized KL reference.

    `peft` saves no trained parameter of the base model, and TRL does not save the reference.
    """

    def __init__(self, model: Any, synchronized_reference: Any) -> None:
        self._model, self._reference = model, synchronized_reference
        # A parameter that is frozen now may have been trained before.
        self._changed_names: set[str] = set()

    def save_tensors(self, directory: Path) -> None:
        state, adapter_names = self._list_state(), _get_adapter_names(self._model)
        self._changed_names |= {
            name
            for name, tensor in state.items()
            if name.startswith(_REFERENCE_PREFIX)
            or (
                adapter_names
                and (tensor.requires_grad or not _is_base_parameter(name, tensor, adapter_names))
            )
        }
        if tensors := {
            name: state[name].detach().cpu().contiguous() for name in self._changed_names
        }:
            safetensors.torch.save_file(tensors, directory / _EXTRA_TENSORS_FILE_NAME)

    def load_tensors(self, directory: Path) -> bool:
        """Return False if the checkpoint has none."""
        if not (path := directory / _EXTRA_TENSORS_FILE_NAME).exists():
            return False
        state = self._list_state()
        with safetensors.safe_open(path, "pt") as file:
            for name in file.keys():  # noqa: SIM118
                if name in state:
                    state[name].detach().copy_(file.get_tensor(name))
                    self._changed_names.add(name)
                elif not name.startswith(_REFERENCE_PREFIX):
                    raise ConfigError(f"the model lacks tensor {name!r} of checkpoint {directory}")
        return True

    def _list_state(self) -> dict[str, Any]:
        reference = {} if self._reference is None else list_state(self._reference)
        prefixed = {_REFERENCE_PREFIX + name: tensor for name, tensor in reference.items()}
        return list_state(self._model) | prefixed


def load_saved_model(model: Any, directory: Path) -> None:
    """Load every tensor from the files of `save_pretrained`.

    For many architectures those have other names and shapes, which only `from_pretrained` converts.
    """
    pretrained = find_pretrained_model(model)
    saved, report = type(pretrained).from_pretrained(
        directory,
        config=copy.deepcopy(model.config),
        dtype=max((each.dtype for each in model.parameters()), key=lambda dtype: dtype.itemsize),
        attn_implementation="eager",
        # `Trainer` saves a compiled model's tensors with its wrapper's prefix.
        key_mapping={r"^_orig_mod\.": ""} if pretrained is not model else None,
        output_loading_info=True,
    )
    if names := sorted({*report["missing_keys"], *report["unexpected_keys"]}):
        raise ConfigError(
            f"the model and checkpoint {directory} differ in tensor {names[0]!r} and "
            f"{len(names) - 1} more"
        )
    pretrained.load_state_dict(saved.state_dict())


def identify_model(model: Any) -> bytes:
    """A checkpoint lacks the base model of adapters, and a constant KL reference."""
    hasher, adapter_names = blake3(), _get_adapter_names(model)
    for name, parameter in model.named_parameters():
        hasher.update(f"{name} {tuple(parameter.shape)}".encode())
        # An adapter's initial values are random.
        if _is_base_parameter(name, parameter, adapter_names):
            hasher.update(parameter.detach().cpu().reshape(-1).view(torch.uint8).numpy().data)
    return IDENTIFIER_PREFIX + hasher.hexdigest().encode()


@contextlib.contextmanager
def keep_configured_schedule(optimizer: Any, scheduler: Any, step_count: int) -> Iterator[None]:
    """Advance the new `scheduler` by `step_count`, and keep its rates when the block loads a state.

    The rates in a checkpoint are those of the `learning_rate` and `max_steps` that wrote it.
    """
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", r".*`lr_scheduler.step\(\)`")
        for _ in range(step_count):
            scheduler.step()
    scheduler_state = copy.deepcopy(scheduler.state_dict())
    groups = [
        {key: copy.deepcopy(group[key]) for key in _HYPERPARAMETER_KEYS if key in group}
        for group in optimizer.param_groups
    ]
    yield
    scheduler.load_state_dict(scheduler_state)
    for group, values in zip(optimizer.param_groups, groups, strict=True):
        group.update(values)


@contextlib.contextmanager
def keep_random_states(device: Any) -> Iterator[None]:
    python_state, numpy_state = random.getstate(), np.random.get_state()
    is_cpu = device.type == "cpu"
    with torch.random.fork_rng([] if is_cpu else [device], device_type=device.type):
        yield
    random.setstate(python_state)
    np.random.set_state(numpy_state)


def _get_adapter_names(model: Any) -> set[str]:
    return set(getattr(model, "peft_config", ()))


def _is_base_parameter(name: str, tensor: Any, adapter_names: set[str]) -> bool:
    return isinstance(tensor, torch.nn.Parameter) and adapter_names.isdisjoint(name.split("."))
