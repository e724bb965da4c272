"""Turns a runner's results into votes."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

from rollex.environments.interface import Score
from rollex.environments.stored import StoredProblems
from rollex.execution.interface import Failure, Job, Runner, UseVersion
from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.commands import Certainty, Checks, Outcome, Verdict
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import MAX_ABSOLUTE_SCORE, SCORE_TOLERANCE
from rollex.protocol.payloads import decode_accepted_payload, decode_reported_score
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample
from rollex.protocol.scores import encode_components
from rollex.protocol.seeds import build_position_seeds
from rollex.protocol.segments import Segment

RunChecks = Callable[[list[Sample], list[bytes]], Awaitable[list[Verdict]]]

_MAX_DETAIL_LENGTH = 500
_OUTCOMES = {
    Agreement.MATCH: Outcome.PASS,
    Agreement.DOUBTFUL: Outcome.DOUBTFUL,
    Agreement.MISMATCH: Outcome.FAIL,
}


@dataclass(slots=True, eq=False)
class CheckBatch:
    """The checks of one call of a runner. `checks` is the assignment that had the first."""

    checks: Checks
    samples: list[Sample]
    payloads: list[bytes]
    # Until then, audits on the same weights may join it.
    has_started: bool = False


class MachineFaultError(RollexError):
    """The verifier exits, so that others get its checks. A restart tests its cache again."""


class WrongResultError(MachineFaultError):
    """A self-test gave a wrong value, or failed in another way that no payload can have caused."""


async def rescore_samples(
    runner: Runner,
    problems: Sequence[Problem] | Mapping[int, Problem],
    samples: list[Sample],
    payloads: list[bytes],
    *,
    is_evidence: bool = False,
) -> list[Verdict]:
    scores = await runner.score_payloads(_create_jobs(problems, samples, is_evidence), payloads)
    return [_create_score_verdict(*each) for each in zip(samples, payloads, scores, strict=True)]


async def fetch_and_rescore(
    runner: Runner, stored: StoredProblems, samples: list[Sample], payloads: list[bytes]
) -> list[Verdict]:
    return await stored.run_with_references(
        [sample.problem_index for sample in samples],
        lambda problems, part: rescore_samples(runner, problems, samples[part], payloads[part]),
    )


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


def is_provisional_error(verdict: Verdict) -> bool:
    """Such an error does not count toward its host's abstention."""
    return verdict.outcome is Outcome.ERROR and verdict.certainty is Certainty.VARIABLE


async def repeat_checks(
    samples: list[Sample],
    payloads: list[bytes],
    verdicts: list[Verdict],
    indexes: list[int],
    run_checks: RunChecks,
) -> list[Verdict]:
    """Return `verdicts`, with an error at each of `indexes` whose result does not repeat."""
    if not indexes:
        return verdicts
    results = [*verdicts]
    repeats = await run_checks([samples[i] for i in indexes], [payloads[i] for i in indexes])
    for index, repeat in zip(indexes, repeats, strict=True):
        first = verdicts[index]
        if is_provisional_error(repeat):
            results[index] = repeat
        elif (first.outcome, first.reward) != (repeat.outcome, repeat.reward):
            results_text = (f"{v.outcome} ({v.detail}, reward {v.reward})" for v in (first, repeat))
            detail = f"the check gave {', and then '.join(results_text)}"
            results[index] = create_verdict(samples[index], first.is_audit, Outcome.ERROR, detail)
    return results


def _create_score_verdict(sample: Sample, payload: bytes, score: Score | Failure) -> Verdict:
    if isinstance(score, Failure):
        outcome = Outcome.DOUBTFUL if score.is_impossible else Outcome.ERROR
        verdict = create_verdict(sample, False, outcome, score.detail)
        if score.is_provisional:
            verdict.certainty = Certainty.VARIABLE
        return verdict
    if not abs(score.value) <= MAX_ABSOLUTE_SCORE:
        return create_verdict(sample, False, Outcome.ERROR, f"the score is {score.value}")
    verdict = Verdict(sample.sample_id, False, Outcome.PASS, float(score.value), score.status.value)
    verdict.encoded_components = encode_components(score.components)
    if not score.has_true_value:
        verdict.certainty = Certainty.SUBJECTIVE
    elif not score.is_exact:
        verdict.certainty = Certainty.VARIABLE
    # Workers have only the environment of the signed description.
    elif not sample.encoded_environment:
        reported, is_reproducible = decode_reported_score(payload)
        if reported is not None and is_reproducible and reported - score.value > SCORE_TOLERANCE:
            verdict.outcome, verdict.evidence = Outcome.FAIL, sample
            verdict.detail = f"the claimed score is {reported}; the true score is {score.value}"
    return verdict


def _create_jobs(
    problems: Sequence[Problem] | Mapping[int, Problem],
    samples: list[Sample],
    is_evidence: bool = False,
) -> list[Job]:
    return [
        Job(
            s.sample_id,
            s.task_id,
            problems[s.problem_index],
            s.seed,
            s.sampling,
            s.encoded_environment,
            build_position_seeds(s.seed, s.noise_key),
            is_evidence=is_evidence,
        )
        for s in samples
    ]
