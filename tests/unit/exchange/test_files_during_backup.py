"""A running backup keeps the blobs that it reads, and no others."""

import copy

import pytest

from rollex.exchange.backups import reduce_to_backup
from rollex.exchange.blobs import BlobState
from rollex.exchange.cell.retention.archive import store_page
from rollex.protocol.batches import BatchContents, BatchId
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS
from rollex.protocol.commands import EndStaging, FollowRoot, RecordBackup, ReducePage, StageUploads
from rollex.protocol.queries import GetCellUpdate, GetCompaction, IsCheckpointDue
from rollex.protocol.settings import RetentionSettings
from tests.support.checkpoints import CheckpointHarness
from tests.support.exchange import check_invariants, create_upload
from tests.unit.exchange.test_cells import TwoCells

BACKUP_ID = 1


def train_steps(harness, volunteer, count, has_checkpoint):
    for _ in range(count):
        volunteer.submit_samples(4)
        harness.verify_all()
        assert harness.consume()
        harness.publish(has_checkpoint=has_checkpoint)


def list_backup_digests(harness):
    state = copy.deepcopy(harness.exchange.state)
    reduce_to_backup(state)
    assert not state.cell.stagings
    assert not state.cell.retention.backup_batches
    return set(state.cell.blobs.pinned)


def start_backup():
    harness = CheckpointHarness(retention=RetentionSettings(payload_limit_mb=0))
    volunteer = harness.add_volunteer()
    train_steps(harness, volunteer, 2, has_checkpoint=True)
    train_steps(harness, volunteer, 2, has_checkpoint=False)
    expected_digests = list_backup_digests(harness)
    harness.apply(RecordBackup(BACKUP_ID, 1, is_complete=False))
    assert list_backup_digests(harness) == expected_digests
    return harness, volunteer, expected_digests


@pytest.mark.parametrize("has_timed_out", [False, True])
def test_blobs_of_a_backup_stay_until_it_ends(has_timed_out):
    harness, volunteer, digests = start_backup()
    blobs = harness.state.blobs
    released_digests = {digest for digest, _ in harness.root.checkpoint_blobs}
    for batch in harness.state.batches.committed_batches.values():
        released_digests.update(harness.state.samples[k].payload_digest for k in batch.sample_ids)
    assert len(released_digests) == 9

    train_steps(harness, volunteer, 40, has_checkpoint=True)
    assert {blobs.get_state(digest) for digest in digests} == {BlobState.PINNED}
    check_invariants(harness.state)

    if has_timed_out:
        harness.advance_time(BULK_RECEIPT_LIFETIME_MS / 1000)
    else:
        harness.apply(EndStaging(BACKUP_ID))
    harness.publish()
    assert {blobs.get_state(digest) for digest in released_digests} == {BlobState.DELETED}
    check_invariants(harness.state)


def test_blobs_from_after_the_start_of_a_backup_are_deleted_as_usual():
    harness, volunteer, _ = start_backup()
    train_steps(harness, volunteer, 1, has_checkpoint=True)
    [(digest, _)] = harness.root.checkpoint_blobs
    held_batch_ids = [*harness.state.retention.backup_batches]

    train_steps(harness, volunteer, 3, has_checkpoint=True)

    assert digest in harness.state.blobs.revocation_times_ms
    assert [*harness.state.retention.backup_batches] == held_batch_ids


def test_other_cell_keeps_the_batches_of_a_backup_despite_a_late_update():
    cells, batch_id = TwoCells(), BatchId(epoch=1, step=0, rank=0, sequence=0)
    remote = cells.remote.state.cell
    remote.batches.committed_batches[batch_id] = BatchContents([], {})
    late_update = cells.exchange.query(GetCellUpdate(1))
    cells.apply(RecordBackup(BACKUP_ID, 1, is_complete=False))
    cells.publish()
    cells.reconcile_cell()
    cells.remote.apply(FollowRoot(late_update), 0)
    assert [*remote.retention.backup_batches] == [batch_id]
    assert remote.is_backup_running

    cells.apply(EndStaging(BACKUP_ID))
    cells.reconcile_cell()
    assert not remote.retention.backup_batches


def test_no_page_is_reduced_while_a_backup_runs():
    harness = CheckpointHarness(retention=RetentionSettings(disk_limit_mb=1))
    state = harness.state
    store_page(state, 0, create_upload("page", 300_000))
    state.retention.bundled_page_count = 1
    assert harness.exchange.query(GetCompaction()).is_reduction
    digest, reduction = state.retention.archived_pages[0], ReducePage(0, create_upload("reduced"))

    harness.apply(RecordBackup(BACKUP_ID, 1, is_complete=False))
    for _ in range(2):
        harness.apply(reduction)
        assert state.retention.archived_pages[0] == digest
        assert harness.exchange.query(GetCompaction()) is None
        harness.publish()

    harness.apply(EndStaging(BACKUP_ID))
    harness.publish()
    harness.apply(reduction)
    assert state.retention.archived_pages[0] != digest


@pytest.mark.parametrize("is_export", [False, True])
def test_export_or_backup_between_runs_makes_no_checkpoint_due(is_export):
    harness = CheckpointHarness(retention=RetentionSettings(disk_limit_mb=1))
    harness.snapshot_bytes = 380_000
    harness.publish(17)
    harness.snapshot_bytes = 100
    if is_export:
        harness.apply(StageUploads(1, [], harness.list_points()[0].manifest.artifacts))
    else:
        harness.end_run()
        harness.apply(RecordBackup(BACKUP_ID, 1, is_complete=False))
        harness.create_next_run()
    harness.publish(100)
    harness.add_volunteer().submit_samples(8)
    harness.verify_all()
    harness.checkpoint_bytes = 380_000
    for has_checkpoint in (True, False):
        harness.seal_samples(harness.claim_samples(4)[0])
        assert not harness.exchange.query(IsCheckpointDue())
        harness.publish(has_checkpoint=has_checkpoint)


def test_backup_makes_no_checkpoint_due():
    harness = CheckpointHarness(retention=RetentionSettings(disk_limit_mb=1))
    volunteer, harness.checkpoint_bytes = harness.add_volunteer(), 380_000
    train_steps(harness, volunteer, 1, has_checkpoint=True)
    harness.apply(RecordBackup(BACKUP_ID, 1, is_complete=False))
    volunteer.submit_samples(8)
    harness.verify_all()
    for has_checkpoint in (True, False):
        harness.seal_samples(harness.claim_samples(4)[0])
        assert not harness.exchange.query(IsCheckpointDue())
        harness.publish(has_checkpoint=has_checkpoint)
