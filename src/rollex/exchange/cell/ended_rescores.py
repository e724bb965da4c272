"""Keeps the payload of a sample that ends during its rescore, so that a mismatch can still ban."""

from collections.abc import Iterable

from msgspec.structs import replace

from rollex.exchange.cell.assignments import find_pending_rescore, is_unscored
from rollex.exchange.cell.state import CellState
from rollex.protocol.samples import Sample


def keep_running_rescore(state: CellState, sample: Sample) -> None:
    """Call before `sample` ends."""
    sample_id = sample.sample_id
    is_pending = is_unscored(sample) and sample_id not in state.suspected_rescores
    if is_pending and _is_assigned(state, sample_id):
        state.ended_rescores[sample_id] = replace(sample)
        state.blobs.pin(sample.payload_digest, sample.payload_size)


def resume_ended_rescore(state: CellState, sample_id: int) -> None:
    """After a first mismatch, make the rescore pending again. It keeps its pin."""
    if (sample := state.ended_rescores.pop(sample_id, None)) is not None:
        state.suspected_rescores[sample_id] = sample


def retain_rescores(state: CellState, sample_ids: Iterable[int]) -> None:
    """Keep the rescores pending until they have a result, even if their samples end."""
    for sample_id in sample_ids:
        resume_ended_rescore(state, sample_id)
        sample = find_pending_rescore(state, sample_id)
        if sample is not None and sample_id not in state.suspected_rescores:
            state.suspected_rescores[sample_id] = replace(sample)
            state.blobs.pin(sample.payload_digest, sample.payload_size)


def list_rescore_versions(state: CellState) -> list[int]:
    """Return the versions whose hashes the evidence of a pending overclaim would need."""
    samples = [*state.suspected_rescores.values(), *state.ended_rescores.values()]
    for verifier in state.verifiers.values():
        samples += filter(is_unscored, state.samples.find_all(list(verifier.rescore_ids)))
    return sorted({sample.version for sample in samples})


def release_ended_rescores(state: CellState, *, includes_assigned: bool = False) -> None:
    for sample_id in list(state.ended_rescores):
        if includes_assigned or not _is_assigned(state, sample_id):
            sample = state.ended_rescores.pop(sample_id)
            state.blobs.unpin(sample.payload_digest, state.time_ms, retain=False)


def _is_assigned(state: CellState, sample_id: int) -> bool:
    return any(sample_id in verifier.rescore_ids for verifier in state.verifiers.values())
