"""The `python` environment: programs that are scored by their tests, in the sandbox."""

from rollex.environments.python_problems.environment import PythonEnvironment

__all__ = ["PythonEnvironment"]
