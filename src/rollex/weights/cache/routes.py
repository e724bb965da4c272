"""Finds the artifacts that lead to a version with the fewest bytes to download."""

from collections.abc import Collection, Mapping, Sequence

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Artifact, Manifest

# The rates of reading a snapshot from the disk and of applying a delta, over a home link's.
_SNAPSHOT_SPEEDUP, _DELTA_SPEEDUP = 32, 8


def estimate_install_cost(size: int, *, is_snapshot: bool) -> int:
    """Return the bytes whose download takes as long as installing a file that is on the disk."""
    return size // (_SNAPSHOT_SPEEDUP if is_snapshot else _DELTA_SPEEDUP)


def find_cheapest_route(
    manifest: Manifest,
    version: int,
    held_versions: Collection[int],
    downloaded_bytes: Mapping[bytes, int],
    reversed_deltas: Sequence[Artifact] = (),
    start_costs: Mapping[int, int] | None = None,
) -> list[Artifact]:
    """Return the artifacts to apply, in order, starting at a snapshot or at a held version.

    `downloaded_bytes` discounts partial downloads by index digest, so that a cold join finishes
    the snapshot that it has started instead of chasing each newer one. A route may also start at
    a version of `start_costs`, for that many bytes.
    """
    costs = {**(start_costs or {}), **dict.fromkeys(held_versions, 0)}
    last_steps: dict[int, Artifact] = {}
    for artifact in (*_sort_artifacts(manifest), *reversed_deltas):
        base_version = artifact.base_version
        if base_version is None:
            cost = 0
        elif base_version in costs:
            cost = costs[base_version]
        else:
            continue
        # Every step has a cost, so no route has a cycle.
        cost += max(1, artifact.file.size - downloaded_bytes.get(artifact.file.index_digest, 0))
        cost += estimate_install_cost(artifact.file.size, is_snapshot=base_version is None)
        if cost < costs.get(artifact.version, cost + 1):
            costs[artifact.version] = cost
            last_steps[artifact.version] = artifact
    if version not in costs:
        raise RefusedError(
            Reason.NOT_FOUND,
            f"the manifest of version {manifest.version} has no route to version {version}",
        )
    route: list[Artifact] = []
    step_version: int | None = version
    while step_version in last_steps:
        route.append(last_steps[step_version])
        step_version = route[-1].base_version
    return route[::-1]


def reverse_deltas(manifest: Manifest, excluded_digests: Collection[bytes]) -> list[Artifact]:
    """Return each delta as an artifact from its version to its base, newest first."""
    hashes = {artifact.version: artifact.weights_hash for artifact in manifest.artifacts}
    return [
        Artifact(delta.base_version, delta.version, hashes[delta.base_version], delta.file)
        for delta in reversed(_sort_artifacts(manifest))
        if delta.base_version in hashes and delta.file.index_digest not in excluded_digests
    ]


def _sort_artifacts(manifest: Manifest) -> list[Artifact]:
    return sorted(manifest.artifacts, key=lambda artifact: artifact.version)
