"""Episodes: the rule that gives each turn its observation, on a worker and in a rescore alike."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from rollex.environments.tools import ChangedTool, MachineCheckingTool, TimedTool, load_tool
from rollex.execution.interface import Failure, build_failure
from rollex.policies.interface import EpisodePolicy, GenerationRequest, Policy
from rollex.protocol.errors import ConfigError, RollexError
from rollex.protocol.limits import MAX_OBSERVATION_COUNT
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation, Observation
from rollex.protocol.reasoning import find_last_delimiter
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.seeds import PositionSeeds

# Ends a difference in whether a call has an output. A call that times out has none.
TIMEOUT_SUFFIX = ", perhaps because of a timeout"


class Continuation(NamedTuple):
    """What follows a turn: an observation's token IDs, or else the end of the episode."""

    token_ids: list[int] | None
    finish_reason: FinishReason = FinishReason.STOP


def build_request(
    problem: Problem,
    seed: int,
    sampling: SamplingParameters,
    position_seeds: PositionSeeds | None = None,
) -> GenerationRequest:
    if problem.tool is None:
        return GenerationRequest(problem.prompt, seed, sampling, position_seeds)
    sampling = replace(sampling, stop=(*sampling.stop, *load_tool(problem.tool).stop))
    return GenerationRequest(problem.prompt, seed, sampling, position_seeds, is_episode=True)


class Episode:
    """`request` is the result of `build_request` for a problem whose tool is `tool_spec`."""

    def __init__(self, policy: Policy, tool_spec: PluginSpec, request: GenerationRequest) -> None:
        self._policy = _require_episode_policy(policy)
        self._tool = load_tool(tool_spec)
        self._request = request
        self._max_length = self._policy.compute_max_length(request)

    def continue_generation(self, generation: Generation) -> Continuation:
        """Call the tool for the turn with which `generation` ends."""
        turns = [turn.tolist() for turn in generation.split_turns()]
        return self._answer_turn(turns, generation.count_all_tokens(), generation.finish_reason)

    def find_difference(self, reported: Generation) -> str | None:
        """Derive the turns and observations from the sampled tokens, and compare `reported`'s."""
        turns: list[list[int]] = []
        token_ids, start, length = reported.token_ids.tolist(), 0, 0
        for observation in (*reported.observations, None):
            turn = token_ids[start : start + max(0, self._max_length - length)]
            turn_length = self._policy.find_turn_end(self._request, turn)
            turns.append(turn := turn[:turn_length])
            start, length = start + len(turn), length + len(turn)
            reported_end = len(token_ids) if observation is None else observation.position
            if start != reported_end or not (turn_length or length == self._max_length):
                return f"turn {len(turns)} does not end after {reported_end} sampled tokens"
            reason = FinishReason.STOP if turn_length else FinishReason.LENGTH
            expected = self._answer_turn(turns, length, reason)
            reported_ids = observation and observation.token_ids.tolist()
            if expected.token_ids != reported_ids and isinstance(self._tool, ChangedTool):
                earlier = self._answer_turn(
                    turns, length, reason, self._tool.answer_as_earlier_release
                )
                expected = earlier if earlier.token_ids == reported_ids else expected
            if expected.token_ids != reported_ids:
                may_be_timeout = reported_ids is None or (
                    expected.token_ids is None and self._may_answer_on_faster_host(turns)
                )
                suffix = TIMEOUT_SUFFIX if may_be_timeout else ""
                return f"the tool gives another output after turn {len(turns)}{suffix}"
            length += len(expected.token_ids or ())
        if (reason := reported.finish_reason) != expected.finish_reason:
            # An output that does not fit ends the episode with LENGTH, and a timeout with STOP.
            suffix = TIMEOUT_SUFFIX if turn_length else ""
            return f"finish_reason is {reason}; expected {expected.finish_reason}{suffix}"
        return None

    def find_inherited_delimiter(self, generation: Generation) -> str:
        """Return the last delimiter of reasoning before the last turn, if that turn has none.

        The model and the chat template can start and end reasoning, and a tool's output cannot.
        """
        *earlier_turns, last_turn = (turn.tolist() for turn in generation.split_turns())
        policy, prompt, role = self._policy, self._request.prompt, self._tool.role
        if find_last_delimiter(policy.decode_turn(last_turn)):
            return ""
        for turn in reversed(earlier_turns):
            template_ids = policy.encode_observation(prompt, turn, "", role) if role else []
            if delimiter := find_last_delimiter(policy.decode_turn(turn + template_ids)):
                return delimiter
        return ""

    def _may_answer_on_faster_host(self, turns: list[list[int]]) -> bool:
        if not isinstance(self._tool, TimedTool):
            return True
        texts = list(map(self._policy.decode_turn, turns))
        return self._tool.may_answer_on_faster_host(self._request.prompt, texts)

    def _answer_turn(
        self,
        turns: list[list[int]],
        length: int,
        finish_reason: FinishReason,
        answer_turn: Callable[[str, Sequence[str]], str | None] | None = None,
    ) -> Continuation:
        """`length` counts the tokens of `turns` and of the observations between them."""
        if finish_reason is FinishReason.LENGTH:
            return Continuation(None, FinishReason.LENGTH)
        prompt, texts = self._request.prompt, list(map(self._policy.decode_turn, turns))
        if (text := (answer_turn or self._tool.answer_turn)(prompt, texts)) is None:
            return Continuation(None)
        token_ids = self._policy.encode_observation(prompt, turns[-1], text, self._tool.role)
        if length + len(token_ids) >= self._max_length or len(turns) > MAX_OBSERVATION_COUNT:
            return Continuation(None, FinishReason.LENGTH)
        return Continuation(token_ids)


def generate_episodes(
    policy: Policy,
    weights: Weights,
    problems: Sequence[Problem],
    requests: Sequence[GenerationRequest],
) -> list[Generation]:
    """Like `Policy.generate_tokens`, for the results of `build_request`. Tools run one by one."""
    if not any(problem.tool for problem in problems):
        return policy.generate_tokens(weights, requests)
    decoder = _require_episode_policy(policy).create_decoder()
    decoder.load_weights(weights)
    for index, request in enumerate(requests):
        decoder.add_sequence(index, request)
    observations: list[tuple[Observation, ...]] = [()] * len(requests)
    generations: dict[int, Generation] = {}
    while len(generations) < len(requests):
        for index, result in decoder.decode_step().items():
            generation = replace(result, observations=observations[index])
            if (tool_spec := problems[index].tool) is None:
                generations[index] = generation
                continue
            episode = Episode(policy, tool_spec, requests[index])
            token_ids, finish_reason = episode.continue_generation(generation)
            if token_ids is None:
                decoder.remove_sequence(index)
                generations[index] = replace(generation, finish_reason=finish_reason)
            else:
                decoder.extend_sequence(index, token_ids)
                position = len(generation.token_ids)
                observations[index] += (Observation(position, np.array(token_ids, np.uint32)),)
    return [generations[index] for index in range(len(requests))]


def _require_episode_policy(policy: object) -> EpisodePolicy:
    if not isinstance(policy, EpisodePolicy):
        raise ConfigError(
            "the problems have a tool, which run.policy does not support; "
            "of the built-in policies, only 'int8' and 'synthetic' do"
        )
    return policy


def list_tools(policy: Policy, problems: Sequence[Problem]) -> tuple[PluginSpec, ...]:
    """Return one spec for each tool's name. Raise `RollexError` if `policy` cannot use one."""
    specs: dict[str, PluginSpec] = {}
    checked_roles: set[str] = set()
    for problem in problems:
        if problem.tool is None:
            continue
        specs.setdefault(problem.tool.name, problem.tool)
        if (role := load_tool(problem.tool).role) not in checked_roles:
            checked_roles.add(role)
            try:
                _require_episode_policy(policy).encode_observation(problem.prompt, [0], "0", role)
            except ValueError as error:
                raise ConfigError(f"tool {problem.tool.name!r} cannot be used: {error}") from error
    return tuple(specs.values())


def check_consent(spec: PluginSpec, *, may_run_code: bool) -> None:
    if load_tool(spec).runs_code and not may_run_code:
        raise RollexError(f"tool {spec.name!r} runs generated code, which --no-run-code forbids")


def check_tools(specs: Sequence[PluginSpec], *, may_run_code: bool) -> bool | Failure:
    """Return whether any of `specs` runs code, or why this machine cannot use one."""
    try:
        for spec in specs:
            check_consent(spec, may_run_code=may_run_code)
            if isinstance(tool := load_tool(spec), MachineCheckingTool):
                tool.check_machine()
        return any(load_tool(spec).runs_code for spec in specs)
    except RollexError as error:
        return Failure(str(error))
    except Exception as error:
        return build_failure(error)
