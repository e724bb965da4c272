"""Loads and stores new problems, and checks those of an existing run."""

import asyncio

from rollex.environments import load_environment
from rollex.environments.interface import ResumableEnvironment
from rollex.environments.mix import MixEnvironment
from rollex.ledger.client.staging import Uploader
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import StoredFile
from rollex.protocol.records import Run
from rollex.protocol.run import PluginSpec, Problem, ProblemSet, decode_problems, encode_problems
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_file, store_file


def load_problems(spec: PluginSpec) -> list[Problem]:
    problems = list(load_environment(spec).load_problems())
    if not problems:
        raise RefusedError(Reason.MALFORMED, f"{spec.name} has no problems")
    return problems


async def reload_problems(spec: PluginSpec, run: Run, source: BlobSource) -> list[Problem]:
    environment = await asyncio.to_thread(load_environment, spec)
    if not isinstance(environment, ResumableEnvironment):
        return list(await asyncio.to_thread(environment.load_problems))
    stored = decode_problems(await fetch_file(source, run.problems))
    return list(await asyncio.to_thread(environment.reload_problems, stored))


async def store_problems(
    uploader: Uploader, problems: list[Problem], *, is_private: bool
) -> tuple[StoredFile, StoredFile, list[Upload]]:
    """Return the workers' file, without references if `is_private`, and the complete one."""
    encoded = public = encode_problems(problems)
    if is_private:
        public = encode_problems([Problem(problem.prompt) for problem in problems])
    public_file, uploads = await store_file(uploader.put_public, public)
    if encoded == public:
        return public_file, public_file, uploads
    private_file, private_uploads = await store_file(uploader.put_private, encoded)
    return public_file, private_file, uploads + private_uploads


def describe_problem_sets(spec: PluginSpec, problems: list[Problem]) -> tuple[ProblemSet, ...]:
    environment = load_environment(spec)
    return environment.describe_sets(problems) if isinstance(environment, MixEnvironment) else ()


def check_problems(problems: list[Problem], run: Run) -> None:
    if compute_digest(encode_problems(problems)) != run.problems_hash:
        count = run.problem_count - sum(s.problem_count for s in run.problem_sets if s.added)
        raise RefusedError(
            Reason.CONFLICT,
            f"the problems of run.environment differ from the {count} that "
            "this run was created with; restore them, or start a new run",
        )
