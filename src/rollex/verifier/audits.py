"""Runs re-executions. A mismatch must repeat after a self-test."""

import asyncio
import logging
import secrets
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from functools import partial

from prometheus_client import Counter

from rollex.execution.interface import Runner
from rollex.protocol.commands import Checks, Outcome, Verdict
from rollex.protocol.errors import RefusedError, RollexError
from rollex.protocol.manifests import Weights
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample
from rollex.verifier.leases import Lease, Leases
from rollex.verifier.prefixes import PrefixBudget
from rollex.verifier.probes import PolicyTest, ProbeError
from rollex.verifier.self_test import ErrorTest, SelfTest
from rollex.verifier.slots import VerifierSlots
from rollex.verifier.verdicts import (
    CheckBatch,
    MachineFaultError,
    WrongResultError,
    create_verdict,
    has_wrong_prefix,
    reexecute_samples,
    repeat_checks,
)
from rollex.verifier.weights import StalledReadError, VerifierWeights

logger = logging.getLogger(__name__)

_PREFIX_AUDITS = Counter("rollex_prefix_audits", "Re-executions of the first tokens of a sample")


class _Pin:
    """Keeps the version that a call used last, which is the one that its self-test needs."""

    def __init__(
        self,
        weights: VerifierWeights,
        checks: Checks,
        stack: AsyncExitStack,
        *,
        is_interruptible: bool,
    ) -> None:
        self.weights: Weights | None = None
        self._guard_wait = weights.interrupt_on_stall if is_interruptible else nullcontext
        self._source = weights
        self._expected_hashes = checks.weights_hashes
        self._stack = stack

    async def pin_version(self, version: int) -> Weights:
        if self.weights is None or self.weights.version != version:
            self.weights = None
            await self._stack.aclose()
            async with self._guard_wait():
                self.weights = await self._stack.enter_async_context(
                    self._source.use_version(version)
                )
            actual = self.weights.weights_hash
            # A ledger that has lost entries in a recovery publishes the same version numbers again.
            if actual != (expected := self._expected_hashes.get(version, actual)):
                raise WrongResultError(
                    f"version {version} has the hash {actual.hex()} here, but {expected.hex()} in "
                    "the ledger; a restart reads the ledger's versions"
                )
        return self.weights

    @asynccontextmanager
    async def use_version(self, version: int) -> AsyncIterator[Weights]:
        yield await self.pin_version(version)


class Auditor:
    def __init__(
        self,
        runner: Runner,
        problems: list[Problem],
        weights: VerifierWeights,
        slots: VerifierSlots,
        leases: Leases,
        self_test: SelfTest,
    ) -> None:
        self.prefix_budget = PrefixBudget(problems, secrets.SystemRandom())
        self._runner = runner
        self._problems = problems
        self._weights = weights
        self._slots = slots
        self._leases = leases
        self._self_test = self_test
        self._error_test = ErrorTest("policy")
        self._policy_test = PolicyTest(runner, problems, self_test.run.description.sampling)
        self._has_passed_first_test = False
        # With more calls than slots, one could pin the memory that a running call waits for, and
        # itself wait for that call's slot.
        self._pinning_calls = asyncio.Semaphore(runner.slot_count)
        self._spare_ids: set[int] = set()

    def record_checks(self, checks: Checks, requested_audit_count: int) -> None:
        self.prefix_budget.record_checks(checks, requested_audit_count)
        if checks.spare_count:
            self._spare_ids.update(each.sample_id for each in checks.audits[-checks.spare_count :])

    def forget_audit(self, sample_id: int) -> None:
        self._spare_ids.discard(sample_id)

    async def run_audits(self, batch: CheckBatch) -> list[Verdict]:
        """`batch` has one sample with segments, or any number on one version.

        It may grow until it has a slot.
        """
        # A later segment's version may be evicted before its turn, and a slot must not wait for a
        # store. Only one attempt gives up, since on a slow link each one could.
        with suppress(StalledReadError):
            return await self._run_attempt(batch, is_interruptible=True)
        return await self._run_attempt(batch, is_interruptible=False)

    async def audit_prefix(
        self, checks: Checks, sample: Sample, payload: bytes, token_count: int
    ) -> bool:
        """Return whether the prefix differs. Its rescore waits, so a stalled download ends it."""
        duration_s, is_wrong = 0.0, False
        with suppress(RollexError), self._leases.hold_lease([sample], is_audit=False):
            async with self._weights.interrupt_on_stall():
                await self._weights.fetch_version(sample.version)
            async with self._pinning_calls, AsyncExitStack() as stack:
                pin = _Pin(self._weights, checks, stack, is_interruptible=True)
                await pin.pin_version(sample.version)
                async with self._slots.semaphore:
                    started_at = time.monotonic()
                    is_wrong = await has_wrong_prefix(
                        self._runner, pin.use_version, self._problems, sample, payload, token_count
                    )
                    duration_s = time.monotonic() - started_at
            _PREFIX_AUDITS.inc()
        self.prefix_budget.end_audit(duration_s)
        return is_wrong

    async def _run_attempt(self, batch: CheckBatch, *, is_interruptible: bool) -> list[Verdict]:
        checks, samples, payloads = batch.checks, batch.samples, batch.payloads
        for version in [s.version for s in samples[0].segments] or [samples[0].version]:
            await self._weights.fetch_version(version)
        with self._leases.hold_lease(samples, is_audit=True) as lease:
            async with self._pinning_calls, AsyncExitStack() as stack:
                pin = _Pin(self._weights, checks, stack, is_interruptible=is_interruptible)
                await pin.pin_version(samples[0].version)
                async with self._slots.semaphore:
                    lease.started_at = time.monotonic()
                    await self._test_before_first_audit(pin, samples[0])
                    batch.has_started, lease.started_at = True, time.monotonic()
                    reexecute = partial(
                        reexecute_samples, self._runner, pin.use_version, self._problems
                    )
                    verdicts = await reexecute(samples, payloads)
                    duration_s = time.monotonic() - lease.started_at
                    self._record_spare_time(samples, duration_s)
                    if all(verdict.outcome is Outcome.PASS for verdict in verdicts):
                        self._leases.record_success(lease, duration_s)
                    if not await self._test_machine(pin, samples, payloads, verdicts):
                        return list(map(_replace_by_error, samples, verdicts))
                    lease.started_at = time.monotonic()
                    indexes = [i for i, v in enumerate(verdicts) if v.outcome is Outcome.FAIL]
                    verdicts = await repeat_checks(samples, payloads, verdicts, indexes, reexecute)
                    if checks.is_only_auditor and indexes:
                        return await self._confirm_failures(pin, batch, verdicts, lease)
                    return verdicts

    async def _confirm_failures(
        self, pin: _Pin, batch: CheckBatch, verdicts: list[Verdict], lease: Lease
    ) -> list[Verdict]:
        """No other host votes, so the decoder gives the second result. One for a worker bans it."""
        results, failed_worker_ids = [], set()
        for sample, payload, verdict in zip(batch.samples, batch.payloads, verdicts, strict=True):
            outcome = verdict.outcome
            if outcome is Outcome.FAIL and sample.worker_id not in failed_worker_ids:
                weights, lease.started_at = await pin.pin_version(sample.version), time.monotonic()
                outcome = await self._policy_test.regenerate_sample(weights, sample, payload)
            if outcome is Outcome.FAIL:
                failed_worker_ids.add(sample.worker_id)
            if outcome is verdict.outcome:
                results.append(verdict)
                continue
            detail = f"this machine's audit contradicts its own decoder: {verdict.detail}"
            logger.error("sample %d: %s; repair this verifier host", sample.sample_id, detail)
            results.append(create_verdict(sample, True, outcome, detail))
        return results

    async def _test_before_first_audit(self, pin: _Pin, sample: Sample) -> None:
        """The policy has had no payload yet, so none can be the cause of an error.

        Calls do not wait for each other's test, which may need the memory that they have pinned.
        """
        if not self._has_passed_first_test:
            await self._test_version(pin, sample, WrongResultError)
            assert pin.weights is not None
            await self._policy_test.check_altered_sample(pin.weights, is_required=True)
            self._has_passed_first_test = True

    async def _test_machine(
        self, pin: _Pin, samples: list[Sample], payloads: list[bytes], verdicts: list[Verdict]
    ) -> bool:
        """Return False if the policy fails on the pinned version, and works on another."""
        if pin.weights is None:
            return True
        outcomes = {verdict.outcome for verdict in verdicts}
        if Outcome.PASS in outcomes:
            await self._policy_test.check_altered_sample(pin.weights)
        if outcomes != {Outcome.PASS}:
            await self._self_test.check_policy(pin.weights)
            if not await self._test_version(pin, samples[0], MachineFaultError):
                return False
        # A reference may be of another version, so a mismatch also shows that the policy runs.
        version = pin.weights.version
        reexecute = partial(
            reexecute_samples, self._runner, lambda _: pin.use_version(version), self._problems
        )
        await self._error_test.check_errors(samples, payloads, verdicts, reexecute)
        if Outcome.ERROR in outcomes and self._error_test.has_only_errors:
            # The short sample has passed, so no payload has broken the process.
            return await self._test_version(pin, samples[0], WrongResultError, is_full_length=True)
        return True

    async def _test_version(
        self,
        pin: _Pin,
        sample: Sample,
        error_type: type[MachineFaultError],
        *,
        is_full_length: bool = False,
    ) -> bool:
        """Return whether the policy works on the pinned version. Raise if it works on no other."""
        assert pin.weights is not None
        version, newest_version = pin.weights.version, self._weights.newest_version
        check = partial(
            self._policy_test.check_honest_sample, sample=sample, is_full_length=is_full_length
        )
        try:
            await check(pin.weights)
        except ProbeError as error:
            detail = str(error)
        else:
            return True
        with suppress(ProbeError, RefusedError):
            other_version = newest_version if newest_version != version else version - 1
            if other_version >= 0:
                await check(await pin.pin_version(other_version))
                logger.warning("only version %d fails the self-test: %s", version, detail)
                return False
        raise error_type(detail)

    def _record_spare_time(self, samples: list[Sample], duration_s: float) -> None:
        spare_count = sum(sample.sample_id in self._spare_ids for sample in samples)
        if spare_count and self._runner.is_stepwise:
            self.prefix_budget.record_spare_time(duration_s * spare_count / len(samples))


def _replace_by_error(sample: Sample, verdict: Verdict) -> Verdict:
    if verdict.outcome is Outcome.PASS:
        return verdict
    return create_verdict(sample, True, Outcome.ERROR, "the policy fails on this version")
