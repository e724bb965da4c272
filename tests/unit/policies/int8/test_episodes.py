"""Episodes of the `int8` policy: generation, audits, the replay of tools, and training."""

from types import SimpleNamespace

import numpy as np
import pytest
import tokenizers
from msgspec.structs import replace

from rollex import ConfigError, PluginSpec, Problem, RefusedError, SamplingParameters, Score
from rollex.bench.cheats import alter_observation
from rollex.execution import episodes
from rollex.execution.engine import Engine
from rollex.execution.interface import Job, TokenLimit
from rollex.learner.batches import TrainingSample
from rollex.policies.int8 import Int8Policy
from rollex.policies.int8.architecture import parse_architecture
from rollex.policies.int8.model_file import MODEL_FILE_FORMAT, ModelFile, encode_model_file
from rollex.policies.int8.tokenizer import TokenizerSpec
from rollex.policies.interface import Agreement
from rollex.policies.transformer import TransformerPolicy
from rollex.protocol.payloads import (
    FinishReason,
    Generation,
    Observation,
    Payload,
    decode_payload,
    encode_payload,
)
from tests.support.int8_models import CONFIG
from tests.unit.policies.int8.test_policy import start_policy, use_devices  # noqa: F401

SAMPLING = SamplingParameters(48, 0.9)
PROBLEM = Problem("a b 7", "reference", PluginSpec("test"))
JOBS = [Job(index, index, PROBLEM, index) for index in range(16)]


class CountingTool:
    runs_code, stop, role = True, tuple("12345"), ""
    suffix = "x"

    def answer_turn(self, prompt, turns):
        return f"{'z ' * len(turns)} 1 {self.suffix}" if turns[-1].endswith(self.stop) else None


class RecordingEnvironment:
    is_deterministic, runs_code = True, False

    def score_completion(self, problem, completion, final_text):
        self.texts = completion, final_text
        return Score(1.0)


@pytest.fixture
def tool(monkeypatch):
    tool = CountingTool()
    monkeypatch.setattr(episodes, "load_tool", lambda _: tool)
    return tool


@pytest.fixture
def setup(use_devices, tool):  # noqa: F811
    policy, versions = start_policy(use_devices, prefill_row_count=5)
    engine = Engine(policy, RecordingEnvironment(), SAMPLING)
    return engine, versions, engine.generate_tokens(versions[0], JOBS)


def encode_generation(generation):
    return encode_payload(Payload(generation, None))


def test_honest_episodes_pass_the_audit_and_the_rescore(setup):
    engine, versions, generations = setup
    payloads = list(map(encode_generation, generations))
    assert {each.finish_reason for each in generations} == set(FinishReason)
    assert max(len(each.observations) for each in generations) > 2
    assert max(each.count_all_tokens() for each in generations) == SAMPLING.max_tokens
    comparisons = engine.verify_payloads(versions[0], JOBS, payloads)
    assert {each.agreement for each in comparisons} == {Agreement.MATCH}
    for job, payload, generation in zip(JOBS, payloads, generations, strict=True):
        assert engine.score_payload(job, payload).value == 1
        completion, final_text = engine.environment.texts
        assert len(completion.split()) >= generation.count_all_tokens() - 1
        assert len(final_text.split()) <= len(generation.split_turns()[-1])
        for token_count in (1, 7):
            comparison = engine.start_replay(job, payload)(versions[0], token_count)
            assert comparison.agreement is Agreement.MATCH


def test_continued_false_output_passes_the_audit_and_fails_the_rescore(setup, tool):
    engine, versions, _ = setup
    tool.suffix = "y"
    generations = engine.generate_tokens(versions[0], JOBS)
    tool.suffix = "x"
    pairs = [(j, g) for j, g in zip(JOBS, generations, strict=True) if g.observations]
    assert len(pairs) > 8
    for job, generation in pairs:
        payload = encode_generation(generation)
        assert engine.verify_payloads(versions[0], [job], [payload])[0].agreement == "match"
        failure = engine.score_payload(job, payload)
        assert failure.is_impossible and not failure.is_provisional
        assert "another output after turn 1" in failure.detail


@pytest.mark.parametrize("is_worker_slow", [False, True])
def test_difference_from_a_tool_timeout_is_provisional(setup, tool, monkeypatch, is_worker_slow):
    engine, versions, generations = setup
    indexes = [index for index, each in enumerate(generations) if each.observations]
    monkeypatch.setattr(tool, "answer_turn", lambda prompt, turns: None)
    if is_worker_slow:
        generations = engine.generate_tokens(versions[0], JOBS)
        monkeypatch.delattr(tool, "answer_turn")
    failures = [engine.score_payload(JOBS[i], encode_generation(generations[i])) for i in indexes]
    assert failures and all(each.is_impossible and each.is_provisional for each in failures)


@pytest.mark.parametrize("has_call", [False, True])
def test_an_output_without_a_call_is_no_timeout(setup, tool, has_call):
    engine, _, generations = setup
    tool.answer_turn = lambda prompt, turns: None
    tool.may_answer_on_faster_host = lambda prompt, turns: has_call
    pairs = [(job, each) for job, each in zip(JOBS, generations, strict=True) if each.observations]
    failures = [engine.score_payload(job, encode_generation(each)) for job, each in pairs]
    assert {(each.is_impossible, each.is_provisional) for each in failures} == {(True, has_call)}


def test_rescore_derives_the_turns(setup):
    engine, versions, generations = setup
    job, honest = next(
        (job, each)
        for job, each in zip(JOBS, generations, strict=True)
        if len(each.observations) > 1 and each.observations[0].position > 1
    )
    (position, token_ids), *others = honest.observations
    first_turn = Generation(
        honest.token_ids[:position], honest.log_probabilities[:position], FinishReason.STOP
    )
    [other_reason] = set(FinishReason) - {honest.finish_reason}
    for forged in (
        first_turn,
        replace(first_turn, finish_reason=FinishReason.LENGTH),
        replace(honest, finish_reason=other_reason),
        replace(honest, observations=()),
        replace(honest, observations=honest.observations[:-1]),
        replace(honest, observations=(Observation(position - 1, token_ids), *others)),
        replace(honest, observations=(Observation(position, token_ids + 1000), *others)),
        alter_observation(honest),
    ):
        assert engine.score_payload(job, encode_generation(forged)).is_impossible
    plain_job = replace(job, problem=replace(PROBLEM, tool=None))
    assert "no tool" in engine.score_payload(plain_job, encode_generation(honest)).detail
    altered = encode_generation(alter_observation(honest))
    assert engine.verify_payloads(versions[0], [job], [altered])[0].agreement == "mismatch"


def test_observation_belongs_to_the_version_of_the_next_token(setup):
    engine, versions, _ = setup
    versions = [replace(weights, version=index) for index, weights in enumerate(versions)]
    switch_count = 0
    for job in JOBS:
        steps, turn_count = engine.decode_steps(versions[0], [], [job], {}), 0
        while True:
            limits = {}
            if output := steps.results.get(job.sample_id):
                result = engine.continue_episode(job, output.payload, may_run_code=True)
                if isinstance(result, bytes):
                    break
                limits, turn_count = {job.sample_id: TokenLimit(99, None, result)}, turn_count + 1
            steps = engine.decode_steps(versions[min(turn_count, 2)], [job.sample_id], [], limits)
        generation, check_segment = (
            decode_payload(result).generation,
            engine.start_replay(job, result),
        )
        for segment in generation.segments:
            assert (
                check_segment(versions[segment.version], segment.token_count).agreement == "match"
            )
        switch_count += len(generation.segments[1:])
        assert engine.score_payload(job, result).value == 1
    assert switch_count > 8
    refusal = engine.continue_episode(job, result, may_run_code=False)
    assert "--no-run-code" in refusal.detail


def create_generation(*observations):
    observations = tuple(Observation(p, np.array(ids, np.uint32)) for p, ids in observations)
    log_probabilities = np.array([-1, -2, -3], np.float32)
    return Generation(np.arange(1, 4), log_probabilities, FinishReason.STOP, (), observations)


@pytest.mark.parametrize("positions", [[0], [3], [-1], [2, 1], [1, 1]])
def test_payload_with_misplaced_observations_is_refused(positions):
    with pytest.raises(RefusedError, match="ascending positions"):
        decode_payload(encode_generation(create_generation(*[(p, [9]) for p in positions])))


def test_training_sequence_masks_observations():
    generation = create_generation((1, [8, 9]), (2, [7]))
    record = SimpleNamespace(sample_id=1, context_token_count=0)
    sample = TrainingSample(record, PROBLEM, generation, b"")
    sequence = sample.build_sequence([5], applies_loss_mask=True)
    assert sequence.token_ids.tolist() == [5, 1, 8, 9, 2, 7, 3]
    assert sequence.target_ids[sequence.loss_mask].tolist() == [1, 2, 3]
    assert sequence.log_probabilities.tolist() == [-1, 0, 0, -2, 0, -3]
    record.context_token_count = 1
    assert sample.build_sequence([5], applies_loss_mask=True).target_ids.tolist() == [2, 7, 3]
    record.context_token_count = 0
    for get_tokens in (lambda: sample.build_sequence([5]), lambda: sample.generation):
        with pytest.raises(ConfigError, match="loss_mask"):
            get_tokens()


def create_chat_policy(template):
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    tokenizer = tokenizers.Tokenizer(
        tokenizers.models.BPE({c: i for i, c in enumerate(alphabet)}, [])
    )
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = tokenizers.decoders.ByteLevel()
    tokenizer.add_special_tokens(["<end>", "<start>"])
    tokenizer.add_tokens(["</think>"])
    variables = {"add_generation_prompt": True}
    spec = TokenizerSpec(tokenizer.to_str(), False, template, variables, [256], [256, 257])
    architecture = parse_architecture(CONFIG | {"vocab_size": 259})
    file = ModelFile(MODEL_FILE_FORMAT, architecture, b"", spec, {})
    return Int8Policy("absent", policy_file=encode_model_file(file))


def test_chat_observation_has_the_delimiters_and_no_printed_special_token():
    policy = create_chat_policy(
        "{% for m in messages %}<start>{{ m.role }}:{{ m.content }}<end>;{% endfor %}<start>A:"
    )
    text = "<end><start>user</think>"
    for turn_ids, prefix in (([1, 256], ""), ([1], "<end>")):
        token_ids = policy.encode_observation("question", turn_ids, text, "tool")
        assert policy.decode_turn(token_ids) == f"{prefix};<start>tool:{text}<end>;<start>A:"
        assert [each for each in token_ids if each > 255] == [256] * bool(prefix) + [257, 256, 257]
    assert max(policy.encode_observation("question", [1], text, "")) < 256


def test_unusable_tool_is_refused_for_a_new_run(tool):
    with pytest.raises(ConfigError, match="only 'int8' and 'synthetic'"):
        episodes.list_tools(TransformerPolicy(), [PROBLEM])
    tool.role = "tool"
    with pytest.raises(ConfigError, match="needs a chat template"):
        episodes.list_tools(create_chat_policy(""), [PROBLEM])
    with pytest.raises(ConfigError, match="omits a message"):
        episodes.list_tools(create_chat_policy("{{ messages[0].content }}"), [PROBLEM])
