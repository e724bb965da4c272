"""A change of version on the device. Without a GPU, the device's tensors are on the CPU."""

import numpy as np
import pytest
from msgspec.structs import replace

# ruff: noqa: E402
torch = pytest.importorskip("torch")
pytest.importorskip("triton")

from rollex.policies.int8.cuda import deltas
from rollex.policies.int8.cuda.weights import DeviceWeights
from rollex.policies.int8.tensors import create_seeded_file, view_tensors
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import AppliedDelta, Weights
from rollex.weights.cache.applied_deltas import attach_delta
from rollex.weights.format.delta import encode_delta
from tests.unit.policies.int8.backend_checks import ARCHITECTURES

# Its embedding spans two blocks of a delta.
ARCHITECTURE = replace(ARCHITECTURES["biases"], vocabulary_size=2**15)


class VersionHistory:
    """Each version differs from the one before in about `changed_share` of every tensor."""

    def __init__(self, changed_share, version_count):
        self.device = DeviceWeights(
            ARCHITECTURE, torch.device("cuda" if torch.cuda.is_available() else "cpu")
        )
        self.versions = [Weights(0, b"0", create_seeded_file(ARCHITECTURE))]
        random = np.random.default_rng(0)
        for version in range(1, version_count):
            base = self.versions[-1]
            weights = Weights(version, b"%d" % version, bytearray(base.buffer))
            for values in view_tensors(ARCHITECTURE, weights.buffer).values():
                indices = random.integers(values.size, size=int(values.size * changed_share))
                values.reshape(-1)[[0, *indices, -1]] *= -1 if values.ndim == 2 else 1.1
            delta = b"".join(encode_delta(base.buffer, weights.buffer))
            self.versions.append(attach_delta(weights, base, delta))

    def load_versions(self, *versions):
        """Check each version on the device, and return those that were uploaded whole."""
        uploaded, upload_bytes = [], self.device._upload_bytes
        with pytest.MonkeyPatch.context() as patch:
            for version in versions:

                def record_upload(contents, version=version):
                    uploaded.append(version)
                    upload_bytes(contents)

                patch.setattr(self.device, "_upload_bytes", record_upload)
                self.device.load_version(weights := self.versions[version])
                for name, values in view_tensors(ARCHITECTURE, weights.buffer).items():
                    assert np.array_equal(self.device.tensors[name].cpu().numpy(), values), name
        return uploaded


def test_new_and_skipped_versions_need_only_their_deltas():
    assert VersionHistory(0.0002, 6).load_versions(0, 1, 1, 2, 5) == [0]


@pytest.mark.parametrize(("changed_share", "versions"), [(0.05, [0, 1, 2]), (0.001, [0, 4])])
def test_version_is_uploaded_if_its_deltas_are_too_large(changed_share, versions):
    assert VersionHistory(changed_share, 5).load_versions(*versions) == versions


def test_deltas_are_kept_from_the_first_return_to_an_earlier_version():
    history = VersionHistory(0.0002, 5)
    assert history.load_versions(0, 1, 0) == [0, 0]
    assert history.load_versions(2, 3, 4, 1, 4, 2, 0, 3) == []


def test_deltas_beyond_the_memory_limit_are_dropped(monkeypatch):
    monkeypatch.setattr(deltas, "MAX_HISTORY_SHARE", 0.003)
    history = VersionHistory(0.0002, 6)
    assert history.load_versions(1, 0, 1, 2, 3, 4, 5, 4, 0) == [1, 0, 0]
    history.load_versions(*np.random.default_rng(0).integers(6, size=20))


def test_flipped_bit_does_not_outlast_a_change_of_version():
    history = VersionHistory(0.0002, 4)
    history.load_versions(0, 1)
    history.device.tensors["0.qkv"][5, 7] ^= 4
    assert history.load_versions(2, 3) == [2]


def test_failed_change_leaves_no_version_on_the_device():
    history = VersionHistory(0.0002, 2)
    history.load_versions(0)
    damaged = AppliedDelta(frozenset((b"0", b"1")), b"not a delta")
    with pytest.raises(CorruptDataError):
        history.device.load_version(replace(history.versions[1], deltas=(damaged,)))
    assert history.load_versions(0, 1) == [0]
