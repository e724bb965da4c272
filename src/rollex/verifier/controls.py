"""Before a verifier bans a worker or refutes an overclaim, it checks passed samples again.

They come from the ledger, so they also expose a fault that began with a restart of the verifier.
No read has a timeout, because a search without a result allows a ban.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from rollex.environments.interface import ScoreStatus
from rollex.execution.interface import Runner, UseVersion
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.samples import read_bundled_payloads, read_check_payloads, read_samples
from rollex.protocol.commands import AssignedChecks, Outcome, ReportVerdicts, Verdict
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.protocol.payloads import decode_accepted_payload
from rollex.protocol.queries import ListDeletedBlobs
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample, SampleState
from rollex.verifier.verdicts import (
    MachineFaultError,
    create_verdict,
    reexecute_samples,
    rescore_samples,
    suppress_check_errors,
)

# Of different workers, so that one forgery that a faulty verifier passed cannot stop this one.
_MAX_CONTROL_COUNT = 4
# Any pending sample may be forged, so more of them must fail.
_MIN_PENDING_CONTROL_COUNT = 2
_MAX_PENDING_CONTROL_COUNT = 32
# A search can read thousands of payloads, so its result is used for this multiple of its duration.
_SEARCH_REUSE_RATIO = 10
_IDS_PER_READ = 512
_MAX_READ_COUNT = 8
_PAYLOADS_PER_READ = 32
# How long a verifier waits for a sample that passes, if it needs one and only finds forgeries.
_CONTROL_WAIT_TIMEOUT_S = 20.0
_SEARCH_INTERVAL_S = 1.0
_REPORT_TIMEOUT_S = 10.0
# A faulty peer may suspect thousands of samples at once.
_REFUTATION_CHECK_INTERVAL_S = 1.0
# A scorer that accepts every answer still gives these samples a low score.
_UNSCORED_STATUSES = (ScoreStatus.UNPARSED, ScoreStatus.TIMEOUT)
# A suspicion makes verified samples ACKNOWLEDGED again, and they keep their results.
_CONTROL_STATES = (
    SampleState.ACKNOWLEDGED,
    SampleState.VERIFIED,
    SampleState.CLAIMED,
    SampleState.CONSUMED,
)

_Control = tuple[Sample, bytes]
_RunCheck = Callable[[list[Sample], list[bytes]], Awaitable[list[Verdict]]]


@dataclass
class _Search:
    # Samples of low rank are preferred, and those of rank None are omitted.
    rank_sample: Callable[[Sample], float | None]
    is_usable: Callable[[Sample, bytes], bool] = lambda *_: True
    max_control_count: int = _MAX_CONTROL_COUNT
    # If set, only this many candidates are read, all from the first range of IDs that has any.
    max_candidate_count: int | None = None
    # The workers of the candidates whose payloads or weights are deleted.
    deleted_worker_ids: set[int] = field(default_factory=set)


@dataclass(frozen=True)
class _SearchResult:
    """The controls that were found for an overclaim whose true score is `score`."""

    score: float
    controls: list[_Control]
    deleted_worker_ids: set[int]
    expires_at: float

    def can_serve_score(self, score: float) -> bool:
        if not self.controls:
            return score >= self.score
        return any(s.reward is not None and s.reward > score for s, _ in self.controls)


@dataclass(frozen=True)
class _ControlCheck:
    """What differs between the controls of an audit and those of a rescore."""

    # It adds to the `deleted_worker_ids` of `pending_search`.
    find_controls: Callable[[], Awaitable[list[_Control]]]
    pending_search: _Search
    run_check: _RunCheck
    # Whether this process has passed a check that is comparable to the failed one.
    has_passed: Callable[[], bool]
    # Whether a verifier of the cell has failed such controls, and none has passed one since.
    has_recorded_failure: bool
    failure_report: ReportVerdicts
    slot: AbstractAsyncContextManager[None] | None = None
    on_pass: Callable[[], Awaitable[None]] | None = None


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
        self._next_underclaim_check_at = 0.0
        # By encoded environment.
        self._last_searches: dict[bytes, _SearchResult] = {}
        self._search_lock = asyncio.Lock()
        # Separate, because checks that hold a slot wait for `_search_lock`.
        self._pending_search_lock = asyncio.Lock()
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
        """Return whether a control passes, or this process's first audit does meanwhile."""
        kept_versions = checks.weights_hashes
        last_version = max(kept_versions, default=failed.version)

        def rank_sample(sample: Sample) -> float | None:
            versions = sample.version, *(segment.version for segment in sample.segments)
            if not all(each in kept_versions or each > last_version for each in versions):
                return None
            return abs(sample.version - failed.version) + len(sample.segments)

        def rank_passed_sample(sample: Sample) -> float | None:
            if not sample.is_reexecuted:
                return None
            if (rank := rank_sample(sample)) is None:
                search.deleted_worker_ids.add(sample.worker_id)
            return rank

        search = _Search(rank_passed_sample)
        check = _ControlCheck(
            partial(self._find_controls, failed, search),
            _Search(rank_sample, deleted_worker_ids=search.deleted_worker_ids),
            partial(reexecute_samples, self._runner, use_version, self._problems),
            lambda: self._has_passed_audit,
            checks.has_failed_controls,
            ReportVerdicts(self._verifier_id, [], has_failed_controls=True),
        )
        return await self._check_controls(failed, check)

    async def check_scorer(
        self,
        failed: Sample,
        score: float,
        checks: AssignedChecks,
        slot: AbstractAsyncContextManager[None] | None = None,
        on_pass: Callable[[], Awaitable[None]] | None = None,
    ) -> bool:
        """Return whether a control passes, or this process's first higher score does meanwhile.

        `score` is this verifier's for `failed`. `slot` is acquired only after the search.
        `on_pass` follows a passed control in the same slot, and so in the same child process.
        """
        failed_score = checks.failed_control_score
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

        search = _Search(rank_sample, _has_agreed_score)
        deleted_worker_ids = search.deleted_worker_ids

        async def find_controls() -> list[_Control]:
            async with self._search_lock:
                started_at = time.monotonic()
                last = self._last_searches.get(failed.encoded_environment)
                if last and started_at < last.expires_at and last.can_serve_score(score):
                    deleted_worker_ids.update(last.deleted_worker_ids)
                    return [each for each in last.controls if rank_sample(each[0]) is not None]
                controls = await self._find_controls(failed, search)
                expires_at = started_at + _SEARCH_REUSE_RATIO * (time.monotonic() - started_at)
                self._last_searches[failed.encoded_environment] = _SearchResult(
                    score, controls, deleted_worker_ids, expires_at
                )
                return controls

        check = _ControlCheck(
            find_controls,
            _Search(lambda _: 0.0, has_higher_claim, deleted_worker_ids=deleted_worker_ids),
            partial(rescore_samples, self._runner, self._problems),
            lambda: self._max_passed_score > score,
            failed_score is not None and score <= failed_score,
            ReportVerdicts(self._verifier_id, [], failed_control_score=score),
            slot,
            on_pass,
        )
        return await self._check_controls(failed, check)

    async def check_refutation(self, disputed: Sample, passed: Verdict) -> Verdict:
        """Return `passed`, which contradicts an overclaim, or an error if low scores rise too."""
        if time.monotonic() < self._next_refutation_check_at:
            return passed
        if (detail := await self._find_lenient_scores(disputed, passed.reward)) is None:
            self._next_refutation_check_at = time.monotonic() + _REFUTATION_CHECK_INTERVAL_S
            return passed
        await self._report_lenient_score(passed.reward)
        return replace(create_verdict(disputed, False, Outcome.ERROR, detail), is_too_lenient=True)

    async def check_underclaim(self, sample: Sample, score: float) -> None:
        """`score` exceeds the claim of `sample`. Raise `MachineFaultError` if low scores rise."""
        if (started_at := time.monotonic()) < self._next_underclaim_check_at:
            return
        # An underclaim bans nobody and can recur, so its search must be short and rare.
        if detail := await self._find_lenient_scores(sample, score, _PAYLOADS_PER_READ):
            await self._report_lenient_score(score)
            raise MachineFaultError(f"sample {sample.sample_id}: {detail}")
        duration_s = time.monotonic() - started_at
        self._next_underclaim_check_at = started_at + _SEARCH_REUSE_RATIO * duration_s

    async def _report_lenient_score(self, score: float) -> None:
        """The controls may be deleted during the restart."""
        with suppress(RollexError):
            report = ReportVerdicts(self._verifier_id, [], lenient_control_score=score)
            await self._ledger.submit(report, timeout_s=_REPORT_TIMEOUT_S)

    async def _find_lenient_scores(
        self, disputed: Sample, score: float, max_candidate_count: int | None = None
    ) -> str | None:
        """Return an error message if all controls with a reward below `score` now score higher."""

        def rank_sample(sample: Sample) -> float | None:
            is_comparable = sample.encoded_environment == disputed.encoded_environment
            is_lower = sample.reward is not None and sample.reward < score
            return sample.reward if is_comparable and is_lower else None

        raised_ids = []
        search = _Search(rank_sample, _has_agreed_score, max_candidate_count=max_candidate_count)
        for sample, payload in await self._find_controls(disputed, search):
            [verdict] = await rescore_samples(self._runner, self._problems, [sample], [payload])
            if verdict.is_underclaim:
                raised_ids.append(sample.sample_id)
            elif verdict.outcome is not Outcome.ERROR and verdict.detail not in _UNSCORED_STATUSES:
                return None
        if not raised_ids:
            return None
        return f"this verifier is faulty: it scores samples {raised_ids} above their rewards"

    async def _check_controls(self, failed: Sample, check: _ControlCheck) -> bool:
        """Other workers' pending samples replace controls whose payloads or weights are deleted.

        They may all be forged, so the search is repeated before their failure ends the verifier.
        """
        has_earlier_pass, deadline = check.has_passed(), math.inf
        is_required = check.has_recorded_failure and not has_earlier_pass
        # By worker ID.
        pending_failures: dict[int, Verdict] = {}

        def has_new_pass() -> bool:
            return check.has_passed() and not has_earlier_pass

        while True:
            controls = await check.find_controls()
            failures: dict[int, Verdict] = {}
            if await self._run_controls(controls, check, failures):
                return True
            if failures:
                raise await self._report_fault(check.failure_report, failures)
            has_deleted_controls = bool(check.pending_search.deleted_worker_ids)
            if is_required or controls or (has_deleted_controls and not has_earlier_pass):
                # If `check.slot` is None, the caller holds a slot that the queued searches need.
                async with self._pending_search_lock if check.slot else nullcontext():
                    if has_new_pass():
                        return True
                    controls = await self._find_pending_controls(failed, check.pending_search)
                if await self._run_controls(controls, check, pending_failures):
                    return True
            if len(pending_failures) >= _MIN_PENDING_CONTROL_COUNT:
                is_required, failures = True, pending_failures
            if has_new_pass() or not is_required:
                return has_new_pass()
            if time.monotonic() >= deadline:
                raise await self._report_fault(check.failure_report, failures)
            deadline = min(deadline, time.monotonic() + _CONTROL_WAIT_TIMEOUT_S)
            self._last_searches.clear()
            await asyncio.sleep(_SEARCH_INTERVAL_S)

    async def _run_controls(
        self, controls: list[_Control], check: _ControlCheck, failures: dict[int, Verdict]
    ) -> bool:
        """Return whether a control passes. Add to `failures`, and skip the workers that it has."""
        if not (controls := [each for each in controls if each[0].worker_id not in failures]):
            return False
        async with check.slot or nullcontext():
            for sample, payload in controls:
                verdict = None
                # The weights of its version may have been deleted since the assignment.
                with suppress_check_errors():
                    [verdict] = await check.run_check([sample], [payload])
                if verdict is None:
                    continue
                if verdict.outcome is Outcome.PASS:
                    self.record_passes([verdict])
                    if check.on_pass is not None:
                        await check.on_pass()
                    return True
                if verdict.outcome is not Outcome.ERROR:
                    failures[sample.worker_id] = verdict
        return False

    async def _report_fault(
        self, report: ReportVerdicts, failures: dict[int, Verdict]
    ) -> MachineFaultError:
        """The controls may expire during a restart, and no sample has caused this exit."""
        with suppress(RollexError):
            report = replace(report, has_no_controls=not failures)
            await self._ledger.submit(report, timeout_s=_REPORT_TIMEOUT_S)
        if not (verdicts := [*failures.values()]):
            return MachineFaultError(
                "a check fails, and no comparable one has passed since a verifier of this cell "
                "failed its control samples; this one would ban honest workers"
            )
        return MachineFaultError(
            f"samples {[verdict.sample_id for verdict in verdicts]} passed their checks or are "
            f"other workers', but fail on this verifier ({verdicts[0].detail}); it would ban "
            "honest workers"
        )

    async def _find_pending_controls(self, failed: Sample, search: _Search) -> list[_Control]:
        def rank_sample(sample: Sample) -> float | None:
            is_pending = sample.state is SampleState.ACKNOWLEDGED
            is_eligible = is_pending and sample.worker_id != failed.worker_id
            return search.rank_sample(sample) if is_eligible else None

        # Forgeries may fill the IDs on both sides of `failed`.
        candidates: list[Sample] = []
        radius = _IDS_PER_READ * _MAX_READ_COUNT // 2
        end_ids = range(failed.sample_id + radius, 1, -_IDS_PER_READ)[:_MAX_READ_COUNT]
        for end_id in end_ids:
            candidates += await self._find_samples(end_id, rank_sample)
        # Workers that have passed this check come first.
        passed_ids = search.deleted_worker_ids
        candidates.sort(key=lambda s: (s.worker_id not in passed_ids, rank_sample(s)))
        pending_search = _Search(rank_sample, search.is_usable, _MAX_PENDING_CONTROL_COUNT)
        return await self._select_controls(candidates, pending_search)

    async def _find_controls(self, failed: Sample, search: _Search) -> list[_Control]:
        end_ids = range(failed.sample_id + _IDS_PER_READ // 2, 1, -_IDS_PER_READ)[:_MAX_READ_COUNT]
        for end_id in end_ids:
            candidates = await self._find_samples(end_id, search.rank_sample)
            if candidates and search.max_candidate_count:
                return await self._select_controls(candidates[: search.max_candidate_count], search)
            if controls := await self._select_controls(candidates, search):
                return controls
        return []

    async def _select_controls(self, candidates: list[Sample], search: _Search) -> list[_Control]:
        controls: dict[int, _Control] = {}
        first_samples: dict[int, Sample] = {}
        for sample in candidates:
            first_samples.setdefault(sample.worker_id, sample)
        samples, is_first_read = [*first_samples.values()][:_MAX_CONTROL_COUNT], True
        while samples and len(controls) < search.max_control_count:
            for sample, payload in await self._read_payloads(samples, search, is_first_read):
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
        deleted_digests = await self._ledger.query(ListDeletedBlobs(digests))
        search.deleted_worker_ids.update(
            s.worker_id for s in samples if s.payload_digest in deleted_digests
        )
        if kept := [s for s in samples if s.payload_digest not in deleted_digests]:
            samples = kept
            payloads = await read_check_payloads(self._ledger, self._blobs, samples)
        elif can_read_bundles:
            payloads = await read_bundled_payloads(self._ledger, self._blobs, samples)
        else:
            return []
        pairs = zip(samples, payloads, strict=True)
        return [(sample, payload) for sample, payload in pairs if payload is not None]

    async def _find_samples(
        self, end_id: int, rank_sample: Callable[[Sample], float | None]
    ) -> list[Sample]:
        ranked: list[tuple[float, Sample]] = []
        sample_ids = range(max(1, end_id - _IDS_PER_READ), end_id)
        try:
            samples = await read_samples(self._ledger, self._blobs, sample_ids, is_local=True)
        except CorruptDataError:
            # Every store has lost their archive page.
            return []
        for sample in samples:
            if sample is None or sample.state not in _CONTROL_STATES:
                continue
            is_loaded = sample.problem_index < len(self._problems)
            if is_loaded and (rank := rank_sample(sample)) is not None:
                ranked.append((rank, sample))
        return [sample for _, sample in sorted(ranked, key=lambda p: (p[0], -p[1].sample_id))]


def _has_agreed_score(sample: Sample, payload: bytes) -> bool:
    """Return whether the worker and a verifier have computed the same score."""
    return decode_accepted_payload(payload).score == sample.reward
