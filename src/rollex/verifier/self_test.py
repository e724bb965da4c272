"""Tests of the verifier's own machine, whose faults would ban honest workers or reject samples."""

import asyncio
import time
from contextlib import nullcontext
from functools import partial

from msgspec.structs import replace

from rollex.execution.interface import Runner, UseVersion
from rollex.plugins import PluginError
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import decode_accepted_payload, encode_payload
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample
from rollex.verifier.verdicts import (
    MachineFaultError,
    create_verdict,
    reexecute_samples,
    rescore_samples,
)
from rollex.weights.parallel import compute_weights_hash, run_by_size

# Several, so that one payload whose scoring fails at random cannot stop the verifier.
REFERENCE_PAYLOAD_COUNT = 4
# Above any `mismatch_margin`, also once a low temperature has scaled it down.
_FORGED_LOG_PROBABILITY_ERROR = 1e9
# How long a scorer without a reference may report only errors.
_INITIAL_ERROR_TIMEOUT_S = 10.0
# A slower error may be the runner's timeout, which adapts to a slow scorer until a restart.
_MAX_FAST_ERROR_S = 1.0


class SelfTest:
    def __init__(
        self, runner: Runner, problems: list[Problem], expected_fingerprint: bytes
    ) -> None:
        self.has_only_scoring_errors = False
        self._errors_started_at: float | None = None
        self._runner = runner
        self._problems = problems
        self._expected_fingerprint = expected_fingerprint
        # The first payload that was scored for each of the first workers.
        self._references: dict[int, tuple[Sample, bytes]] = {}
        # Likewise for passed audits of samples that have one version.
        self._audit_references: dict[int, tuple[Sample, bytes]] = {}
        self._hash_lock = asyncio.Lock()
        # The `Weights` object that was last found intact, and when that test began. A reference
        # would keep an evicted version in memory.
        self._intact_id: int | None = None
        self._hashed_at = 0.0

    async def check_fingerprint(self) -> None:
        fingerprint = await self._runner.compute_fingerprint()
        if fingerprint != self._expected_fingerprint:
            raise RefusedError(
                Reason.SELF_TEST_FAILED,
                f"this machine computes fingerprint {fingerprint.hex()}, not "
                f"{self._expected_fingerprint.hex()}; as a verifier it would ban honest workers",
            )

    async def check_audits(
        self,
        weights: Weights,
        samples: list[Sample],
        payloads: list[bytes],
        verdicts: list[Verdict],
    ) -> None:
        """Raise `MachineFaultError` unless `verdicts`, just computed on `weights`, are reliable."""
        references = self._audit_references
        for sample, payload, verdict in zip(samples, payloads, verdicts, strict=True):
            is_reference = verdict.outcome is Outcome.PASS and not sample.segments
            if is_reference and len(references) < REFERENCE_PAYLOAD_COUNT:
                references.setdefault(sample.worker_id, (sample, payload))
        if any(verdict.outcome is not Outcome.PASS for verdict in verdicts):
            await self.check_policy(weights)
        if not references or all(verdict.outcome is not Outcome.ERROR for verdict in verdicts):
            return
        # A reference may be of another version, so a mismatch also shows that the policy runs.
        for sample, payload in list(references.values()):
            [verdict] = await reexecute_samples(
                self._runner, lambda _: nullcontext(weights), self._problems, [sample], [payload]
            )
            if verdict.outcome is not Outcome.ERROR:
                return
        raise MachineFaultError(f"the policy fails on payloads that it verified: {verdict.detail}")

    async def check_refutation(
        self, use_version: UseVersion, sample: Sample, payload: bytes, verdict: Verdict
    ) -> Verdict:
        """Return `verdict`, which contradicts a mismatch, or an error if a forgery gets it too."""
        [control] = await reexecute_samples(
            self._runner, use_version, self._problems, [sample], [_forge_first_token(payload)]
        )
        if control.outcome is not verdict.outcome:
            return verdict
        detail = f"this verifier is faulty: its outcome for a known forgery is {control.outcome}"
        return replace(create_verdict(sample, True, Outcome.ERROR, detail), is_too_lenient=True)

    async def check_policy(self, weights: Weights) -> None:
        """Raise `MachineFaultError` unless an audit that has just used `weights` is reliable."""
        try:
            # The runner gives this to the process that it used last, which ran the audit.
            await self.check_fingerprint()
            await self._check_hash(weights)
        except (RefusedError, PluginError) as error:
            raise MachineFaultError(f"the verifier's self-test failed: {error}") from error

    async def check_scorer(
        self,
        samples: list[Sample],
        payloads: list[bytes],
        verdicts: list[Verdict],
        duration_s: float,
    ) -> None:
        """Raise `MachineFaultError` if `verdicts` has an error that every reference now has too."""
        references = self._references
        for sample, payload, verdict in zip(samples, payloads, verdicts, strict=True):
            is_scored = verdict.outcome in (Outcome.PASS, Outcome.FAIL) or verdict.is_underclaim
            if is_scored and len(references) < REFERENCE_PAYLOAD_COUNT:
                references.setdefault(sample.worker_id, (sample, payload))
        self.has_only_scoring_errors = not references
        if not (errors := [verdict for verdict in verdicts if verdict.outcome is Outcome.ERROR]):
            return
        if not references:
            self._check_initial_error(errors[-1], duration_s)
            return
        for sample, payload in list(references.values()):
            [verdict] = await rescore_samples(self._runner, self._problems, [sample], [payload])
            if verdict.outcome is not Outcome.ERROR:
                return
        raise MachineFaultError(
            f"since sample {errors[0].sample_id}, the scorer fails on payloads that it scored: "
            f"{verdict.detail}"
        )

    def _check_initial_error(self, error: Verdict, duration_s: float) -> None:
        """The first payload may have broken the scorer until its process restarts."""
        if self._errors_started_at is None or duration_s > _MAX_FAST_ERROR_S:
            self._errors_started_at = time.monotonic()
        elif time.monotonic() - self._errors_started_at > _INITIAL_ERROR_TIMEOUT_S:
            raise MachineFaultError(
                f"the scorer has failed on every payload for {_INITIAL_ERROR_TIMEOUT_S:g} s: "
                f"{error.detail}"
            )

    async def _check_hash(self, weights: Weights) -> None:
        called_at = time.monotonic()
        async with self._hash_lock:
            if self._intact_id == id(weights) and self._hashed_at > called_at:
                return
            started_at, buffer = time.monotonic(), weights.buffer
            actual_hash = await run_by_size(len(buffer), partial(compute_weights_hash, buffer))
            if actual_hash != weights.weights_hash:
                raise MachineFaultError(
                    f"the weights of version {weights.version} no longer match their hash"
                )
            self._intact_id, self._hashed_at = id(weights), started_at


def _forge_first_token(payload: bytes) -> bytes:
    decoded = decode_accepted_payload(payload)
    token_ids = decoded.generation.token_ids.copy()
    log_probabilities = decoded.generation.log_probabilities.copy()
    token_ids[0] = abs(token_ids.item(0) - 1)
    log_probabilities[0] -= _FORGED_LOG_PROBABILITY_ERROR
    forged = replace(decoded.generation, token_ids=token_ids, log_probabilities=log_probabilities)
    return encode_payload(replace(decoded, generation=forged))
