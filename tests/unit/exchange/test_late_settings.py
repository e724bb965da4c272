"""Problem weights that reach a cell in parts, and a `max_lag` that is raised during a run."""

import pytest
from msgspec.structs import replace

from rollex.exchange.cell.scheduling.admission import find_admission_block
from rollex.exchange.root import versions
from rollex.protocol.batches import BatchId, CommittedBatch
from rollex.protocol.commands import CommitBatch, OpenSession, SetProblemWeights
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import GetCellUpdate, GetLeaderboard, GetStatus, ListCurrentCells
from rollex.protocol.samples import SampleState
from tests.support.exchange import Harness, check_invariants
from tests.unit.exchange.test_cells import TwoCells


def test_cell_opens_no_group_and_asks_for_more_until_it_has_every_weight(monkeypatch):
    cells = TwoCells()
    cells.apply(SetProblemWeights(cells.epoch, dict.fromkeys(range(900), 0.0)))
    monkeypatch.setattr(versions, "_MAX_WEIGHTS_PER_UPDATE", 400)
    query = GetCellUpdate(1, cells.epoch, cells.root.revision)
    for is_complete in (False, False, True):
        assert cells.exchange.is_ready(query)
        assert cells.exchange.query(ListCurrentCells(cells.epoch)) == [0]
        cells.reconcile_cell()
        assert (find_admission_block(cells.remote.state.cell) is None) == is_complete
    assert not cells.exchange.is_ready(query)
    assert cells.exchange.query(ListCurrentCells(cells.epoch)) == [0, 1]


def test_raised_max_lag_holds_from_the_step_that_status_names():
    harness = Harness(max_lag=1, max_context_lag=6)
    volunteer = harness.add_volunteer()
    segmented_lease, plain_lease = volunteer.take_lease(token_count=1), volunteer.take_lease()
    harness.publish(3)
    harness.settings = replace(harness.settings, max_lag=6)
    harness.epoch = harness.open_session().epoch
    assert harness.exchange.query(GetStatus()).max_lag_start_step == 3
    volunteer.submit_segments(segmented_lease, {0: 20, 3: 12})
    volunteer.submit(plain_lease)
    harness.verify_all()
    assert [sample.context_token_count for sample in harness.consume()] == [0, 0]
    check_invariants(harness.state)


def test_raised_max_lag_starts_after_a_step_that_has_sealed_context_tokens():
    harness = Harness(max_lag=1, max_context_lag=6)
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease(token_count=1)
    harness.publish(3)
    volunteer.submit_segments(lease, {0: 20, 3: 12})
    harness.verify_all()
    assert [sample.context_token_count for sample in harness.consume()] == [20]
    harness.settings = replace(harness.settings, max_lag=6)
    harness.open_session()
    assert harness.exchange.query(GetStatus()).max_lag_start_step == 4


@pytest.mark.parametrize("max_context_lag", [None, 6])
def test_raised_max_lag_revives_no_expired_sample_and_later_ones_still_expire(max_context_lag):
    harness = Harness(max_lag=1, max_context_lag=max_context_lag)
    volunteer = harness.add_volunteer()
    expired_lease, refused_lease, late_lease = volunteer.request_grant(3).leases
    volunteer.submit(expired_lease)
    harness.publish(3)
    harness.advance_time()
    with pytest.raises(RefusedError, match="stale"):
        volunteer.submit(refused_lease)
    harness.settings = replace(harness.settings, max_lag=4)
    harness.epoch = harness.open_session().epoch
    assert harness.state.samples[expired_lease.sample_id].state is SampleState.EXPIRED
    if max_context_lag is None:
        for lease in (refused_lease, late_lease):
            with pytest.raises(RefusedError, match="stale"):
                volunteer.submit(lease)
    else:
        volunteer.submit(late_lease)
        harness.publish(2)
        harness.advance_time()
        assert harness.state.samples[late_lease.sample_id].state is SampleState.EXPIRED


def test_sample_that_was_refused_for_its_last_token_is_accepted_after_max_lag_is_raised():
    harness = Harness(max_lag=1, max_context_lag=6)
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease()
    harness.publish(3)
    for _ in range(2):
        with pytest.raises(RefusedError, match="stale"):
            volunteer.submit(lease)
    assert harness.state.totals.lost_lease_counts == {"aged_out": 1}
    harness.settings = replace(harness.settings, max_lag=4)
    harness.epoch = harness.open_session().epoch
    volunteer.submit(lease)
    harness.verify_all()
    assert [sample.sample_id for sample in harness.consume()] == [lease.sample_id]
    check_invariants(harness.state)


def test_root_alone_knows_from_which_step_a_lowered_max_lag_holds():
    cells = TwoCells()
    cells.publish(2)
    batch = CommittedBatch(BatchId(cells.epoch, 2, 0, 0), (1,), 1)
    cells.apply(CommitBatch(batch))
    settings = replace(cells.settings, max_lag=1)
    for _ in range(2):
        cells.apply(OpenSession(next(cells.identifiers), settings, cell_count=2))
        assert cells.exchange.query(GetStatus()).max_lag_start_step == 3


def test_context_tokens_earn_no_credit():
    harness = Harness(max_lag=1, max_context_lag=6)
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease(token_count=1)
    harness.publish(3)
    volunteer.submit_segments(lease, {0: 20, 3: 12})
    harness.verify_all()
    harness.consume()
    [account] = harness.exchange.query(GetLeaderboard())
    assert account.consumed_token_count == harness.state.totals.consumed_token_count == 12
