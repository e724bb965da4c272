"""References that are too large to keep in a list of problems: docs/reference/problems.md.

Such a reference is compressed into a separate file, and its problem has the location instead. Only
the process that scores a completion decodes it.
"""

import struct
import tempfile
import weakref
from collections.abc import Iterable, Sequence
from typing import overload

import msgspec
import zstandard
from msgspec.msgpack import Ext

from rollex.protocol.errors import ConfigError
from rollex.protocol.run import Problem, encode_problems

# A list keeps its first references up to this total, and every small one.
MAX_INLINE_TOTAL_BYTES = 16 * 2**20
MAX_SMALL_REFERENCE_BYTES = 512
MAX_REFERENCE_BYTES = 128 * 2**20

# MessagePack extension types, which no JSON-like reference has.
_LOCATION_CODE, _COMPRESSED_CODE = 1, 2
_LOCATION = struct.Struct("<QQ")


def get_location(problem: Problem) -> range | None:
    """Return the bytes of the reference file that hold the problem's reference, if any do."""
    if isinstance(problem.reference, Ext) and problem.reference.code == _LOCATION_CODE:
        return range(*_LOCATION.unpack(problem.reference.data))
    return None


def attach_reference(problem: Problem, compressed: bytes) -> Problem:
    """Return a problem for `expand_problem`. `compressed` has the bytes at its location."""
    return Problem(problem.prompt, Ext(_COMPRESSED_CODE, compressed), problem.tool)


def expand_problem(problem: Problem) -> Problem:
    """Return `problem` as its environment loaded it."""
    if not isinstance(problem.reference, Ext):
        return problem
    if problem.reference.code != _COMPRESSED_CODE:
        raise ValueError("the problem's reference is stored separately, and was not fetched")
    encoded = zstandard.decompress(memoryview(problem.reference.data))
    return Problem(problem.prompt, msgspec.msgpack.decode(encoded), problem.tool)


class ReferenceFile:
    """A temporary file that is sliced like bytes. A mapping would count as resident memory."""

    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile(prefix="rollex-references-")  # noqa: SIM115
        weakref.finalize(self, self._file.close)
        self._size = 0

    def append_bytes(self, data: bytes | memoryview) -> None:
        try:
            self._file.seek(self._size)
            self._size += self._file.write(data)
            self._file.flush()
        except OSError as error:
            raise ConfigError(
                f"cannot write the problems' references to {tempfile.gettempdir()} ({error}); "
                "set TMPDIR to a directory with enough space"
            ) from error

    def __len__(self) -> int:
        return self._size

    def __getitem__(self, part: slice) -> bytes:
        self._file.seek(part.start)
        return self._file.read(part.stop - part.start)


class SpooledProblems(Sequence[Problem]):
    """Complete problems, of which only `listed` is in memory."""

    def __init__(self, listed: list[Problem], file: ReferenceFile | None = None) -> None:
        self.listed = listed
        self.file = file
        # See `Run.source_digests`.
        self.source_digests: dict[str, str] = {}

    def __len__(self) -> int:
        return len(self.listed)

    def count_stored_bytes(self) -> int:
        """Return the least that the problems take in the ledger."""
        return len(encode_problems(self.listed)) + len(self.file or ())

    @overload
    def __getitem__(self, index: int) -> Problem: ...
    @overload
    def __getitem__(self, index: slice) -> "SpooledProblems": ...
    def __getitem__(self, index: int | slice) -> "Problem | SpooledProblems":
        if isinstance(index, slice):
            return SpooledProblems(self.listed[index], self.file)
        problem = self.listed[index]
        if self.file is None or (location := get_location(problem)) is None:
            return problem
        return expand_problem(attach_reference(problem, self.file[location.start : location.stop]))


def spool_problems(problems: Iterable[Problem]) -> SpooledProblems:
    spooled, inline_bytes = SpooledProblems([]), 0
    encoder, compressor = (
        msgspec.msgpack.Encoder(order="deterministic"),
        zstandard.ZstdCompressor(1),
    )
    for problem in problems:
        encoded = encoder.encode(problem.reference)
        if len(encoded) > MAX_REFERENCE_BYTES:
            raise ConfigError(
                f"the reference of the prompt {problem.prompt[:80]!r} has {len(encoded):,} bytes; "
                f"the limit is {MAX_REFERENCE_BYTES:,}"
            )
        if len(encoded) > MAX_SMALL_REFERENCE_BYTES:
            inline_bytes += len(encoded)
            if inline_bytes > MAX_INLINE_TOTAL_BYTES:
                spooled.file = file = spooled.file or ReferenceFile()
                start = len(file)
                file.append_bytes(compressor.compress(encoded))
                location = Ext(_LOCATION_CODE, _LOCATION.pack(start, len(file)))
                problem = Problem(problem.prompt, location, problem.tool)
        spooled.listed.append(problem)
    return spooled
