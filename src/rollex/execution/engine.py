"""The synchronous core of every `Runner`. It turns a plug-in's exceptions into `Failure`s."""

import time
from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache, partial
from inspect import signature
from typing import TypeVar

from msgspec import msgpack
from msgspec.structs import replace

from rollex.environments import Scorer, bind_scorer, load_environment
from rollex.environments.interface import Environment, Score
from rollex.environments.references import expand_problem
from rollex.execution.batch import ContinuousBatch, SingleStepDecoder
from rollex.execution.decode_loop import DECODE_CALL_S
from rollex.execution.episodes import (
    TIMEOUT_SUFFIX,
    Episode,
    build_request,
    check_consent,
    generate_episodes,
)
from rollex.execution.interface import DecodedSteps, Failure, Job, Output, TokenLimit, build_failure
from rollex.policies.interface import (
    Agreement,
    Comparison,
    ContinuingPolicy,
    GenerationRequest,
    Policy,
    ReasoningPolicy,
    Replay,
    RequestCheckingPolicy,
    StepwisePolicy,
    ValidatingPolicy,
    can_switch_versions,
    uses_position_seeds,
)
from rollex.policies.stop_strings import remove_stop_string
from rollex.protocol.limits import MAX_ABSOLUTE_SCORE, SCORE_TOLERANCE
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import (
    FinishReason,
    Generation,
    Payload,
    decode_payload,
    encode_payload,
)
from rollex.protocol.reasoning import find_open_delimiter, strip_reasoning
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters

T = TypeVar("T")

_ONE_VERSION_DETAIL = "the sample has several segments, but the policy generates on one version"
# After a slower score, a worker assumes that another text scores differently.
_MAX_REPEATED_SCORING_S = 1.0


class Engine:
    """Without an `environment`, it generates and verifies but does not score."""

    def __init__(
        self, policy: Policy, environment: Environment | None, sampling: SamplingParameters
    ) -> None:
        self.policy = policy
        self.environment = environment
        self._sampling = sampling
        # These tests take longer than most scores, so they run once.
        self._validating_policy = policy if isinstance(policy, ValidatingPolicy) else None
        self._reasoning_policy = policy if isinstance(policy, ReasoningPolicy) else None
        self._continuing_policy = policy if isinstance(policy, ContinuingPolicy) else None
        self._decode_until_stop: Callable[..., tuple[str, str]] | None = None
        if self._continuing_policy is not None:
            decode = self._continuing_policy.decode_continuation
            self._decode_until_stop = decode if "stop" in signature(decode).parameters else None
        self._checking_policy = policy if isinstance(policy, RequestCheckingPolicy) else None
        self._stepwise_policy = policy if isinstance(policy, StepwisePolicy) else None
        self._uses_position_seeds = uses_position_seeds(policy)
        self._can_switch_versions = can_switch_versions(policy)
        self._batch: ContinuousBatch | None = None
        self._scorer = None if environment is None else bind_scorer(environment)

    def generate_tokens(self, weights: Weights, jobs: Sequence[Job]) -> list[Generation | Failure]:
        requests, problems = self._build_requests(jobs), [job.problem for job in jobs]
        results = _run_batch(
            lambda start, stop: generate_episodes(
                self.policy, weights, problems[start:stop], requests[start:stop]
            ),
            0,
            len(jobs),
        )
        return [
            self._find_refusal(request) or result if isinstance(result, Failure) else result
            for request, result in zip(requests, results, strict=True)
        ]

    def decode_steps(
        self,
        weights: Weights,
        kept_ids: Sequence[int],
        added: Sequence[Job],
        limits: Mapping[int, TokenLimit],
    ) -> DecodedSteps | Failure:
        """A `Failure` has ended all jobs."""
        deadline = time.monotonic() + DECODE_CALL_S
        try:
            if self._batch is None:
                policy = self._stepwise_policy if self._can_switch_versions else None
                decoder = policy.create_decoder() if policy else SingleStepDecoder(self.policy)
                self._batch = ContinuousBatch(decoder, weights)
            sample_ids = [job.sample_id for job in added]
            requests = dict(zip(sample_ids, self._build_requests(added), strict=True))
            results: dict[int, Output | Failure] = {}
            for sample_id in sample_ids:
                if (refusal := self._find_refusal(requests[sample_id])) is not None:
                    results[sample_id] = refusal
                    del requests[sample_id]
            results |= self._batch.update_sequences(weights, kept_ids, requests)
            self._batch.limit_sequences(limits)
            while self._batch.can_decode:
                results |= self._batch.decode_step()
                if time.monotonic() >= deadline:
                    break
            memory_state = self._batch.list_waiting_ids(), self._batch.estimate_capacity()
            return DecodedSteps(results, self._batch.count_tokens(), *memory_state)
        except Exception as error:
            self._batch = None
            return build_failure(error)

    def continue_episode(
        self, job: Job, payload: bytes, *, may_run_code: bool
    ) -> list[int] | bytes | Failure:
        """Return the observation after the last turn of `payload`, or else the final payload."""
        try:
            assert job.problem.tool is not None
            check_consent(job.problem.tool, may_run_code=may_run_code)
            episode = Episode(self.policy, job.problem.tool, *self._build_requests([job]))
            generation = decode_payload(payload).generation
            token_ids, finish_reason = episode.continue_generation(generation)
            if token_ids is not None:
                return token_ids
            return encode_payload(Payload(replace(generation, finish_reason=finish_reason), None))
        except Exception as error:
            return build_failure(error)

    def start_replay(
        self, job: Job, payload: bytes
    ) -> Callable[[Weights, int], Comparison | Failure]:
        """Return a function like `Replay.check_segment`. Some policies check only whole samples."""
        policy, [request] = self._stepwise_policy, self._build_requests([job])
        replay: Replay | None = None

        def check_segment(weights: Weights, token_count: int) -> Comparison | Failure:
            nonlocal replay
            try:
                generation = decode_payload(payload).generation
                if generation.segments and not self._may_have_segments(job):
                    return Comparison(Agreement.DOUBTFUL, _ONE_VERSION_DETAIL)
                if policy is not None:
                    replay = replay or policy.start_replay(request, generation)
                    return replay.check_segment(weights, token_count)
                return self.verify_payloads(weights, [job], [payload])[0]
            except Exception as error:
                return build_failure(error)

        return check_segment

    def verify_payloads(
        self, weights: Weights, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> list[Comparison | Failure]:
        requests = self._build_requests(jobs)

        def verify_range(start: int, stop: int) -> list[Comparison]:
            generations = [decode_payload(payload).generation for payload in payloads[start:stop]]
            return self.policy.verify_tokens(weights, requests[start:stop], generations)

        return _run_batch(verify_range, 0, len(jobs))

    def score_payload(self, job: Job, payload: bytes) -> Score | Failure:
        try:
            decoded = decode_payload(payload)
            generation = decoded.generation
            if job.is_trusted:
                return self._score_generation(job, generation)
            if generation.segments and not self._may_have_segments(job):
                return Failure(_ONE_VERSION_DETAIL, is_impossible=True)
            if self._validating_policy is not None:
                [request] = self._build_requests([job])
                if reason := self._validating_policy.find_impossibility(request, generation):
                    return Failure(f"the sample is impossible: {reason}", is_impossible=True)
            if job.problem.tool is not None:
                episode = Episode(self.policy, job.problem.tool, *self._build_requests([job]))
                if difference := episode.find_difference(generation):
                    detail = f"the episode is irreproducible: {difference}"
                    is_provisional = difference.endswith(TIMEOUT_SUFFIX)
                    return Failure(detail, is_impossible=True, is_provisional=is_provisional)
            elif generation.observations:
                detail = "the sample has observations, but its problem has no tool"
                return Failure(detail, is_impossible=True)
            return self._score_generation(job, generation, reported_score=decoded.score)
        except Exception as error:
            return build_failure(error)

    def build_payload(self, job: Job, generation: Generation) -> bytes | Failure:
        """Encode `generation` with the score that a worker reports, if it can compute one."""
        try:
            if self.environment is None or job.problem.reference is None:
                return encode_payload(Payload(generation, None))
            score = self._score_generation(job, generation, is_reported=True)
            return encode_payload(Payload(generation, score.value, score.is_exact))
        except Exception as error:
            return build_failure(error)

    def score_own_generation(self, problem: Problem, generation: Generation) -> Score:
        """Score the result of `generate_episodes` as a verifier would."""
        return self._score_generation(Job(0, 0, problem, 0), generation)

    def score_case(self, job: Job, completion: str) -> Score | Failure:
        try:
            return self._select_scorer(job)(
                expand_problem(job.problem), completion, lambda: completion
            )
        except Exception as error:
            return build_failure(error)

    def _may_have_segments(self, job: Job) -> bool:
        if job.position_seeds is None:
            return self._stepwise_policy is not None
        return self._can_switch_versions

    def _select_scorer(self, job: Job) -> Scorer:
        if self._scorer is None:
            raise ValueError("the runner was started without an environment")
        return _load_scorer(job.encoded_environment) if job.encoded_environment else self._scorer

    def _score_generation(
        self,
        job: Job,
        generation: Generation,
        *,
        reported_score: float | None = None,
        is_reported: bool = False,
    ) -> Score:
        """A verifier passes the `reported_score` of a worker, and a worker `is_reported`."""
        transcript, episode = None, generation
        if generation.observations:
            merged_ids, _ = generation.merge_observations()
            transcript = self.policy.decode_tokens(replace(generation, token_ids=merged_ids))
            # The final text is of the last turn, so a tool's output is never the answer.
            generation = _select_last_turn(generation)
        completion = self.policy.decode_tokens(generation)
        get_turn_text = partial(self._decode_final_text, generation, completion)
        texts = self._decode_continuation(job.problem.prompt, generation, completion)
        # A stored sample may come from a worker of 0.5.0, which decoded without the prompt.
        # The release that banned for one had compared both texts.
        has_other_text = (
            job.position_seeds is None
            and not job.is_evidence
            and texts is not None
            and texts != (completion, get_turn_text())
        )
        if texts is not None:
            completion, get_turn_text = texts[0], partial(str, texts[1])
        get_final_text = partial(self._derive_final_text, job, episode, completion, get_turn_text)
        completion = completion if transcript is None else transcript
        score_text = partial(self._select_scorer(job), expand_problem(job.problem), completion)
        started_at = time.monotonic()
        score = score_text(get_final_text)
        # Workers and verifiers of 0.7.0 score the last turn's text, with its stop string.
        is_disputed = reported_score is not None and not _are_equal(reported_score, score.value)
        if (is_disputed or is_reported) and score.is_exact and not has_other_text:
            is_slow = is_reported and time.monotonic() - started_at > _MAX_REPEATED_SCORING_S
            has_other_text = get_final_text() != get_turn_text() and (
                is_slow or not _gives_score(partial(score_text, get_turn_text), score)
            )
        if has_other_text:
            score = replace(score, is_reproducible=False)
        # NaN fails this comparison too.
        if not abs(score.value) <= MAX_ABSOLUTE_SCORE:
            raise ValueError(
                f"the score is {score.value}; expected ±{MAX_ABSOLUTE_SCORE:g} at most"
            )
        if score.components:
            # A NumPy scalar cannot be sent to the parent process.
            score = replace(score, components={k: float(v) for k, v in score.components.items()})
        return score if type(score.value) is float else replace(score, value=float(score.value))

    def _derive_final_text(
        self, job: Job, episode: Generation, completion: str, get_turn_text: Callable[[], str]
    ) -> str:
        """Return the last turn's text that is outside reasoning and precedes a stop string.

        `completion` is that turn, and `get_turn_text` takes it for the first one.
        """
        stop, turn, delimiter = (job.sampling or self._sampling).stop, episode, ""
        if episode.finish_reason is FinishReason.LENGTH:
            return ""
        if episode.observations and job.problem.tool is not None:
            rules = Episode(self.policy, job.problem.tool, *self._build_requests([job]))
            delimiter, turn = rules.find_inherited_delimiter(episode), _select_last_turn(episode)
        if stop and self._decode_until_stop is not None:
            completion, text = self._decode_until_stop(job.problem.prompt, turn, stop=stop)
        else:
            completion, text = (remove_stop_string(t, stop) for t in (completion, get_turn_text()))
        return strip_reasoning(delimiter + completion) if delimiter else text

    def _decode_continuation(
        self, prompt: str, generation: Generation, completion: str
    ) -> tuple[str, str] | None:
        """Return the completion and its final text, or None if `prompt` cannot affect them."""
        if self._continuing_policy is not None:
            completion, final_text = self._continuing_policy.decode_continuation(prompt, generation)
        elif self._reasoning_policy is None and (delimiter := find_open_delimiter(prompt)):
            final_text = strip_reasoning(delimiter + completion)
        else:
            return None
        return completion, "" if generation.finish_reason is FinishReason.LENGTH else final_text

    def _find_refusal(self, request: GenerationRequest) -> Failure | None:
        """Return a failure that is the problem's fault, and not this machine's."""
        try:
            if self._checking_policy is not None:
                self._checking_policy.check_request(request)
        except Exception as error:
            return replace(build_failure(error), is_impossible=isinstance(error, ValueError))
        return None

    def _decode_final_text(self, generation: Generation, completion: str) -> str:
        # The prompt may have opened a reasoning section, so a truncated one can look like text.
        if generation.finish_reason is FinishReason.LENGTH:
            return ""
        if self._reasoning_policy is None:
            return strip_reasoning(completion)
        return self._reasoning_policy.decode_final_text(generation)

    def _build_requests(self, jobs: Sequence[Job]) -> list[GenerationRequest]:
        return [
            build_request(
                job.problem,
                job.seed,
                job.sampling or self._sampling,
                job.position_seeds if self._uses_position_seeds else None,
            )
            for job in jobs
        ]


# Each problem set may have its own.
@lru_cache(maxsize=256)
def load_job_environment(encoded_environment: bytes) -> Environment:
    return load_environment(msgpack.decode(encoded_environment, type=PluginSpec))


@lru_cache(maxsize=256)
def _load_scorer(encoded_environment: bytes) -> Scorer:
    return bind_scorer(load_job_environment(encoded_environment))


def _select_last_turn(episode: Generation) -> Generation:
    return replace(episode, token_ids=episode.split_turns()[-1], observations=())


def _are_equal(first_score: float, second_score: float) -> bool:
    return abs(first_score - second_score) <= SCORE_TOLERANCE


def _gives_score(compute_score: Callable[[], Score], expected: Score) -> bool:
    try:
        score = compute_score()
    except Exception:
        return False
    return score.is_exact and _are_equal(score.value, expected.value)


def _run_batch(
    run_range: Callable[[int, int], Sequence[T]], start: int, stop: int
) -> list[T | Failure]:
    """Run the jobs from `start` to `stop`, bisecting on an exception to isolate its cause."""
    if start == stop:
        return []
    try:
        results = run_range(start, stop)
        if len(results) != stop - start:
            raise ValueError(f"the policy gave {len(results)} results for {stop - start} requests")
        return list(results)
    except Exception as error:
        if stop - start == 1:
            return [build_failure(error)]
    middle = (start + stop) // 2
    return _run_batch(run_range, start, middle) + _run_batch(run_range, middle, stop)
