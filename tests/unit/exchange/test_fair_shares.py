"""An honest fleet, a verifier and a learner in a closed loop, with one misbehavior at a time."""

import contextlib
import random

import pytest

from rollex.exchange.cell.scheduling.shares import can_borrow, restrict_borrower
from rollex.exchange.cell.scheduling.task_limit import compute_task_limit
from rollex.protocol.commands import AddBan, Outcome, RemoveBan, ReportVerdicts, Verdict
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import WaitReason
from rollex.protocol.queries import GetStatus, ListBanChanges
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import HOST, Harness, check_invariants

TICK_S = 0.1
BATCH_SAMPLES = 256
SLOT_COUNT = 8
VERIFICATION = VerificationSettings(min_audit_rate=0, max_audit_rate=0)


class Fleet:
    """Honest workers whose samples take 0.5 s on average. They fail `is_broken` problems."""

    def __init__(self, worker_count=19, is_broken=lambda problem_index: False):
        self.harness = Harness(
            group_size=8, min_batch_samples=BATCH_SAMPLES, verification=VERIFICATION
        )
        self.workers = [
            self.harness.add_volunteer(slot_count=SLOT_COUNT) for _ in range(worker_count)
        ]
        self._is_broken = is_broken
        self._running = {worker: {} for worker in self.workers}
        self._random = random.Random(0)

    def run(self, duration_s, misbehave=lambda: None):
        """Return the number of honest samples that the learner consumes in `duration_s`."""
        initial_count = self._count_consumed()
        for _ in range(round(duration_s / TICK_S)):
            self.harness.advance_time(TICK_S)
            with contextlib.suppress(RefusedError):
                misbehave()
            for worker in self._random.sample(self.workers, len(self.workers)):
                self._advance_worker(worker)
            self.harness.verify_all()
            if self.harness.state.batches.complete_sample_count >= BATCH_SAMPLES:
                self.harness.consume(max_count=BATCH_SAMPLES)
                self.harness.publish()
        check_invariants(self.harness.state)
        return self._count_consumed() - initial_count

    def list_records(self):
        return [self.harness.state.workers[worker.worker_id] for worker in self.workers]

    def _count_consumed(self):
        return sum(record.consumed_count for record in self.list_records())

    def _advance_worker(self, worker):
        running, time_ms = self._running[worker], self.harness.time_ms
        for sample_id, (lease, due_ms) in list(running.items()):
            if self._is_broken(lease.problem_index):
                del running[sample_id]
                worker.release(lease, is_failure=True)
            elif due_ms <= time_ms:
                del running[sample_id]
                with contextlib.suppress(RefusedError):
                    worker.submit(lease)
        for lease in worker.request_grant(SLOT_COUNT - len(running)).leases:
            running[lease.sample_id] = lease, time_ms + 440 * self._random.lognormvariate(0, 0.5)


def hoard_after_delivering(harness):
    harness.add_volunteer("hoarder").submit_samples(30)
    harness.verify_all()
    harness.state.workers[harness.state.next_worker_id - 1].acknowledged_count = 700
    hoarder = harness.add_volunteer("hoarder", slot_count=1024)
    return lambda: hoarder.request_grant(1024)


def hoard_with_new_keys(harness):
    sessions = [harness.add_volunteer(name, slot_count=1024) for name in "ab" * 4]
    return lambda: [session.request_grant(1024) for session in sessions]


def hoard_with_endless_keys(harness):
    return lambda: harness.add_volunteer(slot_count=1024, source=b"address").request_grant(1024)


def deliver_ever_more_slowly(harness):
    """Earn most of the share, and then keep it by delivering everything, each time later."""
    harness.add_volunteer("slow").submit_samples(30)
    harness.verify_all()
    harness.state.workers[harness.state.next_worker_id - 1].acknowledged_count = 700
    volunteer, held, started_at_ms = (
        harness.add_volunteer("slow", slot_count=1024),
        [],
        harness.time_ms,
    )

    def deliver_due_leases():
        while held and held[0][0] <= harness.time_ms:
            with contextlib.suppress(RefusedError):
                volunteer.submit(held.pop(0)[1])
        due_ms = harness.time_ms + (harness.time_ms - started_at_ms) / 3
        for _ in range(8):
            held.extend((due_ms, lease) for lease in volunteer.request_grant(1024).leases)

    return deliver_due_leases


def fail_with_endless_keys(harness):
    def fail_leases():
        volunteer = harness.add_volunteer(slot_count=1024, source=b"address")
        for _ in range(2):
            for lease in volunteer.request_grant(1024).leases:
                volunteer.release(lease, is_failure=True)

    return fail_leases


@pytest.fixture(scope="module")
def undisturbed_count():
    fleet = Fleet()
    fleet.run(10)
    return fleet.run(30)


@pytest.mark.parametrize(
    "start_misbehavior",
    [hoard_after_delivering, hoard_with_new_keys, hoard_with_endless_keys, fail_with_endless_keys],
)
def test_honest_goodput_survives(start_misbehavior, undisturbed_count):
    fleet = Fleet()
    fleet.run(10)
    consumed_count = fleet.run(30, start_misbehavior(fleet.harness))
    assert consumed_count >= 0.9 * undisturbed_count
    assert fleet.harness.state.totals.closed_task_count == 0
    assert not any(record.throttle_level for record in fleet.list_records())


def test_account_with_most_of_the_share_cannot_slow_the_run(undisturbed_count):
    fleet = Fleet()
    fleet.run(10)
    misbehave = deliver_ever_more_slowly(fleet.harness)
    fleet.run(15, misbehave)
    assert fleet.run(30, misbehave) >= 0.9 * undisturbed_count


@pytest.mark.parametrize("worker_count", [2, 19])
def test_broken_problems_throttle_nobody(worker_count):
    expected_count = Fleet(worker_count).run(40)
    fleet = Fleet(worker_count, is_broken=lambda problem_index: problem_index % 10 == 0)
    consumed_count = fleet.run(40)
    assert consumed_count >= 0.9 * expected_count
    assert not any(record.throttled_until_ms for record in fleet.list_records())


def test_fleet_of_newcomers_uses_the_whole_admission_limit():
    harness = Harness(group_size=8, verification=VERIFICATION)
    harness.take_checks()
    grants = [harness.add_volunteer().request_grant(64) for _ in range(20)]
    assert sum(len(grant.leases) for grant in grants) >= compute_task_limit(harness.state)


@pytest.mark.parametrize(
    ("account_count", "lease_count", "is_restricted"),
    [(1, 1, False), (1, 256, False), (8, 1, False), (2, 16, True), (32, 1, True)],
)
def test_reclaimed_leases_restrict_other_newcomers_only_beyond_one_account_s_debt(
    account_count, lease_count, is_restricted
):
    harness = Harness(group_size=8, verification=VERIFICATION)
    state = harness.state
    honest, *holders = (
        state.workers[harness.add_volunteer().worker_id] for _ in range(1 + account_count)
    )
    for holder in holders * lease_count:
        restrict_borrower(state, holder)
    assert not any(can_borrow(state, holder) for holder in holders)
    assert can_borrow(state, honest) != is_restricted


def test_one_new_key_at_a_time_can_hoard_only_once_in_64_periods():
    harness = Harness(group_size=8, verification=VERIFICATION)
    state, hoard_periods = harness.state, []
    for period in range(256):
        state.scheduling.share_period = period
        hoarder = state.workers[harness.add_volunteer().worker_id]
        if can_borrow(state, hoarder):
            hoard_periods.append(period)
            for _ in range(64):
                restrict_borrower(state, hoarder)
    assert hoard_periods == [0, 1, 64, 128, 192]


@pytest.mark.parametrize("worker_count", [19, 200])
def test_honest_fleet_loses_almost_no_lease(worker_count):
    fleet = Fleet(worker_count)
    consumed_count = fleet.run(10)
    assert fleet.harness.state.totals.lost_lease_counts.get("reclaimed", 0) < consumed_count / 200


def test_timeouts_of_one_account_are_no_outage():
    harness = Harness(max_batch_samples=100_000)
    harness.add_volunteer("hoarder").submit_samples(300)
    for _ in range(19):
        harness.add_volunteer().submit_samples(300)
    hoarder = harness.add_volunteer("hoarder", slot_count=1024)
    hoarder.request_grant(1024)
    harness.publish(5)
    harness.advance_time()
    assert hoarder.request_grant(1).wait_reason is WaitReason.THROTTLED


def test_failure_counts_against_the_worker_once_another_delivers_the_task():
    harness = Harness()
    withholder, honest = harness.add_volunteer(slot_count=1), harness.add_volunteer()
    for lease in withholder.request_grant(4).leases:
        withholder.release(lease, is_failure=True)
    assert harness.state.workers[withholder.worker_id].loss_rate == 0
    honest.submit_samples(4)
    assert withholder.request_grant(1).wait_reason is WaitReason.THROTTLED


def test_address_whose_keys_deliver_nothing_enrolls_slowly_and_delays_no_other():
    harness = Harness()
    with pytest.raises(RefusedError, match=Reason.RATE_LIMITED):
        for _ in range(20):
            volunteer = harness.add_volunteer(source=b"failing")
            volunteer.release(volunteer.take_lease(), is_failure=True)
    for _ in range(500):
        harness.add_volunteer(source=b"laboratory")
    harness.advance_time(20)
    assert harness.add_volunteer(source=b"failing").take_lease()


def test_status_has_the_most_frequent_errors():
    harness = Harness()
    details = ["out of memory", *(f"the prompt has {count} tokens" for count in (90, 120, 4000))]
    for detail in [*details, *("x" * length for length in range(1, 100))]:
        volunteer = harness.add_volunteer()
        volunteer.release(volunteer.take_lease(), is_failure=True, detail=detail)
    errors = harness.exchange.query(GetStatus()).worker_errors
    assert (errors[0].detail, errors[0].count) == ("the prompt has 90 tokens", 3)
    assert len(errors) <= 16
    harness.publish(32)
    assert harness.exchange.query(GetStatus()).worker_errors == []


def test_forgery_of_a_newcomer_is_never_scored():
    harness = Harness(verification=VERIFICATION)
    harness.add_volunteer().submit_samples(3)
    checks = harness.take_checks()
    harness.report_verdicts(checks.audits[:1], True, Outcome.FAIL)
    assert checks.rescores == harness.take_checks().rescores == []


@pytest.mark.parametrize("outcome", [Outcome.PASS, Outcome.ERROR])
def test_sample_that_was_slow_to_score_is_reexecuted(outcome):
    harness = Harness(verification=VerificationSettings(0, 1e-9, 0, probation_count=0))
    [lease] = harness.add_volunteer().submit_samples(1)
    harness.take_checks()
    harness.apply(
        ReportVerdicts(HOST, 1, [Verdict(lease.sample_id, False, outcome, needs_audit=True)])
    )
    assert [sample.sample_id for sample in harness.take_checks().audits] == [lease.sample_id]


def test_ban_changes_are_listed_once():
    harness = Harness()
    first, second = harness.add_volunteer().worker_id, harness.add_volunteer().worker_id
    for worker_id in (first, second):
        harness.apply(AddBan(worker_id, ""))
    changes = harness.exchange.query(ListBanChanges())
    assert changes.is_banned == {first: True, second: True}
    query = ListBanChanges(changes.ban_count, changes.unban_count)
    assert not harness.exchange.is_ready(query)
    harness.apply(RemoveBan(first))
    assert harness.exchange.is_ready(query)
    assert harness.exchange.query(query).is_banned == {first: False}
