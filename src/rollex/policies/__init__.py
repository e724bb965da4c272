"""Policies: seeded samplers, loaded by entry point."""

from rollex.plugins import load_plugin
from rollex.policies.interface import Policy
from rollex.protocol.run import PluginSpec


def load_policy(spec: PluginSpec) -> Policy:
    """Construct the policy that `spec` names, or raise `PluginError`."""
    policy: Policy = load_plugin("rollex.policies", spec)
    return policy
