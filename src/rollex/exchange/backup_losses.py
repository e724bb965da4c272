"""Removes from a backup's states what refers to a lost blob, unless resuming the run needs it."""

from collections.abc import Sequence, Set
from dataclasses import dataclass, field

from msgspec.structs import replace

from rollex.exchange.backups import reduce_to_backup
from rollex.exchange.cell.bans import set_evidence_route
from rollex.exchange.cell.state import CellState
from rollex.exchange.eviction import update_file_use
from rollex.exchange.root.artifacts import find_checkpoint_route, find_route, retain_artifacts
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.exchange.uploads import BlobList, unpin_blobs
from rollex.protocol.blobs import compute_digest
from rollex.protocol.pages import encode_lost_page
from rollex.protocol.records import Checkpoint
from rollex.protocol.volumes import encode_volume


@dataclass
class BackupLosses:
    # The kept checkpoints of which a blob is lost, oldest first.
    checkpoints: list[Checkpoint] = field(default_factory=list)
    # The bans that can no longer be reproduced, as (cell index, ban index).
    ban_positions: set[tuple[int, int]] = field(default_factory=set)
    page_ranges: list[range] = field(default_factory=list)
    # The blobs that replace those pages, by digest. No store holds them.
    replacement_blobs: dict[bytes, bytes] = field(default_factory=dict)


def reduce_to_intact_backup(
    states: Sequence[State], deleted_digests: Set[bytes], lost_digests: Set[bytes]
) -> BackupLosses:
    """Like `reduce_to_backup`. The result refers to a lost blob only if the run needs that."""
    state, *remote_states = states
    _drop_artifacts(state, lost_digests)
    reduce_to_backup(state, remote_states, deleted_digests=deleted_digests | lost_digests)
    losses = BackupLosses()
    _drop_kept_checkpoints(state, lost_digests, losses)
    _drop_evidence_weights(state, lost_digests, losses)
    for cell_index, each in enumerate(states):
        _drop_evidence_payloads(each.cell, cell_index, lost_digests, losses)
        _replace_pages(each.cell, lost_digests, losses)
    update_file_use(state)
    return losses


def _has_lost_blob(blobs: BlobList, lost_digests: Set[bytes]) -> bool:
    return any(digest in lost_digests for digest, _ in blobs)


def _drop_artifacts(state: State, lost_digests: Set[bytes]) -> None:
    """Drop the incomplete ones if the others rebuild the latest version and the checkpoint's."""
    root = state.root
    intact = [each for each in root.artifacts if not _has_lost_blob(each.blobs, lost_digests)]
    remainder = replace(root, artifacts=intact)
    if find_route(remainder, root.version) and find_checkpoint_route(remainder):
        retain_artifacts(root, state.cell, {pinned.artifact for pinned in intact})


def _drop_kept_checkpoints(state: State, lost_digests: Set[bytes], losses: BackupLosses) -> None:
    root = state.root
    # Between two runs, the next one needs this.
    start = root.start_point.checkpoint if root.start_point and root.run is None else None
    for kept in [*root.kept_checkpoints]:
        if kept.point.checkpoint == start or not _has_lost_blob(kept.blobs, lost_digests):
            continue
        root.kept_checkpoints.remove(kept)
        unpin_blobs(state.cell, kept.blobs)
        losses.checkpoints.append(kept.point.checkpoint)
        # The trainer's file is now the only copy of that model, so it must not be released.
        if (uri := kept.point.checkpoint.location) in root.known_checkpoint_uris:
            root.known_checkpoint_uris.remove(str(uri))


def _drop_evidence_weights(state: State, lost_digests: Set[bytes], losses: BackupLosses) -> None:
    root, artifacts = state.root, state.root.evidence_artifacts
    for route in [*root.evidence_routes]:
        if any(_has_lost_blob(artifacts[key].blobs, lost_digests) for key in route.digests):
            root.evidence_routes.remove(route)
            losses.ban_positions.add((route.cell_index, route.ban_index))
            if route.cell_index == HOST_CELL_INDEX:
                set_evidence_route(state.cell, route.ban_index, [])
    used_digests = {digest for route in root.evidence_routes for digest in route.digests}
    for digest in [key for key in artifacts if key not in used_digests]:
        unpin_blobs(state.cell, artifacts.pop(digest).blobs)


def _drop_evidence_payloads(
    cell: CellState, cell_index: int, lost_digests: Set[bytes], losses: BackupLosses
) -> None:
    retention = cell.retention
    for ban_index, ban in enumerate(cell.bans):
        if ban.evidence and (digest := ban.evidence.sample.blob_digest) in lost_digests:
            retention.evidence_payload_bytes -= retention.evidence_payload_sizes.pop(digest, 0)
            cell.blobs.remove_permanent(digest)
            losses.ban_positions.add((cell_index, ban_index))


def _replace_pages(cell: CellState, lost_digests: Set[bytes], losses: BackupLosses) -> None:
    """Compaction needs a blob for every archived page, so a lost one becomes an empty one."""

    def replace_blob(lost_digest: bytes, page_indexes: range, data: bytes) -> bytes:
        cell.blobs.remove_permanent(lost_digest)
        cell.blobs.keep_forever(digest := compute_digest(data), len(data))
        losses.page_ranges.append(page_indexes)
        losses.replacement_blobs[digest] = data
        return digest

    pages, volumes = cell.retention.archived_pages, cell.retention.volumes
    for position, volume in enumerate(volumes):
        if volume.digest in lost_digests:
            indexes = range(volume.first_page_index, volume.end_page_index)
            data, table_digest = encode_volume(list(map(encode_lost_page, indexes)))
            digest = replace_blob(volume.digest, indexes, data)
            volumes[position] = replace(volume, digest=digest, table_digest=table_digest)
    for index, digest in pages.items():
        if digest in lost_digests:
            pages[index] = replace_blob(digest, range(index, index + 1), encode_lost_page(index))
