"""The verifier process: takes checks from the ledger, runs them and reports verdicts."""

import asyncio
import collections
import logging
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from pathlib import Path

from msgspec.structs import replace
from prometheus_client import Counter

from rollex.environments.stored import StoredProblems
from rollex.execution.interface import Runner, UseVersion
from rollex.execution.process import FingerprintChangedError
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.run_watcher import watch_run
from rollex.ledger.client.samples import read_check_payloads, read_live_payloads, read_samples
from rollex.ledger.client.store_probe import StoreProbe
from rollex.protocol.commands import AssignedChecks, Outcome, ReportVerdicts, TakeChecks, Verdict
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND, SAMPLES_PER_SHORT_COMMAND
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import decode_accepted_payload
from rollex.protocol.queries import RunView
from rollex.protocol.records import RunDescription
from rollex.protocol.samples import Sample
from rollex.transport.batcher import Batcher
from rollex.verifier.controls import Controls
from rollex.verifier.prefixes import PrefixBudget
from rollex.verifier.self_test import SelfTest
from rollex.verifier.slots import SplitBatchError, VerifierSlots
from rollex.verifier.verdicts import (
    MachineFaultError,
    create_suspicion,
    create_verdict,
    has_agreed_with_worker,
    has_wrong_prefix,
    reexecute_samples,
    rescore_samples,
    suppress_check_errors,
)
from rollex.verifier.weights import VerifierWeights
from rollex.weights.cache.sources import BlobSource

logger = logging.getLogger(__name__)

_VERDICTS = Counter("rollex_verdicts", "Verdicts that were reported", ["check", "outcome"])
_PREFIX_AUDITS = Counter("rollex_prefix_audits", "Re-executions of the first tokens of a sample")

# Taking and reporting checks this often bounds the log entries that one verifier causes.
_COMMAND_INTERVAL_S = 0.05
# Well below the time after which the ledger assigns a silent verifier's checks again.
_IDLE_POLL_S = 1.0
_BUSY_POLL_S = 0.1
_STORE_PROBE_INTERVAL_S = 1.0
# Rescores are short, so each unit of capacity queues several.
_RESCORES_PER_CAPACITY = 32
# A verifier whose scorer has never worked leaves its retries to others: three reject a sample.
_TAKES_PER_TRIAL_RESCORE = 2
# Reports are small, so with one at a time the ledger's latency would bound the rate of verdicts.
_MAX_CONCURRENT_REPORTS = MAX_SAMPLES_PER_COMMAND // SAMPLES_PER_SHORT_COMMAND


@dataclass(frozen=True)
class VerifierOptions:
    # Where weights are cached; None keeps them in memory.
    cache_directory: Path | None = None
    # For the stores that have the payloads; None if they are in this process.
    store_probe: StoreProbe | None = None


async def run_verifier(
    options: VerifierOptions,
    ledger: LedgerClient,
    blobs: BlobClient,
    create_runner: Callable[[RunDescription], Awaitable[Runner]],
    root_blobs: BlobClient | None = None,
) -> None:
    """Check one cell's samples until cancelled. Outside cell 0, `root_blobs` has the weights."""
    root_blobs = root_blobs or blobs
    async with aclosing(watch_run(ledger)) as views:
        view = await anext(views)
        runner = await create_runner(view.run.description)
        try:
            source = BlobSource(partial(root_blobs.get_blobs, is_bulk=True))
            stored = await StoredProblems.fetch_all(ledger, source, view.run)
            self_test = SelfTest(runner, stored.problems, view.run.description.fingerprint)
            await self_test.check_fingerprint()
            weights = VerifierWeights(
                root_blobs, view, options.cache_directory, updates_in_place=runner.is_stepwise
            )
            await weights.load()
            verifier = _Verifier(
                ledger, blobs, runner, stored, weights, self_test, options.store_probe
            )
            await verifier.run(views)
        except* MachineFaultError as group:
            raise group.exceptions[0] from None
        finally:
            await runner.close()


@dataclass
class _Overclaim:
    """A rescore that gave `score`, below the claim. The scorer may now be too low for all."""

    sample: Sample
    score: float
    # Set once the scorer has given a higher score, or its controls have shown no fault.
    is_scorer_cleared: asyncio.Event = field(default_factory=asyncio.Event)
    has_started_controls: bool = False


class _Verifier:
    def __init__(
        self,
        ledger: LedgerClient,
        blobs: BlobClient,
        runner: Runner,
        stored: StoredProblems,
        weights: VerifierWeights,
        self_test: SelfTest,
        store_probe: StoreProbe | None,
    ) -> None:
        self._ledger = ledger
        self._blobs = blobs
        self._runner = runner
        self._stored = stored
        self._problems = stored.problems
        self._weights = weights
        self._self_test = self_test
        self._store_probe = store_probe
        self._next_probe_at = 0.0
        self._verifier_id = secrets.randbits(63)
        self._controls = Controls(ledger, blobs, runner, stored.problems, self._verifier_id)
        self._slots = VerifierSlots(runner.slot_count)
        self._prefix_budget = PrefixBudget(stored.problems, secrets.SystemRandom())
        self._spare_audit_ids: set[int] = set()
        self._overclaim: _Overclaim | None = None
        # Each gets the result of the next `TakeChecks` that is submitted.
        self._poll_futures: list[asyncio.Future[AssignedChecks]] = []
        # Checks taken and not finished, keyed by `is_audit`.
        self._open_counts = {False: 0, True: 0}
        self._verdicts = Batcher(
            self._report_verdicts, SAMPLES_PER_SHORT_COMMAND, _COMMAND_INTERVAL_S
        )

    async def run(self, views: AsyncIterator[RunView]) -> None:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(_MAX_CONCURRENT_REPORTS):
                tasks.create_task(self._verdicts.run())
            tasks.create_task(self._take_checks(tasks))
            tasks.create_task(self._weights.prefetch_versions())
            async for view in views:
                tasks.create_task(self._stored.fetch_added_sets(view.run))
                await self._weights.update_manifest(view.manifest)

    async def _take_checks(self, tasks: asyncio.TaskGroup) -> None:
        capacity = self._runner.slot_count * self._runner.batch_size
        max_rescore_count = min(_RESCORES_PER_CAPACITY * capacity, 2 * MAX_SAMPLES_PER_COMMAND)
        for sequence in count():
            await self._wait_for_stores()
            rescore_count = max_rescore_count - self._open_counts[False]
            if self._self_test.has_only_scoring_errors:
                is_due = sequence % _TAKES_PER_TRIAL_RESCORE == 0
                rescore_count = int(is_due and not self._open_counts[False])
            command = TakeChecks(
                self._verifier_id,
                sequence,
                capacity,
                min(rescore_count, MAX_SAMPLES_PER_COMMAND),
                min(capacity - self._open_counts[True], MAX_SAMPLES_PER_COMMAND),
                self._weights.is_download_stalled,
            )
            # While checks are open, the counts in the command soon become too low.
            wait_s = _BUSY_POLL_S if any(self._open_counts.values()) else _IDLE_POLL_S
            next_take_at = time.monotonic() + _COMMAND_INTERVAL_S
            futures, self._poll_futures = self._poll_futures, []
            checks = await self._ledger.submit(command, wait_s=wait_s)
            for future in futures:
                if not future.cancelled():
                    future.set_result(checks)
            await self._stored.fetch_missing(
                s.problem_index for s in (*checks.rescores, *checks.audits)
            )
            self._prefix_budget.record_checks(checks, command.audit_count)
            if checks.spare_count and self._runner.is_stepwise:
                self._spare_audit_ids |= {s.sample_id for s in checks.audits[-checks.spare_count :]}
            for is_audit, samples in ((False, checks.rescores), (True, checks.audits)):
                if samples:
                    self._open_counts[is_audit] += len(samples)
                    tasks.create_task(self._start_checks(tasks, checks, is_audit))
            await asyncio.sleep(next_take_at - time.monotonic())

    async def _wait_for_stores(self) -> None:
        """A verifier that reaches no store is silent, so that the ledger stops waiting for it."""
        if self._store_probe is not None and time.monotonic() >= self._next_probe_at:
            await self._store_probe.wait_for_answer()
            self._next_probe_at = time.monotonic() + _STORE_PROBE_INTERVAL_S

    async def _start_checks(
        self, tasks: asyncio.TaskGroup, checks: AssignedChecks, is_audit: bool
    ) -> None:
        samples = checks.audits if is_audit else checks.rescores
        # No timeout: an unreachable store must delay a sample, not reject it.
        # The second read is for samples that have ended, which must not delay the others.
        for read_payloads in (partial(read_live_payloads, is_local=True), read_check_payloads):
            payloads = await read_payloads(self._ledger, self._blobs, samples)
            pairs = list(zip(samples, payloads, strict=True))
            self._start_calls(tasks, checks, is_audit, [(s, p) for s, p in pairs if p is not None])
            if not (samples := [sample for sample, payload in pairs if payload is None]):
                return
        for sample in samples:
            self._finish_check(create_verdict(sample, is_audit, Outcome.ERROR, "no payload"))

    def _start_calls(
        self,
        tasks: asyncio.TaskGroup,
        checks: AssignedChecks,
        is_audit: bool,
        pairs: list[tuple[Sample, bytes]],
    ) -> None:
        calls: dict[int | None, list[tuple[Sample, bytes]]] = collections.defaultdict(list)
        for sample, payload in pairs:
            if is_audit and decode_accepted_payload(payload).generation.segments:
                tasks.create_task(self._run_checks(checks, sample.version, [(sample, payload)]))
            else:
                calls[sample.version if is_audit else None].append((sample, payload))
        size = self._runner.batch_size
        for version, items in calls.items():
            for start in range(0, len(items), size):
                tasks.create_task(self._run_checks(checks, version, items[start : start + size]))

    async def _run_checks(
        self,
        checks: AssignedChecks,
        version: int | None,
        items: list[tuple[Sample, bytes]],
        *,
        is_repeat: bool = False,
    ) -> None:
        """Re-execute on `version`, or rescore if it is None."""
        samples, payloads = [item[0] for item in items], [item[1] for item in items]
        try:
            if version is None:
                verdicts = await self._rescore(checks, samples, payloads)
            else:
                verdicts = await self._reexecute(checks, version, samples, payloads)
        except SplitBatchError:
            await asyncio.gather(*(self._run_checks(checks, None, [item]) for item in items))
            return
        except MachineFaultError:
            raise
        except FingerprintChangedError as error:
            raise MachineFaultError(f"the verifier's self-test failed: {error}") from error
        except RollexError as error:
            is_audit = version is not None
            verdicts = [create_verdict(s, is_audit, Outcome.ERROR, str(error)) for s in samples]
            if is_audit and isinstance(error, RefusedError) and error.reason is Reason.NOT_FOUND:
                verdicts = [replace(verdict, has_no_weights=True) for verdict in verdicts]
        overclaim = self._update_overclaim(samples, verdicts) if version is None else None
        verdicts = await self._recheck_sole_failures(checks, version is not None, verdicts)
        prefix_audits, confirmations, unclaimed_items = [], [], []
        for (sample, payload), verdict in zip(items, verdicts, strict=True):
            is_scored = verdict.outcome is Outcome.PASS or verdict.is_underclaim
            is_eligible = version is None and is_scored
            if (
                is_eligible
                and overclaim
                and not is_repeat
                and verdict.reward <= overclaim.score
                and verdict.reward != decode_accepted_payload(payload).score
            ):
                unclaimed_items.append((sample, payload))
            elif is_eligible and not sample.is_reexecuted and self._prefix_budget.is_audit_due:
                token_count = self._prefix_budget.start_audit(sample)
                prefix_audits.append(self._audit_prefix(sample, payload, token_count, verdict))
            elif (
                version is None
                and not checks.is_sole_scorer
                and _find_unconfirmed_failure(checks, False, [verdict])
            ):
                confirmations.append(self._confirm_overclaim(checks, sample, payload, verdict))
            else:
                self._finish_check(verdict)
        if overclaim and unclaimed_items:
            confirmations.append(self._repeat_rescores(checks, overclaim, unclaimed_items))
            confirmations.append(self._clear_scorer(checks, overclaim))
        if prefix_audits or confirmations:
            await asyncio.gather(*prefix_audits, *confirmations)

    def _update_overclaim(
        self, samples: list[Sample], rescores: list[Verdict]
    ) -> _Overclaim | None:
        """Return the overclaim since which nothing has cleared the scorer."""
        for sample, verdict in zip(samples, rescores, strict=True):
            last = self._overclaim
            if last and verdict.reward <= last.score:
                continue
            if verdict.outcome in (Outcome.FAIL, Outcome.SUSPECTED):
                self._overclaim = _Overclaim(sample, verdict.reward)
            elif last and verdict.outcome is Outcome.PASS:
                self._end_overclaim(last)
        return self._overclaim

    def _end_overclaim(self, overclaim: _Overclaim) -> None:
        overclaim.is_scorer_cleared.set()
        if self._overclaim is overclaim:
            self._overclaim = None

    async def _clear_scorer(self, checks: AssignedChecks, overclaim: _Overclaim) -> None:
        if not overclaim.has_started_controls:
            overclaim.has_started_controls = True
            slot = self._slots.semaphore
            await self._controls.check_scorer(overclaim.sample, overclaim.score, checks, slot)
            self._end_overclaim(overclaim)

    async def _repeat_rescores(
        self, checks: AssignedChecks, overclaim: _Overclaim, items: list[tuple[Sample, bytes]]
    ) -> None:
        """No claim supports the low scores of `items`, and a fault may end during the wait."""
        await overclaim.is_scorer_cleared.wait()
        await self._run_checks(checks, None, items, is_repeat=True)

    async def _confirm_overclaim(
        self, checks: AssignedChecks, sample: Sample, payload: bytes, failure: Verdict
    ) -> None:
        """Report `failure` after its controls. Their search must not delay other checks."""
        self._open_counts[False] -= 1
        slot, rescore = (
            self._slots.semaphore,
            partial(rescore_samples, self._runner, self._problems),
        )
        repeat: Verdict | None = None

        async def repeat_failure() -> None:
            nonlocal repeat
            [repeat] = await _repeat_failures([sample], [payload], [failure], rescore)

        await self._controls.check_scorer(sample, failure.reward, checks, slot, repeat_failure)
        if repeat is None:
            async with slot:
                await repeat_failure()
        self._add_verdict(repeat or failure)

    async def _recheck_sole_failures(
        self, checks: AssignedChecks, is_audit: bool, verdicts: list[Verdict]
    ) -> list[Verdict]:
        """Make failures suspicions if another verifier has become available since `checks`."""
        if not (_is_sole_verifier(checks, is_audit) and _find_failed_sample(verdicts)):
            return verdicts
        self._poll_futures.append(future := asyncio.get_running_loop().create_future())
        if _is_sole_verifier(await future, is_audit):
            return verdicts
        return [create_suspicion(v) if v.outcome is Outcome.FAIL else v for v in verdicts]

    async def _audit_prefix(
        self, sample: Sample, payload: bytes, token_count: int, rescore: Verdict
    ) -> None:
        """Report `rescore` afterwards, so that no check of a verified sample is pending."""
        started_at, is_wrong, weights = None, False, self._weights
        with suppress(RollexError):
            await weights.fetch_version(sample.version)
            async with self._slots.semaphore:
                started_at = time.monotonic()
                is_wrong = await has_wrong_prefix(
                    self._runner, weights.use_version, self._problems, sample, payload, token_count
                )
            _PREFIX_AUDITS.inc()
        self._prefix_budget.end_audit(0 if started_at is None else time.monotonic() - started_at)
        rescore.needs_audit |= is_wrong
        self._finish_check(rescore)

    async def _rescore(
        self, checks: AssignedChecks, samples: list[Sample], payloads: list[bytes]
    ) -> list[Verdict]:
        async with self._slots.reserve_for_scoring(samples):
            is_optional = samples[0].sample_id not in checks.confirming_rescore_ids
            if len(samples) == 1 and is_optional and await self._is_obsolete(samples[0]):
                return [create_verdict(samples[0], False, Outcome.ERROR, "the sample has ended")]
            started_at = time.monotonic()
            verdicts = await rescore_samples(self._runner, self._problems, samples, payloads)
            duration_s = time.monotonic() - started_at
            if len(verdicts) == 1:
                verdicts[0].needs_audit = self._slots.record_scoring_time(
                    samples[0].worker_id, duration_s
                )
            await self._self_test.check_scorer(samples, payloads, verdicts, duration_s)
            self._controls.record_passes(verdicts)
            # A sole verifier keeps the slot: no other one has supported its score.
            if checks.is_sole_scorer and (
                failed := _find_unconfirmed_failure(checks, False, verdicts)
            ):
                # The worker's samples are held during the controls and the next poll.
                for verdict in verdicts:
                    is_first = verdict.sample_id not in checks.confirming_rescore_ids
                    if verdict.outcome is Outcome.FAIL and is_first:
                        self._add_verdict(create_suspicion(verdict))
                score = verdicts[samples.index(failed)].reward
                await self._controls.check_scorer(failed, score, checks)
                rescore = partial(rescore_samples, self._runner, self._problems)
                verdicts = await _repeat_failures(samples, payloads, verdicts, rescore)
            for index, (sample, verdict) in enumerate(zip(samples, verdicts, strict=True)):
                is_disputed = sample.sample_id in checks.confirming_rescore_ids
                if is_disputed and verdict.outcome is Outcome.PASS:
                    verdicts[index] = await self._controls.check_refutation(sample, verdict)
                    await self._exit_if_too_lenient(verdicts[index])
                elif verdict.is_underclaim:
                    await self._controls.check_underclaim(sample, verdict.reward)
        # `rescore_samples` has repeated each overclaim, so a sole verifier has confirmed it.
        for index, verdict in enumerate(verdicts):
            is_confirmed = (
                checks.is_sole_scorer or verdict.sample_id in checks.confirming_rescore_ids
            )
            if verdict.outcome is Outcome.FAIL and not is_confirmed:
                verdicts[index] = create_suspicion(verdict)
        return verdicts

    async def _is_obsolete(self, sample: Sample) -> bool:
        """Before scoring that is likely to be slow, ask whether a ban has ended `sample`."""
        if sample.worker_id not in self._slots.slow_worker_ids:
            return False
        [record] = await read_samples(self._ledger, self._blobs, [sample.sample_id], is_local=True)
        return record is None or record.state.is_terminal

    async def _reexecute(
        self, checks: AssignedChecks, version: int, samples: list[Sample], payloads: list[bytes]
    ) -> list[Verdict]:
        await self._weights.fetch_version(version)
        for segment in decode_accepted_payload(payloads[0]).generation.segments:
            await self._weights.fetch_version(segment.version)
        last_weights: Weights | None = None

        @asynccontextmanager
        async def use_version(version: int) -> AsyncIterator[Weights]:
            """A mismatch ends a replay, so the self-test needs only the last version."""
            nonlocal last_weights
            if last_weights is None or last_weights.version != version:
                last_weights = None
                await pin.aclose()
                last_weights = await pin.enter_async_context(self._weights.use_version(version))
                _check_weights_hash(last_weights, checks)
            yield last_weights

        async def run_audits(samples: list[Sample], payloads: list[bytes]) -> list[Verdict]:
            started_at = time.monotonic()
            verdicts = await reexecute_samples(
                self._runner, use_version, self._problems, samples, payloads
            )
            spare_share = sum(s.sample_id in self._spare_audit_ids for s in samples) / len(samples)
            self._prefix_budget.record_spare_time(spare_share * (time.monotonic() - started_at))
            self._controls.record_passes(verdicts)
            if last_weights:
                await self._self_test.check_audits(last_weights, samples, payloads, verdicts)
            return verdicts

        async with self._slots.semaphore, AsyncExitStack() as pin:
            verdicts = await run_audits(samples, payloads)
            # By worker ID: one confirmed failure bans the worker.
            repeated_indexes: dict[int, int] = {}
            for index, (sample, verdict) in enumerate(zip(samples, verdicts, strict=True)):
                is_confirmed = sample.sample_id in checks.confirming_audit_ids
                if verdict.outcome is Outcome.FAIL and not is_confirmed:
                    verdicts[index] = create_suspicion(verdict)
                    if checks.is_sole_auditor:
                        repeated_indexes.setdefault(sample.worker_id, index)
                elif verdict.outcome is Outcome.DOUBTFUL or (
                    is_confirmed and verdict.outcome is Outcome.PASS
                ):
                    verdicts[index] = await self._check_detects_forgery(
                        checks, use_version, sample, payloads[index], verdict
                    )
            # The ledger would assign these again too, but not once their version has expired.
            for index in repeated_indexes.values():
                self._add_verdict(verdicts[index])
            for index in repeated_indexes.values():
                [verdicts[index]] = await run_audits([samples[index]], [payloads[index]])
            if failed := _find_unconfirmed_failure(checks, True, verdicts):
                await self._controls.check_policy(failed, use_version, checks)
                reexecute = partial(reexecute_samples, self._runner, use_version, self._problems)
                verdicts = await _repeat_failures(samples, payloads, verdicts, reexecute)
        return verdicts

    async def _check_detects_forgery(
        self,
        checks: AssignedChecks,
        use_version: UseVersion,
        sample: Sample,
        payload: bytes,
        verdict: Verdict,
    ) -> Verdict:
        """`verdict` would overrule an earlier or later mismatch. Return the one to report."""
        tested = await self._self_test.check_refutation(use_version, sample, payload, verdict)
        if tested.is_too_lenient and sample.sample_id not in checks.confirming_audit_ids:
            # A payload whose logits overflow is doubtful on a correct verifier, forged or not.
            has_passed_control = await self._controls.check_policy(sample, use_version, checks)
            if checks.is_sole_auditor:
                return verdict
            if has_passed_control:
                return tested
        await self._exit_if_too_lenient(tested)
        return tested

    async def _exit_if_too_lenient(self, verdict: Verdict) -> None:
        """The report lets another verifier confirm its own mismatch at once."""
        if verdict.is_too_lenient:
            await self._report_verdicts([verdict])
            raise MachineFaultError(f"sample {verdict.sample_id}: {verdict.detail}")

    def _finish_check(self, verdict: Verdict) -> None:
        self._open_counts[verdict.is_audit] -= 1
        self._spare_audit_ids.discard(verdict.sample_id)
        self._add_verdict(verdict)

    def _add_verdict(self, verdict: Verdict) -> None:
        self._verdicts.add_item(verdict)
        if verdict.outcome is not Outcome.PASS:
            logger.warning("sample %d: %s: %s", verdict.sample_id, verdict.outcome, verdict.detail)

    async def _report_verdicts(self, verdicts: list[Verdict]) -> None:
        command = ReportVerdicts(self._verifier_id, verdicts, audit_limit=SAMPLES_PER_SHORT_COMMAND)
        await self._ledger.submit(command)
        tally = collections.Counter((verdict.is_audit, verdict.outcome) for verdict in verdicts)
        for (is_audit, outcome), verdict_count in tally.items():
            _VERDICTS.labels("audit" if is_audit else "rescore", outcome.value).inc(verdict_count)


async def _repeat_failures(
    samples: list[Sample],
    payloads: list[bytes],
    verdicts: list[Verdict],
    run_check: Callable[[list[Sample], list[bytes]], Awaitable[list[Verdict]]],
) -> list[Verdict]:
    """Make errors of the failures that pass now: a fault may have ended before the controls."""
    results = [*verdicts]
    for index, (sample, payload) in enumerate(zip(samples, payloads, strict=True)):
        if verdicts[index].outcome is Outcome.FAIL:
            # The failure stands, or a forger could escape by making the check raise an error.
            with suppress_check_errors():
                [repeat] = await run_check([sample], [payload])
                if has_agreed_with_worker(repeat):
                    detail = "the check failed, and passed after the controls"
                    results[index] = create_verdict(sample, repeat.is_audit, Outcome.ERROR, detail)
    return results


def _is_sole_verifier(checks: AssignedChecks, is_audit: bool) -> bool:
    return checks.is_sole_auditor if is_audit else checks.is_sole_scorer


def _find_unconfirmed_failure(
    checks: AssignedChecks, is_audit: bool, verdicts: list[Verdict]
) -> Sample | None:
    """Return a sample whose worker this verifier would ban, and for which it must run controls."""
    confirming_ids = checks.confirming_audit_ids if is_audit else checks.confirming_rescore_ids
    verdicts = [
        each
        for each in verdicts
        if each.sample_id in checks.control_required_ids
        or (_is_sole_verifier(checks, is_audit) and each.sample_id not in confirming_ids)
    ]
    return _find_failed_sample(verdicts)


def _find_failed_sample(verdicts: list[Verdict]) -> Sample | None:
    return next((each.evidence for each in verdicts if each.outcome is Outcome.FAIL), None)


def _check_weights_hash(weights: Weights, checks: AssignedChecks) -> None:
    """A ledger that has lost entries in a recovery publishes the same version numbers again."""
    expected_hash = checks.weights_hashes.get(weights.version, weights.weights_hash)
    if weights.weights_hash != expected_hash:
        raise MachineFaultError(
            f"version {weights.version} has the hash {weights.weights_hash.hex()} here, but "
            f"{expected_hash.hex()} in the ledger; a restart reads the ledger's versions"
        )
