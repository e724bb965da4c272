"""Faults while a leader copies a follower's snapshot."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from rollex.consensus.log import Entry, Snapshot
from rollex.consensus.messages import SnapshotChunk
from rollex.ledger.replica import snapshots
from rollex.protocol.blobs import compute_digest
from rollex.protocol.envelopes import decode_log_entry
from rollex.protocol.errors import UnavailableError
from rollex.storage.disk import Disk
from rollex.storage.snapshot_files import CHUNK_BYTES, SnapshotFiles
from tests.unit.consensus.test_pacing import create_leader

LAST_INDEX = 20


def build_chunks(node_index):
    return [bytes([node_index]) * CHUNK_BYTES, b"last chunk of node %d" % node_index]


class Followers:
    """Replaces `Peers`. `alter_reply` gets the description of node 1's snapshot with chunk 1."""

    def __init__(self, log, alter_reply):
        self.fetched_chunks = []
        self._snapshot = replace(log.describe_snapshot(LAST_INDEX), chunk_count=2)
        self._alter_reply = alter_reply

    async def request_snapshots(self, index, _timeout_s):
        assert index == LAST_INDEX
        return [list(map(compute_digest, build_chunks(0)))] * 2

    async def fetch_snapshot_chunk(self, node_index, chunk_index, _allows_unconfirmed):
        self.fetched_chunks.append((node_index, chunk_index))
        snapshot = self._snapshot
        if (node_index, chunk_index) == (1, 1):
            snapshot = self._alter_reply(snapshot)
        # None stands for the right description with other bytes.
        return snapshot or self._snapshot, build_chunks(snapshot is None)[chunk_index]


@pytest.fixture
def core(monkeypatch):
    """A leader whose next snapshot is due, but not overdue."""
    monkeypatch.setattr(snapshots, "LARGE_STATE_BYTES", 0)
    monkeypatch.setattr(snapshots, "_COPY_RETRY_INTERVAL_S", 0)
    core = create_leader()
    state = core.node.state
    state.log.append_entries([Entry(state.term, 0, b"")] * (LAST_INDEX - state.log.last_index))
    state.commit_index = core.jobs.sent_index = LAST_INDEX
    return core


async def update_snapshot(core, directory, alter_reply):
    files, peers = SnapshotFiles(directory, Disk()), Followers(core.node.state.log, alter_reply)
    leader_snapshots = snapshots.Snapshots(core, files, None, peers, None, core.count_log_bytes())
    # The first call requests the followers' snapshots, and the second copies one.
    for _ in range(2):
        await leader_snapshots._update_snapshot()
    return files, peers.fetched_chunks


def drop_connection(_snapshot):
    raise UnavailableError("connection lost")


@pytest.mark.parametrize(
    ("alter_reply", "expected_node_index"),
    [
        (lambda snapshot: snapshot, 1),
        (drop_connection, 2),
        (lambda snapshot: replace(snapshot, index=snapshot.index + 1), 2),
        (lambda snapshot: replace(snapshot, term=snapshot.term + 1), 2),
        (lambda _snapshot: None, 2),
    ],
    ids=["no fault", "connection lost", "newer snapshot", "snapshot of another log", "other bytes"],
)
async def test_copy_has_the_chunks_of_one_snapshot(
    core, tmp_path, alter_reply, expected_node_index
):
    files, fetched_chunks = await update_snapshot(core, tmp_path, alter_reply)
    snapshot = core.node.state.log.snapshot
    assert snapshot.index == LAST_INDEX
    assert fetched_chunks[-2:] == [(expected_node_index, 0), (expected_node_index, 1)]
    assert files.read_chunks(snapshot) == build_chunks(0)


async def test_deposed_leader_receives_a_snapshot_during_its_copy(core, tmp_path):
    """Until its next write begins, the applier's index is then before the start of the log."""
    term = core.node.state.term + 1
    received = Snapshot(50 * LAST_INDEX, term, 0, chunk_count=1)

    def depose_leader(snapshot):
        core.node.receive(SnapshotChunk(2, term, received, 0, b"state"))
        return snapshot

    await update_snapshot(core, tmp_path, depose_leader)
    assert core.node.state.log.snapshot == received
    assert not list(tmp_path.iterdir())


async def test_ticks_do_not_report_the_lag_that_requested_snapshots_cause(core, tmp_path):
    await update_snapshot(core, tmp_path, lambda snapshot: snapshot)
    leader = Mock(is_time_paused=False, follower_apply_lag_ms=2500)
    assert decode_log_entry(core._encode_tick(leader)).command.follower_delay_ms == 0


async def test_early_snapshot_waits_while_a_peer_copies_the_current_one(
    core, tmp_path, monkeypatch
):
    for name in "MIN_EARLY_SNAPSHOT_PAUSE_S", "EARLY_SNAPSHOT_LOG_BYTES":
        monkeypatch.setattr(snapshots, name, 0)
    monkeypatch.setattr(snapshots, "_NEXT_CHUNK_TIMEOUT_S", 600, raising=False)
    monkeypatch.setattr(snapshots.Snapshots, "_fork_snapshot", fork_snapshot := AsyncMock())
    core.node.leader, core.jobs.applied_index = None, LAST_INDEX
    state, files = core.node.state, SnapshotFiles(tmp_path, Disk())
    chunk_count = files.write_snapshot(10, build_chunks(0))
    state.compact_log(replace(state.log.describe_snapshot(10), chunk_count=chunk_count))
    source = snapshots.Snapshots(core, files, None, None, None, 2**30)
    for chunk_index in range(chunk_count):
        source.handle_read_chunk(Mock(body=msgspec.msgpack.encode((chunk_index, True))))
        await source._update_snapshot()
        assert fork_snapshot.called == (chunk_index == chunk_count - 1)
