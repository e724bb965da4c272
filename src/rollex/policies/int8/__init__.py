"""A bit-exact int8 language model as a `Policy`: docs/engine.md."""
