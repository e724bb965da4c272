"""Runs only with the `huggingface` extra, on a tiny model that the test creates."""

import json
import runpy
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from rollex import create_screen
from rollex.execution import calls
from rollex.execution.process import ChildProcess
from rollex.learner.batches import TrainingSample
from rollex.policies import load_policy
from rollex.policies.interface import Agreement, BoundedDecoder, GenerationRequest
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import RefusedError, RollexError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.prompts import encode_conversation
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.samples import Sample
from rollex.protocol.settings import RunSettings
from tests.support.stepwise import check_stepwise_policy

huggingface = pytest.importorskip("rollex.policies.huggingface", exc_type=ImportError)
tokenizers = pytest.importorskip("tokenizers")
torch = pytest.importorskip("torch")
# On a loaded machine, threads that spin make these tiny models far slower.
torch.set_num_threads(1)

WORDS = ["end", "user", "system", "1", "January", "2025", *"abcdefghijklmn"]
CONFIG = {
    "vocab_size": len(WORDS),
    "hidden_size": 32,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "max_position_embeddings": 26,
    "initializer_range": 0.2,
    "tie_word_embeddings": True,
    "bos_token_id": 0,
    "eos_token_id": 0,
}
_SMALL = {"num_key_value_heads": 2, "head_dim": 16, "intermediate_size": 32, "pad_token_id": 0}
_VISION = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 1}
ARCHITECTURES = {
    "llama": {},
    "gpt2": {},
    **dict.fromkeys(("phi3", "qwen2", "qwen3"), _SMALL),
    **{name: _SMALL | {"sliding_window": 6} for name in ("mistral", "gemma2")},
    "gemma3": {"text_config": CONFIG | _SMALL | {"sliding_window": 6}, "vision_config": _VISION},
    "qwen3_5": {
        "text_config": CONFIG
        | _SMALL
        | {
            "layer_types": ["linear_attention", "full_attention"],
            "linear_num_key_heads": 2,
            "linear_num_value_heads": 2,
        }
    },
    "llama4": {
        "text_config": CONFIG
        | _SMALL
        | {
            "intermediate_size_mlp": 32,
            "num_local_experts": 2,
            "no_rope_layers": [1, 0],
            "attention_chunk_size": 6,
            "floor_scale": 6,
        }
    },
}
REQUESTS = [
    GenerationRequest("a b " * (1 + seed % 7), seed, SamplingParameters(16)) for seed in range(24)
]


def create_policy(directory, **config):
    tokenizer = tokenizers.Tokenizer(
        tokenizers.models.WordLevel({word: index for index, word in enumerate(WORDS)}, "end")
    )
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer.add_special_tokens(["[THINK]", "[/THINK]"])
    tokenizer.save(str(directory / "tokenizer.json"))
    (directory / "tokenizer_config.json").write_text(
        json.dumps({"eos_token": "end", "tokenizer_class": "PreTrainedTokenizerFast"})
    )
    defaults = {} if "text_config" in config else CONFIG
    (directory / "config.json").write_text(json.dumps(defaults | {"model_type": "llama"} | config))
    (directory / "chat_template.jinja").write_text(
        "{{ strftime_now('%Y') }}{% for m in messages %} {{ m.role }} {{ m.content }}{% endfor %}"
    )
    return load_policy(PluginSpec("huggingface", {"model": str(directory)}))


def create_weights(policy, seed):
    torch.manual_seed(seed)
    data = huggingface.export_weights(policy.files.create_model(), use_dither=False)
    return Weights(seed, compute_digest(data), data)


@pytest.mark.parametrize("model_type", ARCHITECTURES)
def test_generations_match_in_any_batch_and_only_on_their_weights(tmp_path, model_type):
    policy = create_policy(tmp_path, model_type=model_type, **ARCHITECTURES[model_type])
    weights, other_weights = create_weights(policy, 0), create_weights(policy, 1)
    batched = policy.generate_tokens(weights, REQUESTS)
    assert {generation.finish_reason for generation in batched} == set(FinishReason)
    for request, generation in zip(REQUESTS, batched, strict=True):
        [single] = policy.generate_tokens(weights, [request])
        assert np.array_equal(single.token_ids, generation.token_ids)
    for version, expected in ((weights, Agreement.MATCH), (other_weights, Agreement.MISMATCH)):
        comparisons = policy.verify_tokens(version, REQUESTS, batched)
        assert {comparison.agreement for comparison in comparisons} == {expected}

    batched[0].token_ids[0] = 2**32 - 1
    assert isinstance(policy.decode_tokens(batched[0]), str)
    [comparison] = policy.verify_tokens(weights, REQUESTS[:1], batched[:1])
    assert comparison.agreement == Agreement.MISMATCH


@pytest.mark.parametrize("model_type", ARCHITECTURES)
def test_long_sample_is_compared_in_parts(tmp_path, model_type, monkeypatch):
    policy = create_policy(tmp_path, model_type=model_type, **ARCHITECTURES[model_type])
    weights, step_counts = create_weights(policy, 0), []
    generations = policy.generate_tokens(weights, REQUESTS)
    measure_errors = huggingface.replay.measure_errors

    def record_step_count(request, generation, logits, *arguments):
        step_counts.append(len(logits))
        return measure_errors(request, generation, logits, *arguments)

    monkeypatch.setattr(huggingface.replay, "MAX_COMPARED_STEPS", 3)
    monkeypatch.setattr(huggingface.replay, "measure_errors", record_step_count)
    comparisons = policy.verify_tokens(weights, REQUESTS, generations)
    assert {comparison.agreement for comparison in comparisons} == {Agreement.MATCH}
    max_step_count = max(step_counts)

    index = max(range(len(REQUESTS)), key=lambda index: len(generations[index].token_ids))
    generations[index].log_probabilities[0] -= 1
    assert (
        policy.verify_tokens(weights, REQUESTS, generations)[index].agreement is Agreement.MISMATCH
    )
    assert max_step_count == 3


@pytest.mark.parametrize("model_type", ARCHITECTURES)
def test_samples_that_span_versions_match_their_replay(tmp_path, model_type):
    policy = create_policy(tmp_path, model_type=model_type, **ARCHITECTURES[model_type])
    check_stepwise_policy(policy, [create_weights(policy, seed) for seed in range(3)], REQUESTS)


@pytest.mark.parametrize("model_type", ARCHITECTURES)
def test_shared_weights_give_the_logits_of_a_float32_copy(tmp_path, model_type, monkeypatch):
    import safetensors.torch

    monkeypatch.setattr(huggingface.network, "_BLOCK_ELEMENT_COUNT", 500)
    policy = create_policy(tmp_path, model_type=model_type, **ARCHITECTURES[model_type])
    weights, model = create_weights(policy, 0), policy.files.create_model()
    model.load_state_dict(safetensors.torch.load(weights.buffer), strict=False)
    generation = Generation(np.arange(9, dtype=np.uint32), None, FinishReason.STOP)
    expected = model(torch.tensor([[*policy.encode_prompt("a"), *range(8)]])).logits[0, -9:]
    logits = policy.compute_logits(weights, "a", generation)
    assert logits == pytest.approx(expected.detach().numpy(), abs=1e-4)


def test_every_padded_architecture_is_tested():
    padded = {name.removesuffix("_text") for name in huggingface.network.PADDED_MODEL_TYPES}
    assert padded <= set(ARCHITECTURES)


def test_stop_tokens_of_the_model_config_end_a_generation_and_ban_nobody(tmp_path):
    earlier, policy = create_policy(tmp_path), create_policy(tmp_path, eos_token_id=[0, 6, 7])
    weights = create_weights(policy, 0)
    generations = policy.generate_tokens(weights, REQUESTS)
    assert all({6, 7}.isdisjoint(generation.token_ids[:-1]) for generation in generations)
    assert {6, 7} & {generation.token_ids[-1] for generation in generations}
    stored = earlier.generate_tokens(weights, REQUESTS)
    agreements = {
        comparison.agreement for comparison in policy.verify_tokens(weights, REQUESTS, stored)
    }
    assert agreements == {Agreement.MATCH, Agreement.DOUBTFUL}


def test_special_tokens_can_delimit_reasoning(tmp_path):
    policy = create_policy(tmp_path)
    token_ids = np.array(policy.files.tokenizer.encode("[THINK] a [/THINK] b end"), np.uint32)
    generation = Generation(token_ids, np.zeros(5, np.float32), FinishReason.STOP)
    assert policy.decode_tokens(generation) == "a b"
    assert policy.decode_final_text(generation).strip() == "b"


@pytest.mark.parametrize("prefix", ["module", "_orig_mod"])
def test_a_wrapped_model_is_exported_without_its_prefix(tmp_path, prefix):
    import safetensors.torch

    policy = create_policy(tmp_path, tie_word_embeddings=False)
    wrapped = torch.nn.ModuleDict({prefix: policy.files.create_model()})
    policy.check_weights(Weights(0, b"", huggingface.export_weights(wrapped)))
    with pytest.raises(RollexError, match=f"differ in tensor '{prefix}"):
        policy.check_weights(Weights(0, b"", safetensors.torch.save(wrapped.state_dict())))


def test_weights_of_another_shape_are_refused(tmp_path):
    resized, policy = create_policy(tmp_path, vocab_size=30), create_policy(tmp_path)
    with pytest.raises(RollexError, match=r"\(30, 32\) and \(20, 32\)"):
        policy.check_weights(create_weights(resized, 0))


def test_a_generation_ends_before_longrope_changes_its_frequencies(tmp_path):
    factors = {"short_factor": [1.0] * 8, "long_factor": [4.0] * 8}
    policy = create_policy(
        tmp_path,
        model_type="phi3",
        pad_token_id=0,
        original_max_position_embeddings=22,
        rope_parameters={"rope_type": "longrope", "rope_theta": 1e4, **factors},
    )
    weights = create_weights(policy, 0)
    comparisons = policy.verify_tokens(weights, REQUESTS, policy.generate_tokens(weights, REQUESTS))
    assert {comparison.agreement for comparison in comparisons} == {Agreement.MATCH}


def test_a_prompt_has_its_roles_and_no_current_date(tmp_path):
    messages = [{"role": "system", "content": "a"}, {"role": "user", "content": "b"}]
    token_ids = create_policy(tmp_path).encode_prompt(encode_conversation(messages))
    assert " ".join(WORDS[token_id] for token_id in token_ids) == "1 January 2025 system a user b"


def test_a_repository_cannot_select_code(tmp_path):
    (tmp_path / "custom.py").write_text(f"open({str(tmp_path / 'imported')!r}, 'w')")
    auto_map = {"AutoConfig": "custom.Config", "AutoModelForCausalLM": "custom.Model"}
    kernels = dict.fromkeys(["attn_implementation", "_attn_implementation_internal"], "custom")
    model = create_policy(tmp_path, auto_map=auto_map, **kernels).files.create_model()
    assert model.config._attn_implementation == "sdpa"
    with pytest.raises(RollexError, match="cannot load model"):
        create_policy(tmp_path, auto_map=auto_map, model_type="custom")
    assert not (tmp_path / "imported").exists()


def test_weights_of_another_architecture_are_an_error_and_change_the_fingerprint(tmp_path):
    shallow, deep = create_policy(tmp_path, num_hidden_layers=1), create_policy(tmp_path)
    with pytest.raises(RollexError, match="differ in tensor"):
        deep.generate_tokens(create_weights(shallow, 0), REQUESTS)
    assert shallow.compute_fingerprint() != deep.compute_fingerprint()
    assert create_policy(tmp_path).compute_fingerprint() == deep.compute_fingerprint()


async def test_worker_with_another_transformers_release_names_that_of_the_run(
    tmp_path, monkeypatch
):
    policy = create_policy(tmp_path)
    monkeypatch.setattr("rollex.policies.huggingface.policy.transformers.__version__", "5.3.1")
    assert policy.explain_fingerprint(bytes(32)) == ""
    spec = PluginSpec("huggingface", {"model": str(tmp_path)})
    setup = calls.Setup(spec, None, SamplingParameters(), None, policy.compute_fingerprint())
    with pytest.raises(RefusedError, match=r"the run needs transformers 5\.3, and"):
        await ChildProcess(setup, 1).start()


@pytest.mark.parametrize("model_type", ["gemma2", "gemma3"])
def test_the_example_trainer_computes_the_logits_of_a_worker(tmp_path, model_type):
    example = runpy.run_path(Path(__file__).parents[3] / "examples" / "train_huggingface.py")
    policy = create_policy(tmp_path, model_type=model_type, **ARCHITECTURES[model_type])
    torch.manual_seed(0)
    policy.files.create_model().to(torch.bfloat16).save_pretrained(tmp_path)
    settings = RunSettings(policy=PluginSpec("huggingface", {"model": str(tmp_path)}))
    trainer = example["Trainer"](settings, 3e-3, tmp_path / "state")
    data, inputs = huggingface.export_weights(trainer.model), torch.arange(len(WORDS))[None]
    with trainer.policy.network.use_weights(Weights(0, compute_digest(data), data)) as model:
        assert (model(inputs).logits - trainer.model(inputs).logits).abs().max() < 5e-5


def test_the_example_trainer_follows_advantages_and_resumes_exactly(tmp_path):
    example = runpy.run_path(Path(__file__).parents[3] / "examples" / "train_huggingface.py")
    policy = create_policy(tmp_path)
    torch.manual_seed(0)
    policy.files.create_model().save_pretrained(tmp_path)
    settings = RunSettings(policy=PluginSpec("huggingface", {"model": str(tmp_path)}))
    trainer, restarted = (example["Trainer"](settings, 3e-3, tmp_path / "state") for _ in range(2))

    def generate_samples(state):
        """Even first tokens are rewarded."""
        weights = Weights(0, compute_digest(state.weights), state.weights)
        generations = policy.generate_tokens(weights, REQUESTS)
        rewards = [float(generation.token_ids[0] % 2 == 0) for generation in generations]
        return [
            TrainingSample(
                Sample(
                    *(request.seed, 0, 0, request.seed, 0, 0, 0, 0),
                    token_count=len(generation.token_ids),
                    reward=reward,
                    sampling=SamplingParameters(),
                ),
                Problem(request.prompt),
                generation,
                b"",
                reward - 0.5,
            )
            for request, generation, reward in zip(REQUESTS, generations, rewards, strict=True)
        ]

    def train_step(trainer, samples):
        return trainer.finish_step(samples, trainer.accumulate_gradients(samples))

    state = first = train_step(trainer, generate_samples(trainer.export_state({})))
    for _ in range(10):
        state = train_step(trainer, generate_samples(state))
    assert first.metrics["reward"] < 0.7 < 0.9 < state.metrics["reward"]

    # The first attempt reuses the screen's forward passes. A replay has no screen.
    restarted.load_checkpoint(state.checkpoint())
    samples = generate_samples(state)
    client = SimpleNamespace(settings=settings, step=1)
    forged = replace(samples[0], record=replace(samples[0].record, sample_id=99, seed=99))
    assert create_screen(client, trainer.compute_screen_logits)([*samples, forged]) == [99]
    trainer.compute_logits = None
    for sample in samples:
        sample.record.context_token_count = sample.record.token_count // 2
    replayed, original = train_step(restarted, samples), train_step(trainer, samples)
    assert replayed.checkpoint().digest == original.checkpoint().digest
    assert replace(replayed, checkpoint=None) == replace(original, checkpoint=None)


def test_stop_string_over_two_tokens_ends_a_sample_and_ignoring_it_is_no_ban(tmp_path):
    policy = create_policy(tmp_path)
    weights = create_weights(policy, 0)
    pairs = zip(REQUESTS, policy.generate_tokens(weights, REQUESTS), strict=True)
    original, unstopped = max(pairs, key=lambda pair: len(pair[1].token_ids))
    stop = policy.files.tokenizer.decode(unstopped.token_ids[:2])
    request = GenerationRequest(
        original.prompt, original.seed, SamplingParameters(16, stop=(stop,))
    )

    [stopped] = policy.generate_tokens(weights, [request])

    assert stopped.token_ids.tolist() == unstopped.token_ids[:2].tolist()
    assert stopped.finish_reason is FinishReason.STOP
    results = policy.verify_tokens(
        weights, [request, request, original], [stopped, unstopped, stopped]
    )
    assert [result.agreement for result in results] == [
        Agreement.MATCH,
        Agreement.DOUBTFUL,
        Agreement.MISMATCH,
    ]


def test_long_prompts_lower_the_batch(tmp_path, monkeypatch):
    """A forward pass takes 1 ms for each token."""

    def compute_slowly(cache, model, inputs):
        time.sleep(0.001 * np.size(inputs))
        return compute_logits(cache, model, inputs)

    policy = create_policy(tmp_path, max_position_embeddings=512)
    compute_logits = huggingface.cache.BatchCache.compute_logits
    monkeypatch.setattr(huggingface.cache.BatchCache, "compute_logits", compute_slowly)
    decoder = policy.create_decoder()
    decoder.load_weights(create_weights(policy, 0))
    for seed in range(4):
        decoder.add_sequence(seed, GenerationRequest("a " * 400, seed, SamplingParameters(2)))
        decoder.decode_step()
    capacity = decoder.estimate_capacity() if isinstance(decoder, BoundedDecoder) else None
    assert (capacity or policy.batch_size) < policy.batch_size


@pytest.mark.parametrize("model_type", ["llama", "llama4"])
def test_step_starts_only_some_of_many_prompts(tmp_path, model_type, monkeypatch):
    policy = create_policy(tmp_path, model_type=model_type, **ARCHITECTURES[model_type])
    weights = create_weights(policy, 0)
    expected = policy.generate_tokens(weights, REQUESTS)
    monkeypatch.setattr(huggingface.decoder, "_MAX_PREFILL_TOKEN_COUNT", 1)
    decoder = policy.create_decoder()
    decoder.load_weights(weights)
    for index, request in enumerate(REQUESTS):
        decoder.add_sequence(index, request)
    ended = decoder.decode_step()
    started = [index for index in range(24) if index in ended or decoder.count_tokens(index)]
    assert started == ([0] if policy.network.can_pad else [0, 7, 14, 21])
    generations = policy.generate_tokens(weights, REQUESTS)
    assert [each.token_ids.tolist() for each in generations] == [
        each.token_ids.tolist() for each in expected
    ]
    check_stepwise_policy(policy, [create_weights(policy, seed) for seed in range(3)], REQUESTS)


@pytest.mark.parametrize("model_type", ARCHITECTURES)
def test_audit_without_padding_takes_one_pass_for_each_part(tmp_path, model_type, monkeypatch):
    monkeypatch.setattr(huggingface.network, "PADDED_MODEL_TYPES", ())
    monkeypatch.setattr(huggingface.replay, "MAX_COMPARED_STEPS", 4)
    cap = {"final_logit_softcapping": 1.0} if model_type == "gemma2" else {}
    policy = create_policy(tmp_path, model_type=model_type, **ARCHITECTURES[model_type] | cap)
    weights, step_counts = create_weights(policy, 0), []
    pairs = zip(REQUESTS, policy.generate_tokens(weights, REQUESTS), strict=True)
    request, generation = next(pair for pair in pairs if len(pair[1].token_ids) == 16)
    policy.network.model.register_forward_hook(
        lambda _model, _inputs, output: step_counts.append(output.logits.shape[1])
    )
    assert policy.verify_tokens(weights, [request], [generation])[0].agreement is Agreement.MATCH
    assert step_counts == [4] * 4
    generation.log_probabilities[-1] -= 1
    assert policy.verify_tokens(weights, [request], [generation])[0].agreement is Agreement.MISMATCH
