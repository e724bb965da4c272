"""The record of backups, whose checkpoints a trainer must keep."""

from collections.abc import Container, Iterable
from itertools import chain

from rollex.exchange.root.state import KeptCheckpoint, PinnedArtifact, RootState
from rollex.exchange.uploads import Staging, StoreState, end_staging, pin_blobs
from rollex.protocol.commands import EndStaging, ForgetCheckpoints, RecordBackup, ReleaseCheckpoint
from rollex.protocol.queries import ListNeededCheckpoints
from rollex.protocol.records import UNKNOWN_CHECKPOINTS, Checkpoint

# A backup that failed is never reported as complete. One that is running outlasts this limit.
_MAX_STARTED_BACKUP_COUNT = 8
_MAX_COPIED_BACKUP_COUNT = 24
# For a trainer that never lists them. One that does also submits `ForgetCheckpoints`.
_MAX_RELEASED_CHECKPOINT_COUNT = 16_384


def record_backup(
    state: RootState, command: RecordBackup, running_ids: Container[int] = ()
) -> None:
    started, complete = state.started_backups, state.complete_backups
    if command.is_copied:
        copied_ids = [key for key in state.copied_backup_ids if key in started]
        state.copied_backup_ids = [*copied_ids[-_MAX_COPIED_BACKUP_COUNT:], command.backup_id]
    elif command.is_complete and command.backup_id in started:
        complete[command.backup_id] = started.pop(command.backup_id)
        state.complete_backups = dict([*complete.items()][-command.kept_count :])
        state.kept_backup_count = command.kept_count
        _merge_failed_backups(state, command.backup_id, running_ids)
    elif not command.is_complete:
        state.backup_count += 1
        started[command.backup_id] = state.checkpoint
        recent_ids = [*started][-_MAX_STARTED_BACKUP_COUNT:] + state.copied_backup_ids
        state.started_backups = {
            key: value for key, value in started.items() if key in recent_ids or key in running_ids
        }
        _add_backup_checkpoints(state, command.backup_id, _list_kept_checkpoints(state))
    state.backup_checkpoints = {
        backup_id: checkpoints
        for backup_id, checkpoints in state.backup_checkpoints.items()
        if backup_id in state.started_backups or backup_id in state.complete_backups
    }


def pin_backup_files(state: RootState, stores: StoreState, backup_id: int) -> None:
    """Keep what a backup that starts now reads, in the staging with the ID `backup_id`."""
    holders: list[PinnedArtifact | KeptCheckpoint] = [*state.artifacts, *state.kept_checkpoints]
    holders += state.evidence_artifacts.values()
    blobs = [*state.checkpoint_blobs, *chain.from_iterable(holder.blobs for holder in holders)]
    step_range = (state.checkpoint.version, state.version) if state.checkpoint else None
    end_staging(stores, EndStaging(backup_id))
    stores.stagings[backup_id] = Staging(
        stores.time_ms, pin_blobs(stores, blobs), step_range, is_reader=True
    )


def adopt_checkpoints(state: RootState, checkpoints: Iterable[Checkpoint]) -> None:
    """In a restored state, list `checkpoints` as needed for as long as its own backup is recent."""
    # A backup of 0.4.0 or earlier has no record of itself.
    if not state.complete_backups and state.checkpoint is not None:
        state.complete_backups[0] = state.checkpoint
    if state.complete_backups:
        _add_backup_checkpoints(state, next(reversed(state.complete_backups)), checkpoints)


def list_needed_checkpoints(state: RootState, _query: ListNeededCheckpoints) -> list[Checkpoint]:
    named = (*state.complete_backups.values(), *state.started_backups.values(), state.checkpoint)
    others = chain.from_iterable(state.backup_checkpoints.values())
    return list(dict.fromkeys(filter(None, (*others, *_list_kept_checkpoints(state), *named))))


def record_checkpoint_uris(state: RootState) -> None:
    """Call before the checkpoint is replaced. Only a recorded URI is ever listed as released."""
    listed = list_needed_checkpoints(state, ListNeededCheckpoints())
    checkpoints = (each for each in listed if each != UNKNOWN_CHECKPOINTS)
    needed = dict.fromkeys(c.location for c in checkpoints if isinstance(c.location, str))
    released = [uri for uri in state.known_checkpoint_uris if uri not in needed]
    state.known_checkpoint_uris = [*released[-_MAX_RELEASED_CHECKPOINT_COUNT:], *needed]


def release_checkpoint(state: RootState, command: ReleaseCheckpoint) -> None:
    if command.uri not in state.known_checkpoint_uris:
        state.known_checkpoint_uris.append(command.uri)
        record_checkpoint_uris(state)


def forget_checkpoints(state: RootState, command: ForgetCheckpoints) -> None:
    uris = set(command.uris)
    state.known_checkpoint_uris = [uri for uri in state.known_checkpoint_uris if uri not in uris]
    # A trainer may have used one of them again.
    record_checkpoint_uris(state)


def _merge_failed_backups(state: RootState, backup_id: int, running_ids: Container[int]) -> None:
    """List their checkpoints only for as long as those of the complete backup `backup_id`.

    Not shorter: a start that 0.5.0 recorded may belong to a whole backup whose completion was lost.
    """
    for key in [*state.started_backups]:
        if key not in running_ids and key not in state.copied_backup_ids:
            checkpoints = (state.started_backups.pop(key), *state.backup_checkpoints.get(key, ()))
            _add_backup_checkpoints(state, backup_id, filter(None, checkpoints))


def _list_kept_checkpoints(state: RootState) -> list[Checkpoint]:
    return [kept.point.checkpoint for kept in state.kept_checkpoints]


def _add_backup_checkpoints(
    state: RootState, backup_id: int, checkpoints: Iterable[Checkpoint]
) -> None:
    external = (checkpoint for checkpoint in checkpoints if isinstance(checkpoint.location, str))
    known = state.backup_checkpoints.get(backup_id, [])
    state.backup_checkpoints[backup_id] = list(dict.fromkeys((*known, *external)))
