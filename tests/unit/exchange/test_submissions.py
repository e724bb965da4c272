"""Commit and reveal: idempotence and typed refusals."""

import pytest

from rollex.protocol.blobs import Receipt
from rollex.protocol.commands import RegisterStore
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.operations import DetachSession
from rollex.protocol.queries import ReadSamples
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants, hash_text


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"version": 1}, Reason.FUTURE_VERSION),
        ({"weights_hash": hash_text("other")}, Reason.WRONG_WEIGHTS),
        ({"seed": 1}, Reason.UNKNOWN_LEASE),
        ({"task_id": 99}, Reason.UNKNOWN_LEASE),
        ({"sample_id": 99}, Reason.UNKNOWN_LEASE),
    ],
)
def test_commit_that_differs_from_its_lease_is_refused_without_effect(changes, reason):
    harness = Harness()
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease()
    before = harness.exchange.encode_snapshot()
    with pytest.raises(RefusedError, match=reason):
        volunteer.commit(lease, **changes)
    with pytest.raises(RefusedError, match=reason):
        volunteer.reveal(lease, commit=volunteer.create_commit(lease, **changes))
    assert harness.exchange.encode_snapshot() == before


def test_lease_of_another_worker_is_refused():
    harness = Harness()
    lease = harness.add_volunteer().take_lease()
    with pytest.raises(RefusedError, match=Reason.UNKNOWN_LEASE):
        harness.add_volunteer().commit(lease)


def test_first_acknowledged_reveal_fixes_the_commitment():
    harness = Harness()
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease()
    volunteer.commit(lease, "other content")
    volunteer.reveal(lease)
    before = harness.exchange.encode_snapshot()
    for request in (volunteer.commit, volunteer.reveal):
        request(lease)
        with pytest.raises(RefusedError, match=Reason.COMMITMENT_MISMATCH):
            request(lease, "other content")
    assert harness.exchange.encode_snapshot() == before


def test_second_commitment_changes_no_audit_draw():
    def list_audited_ids(contents):
        harness = Harness(
            verification=VerificationSettings(
                min_audit_rate=0.5, max_audit_rate=0.5, probation_count=0
            )
        )
        volunteer = harness.add_volunteer()
        for lease in volunteer.request_grant(40).leases:
            harness.reveal_bundle([volunteer.create_reveal(lease, each) for each in contents])
        return [*harness.verification.audits]

    audited_ids = list_audited_ids(["first"])
    assert audited_ids
    assert list_audited_ids(["first", "second"]) == list_audited_ids(["second"]) == audited_ids


def test_each_reveal_of_a_bundle_has_its_own_result_and_range():
    harness = Harness()
    first, second = harness.add_volunteer(), harness.add_volunteer()
    lost = first.take_lease()
    harness.apply_operation(DetachSession(first.worker_id, first.session_id))
    harness.skip_reissue_wait()
    reissued, other = second.take_lease(), second.take_lease()
    assert reissued.task_id == lost.task_id
    refusals = harness.reveal_bundle(
        [
            first.create_reveal(other),
            first.create_reveal(lost),
            second.create_reveal(reissued),
            second.create_reveal(other),
            second.create_reveal(other),
            second.create_reveal(other, "other content"),
        ]
    )
    assert {index: refusal.reason for index, refusal in refusals.items()} == {
        0: Reason.UNKNOWN_LEASE,
        2: Reason.DUPLICATE,
        5: Reason.COMMITMENT_MISMATCH,
    }
    samples = harness.take_checks().rescores
    assert [(s.sample_id, s.payload_offset) for s in samples] == [
        (lost.sample_id, 800),
        (other.sample_id, 2400),
    ]
    assert harness.state.blobs.find_size(samples[0].bundle_digest) == 4800
    check_invariants(harness.state)


def test_reveal_needs_two_current_receipts():
    harness = Harness()
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease()
    volunteer.commit(lease)
    with pytest.raises(RefusedError, match=Reason.INVALID_RECEIPT):
        volunteer.reveal(lease, receipts=[Receipt(0, 1, 2**60)] * 2)
    harness.apply(RegisterStore(1, 2))
    with pytest.raises(RefusedError, match=Reason.INVALID_RECEIPT):
        volunteer.reveal(lease)


def test_stale_sample_is_refused_but_a_retry_of_an_acknowledged_one_is_not():
    harness = Harness(max_lag=2)
    volunteer = harness.add_volunteer()
    [acknowledged] = volunteer.submit_samples(1)
    late = volunteer.take_lease()
    volunteer.commit(late)
    harness.publish(3)
    with pytest.raises(RefusedError, match=Reason.STALE):
        volunteer.reveal(late)
    harness.advance_time()
    volunteer.submit(acknowledged)
    assert harness.get_sample_state(acknowledged) is SampleState.EXPIRED
    assert harness.state.totals.acknowledged_count == 1


def test_first_reveal_wins_even_from_an_expired_lease():
    harness = Harness()
    first = harness.add_volunteer()
    lease = first.take_lease()
    harness.advance_time(31)
    harness.skip_reissue_wait()
    second = harness.add_volunteer()
    reissued = second.take_lease()
    assert (reissued.task_id, reissued.seed) == (lease.task_id, lease.seed)

    first.submit(lease)
    assert second.request_grant(0).cancelled_sample_ids == [reissued.sample_id]
    with pytest.raises(RefusedError, match=Reason.DUPLICATE):
        second.submit(reissued)
    check_invariants(harness.state)


@pytest.mark.parametrize("other_lease_count", [0, 1])
def test_reveal_from_a_lost_lease_wins_a_task_of_a_problem_that_many_accounts_fail(
    other_lease_count,
):
    harness = Harness(group_size=4 + other_lease_count, problem_count=2**30)
    reporters = [harness.add_volunteer() for _ in range(3)]
    for volunteer in (reporters * 2)[: 4 + other_lease_count]:
        volunteer.submit_samples(1)
    first, second = harness.add_volunteer(), harness.add_volunteer()
    lease, *failed_leases = [volunteer.take_lease() for volunteer in [first, *reporters]]
    for _ in range(other_lease_count):
        harness.add_volunteer().take_lease()
    harness.apply_operation(DetachSession(first.worker_id, first.session_id))
    harness.skip_reissue_wait()
    reissued = second.take_lease()
    assert reissued.task_id == lease.task_id
    group = harness.state.get_group(lease.task_id)
    for volunteer, failed in zip(reporters, failed_leases, strict=True):
        volunteer.release(failed, is_failure=True)
    assert (len(group.failed_accounts), group.unfinished_count) == (3, 1 + other_lease_count)

    first.submit(lease)

    assert harness.get_sample_state(lease) is SampleState.ACKNOWLEDGED
    assert second.request_grant(0).cancelled_sample_ids == [reissued.sample_id]
    check_invariants(harness.state)


def test_finished_samples_leave_memory_once_a_checkpoint_covers_them():
    harness = Harness(max_batch_samples=5000)
    volunteer = harness.add_volunteer()
    leases = volunteer.submit_samples(2048)
    harness.verify_all()
    assert len(harness.consume()) == 2048
    harness.publish(has_checkpoint=False)
    harness.advance_time()
    harness.archive_pages()
    assert len(harness.state.samples) == 2048
    assert harness.state.blobs.retained_bytes == 0

    harness.publish()
    harness.advance_time()
    harness.archive_pages()
    assert not harness.state.samples
    assert harness.state.blobs.retained_bytes == 2048 * 800
    assert harness.exchange.query(ReadSamples([1, 2049])) == [hash_text("page 0"), None]
    with pytest.raises(RefusedError, match=Reason.ARCHIVED):
        volunteer.commit(leases[0])
