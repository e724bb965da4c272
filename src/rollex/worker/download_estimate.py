"""Estimates what following a run downloads, from the manifests that a worker has seen."""

import statistics
import time
from collections import deque

from rollex.protocol.manifests import Manifest

_RECENT_VERSION_COUNT = 20


class DownloadEstimate:
    def __init__(self) -> None:
        self.snapshot_bytes = self.delta_bytes = 0
        self._arrivals: deque[tuple[int, float]] = deque(maxlen=_RECENT_VERSION_COUNT)

    def record_manifest(self, manifest: Manifest) -> None:
        artifacts = manifest.artifacts
        snapshot_sizes = [each.file.size for each in artifacts if each.base_version is None]
        delta_sizes = [each.file.size for each in artifacts if each.is_step_delta]
        self.snapshot_bytes = max(snapshot_sizes, default=self.snapshot_bytes)
        self.delta_bytes = statistics.median_high(delta_sizes or [0])
        if not self._arrivals or manifest.version > self._arrivals[-1][0]:
            self._arrivals.append((manifest.version, time.monotonic()))

    def compute_bytes_per_s(self) -> float | None:
        """The first manifest arrives at any time of its step, so only the later ones count."""
        if len(self._arrivals) < 3:
            return None
        (first_version, started_at), (last_version, _) = self._arrivals[1], self._arrivals[-1]
        elapsed_s = self._arrivals[-1][1] - started_at
        return self.delta_bytes * (last_version - first_version) / max(elapsed_s, 0.001)
