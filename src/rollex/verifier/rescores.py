"""Runs rescores. A score that contradicts its worker's must repeat after a self-test."""

import asyncio
import time
from functools import partial

from rollex.environments.stored import StoredProblems
from rollex.execution.interface import Runner, ScorePendingError
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.samples import read_samples
from rollex.protocol.commands import Certainty, Checks, Outcome, Verdict
from rollex.protocol.limits import SCORE_TOLERANCE
from rollex.protocol.payloads import decode_reported_score
from rollex.protocol.samples import Sample
from rollex.verifier.known_scores import KnownScores
from rollex.verifier.leases import Leases
from rollex.verifier.self_test import ErrorTest, SelfTest
from rollex.verifier.slots import SplitBatchError, VerifierSlots
from rollex.verifier.verdicts import (
    CheckBatch,
    create_verdict,
    fetch_and_rescore,
    is_provisional_error,
    repeat_checks,
)

_PENDING_POLL_INTERVAL_S = 1.0


class Rescorer:
    def __init__(
        self,
        ledger: LedgerClient,
        blobs: BlobClient,
        runner: Runner,
        stored: StoredProblems,
        slots: VerifierSlots,
        leases: Leases,
        self_test: SelfTest,
        known_scores: KnownScores,
    ) -> None:
        self.error_test = ErrorTest("scorer")
        # The rescores that wait for the runner's full timeout. They have no slot and no lease.
        self.pending_count = 0
        self._known_scores = known_scores
        self._read_samples = partial(read_samples, ledger, blobs, is_local=True)
        self._rescore = partial(fetch_and_rescore, runner, stored)
        self._slots = slots
        self._leases = leases
        self._self_test = self_test

    async def run_rescores(self, batch: CheckBatch) -> list[Verdict]:
        """Raise `SplitBatchError` if the samples must be scored one by one."""
        is_pending = False
        try:
            while True:
                try:
                    return await self._run_attempt(batch, is_pending=is_pending)
                except ScorePendingError:
                    if len(batch.samples) > 1:
                        raise SplitBatchError from None
                    self.pending_count += not is_pending
                    is_pending = True
                await asyncio.sleep(_PENDING_POLL_INTERVAL_S)
        finally:
            self.pending_count -= is_pending

    async def _run_attempt(self, batch: CheckBatch, *, is_pending: bool) -> list[Verdict]:
        checks, samples, payloads = batch.checks, batch.samples, batch.payloads
        with self._leases.hold_lease(samples, is_audit=False) as lease:
            async with self._slots.reserve_for_scoring(samples) as batch_timeout:
                is_slow = is_pending or samples[0].worker_id in self._slots.slow_worker_ids
                if len(samples) == 1 and is_slow and await self._is_obsolete(checks, samples[0]):
                    detail = "the sample has ended"
                    return [create_verdict(samples[0], False, Outcome.ERROR, detail)]
                lease.started_at = time.monotonic()
                verdicts = await self._rescore(samples, payloads)
                duration_s = time.monotonic() - lease.started_at
                if batch_timeout is not None:
                    batch_timeout.reschedule(None)
                errors = [verdict for verdict in verdicts if verdict.outcome is Outcome.ERROR]
                await self.error_test.check_errors(samples, payloads, verdicts, self._rescore)
                if not errors:
                    self._leases.record_success(lease, duration_s)
                elif self.error_test.has_only_errors:
                    self.error_test.check_initial_error(errors[-1], duration_s)
                    await self._mark_own_errors(samples, verdicts)
                verdicts = await self._confirm_scores(samples, payloads, verdicts)
        self._known_scores.record_scores(samples, payloads, verdicts)
        self._slots.record_batch_time(len(samples), duration_s)
        if len(samples) == 1:
            self._slots.record_split_time(samples[0].sample_id, duration_s)
            is_slow = self._slots.record_scoring_time(samples[0].worker_id, duration_s)
            verdicts[0].needs_audit = is_slow
        return verdicts

    async def _mark_own_errors(self, samples: list[Sample], verdicts: list[Verdict]) -> None:
        """A scorer that has never worked in this process must not abstain on sound payloads."""
        for sample, verdict in zip(samples, verdicts, strict=True):
            is_final = verdict.outcome is Outcome.ERROR and not is_provisional_error(verdict)
            if is_final and not await self._self_test.can_score_text(sample):
                verdict.certainty = Certainty.VARIABLE

    async def _confirm_scores(
        self, samples: list[Sample], payloads: list[bytes], verdicts: list[Verdict]
    ) -> list[Verdict]:
        disputed_indexes, has_unreported_score = [], False
        for index, verdict in enumerate(verdicts):
            is_scored = verdict.outcome in (Outcome.PASS, Outcome.FAIL)
            if not is_scored or verdict.certainty is Certainty.SUBJECTIVE:
                continue
            if (reported_score := decode_reported_score(payloads[index])[0]) is None:
                has_unreported_score = True
            elif abs(reported_score - verdict.reward) > SCORE_TOLERANCE:
                disputed_indexes.append(index)
        if disputed_indexes or has_unreported_score:
            can_ban = any(verdict.outcome is Outcome.FAIL for verdict in verdicts)
            await self._self_test.check_scorer(is_disputed=bool(disputed_indexes), can_ban=can_ban)
        if disputed_indexes:
            await self._self_test.check_known_scores(
                self._known_scores, self._rescore, can_ban=can_ban
            )
        indexes = [i for i in disputed_indexes if verdicts[i].certainty is Certainty.REPRODUCIBLE]
        return await repeat_checks(samples, payloads, verdicts, indexes, self._rescore)

    async def _is_obsolete(self, checks: Checks, sample: Sample) -> bool:
        """Before scoring that is likely to be slow, ask whether a ban has ended `sample`."""
        if sample.sample_id in checks.suspected_rescore_ids:
            return False
        [record] = await self._read_samples([sample.sample_id])
        return record is None or record.state.is_terminal
