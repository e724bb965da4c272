"""Scores a few completions on the learner's machine, for verifiers to test their scorers with.

A child process does it, because a scorer may hang, crash, or need a main thread for its signals.
"""

import asyncio
import contextlib
import logging
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from itertools import accumulate, islice, pairwise

import msgspec

from rollex.environments import bind_scorer, load_environment
from rollex.environments.interface import Environment, SolvingEnvironment
from rollex.protocol.run import SCORING_RELEASE, PluginSpec, Problem, ScoringCase, ScoringCases
from rollex.subprocesses import exit_with_parent

TIMEOUT_S = 60.0
_PROBLEMS_PER_SET = 2
# Every `RunView` of a verifier carries the cases.
_MAX_CASES_PER_PROBLEM = 3
_MAX_COMPLETION_LENGTH = 500
_MAX_REFERENCE_TEXT_COUNT = 8

_logger = logging.getLogger(__name__)


async def create_scoring_cases(
    spec: PluginSpec, problems: Sequence[Problem], set_sizes: Sequence[int] = ()
) -> ScoringCases:
    """Return cases from each set of `problems`, or none if the scorer fails on this machine."""
    selected = {
        start + (stop - start) * number // _PROBLEMS_PER_SET
        for start, stop in pairwise(accumulate(set_sizes or [len(problems)], initial=0))
        for number in range(_PROBLEMS_PER_SET)
    }
    request = msgspec.msgpack.encode((spec, {index: problems[index] for index in sorted(selected)}))
    command = (sys.executable, "-P", "-m", __name__, str(os.getpid()))
    try:
        # Unlike uvloop, `subprocess` does not copy the page tables of a large trainer.
        process = await asyncio.to_thread(
            subprocess.run, command, input=request, stdout=subprocess.PIPE, timeout=TIMEOUT_S
        )
        cases = msgspec.msgpack.decode(process.stdout, type=tuple[ScoringCase, ...])
    except (OSError, subprocess.TimeoutExpired, msgspec.DecodeError) as error:
        _logger.warning("verifiers get no cases to test the scorer of %s: %r", spec.name, error)
        return ScoringCases()
    return ScoringCases(SCORING_RELEASE, cases)


def list_scoring_cases(environment: Environment, problems: dict[int, Problem]) -> list[ScoringCase]:
    """Return, for each problem, completions with different results that every machine must give."""
    if not environment.is_deterministic:
        return []
    scorer = bind_scorer(environment)
    cases: list[ScoringCase] = []
    for index, problem in problems.items():
        cases_by_result: dict[object, ScoringCase] = {}
        for completion in _list_completions(environment, problem):
            # A scorer may raise for text that no policy would write.
            with contextlib.suppress(Exception):
                score, repeat = (scorer(problem, completion, completion.__str__) for _ in range(2))
                if not score.has_true_value:
                    break
                if score.is_exact and score == repeat:
                    case = ScoringCase(index, completion, float(score.value))
                    cases_by_result.setdefault((case.score, score.status), case)
        cases += islice(cases_by_result.values(), _MAX_CASES_PER_PROBLEM)
    return cases


def _list_completions(environment: Environment, problem: Problem) -> list[str]:
    """Return likely right answers, the same with one wrong character, and no answer."""
    texts = list(islice(_iterate_texts(problem.reference), _MAX_REFERENCE_TEXT_COUNT))
    if isinstance(environment, SolvingEnvironment):
        texts.insert(0, environment.write_solution(problem))
    texts += [text[:-1] + ("2" if text.endswith("1") else "1") for text in texts]
    completions = [*texts, *(rf"\boxed{{{text}}}" for text in texts), ""]
    return [text for text in dict.fromkeys(completions) if len(text) <= _MAX_COMPLETION_LENGTH]


def _iterate_texts(reference: object) -> Iterator[str]:
    if isinstance(reference, dict | list):
        for item in reference.values() if isinstance(reference, dict) else reference:
            yield from _iterate_texts(item)
    elif reference is not None:
        yield str(reference)


def main() -> None:
    exit_with_parent(int(sys.argv[1]))
    request_type = tuple[PluginSpec, dict[int, Problem]]
    spec, problems = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=request_type)
    # A plug-in's `print` must not corrupt the reply.
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)
        output.write(msgspec.msgpack.encode(list_scoring_cases(load_environment(spec), problems)))


if __name__ == "__main__":
    main()
