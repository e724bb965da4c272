"""Checks the first version after a restart that nothing else has checked.

See journal/restart-checks.md.
"""

import logging
import math
import operator
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from rollex.learner.distances import MAX_EXPORT_DISTANCE, measure_distance
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Manifest, Weights, list_snapshots
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_weights
from rollex.weights.parallel import run_by_size

logger = logging.getLogger(__name__)

_WINDOW_STEP_COUNT = 16
# A long step in a new direction undoes half of any earlier change, give or take its noise.
_MAX_UNDONE_SHARE = 0.6
# Of the weights' magnitude. Such a change replaces the model, as a new random initialization does.
_UNRELATED_DISTANCE = 0.5
# Of the window's longest step. An optimizer that oscillates undoes its change with normal steps.
_MAX_LENGTH_RATIO = 2.5
_UNCHECKED_MESSAGE = "version %d is published unchecked (%s); call confirm_weights after a restart"

Fetch = Callable[[int], Awaitable[Weights]]


async def measure_weights_distance(reference: Weights, *others: Weights) -> float:
    measure = partial(measure_distance, reference.buffer, *(each.buffer for each in others))
    return await run_by_size(len(reference.buffer), measure)


async def check_continuity(
    source: BlobSource, manifest: Manifest, base: Weights, weights: Weights
) -> None:
    """Refuse `weights` if one unusually long step undoes the training of `base`, or replaces it."""
    length = await measure_weights_distance(base, weights)
    if not MAX_EXPORT_DISTANCE < length < math.inf:
        return
    fetch = partial(fetch_weights, source, manifest)
    window = range(max(0, base.version - _WINDOW_STEP_COUNT), base.version)
    # The window shows an older checkpoint best, and the oldest snapshot the initial model.
    snapshot_versions = [each.version for each in list_snapshots(manifest.artifacts)]
    shares: dict[int, float] = {}
    for versions in (window, [each for each in snapshot_versions if each < window.start]):
        shares |= await _measure_undone_share(fetch, versions, base, weights, length)
    if not shares:
        logger.warning(_UNCHECKED_MESSAGE, weights.version, "no earlier version is stored")
        return
    start_version, undone_share = max(shares.items(), key=operator.itemgetter(1))
    if undone_share <= _MAX_UNDONE_SHARE and length < _UNRELATED_DISTANCE:
        return
    sizes = {
        artifact.version: artifact.file.size
        for artifact in manifest.artifacts
        if artifact.is_step_delta and artifact.version > max(shares)
    }
    version = max(sizes, key=sizes.__getitem__, default=base.version)
    try:
        pair = await fetch(version - 1), await fetch(version)
    except RefusedError as refusal:
        if refusal.reason is not Reason.NOT_FOUND:
            raise
        logger.warning(_UNCHECKED_MESSAGE, weights.version, refusal)
        return
    if length > _MAX_LENGTH_RATIO * (max_length := await measure_weights_distance(*pair, base)):
        raise RefusedError(
            Reason.CONFLICT,
            f"version {weights.version} does not continue version {base.version}: it undoes "
            f"{undone_share:.0%} of the training since version {start_version}, and changes the "
            f"weights by {length:.3g} of their magnitude, against {max_length:.3g} in the largest "
            "recent step. Restore the checkpoint that open_session returns. If the change is "
            f"intended, call confirm_weights or set run.unchecked_replay_version = {base.version}",
        )


async def _measure_undone_share(
    fetch: Fetch, versions: Iterable[int], base: Weights, weights: Weights, length: float
) -> dict[int, float]:
    """Return it for the first of `versions` that is stored and has the layout of `base`, if any."""
    for version in versions:
        try:
            start = await fetch(version)
        except RefusedError as refusal:
            if refusal.reason is not Reason.NOT_FOUND:
                raise
            continue
        if (change := await measure_weights_distance(base, start)) < math.inf:
            remainder = await measure_weights_distance(weights, start, base)
            # The distances are sums over elements, so this is the length of the retraced path.
            undone_length = (change + length - remainder) / 2
            return {version: undone_length / change if change else 0}
    return {}
