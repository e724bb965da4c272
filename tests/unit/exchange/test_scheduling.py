"""Leases, sessions, admission control and throttling."""

import pytest

from rollex.protocol.commands import CreateInvite, RevokeInvite
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import WaitReason
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import Harness, hash_text


def test_group_is_spread_across_workers():
    harness = Harness(group_size=4)
    volunteers = [harness.add_volunteer() for _ in range(4)]
    grants = [volunteer.request_grant(3).leases for volunteer in volunteers]
    assert [[lease.task_id // 4 for lease in leases] for leases in grants] == [[0, 1, 2]] * 4
    group = [leases[0] for leases in grants]
    assert len({lease.problem_index for lease in group}) == 1
    assert len({lease.seed for lease in group}) == 4


def test_lost_grant_is_sent_again():
    harness = Harness()
    volunteer = harness.add_volunteer()
    leases = volunteer.request_grant(2).leases
    volunteer.last_sample_id = 0
    repeated = volunteer.request_grant(3).leases
    assert repeated[:2] == leases
    assert len(repeated) == 3


def test_slow_worker_keeps_its_lease_while_it_sends_heartbeats():
    harness = Harness()
    slow = harness.add_volunteer()
    lease = slow.take_lease()
    for _ in range(10):
        harness.advance_time(10)
        slow.request_grant(0)
    harness.skip_reissue_wait()
    assert harness.add_volunteer().take_lease().task_id != lease.task_id


def test_hoarded_lease_is_reissued_although_no_version_is_published():
    harness = Harness()
    hoarder = harness.add_volunteer()
    lease = hoarder.take_lease()
    for _ in range(31):
        harness.advance_time(10)
        hoarder.request_grant(0)
    assert harness.add_volunteer().take_lease().task_id == lease.task_id


def test_reconnect_resumes_open_tasks_and_reports_reissued_ones():
    harness = Harness()
    sleeper = harness.add_volunteer()
    first, second = sleeper.request_grant(2).leases
    harness.advance_time(31)
    harness.skip_reissue_wait()
    other = harness.add_volunteer()
    assert other.take_lease().task_id == first.task_id
    with pytest.raises(RefusedError, match=Reason.UNKNOWN_SESSION):
        sleeper.request_grant(0)
    assert sleeper.attach([first.sample_id, second.sample_id]).lost_sample_ids == [first.sample_id]
    assert other.take_lease().task_id != second.task_id


def test_cloned_identity_gets_separate_leases():
    harness = Harness()
    original, clone = harness.add_volunteer("twin"), harness.add_volunteer("twin")
    leases = original.submit_samples(2) + clone.submit_samples(2)
    assert original.worker_id == clone.worker_id
    assert len({lease.task_id for lease in leases}) == 4


def test_task_that_fails_everywhere_is_closed_and_its_group_completes():
    harness = Harness(group_size=2, max_attempts=3)
    first, *others = volunteers = [harness.add_volunteer() for _ in range(4)]
    for volunteer in volunteers:
        volunteer.submit_samples(1)
    harness.verify_all()
    harness.consume()
    [good] = first.submit_samples(1)
    for volunteer in others:
        poison = volunteer.take_lease()
        volunteer.release(poison, is_failure=True)
    harness.verify_all()
    assert harness.state.scheduling.closed_tasks == [(5, poison.problem_index)]
    assert [sample.sample_id for sample in harness.consume()] == [good.sample_id]


def join_unreliable_worker(harness):
    volunteer = harness.add_volunteer(slot_count=1)
    volunteer.release(volunteer.take_lease())
    harness.skip_reissue_wait()
    harness.add_volunteer().submit_samples(1)
    return volunteer


def test_reopened_task_goes_to_a_reliable_worker():
    harness = Harness()
    unreliable, first = join_unreliable_worker(harness), harness.add_volunteer()
    reliable = harness.add_volunteer()
    reliable.submit_samples(1)
    harness.state.scheduling.sessions[unreliable.session_id].delivery_credit = 1
    lease = first.take_lease()
    first.release(lease)
    harness.advance_time()
    assert unreliable.take_lease().task_id != lease.task_id
    assert reliable.take_lease().task_id == lease.task_id


def test_unreliable_workers_need_eight_times_the_attempts_to_close_a_task():
    harness = Harness(max_attempts=2)
    for volunteer in [join_unreliable_worker(harness) for _ in range(16)]:
        assert harness.state.scheduling.closed_tasks == []
        harness.advance_time(5)
        harness.skip_reissue_wait()
        harness.take_checks(0, 0)
        volunteer.attach([])
        volunteer.release(volunteer.take_lease(), is_failure=True)
    assert len(harness.state.scheduling.closed_tasks) == 1


def test_long_problem_goes_to_a_fast_machine():
    harness = Harness(problem_count=1)
    slow, fast = harness.add_volunteer(), harness.add_volunteer()
    slow_lease, fast_lease = slow.take_lease(), fast.take_lease()
    harness.advance_time(10)
    slow.submit(slow_lease, token_count=100)
    fast.submit(fast_lease, token_count=16_000)
    skipped_task_id = fast_lease.task_id + 1
    assert slow.take_lease().task_id != skipped_task_id
    assert fast.take_lease().task_id == skipped_task_id


def test_lease_from_a_reopened_group_does_not_shorten_the_search_of_open_groups():
    """Logs of earlier releases depend on the search limit, since it decides the task of a lease."""
    harness = Harness(group_size=3)
    first, _, slow = harness.add_volunteer(), harness.add_volunteer(), harness.add_volunteer()
    reopened = first.request_grant(19).leases[0]
    first.release(reopened)
    harness.state.scheduling.sessions[slow.session_id].delivery_credit = 1
    harness.state.scheduling.sessions[slow.session_id].tokens_per_ms = 0.001
    for group_id in range(1, 18):
        harness.state.scheduling.groups[group_id].expected_token_count = 16_000
    assert [lease.task_id // 3 for lease in slow.request_grant(2).leases] == [0, 18]


def test_worker_with_old_weights_gets_no_lease():
    harness = Harness(max_lag=2)
    harness.publish(2)
    assert harness.add_volunteer().request_grant(1, version=0).wait_reason is WaitReason.OLD_VERSION
    assert len(harness.add_volunteer().request_grant(1, version=1).leases) == 1


def test_stopped_learner_stops_leases_and_the_limit_survives_its_restart():
    harness = Harness(max_batch_samples=10, max_lag=3)
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(20)
    harness.epoch = harness.open_session().epoch
    grant = volunteer.request_grant(1)
    assert (grant.leases, grant.wait_reason) == ([], WaitReason.LEARNER_BUSY)
    harness.verify_all()
    harness.consume(max_count=10)
    assert len(volunteer.request_grant(64).leases) == 10


def test_admission_follows_what_the_learner_takes_not_what_it_declares():
    harness = Harness(max_batch_samples=1000, max_lag=11)
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(150)
    harness.verify_all()
    for _ in range(10):
        harness.consume(max_count=10)
        harness.publish()
    # The limit is at most six steps of 10 samples. It has fallen to 51, and 50 are unconsumed.
    assert len(volunteer.request_grant(64).leases) == 1
    harness.consume()
    assert len(volunteer.request_grant(64).leases) == 50


def test_stopped_verifiers_stop_leases_but_not_acknowledgements():
    harness = Harness()
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(1)
    lease = volunteer.take_lease()
    for _ in range(4):
        harness.advance_time(10)
        volunteer.request_grant(0)
    assert volunteer.request_grant(1).wait_reason is WaitReason.VERIFIERS_BUSY
    volunteer.submit(lease)
    assert harness.consume(allow_partial=True, min_count=1) == []


def test_full_disk_stops_leases():
    harness = Harness(retention=RetentionSettings(disk_limit_mb=0.01))
    volunteer = harness.add_volunteer()
    volunteer.submit(volunteer.take_lease(), token_count=1000)
    assert volunteer.request_grant(1).wait_reason is WaitReason.DISK_FULL


def test_flood_of_new_accounts_waits_alone():
    harness = Harness(verification=VerificationSettings(), max_batch_samples=10_000)
    harness.import_account("veteran", 1)
    harness.take_checks(capacity=5)
    grants = [harness.add_volunteer().request_grant(1) for _ in range(50)]
    assert sum(len(grant.leases) for grant in grants) == 40
    assert grants[-1].wait_reason is WaitReason.PROBATION_QUEUE
    assert len(harness.add_volunteer(account="veteran").request_grant(50).leases) == 50


def test_withholding_is_throttled_and_not_banned():
    harness = Harness()
    withholder = harness.add_volunteer(slot_count=1)
    for _ in range(5):
        if leases := withholder.request_grant(1).leases:
            withholder.release(leases[0])
            for lease in withholder.request_grant(1).leases:
                withholder.submit(lease)
    assert withholder.request_grant(1).wait_reason is WaitReason.THROTTLED
    assert harness.state.bans == []


def test_worker_cannot_fake_an_outage_by_releasing_leases():
    harness = Harness()
    volunteer = harness.add_volunteer(slot_count=64)
    for _ in range(10):
        for lease in volunteer.request_grant(64).leases:
            volunteer.release(lease)
    assert volunteer.request_grant(1).wait_reason is WaitReason.THROTTLED


def test_small_session_does_not_hide_the_losses_of_a_large_one():
    harness = Harness(max_batch_samples=100_000)
    large, small = (
        harness.add_volunteer("twin", slot_count=64),
        harness.add_volunteer("twin", slot_count=1),
    )
    fleet = harness.add_volunteer()
    for _ in range(40):
        for index, lease in enumerate(large.request_grant(10).leases):
            fleet.submit_samples(6)
            (large.release if index % 2 else large.submit)(lease)
        for lease in small.request_grant(2).leases:
            small.submit(lease)
    assert large.request_grant(1).wait_reason is WaitReason.THROTTLED


@pytest.mark.parametrize(("reveal_lag", "is_throttled"), [(1, False), (2, True)])
def test_expired_samples_count_as_lost_only_if_revealed_in_their_last_step(
    reveal_lag, is_throttled
):
    harness = Harness(max_lag=2)
    volunteer = harness.add_volunteer(slot_count=1)
    leases = volunteer.request_grant(8).leases
    harness.publish(reveal_lag)
    for lease in leases:
        volunteer.submit(lease)
    harness.publish(3 - reveal_lag)
    harness.advance_time()
    assert len(volunteer.request_grant(8).leases) == (1 if is_throttled else 8)


@pytest.mark.parametrize("slot_count", [1, 2, 16])
def test_one_sleep_does_not_throttle(slot_count):
    harness = Harness()
    volunteer = harness.add_volunteer(slot_count=slot_count)
    volunteer.request_grant(slot_count)
    harness.advance_time(60)
    volunteer.attach([])
    assert len(volunteer.request_grant(slot_count).leases) == slot_count


def test_outage_that_ages_out_every_lease_leaves_the_fleet_unthrottled():
    harness = Harness(max_lag=1, max_batch_samples=1000)
    fleet = [harness.add_volunteer(slot_count=1) for _ in range(200)]
    for _ in range(6):
        for volunteer in fleet:
            volunteer.take_lease()
        harness.publish(2)
        harness.advance_time()
    assert not any(worker.throttle_level for worker in harness.state.workers.values())
    assert harness.state.scheduling.closed_tasks == []


def test_invites_can_be_limited_and_revoked():
    harness = Harness()
    harness.apply(CreateInvite(hash_text("single"), "single", max_uses=1))
    harness.add_volunteer("first", account="single")
    harness.add_volunteer("enrolled")
    harness.apply(RevokeInvite(hash_text("open")))
    for account, message in [("single", "its 1 machines"), ("open", "revoked"), ("x", "not issue")]:
        with pytest.raises(RefusedError, match=message):
            harness.add_volunteer(account=account)
    assert harness.add_volunteer("enrolled").take_lease().version == 0


def test_invite_without_max_uses_enrolls_a_bounded_number_of_machines():
    harness = Harness()
    harness.exchange.state.root.invites[hash_text("open")].use_count = 199_999
    harness.add_volunteer("last")
    with pytest.raises(RefusedError, match="its 200000 machines"):
        harness.add_volunteer()
    assert harness.add_volunteer("last").take_lease().version == 0
