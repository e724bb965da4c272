"""Earlier checkpoints that are kept with their weights, so that a new run can start from one."""

from rollex.exchange.root.artifacts import find_route
from rollex.exchange.root.state import KeptCheckpoint, RootState
from rollex.exchange.uploads import BlobList, StoreState, pin_blobs, unpin_blobs
from rollex.protocol.cells import RunSeries
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Artifact, Manifest
from rollex.protocol.records import RestartPoint


def list_all_points(state: RootState) -> list[RestartPoint]:
    """Return them oldest first. A state of 0.5.0 may have those of several runs."""
    candidates = [*state.kept_checkpoints, *filter(None, [_describe_unkept_checkpoint(state)])]
    return [kept.point for kept in candidates]


def find_checkpoint(state: RootState, point: RestartPoint) -> KeptCheckpoint | None:
    candidates = filter(None, [*state.kept_checkpoints, _describe_unkept_checkpoint(state)])
    return next((kept for kept in candidates if _is_same_point(kept.point, point)), None)


def find_staged_checkpoint(stores: StoreState, point: RestartPoint) -> KeptCheckpoint | None:
    for staging in stores.stagings.values():
        if staging.restart_point and _is_same_point(staging.restart_point, point):
            return KeptCheckpoint(staging.restart_point, [*staging.blobs])
    return None


def keep_staged_checkpoint(
    state: RootState, stores: StoreState, staged: KeptCheckpoint
) -> RestartPoint:
    """Keep `staged` again if training has released it, and return the kept point."""
    if kept := find_checkpoint(state, staged.point):
        return kept.point
    later_indexes = (
        index
        for index, each in enumerate(state.kept_checkpoints)
        if each.point.manifest.run_id == staged.point.manifest.run_id
        and each.point.checkpoint.version > staged.point.checkpoint.version
    )
    pin_blobs(stores, staged.blobs)
    state.kept_checkpoints.insert(next(later_indexes, 0), staged)
    return staged.point


def _is_same_point(first: RestartPoint, second: RestartPoint) -> bool:
    """Ignore the artifacts, which change when a snapshot shortens the route."""
    return (first.manifest.run_id, first.checkpoint) == (second.manifest.run_id, second.checkpoint)


def list_run_points(state: RootState, series: RunSeries) -> list[RestartPoint]:
    """Return those of the run or, while there is none, of the last run."""
    if state.run is not None:
        run_id = state.run.description.run_id
    else:
        run_id = state.ended_run_id or _infer_ended_run_id(state, series)
    return [point for point in list_all_points(state) if point.manifest.run_id == run_id]


def _infer_ended_run_id(state: RootState, series: RunSeries) -> bytes:
    """Return the ID of the run that 0.5.0 ended last, if the kept checkpoints prove it.

    0.5.0 could lose that run's only checkpoint, and kept those of earlier runs.
    """
    run_ids = [*dict.fromkeys(point.manifest.run_id for point in list_all_points(state))]
    if series.first_run_id in run_ids:
        run_count = len(run_ids) - run_ids.index(series.first_run_id)
    else:
        run_count = len(run_ids) + 1
    return run_ids[-1] if run_ids and run_count == series.ended_count else b""


def list_artifact_blobs(state: RootState, artifacts: list[Artifact]) -> BlobList:
    """Return the blobs of `artifacts`. Those of a kept checkpoint come with all its other blobs."""
    recent = {pinned.artifact: pinned.blobs for pinned in state.artifacts}
    blobs: BlobList = []
    missing = set(artifacts) - recent.keys()
    for artifact in artifacts:
        blobs += recent.get(artifact, [])
    for kept in state.kept_checkpoints:
        if missing and missing.issubset(kept.point.manifest.artifacts):
            return blobs + kept.blobs
    if missing:
        raise RefusedError(
            Reason.NOT_FOUND, f"the weights of version {artifacts[-1].version} are deleted"
        )
    return blobs


def keep_checkpoint(state: RootState, stores: StoreState) -> None:
    """Keep the run's last checkpoint."""
    if kept := _describe_unkept_checkpoint(state):
        pin_blobs(stores, kept.blobs)
        state.kept_checkpoints.append(kept)


def rotate_checkpoints(state: RootState, stores: StoreState) -> None:
    """Keep the last checkpoint if one is due, and release the oldest beyond their count."""
    kept, retention = state.kept_checkpoints, state.settings.retention
    if state.get_run()[1].version >= get_next_kept_version(state):
        keep_checkpoint(state, stores)
    if not (state.version == 0 and has_external_start(state)):
        while len(kept) > retention.kept_checkpoint_count:
            unpin_blobs(stores, kept.pop(0).blobs)


def get_next_kept_version(state: RootState) -> int:
    kept, run_id = state.kept_checkpoints, state.get_run()[0].description.run_id
    is_same_run = kept and kept[-1].point.manifest.run_id == run_id
    last_version = kept[-1].point.checkpoint.version if is_same_run else 0
    return last_version + state.settings.retention.keep_checkpoint_every_versions


def count_kept_bytes(state: RootState) -> int:
    return sum(dict(blob for kept in state.kept_checkpoints for blob in kept.blobs).values())


def has_external_start(state: RootState) -> bool:
    """If so, the file may be missing. Earlier runs' checkpoints then stay until version 1."""
    return state.start_point is not None and isinstance(state.start_point.checkpoint.location, str)


def release_earlier_runs(state: RootState, stores: StoreState) -> None:
    """Release the kept checkpoints that are not the current run's."""
    run_id = state.get_run()[0].description.run_id
    candidates, state.kept_checkpoints = state.kept_checkpoints, []
    for kept in candidates:
        if kept.point.manifest.run_id == run_id:
            state.kept_checkpoints.append(kept)
        else:
            unpin_blobs(stores, kept.blobs)


def _describe_unkept_checkpoint(state: RootState) -> KeptCheckpoint | None:
    """Return the run's last checkpoint, unless it is already kept or its weights are deleted."""
    if state.run is None or state.checkpoint is None:
        return None
    run_id, version = state.run.description.run_id, state.checkpoint.version
    route = find_route(state, version)
    kept_manifests = (kept.point.manifest for kept in state.kept_checkpoints)
    if not route or any((m.run_id, m.version) == (run_id, version) for m in kept_manifests):
        return None
    artifacts = [pinned.artifact for pinned in route]
    manifest = Manifest(run_id, version, version, state.weights_hashes[version], artifacts)
    blobs = [*state.checkpoint_blobs, *(blob for pinned in route for blob in pinned.blobs)]
    return KeptCheckpoint(RestartPoint(state.checkpoint, manifest), blobs)
