"""Reservations bind a lease's tokens to versions before its worker learns their seeds.

A reservation is only ever extended. It belongs to the sample, so it outlives every connection and
session of the worker. See journal/token-reservations.md.
"""

from rollex.exchange.cell.lifecycle import LEASED
from rollex.exchange.cell.state import CellState
from rollex.exchange.tables import IdSet
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.operations import Extension, Increment
from rollex.protocol.samples import Lease, Sample
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import Segment, Segments, truncate_segments


def reserve_first_tokens(state: CellState, sample: Sample, token_count: int) -> Lease:
    if token_count >= (sample.sampling or state.settings.sampling).max_tokens:
        token_count = ALL_POSITIONS
    sample.reservations = (Segment(sample.version, token_count),)
    return describe_lease(sample, token_count)


def describe_lease(sample: Sample, token_count: int) -> Lease:
    return Lease(
        sample.sample_id,
        sample.task_id,
        sample.problem_index,
        sample.seed,
        sample.version,
        sample.sampling,
        sample.encoded_environment != b"",
        token_count,
        sample.noise_key,
    )


def extend_reservations(
    state: CellState, extensions: list[Extension]
) -> list[tuple[int, bytes] | None]:
    """Return `SessionUpdates.secrets`. A lost lease can be extended, since it may yet win."""
    secrets: list[tuple[int, bytes] | None] = []
    get_sample, latest_version = state.samples.get, state.version
    for worker_id, sample_id, requested in extensions:
        sample = get_sample(sample_id)
        if (
            sample is None
            or sample.worker_id != worker_id
            or sample.state is not LEASED
            or requested[-1].version > latest_version
        ):
            secrets.append(None)
        elif _is_prefix(sample.reservations, requested):
            sample.reservations = requested
            secrets.append((sample.seed, sample.noise_key))
        else:
            is_repeat = _is_prefix(requested, sample.reservations)
            secrets.append((sample.seed, sample.noise_key) if is_repeat else None)
    return secrets


def apply_increments(state: CellState, increments: list[Increment]) -> IdSet:
    """Like `extend_reservations`, for most of them. Return the indexes of those that it refuses."""
    refused_indexes: IdSet = {}
    get_sample = state.samples.get
    for index, (sample_id, segment_index, token_count) in enumerate(increments):
        sample = get_sample(sample_id)
        if sample is None or segment_index >= len(reserved := sample.reservations):
            refused_indexes[index] = None
        elif token_count > (segment := reserved[segment_index]).token_count:
            if segment_index + 1 == len(reserved):
                segment = Segment(segment.version, token_count)
                sample.reservations = (*reserved[:-1], segment) if segment_index else (segment,)
            else:
                refused_indexes[index] = None
    return refused_indexes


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


def _is_prefix(shorter: Segments, longer: Segments) -> bool:
    """Return whether `longer` starts with all tokens of `shorter`."""
    index = len(shorter) - 1
    if index >= len(longer) or (index and shorter[:index] != longer[:index]):
        return False
    last, counterpart = shorter[index], longer[index]
    return last.version == counterpart.version and last.token_count <= counterpart.token_count
