"""Checks the first version after a restart that nothing else has checked.

See journal/restart-checks.md.
"""

import logging
import math
from collections.abc import Awaitable, Callable
from functools import partial

from rollex.learner.distances import MAX_EXPORT_DISTANCE, measure_distance
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Manifest, Weights
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_weights
from rollex.weights.parallel import run_by_size

logger = logging.getLogger(__name__)

_WINDOW_STEP_COUNT = 16
# A return to any version before the window undoes half of its change or more, and so do unrelated
# weights. A step in a new direction stays below this until it is three times the whole change.
_MAX_UNDONE_SHARE = 0.45
# Of the window's longest step. An optimizer that oscillates undoes its change with normal steps.
_MAX_LENGTH_RATIO = 2.5

Fetch = Callable[[int], Awaitable[Weights]]


async def measure_weights_distance(reference: Weights, *others: Weights) -> float:
    measure = partial(measure_distance, reference.buffer, *(each.buffer for each in others))
    return await run_by_size(len(reference.buffer), measure)


async def check_continuity(
    source: BlobSource, manifest: Manifest, base: Weights, weights: Weights
) -> None:
    """Refuse `weights` if they undo the recent training of `base` in one unusually long step."""
    length = await measure_weights_distance(base, weights)
    if not MAX_EXPORT_DISTANCE < length < math.inf:
        return
    fetch = partial(fetch_weights, source, manifest)
    start_version, undone_share = await _measure_undone_share(fetch, base, weights, length)
    if undone_share <= _MAX_UNDONE_SHARE:
        return
    sizes = {
        artifact.version: artifact.file.size
        for artifact in manifest.artifacts
        if artifact.is_step_delta and artifact.version > start_version
    }
    version = max(sizes, key=sizes.__getitem__, default=base.version)
    try:
        pair = await fetch(version - 1), await fetch(version)
    except RefusedError as refusal:
        if refusal.reason is not Reason.NOT_FOUND:
            raise
        logger.warning("version %d is published unchecked: %s", weights.version, refusal)
        return
    if length > _MAX_LENGTH_RATIO * (max_length := await measure_weights_distance(*pair, base)):
        raise RefusedError(
            Reason.CONFLICT,
            f"version {weights.version} does not continue version {base.version}: it undoes "
            f"{undone_share:.0%} of the training since version {start_version}, and changes the "
            f"weights by {length:.3g} of their magnitude, against {max_length:.3g} in the largest "
            "of those steps. Restore the checkpoint that open_session returns. If the change is "
            f"intended, call confirm_weights or set run.unchecked_replay_version = {base.version}",
        )


async def _measure_undone_share(
    fetch: Fetch, base: Weights, weights: Weights, length: float
) -> tuple[int, float]:
    """Start at the window's first version that is stored and has the layout of `base`."""
    for version in range(max(0, base.version - _WINDOW_STEP_COUNT), base.version):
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
            return version, undone_length / change if change else 0
    return base.version, 0
