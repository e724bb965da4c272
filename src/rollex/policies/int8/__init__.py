"""A bit-exact int8 language model as a `Policy`: docs/reference/engine.md."""

from rollex.policies.int8.policy import Int8Policy

__all__ = ["Int8Policy"]
