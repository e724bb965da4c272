"""The monthly caps on the bytes that a worker downloads, and uploads to peers."""

import asyncio
import contextlib
import logging
import threading
import time
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from rollex.protocol.errors import ConfigError
from rollex.protocol.limits import Natural
from rollex.weights.swarm.download_meter import DownloadMeter
from rollex.worker.files import replace_file, update_small_file

USAGE_FILE_NAME = "shared-bytes.json"
DOWNLOADS_FILE_NAME = "downloaded-bytes.json"
MAX_UNSAVED_BYTES = 10**6
_MAX_OTHER_MONTHS = 3
# Uploads are recorded in blocks before they are sent, so a restart forfeits the rest of a block.
_BLOCK_SHARE_OF_CAP = 0.001

logger = logging.getLogger(__name__)


class _Usage(Struct, frozen=True):
    format: Literal[1]
    month: str
    byte_count: Natural
    # By month, the last few others. A clock that was wrong returns to one of them.
    other_counts: dict[str, Natural] = {}


def _switch_month(usage: _Usage, month: str) -> _Usage:
    """Only a later month that has no count yet starts from 0."""
    if month == usage.month:
        return usage
    counts = usage.other_counts | {usage.month: usage.byte_count}
    byte_count = counts.pop(month, 0)
    if month < usage.month:
        byte_count = max(byte_count, usage.byte_count)
    return _Usage(1, month, byte_count, dict([*counts.items()][-_MAX_OTHER_MONTHS:]))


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
        self._save_lock = threading.Lock()

    @property
    def byte_count(self) -> int:
        return self._usage.byte_count

    def update_count(self) -> int:
        """Return this month's bytes."""
        usage, meter_bytes = _switch_month(self._usage, _get_month()), self._meter.byte_count
        byte_count = usage.byte_count + meter_bytes - self._counted_bytes
        self._usage, self._counted_bytes = replace(usage, byte_count=byte_count), meter_bytes
        return byte_count

    def save_count(self, min_unsaved_bytes: int = 1) -> None:
        """It blocks, and may run beside `update_count`."""
        with self._save_lock:
            usage, saved = self._usage, self._saved
            unsaved_bytes = usage.byte_count - saved.byte_count
            if usage.month != saved.month or unsaved_bytes >= min_unsaved_bytes:
                # After an error, the count goes on in memory, and the next call writes it.
                with contextlib.suppress(OSError):
                    update_small_file(self._path, msgspec.json.encode(usage))
                    self._saved = usage


class MonthlyQuota:
    """An `UploadQuota` of `max_bytes` for each calendar month in local time."""

    def __init__(self, directory: Path, max_bytes: int) -> None:
        self._path = directory / USAGE_FILE_NAME
        self._max_bytes = max_bytes
        self._recorded = _read_usage(self._path)
        self._used_bytes = self._recorded.byte_count
        self._is_exhausted = self._used_bytes >= max_bytes
        self._has_write_failed = False

    def is_exhausted(self) -> bool:
        self._follow_month()
        return self._is_exhausted

    async def charge_bytes(self, byte_count: int) -> bool:
        self._follow_month()
        used_bytes = self._used_bytes + byte_count
        if used_bytes > self._max_bytes:
            logger.info("the monthly cap on shared weights is reached; sharing resumes next month")
            self._is_exhausted = True
            return False
        if used_bytes > self._recorded.byte_count:
            block_end = used_bytes + int(_BLOCK_SHARE_OF_CAP * self._max_bytes)
            recorded_bytes = min(block_end, self._max_bytes)
            await self._record_usage(replace(self._recorded, byte_count=recorded_bytes))
            if self._has_write_failed:
                return False
        self._used_bytes = used_bytes
        return True

    def _follow_month(self) -> None:
        if (month := _get_month()) != self._recorded.month:
            self._recorded = _switch_month(self._recorded, month)
            self._used_bytes = self._recorded.byte_count
            self._is_exhausted = self._used_bytes >= self._max_bytes

    async def _record_usage(self, usage: _Usage) -> None:
        try:
            await asyncio.to_thread(replace_file, self._path, msgspec.json.encode(usage))
        except OSError as error:
            if not self._has_write_failed:
                logger.warning("not sharing weights until %s can be written: %s", self._path, error)
            self._has_write_failed = True
        else:
            self._recorded, self._has_write_failed = usage, False
