"""Segments: the runs of a sample's tokens that each policy version generated."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Annotated

from msgspec import Meta, Struct

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_LAG, Natural


class Segment(Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    version: Natural
    token_count: Natural


Segments = Annotated[tuple[Segment, ...], Meta(max_length=MAX_LAG + 1)]


def is_ascending(segments: Segments) -> bool:
    """Return whether each segment has tokens, and a higher version than the one before it."""
    return all(segment.token_count for segment in segments) and all(
        earlier.version < later.version for earlier, later in pairwise(segments)
    )


def count_tokens(segments: Iterable[Segment]) -> int:
    return sum([segment.token_count for segment in segments])


def truncate_segments(segments: Segments, token_count: int) -> Segments | None:
    """Return the segments of the first `token_count` tokens, or None if there are fewer."""
    for index, segment in enumerate(segments):
        if token_count <= segment.token_count:
            return (*segments[:index], Segment(segment.version, token_count))
        token_count -= segment.token_count
    return None


def extend_segments(segments: Segments, version: int, token_count: int) -> Segments:
    """Append tokens of `version` until there are `token_count` in all."""
    added_count = token_count - count_tokens(segments)
    if added_count <= 0:
        return segments
    if segments and segments[-1].version == version:
        return (*segments[:-1], Segment(version, segments[-1].token_count + added_count))
    return (*segments, Segment(version, added_count))


def check_segments(segments: Segments, token_count: int) -> None:
    """Accept only the one encoding of each way to divide the tokens among several versions."""
    if len(segments) < 2 or not is_ascending(segments) or count_tokens(segments) != token_count:
        raise RefusedError(
            Reason.MALFORMED,
            "expected two or more segments, with ascending versions and positive token counts "
            f"that sum to {token_count}",
        )


def count_tokens_below(segments: Segments, version: int) -> int:
    return sum(segment.token_count for segment in segments if segment.version < version)
