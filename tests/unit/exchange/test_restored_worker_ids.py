"""A worker ID that a restore has lost never names another machine."""

from rollex.admin import listing
from rollex.exchange.backups import begin_restored_run
from rollex.protocol.commands import EndRun, ResumeInvites
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_lost_cell_data import copy_exchange, create_clients


async def test_restores_of_one_backup_give_out_no_lost_worker_id(monkeypatch):
    monkeypatch.setattr(listing, "MAX_SAMPLES_PER_COMMAND", 1)
    cells, names_by_id = TwoCells(), {}
    assert [*map(cells.enroll_key, "ab")] == [0, 1]
    cells.reconcile_cell()
    backups = copy_exchange(cells.exchange), copy_exchange(cells.remote)
    for names, run_id in (("cd", None), ("ef", b"first restore"), ("gh", b"second restore")):
        if run_id is not None:
            cells.exchange, cells.remote = map(copy_exchange, backups)
            begin_restored_run(cells.exchange.state, run_id, 1000, [cells.remote.state])
            cells.apply(ResumeInvites(list(cells.root.invites)))
            cells.reconcile_cell()
        assert [*map(cells.enroll_key, names)] == [0, 1]
        cells.reconcile_cell()
        workers = await listing.list_workers(create_clients(cells), None)
        assert sorted(worker.name for worker in workers) == [*"ab", *names]
        for worker in workers:
            assert names_by_id.setdefault(worker.worker_id, worker.name) == worker.name
    next_worker_id = cells.state.next_worker_id
    cells.apply(EndRun(run_id, None))
    assert cells.state.next_worker_id == next_worker_id
