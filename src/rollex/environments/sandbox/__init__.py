"""Runs generated code.

`runner`, `programs` and `bubblewrap` are outside the sandbox, and the other modules are inside.
"""

from rollex.environments.sandbox.bubblewrap import SandboxError
from rollex.environments.sandbox.programs import LoadedProgram, ProgramResult, ProgramStatus
from rollex.environments.sandbox.runner import Sandbox, SandboxLimits

__all__ = [
    "LoadedProgram",
    "ProgramResult",
    "ProgramStatus",
    "Sandbox",
    "SandboxError",
    "SandboxLimits",
]
