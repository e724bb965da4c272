"""Reservations bind a lease's tokens to versions before its worker learns their seeds.

A reservation is only ever extended. It belongs to the sample, so it outlives every connection and
session of the worker. See journal/token-reservations.md.
"""

from rollex.exchange.cell.lifecycle import LEASED
from rollex.exchange.cell.state import CellState
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Grant, Reservation, ReservedTokens
from rollex.protocol.samples import Sample
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import Segment, Segments, count_tokens, truncate_segments


def reserve_first_tokens(state: CellState, sample: Sample, token_count: int) -> None:
    if token_count >= (sample.sampling or state.settings.sampling).max_tokens:
        token_count = ALL_POSITIONS
    sample.reservations = (Segment(sample.version, token_count),)


def reserve_tokens(state: CellState, worker_id: int, request: Reservation, grant: Grant) -> None:
    """Add the result to `grant`. A lost lease can be extended, since it may yet win its task."""
    sample, requested = state.samples.get(request.sample_id), request.segments
    if (
        sample is not None
        and sample.worker_id == worker_id
        and sample.state is LEASED
        and requested[-1].version <= state.version
    ):
        token_count, reserved_count = count_tokens(requested), count_tokens(sample.reservations)
        shorter, longer = requested, sample.reservations
        if token_count > reserved_count:
            shorter, longer = longer, shorter
        if truncate_segments(longer, min(token_count, reserved_count)) == shorter:
            sample.reservations = longer
            result = ReservedTokens(sample.sample_id, sample.seed, token_count, sample.noise_key)
            grant.reserved.append(result)
            return
    grant.cancelled_sample_ids.append(request.sample_id)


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
