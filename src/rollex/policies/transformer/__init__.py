"""The built-in policy: a small transformer that is bit-exact on any CPU, BLAS and batch size."""

from rollex.policies.transformer.policy import TransformerPolicy

__all__ = ["TransformerPolicy"]
