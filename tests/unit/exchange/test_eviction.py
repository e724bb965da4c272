"""Files are evicted in one order, and only when `disk_limit_mb` leaves no space for a step."""

import pytest

from rollex.exchange.root.artifacts import find_route
from rollex.protocol import commands
from rollex.protocol.errors import RefusedError
from rollex.protocol.records import DiskReservation
from tests.unit.exchange.test_disk_limit_progress import (
    TOKEN_COUNT,
    create_limited_run,
    fill_backlog,
    reserve_space,
    train_steps,
)


def ban_forger(harness, forger=None):
    forger = forger or harness.add_volunteer()
    forger.attach([])
    harness.skip_reissue_wait()
    lease = forger.take_lease()
    forger.submit(lease, str(lease.sample_id), TOKEN_COUNT)
    harness.report_verdicts([harness.state.samples[lease.sample_id]], True, commands.Outcome.FAIL)
    harness.advance_time()


def test_ban_evidence_stays_while_the_disk_has_space():
    harness, _ = create_limited_run(1000)
    for _ in range(80):
        ban_forger(harness)
    assert len(harness.state.blobs.permanent) == 80


def test_last_64_deltas_stay_while_the_disk_has_space():
    harness, _ = create_limited_run()
    harness.delta_bytes = 11_000
    harness.publish(80)
    assert sum(each.artifact.base_version is not None for each in harness.root.artifacts) == 64


def create_run_with_every_kind_of_file():
    """Version 65 has a pending audit, and version 1 a ban."""
    harness, volunteer = create_limited_run(1000, keep_checkpoint_every_versions=50)
    harness.delta_bytes, harness.snapshot_bytes, harness.checkpoint_bytes = 1000, 40_000, 40_000
    harness.publish()
    ban_forger(harness)
    harness.publish(78)
    train_steps(harness, volunteer, 2)
    harness.publish(8)
    harness.root.audit_versions = [65]
    return harness, volunteer


def list_kept_kinds(harness):
    evidence = harness.state.bans[0].evidence
    is_kept = {
        "export payloads": harness.state.blobs.retained_bytes,
        "optional deltas": any(each.artifact.version == 79 for each in harness.root.artifacts),
        "evidence weights": evidence.route,
        "evidence payloads": evidence.sample.payload_digest in harness.state.blobs.permanent,
        "audit weights": find_route(harness.root, 65),
    }
    return [kind for kind, value in is_kept.items() if value]


def list_kept_versions(harness):
    return [kept.point.checkpoint.version for kept in harness.root.kept_checkpoints]


def test_growing_reservation_evicts_each_kind_in_order():
    harness, _ = create_run_with_every_kind_of_file()
    kinds = list_kept_kinds(harness)
    counts = [len(kinds)]
    for delta_bytes in range(0, 600_000, 1000):
        reserve_space(harness, delta_bytes=delta_bytes)
        harness.advance_time(0.01)
        kept_kinds = list_kept_kinds(harness)
        assert kept_kinds == kinds[len(kinds) - len(kept_kinds) :]
        counts.append(len(kept_kinds))
    assert (counts[0], counts[150], counts[-1]) == (5, 5, 0)


def test_backlog_evicts_only_what_can_be_replaced():
    harness, volunteer = create_run_with_every_kind_of_file()
    kinds = list_kept_kinds(harness)
    for _ in range(3):
        fill_backlog(harness, volunteer)
        harness.advance_time()
    assert (list_kept_kinds(harness), list_kept_versions(harness)) == (kinds[2:], [50])


def test_files_that_a_backup_holds_evict_no_file():
    harness, _ = create_run_with_every_kind_of_file()
    kinds = list_kept_kinds(harness)
    harness.checkpoint_bytes = 200_000
    for backup_id in range(3):
        harness.publish()
        harness.root.audit_versions = [65]
        harness.apply(commands.RecordBackup(backup_id, 1, is_complete=False))
    assert harness.state.blobs.pinned_bytes > 800_000
    assert set(list_kept_kinds(harness)) >= set(kinds[2:4])
    assert list_kept_versions(harness) == [50]


@pytest.mark.parametrize("file_kind", ["checkpoint_bytes", "snapshot_bytes", "delta_bytes"])
def test_session_whose_declaration_cannot_fit_is_refused_and_evicts_nothing(file_kind):
    harness, _ = create_run_with_every_kind_of_file()
    reservation = DiskReservation(**{file_kind: 900_000})
    with pytest.raises(RefusedError, match="disk_limit_mb is 1, but cell 0 needs at least"):
        harness.apply(commands.OpenSession(-1, harness.settings, reservation=reservation))
    assert (len(list_kept_kinds(harness)), list_kept_versions(harness)) == (5, [50])


def test_bans_and_a_backlog_delete_no_checkpoint():
    harness, volunteer = create_run_with_every_kind_of_file()
    for _ in range(100):
        ban_forger(harness)
        harness.publish(has_checkpoint=harness.root.version < 98)
    assert len(harness.state.retention.evidence_payload_sizes) < 100
    for _ in range(3):
        fill_backlog(harness, volunteer)
        harness.advance_time()
    assert list_kept_versions(harness) == [50]


def test_backlog_leaves_room_for_the_checkpoints_that_will_be_kept():
    harness, volunteer = create_limited_run(1000, keep_checkpoint_every_versions=10)
    harness.checkpoint_bytes = 120_000
    harness.publish()
    for _ in range(35):
        fill_backlog(harness, volunteer)
        harness.seal_samples(harness.claim_samples(10)[0])
        assert harness.state.blobs.pinned_bytes + harness.checkpoint_bytes <= 900_000
        harness.publish()
        harness.advance_time()
    assert list_kept_versions(harness) == [20, 30]


def test_old_checkpoints_get_half_of_what_the_reservation_leaves():
    harness, _ = create_limited_run(keep_checkpoint_every_versions=10)
    harness.checkpoint_bytes = 100_000
    harness.publish(25)
    for checkpoint_bytes, versions in (190_000, [10, 20]), (210_000, [20]), (310_000, []):
        reserve_space(harness, checkpoint_bytes=checkpoint_bytes)
        assert list_kept_versions(harness) == versions
