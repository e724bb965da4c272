"""What `run new` waits for before it deletes the evidence."""

import pytest

from rollex.admin import suspicions
from rollex.exchange.cell.audits import start_audit
from rollex.exchange.cell.state import AuditKind
from rollex.protocol.commands import Outcome, ReportVerdicts, Verdict
from rollex.protocol.errors import RollexError, UnavailableError
from tests.unit.exchange.test_lost_cell_data import CellsWithRemoteWorker, create_clients
from tests.unit.exchange.test_pending_audits import withhold_sample


@pytest.fixture
def cells(monkeypatch):
    monkeypatch.setattr(suspicions, "CONFIRMATION_TIMEOUT_S", 0.3)
    monkeypatch.setattr(suspicions, "_POLL_INTERVAL_S", 0.01)
    return CellsWithRemoteWorker()


def report_remote_outcome(cells, sample_id, outcome):
    [sample] = cells.remote_harness.state.samples.find_all([sample_id])
    verdict = Verdict(sample_id, False, outcome, evidence=sample)
    cells.remote_harness.apply(ReportVerdicts(1, [verdict]))


def create_failing_clients(cells, answer_count):
    """Cell 1 answers only its first `answer_count` queries."""
    clients, answers = create_clients(cells), iter(range(answer_count))
    run_query = clients.cells[1].ledger.query

    async def run_limited_query(query, **options):
        if next(answers, None) is None:
            raise UnavailableError("no reply")
        return await run_query(query, **options)

    clients.cells[1].ledger.query = run_limited_query
    return clients


@pytest.mark.parametrize("is_down_at_start", [False, True])
async def test_known_mismatch_is_awaited_in_a_cell_that_does_not_answer(cells, is_down_at_start):
    [lease] = cells.volunteer.submit_samples(1)
    report_remote_outcome(cells, lease.sample_id, Outcome.SUSPECTED)
    if is_down_at_start:
        cells.reconcile_cell()
    clients = create_failing_clients(cells, 0 if is_down_at_start else 2)
    with pytest.raises(RollexError, match="mismatches in cell 1"):
        await suspicions.wait_for_confirmations(clients)
    report_remote_outcome(cells, lease.sample_id, Outcome.PASS)
    cells.reconcile_cell()
    await suspicions.wait_for_confirmations(clients)


async def test_audits_are_awaited_unless_their_cell_is_cut_off(cells):
    [lease] = cells.volunteer.submit_samples(1)
    state = cells.remote_harness.state
    start_audit(state, state.samples[lease.sample_id], AuditKind.FLOOR)
    with pytest.raises(RollexError, match="1 audits in cell 1"):
        await suspicions.wait_for_confirmations(create_clients(cells))
    cells.advance_time(5)
    await suspicions.wait_for_confirmations(create_clients(cells))


async def test_only_audits_from_before_the_command_are_awaited(cells, monkeypatch):
    async def finish_audit_and_draw_another(_delay_s):
        assert [*cells.state.audits] == initial_ids
        cells.report_verdicts(cells.take_checks().audits, True)
        cells.consume()
        withhold_sample(cells)

    cells.advance_time(5)
    withhold_sample(cells)
    initial_ids = [*cells.state.audits]
    monkeypatch.setattr(suspicions, "CONFIRMATION_TIMEOUT_S", 600)
    monkeypatch.setattr(suspicions.asyncio, "sleep", finish_audit_and_draw_another)
    await suspicions.wait_for_confirmations(create_clients(cells))
    assert cells.state.audits and cells.state.audits.keys().isdisjoint(initial_ids)
