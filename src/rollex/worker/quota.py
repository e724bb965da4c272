"""The monthly caps on the bytes that a worker downloads, and uploads to peers."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from rollex.protocol.errors import ConfigError
from rollex.protocol.limits import Natural
from rollex.weights.swarm.download_meter import DownloadMeter
from rollex.worker.files import replace_file, update_small_file

USAGE_FILE_NAME = "shared-bytes.json"
DOWNLOADS_FILE_NAME = "downloaded-bytes.json"
_MAX_UNSAVED_BYTES = 10**6
# Uploads are recorded in blocks before they are sent, so a restart forfeits the rest of a block.
_BLOCK_SHARE_OF_CAP = 0.001

logger = logging.getLogger(__name__)


class _Usage(Struct, frozen=True):
    format: Literal[1]
    month: str
    byte_count: Natural


def _get_month() -> str:
    return time.strftime("%Y-%m")


def _read_usage(path: Path) -> _Usage:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Usage)
    except FileNotFoundError:
        return _Usage(1, _get_month(), 0)
    except (OSError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise ConfigError(
            f"cannot use {path} ({error}); delete it to count this month from 0"
        ) from error


class MonthlyDownloads:
    """Adds up the bytes of `meter` for each calendar month in local time, across restarts."""

    def __init__(self, directory: Path, meter: DownloadMeter) -> None:
        self._path = directory / DOWNLOADS_FILE_NAME
        self._meter = meter
        self._counted_bytes = meter.byte_count
        self._usage = self._saved = _read_usage(self._path)

    @property
    def byte_count(self) -> int:
        return self._usage.byte_count

    def update_count(self) -> int:
        """Return this month's bytes. It blocks to save them after each `_MAX_UNSAVED_BYTES`."""
        month, meter_bytes = _get_month(), self._meter.byte_count
        byte_count = self._usage.byte_count if month == self._usage.month else 0
        self._usage = _Usage(1, month, byte_count + meter_bytes - self._counted_bytes)
        self._counted_bytes = meter_bytes
        unsaved_bytes = self._usage.byte_count - self._saved.byte_count
        if month != self._saved.month or unsaved_bytes >= _MAX_UNSAVED_BYTES:
            self.save_count()
        return self._usage.byte_count

    def save_count(self) -> None:
        if self._usage != self._saved:
            # After an error, the count goes on in memory, and the next call writes it.
            with contextlib.suppress(OSError):
                update_small_file(self._path, msgspec.json.encode(self._usage))
                self._saved = self._usage


class MonthlyQuota:
    """An `UploadQuota` of `max_bytes` for each calendar month in local time."""

    def __init__(self, directory: Path, max_bytes: int) -> None:
        self._path = directory / USAGE_FILE_NAME
        self._max_bytes = max_bytes
        self._recorded = _read_usage(self._path)
        self._used_bytes = self._recorded.byte_count
        self._exhausted_month = self._recorded.month if self._used_bytes >= max_bytes else None
        self._has_write_failed = False

    def is_exhausted(self) -> bool:
        return self._exhausted_month is not None and self._exhausted_month == _get_month()

    async def charge_bytes(self, byte_count: int) -> bool:
        if (month := _get_month()) != self._recorded.month:
            self._recorded, self._used_bytes = _Usage(1, month, 0), 0
        used_bytes = self._used_bytes + byte_count
        if used_bytes > self._max_bytes:
            logger.info("the monthly cap on shared weights is reached; sharing resumes next month")
            self._exhausted_month = month
            return False
        if used_bytes > self._recorded.byte_count:
            block_end = used_bytes + int(_BLOCK_SHARE_OF_CAP * self._max_bytes)
            await self._record_usage(_Usage(1, month, min(block_end, self._max_bytes)))
            if self._has_write_failed:
                return False
        self._used_bytes = used_bytes
        return True

    async def _record_usage(self, usage: _Usage) -> None:
        try:
            await asyncio.to_thread(replace_file, self._path, msgspec.json.encode(usage))
        except OSError as error:
            if not self._has_write_failed:
                logger.warning("not sharing weights until %s can be written: %s", self._path, error)
            self._has_write_failed = True
        else:
            self._recorded, self._has_write_failed = usage, False
