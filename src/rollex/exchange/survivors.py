"""Makes a restorable state of cells whose logs may each end before their last commit.

The run resumes only if the cells agree and every blob that it needs exists. Otherwise it ends, and
the next run starts from the newest checkpoint that is complete.
"""

from collections.abc import Container, Sequence

from rollex.exchange.backups import reconcile_cell
from rollex.exchange.cell.runs import end_cell_run
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.updates import get_run_position
from rollex.exchange.root.state import RemoteCell, RootState
from rollex.exchange.runs import end_run
from rollex.exchange.state import State
from rollex.exchange.uploads import unpin_blobs
from rollex.protocol.cells import CellReport, Enrollment
from rollex.protocol.commands import EndRun
from rollex.protocol.errors import RefusedError


def reconcile_survivor(state: State, remote: State, index: int, gateway_urls: list[str]) -> bool:
    """Like `reconcile_cell`. Return False if the root or `remote` lacks what the other has seen."""
    root, cell = state.root, remote.cell
    known = root.remote_cells.get(index) or RemoteCell(CellReport(index))
    if (
        get_run_position(cell).progress > get_run_position(state.cell).progress
        or len(cell.workers) > known.count_workers()
        or cell.forwarded_ban_count > len(known.forwarded_bans)
    ):
        return False
    try:
        reconcile_cell(state, remote, index, gateway_urls)
    except RefusedError:
        return False
    batches = (batch for step_batches in root.batches.values() for batch in step_batches)
    return remote.cell.batches.keys() == {b.batch_id for b in batches if index in b.cell_indexes}


def end_incomplete_run(
    state: State, remote_states: Sequence[State], missing_digests: Container[bytes]
) -> None:
    """End the run in every cell, and keep only the checkpoints that need no missing blob."""
    had_run = state.root.run is not None
    end_run(state, EndRun(state.cell.run_id, None if had_run else state.root.start_point))
    root = state.root
    for kept in [*root.kept_checkpoints]:
        if any(digest in missing_digests for digest, _ in kept.blobs):
            root.kept_checkpoints.remove(kept)
            unpin_blobs(state.cell, kept.blobs)
    points = [kept.point for kept in root.kept_checkpoints]
    if had_run or (root.start_point and root.start_point not in points):
        root.start_point = points[-1] if points else None
    for index, remote in enumerate(remote_states, start=1):
        known = root.remote_cells.setdefault(index, RemoteCell(CellReport(index)))
        remote.cell = end_cell_run(remote.cell, state.cell.run_series, known.ended_batch_ids)
        root.epoch = max(root.epoch, remote.cell.epoch)
        _adopt_members(root, state.cell, remote.cell, index)


def _adopt_members(root: RootState, host_cell: CellState, cell: CellState, index: int) -> None:
    """Make the root's record of a cell match it. A machine that the cell lacks enrolls again."""
    known, keys = root.remote_cells[index], cell.worker_ids_by_key
    pending_bans = known.forwarded_bans[cell.forwarded_ban_count :]
    cell.forwarded_ban_count = 0
    root.remote_cells[index] = RemoteCell(
        CellReport(index, worker_count=len(cell.workers), ban_count=len(cell.bans)),
        known.gateway_urls,
        forwarded_bans=[ban for ban in pending_bans if ban.public_key in keys],
    )
    for worker in cell.workers.values():
        # The root may have lost the move of an account, which then stays in cell 0.
        host_account = host_cell.accounts.get(worker.account)
        if not (host_account and host_account.worker_ids):
            root.cell_indexes_by_key.setdefault(worker.public_key, index)
            root.cell_indexes_by_account.setdefault(worker.account, index)
    for key in [key for key, each in root.cell_indexes_by_key.items() if each == index]:
        if key in keys:
            continue
        if (old_id := host_cell.worker_ids_by_key.get(key)) is None:
            del root.cell_indexes_by_key[key]
            continue
        # The cell has lost the arrival of a machine that has left cell 0.
        moved, remote = host_cell.workers[old_id], root.remote_cells[index]
        worker_id = remote.get_next_worker_id(host_cell.skipped_worker_id_count)
        remote.enrollments.append(Enrollment(worker_id, key, moved.name, moved.account))
