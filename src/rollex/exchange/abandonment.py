"""Lets a run go on without a cell that is lost for good. See journal/permanent-losses.md."""

from msgspec.structs import replace

from rollex.exchange.cell.bans import ban_worker, distrust_account
from rollex.exchange.hosting import update_host_cell
from rollex.exchange.root.learner import list_ended_tokens
from rollex.exchange.root.state import RemoteCell, RootState
from rollex.exchange.state import State
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.cells import CellReport
from rollex.protocol.commands import AbandonCells
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import ListCellBatches
from rollex.protocol.records import BanCause, describe_lost_ban


def list_cell_batches(state: RootState, query: ListCellBatches) -> list[CommittedBatch]:
    batches = (batch for step_batches in state.batches.values() for batch in step_batches)
    return [batch for batch in batches if set(batch.cell_indexes) & set(query.cell_indexes)]


def abandon_cells(state: State, command: AbandonCells) -> None:
    root = state.root
    for index in sorted(set(command.cell_indexes) - set(root.abandoned_cell_indexes)):
        remote = root.remote_cells.get(index)
        if remote is None and not 0 < index < root.cell_count:
            raise RefusedError(Reason.NOT_FOUND, f"cell 0 knows of no other cell {index}")
        if remote is not None and remote.is_up(state.cell.time_ms):
            raise RefusedError(Reason.CONFLICT, f"cell {index} is up: it reports to cell 0")
    batches = list_cell_batches(root, ListCellBatches(command.cell_indexes))
    if any(batch.batch_id not in command.remaining_counts for batch in batches):
        raise RefusedError(
            Reason.UNAVAILABLE,
            f"the cell holds samples that were sealed after checkpoint {root.get_run()[1].version}."
            " If the learner is running, repeat the command after its next checkpoint, which loses "
            "no training. If it has restarted and waits for the cell, pass --drop-samples",
        )
    remove_cells(state, command)


def remove_cells(state: State, command: AbandonCells) -> None:
    """Like `abandon_cells`, without its checks."""
    root = state.root
    for index in sorted(set(command.cell_indexes) - set(root.abandoned_cell_indexes)):
        root.abandoned_cell_indexes.append(index)
        root.unconfirmed_batch_ids.pop(index, None)
        _release_machines(state, index, root.remote_cells.pop(index, RemoteCell(CellReport(index))))
    if list_cell_batches(root, ListCellBatches(command.cell_indexes)):
        _drop_samples(root, command)
        update_host_cell(state)


def _release_machines(state: State, index: int, remote: RemoteCell) -> None:
    """A machine that has moved from cell 0 gets its record there back. The others enroll again."""
    root, cell = state.root, state.cell
    for name in [name for name, destination in root.moves.items() if destination == index]:
        del root.moves[name]
        root.move_suspensions.pop(name, None)
    accounts = root.cell_indexes_by_account
    root.cell_indexes_by_account = {name: i for name, i in accounts.items() if i != index}
    banned_keys = {*remote.ban_keys, *filter(None, (b.public_key for b in remote.forwarded_bans))}
    active_keys, banned_workers, readmitted_names = set(remote.list_active_ban_keys()), [], []
    own_ban_keys = set(remote.list_active_ban_keys(has_account_bans=False))
    readmitted_keys, names_by_key = remote.find_readmitted_keys(), remote.map_ban_accounts()
    for key in [key for key, owner in root.cell_indexes_by_key.items() if owner == index]:
        del root.cell_indexes_by_key[key]
        if (worker_id := cell.worker_ids_by_key.get(key)) is None:
            root.bans_by_returning_key[key] = key in active_keys
            if key in active_keys and key not in own_ban_keys and key in names_by_key:
                root.banned_accounts_by_returning_key[key] = names_by_key[key]
            continue
        worker = cell.workers[worker_id]
        account = cell.accounts[worker.account]
        account.worker_ids.append(worker_id)
        cell.moved_worker_count -= 1
        if key in active_keys or (account.is_banned and key not in readmitted_keys):
            banned_workers.append(worker)
        elif key in banned_keys:
            readmitted_names.append(account.name)
    # The account of a banned key that has no record here is unknown, so it may be any of these.
    # A root that was migrated from 0.6.0 has no keys until the cell's next report.
    has_all_keys = len(remote.ban_keys) >= remote.report.ban_count
    are_accounts_known = has_all_keys and banned_keys <= cell.worker_ids_by_key.keys()
    for name, owner in () if are_accounts_known else accounts.items():
        if owner == index:
            distrust_account(cell, name)
    # The removal of a ban does not end its account's probation.
    for name in dict.fromkeys(readmitted_names):
        distrust_account(cell, name)
    # Last, because a ban puts all of the account's machines on probation.
    for worker in banned_workers:
        detail = describe_lost_ban(is_of_account=worker.public_key not in own_ban_keys)
        ban_worker(cell, worker, BanCause.OPERATOR, detail, None, None)


def _drop_samples(root: RootState, command: AbandonCells) -> None:
    """Remove the cells' parts of each batch, and fence the learner, which may have read them."""
    indexes = set(command.cell_indexes)
    for step, batches in root.batches.items():
        if all(indexes.isdisjoint(batch.cell_indexes) for batch in batches):
            continue
        is_published = step < root.version
        if is_published:
            root.last_inexact_version = root.version
        # No session has a `rank_count` of 0, so the remaining samples are divided evenly again.
        batches[:] = [
            replace(
                batch,
                cell_indexes=tuple(each for each in batch.cell_indexes if each not in indexes),
                sample_count=command.remaining_counts.get(batch.batch_id, batch.sample_count),
                rank_count=0,
                share_unit=int(is_published),
            )
            for batch in batches
        ]
    root.ended_learner_tokens, root.learner_tokens = list_ended_tokens(root), []
    root.epoch += 1
