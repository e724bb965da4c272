"""The final text follows reasoning through an episode's turns, and has no stop string."""

import numpy as np
import pytest

from rollex import PluginSpec, Problem, SamplingParameters, Score
from rollex.environments import load_environment
from rollex.execution import episodes
from rollex.execution.engine import Engine
from rollex.execution.interface import Job
from rollex.policies.stop_strings import remove_stop_string
from rollex.protocol.payloads import (
    FinishReason,
    Generation,
    Observation,
    Payload,
    decode_payload,
    encode_payload,
)
from rollex.protocol.seeds import build_position_seeds
from tests.support.plugins import ScriptedPolicy
from tests.unit.policies.int8.test_episodes import RecordingEnvironment, create_chat_policy

TEMPLATE = "{% for m in messages %}<start>{{ m.role }}:{{ m.content }}<end>{% endfor %}<start>A:"
SEEDS = build_position_seeds(0, bytes(8))


class EchoTool:
    runs_code, stop = False, ("!",)

    def __init__(self, role, output):
        self.role, self.output = role, output

    def answer_turn(self, prompt, turns):
        return self.output if turns[-1].endswith("!") else None


class SuffixEnvironment:
    is_deterministic, runs_code = True, False

    def __init__(self, suffix):
        self._suffix = suffix

    def score_completion(self, problem, completion, final_text):
        return Score(float(final_text.endswith(self._suffix)))


def build_generation(policy, turns, tool=None):
    token_ids, observations = [], []
    for turn in turns:
        turn_ids = policy._tokenizer.encode_markup(turn)
        token_ids += turn_ids
        if tool and turn.endswith("!"):
            output_ids = policy.encode_observation("a", turn_ids, tool.output, tool.role)
            observations.append(Observation(len(token_ids), np.array(output_ids, np.uint32)))
    arrays = np.array(token_ids, np.uint32), np.zeros(len(token_ids), np.float32)
    return Generation(*arrays, FinishReason.STOP, (), tuple(observations))


def score_turns(policy, environment, turns, tool=None, stop=(), reported_score=None):
    job = Job(1, 1, Problem("a", "b", tool and PluginSpec("echo")), 0, position_seeds=SEEDS)
    payload = encode_payload(Payload(build_generation(policy, turns, tool), reported_score))
    engine = Engine(policy, environment, SamplingParameters(200, stop=stop))
    score = engine.score_payload(job, payload)
    assert isinstance(score, Score), score
    return score


@pytest.mark.parametrize(
    ("template_end", "role", "turns", "output", "expected"),
    [
        ("\n<think>", "", ["a</think>b!", "7"], "x", "7"),
        ("\n<think>", "", ["a!", "b</think>c!", "d!", "7"], "x", "7"),
        ("\n<think>", "", ["a!", "7"], "x", ""),
        ("\n<think>", "", ["a!", "b</think>7"], "x", "7"),
        ("", "", ["<think>a!", "7"], "x", ""),
        ("", "", ["[THINK]a!", "b!", "7"], "x", ""),
        ("", "", ["<think>a</think>!", "<think>b!", "7"], "x", ""),
        ("", "", ["<think>a</think>!", "7<think>b"], "x", ""),
        ("", "", ["<think>a!", "7"], "</think>", ""),
        ("", "", ["a!", "7"], "<think>", "7"),
        ("\n<think>", "", ["</think>!", "7"], "<think>", "7"),
        ("\n<think>", "tool", ["a</think>b!", "7"], "</think>", ""),
        ("\n<think>", "tool", ["a</think>b!", "c</think>7"], "x", "7"),
        ("", "tool", ["<think>a!", "7"], "</think>", ""),
        ("", "tool", ["<think>a</think>!", "7"], "<think>", "7"),
        ("<think></think>", "tool", ["<think>a!", "7"], "x", "7"),
    ],
)
@pytest.mark.parametrize("end", ["<end>", "\nQ:", "<start>user"])
def test_the_last_delimiter_outside_the_tool_s_output_decides(
    monkeypatch, template_end, role, turns, output, expected, end
):
    tool, environment = EchoTool(role, output), RecordingEnvironment()
    monkeypatch.setattr(episodes, "load_tool", lambda _: tool)
    policy = create_chat_policy(TEMPLATE + template_end)
    score_turns(policy, environment, [*turns[:-1], turns[-1] + end], tool, ("\nQ:", "<start>user"))
    assert environment.texts[1] == expected


@pytest.mark.parametrize(
    "stop", ["\n\nQuestion:", "Q:", "[END]", " 9", "<start>user", "\n<start>", "<think>", "é"]
)
@pytest.mark.parametrize("answer", ["#### Yes", "#### 8.", "The user's answer is 42."])
def test_a_stop_string_is_in_the_completion_only(stop, answer):
    environment = RecordingEnvironment()
    score_turns(create_chat_policy(TEMPLATE), environment, [answer + stop], stop=("##!", stop))
    assert environment.texts == (answer + stop.replace("<start>", ""), answer)


@pytest.mark.parametrize(
    ("text", "stop", "expected"),
    [
        ("<answer>7</answer>", "</answer>", "<answer>7</answer>"),
        ("<answer>7</answer>\nQ:", "</answer>\nQ:", "<answer>7</answer>"),
        ("#### 7</s>", "</s>", "#### 7"),
        ("[PYTHON]f()[/PYTHON]", "[/PYTHON]", "[PYTHON]f()[/PYTHON]"),
        ("```python\nf()\n```\n", "\n```\n", "```python\nf()\n```"),
        ("f()\n```", "```", "f()\n"),
        (r"$\boxed{7}$.", "}$", r"$\boxed{7}"),
        (r"\boxed{7} }", " }", r"\boxed{7}"),
        ("draft 7</think>", "</think>", "draft 7</think>"),
        ("#### 7\n\nQ: What", "Q:", "#### 7\n\n"),
    ],
)
def test_a_stop_string_still_closes_what_the_text_opened(text, stop, expected):
    assert remove_stop_string(text, [stop]) == expected


def test_a_policy_without_a_tokenizer_loses_its_stop_string_too():
    environment = load_environment(PluginSpec("math", {"path": "unused"}))
    problem = environment._parse_row({"question": "Is it?", "answer": "Yes"})
    row = np.array(list(b"#### Yes\n\nQuestion:"), np.uint32)
    payload = Payload(Generation(row, np.zeros(len(row), np.float32), FinishReason.STOP), None)
    engine = Engine(ScriptedPolicy([]), environment, SamplingParameters(64, stop=("Question:",)))
    assert engine.score_payload(Job(1, 1, problem, 0), encode_payload(payload)).value == 1


@pytest.mark.parametrize(
    ("turns", "suffix", "can_convict"),
    [
        (["7Q:"], "Q:", False),
        (["7Q:"], "8", True),
        (["<think>a!", "7<end>"], "7", False),
        (["<think>a!", "7<end>"], "8", True),
    ],
)
def test_only_the_score_of_the_earlier_text_is_excused(monkeypatch, turns, suffix, can_convict):
    tool = EchoTool("", "x") if len(turns) > 1 else None
    monkeypatch.setattr(episodes, "load_tool", lambda _: tool)
    policy, environment = create_chat_policy(TEMPLATE), SuffixEnvironment(suffix)
    score = score_turns(policy, environment, turns, tool, ("Q:",), reported_score=1.0)
    assert score == Score(0.0, is_reproducible=can_convict)


@pytest.mark.parametrize(("suffix", "expected"), [("7", (1.0, False)), ("8", (0.0, True))])
def test_a_worker_marks_a_score_that_an_earlier_verifier_would_dispute(suffix, expected):
    policy = create_chat_policy(TEMPLATE)
    engine = Engine(policy, SuffixEnvironment(suffix), SamplingParameters(64, stop=("Q:",)))
    job = Job(1, 1, Problem("a", "b"), 0, position_seeds=SEEDS)
    payload = decode_payload(engine.build_payload(job, build_generation(policy, ["7Q:"])))
    assert (payload.score, payload.is_score_reproducible) == expected


@pytest.mark.parametrize(("output", "is_accepted"), [("new", True), ("old", True), ("x", False)])
def test_a_rescore_accepts_the_observation_of_the_earlier_release(monkeypatch, output, is_accepted):
    tool, policy = EchoTool("", "new"), create_chat_policy(TEMPLATE)
    tool.answer_as_earlier_release = EchoTool("", "old").answer_turn
    monkeypatch.setattr(episodes, "load_tool", lambda _: tool)
    spec = PluginSpec("echo")
    request = episodes.build_request(Problem("a", "b", spec), 0, SamplingParameters(200))
    generation = build_generation(policy, ["a!", "7<end>"], EchoTool("", output))
    difference = episodes.Episode(policy, spec, request).find_difference(generation)
    assert (difference is None) == is_accepted
