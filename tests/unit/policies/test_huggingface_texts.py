"""The texts that a scorer gets depend on the prompt."""

import numpy as np
import pytest
from msgspec.structs import replace

from rollex.environments.interface import Score
from rollex.execution.engine import Engine
from rollex.execution.interface import Job
from rollex.policies import load_policy
from rollex.policies.interface import Agreement, GenerationRequest
from rollex.protocol.payloads import FinishReason, Generation, Payload, encode_payload
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.seeds import build_position_seeds
from tests.support.plugins import ScriptedPolicy

pytest.importorskip("rollex.policies.huggingface", exc_type=ImportError)

from tests.unit.policies.test_huggingface import create_policy, create_weights, tokenizers


class RecordingEnvironment:
    is_deterministic = True

    def score_completion(self, problem, completion, final_text):
        self.texts = completion, final_text
        return Score(1.0)


def score_tokens(policy, prompt, token_ids):
    """Return the completion, the final text, and whether a claim can convict."""
    environment, row = RecordingEnvironment(), np.array(token_ids, np.uint32)
    generation = Generation(row, np.zeros(len(row), np.float32), FinishReason.STOP)
    score = Engine(policy, environment, SamplingParameters(16)).score_payload(
        Job(1, 1, Problem(prompt), 0), encode_payload(Payload(generation, None))
    )
    return *environment.texts, score.is_reproducible


@pytest.mark.parametrize(
    ("template", "completion", "expected"),
    [
        ("a [THINK]\n", "b", ("", False)),
        ("a [THINK]\n", "a [/THINK] b", ("b", True)),
        ("a [THINK] [/THINK]", "b", ("b", True)),
        ("{{ messages[0].content }} assistant: [THINK] a", "b", ("", False)),
        ("a\n[THINK] {{ messages[0].content }} a", "b", ("b", True)),
        ("[THINK] a", "b", ("b", True)),
    ],
)
def test_reasoning_that_the_template_opens_must_end(tmp_path, template, completion, expected):
    create_policy(tmp_path, vocab_size=22)
    (tmp_path / "chat_template.jinja").write_text(template)
    policy = load_policy(PluginSpec("huggingface", {"model": str(tmp_path)}))
    token_ids = policy.files.tokenizer.encode(f"{completion} end")
    _, final_text, is_reproducible = score_tokens(policy, "a", token_ids)
    assert (final_text.strip(), is_reproducible) == expected


def test_reasoning_that_a_plain_prompt_opens_must_end():
    assert score_tokens(ScriptedPolicy([]), "1+1? <think>\n", list(b"2")) == ("2", "", False)
    assert score_tokens(ScriptedPolicy([]), "Use <think>.", list(b"2")) == ("2", "2", True)


@pytest.mark.parametrize(
    ("prompt", "expected"),
    [
        ("1+1? assistant: <think> Okay,", ""),
        ("1+1?<|im_start|>assistant\n<think>\nOkay,", ""),
        ("1+1?<|im_start|>assistant\n<think>\n\n</think>\n\n", "2"),
        ("Use this form:\n<think>\nsteps\n</think>\n1+1?", "2"),
        ("Reason in <think> tags. 1+1?", "2"),
    ],
)
def test_reasoning_stays_open_after_prefilled_text(prompt, expected):
    assert score_tokens(ScriptedPolicy([]), prompt, list(b"2"))[1] == expected


def test_a_template_s_error_is_a_refusal_of_the_prompt(tmp_path):
    create_policy(tmp_path)
    (tmp_path / "chat_template.jinja").write_text("{{ raise_exception('no system role') }}")
    policy = load_policy(PluginSpec("huggingface", {"model": str(tmp_path)}))
    with pytest.raises(ValueError, match="the chat template refuses the prompt: no system role"):
        policy.check_request(GenerationRequest("a", 0, SamplingParameters(16)))


@pytest.mark.parametrize(
    ("prompt", "expected"), [("f\n", ("    x", "    x", False)), ("f", ("   x", "   x", True))]
)
def test_a_continued_line_keeps_its_indentation(tmp_path, prompt, expected):
    create_policy(tmp_path)
    vocabulary = {token: index for index, token in enumerate(["end", "f", "\n", "▁▁▁", "▁x"])}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, []))
    decoders = tokenizers.decoders
    tokenizer.decoder = decoders.Sequence(
        [decoders.Replace("▁", " "), decoders.Fuse(), decoders.Strip(" ", left=1)]
    )
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    options = {"model": str(tmp_path), "use_chat_template": False}
    policy = load_policy(PluginSpec("huggingface", options))
    assert score_tokens(policy, prompt, [3, 4, 0]) == expected


@pytest.mark.parametrize(
    ("is_special", "stop_token", "expected"),
    [
        (False, "<|im_end|>", ("b", "b", False)),
        (True, "<|im_end|>", ("b", "b", True)),
        (False, "</think>", ("b </think>", "", True)),
    ],
)
def test_a_stop_token_is_not_scored(tmp_path, is_special, stop_token, expected):
    create_policy(tmp_path, vocab_size=23)
    tokenizer = tokenizers.Tokenizer.from_file(str(tmp_path / "tokenizer.json"))
    tokenizer.add_tokens([tokenizers.AddedToken(stop_token, special=is_special)])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    token_ids = list(map(tokenizer.token_to_id, ("b", stop_token)))
    (tmp_path / "generation_config.json").write_text(f'{{"eos_token_id": {token_ids[1]}}}')
    policy = load_policy(PluginSpec("huggingface", {"model": str(tmp_path)}))
    assert score_tokens(policy, "a", token_ids) == expected


@pytest.mark.parametrize(("noise_key", "is_reproducible"), [(b"", False), (bytes(8), True)])
def test_a_claim_convicts_unless_an_earlier_release_may_have_decoded_another_text(
    noise_key, is_reproducible
):
    class AnswerEnvironment:
        is_deterministic = True

        def score_completion(self, problem, completion, final_text):
            return Score(float(final_text == "2"))

    row = np.array(list(b"2"), np.uint32)
    payload = Payload(Generation(row, np.zeros(1, np.float32), FinishReason.STOP), None)
    engine = Engine(ScriptedPolicy([]), AnswerEnvironment(), SamplingParameters(16))
    seeds = build_position_seeds(0, noise_key)
    job = Job(1, 1, Problem("1+1? <think>\n"), 0, position_seeds=seeds)
    score = engine.score_payload(job, encode_payload(payload))
    assert score == Score(0.0, is_reproducible=is_reproducible)
    assert engine.score_payload(
        replace(job, is_evidence=True), encode_payload(payload)
    ).is_reproducible


@pytest.mark.parametrize(
    ("text", "expected"), [("\U0001fa77", Agreement.DOUBTFUL), ("é", Agreement.MISMATCH)]
)
def test_a_printed_list_is_the_same_on_every_python(tmp_path, text, expected):
    weights = create_weights(create_policy(tmp_path), 0)
    (tmp_path / "chat_template.jinja").write_text("a {{ [messages[0].content] }}")
    policy = load_policy(PluginSpec("huggingface", {"model": str(tmp_path)}))
    request = GenerationRequest(text, 0, SamplingParameters(4))
    [generation] = policy.generate_tokens(weights, [request])
    forged = replace(generation, log_probabilities=generation.log_probabilities - 1)
    comparisons = policy.verify_tokens(weights, [request] * 2, [generation, forged])
    assert [each.agreement for each in comparisons] == [Agreement.MATCH, expected]
    assert policy.encode_prompt(text) == policy.files.tokenizer.encode(f"a ['{text}']")


def test_a_prompt_token_that_the_model_lacks_is_refused(tmp_path):
    create_policy(tmp_path)
    tokenizer = tokenizers.Tokenizer.from_file(str(tmp_path / "tokenizer.json"))
    tokenizer.add_special_tokens(["[PAD]"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    policy = load_policy(PluginSpec("huggingface", {"model": str(tmp_path)}))
    with pytest.raises(ValueError, match="outside the model's vocabulary"):
        policy.check_request(GenerationRequest("a [PAD]", 0, SamplingParameters(16)))
