"""Audits with a known result: of a sample that this machine generates, and of an altered copy.

They need no state, so a restart forgets no fault, and no volunteer's payload can make them fail.
"""

import secrets
import time
from collections.abc import Sequence
from contextlib import nullcontext
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from rollex.execution.interface import Failure, Job, Runner
from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.commands import Outcome
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation, Payload, decode_accepted_payload, encode_payload
from rollex.protocol.run import Problem, SamplingParameters
from rollex.protocol.samples import Sample
from rollex.protocol.seeds import KEY_BYTES, build_position_seeds
from rollex.protocol.segments import Segment
from rollex.verifier.leases import restart_hang_timer
from rollex.verifier.verdicts import WrongResultError

# No sample has this ID.
PROBE_SAMPLE_ID = 0
SHORT_TOKEN_COUNT = 16
# The policy may fail on some problems, and a floating-point one may doubt an honest sample.
_MAX_ATTEMPT_COUNT = 4
# The share of one slot's time for the audits of altered samples.
_ALTERED_TIME_SHARE = 0.02
# Fewer altered tokens could all be near ties, which a floating-point policy accepts.
_MIN_ALTERED_TOKEN_COUNT = 8
# A regenerated sample is this much longer in each round, so that an early difference ends it early.
_LENGTH_FACTOR = 4


class ProbeError(Exception):
    """Either this machine or the version is at fault: weights can overflow on every machine."""


class _Probe(NamedTuple):
    weights_hash: bytes
    job: Job
    generation: Generation


class PolicyTest:
    """Each method needs a slot. It takes the problem and the sampling of `sample` first."""

    def __init__(
        self, runner: Runner, problems: Sequence[Problem], sampling: SamplingParameters
    ) -> None:
        self._runner = runner
        self._problems = problems
        self._sampling = sampling
        # By `is_full_length`, the last one that matched.
        self._probes: dict[bool, _Probe] = {}
        self._next_altered_test_at = 0.0

    async def check_honest_sample(
        self, weights: Weights, sample: Sample, *, is_full_length: bool = False
    ) -> None:
        """Raise `ProbeError` unless this machine passes a sample that it has generated."""
        probe: _Probe | Failure | None = self._probes.get(is_full_length)
        problem_index = sample.problem_index
        for _ in range(_MAX_ATTEMPT_COUNT):
            if not isinstance(probe, _Probe) or probe.weights_hash != weights.weights_hash:
                job = self._create_job(sample, problem_index, is_full_length)
                probe = await self._generate_probe(weights, job)
            results = [probe] if isinstance(probe, Failure) else await self._audit(weights, probe)
            if mismatch := _find_result(results, Agreement.MISMATCH):
                raise ProbeError(
                    f"the policy finds a mismatch in a sample that it has generated: "
                    f"{mismatch.detail}. As a verifier it would vote against honest workers. If "
                    "the policy is your own, its decoder, `verify_tokens` and `start_replay` must "
                    "use the same request, including `position_seeds`"
                )
            others = [each for each in results if not _find_result([each], Agreement.MATCH)]
            if isinstance(probe, _Probe) and not others:
                self._probes[is_full_length] = probe
                return
            probe, problem_index = None, secrets.randbelow(len(self._problems))
        raise ProbeError(f"the policy cannot generate and pass a sample: {others[0].detail}")

    async def check_altered_sample(self, weights: Weights, *, is_required: bool = False) -> None:
        """Raise if this machine passes an altered sample.

        Unless `is_required`, it is skipped while another runs, or once its time is used up.
        """
        if (started_at := time.monotonic()) < self._next_altered_test_at and not is_required:
            return
        probe = self._probes[False]
        altered = probe._replace(generation=_alter_tokens(probe.generation))
        self._next_altered_test_at = float("inf")
        try:
            results = await self._audit(weights, altered)
        finally:
            duration_s = time.monotonic() - started_at
            self._next_altered_test_at = started_at + duration_s / _ALTERED_TIME_SHARE
        if _find_result(results, Agreement.MATCH):
            raise WrongResultError(
                "the policy passes a sample whose tokens were altered; as a verifier it would "
                "confirm forgeries"
            )

    async def regenerate_sample(self, weights: Weights, sample: Sample, payload: bytes) -> Outcome:
        """Return the outcome of `sample`, whose audit has failed, by the decoder's code path.

        `weights` are of its first version. A fault of audits that depends on the problem or the
        length then gives PASS if the decoder reproduces `payload`, and otherwise ERROR.
        """
        claimed = decode_accepted_payload(payload).generation
        problem, sampling = self._problems[sample.problem_index], sample.sampling or self._sampling
        # The decoder here has one version and no tool.
        shared_count = min(
            len(claimed.token_ids),
            *(each.token_count for each in claimed.segments[:1]),
            *(each.position for each in claimed.observations[:1]),
            sampling.max_tokens,
        )
        job = Job(PROBE_SAMPLE_ID, 0, Problem(problem.prompt, None), sample.seed, sampling)
        job = replace(job, position_seeds=build_position_seeds(sample.seed, sample.noise_key))
        limit = SHORT_TOKEN_COUNT
        while True:
            job = replace(
                job, sampling=replace(sampling, max_tokens=min(limit, sampling.max_tokens))
            )
            if isinstance(probe := await self._generate_probe(weights, job), Failure):
                return Outcome.FAIL
            token_ids = probe.generation.token_ids
            is_whole = len(token_ids) < limit or limit >= sampling.max_tokens
            # A policy may end a truncated sample with other tokens.
            count = shared_count if is_whole else min(shared_count, limit // 2)
            if not np.array_equal(token_ids[:count], claimed.token_ids[:count]):
                return Outcome.FAIL
            if is_whole or limit > len(claimed.token_ids) * 2:
                break
            limit *= _LENGTH_FACTOR
        own, expected = (
            encode_payload(Payload(each, None)) for each in (probe.generation, claimed)
        )
        if own == expected and problem.tool is None:
            return Outcome.PASS
        is_faulty = _find_result(await self._audit(weights, probe), Agreement.MISMATCH)
        return Outcome.ERROR if is_faulty else Outcome.FAIL

    def _create_job(self, sample: Sample, problem_index: int, is_full_length: bool) -> Job:
        sampling, seed = sample.sampling or self._sampling, secrets.randbits(63)
        if not is_full_length:
            sampling = replace(sampling, max_tokens=min(sampling.max_tokens, SHORT_TOKEN_COUNT))
        problem = Problem(self._problems[problem_index].prompt, None)
        position_seeds = build_position_seeds(seed, secrets.token_bytes(KEY_BYTES))
        return Job(PROBE_SAMPLE_ID, 0, problem, seed, sampling, position_seeds=position_seeds)

    async def _generate_probe(self, weights: Weights, job: Job) -> _Probe | Failure:
        restart_hang_timer()
        if isinstance(payload := await self._runner.generate_probe(weights, job), Failure):
            return payload
        return _Probe(weights.weights_hash, job, decode_accepted_payload(payload).generation)

    async def _audit(self, weights: Weights, probe: _Probe) -> list[Comparison | Failure]:
        """Audit it as a whole, and as a sample with segments is replayed."""
        runner, payload = self._runner, encode_payload(Payload(probe.generation, None))
        segments = [Segment(weights.version, len(probe.generation.token_ids))]
        restart_hang_timer()
        results = await runner.verify_payloads(weights, [probe.job], [payload])
        restart_hang_timer()
        replay_result = await runner.replay_payload(
            lambda _: nullcontext(weights), probe.job, payload, segments
        )
        return [*results, replay_result]


def _find_result(
    results: Sequence[Comparison | Failure], agreement: Agreement
) -> Comparison | None:
    comparisons = (each for each in results if isinstance(each, Comparison))
    return next((each for each in comparisons if each.agreement is agreement), None)


def _alter_tokens(generation: Generation) -> Generation:
    """Replace each token by a neighbour in the vocabulary, except the last, which may be a stop."""
    token_ids, count = generation.token_ids.copy(), max(1, len(generation.token_ids) - 1)
    token_ids[:count] = np.maximum(token_ids[:count], 1) - 1 + (token_ids[:count] == 0)
    offset = np.float32(count < _MIN_ALTERED_TOKEN_COUNT)
    return replace(
        generation, token_ids=token_ids, log_probabilities=generation.log_probabilities - offset
    )
