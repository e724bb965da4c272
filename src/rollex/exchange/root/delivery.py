"""The artifacts that are kept only for downloads. See journal/long-lived-bases.md.

A replaced file stays for as long as the slowest link that can follow the step deltas needs to
download it, and so does the route from its version to the latest one.
"""

from rollex.exchange.root.state import PinnedArtifact, RootState
from rollex.protocol.manifests import Artifact, estimate_step_delta_bytes, list_snapshots

_MIN_STEP_DELTA_COUNT = 64
_MIN_SNAPSHOT_COUNT = 2
# The learner replaces a snapshot after half of its download time, so only one that cannot store
# merged deltas reaches this.
_MAX_SNAPSHOT_COUNT = 4
# The routes from versions whose snapshots are deleted may take the space of this many snapshots.
_RETURN_ROUTE_SNAPSHOT_COUNT = 2
# They get less if all files would then exceed the space of this many.
_TOTAL_SNAPSHOT_COUNT = 7


def find_delivery_artifacts(state: RootState) -> set[Artifact]:
    artifacts = sorted((each.artifact for each in state.artifacts), key=lambda each: each.version)
    if not (snapshots := list_snapshots(artifacts)):
        return set(artifacts)
    step_bytes = estimate_step_delta_bytes(artifacts)
    # By base version, the delta that leads furthest.
    next_deltas = {each.base_version: each for each in artifacts if each.base_version is not None}

    def is_downloadable(pinned: PinnedArtifact) -> bool:
        replaced_at = pinned.replaced_at_version
        age = 0 if replaced_at is None else state.version - replaced_at
        return age * step_bytes <= pinned.artifact.file.size

    def list_onward_route(artifact: Artifact) -> list[Artifact]:
        route = [artifact]
        while (delta := next_deltas.get(route[-1].version)) is not None:
            route.append(delta)
        return route if route[-1].version == state.version else []

    downloadable = {pinned.artifact for pinned in state.artifacts if is_downloadable(pinned)}
    kept = set(snapshots[-_MIN_SNAPSHOT_COUNT:])
    first_version = state.version - _count_step_deltas(artifacts, kept, step_bytes)
    starts = downloadable.intersection(snapshots[-_MAX_SNAPSHOT_COUNT:])
    bases = {snapshot.version for snapshot in kept | starts}
    starts.update(
        each for each in downloadable if each.is_merged_delta and each.base_version in bases
    )
    kept.update(each for each in artifacts if each.is_step_delta and each.version > first_version)
    for artifact in starts:
        kept.update(list_onward_route(artifact))

    snapshot_bytes, kept_bytes = snapshots[-1].file.size, sum(each.file.size for each in kept)
    free_bytes = min(
        _RETURN_ROUTE_SNAPSHOT_COUNT * snapshot_bytes,
        _TOTAL_SNAPSHOT_COUNT * snapshot_bytes - kept_bytes,
    )
    for base_version, delta in sorted(next_deltas.items(), reverse=True):
        if delta.is_merged_delta and base_version not in bases:
            route = set(list_onward_route(delta))
            free_bytes -= sum(artifact.file.size for artifact in route - kept)
            if free_bytes >= 0:
                kept |= route
    return kept


def _count_step_deltas(artifacts: list[Artifact], bases: set[Artifact], step_bytes: int) -> int:
    """Cover the lag of a slow link after a merged delta: its age at the start, and its download."""
    versions = {base.version for base in bases}
    sizes = [a.file.size for a in artifacts if a.is_merged_delta and a.base_version in versions]
    return max(_MIN_STEP_DELTA_COUNT, 2 * max(sizes, default=0) // step_bytes)
