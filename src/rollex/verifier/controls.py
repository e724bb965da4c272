"""Before a verifier bans a worker or refutes an overclaim, it checks passed samples again.

They come from the ledger, so they also expose a fault that began with a restart of the verifier.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from rollex.execution.interface import Runner, UseVersion
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.samples import read_check_payloads, read_retained_payloads, read_samples
from rollex.protocol.commands import AssignedChecks, Outcome, ReportVerdicts, Verdict
from rollex.protocol.errors import RollexError
from rollex.protocol.payloads import decode_accepted_payload
from rollex.protocol.queries import ListDeletedBlobs
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample, SampleState
from rollex.verifier.verdicts import (
    MachineFaultError,
    create_verdict,
    reexecute_samples,
    rescore_samples,
)

# Of different workers, so that one forgery that a faulty verifier passed cannot stop this one.
_MAX_CONTROL_COUNT = 4
_MIN_PENDING_CONTROL_COUNT = 2
# Any pending sample may be forged, so more of them must fail.
_MAX_PENDING_CONTROL_COUNT = 32
# A search can read thousands of payloads, so its result is used for this multiple of its duration.
_SEARCH_REUSE_RATIO = 10
_IDS_PER_READ = 512
_MAX_READ_COUNT = 8
_PAYLOADS_PER_READ = 32
# A cell that is cut off from the root answers no read of samples, and must still ban.
_READ_TIMEOUT_S = 3.0
# Payloads are in the cell's own stores, and their read can take several round trips.
_PAYLOAD_READ_TIMEOUT_S = 10.0
_REPORT_TIMEOUT_S = 10.0
# A faulty peer may suspect thousands of samples at once.
_REFUTATION_CHECK_INTERVAL_S = 1.0
# A suspicion makes verified samples ACKNOWLEDGED again, and they keep their results.
_CONTROL_STATES = (
    SampleState.ACKNOWLEDGED,
    SampleState.VERIFIED,
    SampleState.CLAIMED,
    SampleState.CONSUMED,
)

_T = TypeVar("_T")
_Control = tuple[Sample, bytes]
_RunCheck = Callable[[list[Sample], list[bytes]], Awaitable[list[Verdict]]]


@dataclass
class _Search:
    # Samples of low rank are preferred, and those of rank None are omitted.
    rank_sample: Callable[[Sample], float | None]
    is_usable: Callable[[Sample, bytes], bool] = lambda *_: True
    max_control_count: int = _MAX_CONTROL_COUNT
    # The workers of the candidates whose payloads are deleted.
    deleted_worker_ids: set[int] = field(default_factory=set)
    has_failed_read: bool = False


@dataclass(frozen=True)
class _SearchResult:
    """The controls that were found for an overclaim whose true score is `score`."""

    score: float
    controls: list[_Control]
    expires_at: float

    def can_serve_score(self, score: float) -> bool:
        if not self.controls:
            return score >= self.score
        return any(s.reward is not None and s.reward > score for s, _ in self.controls)


class Controls:
    """`check_policy` and `check_scorer` raise `MachineFaultError` if all controls now fail."""

    def __init__(
        self,
        ledger: LedgerClient,
        blobs: BlobClient,
        runner: Runner,
        problems: Sequence[Problem],
        verifier_id: int,
    ) -> None:
        self._has_passed_audit = False
        self._max_passed_score = -math.inf
        self._verifier_id = verifier_id
        self._next_refutation_check_at = 0.0
        # By encoded environment.
        self._last_searches: dict[bytes, _SearchResult] = {}
        self._search_lock = asyncio.Lock()
        self._ledger = ledger
        self._blobs = blobs
        self._runner = runner
        self._problems = problems

    def record_passes(self, verdicts: list[Verdict]) -> None:
        for verdict in verdicts:
            if verdict.outcome is Outcome.PASS and verdict.is_audit:
                self._has_passed_audit = True
            elif verdict.outcome is Outcome.PASS:
                self._max_passed_score = max(self._max_passed_score, verdict.reward)

    async def check_policy(
        self, failed: Sample, use_version: UseVersion, checks: AssignedChecks
    ) -> bool:
        """Return whether a control passes."""
        kept_versions = checks.weights_hashes

        def rank_sample(sample: Sample) -> float | None:
            versions = sample.version, *(segment.version for segment in sample.segments)
            if not all(each in kept_versions for each in versions):
                return None
            return abs(sample.version - failed.version) + len(sample.segments)

        search = _Search(lambda sample: rank_sample(sample) if sample.is_reexecuted else None)
        controls = await self._find_controls(failed, search)
        if not controls and search.deleted_worker_ids and not self._has_passed_audit:
            search.rank_sample = rank_sample
            controls = await self._find_pending_controls(failed, search)
        reexecute = partial(reexecute_samples, self._runner, use_version, self._problems)
        report = ReportVerdicts(self._verifier_id, [], has_failed_controls=True)
        is_required = checks.has_failed_controls and not self._has_passed_audit
        return await self._check_controls(controls, reexecute, report, is_required)

    async def check_scorer(
        self,
        failed: Sample,
        score: float,
        checks: AssignedChecks,
        slot: AbstractAsyncContextManager[None] | None = None,
    ) -> bool:
        """Return whether a control passes.

        `score` is this verifier's for `failed`. `slot` is acquired only after the search.
        """
        failed_score = checks.failed_control_score
        is_required = failed_score is not None and self._max_passed_score <= score <= failed_score
        if failed_score is not None and self._max_passed_score <= failed_score < score:
            # `score` may be the maximum, so a control above `failed_score` must prove the repair.
            await self.check_scorer(failed, failed_score, checks, slot)

        def rank_sample(sample: Sample) -> float | None:
            """Only a score that is too low bans, so only higher rewards can show the fault."""
            if sample.reward is None or sample.reward <= score:
                return None
            is_comparable = sample.encoded_environment == failed.encoded_environment
            return -sample.reward if is_comparable else None

        def has_higher_claim(sample: Sample, payload: bytes) -> bool:
            claim = decode_accepted_payload(payload).score
            is_comparable = sample.encoded_environment == failed.encoded_environment
            return is_comparable and claim is not None and claim > score

        async with self._search_lock:
            started_at = time.monotonic()
            last = self._last_searches.get(failed.encoded_environment)
            if last and started_at < last.expires_at and last.can_serve_score(score):
                controls = [each for each in last.controls if rank_sample(each[0]) is not None]
            else:
                search = _Search(rank_sample, _has_agreed_score)
                controls = await self._find_controls(failed, search)
                if not controls and search.deleted_worker_ids and self._max_passed_score <= score:
                    search.rank_sample, search.is_usable = lambda _: 0.0, has_higher_claim
                    controls = await self._find_pending_controls(failed, search)
                reuse_ratio = 0 if search.has_failed_read else _SEARCH_REUSE_RATIO
                expires_at = started_at + reuse_ratio * (time.monotonic() - started_at)
                self._last_searches[failed.encoded_environment] = _SearchResult(
                    score, controls, expires_at
                )
        rescore = partial(rescore_samples, self._runner, self._problems)
        report = ReportVerdicts(self._verifier_id, [], failed_control_score=score)
        async with slot or nullcontext():
            return await self._check_controls(controls, rescore, report, is_required)

    async def check_refutation(self, disputed: Sample, passed: Verdict) -> Verdict:
        """Return `passed`, which contradicts an overclaim, or an error if low scores rise too."""

        def rank_sample(sample: Sample) -> float | None:
            is_comparable = sample.encoded_environment == disputed.encoded_environment
            is_lower = sample.reward is not None and sample.reward < passed.reward
            return sample.reward if is_comparable and is_lower else None

        if time.monotonic() < self._next_refutation_check_at:
            return passed
        raised_ids = []
        search = _Search(rank_sample, _has_agreed_score)
        for sample, payload in await self._find_controls(disputed, search):
            [verdict] = await rescore_samples(self._runner, self._problems, [sample], [payload])
            if verdict.outcome is Outcome.PASS and verdict.reward > (sample.reward or 0.0):
                raised_ids.append(sample.sample_id)
            elif verdict.outcome is not Outcome.ERROR:
                raised_ids.clear()
                break
        if not raised_ids:
            self._next_refutation_check_at = time.monotonic() + _REFUTATION_CHECK_INTERVAL_S
            return passed
        detail = f"this verifier is faulty: it scores samples {raised_ids} above their rewards"
        return replace(create_verdict(disputed, False, Outcome.ERROR, detail), is_too_lenient=True)

    async def _check_controls(
        self,
        controls: list[_Control],
        run_check: _RunCheck,
        failure_report: ReportVerdicts,
        is_required: bool,
    ) -> bool:
        try:
            has_passed_control = await _run_controls(controls, run_check)
        except MachineFaultError:
            # The controls may have expired by the time that this verifier has restarted.
            with suppress(RollexError):
                await self._ledger.submit(failure_report, timeout_s=_REPORT_TIMEOUT_S)
            raise
        if is_required and not has_passed_control:
            # The ledger must not attribute this exit to a sample.
            failure_report = replace(failure_report, has_no_controls=True)
            with suppress(RollexError):
                await self._ledger.submit(failure_report, timeout_s=_REPORT_TIMEOUT_S)
            raise MachineFaultError(
                "a check fails, and no comparable one has passed since a verifier of this cell "
                "failed its control samples; this one would ban honest workers"
            )
        return has_passed_control

    async def _find_pending_controls(self, failed: Sample, search: _Search) -> list[_Control]:
        """If the passed samples' payloads are deleted, other workers' pending ones replace them."""

        def rank_sample(sample: Sample) -> float | None:
            is_pending = sample.state is SampleState.ACKNOWLEDGED
            is_eligible = is_pending and sample.worker_id != failed.worker_id
            return search.rank_sample(sample) if is_eligible else None

        # Forgeries may fill the IDs on both sides of `failed`.
        candidates: list[Sample] = []
        radius = _IDS_PER_READ * _MAX_READ_COUNT // 2
        end_ids = range(failed.sample_id + radius, 1, -_IDS_PER_READ)[:_MAX_READ_COUNT]
        for end_id in end_ids:
            try:
                candidates += await self._find_samples(end_id, rank_sample)
            except (TimeoutError, RollexError):
                search.has_failed_read = True
        # Workers that have passed this check come first.
        passed_ids = search.deleted_worker_ids
        candidates.sort(key=lambda s: (s.worker_id not in passed_ids, rank_sample(s)))
        pending_search = _Search(rank_sample, search.is_usable, _MAX_PENDING_CONTROL_COUNT)
        controls = await self._select_controls(candidates, pending_search)
        search.has_failed_read |= pending_search.has_failed_read
        return controls if len(controls) >= _MIN_PENDING_CONTROL_COUNT else []

    async def _find_controls(self, failed: Sample, search: _Search) -> list[_Control]:
        end_ids = range(failed.sample_id + _IDS_PER_READ // 2, 1, -_IDS_PER_READ)[:_MAX_READ_COUNT]
        try:
            for end_id in end_ids:
                candidates = await self._find_samples(end_id, search.rank_sample)
                controls = await self._select_controls(candidates, search)
                if controls or search.has_failed_read:
                    return controls
        except (TimeoutError, RollexError):
            search.has_failed_read = True
        return []

    async def _select_controls(self, candidates: list[Sample], search: _Search) -> list[_Control]:
        controls: dict[int, _Control] = {}
        first_samples: dict[int, Sample] = {}
        for sample in candidates:
            first_samples.setdefault(sample.worker_id, sample)
        samples, is_first_read = [*first_samples.values()][:_MAX_CONTROL_COUNT], True
        while samples and len(controls) < search.max_control_count:
            try:
                pairs = await self._read_payloads(samples, search, is_first_read)
            except (TimeoutError, RollexError):
                search.has_failed_read = True
                break
            for sample, payload in pairs:
                if search.is_usable(sample, payload):
                    controls.setdefault(sample.worker_id, (sample, payload))
            read_ids = {sample.sample_id for sample in samples}
            candidates = [
                sample
                for sample in candidates
                if sample.sample_id not in read_ids and sample.worker_id not in controls
            ]
            samples, is_first_read = candidates[:_PAYLOADS_PER_READ], False
        return [*controls.values()][: search.max_control_count]

    async def _read_payloads(
        self, samples: list[Sample], search: _Search, can_read_bundles: bool
    ) -> list[_Control]:
        digests = [sample.payload_digest for sample in samples]
        deleted_digests = await _limit_wait(self._ledger.query(ListDeletedBlobs(digests)))
        search.deleted_worker_ids.update(
            s.worker_id for s in samples if s.payload_digest in deleted_digests
        )
        if kept := [s for s in samples if s.payload_digest not in deleted_digests]:
            samples = kept
            async with asyncio.timeout(_PAYLOAD_READ_TIMEOUT_S):
                payloads = await read_check_payloads(self._ledger, self._blobs, samples)
        elif can_read_bundles:
            # This first waits for the status of every node.
            payloads = await _limit_wait(read_retained_payloads(self._ledger, self._blobs, samples))
        else:
            return []
        pairs = zip(samples, payloads, strict=True)
        return [(sample, payload) for sample, payload in pairs if payload is not None]

    async def _find_samples(
        self, end_id: int, rank_sample: Callable[[Sample], float | None]
    ) -> list[Sample]:
        ranked: list[tuple[float, Sample]] = []
        sample_ids = range(max(1, end_id - _IDS_PER_READ), end_id)
        for sample in await _limit_wait(read_samples(self._ledger, self._blobs, sample_ids)):
            if sample is None or sample.state not in _CONTROL_STATES:
                continue
            is_loaded = sample.problem_index < len(self._problems)
            if is_loaded and (rank := rank_sample(sample)) is not None:
                ranked.append((rank, sample))
        return [sample for _, sample in sorted(ranked, key=lambda p: (p[0], -p[1].sample_id))]


def _has_agreed_score(sample: Sample, payload: bytes) -> bool:
    """Return whether the worker and a verifier have computed the same score."""
    return decode_accepted_payload(payload).score == sample.reward


async def _limit_wait(read: Awaitable[_T]) -> _T:
    # On Python 3.11, `asyncio.wait_for` loses a cancellation that coincides with the result.
    async with asyncio.timeout(_READ_TIMEOUT_S):
        return await read


async def _run_controls(controls: list[_Control], run_check: _RunCheck) -> bool:
    """Return whether a control passes."""
    failures = []
    for sample, payload in controls:
        try:
            [verdict] = await run_check([sample], [payload])
        except MachineFaultError:
            raise
        except RollexError:
            # The weights of its version may have been deleted since the assignment.
            continue
        if verdict.outcome is Outcome.PASS:
            return True
        if verdict.outcome is not Outcome.ERROR:
            failures.append(verdict)
    if failures:
        raise MachineFaultError(
            f"samples {[verdict.sample_id for verdict in failures]} passed their checks or are "
            f"other workers', but fail on this verifier ({failures[0].detail}); it would ban "
            "honest workers"
        )
    return False
