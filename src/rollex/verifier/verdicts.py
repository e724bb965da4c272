"""Turns a runner's results into verdicts. The caller decides whether a FAIL is confirmed."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from msgspec.structs import replace

from rollex.environments.interface import Score, ScoreStatus
from rollex.execution.interface import Failure, Job, Runner, UseVersion
from rollex.execution.process import FingerprintChangedError
from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import MAX_ABSOLUTE_SCORE
from rollex.protocol.payloads import decode_accepted_payload
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample
from rollex.protocol.segments import Segment

_SCORE_TOLERANCE = 1e-6
_MAX_DETAIL_LENGTH = 500
_CONFIRMED_CLAIM_DETAIL = "a repeat gave the claimed score"
_OUTCOMES = {
    Agreement.MATCH: Outcome.PASS,
    Agreement.DOUBTFUL: Outcome.DOUBTFUL,
    Agreement.MISMATCH: Outcome.FAIL,
}


class MachineFaultError(RollexError):
    """The verifier exits, so that others get its checks. A restart tests its cache again."""


async def rescore_samples(
    runner: Runner, problems: Sequence[Problem], samples: list[Sample], payloads: list[bytes]
) -> list[Verdict]:
    jobs = _create_jobs(problems, samples)
    scores = await runner.score_payloads(jobs, payloads)
    verdicts = []
    for sample, job, payload, score in zip(samples, jobs, payloads, scores, strict=True):
        decoded = decode_accepted_payload(payload)
        claimed = decoded.score if decoded.is_score_reproducible else None
        if isinstance(score, Failure):
            outcome = Outcome.DOUBTFUL if score.is_impossible else Outcome.ERROR
            verdict = create_verdict(sample, False, outcome, score.detail)
        elif not abs(score.value) <= MAX_ABSOLUTE_SCORE:
            verdict = create_verdict(sample, False, Outcome.ERROR, f"the score is {score.value}")
        else:
            reward = float(score.value)
            verdict = Verdict(sample.sample_id, False, Outcome.PASS, reward, score.status.value)
            if (
                claimed is not None
                and runner.is_scoring_deterministic
                and _contradicts_claim(claimed, score)
            ):
                [repeat] = await runner.score_payloads([job], [payload])
                if isinstance(repeat, Score) and abs(claimed - repeat.value) <= _SCORE_TOLERANCE:
                    detail = f"{_CONFIRMED_CLAIM_DETAIL} after the scorer gave {score}"
                    verdict = create_verdict(sample, False, Outcome.ERROR, detail)
                elif repeat != score:
                    detail = f"the scorer gave {score}, and then {repeat}"
                    verdict = create_verdict(sample, False, Outcome.ERROR, detail)
                elif claimed > reward:
                    detail = f"the claimed score is {claimed}; the true score is {score.value}"
                    verdict = create_verdict(sample, False, Outcome.FAIL, detail)
                    verdict.reward = reward
                else:
                    # This scorer may be too high, so the ledger asks another verifier.
                    detail = f"the claimed score is {claimed}; this scorer gives {score.value}"
                    verdict = create_verdict(sample, False, Outcome.DOUBTFUL, detail)
                    verdict.reward, verdict.is_underclaim = reward, True
        verdicts.append(verdict)
    return verdicts


async def reexecute_samples(
    runner: Runner,
    use_version: UseVersion,
    problems: Sequence[Problem],
    samples: list[Sample],
    payloads: list[bytes],
) -> list[Verdict]:
    """`samples` all start on one version. Those that stay on it are re-executed as a batch."""
    jobs = _create_jobs(problems, samples)
    segments = [decode_accepted_payload(payload).generation.segments for payload in payloads]
    results: dict[int, Comparison | Failure] = {}
    if batch := [index for index in range(len(samples)) if not segments[index]]:
        async with use_version(samples[0].version) as weights:
            comparisons = await runner.verify_payloads(
                weights, [jobs[index] for index in batch], [payloads[index] for index in batch]
            )
        results.update(zip(batch, comparisons, strict=True))
    verdicts = []
    for index, sample in enumerate(samples):
        result = results.get(index) or await runner.replay_payload(
            use_version, jobs[index], payloads[index], segments[index]
        )
        if isinstance(result, Failure) and result.is_machine_fault:
            raise MachineFaultError(f"a policy process cannot re-execute: {result.detail}")
        outcome = _OUTCOMES[result.agreement] if isinstance(result, Comparison) else Outcome.ERROR
        verdicts.append(create_verdict(sample, True, outcome, result.detail))
    return verdicts


async def has_wrong_prefix(
    runner: Runner,
    use_version: UseVersion,
    problems: Sequence[Problem],
    sample: Sample,
    payload: bytes,
    token_count: int,
) -> bool:
    """Re-execute the first `token_count` tokens, which must all be of `sample.version`."""
    [job], segments = _create_jobs(problems, [sample]), [Segment(sample.version, token_count)]
    result = await runner.replay_payload(use_version, job, payload, segments)
    return isinstance(result, Comparison) and result.agreement is not Agreement.MATCH


def create_verdict(sample: Sample, is_audit: bool, outcome: Outcome, detail: str) -> Verdict:
    evidence = sample if outcome is Outcome.FAIL else None
    return Verdict(sample.sample_id, is_audit, outcome, 0.0, detail[:_MAX_DETAIL_LENGTH], evidence)


def create_suspicion(failure: Verdict) -> Verdict:
    return replace(failure, outcome=Outcome.SUSPECTED, evidence=None)


def has_agreed_with_worker(verdict: Verdict) -> bool:
    """Return whether any run of the check gave the worker's result."""
    return verdict.outcome is Outcome.PASS or verdict.detail.startswith(_CONFIRMED_CLAIM_DETAIL)


@contextmanager
def suppress_check_errors() -> Iterator[None]:
    """Suppress the errors of a check, except those that show a fault of this verifier."""
    try:
        yield
    except MachineFaultError:
        raise
    except FingerprintChangedError as error:
        raise MachineFaultError(f"the verifier's self-test failed: {error}") from error
    except RollexError:
        pass


def _contradicts_claim(claimed: float, score: Score) -> bool:
    return (
        score.is_reproducible
        and score.status is not ScoreStatus.TIMEOUT
        and abs(claimed - score.value) > _SCORE_TOLERANCE
    )


def _create_jobs(problems: Sequence[Problem], samples: list[Sample]) -> list[Job]:
    return [
        Job(
            s.sample_id,
            s.task_id,
            problems[s.problem_index],
            s.seed,
            s.sampling,
            s.encoded_environment,
        )
        for s in samples
    ]
