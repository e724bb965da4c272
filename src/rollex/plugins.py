"""Construct a plug-in from its entry point and options."""

import contextlib
import inspect
import logging
import sys
from collections.abc import Iterator
from importlib.metadata import entry_points
from typing import Any, NoReturn

import msgspec

from rollex.installers import format_dependency_command, list_extra_requirements
from rollex.protocol.errors import RollexError, UnavailableError
from rollex.protocol.run import PluginSpec

_logger = logging.getLogger(__name__)

# A command line takes each of these for text, because it is no TOML value.
_PYTHON_CONSTANTS = {"True": True, "False": False, "TRUE": True, "FALSE": False, "None": None}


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
    for mismatch in _iterate_type_mismatches(factory, spec.options):
        _logger.warning("%s: %s", label, mismatch)
    try:
        return factory(**spec.options)
    except (TypeError, ValueError) as error:
        options = {key: value for key, value in spec.options.items() if type(value) is not bytes}
        raise PluginError(f"{label} refuses the options {options}: {error}") from error


def check_option_types(group: str, spec: PluginSpec) -> None:
    """Raise `PluginError` unless each option has its parameter's type. Call it for new options.

    `load_plugin` passes the options of a run unchanged, since its workers of every release must
    construct the same plug-in.
    """
    factory = load_entry_point(group, spec.name)
    if mismatches := list(_iterate_type_mismatches(factory, spec.options)):
        raise PluginError(f"plug-in {spec.name!r} of {group}: {'; '.join(mismatches)}")


def _iterate_type_mismatches(factory: Any, options: dict[str, Any]) -> Iterator[str]:
    parameters = inspect.signature(factory).parameters
    for name, value in options.items():
        parameter = parameters.get(name)
        annotation = _get_annotation(factory, parameter) if parameter else Any
        is_default = parameter is not None and value is None is parameter.default
        if not is_default and (reason := _find_type_mismatch(value, annotation)):
            yield f"option {name} is {value!r:.200}; {reason}"


def _get_annotation(factory: Any, parameter: inspect.Parameter) -> Any:
    annotation = parameter.annotation
    if annotation is parameter.empty:
        return type(parameter.default) if isinstance(parameter.default, bool) else Any
    if not isinstance(annotation, str):
        return annotation
    # Under `from __future__ import annotations`, a name may exist only for type checkers.
    with contextlib.suppress(Exception):
        function = factory.__init__ if inspect.isclass(factory) else factory
        return eval(annotation, vars(sys.modules[function.__module__]))
    return Any


def _find_type_mismatch(value: object, annotation: Any) -> str | None:
    if annotation is bool and type(value) is int and value in (0, 1):
        return None
    if reason := _find_conversion_error(value, annotation):
        return reason
    # Where text and the constant both fit, the text is a misspelling of the constant.
    constants = _replace_constants(value)
    if constants != value and not _find_conversion_error(constants, annotation):
        return "expected true or false in lower case, or no option in place of None"
    return None


def _find_conversion_error(value: object, annotation: Any) -> str | None:
    def skip_custom_type(*_: object) -> NoReturn:
        raise NotImplementedError

    try:
        msgspec.convert(value, annotation, str_keys=True, dec_hook=skip_custom_type)
    except msgspec.ValidationError as error:
        hint = " (true or false)" if "`bool" in str(error).partition(", got")[0] else ""
        return f"{str(error)[0].lower()}{str(error)[1:]}".replace(", got", f"{hint}, got")
    except (NotImplementedError, TypeError, NameError):
        # No option can have such a type as `Path`, so the plug-in converts the value itself.
        pass
    return None


def _replace_constants(value: object) -> object:
    if isinstance(value, dict):
        return {key: _replace_constants(item) for key, item in value.items()}
    return _PYTHON_CONSTANTS.get(value, value) if isinstance(value, str) else value


def _join_names(names: set[str]) -> str:
    return ", ".join(sorted(names)) or "none"
