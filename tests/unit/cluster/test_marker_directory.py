"""A marker must not outlive a reboot, or be copied with the data."""

from unittest import mock

import psutil
import pytest

from rollex.cluster import marker_directory
from rollex.cluster.provisioning.directories import create_local_cluster
from rollex.cluster.roles import build_replica_options, build_store_marker
from rollex.protocol.errors import ConfigError


@pytest.mark.parametrize("path", ["data", "data/markers", "other/../data/markers"])
def test_markers_inside_the_data_directory_are_refused(tmp_path, path):
    with pytest.raises(ConfigError, match="inside data_directory"):
        create_local_cluster(tmp_path, {"ledger.marker_directory": path})


@pytest.mark.parametrize(("file_system", "path_count"), [("ext4", 4), ("tmpfs", 2)])
def test_a_reboot_hides_the_markers_on_a_disk(tmp_path, monkeypatch, file_system, path_count):
    config = create_local_cluster(tmp_path, {"ledger.marker_directory": "markers"})
    mounts = [("/", "tmpfs"), (str(tmp_path.resolve()), file_system)]
    partitions = [mock.Mock(mountpoint=path, fstype=kind) for path, kind in mounts]
    monkeypatch.setattr(psutil, "disk_partitions", lambda **_options: partitions)
    monkeypatch.setattr(marker_directory, "BOOT_ID_PATH", tmp_path / "boot_id")
    paths = set()
    for boot_id in "aab":
        (tmp_path / "boot_id").write_text(boot_id)
        paths |= {build_replica_options(config, 0).marker_path, build_store_marker(config, 0).path}
    assert len(paths) == path_count
