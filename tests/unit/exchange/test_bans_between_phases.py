"""A ban between a prepare and its commit ends the batches that it touches, and no other."""

import pytest

from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.cells import CellReport, ForwardedBan
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import HasPreparedSamples
from rollex.protocol.records import BanCause
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants
from tests.unit.exchange.test_two_phase_seal import CELL_INDEX, TwoLogs


class PreparedBatch:
    """A batch in cell 0 or in another, with a sample of each of two workers of one account."""

    def __init__(self, cell_index):
        self.cell_index = cell_index
        if cell_index:
            logs = self.logs = TwoLogs()
            self.host, self.cell, self.workers = logs.host, logs.cell, logs.workers
            self.request, self.part = logs.request, logs.contents
            return
        self.host = self.cell = Harness(verification=VerificationSettings(0, 0, probation_count=1))
        self.cell.import_account("farm", 2)
        self.workers = [self.cell.add_volunteer(account="farm") for _ in range(2)]
        for worker in self.workers:
            worker.submit_samples(1)
        self.cell.verify_all()
        self.request = self.cell.create_seal_request(self.cell.claim_samples()[0])
        self.part = self.cell.apply(commands.PrepareBatch(self.request))

    def add_worker(self, account):
        """Enroll one as the root's updates do outside cell 0, with no sample."""
        state = self.cell.state
        cell_index, state.cell_index = state.cell_index, 0
        self.cell.import_account(account, 3)
        worker = self.cell.add_volunteer(account=account)
        state.cell_index = cell_index
        return worker

    def reconcile_cell(self):
        for _ in range(2 if self.cell_index else 0):
            report = self.cell.apply(commands.FollowRoot(self.logs.get_view()))
            self.host.apply(commands.ReportCell(report, []))

    def commit(self):
        batch = CommittedBatch(self.request.batch_id, (self.cell_index,), 2)
        prefixes = {self.cell_index: self.part.key_prefixes}
        return self.host.apply(commands.CommitBatch(batch, {}, prefixes))


@pytest.fixture(params=[0, CELL_INDEX])
def batch(request):
    return PreparedBatch(request.param)


def test_ban_of_another_account_refuses_no_commit(batch):
    batch.cell.apply(commands.AddBan(batch.add_worker("other").worker_id, "test"))
    batch.reconcile_cell()
    assert batch.commit() == 0


@pytest.mark.parametrize("audit_limit", [None, 0])
def test_ban_of_another_machine_of_the_account_refuses_the_commit(batch, audit_limit):
    batch.cell.apply(commands.AddBan(batch.add_worker("farm").worker_id, "test", audit_limit))
    batch.reconcile_cell()
    with pytest.raises(RefusedError, match="was banned"):
        batch.commit()


def test_batch_with_a_banned_workers_sample_ends_without_its_rank(batch):
    worker_id = batch.workers[0].worker_id
    batch.cell.apply(commands.AddBan(worker_id, "test"))
    batch.reconcile_cell()
    assert not batch.cell.exchange.query(HasPreparedSamples(worker_id))
    assert batch.cell.state.bans[0].excluded_count == 1
    check_invariants(batch.cell.state)
    with pytest.raises(RefusedError, match="was banned"):
        batch.commit()


@pytest.mark.parametrize("is_in_batch", [False, True])
def test_forwarded_ban_refuses_only_a_part_with_its_key(is_in_batch):
    batch = PreparedBatch(CELL_INDEX)
    worker = batch.workers[1] if is_in_batch else batch.add_worker("other")
    key = batch.cell.state.workers[worker.worker_id].public_key
    batch.host.apply(commands.ReportCell(CellReport(1, series=batch.host.state.run_series), []))
    batch.host.root.remote_cells[1].forwarded_bans.append(ForwardedBan(key, BanCause.OPERATOR, ""))
    if is_in_batch:
        with pytest.raises(RefusedError, match="had not heard of a ban"):
            batch.commit()
    else:
        assert batch.commit() == 0


@pytest.mark.parametrize("is_from_format_6", [False, True])
def test_part_has_the_key_prefix_of_each_sample(is_from_format_6):
    batch = PreparedBatch(CELL_INDEX)
    cell, workers = batch.cell, batch.cell.state.workers
    for worker in batch.workers:
        worker.submit_samples(2)
    cell.verify_all()
    sample_ids, records = cell.claim_samples()
    if is_from_format_6:
        cell.state.get_group(records[1].task_id).whole_claim.key_prefixes = b""
    cell.state.get_group(records[0].task_id).whole_claim = None
    command = commands.PrepareBatch(cell.create_seal_request(sample_ids))
    part = cell.apply(command)
    keys = [workers[cell.state.samples[key].worker_id].public_key for key in part.sample_ids]
    assert len(keys) == 4 and part.key_prefixes == b"".join(key[:4] for key in keys)
    assert cell.apply(command) == part
