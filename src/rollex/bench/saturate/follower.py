"""A follower for load generators, thousands of which cannot each hold a full-size model."""

from rollex.protocol.manifests import Manifest, Weights
from rollex.worker.weights import WeightFollower


class HashOnlyFollower(WeightFollower):
    """Holds each version as its hash alone, which is all that the synthetic policy reads."""

    def follow_manifest(self, manifest: Manifest) -> None:
        self.store.add_version(Weights(manifest.version, manifest.weights_hash, b""))
        super().follow_manifest(manifest)
