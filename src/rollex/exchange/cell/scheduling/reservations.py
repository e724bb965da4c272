"""Reservations bind a lease's tokens to versions before its worker learns their seeds.

A reservation is only ever extended. It belongs to the sample, so it outlives every connection and
session of the worker. See journal/token-reservations.md.
"""

from rollex.exchange.cell.lifecycle import LEASED
from rollex.exchange.cell.state import CellState
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.operations import Extension
from rollex.protocol.samples import Sample
from rollex.protocol.segments import Segments, truncate_segments


def extend_reservations(
    state: CellState, extensions: list[Extension]
) -> list[tuple[int, bytes] | None]:
    """Return `SessionUpdates.secrets`. A lost lease can be extended, since it may yet win."""
    secrets: list[tuple[int, bytes] | None] = []
    get_sample, latest_version = state.samples.get, state.version
    for worker_id, sample_id, requested in extensions:
        sample, longer = get_sample(sample_id), None
        if sample is not None and sample.worker_id == worker_id and sample.state is LEASED:
            reserved = sample.reservations
            last, reserved_last = requested[-1], reserved[-1]
            if last.version == reserved_last.version and requested[:-1] == reserved[:-1]:
                longer = requested if last.token_count > reserved_last.token_count else reserved
            elif last.version <= latest_version:
                longer = _find_longer(reserved, requested)
        if sample is None or longer is None:
            secrets.append(None)
        else:
            sample.reservations = longer
            secrets.append((sample.seed, sample.noise_key))
    return secrets


def check_reserved(sample: Sample, token_count: int, segments: Segments) -> None:
    """Refuse a reveal unless each of its tokens has the version on which it was reserved."""
    first = sample.reservations[0]
    if not segments and token_count <= first.token_count:
        return
    if truncate_segments(sample.reservations, token_count) != segments:
        reserved = [(segment.version, segment.token_count) for segment in sample.reservations]
        raise RefusedError(
            Reason.WRONG_WEIGHTS,
            f"the {token_count} tokens of sample {sample.sample_id} differ from its reservations, "
            f"whose versions and token counts are {reserved}",
        )


def _find_longer(first: Segments, second: Segments) -> Segments | None:
    """Return the one that starts with all tokens of the other, or None if they conflict."""
    if (len(first), first[-1].token_count) > (len(second), second[-1].token_count):
        first, second = second, first
    last, counterpart = first[-1], second[len(first) - 1]
    is_prefix = (
        last.version == counterpart.version
        and last.token_count <= counterpart.token_count
        and first[:-1] == second[: len(first) - 1]
    )
    return second if is_prefix else None
