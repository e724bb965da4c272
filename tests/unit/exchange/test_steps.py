"""Claims, seals, versions, checkpoints and learner fencing."""

import msgspec
import pytest

from rollex.exchange.backups import reduce_to_backup
from rollex.protocol.commands import (
    AddBan,
    AddSnapshot,
    OpenSession,
    PublishVersion,
    SealBatch,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetBatch, GetRun, GetStatus
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import (
    Harness,
    check_invariants,
    create_artifact,
    create_publication,
    hash_text,
)


def test_seal_drops_samples_that_aged_out_after_the_claim():
    harness = Harness(max_lag=1)
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(1)
    harness.publish()
    [fresh] = volunteer.submit_samples(1)
    harness.verify_all()
    claimed_ids, claimed = harness.claim_samples()
    harness.publish()
    assert len(claimed) == 2
    assert [s.sample_id for s in harness.seal_samples(claimed_ids).samples] == [fresh.sample_id]


def test_repeated_seal_returns_the_stored_batch():
    harness = Harness()
    harness.add_volunteer().submit_samples(3)
    harness.verify_all()
    command = SealBatch(harness.create_seal_request(harness.claim_samples()[0]))
    assert harness.apply(command) == harness.apply(command)
    assert harness.consume() == []


def test_repeated_claim_lists_what_it_still_reserves_and_takes_nothing_new():
    harness = Harness(verification=VerificationSettings(0, 0, probation_count=1))
    harness.import_account("farm", 2)
    forger, sibling = harness.add_volunteer(account="farm"), harness.add_volunteer(account="farm")
    sibling.submit_samples(1)
    harness.verify_all()
    command = harness.create_claim()
    assert harness.apply(command).records == harness.apply(command).records != []
    harness.apply(AddBan(forger.worker_id, ""))
    assert harness.apply(command).records == []
    harness.verify_all()
    assert harness.apply(command).records == []
    assert len(harness.consume()) == 1


def test_metric_names_that_change_with_every_step_take_bounded_memory():
    harness = Harness()
    for version in range(1, 201):
        metrics = {f"loss at step {version}": 1.0} | (
            {"accuracy": 0.5} if version % 10 == 1 else {}
        )
        publication = msgspec.structs.replace(create_publication(version), metrics=metrics)
        harness.apply(PublishVersion(harness.epoch, 0, publication))
    assert len(harness.state.batches.latest_metrics) == 64
    assert {"accuracy", "loss at step 200"} <= set(harness.state.batches.latest_metrics)


def test_withheld_sample_is_reexecuted_once_and_then_consumed():
    harness = Harness()
    harness.add_volunteer().submit_samples(1)
    for expected_count in (0, 1):
        harness.verify_all()
        assert len(harness.seal_samples(harness.claim_samples()[0], [1]).samples) == expected_count


def test_unreadable_sample_is_rejected_and_its_task_reissued():
    harness = Harness()
    [lease] = harness.add_volunteer().submit_samples(1)
    harness.verify_all()
    assert harness.seal_samples([], unreadable_sample_ids=harness.claim_samples()[0]).samples == []
    harness.skip_reissue_wait()
    assert harness.add_volunteer().take_lease().task_id == lease.task_id


def test_incomplete_group_waits_until_its_last_fresh_step():
    harness = Harness(group_size=4, max_lag=2)
    volunteer = harness.add_volunteer()
    for reward in (0.0, 1.0):
        volunteer.submit_samples(1)
        harness.rescore_all(reward)
    harness.publish()
    assert harness.consume() == []
    harness.publish()
    early = harness.seal_samples(harness.claim_samples()[0])
    assert (early.statistics[0].count, early.statistics[0].mean) == (2, 0.5)

    volunteer.submit_samples(2)
    harness.rescore_all(1.0)
    late = harness.seal_samples(harness.claim_samples()[0])
    assert (late.statistics[0].count, late.statistics[0].mean) == (4, 0.75)
    assert harness.exchange.query(GetBatch(early.batch_id)).statistics == early.statistics


def test_incomplete_groups_do_not_wait_when_the_disk_is_small():
    # A tenth of the disk holds ten payloads of 800 bytes.
    harness = Harness(group_size=2, retention=RetentionSettings(disk_limit_mb=0.08))
    volunteer, _ = harness.add_volunteer(), harness.add_volunteer()
    for lease in volunteer.request_grant(14).leases:
        volunteer.submit(lease)
    harness.verify_all()
    assert [sample.task_id for sample in harness.consume()] == [0, 2, 4, 6]


def test_group_is_split_only_to_reach_min_count():
    harness = Harness(group_size=4)
    harness.add_volunteer().submit_samples(14)
    harness.verify_all()
    assert len(harness.consume(max_count=6)) == 4
    assert len(harness.consume(min_count=6, max_count=6)) == 6
    assert len(harness.consume(min_count=4)) == 2
    assert len(harness.consume(min_count=1, allow_partial=True)) == 2


def test_new_session_fences_the_old_one_and_releases_its_claims():
    harness = Harness()
    harness.epoch = harness.open_session(token=1001).epoch
    harness.add_volunteer().submit_samples(2)
    harness.verify_all()
    harness.consume(max_count=1)
    harness.publish(has_checkpoint=False)
    claimed_ids, _ = harness.claim_samples()

    resumption = harness.open_session(token=1002)

    assert harness.open_session(token=1002) == resumption
    assert (resumption.checkpoint.version, resumption.seal_counts) == (0, [1, 0])
    for call in (
        lambda: harness.seal_samples(claimed_ids),
        harness.publish,
        lambda: harness.open_session(1001),
    ):
        with pytest.raises(RefusedError, match=Reason.FENCED):
            call()
    harness.epoch = resumption.epoch
    assert [sample.sample_id for sample in harness.consume()] == [2]


def test_publication_must_be_next_and_name_every_seal():
    harness = Harness()
    harness.consume()
    other_weights = msgspec.structs.replace(create_publication(0), weights_hash=hash_text("other"))
    for seal_count, publication in [
        (0, create_publication(1)),
        (1, create_publication(2)),
        (1, other_weights),
    ]:
        with pytest.raises(RefusedError, match=Reason.CONFLICT):
            harness.apply(PublishVersion(harness.epoch, seal_count, publication))
    for _ in range(2):
        harness.apply(PublishVersion(harness.epoch, 1, create_publication(1)))
    assert harness.state.version == 1


def test_fixed_settings_cannot_change():
    harness = Harness()
    with pytest.raises(RefusedError, match=r"run\.group_size is 3"):
        harness.apply(OpenSession(999, msgspec.structs.replace(harness.settings, group_size=3)))


def test_old_artifacts_are_unpinned():
    harness = Harness()
    for _ in range(10):
        harness.publish(16)
        harness.apply(AddSnapshot(harness.epoch, create_artifact(harness.state.version, None)))
    artifacts = harness.exchange.query(GetRun()).manifest.artifacts
    assert [a.version for a in artifacts if a.base_version is None] == [144, 160]
    assert [a.version for a in artifacts if a.base_version is not None] == list(range(97, 161))
    # The other two are the problem set and the checkpoint.
    assert len(harness.state.blobs.pinned) == len(artifacts) + 2


def test_step_takes_no_batch_after_its_publication():
    harness = Harness()
    harness.add_volunteer().submit_samples(3)
    harness.verify_all()
    request = harness.create_seal_request(harness.claim_samples()[0])
    harness.publish(has_checkpoint=False)
    with pytest.raises(RefusedError, match=Reason.CONFLICT):
        harness.apply(SealBatch(request))


@pytest.mark.parametrize(
    "finish",
    [
        Harness.advance_time,
        Harness.publish,
        Harness.open_session,
        lambda harness: reduce_to_backup(harness.exchange.state),
    ],
)
def test_large_batch_is_wholly_consumed_in_its_step_despite_a_ban_after_the_seal(finish):
    harness = Harness(group_size=3, max_lag=0, max_batch_samples=300)
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(300)
    harness.verify_all()
    batch = harness.seal_samples(harness.claim_samples()[0])
    harness.apply(AddBan(volunteer.worker_id, ""))
    assert harness.state.batches.consumed_offsets
    check_invariants(harness.state)
    finish(harness)
    check_invariants(harness.state)
    assert [(s.state.name, s.step) for s in batch.samples] == [("CONSUMED", 0)] * 300
    assert harness.state.bans[0].consumed_count == 300
    assert not harness.exchange.query(GetStatus()).split_share
