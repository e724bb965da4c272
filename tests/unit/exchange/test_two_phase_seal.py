"""Prepare and commit, between the root and a cell that is in another log."""

import copy

import pytest

from rollex.exchange.machine import Exchange
from rollex.exchange.root.state import RootState
from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetCellUpdate
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants

CELL_INDEX = 1


class TwoLogs:
    """The cell has a prepared batch with a sample of each of two workers of one account."""

    def __init__(self, max_lag=2):
        verification = VerificationSettings(0, 0, probation_count=1)
        self.host = Harness(verification=verification, max_lag=max_lag)
        self.cell = copy.copy(self.host)
        self.cell.exchange = Exchange.decode_snapshot(self.host.exchange.encode_snapshot())
        self.cell.import_account("farm", 2)
        self.workers = [self.cell.add_volunteer(account="farm") for _ in range(2)]
        self.cell.exchange.state.root, self.cell.state.cell_index = RootState(), CELL_INDEX
        self.leases = [worker.submit_samples(1)[0] for worker in self.workers]
        self.cell.verify_all()
        self.request = self.cell.create_seal_request(self.cell.claim_samples()[0])
        self.contents = self.cell.apply(commands.PrepareBatch(self.request))

    def commit_batch(self):
        return self.host.apply(
            commands.CommitBatch(CommittedBatch(self.request.batch_id, (CELL_INDEX,), 2))
        )

    def get_view(self):
        return copy.deepcopy(self.host.exchange.query(GetCellUpdate(CELL_INDEX)))

    def follow_root(self, view=None):
        """Return the names of the two samples' states."""
        self.cell.apply(commands.FollowRoot(view or self.get_view()))
        self.cell.advance_time()
        check_invariants(self.cell.state)
        return [self.cell.get_sample_state(lease).name for lease in self.leases]


def test_undecided_batch_stays_prepared_and_its_samples_are_in_no_other():
    logs = TwoLogs()
    logs.cell.advance_time(3600)
    assert logs.follow_root() == ["CLAIMED"] * 2
    assert logs.cell.apply(commands.PrepareBatch(logs.request)) == logs.contents
    other = logs.cell.create_seal_request(logs.request.sample_ids)
    assert logs.cell.apply(commands.PrepareBatch(other)).sample_ids == []


def test_cell_that_missed_many_versions_consumes_its_committed_batch_in_the_right_step():
    logs = TwoLogs()
    early_view = logs.get_view()
    assert logs.commit_batch() == logs.commit_batch() == 0
    logs.cell.apply(commands.AddBan(logs.workers[0].worker_id, ""))
    logs.host.publish(20)
    logs.host.open_session()
    assert logs.follow_root() == logs.follow_root(early_view) == ["CONSUMED"] * 2
    state = logs.cell.state
    assert (state.version, state.scheduling.step_duration_ms, state.samples[1].step) == (
        20,
        30_000,
        0,
    )
    assert (state.bans[0].consumed_count, state.bans[0].excluded_count) == (1, 0)
    logs.host.apply(commands.ReportCell(logs.cell.apply(commands.FollowRoot(logs.get_view())), []))
    assert logs.host.root.unconfirmed_batch_ids == {}


@pytest.mark.parametrize("end_batch", [Harness.publish, Harness.open_session])
@pytest.mark.parametrize("is_banned", [False, True])
def test_batch_is_aborted_when_its_step_or_epoch_ends_and_a_ban_then_applies(end_batch, is_banned):
    logs = TwoLogs()
    if is_banned:
        logs.cell.apply(commands.AddBan(logs.workers[0].worker_id, ""))
        logs.cell.apply(commands.RemoveBan(logs.workers[0].worker_id))
    end_batch(logs.host)
    with pytest.raises(RefusedError):
        logs.commit_batch()
    assert logs.follow_root() == (["EXCLUDED", "ACKNOWLEDGED"] if is_banned else ["VERIFIED"] * 2)
    with pytest.raises(RefusedError):
        logs.cell.apply(commands.PrepareBatch(logs.request))


def test_cell_prepares_no_batch_for_a_step_that_it_has_not_reached():
    logs = TwoLogs()
    logs.request.batch_id = logs.request.batch_id._replace(step=1)
    with pytest.raises(RefusedError, match=Reason.UNAVAILABLE):
        logs.cell.apply(commands.PrepareBatch(logs.request))


@pytest.mark.parametrize("is_leased_before_seal", [True, False])
@pytest.mark.parametrize("has_own_seal", [True, False])
def test_lease_is_lost_by_its_worker_only_if_some_cell_sealed_after_it(
    has_own_seal, is_leased_before_seal
):
    logs = TwoLogs(max_lag=0)
    holder = logs.workers[0]

    def advance_time():
        logs.host.advance_time(1)
        logs.cell.advance_time(1)

    if has_own_seal:
        logs.commit_batch()
        logs.follow_root()
    advance_time()
    lease = holder.take_lease() if is_leased_before_seal else None
    advance_time()
    logs.host.consume()
    advance_time()
    lease = lease or holder.take_lease()
    logs.host.publish()
    logs.follow_root()
    assert logs.cell.get_sample_state(lease).name == "ABANDONED"
    assert bool(logs.cell.state.workers[holder.worker_id].loss_rate) == is_leased_before_seal
