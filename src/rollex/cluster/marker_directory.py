"""Keeps a marker from outliving the page cache that it describes, wherever it is stored."""

from pathlib import Path

import psutil

from rollex.cluster.config.schema import Config
from rollex.cluster.files import has_entry

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs", "devtmpfs")


def find_marker_directory(config: Config) -> Path:
    """On a disk, each boot has its own subdirectory, so a reboot loses the markers as in memory."""
    directory = config.ledger.marker_directory
    if _is_in_memory(directory.resolve()) or not has_entry(BOOT_ID_PATH):
        return directory
    return directory / f"boot-{BOOT_ID_PATH.read_text().strip()}"


def _is_in_memory(path: Path) -> bool:
    # The last mount on a directory hides the earlier ones.
    kinds = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    kind = next((kinds[each] for each in (path, *path.parents) if each in kinds), None)
    return kind in _MEMORY_FILE_SYSTEMS
