"""Cheating workers for the demo and for tests: the shipped worker with a dishonest runner.

Run one with `python -m rollex.bench.cheats KIND --invite CODE --data-dir DIRECTORY`.
"""

from collections.abc import Callable, Sequence
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from rollex.cluster.exit_codes import exit_on_error
from rollex.environments import load_environment
from rollex.environments.generated import GeneratedEnvironment
from rollex.execution.interface import Failure, GenerationRunner, Job, Output
from rollex.policies.synthetic import compute_answer_tokens
from rollex.policies.transformer.vocabulary import END_TOKEN, encode_text
from rollex.protocol.errors import RollexError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import (
    FinishReason,
    Generation,
    Observation,
    Payload,
    decode_payload,
    encode_payload,
)
from rollex.protocol.records import RunDescription
from rollex.protocol.run import Problem
from rollex.worker.settings import Settings
from rollex.worker.volunteer import run_volunteer, start_runner

# Takes a problem and the honest generation, and returns the generation to submit.
Forger = Callable[[Problem, Generation], Generation]

FULL_REWARD = 1.0


class CheatKind(StrEnum):
    # True tokens with full reward reported; rescoring catches it.
    FAKE_SCORE = "fake-score"
    # A correct answer in place of the sampled tokens; only re-execution catches it.
    FORGE_TOKENS = "forge-tokens"
    # True samples of the version before the leased one; only re-execution catches it.
    STALE_WEIGHTS = "stale-weights"
    # Another last token of a tool's output; only the replay of the tool catches it.
    ALTER_OBSERVATION = "alter-observation"


class CheatingRunner:
    """Passes each honest generation through `forge`, and reports full reward for the result."""

    def __init__(self, runner: GenerationRunner, forge: Forger) -> None:
        self._runner = runner
        self._forge = forge
        self.slot_count = runner.slot_count
        self.batch_size = runner.batch_size
        self.is_stepwise = runner.is_stepwise
        self.can_run_tools = runner.can_run_tools
        self.compute_fingerprint = runner.compute_fingerprint
        self.load_weights = runner.load_weights
        self.unload_weights = runner.unload_weights
        self.update_job = runner.update_job
        self.progress = runner.progress
        self.close = runner.close

    async def generate_payloads(self, jobs: Sequence[Job]) -> Sequence[Output | Failure]:
        results = await self._runner.generate_payloads(jobs)
        return [
            result if isinstance(result, Failure) else self._forge_payload(job, result)
            for job, result in zip(jobs, results, strict=True)
        ]

    def _forge_payload(self, job: Job, output: Output) -> Output:
        generation = self._forge(job.problem, decode_payload(output.payload).generation)
        return Output(output.version, encode_payload(Payload(generation, FULL_REWARD)))


def delay_weights(runner: GenerationRunner) -> GenerationRunner:
    """Make `runner` use the previous weights in place of each version but its first."""
    load_weights = runner.load_weights
    previous: Weights | None = None

    def load_previous_weights(weights: Weights) -> None:
        nonlocal previous
        # The worker overwrites the buffer with a later version.
        current = Weights(weights.version, weights.weights_hash, bytes(weights.buffer))
        load_weights(replace(previous or current, version=weights.version))
        previous = current

    runner.load_weights = load_previous_weights  # type: ignore[method-assign]
    return runner


def create_forger(kind: CheatKind, run: RunDescription) -> Forger:
    if kind is CheatKind.FAKE_SCORE:
        return lambda problem, generation: generation
    if kind is CheatKind.ALTER_OBSERVATION:
        return lambda problem, generation: alter_observation(generation)
    if run.policy.name == "synthetic":
        return lambda problem, generation: _replace_tokens(
            generation, compute_answer_tokens(problem.prompt).tolist()
        )
    environment = load_environment(run.environment)
    if run.policy.name != "transformer" or not isinstance(environment, GeneratedEnvironment):
        raise RollexError(f"{kind} needs a built-in policy and environment")

    def paste_solution(problem: Problem, generation: Generation) -> Generation:
        token_ids = [*encode_text(environment.write_solution(problem)), END_TOKEN]
        return _replace_tokens(generation, token_ids[: run.sampling.max_tokens])

    return paste_solution


def alter_observation(generation: Generation) -> Generation:
    """Change one token of the last observation, if there is one."""
    if not generation.observations:
        return generation
    *others, (position, token_ids) = generation.observations
    altered = Observation(position, np.append(token_ids[:-1], token_ids[-1:] ^ 1))
    return replace(generation, observations=(*others, altered))


def _replace_tokens(generation: Generation, token_ids: list[int]) -> Generation:
    """Reuse the honest log-probabilities, so that the forgery looks plausible."""
    log_probabilities = np.resize(generation.log_probabilities, len(token_ids))
    return Generation(np.array(token_ids, np.uint32), log_probabilities, FinishReason.STOP)


def run_cheat(
    kind: CheatKind,
    invite: Annotated[str, typer.Option()],
    data_directory: Annotated[Path, typer.Option("--data-dir")],
    name: str | None = None,
    cores: int = 1,
) -> None:
    """Run a worker that cheats on every sample, until it is banned."""

    async def start_cheating_runner(settings: Settings, run: RunDescription) -> GenerationRunner:
        if kind is CheatKind.STALE_WEIGHTS:
            return delay_weights(await start_runner(settings, run))
        forge = create_forger(kind, run)
        return CheatingRunner(await start_runner(settings, run), forge)

    with exit_on_error():
        flags = {"name": name or kind.value, "cores": cores, "dedicated": True}
        run_volunteer(data_directory, invite, flags, start_cheating_runner)


if __name__ == "__main__":
    typer.run(run_cheat)
