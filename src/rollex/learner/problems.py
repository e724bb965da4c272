"""Loads and stores new problems, and checks those of an existing run."""

import asyncio
import logging
from collections.abc import Iterator, Mapping
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from rollex.environments import iterate_new_problems, load_environment
from rollex.environments.interface import ResumableEnvironment
from rollex.environments.mix import MixEnvironment
from rollex.environments.references import SpooledProblems, get_location, spool_problems
from rollex.environments.row_files import compute_source_digest
from rollex.ledger.client.staging import Uploader
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import StoredFile
from rollex.protocol.records import Run
from rollex.protocol.run import PluginSpec, Problem, ProblemSet, decode_problems, encode_problems
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_file, store_file
from rollex.weights.format.index import MAX_CHUNK_BYTES

# A verifier reads whole chunks for one reference, and the ledger keeps a record of each chunk.
_MIN_REFERENCE_CHUNK_BYTES = 128 * 1024
_TARGET_REFERENCE_CHUNK_COUNT = 16_384

_logger = logging.getLogger(__name__)


class ProblemFiles(NamedTuple):
    # For workers.
    public: StoredFile
    problems: StoredFile
    references: StoredFile | None
    uploads: list[Upload]


def load_problems(spec: PluginSpec) -> SpooledProblems:
    # Before the load, so that an edit during it is noticed later.
    digests = {path: compute_source_digest(path) for path in _find_paths(spec.options)}
    problems = spool_problems(iterate_new_problems(spec))
    if not problems:
        raise RefusedError(Reason.MALFORMED, f"{spec.name} has no problems")
    if problems.file is not None:
        problems.source_digests = {path: digest for path, digest in digests.items() if digest}
    return problems


def check_source_files(source_digests: Mapping[str, str]) -> None:
    """Refuse an edited source of large references. A deleted one is not needed."""
    for path, expected in source_digests.items():
        if (digest := compute_source_digest(path)) not in (None, expected):
            raise RefusedError(
                Reason.CONFLICT,
                f"{path} has the SHA-256 {digest}, but the run's problems were loaded from "
                f"{expected}; restore it, or move it away to keep the stored problems. Other "
                "rows need a new problem set or a new run",
            )


def _find_paths(options: Mapping[str, object]) -> Iterator[str]:
    """Yield the `path` option of an environment, or that of each set of a mix."""
    for key, value in options.items():
        if isinstance(value, Mapping):
            yield from _find_paths(value)
        elif key == "path" and isinstance(value, str):
            yield value


async def reload_problems(spec: PluginSpec, run: Run, source: BlobSource) -> list[Problem]:
    """Loading gigabytes of references again would delay every restart by minutes."""
    if run.references is not None:
        await asyncio.to_thread(check_source_files, run.source_digests)
        _logger.info("using the run's stored problems; their source files are not parsed again")
        return decode_problems(await fetch_file(source, run.problems))
    environment = await asyncio.to_thread(load_environment, spec)
    if not isinstance(environment, ResumableEnvironment):
        return list(await asyncio.to_thread(environment.load_problems))
    stored = decode_problems(await fetch_file(source, run.problems))
    return await asyncio.to_thread(lambda: list(environment.reload_problems(stored)))


async def store_problems(
    uploader: Uploader, problems: SpooledProblems, *, is_private: bool
) -> ProblemFiles:
    """Workers get no reference that is in the reference file, and none if `is_private`."""
    encoded = public = encode_problems(problems.listed)
    if is_private or problems.file:
        public = encode_problems(
            [
                Problem(p.prompt, None, p.tool) if is_private or get_location(p) else p
                for p in problems.listed
            ]
        )
    public_file, uploads = await store_file(uploader.put_public, public)
    private_file, reference_file = public_file, None
    if encoded != public:
        private_file, private_uploads = await store_file(uploader.put_private, encoded)
        uploads += private_uploads
    if file := problems.file:
        chunk_size = max(_MIN_REFERENCE_CHUNK_BYTES, len(file) // _TARGET_REFERENCE_CHUNK_COUNT)
        reference_file, reference_uploads = await store_file(
            uploader.put_private, file, chunk_size=min(chunk_size, MAX_CHUNK_BYTES)
        )
        uploads += reference_uploads
    return ProblemFiles(public_file, private_file, reference_file, uploads)


def describe_problem_sets(spec: PluginSpec, problems: SpooledProblems) -> tuple[ProblemSet, ...]:
    environment = load_environment(spec)
    sets = environment.describe_sets(problems) if isinstance(environment, MixEnvironment) else ()
    has_tools = (problem.tool is not None for problem in problems.listed)
    return tuple(
        replace(each, needs_tools=sum(islice(has_tools, each.problem_count)) > 0) for each in sets
    )


def check_problems(problems: list[Problem], run: Run) -> None:
    if compute_digest(encode_problems(problems)) != run.problems_hash:
        count = run.problem_count - sum(s.problem_count for s in run.problem_sets if s.added)
        raise RefusedError(
            Reason.CONFLICT,
            f"the problems of run.environment differ from the {count} that "
            "this run was created with; restore them, or start a new run",
        )
