"""Bounds the payloads that are kept as evidence of bans, which any volunteer can add to."""

from rollex.exchange.cell.admission import get_blob_limit_bytes
from rollex.exchange.cell.state import CellState

_PAYLOAD_SHARE_OF_BLOBS = 0.0625


def limit_evidence_payloads(state: CellState, limit: int) -> bool:
    """Count up to `limit` new bans, release the oldest payloads, and return whether bans remain."""
    payloads, start = state.evidence_payload_sizes, state.counted_ban_count
    for ban in state.bans[start : start + limit]:
        state.counted_ban_count += 1
        if ban.evidence is not None:
            digest = ban.evidence.sample.payload_digest
            if (size := state.blobs.permanent.get(digest)) is not None:
                # Several bans may have one payload, which then stays as long as the latest's would.
                state.evidence_payload_bytes += size - payloads.pop(digest, 0)
                payloads[digest] = size
    while state.evidence_payload_bytes > get_blob_limit_bytes(state) * _PAYLOAD_SHARE_OF_BLOBS:
        digest = next(iter(payloads))
        state.evidence_payload_bytes -= payloads.pop(digest)
        state.blobs.remove_permanent(digest)
    return state.counted_ban_count < len(state.bans)
