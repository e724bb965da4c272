"""The verifier process: takes checks from the ledger, runs them, and votes or abstains."""

import asyncio
import collections
import logging
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path
from typing import NamedTuple

from prometheus_client import Counter

from rollex.environments.stored import StoredProblems
from rollex.execution.interface import Runner
from rollex.execution.process import FingerprintChangedError
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.run_watcher import watch_run
from rollex.ledger.client.samples import read_check_payloads, read_live_payloads
from rollex.ledger.client.store_probe import StoreProbe
from rollex.protocol.commands import Checks, Outcome, ReportVerdicts, TakeChecks, Verdict
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import (
    MAX_SAMPLES_PER_COMMAND,
    NO_PAYLOAD_DETAIL,
    SAMPLES_PER_SHORT_COMMAND,
)
from rollex.protocol.queries import RunView
from rollex.protocol.records import RunDescription
from rollex.protocol.samples import Sample
from rollex.transport.batcher import Batcher
from rollex.verifier.audits import Auditor
from rollex.verifier.demand import compute_demand
from rollex.verifier.known_scores import KnownScores
from rollex.verifier.leases import Leases
from rollex.verifier.pools import Runners
from rollex.verifier.rescores import Rescorer
from rollex.verifier.self_test import SelfTest
from rollex.verifier.slots import SplitBatchError, VerifierSlots
from rollex.verifier.verdicts import CheckBatch, MachineFaultError, WrongResultError, create_verdict
from rollex.verifier.weights import VerifierWeights
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import attach_policy_file

logger = logging.getLogger(__name__)

_VERDICTS = Counter("rollex_verdicts", "Verdicts that were reported", ["check", "outcome"])

# Taking and reporting checks this often bounds the log entries that one verifier causes.
_COMMAND_INTERVAL_S = 0.05
# Well below the time after which the ledger assigns a silent verifier's checks again.
_IDLE_POLL_S = 1.0
_BUSY_POLL_S = 0.1
_STORE_PROBE_INTERVAL_S = 1.0
# Per poll, so that the reported audit capacity averages over a few seconds.
_CAPACITY_SMOOTHING = 1 / 32
# Per poll.
_LATENCY_DECAY = 0.75
_EXIT_REPORT_TIMEOUT_S = 1.0
# A verifier whose scorer has never worked takes one rescore at a time: with three errors on a
# sample that are not provisional, its host abstains.
_TAKES_PER_TRIAL_RESCORE = 2
# Reports are small, so with one at a time the ledger's latency would bound the rate of verdicts.
_MAX_CONCURRENT_REPORTS = MAX_SAMPLES_PER_COMMAND // SAMPLES_PER_SHORT_COMMAND


@dataclass(frozen=True)
class VerifierOptions:
    # Where weights and known scores are cached; None keeps them in memory.
    cache_directory: Path | None = None
    # For the stores that have the payloads; None if they are in this process.
    store_probe: StoreProbe | None = None
    # These three are as in `TakeChecks`. A standby downloads weights only for its audits.
    host: str = "localhost"
    peers: Sequence[str] = ()
    is_standby: bool = False
    tests_scoring_cases: bool = True
    # Whether the operator limits a threaded policy's memory. Its engine counts one copy of the
    # weights, and may use the rest.
    has_memory_limit: bool = False


class _Pool(NamedTuple):
    runner: Runner
    slots: VerifierSlots
    leases: Leases
    self_test: SelfTest


async def run_verifier(
    options: VerifierOptions,
    ledger: LedgerClient,
    blobs: BlobClient,
    create_runner: Callable[[RunDescription], Awaitable[Runner | Runners]],
    root_blobs: BlobClient | None = None,
) -> None:
    """Check one cell's samples until cancelled. Outside cell 0, `root_blobs` has the weights.

    A single `Runner` runs both kinds of check.
    """
    root_blobs = root_blobs or blobs
    async with aclosing(watch_run(ledger)) as views:
        view = await anext(views)
        source = BlobSource(partial(root_blobs.get_blobs, is_bulk=True))
        created = await create_runner(await attach_policy_file(source, view.run.description))
        runners = created if isinstance(created, Runners) else Runners(created, created)
        try:
            stored = await StoredProblems.fetch_all(ledger, source, view.run)
            pools, weights = [], None
            for runner in runners.list_distinct():
                tests_cases = options.tests_scoring_cases and runner is runners.rescore
                self_test = SelfTest(runner, stored, view.run, tests_cases=tests_cases)
                await self_test.check_at_start()
                slots = VerifierSlots(runner.slot_count, runner.batch_size)
                pools.append(_Pool(runner, slots, Leases(), self_test))
            if runners.audit is not None:
                directory, is_stepwise = options.cache_directory, runners.audit.is_stepwise
                weights = VerifierWeights(
                    root_blobs,
                    view,
                    directory,
                    updates_in_place=is_stepwise,
                    keeps_one_copy=options.has_memory_limit and view.run.description.is_threaded,
                )
                await weights.load()
            await _Verifier(options, ledger, blobs, stored, runners, pools, weights).run(views)
        finally:
            await runners.close()


class _Verifier:
    def __init__(
        self,
        options: VerifierOptions,
        ledger: LedgerClient,
        blobs: BlobClient,
        stored: StoredProblems,
        runners: Runners,
        pools: list[_Pool],
        weights: VerifierWeights | None,
    ) -> None:
        self._options = options
        self._ledger = ledger
        self._blobs = blobs
        self._stored = stored
        self._runners = runners
        self._pools = pools
        self._weights = weights
        self._next_probe_at = 0.0
        self._verifier_id = secrets.randbits(63)
        self._rescorer: Rescorer | None = None
        self._auditor: Auditor | None = None
        self._rescore_slots: VerifierSlots | None = None
        self._audit_slots: VerifierSlots | None = None
        for runner, slots, leases, self_test in pools:
            shared = slots, leases, self_test
            if runner is runners.rescore:
                known_scores = KnownScores(
                    options.cache_directory, self_test.run.description.run_id
                )
                self._rescorer = Rescorer(ledger, blobs, runner, stored, *shared, known_scores)
                self._rescore_slots = slots
            if runner is runners.audit and weights is not None:
                self._auditor = Auditor(runner, stored.problems, weights, *shared)
                self._audit_slots = slots
        self._audit_capacity = self._latency_s = 0.0
        self._tasks = asyncio.TaskGroup()
        # Checks taken and not finished, keyed by `is_audit`.
        self._open_counts = {False: 0, True: 0}
        # By version and its hash, the newest batch of audits without segments, until it ends.
        self._audit_batches: dict[tuple[int, bytes | None], CheckBatch] = {}
        self._verdicts = Batcher(
            self._report_verdicts, SAMPLES_PER_SHORT_COMMAND, _COMMAND_INTERVAL_S
        )

    async def run(self, views: AsyncIterator[RunView]) -> None:
        try:
            async with self._tasks as tasks:
                for _ in range(_MAX_CONCURRENT_REPORTS):
                    tasks.create_task(self._verdicts.run())
                tasks.create_task(self._take_checks())
                if self._weights is not None and not self._options.is_standby:
                    tasks.create_task(self._weights.prefetch_versions())
                async for view in views:
                    for pool in self._pools:
                        pool.self_test.run = view.run
                    tasks.create_task(self._stored.fetch_added_sets(view.run))
                    if self._weights is not None:
                        await self._weights.update_manifest(view.manifest)
        except ExceptionGroup as group:
            if (faults := group.subgroup(MachineFaultError)) is None:
                raise
            if isinstance(faults.exceptions[0], WrongResultError):
                await self._report_exit()
            raise faults.exceptions[0] from None
        except asyncio.CancelledError:
            await self._report_exit()
            raise

    def _build_poll(self, sequence: int) -> TakeChecks:
        options, open_counts = self._options, self._open_counts
        open_rescore_count = open_counts[False] - (
            self._rescorer.pending_count if self._rescorer else 0
        )
        demand = compute_demand(
            self._rescore_slots, self._audit_slots, open_rescore_count, open_counts[True]
        )
        weight = _CAPACITY_SMOOTHING if sequence else 1.0
        self._audit_capacity += weight * (demand.audit_capacity - self._audit_capacity)
        rescore_count = demand.rescore_count
        if self._rescorer is not None and self._rescorer.error_test.has_only_errors:
            is_due = sequence % _TAKES_PER_TRIAL_RESCORE == 0
            rescore_count = int(is_due and not open_rescore_count)
        renewals = [pool.leases.take_renewals() for pool in self._pools]
        return TakeChecks(
            options.host,
            self._verifier_id,
            sequence,
            round(self._audit_capacity),
            rescore_count,
            demand.audit_count,
            [sample_id for rescore_ids, _ in renewals for sample_id in rescore_ids],
            [sample_id for _, audit_ids in renewals for sample_id in audit_ids],
            [*options.peers],
            options.is_standby,
            (self._rescorer is not None, self._auditor is not None),
            demand.idle_audit_count,
            round(1000 * self._latency_s),
        )

    async def _take_checks(self) -> None:
        for sequence in count():
            await self._wait_for_stores()
            command = self._build_poll(sequence)
            # While checks are open, the counts in the command soon become too low.
            wait_s = _BUSY_POLL_S if any(self._open_counts.values()) else _IDLE_POLL_S
            next_take_at = (started_at := time.monotonic()) + _COMMAND_INTERVAL_S
            checks = await self._ledger.submit(command, wait_s=wait_s)
            latency_s = time.monotonic() - started_at - wait_s
            self._latency_s = max(latency_s, _LATENCY_DECAY * self._latency_s)
            await self._stored.fetch_missing(
                s.problem_index for s in (*checks.rescores, *checks.audits)
            )
            if self._auditor is not None:
                self._auditor.record_checks(checks, command.audit_count)
            for is_audit, samples in ((False, checks.rescores), (True, checks.audits)):
                if samples:
                    self._open_counts[is_audit] += len(samples)
                    self._tasks.create_task(self._start_checks(checks, is_audit))
            await asyncio.sleep(next_take_at - time.monotonic())

    async def _wait_for_stores(self) -> None:
        """A verifier that reaches no store is silent, so that the ledger stops waiting for it."""
        if (probe := self._options.store_probe) and time.monotonic() >= self._next_probe_at:
            await probe.wait_for_answer()
            self._next_probe_at = time.monotonic() + _STORE_PROBE_INTERVAL_S

    async def _start_checks(self, checks: Checks, is_audit: bool) -> None:
        samples = checks.audits if is_audit else checks.rescores
        # No timeout: an unreachable store must delay a sample, not reject it.
        # The second read is for samples that have ended, which must not delay the others.
        for read_payloads in (partial(read_live_payloads, is_local=True), read_check_payloads):
            payloads = await read_payloads(self._ledger, self._blobs, samples)
            pairs = list(zip(samples, payloads, strict=True))
            read_samples = [sample for sample, payload in pairs if payload is not None]
            start_calls = self._start_audits if is_audit else self._start_rescores
            start_calls(checks, read_samples, [each for each in payloads if each is not None])
            if not (samples := [sample for sample, payload in pairs if payload is None]):
                return
        for sample in samples:
            self._finish_check(create_verdict(sample, is_audit, Outcome.ERROR, NO_PAYLOAD_DETAIL))

    def _start_rescores(self, checks: Checks, samples: list[Sample], payloads: list[bytes]) -> None:
        assert self._rescore_slots is not None
        for part in self._rescore_slots.split_rescores(samples):
            batch = CheckBatch(checks, samples[part], payloads[part])
            self._tasks.create_task(self._run_checks(False, batch))

    def _start_audits(self, checks: Checks, samples: list[Sample], payloads: list[bytes]) -> None:
        """Audits join a batch that still waits for a slot, so a busy policy gets full batches."""
        runner = self._runners.audit
        assert runner is not None
        for sample, payload in zip(samples, payloads, strict=True):
            key = sample.version, checks.weights_hashes.get(sample.version)
            batch = None if sample.segments else self._audit_batches.get(key)
            if batch is None or batch.has_started or len(batch.samples) >= runner.batch_size:
                batch = CheckBatch(checks, [], [])
                self._tasks.create_task(self._run_checks(True, batch))
                if not sample.segments:
                    self._audit_batches[key] = batch
            batch.samples.append(sample)
            batch.payloads.append(payload)

    async def _run_batch(self, is_audit: bool, batch: CheckBatch) -> list[Verdict]:
        if not is_audit:
            assert self._rescorer is not None
            return await self._rescorer.run_rescores(batch)
        assert self._auditor is not None
        try:
            return await self._auditor.run_audits(batch)
        finally:
            batches = self._audit_batches.items()
            self._audit_batches = {key: each for key, each in batches if each is not batch}

    async def _run_checks(self, is_audit: bool, batch: CheckBatch) -> None:
        checks, samples, payloads = batch.checks, batch.samples, batch.payloads
        try:
            verdicts = await self._run_batch(is_audit, batch)
        except SplitBatchError:
            for sample, payload in zip(samples, payloads, strict=True):
                single = CheckBatch(checks, [sample], [payload])
                self._tasks.create_task(self._run_checks(is_audit, single))
            return
        except MachineFaultError:
            raise
        except FingerprintChangedError as error:
            raise WrongResultError(f"the verifier's self-test failed: {error}") from error
        except RollexError as error:
            verdicts = [create_verdict(s, is_audit, Outcome.ERROR, str(error)) for s in samples]
        auditor = self._auditor
        for sample, payload, verdict in zip(samples, payloads, verdicts, strict=True):
            is_eligible = not (is_audit or sample.is_reexecuted) and verdict.outcome is Outcome.PASS
            if is_eligible and auditor is not None and auditor.prefix_budget.is_audit_due:
                token_count = auditor.prefix_budget.start_audit(sample)
                audit = partial(auditor.audit_prefix, checks, sample, payload, token_count)
                self._tasks.create_task(self._audit_prefix(audit, verdict))
            else:
                self._finish_check(verdict)

    async def _audit_prefix(
        self, run_audit: Callable[[], Awaitable[bool]], rescore: Verdict
    ) -> None:
        """Report `rescore` afterwards, so that no check of a verified sample is pending."""
        rescore.needs_audit |= await run_audit()
        self._finish_check(rescore)

    def _finish_check(self, verdict: Verdict) -> None:
        self._open_counts[verdict.is_audit] -= 1
        if verdict.is_audit and self._auditor is not None:
            self._auditor.forget_audit(verdict.sample_id)
        self._verdicts.add_item(verdict)
        if verdict.outcome is not Outcome.PASS:
            logger.warning("sample %d: %s: %s", verdict.sample_id, verdict.outcome, verdict.detail)

    async def _report_verdicts(self, verdicts: list[Verdict]) -> None:
        host, limit = self._options.host, SAMPLES_PER_SHORT_COMMAND
        await self._ledger.submit(ReportVerdicts(host, self._verifier_id, verdicts, limit))
        tally = collections.Counter((verdict.is_audit, verdict.outcome) for verdict in verdicts)
        for (is_audit, outcome), verdict_count in tally.items():
            _VERDICTS.labels("audit" if is_audit else "rescore", outcome.value).inc(verdict_count)

    async def _report_exit(self) -> None:
        """Without this report, the ledger suspects the open checks' payloads of a crash."""
        command = ReportVerdicts(self._options.host, self._verifier_id, [], is_exiting=True)
        with suppress(RollexError):
            await self._ledger.submit(command, timeout_s=_EXIT_REPORT_TIMEOUT_S)
