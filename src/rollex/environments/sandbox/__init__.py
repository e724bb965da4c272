"""Runs generated code. `runner` is outside the sandbox, and the other modules are inside."""

from rollex.environments.sandbox.runner import Sandbox, SandboxError, SandboxLimits

__all__ = ["Sandbox", "SandboxError", "SandboxLimits"]
