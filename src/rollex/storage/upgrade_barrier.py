"""Recognizes a directory that an earlier release has prepared (journal/upgrade-barrier.md)."""

from pathlib import Path

from rollex.consensus.durability import Replay
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage.disk import Disk
from rollex.storage.snapshot_files import SnapshotFiles
from rollex.storage.write_ahead_log import WriteAheadLog, has_earlier_format

# Of the MessagePack arrays (5, state, True) of 0.6.1 and (-6, state) of 0.7.1.
_BARRIER_SNAPSHOT_PREFIXES = (b"\x93\x05", b"\x92\xfa")


def needs_upgrade_barrier(directory: Path, cluster_id: bytes) -> bool:
    """Return whether only an earlier release can apply the log in `directory`. It only reads."""
    # A store checks while its replica runs, which may replace the earlier files meanwhile.
    return (
        has_earlier_format(directory)
        and not _is_at_barrier(directory, cluster_id)
        and has_earlier_format(directory)
    )


def derive_ledger_id(chunks: list[bytes]) -> int:
    """Return the ID of a prepared snapshot's ledger, which has none, or 0 for any other snapshot.

    It is equal on all three nodes, and differs after a restore by the earlier release.
    """
    if not (chunks and chunks[0].startswith(_BARRIER_SNAPSHOT_PREFIXES)):
        return 0
    # A blob store imports this module, and needs no state machine.
    from rollex.exchange.machine import Exchange

    try:
        cell = Exchange.decode_snapshot(b"".join(chunks)).state.cell
    except RollexError:
        # The applier fails with the same error.
        return 0
    return int.from_bytes(compute_digest(cell.run_series.first_run_id)[:7])


def _is_at_barrier(directory: Path, cluster_id: bytes) -> bool:
    replay = Replay(None)
    WriteAheadLog(directory, cluster_id, Disk()).replay_records(replay)
    state = replay.build_state()
    if any(entry.command for entry in state.entries):
        return False
    if not state.snapshot.chunk_count:
        # The node never had a command.
        return True
    try:
        chunk = SnapshotFiles(directory, Disk()).read_chunk(state.snapshot, 0)
    except CorruptDataError:
        return False
    return chunk.startswith(_BARRIER_SNAPSHOT_PREFIXES)
