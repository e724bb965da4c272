"""Architectures whose replay can differ from generation, on tiny models that the test creates."""

import math

import pytest

from rollex.policies import load_policy
from rollex.policies.interface import Agreement, GenerationRequest
from rollex.protocol.errors import RefusedError
from rollex.protocol.run import PluginSpec, SamplingParameters
from tests.support.stepwise import check_stepwise_policy

pytest.importorskip("rollex.policies.huggingface", exc_type=ImportError)

from tests.unit.policies.test_huggingface import REQUESTS, create_policy, create_weights

SMALL = {"num_key_value_heads": 2, "intermediate_size": 32, "pad_token_id": 0}
ARCHITECTURES = {
    "jamba": SMALL | {"attn_layer_period": 2, "attn_layer_offset": 1, "num_experts": 2},
    # Its mask ignores the window, but its default cache does not.
    "llama": SMALL | {"sliding_window": 6},
    "moshi": SMALL | {"sliding_window": 6, "ffn_dim": 32, "tie_word_embeddings": False},
}


@pytest.mark.parametrize("model_type", ARCHITECTURES)
def test_honest_samples_match_where_several_tokens_give_other_logits(tmp_path, model_type):
    policy = create_policy(tmp_path, model_type=model_type, **ARCHITECTURES[model_type])
    versions = [create_weights(policy, seed) for seed in range(3)]
    # Only an earlier release creates a run of this Moshi model, whose audits must still match.
    if model_type != "moshi":
        policy.check_weights(versions[0])
    check_stepwise_policy(policy, versions, REQUESTS)
    generations = policy.generate_tokens(versions[0], REQUESTS)
    honest, forged = (
        {each.agreement for each in policy.verify_tokens(weights, REQUESTS, generations)}
        for weights in versions[:2]
    )
    assert honest == {Agreement.MATCH}
    assert Agreement.MISMATCH in forged and Agreement.MATCH not in forged


def test_a_run_is_refused_if_the_rows_of_a_batch_affect_each_other(tmp_path, monkeypatch):
    policy = create_policy(tmp_path, model_type="jamba", **ARCHITECTURES["jamba"])
    weights, create_model = create_weights(policy, 0), policy.files.create_model

    def create_mixing_model():
        model = create_model()
        model.lm_head.register_forward_hook(lambda _module, _inputs, logits: logits.cumsum(0))
        return model

    monkeypatch.setattr(policy.files, "create_model", create_mixing_model)
    with pytest.raises(RefusedError, match=r"cannot generate and audit .* 'jamba': position"):
        policy.check_weights(weights)


@pytest.mark.parametrize(
    ("model_type", "config"),
    [
        ("mamba", {}),
        ("moshi", ARCHITECTURES["moshi"]),
        ("gemma", SMALL | {"sliding_window": 20}),
    ],
)
def test_a_run_is_refused_if_a_trainer_would_compute_other_logits(tmp_path, model_type, config):
    policy = create_policy(tmp_path, model_type=model_type, **config)
    with pytest.raises(RefusedError, match="a trainer's pass without a cache differs"):
        policy.check_weights(create_weights(policy, 0))


@pytest.mark.parametrize(("model_type", "window"), [("gemma", 26), ("starcoder2", 20)])
def test_a_sliding_window_may_span_the_context_or_be_masked(tmp_path, model_type, window):
    policy = create_policy(tmp_path, model_type=model_type, sliding_window=window, **SMALL)
    policy.check_weights(create_weights(policy, 0))
    assert policy.files.config.sliding_window == window


def test_a_run_is_refused_if_its_architecture_cannot_generate(tmp_path):
    policy = create_policy(tmp_path, model_type="bert", intermediate_size=32)
    with pytest.raises(RefusedError, match=r"cannot generate and audit .* 'bert'"):
        policy.check_weights(create_weights(policy, 0))


def test_an_architecture_without_a_context_length_generates(tmp_path):
    create_policy(tmp_path)
    config = '{"model_type": "bloom", "vocab_size": 20, "hidden_size": 32, "eos_token_id": 0}'
    (tmp_path / "config.json").write_text(config)
    policy = load_policy(PluginSpec("huggingface", {"model": str(tmp_path)}))
    weights = create_weights(policy, 0)
    comparisons = policy.verify_tokens(weights, REQUESTS, policy.generate_tokens(weights, REQUESTS))
    assert {comparison.agreement for comparison in comparisons} == {Agreement.MATCH}


def test_a_run_may_have_a_tiny_vocabulary(tmp_path):
    policy = create_policy(tmp_path, model_type="bloom", vocab_size=3)
    policy.check_weights(create_weights(policy, 0))


def test_a_configuration_that_holds_infinity_loads(tmp_path):
    limit = [0.0, {"__float__": "Infinity"}]
    policy = create_policy(tmp_path, model_type="mamba2", num_heads=1, time_step_limit=limit)
    assert list(policy.files.config.time_step_limit) == [0.0, math.inf]


@pytest.mark.parametrize(("stop", "stop_ids"), [(("x",), [0]), ((), [0, 6])])
def test_a_token_outside_the_vocabulary_is_a_forgery_whatever_ends_a_sample(
    tmp_path, stop, stop_ids
):
    policy = create_policy(tmp_path, eos_token_id=stop_ids)
    weights = create_weights(policy, 0)
    requests = [
        GenerationRequest("a", seed, SamplingParameters(16, stop=stop)) for seed in range(8)
    ]
    generations = policy.generate_tokens(weights, requests)
    for generation in generations:
        generation.token_ids[-1] = stop_ids[-1]
        generation.token_ids[0] = 1_000_000
    comparisons = policy.verify_tokens(weights, requests, generations)
    assert {comparison.agreement for comparison in comparisons} == {Agreement.MISMATCH}
