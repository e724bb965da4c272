"""Plug-ins that misbehave on request, for runners in child processes."""

import itertools
import os
import re
import time
from pathlib import Path

import numpy as np
from blake3 import blake3
from threadpoolctl import threadpool_info

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.execution.interface import Job
from rollex.policies.exact import compare_exactly
from rollex.policies.synthetic import SyntheticDecoder, SyntheticPolicy
from rollex.protocol.errors import RollexError
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import Problem
from rollex.protocol.seeds import ALL_POSITIONS, build_position_seeds
from rollex.protocol.segments import Segment

# Environments come last, because some tests append one.
_ENTRY_POINTS = f"""
[rollex.rewards]
characters = {__name__}:count_characters
[rollex.policies]
faulty = {__name__}:FaultyPolicy
stepwise = {__name__}:FaultyStepwisePolicy
paced = {__name__}:PacedPolicy
one-seed = {__name__}:OneSeedPolicy
scripted = {__name__}:ScriptedPolicy
[rollex.environments]
faulty = {__name__}:FaultyEnvironment
constant = {__name__}:ConstantEnvironment
parity = {__name__}:ParityEnvironment
scaled = {__name__}:ScaledEnvironment
large = {__name__}:LargeEnvironment
"""


def create_job(sample_id, problem, token_counts=None):
    """Return a job with all its seeds. `token_counts` is keyed by version."""
    reservations = tuple(itertools.starmap(Segment, (token_counts or {0: ALL_POSITIONS}).items()))
    seeds = build_position_seeds(sample_id, bytes(8))
    return Job(sample_id, sample_id, problem, sample_id, None, b"", seeds, reservations)


def install_plugins(directory, monkeypatch):
    """Make the plug-ins of `_ENTRY_POINTS` loadable, here and in child processes."""
    metadata_directory = directory / "faulty_plugins-1.dist-info"
    metadata_directory.mkdir(parents=True)
    (metadata_directory / "METADATA").write_text("Name: faulty-plugins\nVersion: 1\n")
    (metadata_directory / "entry_points.txt").write_text(_ENTRY_POINTS)
    monkeypatch.syspath_prepend(directory)
    for path in (directory, Path(__file__).parents[2]):
        monkeypatch.setenv("PYTHONPATH", str(path), prepend=os.pathsep)


def count_characters(completions, **_):
    """It raises for a completion with "?" while the variable `FAULTY_REWARD` is set."""
    if "?" in completions[0] and os.environ.get("FAULTY_REWARD"):
        raise ValueError("planted")
    return [len(completions[0])]


def _inject_fault(stage, prompt):
    """A prompt such as "score crash" names a stage and its fault."""
    if prompt == f"{stage} raise":
        raise ValueError("planted")
    if prompt == f"{stage} crash":
        os._exit(7)
    if prompt == f"{stage} hang":
        # Exponential backtracking, during which the interpreter runs no other thread.
        re.fullmatch("(a*)*b", "a" * 100)
    if prompt == f"{stage} print":
        print("noise", flush=True)


class FaultyPolicy(SyntheticPolicy):
    """While the file `gate_path` exists, generation waits."""

    batch_size = 1
    create_decoder = None

    def __init__(self, gate_path=None, median_tokens=50):
        super().__init__(median_tokens)
        self._gate_path = gate_path

    def is_gate_closed(self):
        return self._gate_path and Path(self._gate_path).exists()

    def generate_tokens(self, weights, requests):
        while self.is_gate_closed():
            time.sleep(0.01)
        for request in requests:
            _inject_fault("generate", request.prompt)
            if request.prompt == "echo":
                threads = [pool["num_threads"] for pool in threadpool_info()]
                deltas = [(sorted(each.weights_hashes), each.buffer[:]) for each in weights.deltas]
                raise ValueError(
                    f"deltas {deltas}, weights {weights.buffer[:20]!r}, threads {threads}"
                )
        return super().generate_tokens(weights, requests)


class FaultyStepwisePolicy(FaultyPolicy):
    def create_decoder(self):
        return _FaultyDecoder(self)


class _FaultyDecoder(SyntheticDecoder):
    """Faults happen in a sequence's second step. A closed gate gets the IDs of those that wait."""

    def decode_step(self):
        started = {
            key: sequence for key, sequence in self._sequences.items() if sequence.token_count
        }
        if started == self._sequences and self._policy.is_gate_closed():
            Path(f"{self._policy._gate_path}.ids").write_text(str(sorted(started)))
            time.sleep(0.01)
            return {}
        for sequence in started.values():
            _inject_fault("generate", sequence.request.prompt)
        return super().decode_step()


class OneSeedPolicy(FaultyPolicy):
    """Like a `StepwisePolicy` that was written for 0.6.0."""

    uses_position_seeds = False

    def create_decoder(self):
        return object()


class PacedPolicy(FaultyPolicy):
    """While the gate is closed, a step takes 10 ms and adds one token."""

    def create_decoder(self):
        return _PacedDecoder(self)


class _PacedDecoder(SyntheticDecoder):
    def decode_step(self):
        if not self._policy.is_gate_closed():
            return super().decode_step()
        time.sleep(0.01)
        for sequence in self._sequences.values():
            if sequence.token_count < sequence.plan.token_count - 1:
                sequence.append_tokens(self._weights.weights_hash, 1)
        Path(f"{self._policy._gate_path}.ids").write_text(str(sorted(self._sequences)))
        return {}


class ScriptedPolicy:
    """Completes each prompt with the one of `completions` that the seed picks, in UTF-8."""

    batch_size = 1

    def __init__(self, completions):
        self._completions = completions

    def generate_tokens(self, weights, requests):
        texts = [self._completions[request.seed % len(self._completions)] for request in requests]
        rows = [np.array(list(text.encode()), np.uint32) for text in texts]
        return [Generation(row, -row.astype(np.float32) / 7, FinishReason.STOP) for row in rows]

    def verify_tokens(self, weights, requests, generations):
        return list(map(compare_exactly, generations, self.generate_tokens(weights, requests)))

    def decode_tokens(self, generation):
        return generation.token_ids.astype(np.uint8).tobytes().decode(errors="replace")

    def compute_fingerprint(self):
        return b"scripted"


class FaultyEnvironment(SyntheticEnvironment):
    """It refuses to load if the variable `FAULTY_SANDBOX` is "missing"."""

    def __init__(self, runs_code=False):
        if os.environ.get("FAULTY_SANDBOX") == "missing":
            raise RollexError("no sandbox is installed")
        super().__init__(problem_count=16)
        self.runs_code = runs_code

    def score_completion(self, problem, completion):
        _inject_fault("score", problem.prompt)
        if problem.prompt == "score nan":
            return Score(float("nan"))
        return super().score_completion(problem, completion)


class ConstantEnvironment(SyntheticEnvironment):
    def __init__(self, reward):
        super().__init__()
        self._reward = reward

    def score_completion(self, problem, completion):
        return Score(self._reward)


class ParityEnvironment(SyntheticEnvironment):
    """Rewards half of all texts, so that any policy has a gradient."""

    def score_completion(self, problem, completion):
        return Score(sum(completion.encode()) % 2)


class LargeEnvironment:
    """The reward is the problem's number times `scale` if its reference is whole."""

    is_deterministic, runs_code = True, False

    def __init__(self, problem_count=40, reference_bytes=1_000_000, first_number=1, scale=1):
        self._numbers = range(first_number, first_number + problem_count)
        self._reference_bytes, self._scale = reference_bytes, scale

    def load_problems(self):
        raise AssertionError("all references were loaded at once")

    def iterate_problems(self):
        return (Problem(str(number), self.create_reference(number)) for number in self._numbers)

    def create_reference(self, number):
        return {"tests": blake3(str(number).encode()).hexdigest(self._reference_bytes // 2)}

    def score_completion(self, problem, completion):
        number = int(problem.prompt)
        return Score(self._scale * number * (problem.reference == self.create_reference(number)))


class ScaledEnvironment(SyntheticEnvironment):
    """Rewards are `offset` and `offset + scale`. With `status`, every score has it."""

    def __init__(self, offset=0.0, scale=1.0, status="scored", problem_count=1024):
        super().__init__(problem_count)
        self._offset, self._scale, self._status = offset, scale, ScoreStatus(status)

    def score_completion(self, problem, completion):
        is_correct = super().score_completion(problem, completion).value
        return Score(self._offset + self._scale * is_correct, self._status)
