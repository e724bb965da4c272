"""What a sound verifier finds, as functions of a sample's lease and payload."""

from rollex.protocol.blobs import compute_digest
from rollex.protocol.samples import Lease, Sample


def compute_honest_digest(sample: Lease | Sample) -> bytes:
    """A reissued task yields the same payload, so several samples can share one blob."""
    return compute_digest(b"%d/%d" % (sample.task_id, sample.version))


def compute_score(sample: Lease | Sample) -> float:
    return float(sample.seed % 2)


def compute_claim(sample: Lease | Sample, digest: bytes) -> float | None:
    """Some payloads claim nothing or too little, and some forged ones too much."""
    if digest[0] < 64 and digest != compute_honest_digest(sample):
        return compute_score(sample) + 1
    return None if digest[1] < 32 else compute_score(sample) - (digest[1] < 48)


def should_fail(sample: Lease | Sample, digest: bytes, *, is_audit: bool) -> bool:
    if is_audit:
        return digest != compute_honest_digest(sample)
    return compute_claim(sample, digest) == compute_score(sample) + 1
