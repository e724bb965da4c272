"""Generation and audits of the `int8` policy, on tiny seeded models."""

import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from rollex.policies.int8 import Int8Policy, selection
from rollex.policies.int8.backend import count_page_bytes
from rollex.policies.int8.device import Device
from rollex.policies.int8.probe import create_seeded_weights
from rollex.policies.int8.reference import ReferenceBackend
from rollex.policies.interface import Agreement, EngineOptions, GenerationRequest
from rollex.policies.pacing import StepTimes
from rollex.protocol.devices import DeviceKind
from rollex.protocol.errors import ConfigError, HardwareFaultError, RefusedError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason
from rollex.protocol.run import SamplingParameters
from rollex.protocol.segments import Segment
from tests.support.int8_models import create_policy, create_policy_file
from tests.support.stepwise import check_stepwise_policy

SAMPLING = SamplingParameters(24, 0.9, 0.95)
REQUESTS = [GenerationRequest("a b 7 " * (1 + seed**2 % 31), seed, SAMPLING) for seed in range(12)]


@pytest.fixture
def use_devices(monkeypatch):
    def use_devices(*devices):
        monkeypatch.setattr(selection, "_list_devices", lambda *_: iter(devices))

    return use_devices


def start_policy(use_devices, page_count=100, prefill_row_count=16, stop_ids=(0,), **config):
    policy = create_policy(stop_ids, **config)
    cache_bytes = (1 + page_count) * count_page_bytes(policy.architecture)
    use_devices(Device("test", ReferenceBackend, cache_bytes, 8, prefill_row_count))
    policy.start_engine(EngineOptions(), SAMPLING)
    return policy, [create_seeded_weights(policy.architecture, seed) for seed in range(3)]


def list_tokens(generations):
    return [(each.token_ids.tolist(), each.log_probabilities.tolist()) for each in generations]


def list_agreements(policy, weights, requests, generations):
    return [each.agreement for each in policy.verify_tokens(weights, requests, generations)]


@pytest.mark.parametrize("model_type", ["llama", "qwen2", "qwen3"])
def test_samples_span_versions_and_suspensions(model_type):
    policy = create_policy(model_type=model_type, num_key_value_heads=1)
    versions = [create_seeded_weights(policy.architecture, seed) for seed in range(3)]
    requests = [GenerationRequest("a b " * (1 + seed), seed, SAMPLING) for seed in range(12)]
    check_stepwise_policy(policy, versions, requests)


def test_samples_do_not_depend_on_chunks_batches_or_a_full_cache(use_devices):
    policy, [weights, *_] = start_policy(use_devices, prefill_row_count=1000)
    expected = [policy.generate_tokens(weights, [request])[0] for request in REQUESTS]
    assert {each.finish_reason for each in expected} == set(FinishReason)
    for page_count, prefill_row_count in ((100, 7), (5, 50)):
        policy, _ = start_policy(use_devices, page_count, prefill_row_count)
        assert list_tokens(policy.generate_tokens(weights, REQUESTS)) == list_tokens(expected)
        assert {*list_agreements(policy, weights, REQUESTS, expected)} == {Agreement.MATCH}


def test_long_prompt_delays_no_token_and_restarts_on_a_new_version(use_devices):
    policy, versions = start_policy(use_devices, stop_ids=())
    decoder, long_request = policy.create_decoder(), replace(REQUESTS[0], prompt="c d " * 40)
    decoder.load_weights(versions[0])
    decoder.add_sequence(0, REQUESTS[0])
    decoder.add_sequence(1, long_request)
    for _ in range(4):
        decoder.decode_step()
    assert (decoder.count_tokens(0), decoder.count_tokens(1)) == (4, 0)
    decoder.load_weights(versions[1])
    generations = {}
    while len(generations) < 2:
        generations |= decoder.decode_step()
    assert list_agreements(policy, versions[1], [long_request], [generations[1]]) == ["match"]
    replay = policy.start_replay(REQUESTS[0], generations[0])
    for segment in (Segment(0, 4), Segment(1, 20)):
        comparison = replay.check_segment(versions[segment.version], segment.token_count)
    assert comparison.agreement is Agreement.MATCH


def test_sequences_wait_in_order_for_memory(use_devices):
    policy, [weights, *_] = start_policy(use_devices, page_count=5)
    assert policy.batch_size == 1
    decoder = policy.create_decoder()
    decoder.load_weights(weights)
    for index, prompt_length in enumerate((150, 150, 3)):
        decoder.add_sequence(index, replace(REQUESTS[0], prompt="a " * prompt_length))
    assert (decoder.list_waiting_ids(), decoder.estimate_capacity()) == ([1, 2], 2)
    with pytest.raises(MemoryError, match=r"up to 423 tokens.*holds 320"):
        decoder.add_sequence(3, replace(REQUESTS[0], prompt="a " * 400))
    decoder.remove_sequence(0)
    assert decoder.list_waiting_ids() == []


@pytest.mark.parametrize(("prompt_length", "is_limited"), [(400, True), (2, False)])
def test_long_prompts_lower_the_batch(use_devices, monkeypatch, prompt_length, is_limited):
    """A step takes 10 ms, and 1 ms for each row."""

    def compute_step(step, draws):
        clock.time_s += 0.01 + 0.001 * len(step.token_ids)
        return compute(step, draws)

    policy, [weights, *_] = start_policy(use_devices, stop_ids=(), page_count=128)
    clock, backend = SimpleNamespace(time_s=0.0), policy._get_engine()._get_backend()
    compute = backend.compute_step
    monkeypatch.setattr(backend, "compute_step", compute_step)
    timer = SimpleNamespace(perf_counter=lambda: clock.time_s)
    monkeypatch.setattr("rollex.policies.int8.engine.time", timer)
    decoder = policy.create_decoder()
    decoder.load_weights(weights)
    request = replace(REQUESTS[0], prompt="a " * prompt_length, sampling=SamplingParameters(4))
    for index in range(8):
        decoder.add_sequence(index, request)
    for _ in range(3):
        decoder.decode_step()
    assert decoder.estimate_capacity() == 1 if is_limited else decoder.estimate_capacity() >= 8


@pytest.mark.parametrize(("row_time_s", "expected_limit"), [(2**-17, 256), (2**-10, 2), (1, 1)])
def test_fast_prompts_keep_a_batch_that_outlasts_a_round_trip(row_time_s, expected_limit):
    times = StepTimes()
    times.record_small_step(2**-12)
    for _ in range(3):
        times.record_prefill_step(256, 2**-12 + 256 * row_time_s)
    assert times.estimate_prompt_limit(prompt_length=256, max_length=1) == expected_limit


def test_any_change_is_a_mismatch(use_devices):
    policy, [weights, other_weights, _] = start_policy(use_devices, stop_ids=())
    [honest] = policy.generate_tokens(weights, REQUESTS[:1])
    last_bit, other_token, invalid_token = (
        np.array(each) for each in (honest.log_probabilities, honest.token_ids, honest.token_ids)
    )
    last_bit[-1] = np.nextafter(last_bit[-1], np.float32(0))
    other_token[-1] ^= 1
    invalid_token[3] = 2**32 - 1
    forged = [
        replace(honest, log_probabilities=last_bit),
        replace(honest, token_ids=other_token),
        replace(honest, token_ids=invalid_token),
        replace(honest, finish_reason=FinishReason.STOP),
        *policy.generate_tokens(other_weights, REQUESTS[:1]),
        *policy.generate_tokens(weights, [replace(REQUESTS[0], seed=99)]),
    ]
    agreements = list_agreements(policy, weights, REQUESTS[:1] * 7, [*forged, honest])
    assert agreements == [Agreement.MISMATCH] * 6 + [Agreement.MATCH]
    replay = policy.start_replay(REQUESTS[0], forged[0])
    assert replay.check_segment(weights, 23).agreement is Agreement.MATCH
    assert replay.check_segment(weights, 1).detail.startswith("position 23: reported token")


def test_stop_string_ends_a_sample(use_devices):
    policy, [weights, *_] = start_policy(use_devices, stop_ids=())
    [whole] = policy.generate_tokens(weights, REQUESTS[:1])
    stop = " ".join(policy.decode_tokens(whole).split()[5:8])
    request = replace(REQUESTS[0], sampling=replace(SAMPLING, stop=(stop,)))
    [stopped] = policy.generate_tokens(weights, [request])
    assert (len(stopped.token_ids), stopped.finish_reason) == (8, FinishReason.STOP)
    assert list_agreements(policy, weights, [request] * 2, [stopped, whole]) == [
        Agreement.MATCH,
        Agreement.MISMATCH,
    ]


def test_abandoned_replays_free_their_pages(use_devices):
    policy, [weights, *_] = start_policy(use_devices, page_count=5, stop_ids=())
    [generation] = policy.generate_tokens(weights, REQUESTS[:1])
    for _ in range(6):
        comparison = policy.start_replay(REQUESTS[0], generation).check_segment(weights, 2)
        assert comparison.agreement is Agreement.MATCH


def test_invalid_weights_are_refused():
    weights = create_seeded_weights(create_policy(hidden_size=128).architecture, 0)
    with pytest.raises(RefusedError, match="cannot load the weights"):
        create_policy().check_weights(weights)


class InexactBackend(ReferenceBackend):
    def compute_logits(self, step):
        logits = super().compute_logits(step)
        return logits * np.float32(1 + 2**-23) if len(step.token_ids) == 1 else logits


def test_backend_that_fails_the_probe_or_lacks_memory_is_not_used(use_devices, caplog):
    policy = create_policy()
    fingerprint = policy.compute_fingerprint()
    unusable = (
        Device("inexact", InexactBackend, 10**9, 8, 8),
        Device("small", ReferenceBackend, 10**4, 8, 8),
    )
    use_devices(*unusable, Device("exact", ReferenceBackend, 10**9, 8, 8))
    assert policy.start_engine(EngineOptions(), SAMPLING) == "exact"
    assert policy.compute_fingerprint() == fingerprint
    assert "not inexact: its results differ" in caplog.text
    use_devices(*unusable)
    with pytest.raises(ConfigError, match=r"inexact: its results differ.*small: .* 1 MB more"):
        policy.start_engine(EngineOptions(), SAMPLING)


def test_device_that_becomes_inexact_changes_the_fingerprint(use_devices, monkeypatch):
    policy, _ = start_policy(use_devices)
    fingerprint = policy.compute_fingerprint()
    sample_tokens = ReferenceBackend.compute_step
    monkeypatch.setattr(ReferenceBackend, "compute_step", lambda *args: sample_tokens(*args) + 1)
    assert policy.compute_fingerprint() != fingerprint


@pytest.mark.skipif(selection._has_cuda_driver(), reason="this machine has a GPU")
def test_requested_gpu_is_not_replaced_by_the_cpu():
    with pytest.raises(ConfigError, match=r"no usable device\. cuda"):
        create_policy().start_engine(EngineOptions(device=DeviceKind.CUDA), SAMPLING)


def test_bit_that_flips_in_the_weights_gives_no_sample_and_no_mismatch(use_devices):
    policy, [original, *_] = start_policy(use_devices, stop_ids=())
    weights = Weights(0, original.weights_hash, bytearray(original.buffer))
    [honest] = policy.generate_tokens(weights, REQUESTS[:1])

    def flip_bit():
        policy._engine._backend._tensors["0.down"][5, 7] ^= 64

    flip_bit()
    with pytest.raises(HardwareFaultError):
        policy.verify_tokens(weights, REQUESTS[:1], [honest])
    with pytest.raises(HardwareFaultError):
        policy.generate_tokens(weights, REQUESTS[:1])
    weights.buffer[:] = original.buffer
    policy.start_engine(EngineOptions(), SAMPLING)
    assert list_agreements(policy, weights, REQUESTS[:1], [honest]) == [Agreement.MATCH]
    flip_bit()
    with pytest.raises(HardwareFaultError):
        policy.generate_tokens(weights, REQUESTS[:1])


def test_bit_that_flips_before_a_change_of_version_is_found(use_devices):
    policy, [original, *_] = start_policy(use_devices, stop_ids=())
    decoder = policy.create_decoder()
    decoder.load_weights(Weights(0, original.weights_hash, bytearray(original.buffer)))
    decoder.add_sequence(0, REQUESTS[0])
    decoder.limit_sequence(0, 2, None)
    decoder.decode_step()
    policy._engine._backend._tensors["1.qkv"][70, 7] ^= 64
    with pytest.raises(HardwareFaultError):
        decoder.decode_step()


@pytest.mark.parametrize(("row_time_s", "expected"), [(0, None), (0.25, 64), (1, 16), (9, 8)])
def test_batch_is_limited_once_its_rows_take_most_of_a_step(row_time_s, expected):
    times = StepTimes()
    for index in range(20):
        pause_s = 100 * (index % 5 == 0)
        times.record_small_step(2 + pause_s)
        times.record_decoding_step(32, 2 + 32 * row_time_s + pause_s)
    assert times.estimate_batch_size() == expected


def test_policy_file_of_a_later_release_is_refused():
    with pytest.raises(ConfigError, match="upgrade rollex"):
        Int8Policy("absent", policy_file=create_policy_file()[:-9])


def test_worker_imports_neither_pytorch_nor_transformers(tmp_path):
    (path := tmp_path / "file").write_bytes(create_policy_file())
    program = f"""
import sys
from pathlib import Path
import rollex.execution.child, rollex.worker.volunteer
from rollex.policies.int8 import Int8Policy
from rollex.policies.int8.probe import create_seeded_weights
from rollex.policies.interface import *
policy = Int8Policy("absent", policy_file=Path({str(path)!r}).read_bytes())
policy.start_engine(EngineOptions(device=DeviceKind.CPU), SamplingParameters())
weights = create_seeded_weights(policy.architecture, 0)
[generation] = policy.generate_tokens(weights, [GenerationRequest("a", 1, SamplingParameters())])
policy.decode_continuation("a", generation), policy.compute_fingerprint()
print(sorted(sys.modules.keys() & {{"torch", "transformers", "huggingface_hub"}}))
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "[]\n"
