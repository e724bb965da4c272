"""Makes a restorable state of cells whose logs may each end before their last commit.

The run resumes only if the cells agree and every blob that it needs exists. Otherwise it ends, and
the next run starts from the newest checkpoint that is complete.
"""

from collections.abc import Container, Sequence

from rollex.exchange.backups import reconcile_cell
from rollex.exchange.cell.bans import distrust_account
from rollex.exchange.cell.runs import end_cell_run
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.updates import get_reported_key, get_run_position
from rollex.exchange.moves import transfer_account
from rollex.exchange.root.cells import list_cells_ahead
from rollex.exchange.root.state import RemoteCell, RootState
from rollex.exchange.runs import end_run
from rollex.exchange.state import State
from rollex.exchange.uploads import unpin_blobs
from rollex.protocol.cells import MIN_SKIPPED_WORKER_IDS, CellReport, ForwardedBan
from rollex.protocol.commands import EndRun
from rollex.protocol.errors import RefusedError
from rollex.protocol.manifests import Manifest
from rollex.protocol.queries import LOST_RECORDS_RUN_ID
from rollex.protocol.records import (
    OVERTAKEN_ENROLLMENT_DETAIL,
    BanCause,
    Checkpoint,
    describe_lost_ban,
    is_account_ban,
)


def reconcile_survivor(state: State, remote: State, index: int, gateway_urls: list[str]) -> bool:
    """Like `reconcile_cell`. Return False if the root or `remote` lacks what the other has seen."""
    root, cell = state.root, remote.cell
    if index in root.abandoned_cell_indexes:
        return True
    known = root.remote_cells.get(index) or RemoteCell(CellReport(index))
    if (
        get_run_position(cell).progress > get_run_position(state.cell).progress
        or len(cell.workers) > known.count_workers()
        or cell.forwarded_ban_count > len(known.forwarded_bans)
        or cell.forwarded_ban_count < known.report.forwarded_ban_count
    ):
        return False
    try:
        reconcile_cell(state, remote, index, gateway_urls)
    except RefusedError:
        return False
    if index in list_cells_ahead(root):
        return False
    batches = (batch for step_batches in root.batches.values() for batch in step_batches)
    return remote.cell.batches.committed_batches.keys() == {
        b.batch_id for b in batches if index in b.cell_indexes
    }


def end_incomplete_run(
    state: State, remote_states: Sequence[State], missing_digests: Container[bytes]
) -> list[Checkpoint]:
    """End the run in every cell. Return the checkpoints that are dropped for a missing blob."""
    dropped = _end_root_run(state, missing_digests)
    # A machine that enrolls again must not take an ID that its cell has lost.
    state.cell.skipped_worker_id_count = max(
        state.cell.skipped_worker_id_count, MIN_SKIPPED_WORKER_IDS
    )
    for index, remote in enumerate(remote_states, start=1):
        if index in state.root.abandoned_cell_indexes:
            continue
        known = state.root.remote_cells.setdefault(index, RemoteCell(CellReport(index)))
        remote.cell = end_cell_run(remote.cell, state.cell.run_series, known.ended_batch_ids)
        state.root.epoch = max(state.root.epoch, remote.cell.epoch)
        # A forwarded ban that the cell has lost is also among the keys, and keeps its cause.
        pending_bans = [
            *known.forwarded_bans[remote.cell.forwarded_ban_count :],
            *_list_lost_bans(known, len(remote.cell.bans)),
        ]
        # A ban is repeated only if the cell has its machine, but its account always loses trust.
        distrusted_names = {n for i, n in known.ban_accounts.items() if i >= len(remote.cell.bans)}
        for name in sorted(distrusted_names):
            distrust_account(remote.cell, name)
            distrust_account(state.cell, name)
        _adopt_members(state, remote.cell, index, distrusted_names)
        _forward_bans(state, remote.cell, index, pending_bans)
        _record_lost_account_bans(state.root, known, pending_bans)
    return dropped


def mark_lost_records(state: State) -> None:
    """Call after `end_incomplete_run` if a cell may lack samples that a checkpoint includes."""
    state.root.ancestor_run_ids += (LOST_RECORDS_RUN_ID,)


def _list_lost_bans(known: RemoteCell, first_index: int) -> list[ForwardedBan]:
    bans = []
    for index, key in enumerate(known.ban_keys[first_index:], first_index):
        detail = describe_lost_ban(is_of_account=index in known.account_ban_indexes)
        if key:
            bans.append(ForwardedBan(key, BanCause.OPERATOR, detail))
    return bans


def _record_lost_account_bans(root: RootState, known: RemoteCell, bans: list[ForwardedBan]) -> None:
    own_ban_keys = {ban.public_key for ban in bans if not is_account_ban(ban.cause, ban.detail)}
    account_ban_keys = {ban.public_key for ban in bans} - own_ban_keys
    root.banned_accounts_by_returning_key |= {
        key: name
        for key, name in known.map_ban_accounts().items()
        if key in account_ban_keys and root.bans_by_returning_key.get(key)
    }


def _end_root_run(state: State, missing_digests: Container[bytes]) -> list[Checkpoint]:
    run_id, start = state.root.run and state.cell.run_id, state.root.start_point
    end_run(state, EndRun(state.cell.run_id, None))
    root, dropped = state.root, []
    for kept in [*root.kept_checkpoints]:
        manifest = kept.point.manifest
        if any(digest in missing_digests for digest, _ in kept.blobs):
            root.kept_checkpoints.remove(kept)
            unpin_blobs(state.cell, kept.blobs)
            dropped.append(kept.point.checkpoint)
        # The operator may have chosen `start` to undo the versions after it.
        elif manifest.run_id == run_id or (start and _is_at_or_before(manifest, start.manifest)):
            root.start_point = kept.point
    # The trainer's file may be the only copy of the model, so it is never listed as released.
    locations = [checkpoint.location for checkpoint in dropped]
    root.known_checkpoint_uris = [u for u in root.known_checkpoint_uris if u not in locations]
    return dropped


def _is_at_or_before(manifest: Manifest, other: Manifest) -> bool:
    return manifest.run_id == other.run_id and manifest.version <= other.version


def _adopt_members(
    state: State, cell: CellState, index: int, distrusted_names: Container[str]
) -> None:
    """Make the root's record of a cell match it, and repeat each move that either has seen.

    A machine that the cell has lost enrolls again, which takes no further use of its invite.
    """
    root, host_cell, keys = state.root, state.cell, cell.worker_ids_by_key
    report = CellReport(index, worker_count=len(cell.workers), ban_count=len(cell.bans))
    root.remote_cells[index] = RemoteCell(report, root.remote_cells[index].gateway_urls)
    root.remote_cells[index].ban_keys = [*map(get_reported_key, cell.bans)]
    root.remote_cells[index].ban_accounts = dict(enumerate(ban.account for ban in cell.bans))
    root.remote_cells[index].account_ban_indexes = {
        i: None for i, ban in enumerate(cell.bans) if is_account_ban(ban.cause, ban.detail)
    }
    known_keys = [key for key, owner in root.cell_indexes_by_key.items() if owner == index]
    root.cell_indexes_by_key = {k: i for k, i in root.cell_indexes_by_key.items() if i != index}
    for worker in cell.workers.values():
        root.cell_indexes_by_key.setdefault(worker.public_key, index)
        root.cell_indexes_by_account.setdefault(worker.account, index)
    moved_ids: dict[str, list[int]] = {}
    for worker in host_cell.workers.values():
        if root.cell_indexes_by_account.get(worker.account) == index:
            moved_ids.setdefault(worker.account, []).append(worker.worker_id)
    for name, worker_ids in moved_ids.items():
        account = host_cell.accounts[name]
        host_cell.moved_worker_count -= len(worker_ids) - len(account.worker_ids)
        account.worker_ids = worker_ids
        root.moves.pop(name, None)
        root.move_suspensions.pop(name, None)
        if name in distrusted_names:
            distrust_account(host_cell, name)
        transfer_account(state, account, index, keys)
    root.bans_by_returning_key |= {
        k: False for k in known_keys if k not in root.cell_indexes_by_key
    }


def _forward_bans(
    state: State, cell: CellState, index: int, pending_bans: list[ForwardedBan]
) -> None:
    """Send the cell the bans of machines and of accounts that only cell 0 has.

    That of a machine which the cell has lost is repeated when the machine enrolls.
    """
    remote = state.root.remote_cells[index]
    accounts_by_key = {each.public_key: each.account for each in cell.workers.values()}
    accounts_by_key |= {each.public_key: each.account for each in remote.enrollments}
    banned_names = {name for name, each in state.cell.accounts.items() if each.is_banned}
    banned_names -= {name for name, each in cell.accounts.items() if each.is_banned}
    for ban in pending_bans:
        if ban.public_key and ban.public_key not in accounts_by_key:
            state.root.bans_by_returning_key[ban.public_key] = True
    cell.forwarded_ban_count, cell.forwarded_ban_digest = 0, b""
    remote.forwarded_bans = [ban for ban in pending_bans if ban.public_key in accounts_by_key]
    remote.forwarded_bans += (
        ForwardedBan(key, BanCause.OPERATOR, OVERTAKEN_ENROLLMENT_DETAIL)
        for key, name in accounts_by_key.items()
        if name in banned_names
    )
