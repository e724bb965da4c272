"""A `WorkerDisk` in a directory. It deletes only files whose names it chose."""

import asyncio
import contextlib
import itertools
import logging
import os
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import StoredFile
from rollex.protocol.run import Problem, decode_problems
from rollex.weights.cache.directory import detect_unreadable_file
from rollex.worker.disk import TrustState
from rollex.worker.files import sync_directory, update_small_file
from rollex.worker.records import (
    decode_record,
    encode_record,
    read_trust_file,
    read_version_file,
    write_trust_file,
    write_version_file,
)
from rollex.worker.submission import Submission

T = TypeVar("T")

# Most samples are acknowledged sooner than this, and so never cost a file.
OUTBOX_FLUSH_INTERVAL_S = 0.5

_SUBMISSION_NAME = re.compile(r"rollex-([0-9a-f]+)-\d+\.sample")
_PROBLEMS_NAME = re.compile(r"rollex-[0-9a-f]{64}\.problems")
_POLICY_FILE_NAME = "rollex-run.policy"
_policy_file_decoder = msgspec.msgpack.Decoder(tuple[StoredFile, bytes])
_submission_decoder = msgspec.msgpack.Decoder(Submission)
_bytes_decoder = msgspec.msgpack.Decoder(bytes)

logger = logging.getLogger(__name__)


class DirectoryDisk:
    """After a failed write, as on a full disk, the worker carries on from memory.

    Whatever is not just a cache stays there, and is written again until it is durable.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._outbox_directory = directory / "outbox"
        self._outbox_directory.mkdir(parents=True, exist_ok=True)
        self._run_name = ""
        self._unwritten: dict[int, Submission] = {}
        self._unsynced: dict[int, Submission] = {}
        self._unwritten_trust_states: dict[bytes, TrustState] = {}
        self._flush_timer: asyncio.TimerHandle | None = None
        self._sync_task: asyncio.Task[None] | None = None
        self._has_write_failed = False

    def load_trust_state(self, operator_key: bytes) -> TrustState | None:
        return read_trust_file(self._get_trust_path(operator_key))

    def save_trust_state(self, operator_key: bytes, state: TrustState) -> None:
        self._unwritten_trust_states[operator_key] = state
        self._write_trust_states()
        if self._unwritten_trust_states:
            self._schedule_flush()

    def open_run(self, run_id: bytes) -> tuple[int, list[Submission]]:
        if run_id.hex() != self._run_name:
            self._run_name, self._unwritten, self._unsynced = run_id.hex(), {}, {}
        submissions = dict(self._unwritten)
        # Its owner may have deleted it.
        is_present = self._outbox_directory.exists()
        for path in list(self._outbox_directory.iterdir()) if is_present else ():
            match = _SUBMISSION_NAME.fullmatch(path.name)
            if match and match[1] != self._run_name:
                path.unlink()
            elif match and (submission := _read_record(path, _submission_decoder)):
                submissions[submission.sample_id] = submission
        if (version := read_version_file(self._get_version_path())) is None:
            self._create_version_file()
        return version or 0, [submissions[sample_id] for sample_id in sorted(submissions)]

    async def save_highest_version(self, version: int) -> None:
        path = self._get_version_path()
        for attempt_index in itertools.count():
            try:
                # Its owner may have deleted it.
                self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                await asyncio.to_thread(write_version_file, path, version)
                return
            except OSError as error:
                if not attempt_index:
                    logger.warning("using no new version until %s can be written: %s", path, error)
            await asyncio.sleep(OUTBOX_FLUSH_INTERVAL_S)

    def save_submission(self, submission: Submission) -> None:
        self._unwritten[submission.sample_id] = submission
        self._schedule_flush()

    def flush_outbox(self) -> None:
        """Write and sync what is not durable yet. Call it before the process exits."""
        self._write_pending_files()
        with self._tolerate_write_error():
            self._sync_files(list(map(self._get_submission_path, self._unsynced)))

    def delete_submission(self, sample_id: int) -> None:
        if self._unwritten.pop(sample_id, None):
            return
        self._unsynced.pop(sample_id, None)
        # A file that stays is submitted again at the next start, which is harmless.
        with contextlib.suppress(OSError):
            self._get_submission_path(sample_id).unlink()

    def load_problems(self, file: StoredFile) -> Sequence[Problem] | None:
        data = _read_record(self._get_problems_path(file), _bytes_decoder)
        return None if data is None else decode_problems(data)

    def save_problems(self, file: StoredFile, data: bytes) -> Sequence[Problem]:
        problems = decode_problems(data)
        with self._tolerate_write_error():
            self._get_problems_path(file).write_bytes(encode_record(data))
        return problems

    def delete_other_problems(self, kept_files: Sequence[StoredFile]) -> None:
        with contextlib.suppress(OSError):
            for path in {*self._directory.iterdir()} - {*map(self._get_problems_path, kept_files)}:
                if _PROBLEMS_NAME.fullmatch(path.name):
                    path.unlink()

    def load_policy_file(self, file: StoredFile) -> bytes | None:
        return read_policy_file(self._directory, file)

    def save_policy_file(self, file: StoredFile, data: bytes) -> None:
        with self._tolerate_write_error():
            (self._directory / _POLICY_FILE_NAME).write_bytes(encode_record((file, data)))

    def _create_version_file(self) -> None:
        """Take its space before the weights do. On a full disk, take that of an earlier run."""
        with self._tolerate_write_error():
            try:
                write_version_file(self._get_version_path(), 0)
            except OSError:
                for path in itertools.islice(self._directory.glob("rollex-*.version"), 1):
                    update_small_file(path, encode_record(0))
                    path.rename(self._get_version_path())

    def _schedule_flush(self) -> None:
        if self._flush_timer is None:
            loop = asyncio.get_running_loop()
            self._flush_timer = loop.call_later(OUTBOX_FLUSH_INTERVAL_S, self._flush_in_background)

    def _flush_in_background(self) -> None:
        """A slow sync delays neither the event loop nor the writes, which outlast a crash."""
        self._flush_timer = None
        self._write_pending_files()
        if self._unsynced and (self._sync_task is None or self._sync_task.done()):
            self._sync_task = asyncio.create_task(self._sync_submissions())
        if self._unwritten or self._unwritten_trust_states:
            self._schedule_flush()

    def _write_pending_files(self) -> None:
        self._write_trust_states()
        for sample_id, submission in list(self._unwritten.items()):
            path = self._get_submission_path(sample_id)
            with self._tolerate_write_error():
                self._outbox_directory.mkdir(parents=True, exist_ok=True)
                path.write_bytes(encode_record(submission))
                self._unsynced[sample_id] = self._unwritten.pop(sample_id)
            if sample_id in self._unwritten:
                with contextlib.suppress(OSError):
                    path.unlink()
                # Trying every sample of a large outbox at each flush would stall the event loop.
                return

    def _write_trust_states(self) -> None:
        for operator_key, state in list(self._unwritten_trust_states.items()):
            with self._tolerate_write_error():
                write_trust_file(self._get_trust_path(operator_key), state)
                del self._unwritten_trust_states[operator_key]

    async def _sync_submissions(self) -> None:
        while submissions := dict(self._unsynced):
            is_synced, paths = False, list(map(self._get_submission_path, submissions))
            with self._tolerate_write_error():
                await asyncio.to_thread(self._sync_files, paths)
                is_synced, self._has_write_failed = True, False
            for sample_id, submission in submissions.items():
                if self._unsynced.get(sample_id) is submission:
                    del self._unsynced[sample_id]
                    # After a failed sync the kernel may drop the data, and a second sync succeeds.
                    if not is_synced:
                        self.save_submission(submission)

    def _sync_files(self, paths: list[Path]) -> None:
        for path in paths:
            # Its sample may have been acknowledged meanwhile.
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                os.fsync(file.fileno())
        if paths:
            sync_directory(self._outbox_directory)
            sync_directory(self._directory)

    def _get_trust_path(self, operator_key: bytes) -> Path:
        return self._directory / f"rollex-{operator_key.hex()}.trust"

    def _get_version_path(self) -> Path:
        return self._directory / f"rollex-{self._run_name}.version"

    def _get_submission_path(self, sample_id: int) -> Path:
        return self._outbox_directory / f"rollex-{self._run_name}-{sample_id}.sample"

    def _get_problems_path(self, file: StoredFile) -> Path:
        return self._directory / f"rollex-{file.index_digest.hex()}.problems"

    @contextlib.contextmanager
    def _tolerate_write_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if not self._has_write_failed:
                logger.warning("cannot write to %s: %s", self._directory, error)
            self._has_write_failed = True


def read_policy_file(directory: Path, file: StoredFile) -> bytes | None:
    record = _read_record(directory / _POLICY_FILE_NAME, _policy_file_decoder)
    return record[1] if record and record[0] == file else None


def _read_record(path: Path, decoder: "msgspec.msgpack.Decoder[T]") -> T | None:
    try:
        with detect_unreadable_file(path):
            data = path.read_bytes()
    except FileNotFoundError:
        return None
    except CorruptDataError as error:
        # The file stays, since the next start may be able to read it.
        logger.warning("continuing without a file: %s", error)
        return None
    try:
        return decode_record(decoder, data)
    except CorruptDataError as error:
        logger.warning("discarding %s: %s", path, error)
        path.unlink()
        return None
