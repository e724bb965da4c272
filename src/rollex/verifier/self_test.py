"""Tests of the verifier's own machine. One that fails ends the process before its next vote."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Hashable
from functools import partial

from msgspec import msgpack

from rollex.environments.stored import StoredProblems
from rollex.execution.interface import Failure, Job, Runner
from rollex.plugins import PluginError
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import SCORE_TOLERANCE
from rollex.protocol.manifests import Weights
from rollex.protocol.records import Run
from rollex.protocol.run import SCORING_RELEASE, ScoringCase
from rollex.protocol.samples import Sample
from rollex.verifier.known_scores import KnownScores
from rollex.verifier.verdicts import MachineFaultError, RunChecks, WrongResultError
from rollex.weights.parallel import compute_weights_hash, run_by_size

# Several, so that one payload that fails at random cannot stop the verifier.
REFERENCE_PAYLOAD_COUNT = 4
_MAX_REUSED_AGE_S = 10.0
_MAX_FAST_TEST_S = 1.0
# How long a scorer without a reference may report only errors.
_INITIAL_ERROR_TIMEOUT_S = 10.0
# A slower error may be the runner's timeout, which adapts to a slow scorer until a restart.
_MAX_FAST_ERROR_S = 1.0


class SelfTest:
    """Compares this machine's results with those that the learner stored.

    `run` must follow the sets that are added to `stored`.
    """

    def __init__(
        self, runner: Runner, stored: StoredProblems, run: Run, *, tests_cases: bool = True
    ) -> None:
        self.run = run
        self._runner = runner
        self._stored = stored
        self._tests_cases = tests_cases
        self._are_known_scores_slow = False
        self._lock = asyncio.Lock()
        # By test: the subject that last passed it, and when that test began.
        self._passes: dict[str, tuple[Hashable, float]] = {}

    async def check_at_start(self) -> None:
        """`WeightStore` checks the hash of each version that it loads or downloads."""
        try:
            await self._check_fingerprint()
            await self._check_cases()
        except WrongResultError as error:
            raise RefusedError(Reason.SELF_TEST_FAILED, str(error)) from error

    async def check_scorer(self, *, is_disputed: bool, can_ban: bool) -> None:
        """Raise `MachineFaultError` unless a score that no worker confirms is reliable.

        The fingerprint costs 50 times as much as the cases, and any worker can cause a dispute.
        """
        await self._run_test("fingerprint", None, self._check_fingerprint, may_reuse=not can_ban)
        await self._run_test("cases", None, self._check_cases, may_reuse=not is_disputed)

    async def check_known_scores(
        self, known_scores: KnownScores, rescore: RunChecks, *, can_ban: bool
    ) -> None:
        """Any worker can cause a dispute, so a slow test is repeated only for a ban."""

        async def check_scores() -> None:
            started_at = time.monotonic()
            await self._stored.fetch_missing(known_scores.list_problem_indexes())
            await known_scores.check_scores(rescore)
            self._are_known_scores_slow = time.monotonic() - started_at > _MAX_FAST_TEST_S

        if self._tests_cases:
            may_reuse = self._are_known_scores_slow and not can_ban
            await self._run_test("known scores", None, check_scores, may_reuse=may_reuse)

    async def can_score_text(self, sample: Sample) -> bool:
        """Return whether the scorer works on a text that no worker has chosen."""
        problem = await self._stored.fetch_problem(sample.problem_index)
        job = Job(0, 0, problem, 0, encoded_environment=sample.encoded_environment)
        [score] = await self._runner.score_cases([job], ["0"])
        return not isinstance(score, Failure)

    async def check_policy(self, weights: Weights) -> None:
        """Raise `MachineFaultError` unless an audit that has just used `weights` is reliable."""
        await self._run_test("fingerprint", None, self._check_fingerprint)
        # A reference to `weights` would keep an evicted version in memory.
        await self._run_test("hash", id(weights), partial(_check_hash, weights))

    async def _run_test(
        self,
        name: str,
        subject: Hashable,
        test: Callable[[], Awaitable[None]],
        *,
        may_reuse: bool = False,
    ) -> None:
        """Callers that wait together share one run of the test."""
        min_started_at = time.monotonic() - _MAX_REUSED_AGE_S * may_reuse

        def has_passed() -> bool:
            passed_subject, started_at = self._passes.get(name, (None, -math.inf))
            return passed_subject == subject and started_at > min_started_at

        if has_passed():
            return
        async with self._lock:
            if not has_passed():
                started_at = time.monotonic()
                try:
                    await test()
                except PluginError as error:
                    raise MachineFaultError(f"the verifier's self-test failed: {error}") from error
                self._passes[name] = subject, started_at

    async def _check_fingerprint(self) -> None:
        # The runner gives this to the process that it used last, which ran the check.
        actual, expected = (
            await self._runner.compute_fingerprint(),
            self.run.description.fingerprint,
        )
        if actual != expected:
            raise WrongResultError(
                f"this machine computes fingerprint {actual.hex()}, not {expected.hex()}; "
                "as a verifier it would vote against honest workers"
            )

    async def _check_cases(self) -> None:
        if not (self._tests_cases and (pairs := await self._fetch_cases())):
            return
        scores = await self._runner.score_cases(
            [job for job, _ in pairs], [case.completion for _, case in pairs]
        )
        for (job, case), score in zip(pairs, scores, strict=True):
            subject = (
                f"the completion {case.completion!r} of the prompt {job.problem.prompt[:80]!r}"
            )
            if isinstance(score, Failure):
                raise MachineFaultError(f"the scorer fails on {subject}: {score.detail}")
            # A timeout shows only that this machine is busy.
            if score.is_exact and not abs(score.value - case.score) <= SCORE_TOLERANCE:
                raise WrongResultError(
                    f"this machine scores {subject} {score.value}, but the learner stored "
                    f"{case.score}; install the learner's versions of the environment and its "
                    "libraries"
                )

    async def _fetch_cases(self) -> list[tuple[Job, ScoringCase]]:
        run = self.run
        files = [(0, b"", run.scoring_cases)] + [
            (indexes.start, msgpack.encode(each.added.environment), each.added.scoring_cases)
            for each, indexes in zip(run.problem_sets, run.list_set_ranges(), strict=False)
            if each.added is not None and indexes.stop <= len(self._stored.problems)
        ]
        return [
            (
                Job(
                    0,
                    0,
                    await self._stored.fetch_problem(start + case.problem_index),
                    0,
                    encoded_environment=spec,
                ),
                case,
            )
            for start, spec, stored in files
            if stored.release == SCORING_RELEASE
            for case in stored.cases
        ]


class ErrorTest:
    """Tells a payload on which a plug-in fails from a plug-in that fails on every payload."""

    def __init__(self, plugin_name: str) -> None:
        self.has_only_errors = False
        self._plugin_name = plugin_name
        self._errors_started_at: float | None = None
        # The first payload that had a result, for each of the first workers.
        self._references: dict[int, tuple[Sample, bytes]] = {}

    async def check_errors(
        self,
        samples: list[Sample],
        payloads: list[bytes],
        verdicts: list[Verdict],
        run_checks: RunChecks,
    ) -> None:
        """Raise `MachineFaultError` if `verdicts` has an error that every reference now has too."""
        references = self._references
        if len(references) < REFERENCE_PAYLOAD_COUNT:
            for sample, payload, verdict in zip(samples, payloads, verdicts, strict=True):
                is_reference = verdict.outcome in (Outcome.PASS, Outcome.FAIL) and not (
                    verdict.is_audit and sample.segments
                )
                if is_reference and len(references) < REFERENCE_PAYLOAD_COUNT:
                    references.setdefault(sample.worker_id, (sample, payload))
            self.has_only_errors = not references
        error = next((verdict for verdict in verdicts if verdict.outcome is Outcome.ERROR), None)
        if error is None or not references:
            return
        for sample, payload in list(references.values()):
            [verdict] = await run_checks([sample], [payload])
            if verdict.outcome is not Outcome.ERROR:
                return
        raise MachineFaultError(
            f"since sample {error.sample_id}, the {self._plugin_name} fails on payloads that it "
            f"has checked before: {verdict.detail}"
        )

    def check_initial_error(self, error: Verdict, duration_s: float) -> None:
        """The first payload may have broken the plug-in until its process restarts."""
        if self._errors_started_at is None or duration_s > _MAX_FAST_ERROR_S:
            self._errors_started_at = time.monotonic()
        elif time.monotonic() - self._errors_started_at > _INITIAL_ERROR_TIMEOUT_S:
            raise MachineFaultError(
                f"the {self._plugin_name} has failed on every payload for "
                f"{_INITIAL_ERROR_TIMEOUT_S:g} s: {error.detail}"
            )


async def _check_hash(weights: Weights) -> None:
    buffer = weights.buffer
    if (
        await run_by_size(len(buffer), partial(compute_weights_hash, buffer))
        != weights.weights_hash
    ):
        raise WrongResultError(
            f"the weights of version {weights.version} no longer match their hash"
        )
