"""Construct a plug-in from its entry point and options."""

import inspect
from importlib.metadata import entry_points
from typing import Any

from rollex.installers import format_dependency_command, list_extra_requirements
from rollex.protocol.errors import RollexError, UnavailableError
from rollex.protocol.run import PluginSpec


class PluginError(RollexError):
    """A plug-in is not installed, cannot be imported, or refuses its options."""


class PluginProcessError(PluginError):
    """A plug-in's process did not start, as when memory is exhausted. A retry may succeed."""


class PolicyUnavailableError(PluginProcessError, UnavailableError):
    """A policy cannot load because a service that it needs, such as a model hub, is unavailable."""


def load_entry_point(group: str, name: str) -> Any:
    """Import what an installed package has registered. No other code can be named."""
    installed = entry_points(group=group)
    if name not in installed.names:
        raise PluginError(
            f"plug-in {name!r} of {group} is not installed; "
            f"installed: {_join_names(installed.names)}"
        )
    try:
        return installed[name].load()
    except ImportError as error:
        message = f"plug-in {name!r} of {group} cannot be imported: {error}"
        if error.name in ("torch", "transformers", "huggingface_hub"):
            command = format_dependency_command(*list_extra_requirements("huggingface"))
            message += f"; install the `huggingface` extra's packages: {command}"
        raise PluginError(message) from error


def load_plugin(group: str, spec: PluginSpec) -> Any:
    """Call the entry point `spec.name` of `group` with `spec.options` as keyword arguments."""
    label = f"plug-in {spec.name!r} of {group}"
    factory = load_entry_point(group, spec.name)
    parameters = inspect.signature(factory).parameters
    accepts_any = any(parameter.kind is parameter.VAR_KEYWORD for parameter in parameters.values())
    unknown_names = set(spec.options) - set(parameters)
    if unknown_names and not accepts_any:
        raise PluginError(
            f"{label} has no option {_join_names(unknown_names)}; "
            f"its options: {_join_names(set(parameters))}"
        )
    try:
        return factory(**spec.options)
    except (TypeError, ValueError) as error:
        options = {key: value for key, value in spec.options.items() if type(value) is not bytes}
        raise PluginError(f"{label} refuses the options {options}: {error}") from error


def _join_names(names: set[str]) -> str:
    return ", ".join(sorted(names)) or "none"
