"""`TransformerPolicy`: decoding with a key-value cache, verification in one teacher-forced pass."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from rollex.policies.exact import compare_exactly
from rollex.policies.interface import Comparison, Decoder, GenerationRequest, Replay, Seeds
from rollex.policies.stepwise import decode_requests
from rollex.policies.tolerant import find_impossibility
from rollex.policies.transformer.decoder import TransformerDecoder
from rollex.policies.transformer.network import (
    CONTEXT_LENGTH,
    UNITS_PER_NAT,
    AttentionCache,
    FloatArray,
    IndexArray,
    IntegerNetwork,
)
from rollex.policies.transformer.sampling import (
    apply_temperature,
    choose_tokens,
    compute_log_probabilities,
    draw_noise,
)
from rollex.policies.transformer.sequences import SequenceBatch, compute_step_limit
from rollex.policies.transformer.tensors import build_fixed_weights, decode_tensors
from rollex.policies.transformer.vocabulary import END_TOKEN, VOCABULARY_SIZE, decode_text
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import SamplingParameters

_MAX_CACHED_NETWORKS = 8
# Rows per pass at which the activations stay in the processor's cache.
_MAX_FORCED_ROWS = 16


class TokenDistributions(NamedTuple):
    """Each step's log-probabilities and seeded noise, both [step, token] and in nats.

    The sampled token maximizes their sum.
    """

    log_probabilities: FloatArray
    noise: FloatArray


class TransformerPolicy:
    batch_size = 64
    uses_position_seeds = True

    def __init__(self) -> None:
        self._networks: dict[bytes, IntegerNetwork] = {}

    def generate_tokens(
        self, weights: Weights, requests: Sequence[GenerationRequest]
    ) -> list[Generation]:
        return decode_requests(self.create_decoder(), weights, requests)

    def create_decoder(self) -> Decoder:
        return TransformerDecoder(self._get_network)

    def start_replay(self, request: GenerationRequest, generation: Generation) -> Replay:
        return _Replay(self._get_network, request, generation)

    def verify_tokens(
        self,
        weights: Weights,
        requests: Sequence[GenerationRequest],
        generations: Sequence[Generation],
    ) -> list[Comparison]:
        # Up to the first mismatch the reported prefix is the true one, so that position is exact.
        if not requests:
            return []
        batch = SequenceBatch(requests, [generation.token_ids for generation in generations])
        logits = _force_batch(self._get_network(weights), batch)
        expected = _build_generations(batch, logits)
        return [compare_exactly(*pair) for pair in zip(generations, expected, strict=True)]

    def find_impossibility(self, request: GenerationRequest, generation: Generation) -> str | None:
        max_length = compute_step_limit(request)
        return find_impossibility(generation, max_length, VOCABULARY_SIZE, [END_TOKEN])

    def check_request(self, request: GenerationRequest) -> None:
        compute_step_limit(request)

    def check_weights(self, weights: Weights) -> None:
        decode_tensors(weights.buffer[:])

    def compute_logits(
        self,
        weights: Weights,
        requests: Sequence[GenerationRequest],
        generations: Sequence[Generation],
    ) -> list[NDArray[np.float64]]:
        """Return each generation's logits [step, token] in nats, which are 0 beyond its limit."""
        batch = SequenceBatch(requests, [generation.token_ids for generation in generations])
        logits = _compute_step_logits(self._get_network(weights), batch) / UNITS_PER_NAT
        lengths = [len(generation.token_ids) for generation in generations]
        logits = np.pad(logits, [(0, 0), (0, max(0, max(lengths) - batch.step_count)), (0, 0)])
        return [logits[row, :length] for row, length in enumerate(lengths)]

    def draw_token_noise(self, seed: Seeds, token_ids: IndexArray) -> NDArray[np.float64]:
        [noise] = draw_noise([seed], len(token_ids)) / UNITS_PER_NAT
        return np.take_along_axis(noise, token_ids, axis=1)

    def compute_distributions(
        self,
        weights: Weights,
        requests: Sequence[GenerationRequest],
        generations: Sequence[Generation],
    ) -> list[TokenDistributions]:
        """Teacher-force `generations`. Steps beyond a request's limit are left out."""
        if not requests:
            return []
        batch = SequenceBatch(requests, [generation.token_ids for generation in generations])
        values = compute_log_probabilities(_force_batch(self._get_network(weights), batch))
        noise = (batch.draw_noise() / UNITS_PER_NAT).astype(np.float32)
        return [
            TokenDistributions(values[row, :length], noise[row, :length])
            for row, length in enumerate(batch.completion_lengths)
        ]

    def decode_tokens(self, generation: Generation) -> str:
        return decode_text(generation.token_ids.tolist())

    def compute_fingerprint(self) -> bytes:
        """Run both code paths, because they use different matrix kernels."""
        weights = build_fixed_weights()
        requests = [
            GenerationRequest("1234+5678=", seed, SamplingParameters()) for seed in range(8)
        ]
        generations = self.generate_tokens(weights, requests)
        hasher = blake3()
        for generation in generations:
            hasher.update(generation.token_ids.astype("<u4").tobytes())
        for distributions in self.compute_distributions(weights, requests, generations):
            hasher.update(distributions.log_probabilities.astype("<f4").tobytes())
        return hasher.digest()

    def _get_network(self, weights: Weights) -> IntegerNetwork:
        network = self._networks.get(weights.weights_hash)
        if network is None:
            if len(self._networks) >= _MAX_CACHED_NETWORKS:
                del self._networks[next(iter(self._networks))]
            network = IntegerNetwork(decode_tensors(weights.buffer[:]))
            self._networks[weights.weights_hash] = network
        return network


class _Replay:
    def __init__(
        self,
        get_network: Callable[[Weights], IntegerNetwork],
        request: GenerationRequest,
        reported: Generation,
    ) -> None:
        self._get_network = get_network
        self._reported = reported
        self._batch = SequenceBatch([request], [reported.token_ids])
        self._cache = AttentionCache(1)
        self._outputs = np.zeros((1, CONTEXT_LENGTH, VOCABULARY_SIZE), np.float32)
        self._checked_count = 0

    def check_segment(self, weights: Weights, token_count: int) -> Comparison:
        self._checked_count += token_count
        batch, start = self._batch, int(self._cache.lengths[0])
        stop = batch.prompt_lengths[0] - 1 + min(self._checked_count, batch.step_count)
        if start < stop:
            network, inputs = self._get_network(weights), batch.token_ids[:, start:stop]
            self._outputs[:, start:stop] = network.compute_logits(inputs, self._cache)
        logits = apply_temperature(batch.select_steps(self._outputs), batch.temperatures)
        [expected] = _build_generations(batch, logits)
        return compare_exactly(self._reported, expected, self._checked_count)


def _force_batch(network: IntegerNetwork, batch: SequenceBatch) -> IndexArray:
    return apply_temperature(_compute_step_logits(network, batch), batch.temperatures)


def _compute_step_logits(network: IntegerNetwork, batch: SequenceBatch) -> FloatArray:
    """Return the logits [batch, step, token] that follow each prefix of the completions."""
    inputs = batch.get_inputs()
    chunks = np.split(inputs, range(_MAX_FORCED_ROWS, len(inputs), _MAX_FORCED_ROWS))
    outputs = [network.compute_logits(chunk, AttentionCache(len(chunk))) for chunk in chunks]
    return batch.select_steps(np.concatenate(outputs))


def _build_generations(batch: SequenceBatch, logits: IndexArray) -> list[Generation]:
    """Sample every step, and cut each row after its first end token or at its step limit."""
    token_ids = choose_tokens(logits, batch.draw_noise())
    values = np.take_along_axis(compute_log_probabilities(logits), token_ids[..., None], -1)[..., 0]
    is_end = token_ids == END_TOKEN
    end_lengths = np.where(is_end.any(axis=1), is_end.argmax(axis=1) + 1, CONTEXT_LENGTH + 1)
    lengths = np.minimum(end_lengths, batch.step_limits)
    narrow_ids = token_ids.astype(np.uint32)
    return [
        Generation(
            narrow_ids[row, :length],
            values[row, :length],
            FinishReason.STOP if length == end_length else FinishReason.LENGTH,
        )
        for row, (length, end_length) in enumerate(zip(lengths, end_lengths, strict=True))
    ]
