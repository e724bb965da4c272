"""What `run new` waits for before it deletes the evidence."""

import pytest

from rollex.admin import bans, suspicions
from rollex.cli.bans import _print_undecided_checks
from rollex.exchange.cell.verification.audits import start_audit
from rollex.exchange.cell.verification.state import AuditKind
from rollex.protocol.commands import AddBan, DrainChecks, EndRun, Outcome
from rollex.protocol.errors import RefusedError, UnavailableError
from tests.support.exchange import Harness
from tests.unit.exchange.test_lost_cell_data import CellsWithRemoteWorker, create_clients


class WaitingCells(CellsWithRemoteWorker):
    """Each poll takes one second. Cell 1 answers only while `is_remote_up`."""

    elapsed_s, is_remote_up = 0, True

    async def measure_wait(self, run_second=lambda: None):
        async def sleep(_delay_s):
            self.elapsed_s += 1
            self.advance_time(1)
            run_second()

        async def submit_to_root(command, timeout_s):
            return self.apply(command)

        async def submit_to_remote(command, timeout_s):
            if not self.is_remote_up:
                raise UnavailableError("no reply")
            return self.remote_harness.apply(command)

        clients = create_clients(self)
        clients.ledger.submit, clients.cells[1].ledger.submit = submit_to_root, submit_to_remote
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(suspicions, "monotonic", lambda: self.elapsed_s)
            monkeypatch.setattr(suspicions.asyncio, "sleep", sleep)
            await suspicions.wait_for_confirmations(clients)
        return self.elapsed_s

    def report_remote_outcome(self, sample_id, outcome):
        [sample] = self.remote_harness.state.samples.find_all([sample_id])
        self.remote_harness.report_verdicts([sample], False, outcome)


@pytest.fixture
def cells():
    return WaitingCells()


@pytest.mark.parametrize("is_down_at_start", [False, True])
async def test_mismatch_of_a_down_cell_is_awaited_and_then_ends_undecided(
    cells, caplog, is_down_at_start
):
    [lease] = cells.volunteer.submit_samples(1)
    cells.remote_harness.take_checks(peers=["other"])
    cells.report_remote_outcome(lease.sample_id, Outcome.FAIL)
    if is_down_at_start:
        cells.reconcile_cell()
    cells.is_remote_up = not is_down_at_start
    assert await cells.measure_wait(lambda: setattr(cells, "is_remote_up", False)) == 60
    assert f"[{cells.volunteer.worker_id}]). They end undecided" in caplog.text
    worker = cells.remote_harness.state.workers[cells.volunteer.worker_id]
    assert not worker.probation_remaining
    cells.apply(EndRun(bytes(16), None))
    cells.reconcile_cell()
    assert worker.probation_remaining


async def test_down_cell_without_a_known_mismatch_is_not_awaited(cells):
    cells.is_remote_up = False
    cells.advance_time(5)
    assert await cells.measure_wait() == 0


async def test_cell_that_reports_to_the_root_is_awaited_if_it_misses_the_first_poll(cells):
    def run_second():
        cells.reconcile_cell()
        cells.is_remote_up = cells.elapsed_s >= 10
        if cells.elapsed_s == 20:
            cells.report_remote_outcome(lease.sample_id, Outcome.FAIL)

    [lease] = cells.volunteer.submit_samples(1)
    cells.is_remote_up = False
    assert await cells.measure_wait(run_second) == 20


@pytest.mark.parametrize(
    ("is_assigned", "is_cut_off", "expected_s"),
    [(False, False, 60), (True, True, 60), (True, False, 600)],
)
async def test_wait_without_progress_ends_without_an_error(
    cells, is_assigned, is_cut_off, expected_s
):
    [lease] = cells.volunteer.submit_samples(1)
    state = cells.remote_harness.state
    start_audit(state, state.samples[lease.sample_id], AuditKind.FLOOR)
    if is_assigned:
        assert cells.remote_harness.take_checks().audits
    if is_cut_off:
        cells.advance_time(5)
    assert await cells.measure_wait(lambda: is_cut_off or cells.reconcile_cell()) == expected_s


async def test_slow_audits_are_awaited_while_they_finish(cells):
    def run_second():
        cells.take_checks()
        if cells.elapsed_s % 400 == 0:
            cells.report_verdicts([audits.pop()], True, Outcome.FAIL)

    cells.advance_time(5)
    for account in "ab":
        cells.import_account(account, 1)
        [lease] = cells.add_volunteer(account=account).submit_samples(1)
        cells.rescore_all()
        start_audit(cells.state, cells.state.samples[lease.sample_id], AuditKind.FLOOR)
    audits = cells.take_checks().audits
    assert await cells.measure_wait(run_second) == 800
    assert len(cells.state.bans) == 2


async def test_no_sample_is_acknowledged_between_the_wait_and_the_end_of_the_run(cells):
    lease = cells.volunteer.take_lease()
    cells.volunteer.commit(lease)
    await cells.measure_wait()
    with pytest.raises(RefusedError, match="ending the run"):
        cells.volunteer.reveal(lease)


def test_interrupted_drain_ends_by_itself_and_counts_no_lease_against_a_worker():
    harness = Harness()
    volunteer = harness.add_volunteer()
    volunteer.take_lease()
    harness.apply(DrainChecks(1000))
    harness.publish(harness.settings.context_lag_limit + 1)
    harness.advance_time(0)
    assert harness.state.totals.lost_lease_counts
    assert harness.state.workers[volunteer.worker_id].loss_rate == 0
    harness.advance_time(1)
    assert volunteer.submit_samples(1)


async def test_ban_report_names_the_workers_whose_audits_ended_undecided(cells, capsys):
    remote, clients, worker_id = (
        cells.remote_harness,
        create_clients(cells),
        cells.volunteer.worker_id,
    )
    [lease] = cells.volunteer.submit_samples(1)
    start_audit(remote.state, remote.state.samples[lease.sample_id], AuditKind.FLOOR)
    assert await bans.list_undecided_checks(clients) == []
    remote.report_verdicts(remote.take_checks().audits, True, Outcome.DOUBTFUL)

    _print_undecided_checks(await bans.list_undecided_checks(clients), is_json=False)
    row = capsys.readouterr().out.splitlines()[1].replace(",", "").split()
    assert row[:5] == [str(worker_id), "1", "0", str(lease.sample_id), "no_agreement"]
    with pytest.raises(RefusedError, match="never banned, but 1 of its checks ended undecided"):
        await bans.fetch_ban_report(clients, worker_id, 10)
    remote.apply(AddBan(worker_id, "test"))
    assert (await bans.fetch_ban_report(clients, worker_id, 10))[1].undecided_check_count == 1
