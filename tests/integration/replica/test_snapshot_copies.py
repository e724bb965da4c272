"""A leader with a large state copies a follower's snapshot, because a fork would delay clients."""

import logging

import pytest
from msgspec.structs import replace

from rollex.ledger.replica import applier, quarantine, snapshots
from rollex.ledger.replica.applier_client import ApplierClient
from rollex.ledger.replica.core import ReplicaCore
from rollex.ledger.replica.divergence import ChecksumComparison
from rollex.ledger.replica.peers import Peers
from rollex.protocol.commands import CreateInvite
from rollex.storage.disk import Disk
from rollex.storage.snapshot_files import SnapshotFiles
from tests.support.replicas import TIMEOUT_S
from tests.support.stores import NODE_INDEXES
from tests.support.waiting import wait_until


@pytest.fixture
def leader_forks(monkeypatch):
    """The log index of each snapshot that a leader has forked for."""
    indexes, start_snapshot = [], ReplicaCore.start_snapshot

    def record_fork(core):
        if core.node.leader is not None:
            indexes.append(core.jobs.sent_index)
        return start_snapshot(core)

    monkeypatch.setattr(ReplicaCore, "start_snapshot", record_fork)
    monkeypatch.setattr(snapshots, "LARGE_STATE_BYTES", 0)
    # The limit of the log then stays at `min_snapshot_interval_bytes`.
    monkeypatch.setattr(snapshots.Snapshots, "snapshot_bytes", 0)
    return indexes


async def test_leader_restarts_from_a_copied_snapshot(ledger, leader_forks, monkeypatch, caplog):
    monkeypatch.setattr(snapshots, "MAX_SNAPSHOT_DEFERRAL", 10**6)
    caplog.set_level(logging.INFO, snapshots.__name__)
    await ledger.write_invites(2 * applier.CHECKSUM_INTERVAL)
    leader_index, follower_index, _ = await ledger.list_nodes()
    # Followers take no further snapshot, so that a checksum comes to follow their last.
    await ledger.wait_for_status(follower_index, lambda s: s.snapshot_index)
    is_snapshot_due = ReplicaCore.is_snapshot_due
    monkeypatch.setattr(
        ReplicaCore,
        "is_snapshot_due",
        lambda core, limit: core.node.leader is not None and is_snapshot_due(core, limit),
    )
    await ledger.write_invites(2 * applier.CHECKSUM_INTERVAL)
    status = await ledger.wait_for_status(leader_index, lambda s: s.snapshot_index)
    assert "copied the snapshot" in caplog.text
    assert not leader_forks
    # The status shows a snapshot before the log write that names it. A later entry implies that.
    await ledger.write_invites(1)
    await ledger.wait_for_status(leader_index, lambda s: s.durable_index > status.last_index)
    await ledger.stop(*NODE_INDEXES)
    ledger.start(*NODE_INDEXES)
    await ledger.list_nodes()
    restarted = await ledger.wait_for_status(leader_index, bool)
    assert restarted.snapshot_index >= status.snapshot_index
    await ledger.check_invites()


@pytest.mark.parametrize("faulty_count", [1, 2])
async def test_wrong_record_of_a_follower_never_reaches_the_leaders_snapshot(
    ledger, leader_forks, monkeypatch, faulty_count
):
    """The checksums agree, as until the record's window is compared in a large state."""
    monkeypatch.setattr(snapshots, "MAX_SNAPSHOT_DEFERRAL", 10**6)
    leader_index, *follower_indexes = await ledger.list_nodes()
    send_job, write_snapshot, stored = ApplierClient.send_job, SnapshotFiles.write_snapshot, []

    def send_altered_job(client, job):
        if (node_index := int(client._process.args[4])) in follower_indexes[:faulty_count]:
            label = b"wrong label %d" % node_index
            job.entries = [
                replace(entry, command=entry.command.replace(b"correct label", label))
                for entry in job.entries
            ]
        send_job(client, job)

    def record_snapshot(files, index, chunks):
        chunks = list(chunks)
        if files.get_path(index).parent == ledger.options[leader_index].directory:
            stored.append(b"".join(chunks))
        return write_snapshot(files, index, chunks)

    def confirm_own_checksums(comparison, _peer_checksums):
        comparison.confirmed_index = max(comparison.own_checksums, default=0)

    monkeypatch.setattr(ApplierClient, "send_job", send_altered_job)
    monkeypatch.setattr(SnapshotFiles, "write_snapshot", record_snapshot)
    monkeypatch.setattr(ChecksumComparison, "compare_with_peers", confirm_own_checksums)
    await ledger.client.submit(CreateInvite(bytes(32), "correct label"), timeout_s=TIMEOUT_S)
    await ledger.write_invites(100)
    await wait_until(lambda: any(b" label" in data for data in stored), TIMEOUT_S)
    assert not any(b"wrong label" in data for data in stored)
    assert leader_forks


async def test_leader_forks_while_no_checksum_confirms_a_snapshot(
    ledger, leader_forks, monkeypatch, caplog
):
    async def fetch_no_checksums(_peers):
        return {}

    monkeypatch.setattr(Peers, "fetch_checksums", fetch_no_checksums)
    caplog.set_level(logging.INFO, snapshots.__name__)
    leader_index, *follower_indexes = await ledger.list_nodes()
    await ledger.write_invites(2 * applier.CHECKSUM_INTERVAL)
    for index in (*follower_indexes, leader_index):
        await ledger.wait_for_status(index, lambda s: s.snapshot_index)
    assert leader_forks
    assert "copied the snapshot" not in caplog.text


async def test_leader_replaces_a_copied_snapshot_once_a_peer_has_diverged(
    ledger, leader_forks, monkeypatch, caplog
):
    monkeypatch.setattr(snapshots, "MAX_SNAPSHOT_DEFERRAL", 10**6)
    caplog.set_level(logging.INFO, snapshots.__name__)
    await ledger.write_invites(100)
    await wait_until(lambda: "copied the snapshot" in caplog.text, TIMEOUT_S)
    _, *follower_indexes = await ledger.list_nodes()
    leader_forks.clear()
    await ledger.stop(follower_indexes[0])
    quarantine.write_quarantine_reason(
        ledger.options[follower_indexes[0]].directory, Disk(), "test"
    )
    ledger.start(follower_indexes[0])
    await wait_until(lambda: leader_forks, TIMEOUT_S)
