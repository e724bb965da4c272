"""Problems with one final answer. docs/reference/problems.md states the contract of their scorer.

`extraction` finds a completion's answer, `references` types a row's, and `comparison` compares
them. Only `parser` and `expressions` import SymPy.
"""

from rollex.environments.math_problems.environment import MathEnvironment

__all__ = ["MathEnvironment"]
