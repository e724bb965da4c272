"""Under `disk_limit_mb`, training goes on or the learner gets an error. It never just waits."""

import copy
import re

import pytest

from rollex.exchange.cell.retention.disk_space import count_free_bytes
from rollex.exchange.machine import Exchange
from rollex.exchange.root.state import RootState
from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.errors import RefusedError
from rollex.protocol.messages import WaitReason
from rollex.protocol.queries import GetCellUpdate, GetEvidenceRoute, IsCheckpointDue
from rollex.protocol.records import DiskReservation
from rollex.protocol.settings import RetentionSettings
from tests.support.checkpoints import CheckpointHarness
from tests.support.exchange import check_invariants, create_upload

STEP_SAMPLE_COUNT = 10
# Blobs may take 800 kB. A payload has 8 kB, so a step has 80 kB.
DISK_LIMIT_MB, BLOB_LIMIT_BYTES, TOKEN_COUNT = 1, 800_000, 1000


def create_limited_run(max_batch_samples=STEP_SAMPLE_COUNT, **retention):
    harness = CheckpointHarness(
        min_batch_samples=STEP_SAMPLE_COUNT,
        max_batch_samples=max_batch_samples,
        retention=RetentionSettings(disk_limit_mb=DISK_LIMIT_MB, **retention),
    )
    return harness, harness.add_volunteer()


def deliver_samples(harness, volunteer, max_count=STEP_SAMPLE_COUNT):
    """Return how many leases were granted. As in a gateway, a refused demand is drawn."""
    count = 0
    while count < max_count and (
        leases := volunteer.request_grant(1).leases
        or volunteer.request_grant(1, is_drawn=True).leases
    ):
        volunteer.submit(leases[0], token_count=TOKEN_COUNT)
        count += 1
    harness.verify_all()
    return count


def seal_step(harness, volunteer):
    deliver_samples(harness, volunteer)
    assert len(harness.consume()) == STEP_SAMPLE_COUNT


def train_steps(harness, volunteer, count):
    for _ in range(count):
        seal_step(harness, volunteer)
        harness.publish()


def test_open_step_gets_its_minimum_and_no_more_whatever_has_filled_the_disk():
    harness, volunteer = create_limited_run(max_batch_samples=100)
    harness.apply(commands.StageUploads(1, [create_upload("upload", BLOB_LIMIT_BYTES)]))
    for _ in range(3):
        assert deliver_samples(harness, volunteer, 100) == STEP_SAMPLE_COUNT
        for _ in range(2):
            sample_ids, _ = harness.claim_samples(STEP_SAMPLE_COUNT // 2)
            assert volunteer.request_grant(1).wait_reason is WaitReason.DISK_FULL
            harness.seal_samples(sample_ids)
            assert volunteer.request_grant(1).wait_reason is WaitReason.DISK_FULL
        harness.publish()


def create_full_run():
    harness, volunteer = create_limited_run(max_batch_samples=100)
    harness.apply(commands.StageUploads(1, [create_upload("upload", BLOB_LIMIT_BYTES)]))
    harness.state.scheduling.step_duration_ms = 1000
    assert deliver_samples(harness, volunteer, 1000) == STEP_SAMPLE_COUNT
    return harness, volunteer


@pytest.mark.parametrize("is_sealed", [True, False])
def test_waiting_trainer_gets_one_claim_at_a_time_up_to_the_maximum(is_sealed):
    harness, volunteer = create_full_run()
    harness.claim_samples(0, min_count=30)
    assert deliver_samples(harness, volunteer, 1000) == 0
    harness.advance_time(2)
    counts = []
    for _ in range(5):
        counts.append(deliver_samples(harness, volunteer, 1000))
        (harness.consume if is_sealed else harness.claim_samples)()
    assert counts == [20, 30, 30, 10, 0]


def test_overdue_step_gets_no_more_samples_unless_the_trainer_waits_in_it():
    harness, volunteer = create_full_run()
    harness.claim_samples(0, min_count=30)
    harness.consume()
    harness.publish()
    assert deliver_samples(harness, volunteer, 1000) == STEP_SAMPLE_COUNT
    harness.claim_samples()
    harness.advance_time(10)
    assert volunteer.request_grant(1).wait_reason is WaitReason.DISK_FULL


def test_steps_that_must_become_overdue_do_not_lengthen_each_other():
    harness, volunteer = create_full_run()
    for _ in range(20):
        started_at_ms, sealed_count = harness.time_ms, 0
        while sealed_count <= STEP_SAMPLE_COUNT:
            harness.claim_samples(0, min_count=1)
            harness.advance_time(0.1)
            deliver_samples(harness, volunteer)
            sealed_count += len(harness.consume())
        harness.publish()
        assert harness.time_ms - started_at_ms < 2000


@pytest.mark.parametrize("snapshot_bytes", [300_000, 350_000])
def test_due_checkpoints_leave_room_for_background_snapshots(snapshot_bytes):
    harness, volunteer = create_limited_run()
    harness.snapshot_bytes = snapshot_bytes
    for version in range(1, 70):
        seal_step(harness, volunteer)
        harness.publish(
            has_checkpoint=version % 30 == 0 or harness.exchange.query(IsCheckpointDue())
        )
        assert harness.state.blobs.pinned_bytes + 80_000 <= BLOB_LIMIT_BYTES


@pytest.mark.parametrize("file_kind", ["checkpoint_bytes", "snapshot_bytes"])
def test_backlog_leaves_room_for_the_next_upload(file_kind):
    harness, volunteer = create_limited_run(max_batch_samples=1000)
    setattr(harness, file_kind, 300_000)
    train_steps(harness, volunteer, 16 if file_kind == "snapshot_bytes" else 1)
    for _ in range(10):
        deliver_samples(harness, volunteer, 1000)
        harness.consume()
    assert volunteer.request_grant(1).wait_reason is WaitReason.DISK_FULL
    assert harness.state.blobs.pinned_bytes + 300_000 <= 0.87e6 * DISK_LIMIT_MB


def reserve_space(harness, **sizes):
    harness.apply(commands.ReserveSpace(DiskReservation(**sizes), harness.epoch))


def fill_backlog(harness, volunteer):
    for _ in range(10):
        deliver_samples(harness, volunteer, 1000)


@pytest.mark.parametrize("file_kind", ["checkpoint_bytes", "snapshot_bytes", "delta_bytes"])
def test_backlog_leaves_room_for_a_much_larger_file_that_was_declared(file_kind):
    harness, volunteer = create_limited_run(max_batch_samples=1000)
    harness.checkpoint_bytes = 50_000
    train_steps(harness, volunteer, 1)
    reserve_space(harness, **{file_kind: 300_000})
    fill_backlog(harness, volunteer)
    assert harness.state.blobs.pinned_bytes + 300_000 <= BLOB_LIMIT_BYTES + 8000


def test_much_larger_checkpoint_that_the_backlog_leaves_no_room_for_is_refused():
    harness, volunteer = create_limited_run(max_batch_samples=1000)
    harness.checkpoint_bytes = 50_000
    train_steps(harness, volunteer, 1)
    fill_backlog(harness, volunteer)
    reserve_space(harness, checkpoint_bytes=80_000)
    with pytest.raises(RefusedError, match="needs at least 2 MB"):
        reserve_space(harness, checkpoint_bytes=300_000)
    harness.restart_learner(disk_limit_mb=2)
    reserve_space(harness, checkpoint_bytes=300_000)


def test_checkpoints_of_40_percent_of_the_limit_still_train():
    harness, volunteer = create_limited_run()
    harness.checkpoint_bytes = 400_000
    for _ in range(20):
        seal_step(harness, volunteer)
        assert harness.state.blobs.pinned_bytes + 400_000 <= 0.9e6 * DISK_LIMIT_MB
        harness.publish(has_checkpoint=harness.exchange.query(IsCheckpointDue()))


def test_checkpoint_is_due_while_it_still_fits():
    harness, volunteer = create_limited_run()
    harness.checkpoint_bytes = 370_000
    train_steps(harness, volunteer, 1)
    for _ in range(20):
        seal_step(harness, volunteer)
        assert harness.state.blobs.pinned_bytes + 370_000 <= 0.87e6 * DISK_LIMIT_MB
        harness.publish(has_checkpoint=harness.exchange.query(IsCheckpointDue()))


@pytest.mark.parametrize("outcome", ["commit", "end", "expiry"])
def test_staged_checkpoint_takes_its_reserve_until_the_upload_ends(outcome):
    harness, _ = create_limited_run()
    harness.checkpoint_bytes = 300_000
    harness.publish()
    free_bytes = count_free_bytes(harness.state)
    uploads = harness.build_publication(2, True, harness.state.run_id).checkpoint_uploads
    harness.apply(commands.StageUploads(1, uploads))
    assert count_free_bytes(harness.state) == free_bytes
    if outcome == "commit":
        harness.publish()
        free_bytes -= harness.delta_bytes
    elif outcome == "end":
        harness.apply(commands.EndStaging(1))
    else:
        harness.advance_time(301)
    assert count_free_bytes(harness.state) == free_bytes


def test_staged_checkpoint_evicts_no_retained_payload():
    harness, volunteer = create_limited_run()
    harness.checkpoint_bytes = 200_000
    train_steps(harness, volunteer, 2)
    retained_bytes = harness.state.blobs.retained_bytes
    harness.apply(commands.StageUploads(1, [create_upload("upload", harness.checkpoint_bytes)]))
    harness.advance_time()
    assert harness.state.blobs.retained_bytes == retained_bytes > 0


def test_new_run_is_refused_unless_two_checkpoints_fit():
    harness, _ = create_limited_run()
    harness.end_run()
    harness.checkpoint_bytes = 500_000
    with pytest.raises(RefusedError, match="needs at least 2 MB"):
        harness.create_next_run()


def test_backlog_leaves_room_for_the_growth_of_checkpoint_0():
    harness, _ = create_limited_run(max_batch_samples=1000)
    harness.end_run()
    harness.checkpoint_bytes = 80_000
    harness.create_next_run()
    assert deliver_samples(harness, harness.add_volunteer(), 1000) > STEP_SAMPLE_COUNT
    harness.checkpoint_bytes = 320_000
    for _ in range(2):
        assert harness.state.blobs.pinned_bytes + 320_000 <= 0.87e6 * DISK_LIMIT_MB
        harness.publish()


def test_large_snapshots_reserve_one_snapshot_and_require_no_checkpoint():
    harness, volunteer = create_limited_run(max_batch_samples=100)
    harness.snapshot_bytes = 300_000
    train_steps(harness, volunteer, 32)
    seal_step(harness, volunteer)
    harness.publish(has_checkpoint=False)
    train_steps(harness, volunteer, 12)
    assert harness.state.blobs.pinned_bytes < 2 * harness.snapshot_bytes
    # These and two snapshots take the blobs' whole share.
    assert deliver_samples(harness, volunteer, 40) == 25


def test_possible_growth_of_checkpoint_0_refuses_no_version():
    harness, _ = create_limited_run()
    harness.end_run()
    harness.checkpoint_bytes = 110_000
    harness.create_next_run()
    volunteer = harness.add_volunteer()
    for _ in range(6):
        seal_step(harness, volunteer)
        harness.publish(has_checkpoint=False)
    assert harness.exchange.query(IsCheckpointDue())


def create_run_with_growth_reserve():
    harness, _ = create_limited_run(max_batch_samples=1000)
    harness.end_run()
    harness.checkpoint_bytes = 110_000
    harness.create_next_run()
    return harness, harness.add_volunteer()


def test_steps_before_the_first_checkpoint_exceed_the_minimum():
    harness, volunteer = create_run_with_growth_reserve()
    assert deliver_samples(harness, volunteer, 1000) > STEP_SAMPLE_COUNT


def test_declared_checkpoint_size_replaces_the_growth_reserve():
    harness, volunteer = create_run_with_growth_reserve()
    reservation = DiskReservation(checkpoint_bytes=110_000)
    harness.apply(commands.OpenSession(-1, harness.settings, reservation=reservation))
    assert deliver_samples(harness, volunteer, 1000) == 73


def test_checkpoint_is_due_if_the_growth_reserve_stops_leases():
    harness, volunteer = create_run_with_growth_reserve()
    fill_backlog(harness, volunteer)
    harness.consume()
    assert harness.exchange.query(IsCheckpointDue())
    harness.publish()
    seal_step(harness, volunteer)
    assert not harness.exchange.query(IsCheckpointDue())


def test_waiting_trainer_gets_samples_at_once_while_one_grown_checkpoint_fits():
    harness, volunteer = create_run_with_growth_reserve()
    sealed_count = 0
    for _ in range(10):
        harness.claim_samples(0, min_count=STEP_SAMPLE_COUNT)
        deliver_samples(harness, volunteer, 1000)
        sealed_count += len(harness.consume())
    assert sealed_count == 49
    harness.checkpoint_bytes = 380_000
    for _ in range(2):
        assert harness.state.blobs.pinned_bytes + 380_000 <= 0.9e6 * DISK_LIMIT_MB
        harness.publish()


def test_late_rank_gets_its_share_after_another_has_taken_the_whole_backlog():
    harness, volunteer = create_limited_run(max_batch_samples=1000)
    assert deliver_samples(harness, volunteer, 1000) == 100
    harness.epoch = harness.apply(commands.OpenSession(-1, harness.settings, rank_count=2)).epoch
    harness.apply(commands.JoinSession(-1, 1, 2, 0))
    # Rank 0 keeps the rest of its claim for the next step.
    harness.seal_samples(harness.claim_samples()[0][:90])
    assert deliver_samples(harness, volunteer, 1000) == STEP_SAMPLE_COUNT // 2
    harness.seal_samples(harness.claim_samples(rank=1)[0], rank=1)
    assert volunteer.request_grant(1).wait_reason is WaitReason.DISK_FULL


def test_old_deltas_are_deleted_before_leases_stop():
    harness, volunteer = create_limited_run()
    harness.delta_bytes = harness.snapshot_bytes = 25_000
    for _ in range(80):
        train_steps(harness, volunteer, 1)
        assert harness.state.blobs.pinned_bytes + 80_000 <= BLOB_LIMIT_BYTES
    check_invariants(harness.state)
    deltas = [p.artifact for p in harness.root.artifacts if p.artifact.base_version is not None]
    assert [delta.version for delta in deltas] == list(range(56, 81))


def test_old_deltas_stay_while_there_is_space():
    harness, volunteer = create_limited_run()
    train_steps(harness, volunteer, 80)
    assert len(harness.root.artifacts) == 64 + 2


def test_run_that_0_5_0_has_deadlocked_goes_on_after_the_learner_restarts():
    harness, volunteer = create_limited_run()
    harness.delta_bytes = 25_000
    harness.load_released_state("deadlock at the disk limit")
    harness.restart_learner()
    train_steps(harness, volunteer, 3)
    assert harness.state.blobs.pinned_bytes + 80_000 <= BLOB_LIMIT_BYTES


def test_weights_of_ban_evidence_give_way_to_the_run():
    harness, volunteer = create_limited_run()
    harness.snapshot_bytes = 190_000
    harness.publish(17)
    forger = harness.add_volunteer()
    [lease] = forger.submit_samples(1)
    harness.report_verdicts([harness.state.samples[lease.sample_id]], True, commands.Outcome.FAIL)
    harness.publish(25)
    assert harness.state.bans[0].evidence.route
    harness.checkpoint_bytes = 180_000
    train_steps(harness, volunteer, 8)
    assert not harness.state.bans[0].evidence.route


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_backlog_displaces_the_oldest_evidence_down_to_half_of_the_spare_space(is_upgraded):
    harness, volunteer = create_limited_run(1000)
    for index in range(100):
        forger = harness.add_volunteer()
        harness.skip_reissue_wait()
        lease = forger.take_lease()
        forger.submit(lease, str(index), TOKEN_COUNT)
        sample = harness.state.samples[lease.sample_id]
        harness.report_verdicts([sample], True, commands.Outcome.FAIL)
        harness.advance_time()
    if is_upgraded:
        harness.load_released_state("100 bans")
    harness.restart_learner()
    harness.advance_time()
    digests = [ban.evidence.sample.payload_digest for ban in harness.state.bans]
    assert list(harness.state.blobs.permanent) == digests[-88:]
    for _ in range(20):
        deliver_samples(harness, volunteer, 1000)
        harness.advance_time()
    assert list(harness.state.blobs.permanent) == digests[-44:]
    harness.consume()
    harness.publish()
    train_steps(harness, volunteer, 3)


def test_limit_that_is_too_small_is_refused_with_a_size_that_suffices():
    harness, volunteer = create_limited_run()
    harness.checkpoint_bytes = 5_000_000
    seal_step(harness, volunteer)
    with pytest.raises(RefusedError, match="disk_limit_mb is 1, but cell 0 needs") as refusal:
        harness.publish()
    required_mb = int(re.search(r"at least (\d+) MB", refusal.value.detail)[1])
    # Two checkpoints are on disk during a publication.
    assert required_mb == 13
    harness.restart_learner(disk_limit_mb=required_mb)
    harness.publish()
    train_steps(harness, volunteer, 3)


def test_lowered_limit_that_is_too_small_deletes_no_checkpoint():
    harness, volunteer = create_limited_run(keep_checkpoint_every_versions=2)
    harness.checkpoint_bytes = 20_000
    train_steps(harness, volunteer, 5)
    with pytest.raises(RefusedError, match="needs at least 1 MB"):
        harness.restart_learner(disk_limit_mb=0.1)
    assert harness.list_point_versions() == [2, 4, 5]


def test_new_run_that_does_not_fit_is_refused_and_the_last_checkpoint_stays():
    harness, _ = create_limited_run()
    harness.publish(3)
    harness.end_run()
    harness.snapshot_bytes = 2_000_000
    with pytest.raises(RefusedError, match="needs at least 6 MB"):
        harness.create_next_run()
    assert harness.list_point_versions() == [3]


class RemoteFleet:
    """A run with two cells, whose only worker is in cell 1."""

    def __init__(self, max_batch_samples=STEP_SAMPLE_COUNT, forger_count=0):
        self.host, _ = create_limited_run(max_batch_samples)
        command = commands.OpenSession(-1, self.host.settings, cell_count=2)
        self.host.epoch = self.host.apply(command).epoch
        self.cell = copy.copy(self.host)
        self.cell.exchange = Exchange.decode_snapshot(self.host.exchange.encode_snapshot())
        self.volunteer = self.cell.add_volunteer()
        self.forgers = [self.cell.add_volunteer() for _ in range(forger_count)]
        self.cell.exchange.state.root, self.cell.state.cell_index = RootState(), 1

    def reconcile_cell(self):
        report = self.cell.apply(commands.FollowRoot(self.host.exchange.query(GetCellUpdate(1))))
        self.host.apply(commands.ReportCell(report, []))
        self.cell.advance_time()

    def commit_step(self):
        self.reconcile_cell()
        assert deliver_samples(self.cell, self.volunteer) == STEP_SAMPLE_COUNT
        request = self.cell.create_seal_request(self.cell.claim_samples()[0])
        self.cell.apply(commands.PrepareBatch(request))
        batch = CommittedBatch(request.batch_id, (1,), STEP_SAMPLE_COUNT)
        self.host.apply(commands.CommitBatch(batch))


def test_version_is_refused_until_it_has_a_checkpoint_if_another_cell_is_full():
    fleet, refused_versions = RemoteFleet(), []
    for version in range(1, 25):
        fleet.commit_step()
        fleet.reconcile_cell()
        try:
            fleet.host.publish(has_checkpoint=False)
        except RefusedError as error:
            refused_versions.append((version, "with a checkpoint" in error.detail))
            fleet.host.publish()
        assert fleet.cell.state.blobs.pinned_bytes <= BLOB_LIMIT_BYTES
    assert refused_versions == [(9, True), (18, True)]


def test_full_cell_fills_the_step_although_its_report_came_too_late():
    fleet = RemoteFleet()
    fleet.cell.apply(commands.StageUploads(1, [create_upload("upload", BLOB_LIMIT_BYTES)]))
    for _ in range(2):
        fleet.commit_step()
        fleet.host.publish()


def test_checkpoint_query_waits_for_the_report_that_covers_the_last_batch():
    fleet = RemoteFleet()
    fleet.commit_step()
    assert not fleet.host.exchange.is_ready(IsCheckpointDue())
    fleet.reconcile_cell()
    assert fleet.host.exchange.is_ready(IsCheckpointDue())


def test_ban_in_a_cell_that_was_cut_off_keeps_its_weights():
    fleet = RemoteFleet()
    fleet.host.publish(3)
    fleet.reconcile_cell()
    fleet.host.publish(100)
    [lease] = fleet.volunteer.submit_samples(1)
    sample = fleet.cell.state.samples[lease.sample_id]
    fleet.cell.report_verdicts([sample], True, commands.Outcome.FAIL)
    fleet.reconcile_cell()
    route = fleet.host.exchange.query(GetEvidenceRoute(1, 0))
    assert [artifact.version for artifact in route] == [0, 1, 2, 3]
    fleet.host.publish()
    assert len(fleet.host.root.artifacts) == 64 + 2


def test_limit_that_is_too_small_for_another_cell_is_refused():
    fleet = RemoteFleet()
    fleet.cell.state.blobs.keep_forever(bytes(32), 2_000_000)
    fleet.commit_step()
    with pytest.raises(RefusedError, match="cell 1 needs at least 3 MB"):
        fleet.host.publish()


@pytest.mark.parametrize("held_count", [1, STEP_SAMPLE_COUNT])
def test_held_leases_do_not_block_a_step_at_the_disk_limit(held_count):
    harness, volunteer = create_limited_run(max_batch_samples=100)
    train_steps(harness, volunteer, 2)
    harness.apply(commands.StageUploads(1, [create_upload("upload", BLOB_LIMIT_BYTES)]))
    holder = harness.add_volunteer()
    assert len(holder.request_grant(held_count).leases) == held_count
    assert deliver_samples(harness, volunteer) == STEP_SAMPLE_COUNT - held_count

    harness.advance_time(5)

    assert deliver_samples(harness, volunteer) == held_count
    assert len(harness.consume()) == STEP_SAMPLE_COUNT
    check_invariants(harness.state)
