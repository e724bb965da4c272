"""Samples on whose score this host and their workers agreed, with which it retests its scorer.

They are kept in a file, since a scorer that has gone wrong agrees with nobody after a restart.
"""

import logging
from pathlib import Path

import msgspec

from rollex.protocol.commands import Certainty, Outcome, Verdict
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import SCORE_TOLERANCE
from rollex.protocol.payloads import decode_reported_score
from rollex.protocol.run import get_release
from rollex.protocol.samples import Sample
from rollex.storage.atomic_files import write_atomically
from rollex.verifier.verdicts import RunChecks, WrongResultError

FILE_NAME = "known-scores.msgpack"
# Of those with a positive score, and of the others. Most of one class must change.
_SAMPLES_PER_CLASS = 3

logger = logging.getLogger(__name__)


class _KnownScore(msgspec.Struct):
    sample: Sample
    payload: bytes
    score: float


class _KnownScoreFile(msgspec.Struct):
    """Another run has other problems, and another release may have other rules."""

    run_id: bytes
    release: str
    scores: list[_KnownScore] = []


class KnownScores:
    def __init__(self, directory: Path | None, run_id: bytes) -> None:
        self._path = directory and directory / FILE_NAME
        self._file = _KnownScoreFile(run_id, get_release())
        try:
            if self._path is not None and self._path.exists():
                stored = msgspec.msgpack.decode(self._path.read_bytes(), type=_KnownScoreFile)
                if (stored.run_id, stored.release) == (run_id, get_release()):
                    self._file = stored
        except (OSError, msgspec.DecodeError) as error:
            logger.warning("ignoring the cache %s: %s", self._path, error)

    def list_problem_indexes(self) -> list[int]:
        return [each.sample.problem_index for each in self._file.scores]

    def record_scores(
        self, samples: list[Sample], payloads: list[bytes], verdicts: list[Verdict]
    ) -> None:
        """Keep the first of each class that are of different problems."""
        scores, count = self._file.scores, len(self._file.scores)
        if count >= 2 * _SAMPLES_PER_CLASS:
            return
        is_full = [len(self._list_class(each)) >= _SAMPLES_PER_CLASS for each in (False, True)]
        for sample, payload, verdict in zip(samples, payloads, verdicts, strict=True):
            if is_full[verdict.reward > 0] or not _has_exact_score(verdict):
                continue
            known = self._list_class(verdict.reward > 0)
            if (
                len(known) < _SAMPLES_PER_CLASS
                and all(each.sample.problem_index != sample.problem_index for each in known)
                and decode_reported_score(payload) == (verdict.reward, True)
            ):
                scores.append(_KnownScore(sample, bytes(payload), verdict.reward))
        if self._path is not None and len(scores) > count:
            try:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                with write_atomically(self._path) as path:
                    path.write_bytes(msgspec.msgpack.encode(self._file))
            except (OSError, RollexError) as error:
                logger.warning("cannot write the cache %s: %s", self._path, error)

    async def check_scores(self, rescore: RunChecks) -> None:
        """Raise `WrongResultError` if most scores of a class have changed, twice in a row."""
        for is_rewarded in (False, True):
            changed = known = self._list_class(is_rewarded)
            for _ in range(2):
                if 2 * len(changed) > len(known):
                    changed = await _list_changed_scores(changed, rescore)
            if 2 * len(changed) > len(known):
                raise WrongResultError(
                    f"this machine no longer gives sample {changed[0].sample.sample_id} the score "
                    f"{changed[0].score}, on which it had agreed with the worker; restore the "
                    "environment and its libraries. If the earlier score was wrong, delete "
                    f"{self._path or FILE_NAME}"
                )

    def _list_class(self, is_rewarded: bool) -> list[_KnownScore]:
        return [each for each in self._file.scores if (each.score > 0) == is_rewarded]


async def _list_changed_scores(scores: list[_KnownScore], rescore: RunChecks) -> list[_KnownScore]:
    verdicts = await rescore([each.sample for each in scores], [each.payload for each in scores])
    return [
        each
        for each, verdict in zip(scores, verdicts, strict=True)
        if _has_exact_score(verdict) and abs(verdict.reward - each.score) > SCORE_TOLERANCE
    ]


def _has_exact_score(verdict: Verdict) -> bool:
    is_scored = verdict.outcome in (Outcome.PASS, Outcome.FAIL)
    return is_scored and verdict.certainty is Certainty.REPRODUCIBLE
