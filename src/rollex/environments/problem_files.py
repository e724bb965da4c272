"""Turns the rows of a problem file into problems, without the bad and the repeated ones."""

import itertools
import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

import psutil

from rollex.environments.row_files import ProblemFileError as ProblemFileError
from rollex.environments.row_files import ProgressLog, iterate_rows
from rollex.protocol.blobs import compute_digest
from rollex.protocol.prompts import encode_conversation, get_content, parse_messages
from rollex.protocol.run import Problem, encode_problems

logger = logging.getLogger(__name__)

Row = Mapping[str, Any]

# Published files have a few malformed rows. A larger share means that the file has another layout.
_MAX_MALFORMED_SHARE = 0.1
# A file that starts with this many malformed rows is refused without reading the rest.
_MAX_LEADING_MALFORMED_COUNT = 1000
_MAX_REPORTED_ROWS = 20
# Limits on the problems that wait for `find_defect`, or for an earlier one's result.
_MAX_PENDING_COUNT = 512
_MAX_PENDING_BYTES = 50_000_000


class UnsolvableRowError(Exception):
    """A row is well-formed, but no completion could earn its reward."""


class _Candidate(NamedTuple):
    location: str
    row: Row
    problem: Problem
    digest: bytes
    size: int


class _SkippedRows:
    """Counts rows, and keeps the first few messages."""

    def __init__(self) -> None:
        self.count = 0
        self._messages: list[str] = []

    def add_row(self, location: str, reason: object) -> None:
        logger.debug("%s: %s", location, reason)
        self.count += 1
        if self.count <= _MAX_REPORTED_ROWS:
            self._messages.append(f"{location}: {reason}")

    def format_report(self) -> str:
        omitted_count = self.count - len(self._messages)
        summary = [f"and {omitted_count} more"] if omitted_count else []
        return "".join(f"\n  {line}" for line in self._messages + summary)


def iterate_file_problems(
    path: str,
    sha256: str | None,
    parse_row: Callable[[Row], Problem],
    find_defect: Callable[[Row, Problem], str | None] | None = None,
) -> Iterator[Problem]:
    """Yield each distinct problem of a solvable row, in the file's order, and log the other rows.

    `parse_row` raises `UnsolvableRowError`, or `ValueError` for a malformed row. More than
    `_MAX_MALFORMED_SHARE` of those raise `ProblemFileError`, after the last problem.
    `find_defect` runs in threads, and returns why a row is unsolvable.
    """
    malformed, unsolvable = _SkippedRows(), _SkippedRows()
    digests: set[bytes] = set()
    duplicate_count = 0

    def check_candidate(candidate: _Candidate) -> str | None:
        if find_defect is None or candidate.digest in digests:
            return None
        return find_defect(candidate.row, candidate.problem)

    candidates = _parse_rows(path, sha256, parse_row, malformed, unsolvable)
    if find_defect is None:
        results: Iterable[tuple[_Candidate, str | None]] = ((each, None) for each in candidates)
    else:
        results = _map_in_threads(check_candidate, candidates)
    for candidate, defect in results:
        if candidate.digest in digests:
            duplicate_count += 1
        elif defect:
            unsolvable.add_row(candidate.location, defect)
        else:
            digests.add(candidate.digest)
            yield candidate.problem
    report = malformed.format_report() + unsolvable.format_report()
    if not digests:
        raise ProblemFileError(f"{path} has no problems{report and ' that can be solved:'}{report}")
    skipped_count = malformed.count + unsolvable.count
    row_count = len(digests) + duplicate_count + skipped_count
    if skipped_count:
        logger.warning(
            "skipping %d of the %d rows of %s:%s", skipped_count, row_count, path, report
        )
    if duplicate_count:
        message = "%d of the %d rows of %s repeat an earlier problem, which is loaded once"
        logger.warning(message, duplicate_count, row_count, path)


def _parse_rows(
    path: str,
    sha256: str | None,
    parse_row: Callable[[Row], Problem],
    malformed: _SkippedRows,
    unsolvable: _SkippedRows,
) -> Iterator[_Candidate]:
    row_count = 0
    for row_count, (location, row) in enumerate(iterate_rows(path, sha256), 1):
        try:
            if not isinstance(row, dict):
                raise ValueError(f"the row is {row!r:.60}; expected an object")
            # Text with a lone surrogate fails here.
            encoded = encode_problems([problem := parse_row(row)])
        except UnsolvableRowError as error:
            unsolvable.add_row(location, error)
        except ValueError as error:
            malformed.add_row(location, error)
            if malformed.count == row_count == _MAX_LEADING_MALFORMED_COUNT:
                raise ProblemFileError(
                    f"the first {row_count} rows of {path} are malformed:"
                    + malformed.format_report()
                ) from error
        except Exception as error:
            raise ProblemFileError(f"{location}: the row cannot be read: {error!r}") from error
        else:
            yield _Candidate(location, row, problem, compute_digest(encoded), len(encoded))
    if malformed.count > _MAX_MALFORMED_SHARE * row_count:
        raise ProblemFileError(
            f"{malformed.count} of the {row_count} rows of {path} are malformed; at most "
            f"{_MAX_MALFORMED_SHARE:.0%} can be skipped:{malformed.format_report()}"
        )


def _map_in_threads(
    check_candidate: Callable[[_Candidate], str | None], candidates: Iterable[_Candidate]
) -> Iterator[tuple[_Candidate, str | None]]:
    """Like `Executor.map`, which would read all of `candidates` first."""
    pending: deque[tuple[_Candidate, Future[str | None]]] = deque()
    pending_bytes = 0
    progress = ProgressLog("checked")

    def finish_check(
        candidate: _Candidate, future: Future[str | None]
    ) -> tuple[_Candidate, str | None]:
        defect = future.result()
        progress.add_row(candidate.location)
        return candidate, defect

    executor = ThreadPoolExecutor(len(psutil.Process().cpu_affinity() or [0]) + 1)
    try:
        for candidate in candidates:
            pending.append((candidate, executor.submit(check_candidate, candidate)))
            pending_bytes += candidate.size
            while pending and (
                pending[0][1].done()
                or len(pending) > _MAX_PENDING_COUNT
                or pending_bytes > _MAX_PENDING_BYTES
            ):
                oldest, future = pending.popleft()
                pending_bytes -= oldest.size
                yield finish_check(oldest, future)
        yield from itertools.starmap(finish_check, pending)
    finally:
        executor.shutdown(cancel_futures=True)


def find_field(row: Row, *names: str) -> tuple[str, Any]:
    """Return the first of `names` that `row` has, and its value. Parquet pads with nulls."""
    for name in names:
        if row.get(name) is not None:
            return name, row[name]
    fields = ", ".join(name if row[name] is not None else f"{name} (null)" for name in row)
    raise ValueError(f"the row has no {' or '.join(names)}; its fields: {fields or 'none'}")


def get_text(row: Row, *names: str) -> str:
    name, value = find_field(row, *names)
    if not isinstance(value, str) or not value.strip():
        raise ValueError(f"{name} is {value!r:.60}; expected text")
    return normalize_line_breaks(value)


def normalize_line_breaks(text: str) -> str:
    return text.replace("\r\n", "\n").replace("\r", "\n")


def read_conversation(value: list[object]) -> str:
    """Return the prompt for a row's list of messages."""
    try:
        messages = parse_messages(value)
    except ValueError as error:
        raise ValueError(f"the prompt is not a list of role and content: {error}") from error
    if not any(get_content(message).strip() for message in messages):
        raise ValueError("the prompt has no content")
    for message in filter(get_content, messages):
        message["content"] = normalize_line_breaks(message["content"])
    return encode_conversation(messages)
