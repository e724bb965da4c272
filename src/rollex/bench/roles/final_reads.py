"""Reads back every sample and ban, and replays the lineage, for the checker to judge."""

import time
from collections.abc import Sequence
from pathlib import Path

from rollex.bench.history.derivations import find_lineage
from rollex.bench.history.files import Recorder, read_history
from rollex.bench.history.records import Ban, Read, Replay, StatusRead
from rollex.bench.roles.model import build_initial_weights, compute_next_weights
from rollex.bench.workload.schema import Workload
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.samples import read_samples
from rollex.protocol.blobs import compute_digest
from rollex.protocol.cells import SAMPLE_IDS_PER_CELL
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.queries import GetStatus, ListWorkers
from rollex.protocol.samples import Sample, SampleState


async def record_reads(
    ledger: LedgerClient, blobs: BlobClient, recorder: Recorder, cell_index: int = 0
) -> None:
    """Read every sample that a cell knows. The run may still be going on."""
    invoked_at = time.monotonic()
    last_sample_id = (await ledger.query(GetStatus())).last_sample_id
    recorder.append(StatusRead(invoked_at, time.monotonic(), last_sample_id, cell_index))
    all_ids = range(cell_index * SAMPLE_IDS_PER_CELL + 1, last_sample_id + 1)
    for start in range(0, len(all_ids), MAX_SAMPLES_PER_COMMAND):
        batch_ids = all_ids[start : start + MAX_SAMPLES_PER_COMMAND]
        reads, missing_ids = await _read_batch(ledger, blobs, batch_ids)
        if missing_ids:
            # A sample can end, and its payload be deleted, between the two requests of a read.
            reads |= (await _read_batch(ledger, blobs, missing_ids))[0]
        for read in reads.values():
            recorder.append(read)


async def record_bans(ledger: LedgerClient, recorder: Recorder) -> None:
    first_worker_id = 0
    while True:
        invoked_at = time.monotonic()
        workers = await ledger.query(ListWorkers(first_worker_id))
        if not workers:
            return
        for worker in workers:
            recorder.append(Ban(invoked_at, time.monotonic(), worker.worker_id, worker.is_banned))
        first_worker_id = workers[-1].worker_id + 1


def replay_lineage(workload: Workload, history_directory: Path) -> Replay:
    """Recompute the final weights from version 0, in one process and with no fault."""
    invoked_at = time.monotonic()
    lineage = find_lineage(read_history(history_directory, "learner"))
    weights = build_initial_weights(workload)
    for step in lineage:
        weights = compute_next_weights(weights, step.payload_digests, step.changed_share)
    version = lineage[-1].step + 1 if lineage else 0
    return Replay(invoked_at, time.monotonic(), version, compute_digest(weights))


async def _read_batch(
    ledger: LedgerClient, blobs: BlobClient, sample_ids: Sequence[int]
) -> tuple[dict[int, Read], list[int]]:
    """Return the reads by sample ID, and the IDs whose payload is promised but was not found."""
    invoked_at = time.monotonic()
    samples = await read_samples(ledger, blobs, sample_ids)
    checkpoint_version = (await ledger.query(GetStatus())).checkpoint_version or 0
    kept = [s for s in samples if s is not None and _must_have_payload(s, checkpoint_version)]
    payloads = await blobs.get_payloads(kept)
    digests = {
        sample.sample_id: compute_digest(payload)
        for sample, payload in zip(kept, payloads, strict=True)
        if payload is not None
    }
    returned_at = time.monotonic()
    reads = {
        sample_id: Read(
            invoked_at,
            returned_at,
            sample_id,
            "unknown" if sample is None else sample.state.name.lower(),
            digests.get(sample_id, b""),
            sample is not None and sample.is_reexecuted,
        )
        for sample_id, sample in zip(sample_ids, samples, strict=True)
    }
    return reads, [sample.sample_id for sample in kept if sample.sample_id not in digests]


def _must_have_payload(sample: Sample, checkpoint_version: int) -> bool:
    if sample.state is SampleState.CONSUMED:
        return sample.step is None or sample.step >= checkpoint_version
    return SampleState.ACKNOWLEDGED <= sample.state <= SampleState.CLAIMED
