"""A score must not depend on the interpreter, since a disagreement bans the worker."""

import re
from pathlib import Path

import rollex

POSSESSIVE_OR_ATOMIC_GROUP = re.compile(r"(?<!\\)\)(?:[*+?]|\{+[\d,]+\}+)\+|\(\?>")


def test_no_pattern_has_a_possessive_or_atomic_group():
    """Python 3.11.2 keeps the characters that a possessive group's failed iteration consumed."""
    paths = list(Path(rollex.__file__).parent.rglob("*.py"))
    assert paths
    assert [path for path in paths if POSSESSIVE_OR_ATOMIC_GROUP.search(path.read_text())] == []
