"""A file beside rollex.toml, which shows after a reboot that the node has had a log.

A process that has read its configuration can see that file, also if its data volume is unmounted.
"""

import logging
from pathlib import Path

from rollex.storage.disk import Disk

_logger = logging.getLogger(__name__)


class StartRecord:
    """Every method blocks."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_written = False

    def rules_out_earlier_log(self) -> bool:
        """Return False also if the file cannot be written, since its absence then shows nothing."""
        try:
            Disk().create_directory(self._path.parent)
            self._is_written = self._path in self._path.parent.iterdir()
            if not self._is_written:
                self._path.with_suffix(".probe").touch()
                self._path.with_suffix(".probe").unlink()
        except OSError as error:
            _logger.warning(
                "cannot write to %s, so three empty logs start a new ledger only after `rollex "
                "ledger recover --start-empty`: %s",
                self._path.parent,
                error,
            )
            return False
        return not self._is_written

    def write_record(self) -> None:
        if not self._is_written:
            Disk().replace_file(self._path, b"")
            self._is_written = True
