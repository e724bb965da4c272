"""Which checkpoints stay usable: during a run, between runs, and after a restore."""

from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from rollex.admin.backup_file import open_backup_writer
from rollex.admin.bans import WorkerImpact, count_inherited_samples
from rollex.admin.invites import resume_invites
from rollex.admin.sibling_backups import adopt_sibling_checkpoints
from rollex.cluster.clients import Clients
from rollex.exchange.backups import begin_restored_run, reduce_to_backup
from rollex.exchange.machine import Exchange
from rollex.exchange.root.checkpoints import list_all_points
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS
from rollex.protocol.commands import (
    EndRun,
    EndStaging,
    RecordBackup,
    ResumeInvites,
    RevokeInvite,
    StageUploads,
)
from rollex.protocol.envelopes import Origin
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import ListNeededCheckpoints, ListRestartPoints, ListWorkers
from rollex.protocol.settings import RetentionSettings
from tests.support.checkpoints import CheckpointHarness
from tests.support.volunteers import MemoryLedger
from tests.unit.exchange.test_overlapping_bans import create_ledger

SUCCESS = msgspec.msgpack.encode(None)


def check_points_are_pinned(harness):
    for point in harness.list_points():
        digests = [artifact.file.index_digest for artifact in point.manifest.artifacts]
        assert all(key in harness.state.blobs.pinned for key in (point.checkpoint.digest, *digests))


def restore_state(harness):
    reduce_to_backup(harness.exchange.state)
    begin_restored_run(harness.exchange.state, b"restored run ID.", epoch=1000)
    # The harness's receipts are those of the first incarnations.
    harness.state.blobs.incarnations = dict.fromkeys(range(3), 1)
    harness.epoch = harness.open_session().epoch


def list_needed_uris(harness):
    return {checkpoint.location for checkpoint in harness.exchange.query(ListNeededCheckpoints())}


def record_backup(harness, backup_id, kept_count=24):
    for is_complete in (False, True):
        harness.apply(RecordBackup(backup_id, kept_count, is_complete))


def test_last_checkpoint_keeps_its_weights_however_many_snapshots_follow():
    harness = CheckpointHarness()
    harness.publish(30)
    harness.publish(100, has_checkpoint=False)
    assert harness.list_point_versions() == [30]
    harness.end_run(start=harness.list_points()[0])
    assert harness.list_point_versions() == [30]
    check_points_are_pinned(harness)


def test_next_checkpoint_releases_the_weights_of_the_previous_one():
    harness = CheckpointHarness()
    harness.publish(100, has_checkpoint=False)
    harness.publish()
    assert min(pinned.artifact.version for pinned in harness.root.artifacts) == 101 - 63


def test_points_of_an_earlier_run_do_not_replace_a_checkpoint_that_0_5_0_has_dropped():
    harness = CheckpointHarness()
    harness.load_released_state("dropped checkpoint")
    [earlier_point] = list_all_points(harness.root)

    restart_points = harness.exchange.query(ListRestartPoints())
    assert (restart_points.points, restart_points.lost_version) == ([], 30)
    with pytest.raises(RefusedError, match="no longer kept"):
        harness.end_run(start=earlier_point)
    harness.end_run()
    assert harness.list_points() == []


def test_backup_keeps_the_weights_of_its_checkpoint():
    harness = CheckpointHarness()
    harness.publish(15)
    harness.publish(4, has_checkpoint=False)
    restore_state(harness)
    assert harness.list_point_versions() == [15]
    check_points_are_pinned(harness)


def test_kept_checkpoints_belong_to_the_restored_run():
    harness = CheckpointHarness(retention=RetentionSettings(keep_checkpoint_every_versions=10))
    harness.publish(27)
    restore_state(harness)
    assert harness.list_point_versions() == [10, 20, 27]
    harness.publish()
    assert harness.list_point_versions() == [10, 20, 28]
    harness.end_run(start=harness.list_points()[0])
    check_points_are_pinned(harness)


def test_restored_run_does_not_repeat_the_draws_of_the_lost_one():
    snapshot, draws = CheckpointHarness().exchange.encode_snapshot(), set()
    for run_id in (None, b"first restore ID", b"second restoreID"):
        state = Exchange.decode_snapshot(snapshot).state
        if run_id:
            begin_restored_run(state, run_id, epoch=1000)
        draws.add(state.cell.draw_integer(b"audit", 1))
    assert len(draws) == 3


def test_short_runs_do_not_accumulate_checkpoints():
    harness, pinned_sizes = CheckpointHarness(), set()
    for _ in range(5):
        harness.publish(3)
        harness.end_run()
        harness.create_next_run()
        pinned_sizes.add(harness.state.blobs.pinned_bytes)
    # The problems, and the weights and the checkpoint of version 0.
    assert pinned_sizes == {300}


def test_lowered_checkpoint_count_applies_when_the_learner_restarts():
    harness = CheckpointHarness(retention=RetentionSettings(keep_checkpoint_every_versions=10))
    harness.publish(25)
    harness.restart_learner(kept_checkpoint_count=1)
    assert harness.list_point_versions() == [20, 25]


def test_backup_that_a_new_run_overtakes_completes_and_keeps_its_checkpoint():
    harness = CheckpointHarness()
    harness.is_external = True
    harness.publish(4)
    harness.apply(RecordBackup(7, 24, is_complete=False))
    harness.publish(2)
    harness.end_run()
    harness.apply(RecordBackup(7, 24, is_complete=True))
    harness.create_next_run()
    for backup_id in range(10, 30):
        harness.apply(RecordBackup(backup_id, 24, is_complete=False))
    assert list_needed_uris(harness) == {"checkpoint 0-4", "checkpoint 1-0"}


def test_failed_backups_evict_only_a_backup_that_is_not_running():
    harness = CheckpointHarness()
    harness.is_external = True
    for backup_id in range(1, 11):
        harness.publish()
        harness.apply(RecordBackup(backup_id, 24, is_complete=False))
        if backup_id > 1:
            harness.apply(EndStaging(backup_id))
    expected_uris = {f"checkpoint 0-{version}" for version in (1, *range(3, 11))}
    assert list_needed_uris(harness) == expected_uris
    harness.apply(RecordBackup(1, 24, is_complete=True))
    assert list_needed_uris(harness) == expected_uris
    with pytest.raises(RefusedError, match="no longer has a record of its start"):
        harness.apply(RecordBackup(2, 24, is_complete=True))


@pytest.mark.parametrize("outcome", ["failed", "running", "copied", "failed under 0.5.0"])
def test_later_backups_release_only_the_checkpoints_of_a_failed_one(outcome):
    retention = RetentionSettings(keep_checkpoint_every_versions=10, kept_checkpoint_count=1)
    harness = CheckpointHarness(retention=retention)
    harness.is_external = True
    harness.publish(15)
    harness.apply(RecordBackup(1, 24, is_complete=False))
    if outcome == "copied":
        harness.apply(RecordBackup(1, 24, is_complete=False, is_copied=True))
    if "0.5.0" in outcome:
        harness.load_released_state("failed backup")
    if outcome != "running":
        harness.apply(EndStaging(1))
    uris = {"checkpoint 0-10", "checkpoint 0-15"}
    for backup_id in (2, 3, 4):
        harness.publish(10)
        assert uris <= list_needed_uris(harness)
        record_backup(harness, backup_id, kept_count=2)
    assert uris & list_needed_uris(harness) == (set() if "failed" in outcome else uris)


def test_failed_backups_do_not_evict_one_whose_completion_was_lost():
    harness = CheckpointHarness()
    harness.is_external = True
    for backup_id in range(1, 11):
        harness.publish()
        harness.apply(RecordBackup(backup_id, 24, is_complete=False))
        if backup_id == 1:
            harness.apply(RecordBackup(1, 24, is_complete=False, is_copied=True))
        harness.apply(EndStaging(backup_id))
    assert "checkpoint 0-1" in list_needed_uris(harness)


def test_failed_backups_do_not_evict_one_that_a_new_run_overtakes():
    harness = CheckpointHarness()
    harness.is_external = True
    harness.publish()
    harness.apply(RecordBackup(1, 24, is_complete=False))
    harness.end_run()
    harness.create_next_run()
    for backup_id in range(2, 10):
        harness.apply(RecordBackup(backup_id, 24, is_complete=False))
        harness.apply(EndStaging(backup_id))
    harness.apply(RecordBackup(1, 24, is_complete=True))
    assert "checkpoint 0-1" in list_needed_uris(harness)


def test_kept_checkpoints_of_a_backup_are_needed_while_it_is_recent():
    harness = CheckpointHarness(retention=RetentionSettings(keep_checkpoint_every_versions=10))
    harness.is_external = True
    harness.publish(15)
    record_backup(harness, 1)
    harness.end_run()
    harness.create_next_run()
    assert list_needed_uris(harness) == {"checkpoint 0-10", "checkpoint 0-15", "checkpoint 1-0"}
    record_backup(harness, 2, kept_count=1)
    assert list_needed_uris(harness) == {"checkpoint 1-0"}


def test_restore_keeps_the_checkpoints_of_later_backups_in_the_same_directory(tmp_path):
    harness, snapshots = CheckpointHarness(), []
    harness.is_external = True
    (tmp_path / "newest").mkdir()
    (tmp_path / "unrelated").mkdir()
    (tmp_path / "notes.txt").write_text("not a backup")
    for backup_id, name in enumerate(["older.tar", "newer.tar", "newest"]):
        harness.publish(3)
        record_backup(harness, backup_id, kept_count=1)
        snapshots.append(harness.exchange.encode_snapshot())
        with open_backup_writer(tmp_path / name, snapshots[-1]):
            pass
    harness.exchange = Exchange.decode_snapshot(snapshots[0])
    adopt_sibling_checkpoints(harness.root, tmp_path / "older.tar")
    restore_state(harness)
    harness.publish()
    assert list_needed_uris(harness) == {f"checkpoint 0-{version}" for version in (3, 6, 9)} | {
        harness.root.checkpoint.location
    }
    record_backup(harness, 5, kept_count=1)
    assert list_needed_uris(harness) == {harness.root.checkpoint.location}


def test_repeated_end_of_a_run_gets_the_stored_result():
    harness = CheckpointHarness()
    harness.ended_run, run_id = harness.root.run, harness.state.run_id
    command, origin = EndRun(run_id, None), Origin(run_id, 1, 0, [], 0)
    assert harness.apply_call(command, origin) == harness.apply_call(command, origin) == SUCCESS
    harness.create_next_run()
    assert harness.apply_call(command, origin) == SUCCESS
    assert harness.apply_call(command, Origin(run_id, 2, 0, [], 0))[0] is Reason.OTHER_RUN
    assert harness.root.run is not None


def test_checkpoints_from_before_a_restore_by_0_5_0_last_until_the_next_run():
    harness = CheckpointHarness(retention=RetentionSettings(keep_checkpoint_every_versions=10))
    harness.publish(27)
    lost_run_id = harness.state.run_id
    restore_state(harness)
    # 0.5.0 did not relabel them.
    for kept in harness.root.kept_checkpoints:
        kept.point = replace(kept.point, manifest=replace(kept.point.manifest, run_id=lost_run_id))
    points = harness.exchange.query(ListRestartPoints()).unattributed_points
    assert [point.checkpoint.version for point in points] == [10, 20]
    for start in (None, *points):
        harness.end_run(start)
        assert harness.list_point_versions() == [27]
        assert start is None or start.checkpoint.digest in harness.state.blobs.pinned
    harness.create_next_run(start=points[-1])
    assert harness.root.kept_checkpoints == []


def test_staged_weights_of_a_kept_checkpoint_outlast_it_until_the_staging_expires():
    retention = RetentionSettings(keep_checkpoint_every_versions=10, kept_checkpoint_count=8)
    harness = CheckpointHarness(retention=retention)
    harness.publish(80)
    artifacts = harness.list_points()[0].manifest.artifacts
    digests = {artifact.file.index_digest for artifact in artifacts}
    harness.apply(StageUploads(1, [], artifacts))
    harness.restart_learner(kept_checkpoint_count=1)
    assert digests <= {*harness.state.blobs.pinned}
    with pytest.raises(RefusedError, match="version 10 are deleted"):
        harness.apply(StageUploads(2, [], artifacts))
    harness.advance_time(BULK_RECEIPT_LIFETIME_MS / 1000 + 1)
    assert digests.isdisjoint(harness.state.blobs.pinned)


@pytest.mark.parametrize("is_external", [False, True])
@pytest.mark.parametrize("has_expired", [False, True])
def test_staged_point_outlasts_later_checkpoints(is_external, has_expired):
    harness = CheckpointHarness(retention=RetentionSettings(keep_checkpoint_every_versions=60))
    harness.is_external = is_external
    harness.publish(70)
    point = harness.list_points()[-1]
    harness.apply(StageUploads(1, [], restart_point=point))
    harness.publish(100)
    if has_expired:
        harness.advance_time(BULK_RECEIPT_LIFETIME_MS / 1000 + 1)
        assert point.checkpoint not in harness.exchange.query(ListNeededCheckpoints())
        for command in (StageUploads(2, [], restart_point=point), EndRun(bytes(16), point)):
            with pytest.raises(RefusedError, match="no longer kept"):
                harness.apply(command)
        return
    assert point.checkpoint in harness.exchange.query(ListNeededCheckpoints())
    harness.end_run(point)
    assert harness.list_point_versions() == [60, 70, 120, 170]
    if not is_external:
        check_points_are_pinned(harness)
    harness.create_next_run(start=point)


def test_backup_can_be_taken_between_two_runs_but_not_before_the_first():
    harness = CheckpointHarness()
    harness.is_external = True
    harness.publish(3)
    harness.end_run()
    record_backup(harness, 1)
    harness.create_next_run()
    assert list_needed_uris(harness) == {"checkpoint 0-3", "checkpoint 1-0"}
    with pytest.raises(RefusedError, match="no learner has created the run"):
        Exchange().apply(RecordBackup(1, 24, is_complete=False), 0)


def test_machine_whose_invite_is_newer_than_the_backup_waits_until_it_is_imported_again():
    harness = CheckpointHarness()
    snapshot = harness.exchange.encode_snapshot()
    harness.import_account("lab", 1)
    volunteer = harness.add_volunteer(account="lab")
    harness.exchange = Exchange.decode_snapshot(snapshot)
    with pytest.raises(RefusedError, match=Reason.INVALID_INVITE):
        volunteer.attach([])
    restore_state(harness)
    for _ in range(2):
        with pytest.raises(RefusedError, match=Reason.UNAVAILABLE):
            volunteer.attach([])
        harness.end_run()
        harness.create_next_run()
    harness.import_account("lab", 1)
    with pytest.raises(RefusedError, match="not yet resumed"):
        volunteer.attach([])
    harness.apply(ResumeInvites([*harness.root.invites]))
    volunteer.attach([])
    assert len(harness.state.accounts["lab"].worker_ids) == 1


async def test_import_after_a_restore_does_not_undo_a_repeated_revocation():
    harness, ledger = CheckpointHarness(), MemoryLedger()
    snapshot = harness.exchange.encode_snapshot()
    harness.import_account("lab", 1)
    volunteer, revocation = (
        harness.add_volunteer(account="lab"),
        RevokeInvite([*harness.root.invites][-1]),
    )
    harness.exchange = ledger.exchange = Exchange.decode_snapshot(snapshot)
    restore_state(harness)
    for invite_id in harness.root.invites:
        harness.apply(RevokeInvite(invite_id))
    harness.apply(revocation)
    assert await resume_invites(ledger, None) == 0
    harness.import_account("lab", 1)
    with pytest.raises(RefusedError, match="has revoked the invite"):
        volunteer.attach([])
    harness.import_account("new", 1)
    harness.add_volunteer(account="new")
    with pytest.raises(RefusedError, match="there is no invite"):
        harness.apply(RevokeInvite(bytes(range(32))))


@pytest.mark.parametrize("is_complete", [True, False])
def test_kept_checkpoints_of_a_backup_by_0_5_0_are_needed_after_the_upgrade(is_complete):
    harness = CheckpointHarness()
    harness.is_external = True
    harness.load_released_state(f"backup, complete: {is_complete}")
    harness.publish(15)
    assert list_needed_uris(harness) == {f"checkpoint 0-{v}" for v in (10, 20, 25, 30, 40)}
    harness.apply(RecordBackup(1, 24, is_complete=True))
    record_backup(harness, 2, kept_count=1)
    assert list_needed_uris(harness) == {"checkpoint 0-30", "checkpoint 0-40"}


def test_kept_backup_count_survives_the_upgrade_and_the_end_of_a_run():
    harness = CheckpointHarness()
    harness.load_released_state("30 backups")
    harness.publish()
    assert harness.root.kept_backup_count == 30
    record_backup(harness, 30, kept_count=100)
    harness.end_run()
    assert harness.root.kept_backup_count == 100


def test_start_from_an_external_checkpoint_keeps_the_others_until_version_1():
    harness = CheckpointHarness(retention=RetentionSettings(keep_checkpoint_every_versions=10))
    harness.is_external = True
    harness.publish(25)
    points = harness.list_points()
    for start in points:
        harness.end_run(start)
        harness.create_next_run(start=start)
        other_points = harness.exchange.query(ListRestartPoints()).unattributed_points
        assert other_points[:3] == points
    harness.publish()
    assert list_needed_uris(harness) == {"checkpoint 3-1"}


@pytest.mark.parametrize("is_checkpoint_lost", [True, False])
@pytest.mark.parametrize("earlier_run_count", [0, 1, 2])
def test_upgrade_between_runs_offers_only_the_points_of_the_last_run(
    earlier_run_count, is_checkpoint_lost
):
    harness = CheckpointHarness()
    name = f"{earlier_run_count} earlier runs, checkpoint lost: {is_checkpoint_lost}"
    harness.load_released_state(name)
    harness.advance_time()
    assert harness.list_point_versions() == ([] if is_checkpoint_lost else [30])
    other_points = harness.exchange.query(ListRestartPoints()).unattributed_points
    assert len(other_points) == earlier_run_count * is_checkpoint_lost
    for point in other_points:
        harness.end_run(start=point)


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize(
    ("inherits_by_run", "is_ancestor"),
    [([True], True), ([False], False), ([True, True], True), ([False, True], False)],
)
async def test_report_counts_inherited_samples_or_calls_them_unknown(
    is_upgraded, inherits_by_run, is_ancestor
):
    harness = CheckpointHarness()
    for account in ("supplier", "idle"):
        harness.import_account(account, 1)
    harness.add_volunteer(account="supplier").submit_samples(2)
    harness.add_volunteer(account="idle")
    harness.verify_all()
    harness.consume()
    for run_index, inherits in enumerate(inherits_by_run):
        harness.publish()
        start = harness.list_points()[-1] if inherits else None
        harness.end_run(start)
        harness.create_next_run(start=start)
        if is_upgraded and run_index == 0:
            harness.load_released_state(f"second run, inherits: {inherits}")
    clients = Clients(create_ledger(harness.exchange), Mock())
    supplier, idle = harness.exchange.query(ListWorkers())
    assert await count_inherited_samples(clients, [idle]) == 0
    count = await count_inherited_samples(clients, [supplier])
    assert count == ((None if is_upgraded else 2) if is_ancestor else 0)
    impact = WorkerImpact([], {}, {}, 0, count)
    assert impact.find_last_clean_version([0]) == (None if is_ancestor else 0)
