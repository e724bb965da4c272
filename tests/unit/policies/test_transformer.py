import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from rollex.policies.exact import find_first_mismatch
from rollex.policies.interface import Agreement, GenerationRequest
from rollex.policies.transformer import TransformerPolicy
from rollex.policies.transformer.tensors import build_fixed_weights, decode_tensors
from rollex.policies.transformer.vocabulary import END_TOKEN, decode_text, encode_text
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import SamplingParameters

POLICY = TransformerPolicy()
WEIGHTS = build_fixed_weights()
REQUESTS = [GenerationRequest("1234+5678=", seed, SamplingParameters()) for seed in range(64)]
GENERATIONS = POLICY.generate_tokens(WEIGHTS, REQUESTS)
REQUEST, STOPPED = next(
    (request, generation)
    for request, generation in zip(REQUESTS, GENERATIONS, strict=True)
    if generation.finish_reason is FinishReason.STOP and len(generation.token_ids) > 6
)


def verify_generation(generation, request=REQUEST, weights=WEIGHTS):
    return POLICY.verify_tokens(weights, [request], [generation])[0]


def resize_generation(generation, length):
    return Generation(
        np.resize(generation.token_ids, length),
        np.resize(generation.log_probabilities, length),
        generation.finish_reason,
    )


def test_generation_stops_at_the_end_token_or_max_tokens():
    assert {generation.finish_reason for generation in GENERATIONS} == set(FinishReason)
    for generation in GENERATIONS:
        *body, last = generation.token_ids
        assert END_TOKEN not in body
        assert (last == END_TOKEN) == (generation.finish_reason is FinishReason.STOP)
        assert last == END_TOKEN or len(body) == 22


@pytest.mark.parametrize("temperature", [0.5, 1.0, 2.0])
def test_token_frequencies_follow_the_log_probabilities(temperature):
    sampling = SamplingParameters(1, temperature)
    requests = [GenerationRequest("1", seed, sampling) for seed in range(4000)]
    generations = POLICY.generate_tokens(WEIGHTS, requests)
    counts = np.bincount([generation.token_ids[0] for generation in generations], minlength=24)
    [distributions] = POLICY.compute_distributions(WEIGHTS, requests[:1], generations[:1])
    expected = 4000 * np.exp(distributions.log_probabilities[0])
    assert expected.sum() == pytest.approx(4000, rel=0.005)
    assert (np.abs(counts - expected) < 4 * np.sqrt(expected) + 1).all()


def test_an_altered_token_or_log_probability_is_located():
    token_ids, values = STOPPED.token_ids.copy(), STOPPED.log_probabilities.copy()
    token_ids[3] = (token_ids[3] + 1) % 10
    values[5] = np.nextafter(values[5], np.float32(0))
    assert verify_generation(replace(STOPPED, token_ids=token_ids)).detail.startswith("position 3:")
    assert verify_generation(replace(STOPPED, log_probabilities=values)).detail.startswith(
        "position 5:"
    )


@pytest.mark.parametrize(
    "forged",
    [
        resize_generation(STOPPED, 0),
        resize_generation(STOPPED, len(STOPPED.token_ids) - 1),
        resize_generation(STOPPED, len(STOPPED.token_ids) + 1),
        resize_generation(STOPPED, 100_000),
        replace(STOPPED, finish_reason=FinishReason.LENGTH),
        replace(STOPPED, token_ids=np.where(STOPPED.token_ids == END_TOKEN, 24, STOPPED.token_ids)),
    ],
)
def test_a_wrong_ending_is_a_mismatch(forged):
    assert verify_generation(forged).agreement is Agreement.MISMATCH


def test_another_seed_or_other_weights_are_a_mismatch():
    assert verify_generation(STOPPED).agreement is Agreement.MATCH
    assert verify_generation(STOPPED, replace(REQUEST, seed=999)).agreement is Agreement.MISMATCH
    assert (
        verify_generation(STOPPED, weights=build_fixed_weights(7)).agreement is Agreement.MISMATCH
    )


@settings(max_examples=50, deadline=None)
@given(st.integers(0, 8), st.lists(st.integers(0, 2**32 - 1) | st.integers(0, 24), max_size=40))
def test_a_forged_row_gets_the_verdict_of_decoding_and_affects_no_other(prefix_length, suffix):
    token_ids = np.array([*STOPPED.token_ids[:prefix_length], *suffix], np.uint32)
    forged = replace(resize_generation(STOPPED, len(token_ids)), token_ids=token_ids)
    first, second = POLICY.verify_tokens(WEIGHTS, [REQUEST, REQUEST], [forged, STOPPED])
    position = find_first_mismatch(forged, STOPPED)
    assert first.detail.partition(":")[0] == ("" if position is None else f"position {position}")
    assert second.agreement is Agreement.MATCH
    assert isinstance(POLICY.decode_tokens(forged), str)


@pytest.mark.parametrize("prompt", ["", "1" * 33, "what?"])
def test_an_unusable_prompt_is_named(prompt):
    with pytest.raises(ValueError, match="token"):
        POLICY.generate_tokens(WEIGHTS, [replace(REQUEST, prompt=prompt)])


def test_text_survives_encoding():
    assert decode_text([*encode_text("12+3=|dup over _"), END_TOKEN]) == "12+3=|dup over _"


def test_weights_of_another_model_are_refused():
    with pytest.raises(CorruptDataError, match="built-in transformer"):
        decode_tensors(safetensors.numpy.save({"embedding": np.zeros(3, np.float32)}))


@given(st.integers(0, 1200), st.binary(min_size=1, max_size=8))
def test_damaged_weights_give_a_typed_error_or_the_right_shapes(offset, damage):
    data = WEIGHTS.buffer[:offset] + damage + WEIGHTS.buffer[offset + len(damage) :]
    try:
        tensors = decode_tensors(data)
    except CorruptDataError:
        return
    assert sum(tensor.size for tensor in tensors.values()) == 152_576
