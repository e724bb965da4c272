"""Environments: problems and their scorers, loaded by entry point."""

from rollex.environments.interface import Environment
from rollex.plugins import load_plugin
from rollex.protocol.run import PluginSpec


def load_environment(spec: PluginSpec) -> Environment:
    """Construct the environment that `spec` names, or raise `PluginError`."""
    environment: Environment = load_plugin("rollex.environments", spec)
    return environment
