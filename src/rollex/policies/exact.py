"""Comparison of generations for policies that are bit-exact on every machine."""

import numpy as np

from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.payloads import Generation

_MATCH = Comparison(Agreement.MATCH)


def find_first_mismatch(reported: Generation, expected: Generation) -> int | None:
    """Return the first position at which the generations differ, or None if they are equal.

    If only the lengths or finish reasons differ, that is the length of the shorter one.
    """
    count = min(len(reported.token_ids), len(expected.token_ids))
    differs = reported.token_ids[:count] != expected.token_ids[:count]
    differs |= reported.log_probabilities[:count] != expected.log_probabilities[:count]
    position = int(np.argmax(differs)) if count else 0
    if count and differs[position]:
        return position
    has_same_end = (
        len(reported.token_ids) == len(expected.token_ids)
        and reported.finish_reason == expected.finish_reason
    )
    return None if has_same_end else count


def compare_exactly(
    reported: Generation, expected: Generation, token_count: int | None = None
) -> Comparison:
    """If `reported` is longer than `token_count`, only that many tokens are compared."""
    position = find_first_mismatch(reported, expected)
    if position is None or (
        token_count is not None and token_count <= min(position, len(reported.token_ids) - 1)
    ):
        return _MATCH
    return Comparison(
        Agreement.MISMATCH,
        f"position {position}: claimed {_describe_position(reported, position)}, "
        f"expected {_describe_position(expected, position)}",
    )


def _describe_position(generation: Generation, position: int) -> str:
    if position == len(generation.token_ids):
        return f"the end with finish_reason {generation.finish_reason}"
    return (
        f"token {generation.token_ids[position]} with log-probability "
        f"{generation.log_probabilities[position]:.9g}"
    )
