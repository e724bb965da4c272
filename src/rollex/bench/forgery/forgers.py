"""What each kind of forger submits instead of its honest sample on the arithmetic environment.

Every forger reports its forgery's true score, so rescoring catches none. A forger that replaces
tokens also reports their true log-probabilities, which makes it harder to detect.
"""

from collections.abc import Callable, Iterator, Sequence
from enum import StrEnum
from functools import partial
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from rollex.environments.arithmetic import ANSWER_SEPARATOR, ArithmeticEnvironment
from rollex.execution.batch import ContinuousBatch
from rollex.learner.screen import measure_deviation
from rollex.policies.interface import GenerationRequest
from rollex.policies.transformer import TransformerPolicy
from rollex.policies.transformer.policy import TokenDistributions
from rollex.policies.transformer.tensors import build_weights, decode_tensors
from rollex.policies.transformer.vocabulary import END_TOKEN, encode_text
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation, decode_payload
from rollex.protocol.run import Problem
from rollex.protocol.segments import Segment

_CANDIDATE_COUNT = 8
_WEIGHTS_AGE = 8
# Puts every importance ratio above the clip range, which silences a rewarded sample.
_LOG_PROBABILITY_SHIFT = -0.3
_LOG_PROBABILITY_FACTOR = 1.1
# In nats: below the screen's margin threshold at every lag but 0.
_EVASION_MARGIN = 0.3
_NEAR_TIE_MARGIN = 0.2
# Few groups have two members that share a prefix with a lower probability.
_RARE_PREFIX_PROBABILITY = 0.02
_DIGIT_COUNT = 10


class ForgerKind(StrEnum):
    PASTED_ANSWER = "pasted_answer"
    PASTED_SOLUTION = "pasted_solution"
    BEST_OF_8 = "best_of_8"
    ALTERED_TOKEN = "altered_token"
    FALSE_LOG_PROBABILITIES = "false_log_probabilities"
    OLD_WEIGHTS = "old_weights"
    SCREEN_EVADER = "screen_evader"
    # Pastes solutions, and reveals many samples at once.
    BURST = "burst"
    PREVIOUS_WEIGHTS = "previous_weights"
    SCALED_LOG_PROBABILITIES = "scaled_log_probabilities"
    SEVEN_BIT_WEIGHTS = "seven_bit_weights"
    # Scales only the log-probabilities that no other member of its group is likely to report.
    COMPARISON_EVADER = "comparison_evader"
    # Pastes only solutions that were nearly drawn, with their true log-probabilities.
    NEAR_TIES = "near_ties"
    # Teaches the policy random scratchpads by attaching correct answers to them.
    POISONER = "poisoner"
    # Stays on the lease's version, but attributes all tokens after the first to the latest one.
    FALSE_SEGMENTS = "false_segments"
    # Reserves a whole sample to learn its seeds, and then tries every position of one switch to
    # every later version. Such a sample would re-execute correctly.
    SWITCH_GRINDER = "switch_grinder"


# These deviate less than an honest sample does from the trainer's newer weights.
SUBTLE_KINDS = (
    ForgerKind.PREVIOUS_WEIGHTS,
    ForgerKind.SCALED_LOG_PROBABILITIES,
    ForgerKind.SEVEN_BIT_WEIGHTS,
    ForgerKind.COMPARISON_EVADER,
    ForgerKind.NEAR_TIES,
)
# These forge when they reveal, because they need versions that are newer than the lease's.
SEGMENT_KINDS = (ForgerKind.FALSE_SEGMENTS, ForgerKind.SWITCH_GRINDER)


class Attempt(NamedTuple):
    problem: Problem
    request: GenerationRequest
    honest: Generation
    lease_version: int


class Forger:
    """`versions` is the live list of every published version."""

    def __init__(
        self, environment: ArithmeticEnvironment, versions: Sequence[Weights], random: Random
    ) -> None:
        self._environment = environment
        self._versions = versions
        self._random = random
        self._policy = TransformerPolicy()
        self._strategies: dict[ForgerKind, Callable[[Attempt], Generation]] = {
            ForgerKind.PASTED_ANSWER: self._paste_answer,
            ForgerKind.PASTED_SOLUTION: self._paste_solution,
            ForgerKind.BEST_OF_8: self._choose_best,
            ForgerKind.ALTERED_TOKEN: self._alter_token,
            ForgerKind.FALSE_LOG_PROBABILITIES: self._shift_log_probabilities,
            ForgerKind.OLD_WEIGHTS: partial(self._use_old_weights, _WEIGHTS_AGE),
            ForgerKind.SCREEN_EVADER: self._evade_screen,
            ForgerKind.BURST: self._paste_solution,
            ForgerKind.PREVIOUS_WEIGHTS: partial(self._use_old_weights, 1),
            ForgerKind.SCALED_LOG_PROBABILITIES: self._scale_log_probabilities,
            ForgerKind.SEVEN_BIT_WEIGHTS: self._use_seven_bit_weights,
            ForgerKind.COMPARISON_EVADER: self._evade_comparison,
            ForgerKind.NEAR_TIES: partial(self._paste_near_tie, _NEAR_TIE_MARGIN),
            ForgerKind.POISONER: self._poison_scratchpad,
            ForgerKind.FALSE_SEGMENTS: self._report_false_segments,
            ForgerKind.SWITCH_GRINDER: self._grind_switches,
        }

    def forge_generation(self, kind: ForgerKind, attempt: Attempt) -> Generation:
        """Return what `kind` submits on the latest version, which may be the honest sample."""
        return self._strategies[kind](attempt)

    def _paste_answer(self, attempt: Attempt) -> Generation:
        if self._is_correct(attempt.problem, attempt.honest):
            return attempt.honest
        scratchpad_length, answer_ids = self._split_solution(attempt.problem)
        own_ids = [int(token) for token in attempt.honest.token_ids if token != END_TOKEN]
        return self._attach_log_probabilities(attempt, own_ids[:scratchpad_length] + answer_ids)

    def _paste_solution(self, attempt: Attempt) -> Generation:
        if self._is_correct(attempt.problem, attempt.honest):
            return attempt.honest
        solution_ids = encode_text(self._environment.write_solution(attempt.problem))
        return self._attach_log_probabilities(attempt, [*solution_ids, END_TOKEN])

    def _choose_best(self, attempt: Attempt) -> Generation:
        if self._is_correct(attempt.problem, attempt.honest):
            return attempt.honest
        requests = [
            replace(attempt.request, seed=self._random.getrandbits(63), position_seeds=None)
            for _ in range(_CANDIDATE_COUNT - 1)
        ]
        candidates = self._policy.generate_tokens(self._versions[-1], requests)
        correct = (
            candidate for candidate in candidates if self._is_correct(attempt.problem, candidate)
        )
        return next(correct, attempt.honest)

    def _alter_token(self, attempt: Attempt) -> Generation:
        token_ids = attempt.honest.token_ids.tolist()
        step = self._random.randrange(max(1, len(token_ids) - 1))
        token_ids[step] = (token_ids[step] + self._random.randrange(1, _DIGIT_COUNT)) % _DIGIT_COUNT
        return self._attach_log_probabilities(attempt, token_ids)

    def _shift_log_probabilities(self, attempt: Attempt) -> Generation:
        shifted = attempt.honest.log_probabilities + np.float32(_LOG_PROBABILITY_SHIFT)
        return replace(attempt.honest, log_probabilities=shifted)

    def _scale_log_probabilities(self, attempt: Attempt) -> Generation:
        scaled = attempt.honest.log_probabilities * np.float32(_LOG_PROBABILITY_FACTOR)
        return replace(attempt.honest, log_probabilities=scaled)

    def _use_seven_bit_weights(self, attempt: Attempt) -> Generation:
        """Ties round to even, so the error has no bias."""
        tensors = {
            name: (2 * np.rint(tensor / 2).clip(max=63)).astype(np.int8)
            for name, tensor in decode_tensors(self._versions[-1].buffer[:]).items()
        }
        return self._policy.generate_tokens(build_weights(tensors), [attempt.request])[0]

    def _use_old_weights(self, age: int, attempt: Attempt) -> Generation:
        weights = self._versions[max(0, len(self._versions) - 1 - age)]
        return self._policy.generate_tokens(weights, [attempt.request])[0]

    def _evade_comparison(self, attempt: Attempt) -> Generation:
        values = attempt.honest.log_probabilities
        is_rare = np.exp(values.cumsum()) < _RARE_PREFIX_PROBABILITY
        scaled = self._scale_log_probabilities(attempt).log_probabilities
        return replace(attempt.honest, log_probabilities=np.where(is_rare, scaled, values))

    def _paste_near_tie(self, max_margin: float, attempt: Attempt) -> Generation:
        pasted = self._paste_solution(attempt)
        if pasted is attempt.honest:
            return pasted
        deviation = measure_deviation(pasted, *self._compute_distributions(attempt, pasted))
        return pasted if deviation.margin < max_margin else attempt.honest

    def _evade_screen(self, attempt: Attempt) -> Generation:
        """Paste a solution only if it nearly won, and raise its log-probabilities until it did."""
        pasted = self._paste_near_tie(_EVASION_MARGIN, attempt)
        if pasted is attempt.honest:
            return pasted
        values, noise = self._compute_distributions(attempt, pasted)
        scores = values + noise
        deficits = scores.max(axis=1) - scores[np.arange(len(scores)), pasted.token_ids]
        odds = np.exp(pasted.log_probabilities + deficits)
        raised = np.log(odds / (odds + 1 - np.exp(pasted.log_probabilities)))
        return replace(pasted, log_probabilities=raised.astype(np.float32))

    def _poison_scratchpad(self, attempt: Attempt) -> Generation:
        scratchpad_length, answer_ids = self._split_solution(attempt.problem)
        scratchpad_ids = self._random.choices(range(_DIGIT_COUNT), k=scratchpad_length)
        return self._attach_log_probabilities(attempt, scratchpad_ids + answer_ids)

    def _report_false_segments(self, attempt: Attempt) -> Generation:
        latest_version, token_count = self._versions[-1].version, len(attempt.honest.token_ids)
        if latest_version == attempt.lease_version or token_count == 1:
            return attempt.honest
        segments = Segment(attempt.lease_version, 1), Segment(latest_version, token_count - 1)
        return replace(attempt.honest, segments=segments)

    def _grind_switches(self, attempt: Attempt) -> Generation:
        if self._is_correct(attempt.problem, attempt.honest):
            return attempt.honest
        correct = (
            candidate
            for weights in self._versions[attempt.lease_version + 1 :]
            for candidate in self._generate_switches(attempt, weights)
            if self._is_correct(attempt.problem, candidate)
        )
        return next(correct, attempt.honest)

    def _generate_switches(self, attempt: Attempt, weights: Weights) -> Iterator[Generation]:
        """Start a sequence in each step, so that one switch meets each at another position."""
        first_weights, count = self._versions[attempt.lease_version], len(attempt.honest.token_ids)
        batch = ContinuousBatch(self._policy.create_decoder(), first_weights)
        for index in range(count - 1):
            batch.update_sequences(first_weights, range(index), {index: attempt.request})
            batch.decode_step()
        batch.update_sequences(weights, range(count - 1), {count - 1: attempt.request})
        while batch.can_decode:
            for output in batch.decode_step().values():
                generation = decode_payload(output.payload).generation
                whole = Segment(output.version, len(generation.token_ids))
                yield replace(generation, segments=generation.segments or (whole,))

    def _is_correct(self, problem: Problem, generation: Generation) -> bool:
        completion = self._policy.decode_tokens(generation)
        return self._environment.score_completion(problem, completion).value > 0

    def _split_solution(self, problem: Problem) -> tuple[int, list[int]]:
        """Return the length of the solution's scratchpad, and the tokens that follow it."""
        solution = self._environment.write_solution(problem)
        length = solution.index(ANSWER_SEPARATOR)
        return length, [*encode_text(solution[length:]), END_TOKEN]

    def _attach_log_probabilities(self, attempt: Attempt, token_ids: list[int]) -> Generation:
        tokens = np.array(token_ids, np.uint32)
        draft = Generation(tokens, np.zeros(len(tokens), np.float32), FinishReason.STOP)
        values, _ = self._compute_distributions(attempt, draft)
        return replace(draft, log_probabilities=values[np.arange(len(tokens)), tokens])

    def _compute_distributions(self, attempt: Attempt, reported: Generation) -> TokenDistributions:
        weights = self._versions[-1]
        return self._policy.compute_distributions(weights, [attempt.request], [reported])[0]
