"""A `WorkerDisk` in a directory. It deletes only files whose names it chose."""

import asyncio
import contextlib
import logging
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import CorruptDataError, RefusedError
from rollex.protocol.limits import Natural
from rollex.protocol.manifests import StoredFile
from rollex.protocol.run import Problem, decode_problems
from rollex.worker.disk import TrustState
from rollex.worker.files import replace_file
from rollex.worker.submission import Submission

T = TypeVar("T")

RECORD_FORMAT = 1
# Most samples are acknowledged sooner than this, and so never cost a file.
OUTBOX_FLUSH_INTERVAL_S = 0.5

_CHECKSUM_BYTES = 16
_SUBMISSION_NAME = re.compile(r"rollex-([0-9a-f]+)-\d+\.sample")
_PROBLEMS_NAME = re.compile(r"rollex-[0-9a-f]{64}\.problems")
_POLICY_FILE_NAME = "rollex-run.policy"
_policy_file_decoder = msgspec.msgpack.Decoder(tuple[StoredFile, bytes])
_submission_decoder = msgspec.msgpack.Decoder(Submission)
_version_decoder: "msgspec.msgpack.Decoder[int]" = msgspec.msgpack.Decoder(Natural)
_trust_decoder = msgspec.msgpack.Decoder(TrustState)
_bytes_decoder = msgspec.msgpack.Decoder(bytes)

logger = logging.getLogger(__name__)


def encode_record(value: object) -> bytes:
    """Return a checksum, then the format byte and the MessagePack that it covers."""
    body = bytes([RECORD_FORMAT]) + msgspec.msgpack.encode(value)
    return blake3(body).digest(_CHECKSUM_BYTES) + body


def decode_record(decoder: "msgspec.msgpack.Decoder[T]", data: bytes) -> T:
    checksum, body = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
    if not body or blake3(body).digest(_CHECKSUM_BYTES) != checksum:
        raise CorruptDataError("the checksum does not match")
    if body[0] != RECORD_FORMAT:
        raise CorruptDataError(f"the format is {body[0]}; expected {RECORD_FORMAT}")
    try:
        return decode_message(decoder, body[1:])
    except RefusedError as error:
        raise CorruptDataError(error.detail) from error


class DirectoryDisk:
    """A failed write, as on a full disk, is logged, and the worker carries on from memory."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._outbox_directory = directory / "outbox"
        self._outbox_directory.mkdir(parents=True, exist_ok=True)
        self._run_name = ""
        self._unwritten: dict[int, Submission] = {}
        self._flush_timer: asyncio.TimerHandle | None = None
        self._has_write_failed = False

    def load_trust_state(self, operator_key: bytes) -> TrustState | None:
        return _read_record(self._get_trust_path(operator_key), _trust_decoder)

    def save_trust_state(self, operator_key: bytes, state: TrustState) -> None:
        with self._tolerate_write_error():
            replace_file(self._get_trust_path(operator_key), encode_record(state))

    def open_run(self, run_id: bytes) -> tuple[int, list[Submission]]:
        self._run_name = run_id.hex()
        submissions = []
        for path in list(self._outbox_directory.iterdir()):
            match = _SUBMISSION_NAME.fullmatch(path.name)
            if match and match[1] != self._run_name:
                path.unlink()
            elif match and (submission := _read_record(path, _submission_decoder)):
                submissions.append(submission)
        submissions.sort(key=lambda submission: submission.sample_id)
        return _read_record(self._get_version_path(), _version_decoder) or 0, submissions

    async def save_highest_version(self, version: int) -> None:
        with self._tolerate_write_error():
            await asyncio.to_thread(replace_file, self._get_version_path(), encode_record(version))

    def save_submission(self, submission: Submission) -> None:
        self._unwritten[submission.sample_id] = submission
        if self._flush_timer is None:
            loop = asyncio.get_running_loop()
            self._flush_timer = loop.call_later(OUTBOX_FLUSH_INTERVAL_S, self.flush_outbox)

    def flush_outbox(self) -> None:
        """Write the submissions that are only in memory. Call it before the process exits."""
        if self._flush_timer is not None:
            self._flush_timer.cancel()
            self._flush_timer = None
        submissions, self._unwritten = self._unwritten, {}
        for sample_id, submission in submissions.items():
            with self._tolerate_write_error():
                self._outbox_directory.mkdir(parents=True, exist_ok=True)
                self._get_submission_path(sample_id).write_bytes(encode_record(submission))

    def delete_submission(self, sample_id: int) -> None:
        if self._unwritten.pop(sample_id, None):
            return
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
        else:
            self._has_write_failed = False


def read_policy_file(directory: Path, file: StoredFile) -> bytes | None:
    record = _read_record(directory / _POLICY_FILE_NAME, _policy_file_decoder)
    return record[1] if record and record[0] == file else None


def _read_record(path: Path, decoder: "msgspec.msgpack.Decoder[T]") -> T | None:
    try:
        return decode_record(decoder, path.read_bytes())
    except FileNotFoundError:
        return None
    except CorruptDataError as error:
        logger.warning("discarding %s: %s", path, error)
        path.unlink()
        return None
