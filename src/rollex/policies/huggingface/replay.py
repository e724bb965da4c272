"""Recomputes the logits of a generation, and checks that an architecture allows that."""

import numpy as np
import torch

from rollex.policies.huggingface.cache import BatchCache
from rollex.policies.huggingface.decoder import HuggingFaceDecoder
from rollex.policies.huggingface.model_files import ModelFiles
from rollex.policies.huggingface.network import Network
from rollex.policies.interface import Agreement, Comparison, GenerationRequest
from rollex.policies.stepwise import decode_requests
from rollex.policies.tolerant import Logits, Tolerance, measure_errors
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation
from rollex.protocol.run import SamplingParameters

# The logits of one step take 0.6 MB with a vocabulary of 150,000 tokens.
MAX_COMPARED_STEPS = 256
# The prompt's and the completion's length for each sequence of the check. Two batches alternate,
# and the first row of each ends first.
_PROBE_LENGTHS = ((5, 3), (5, 10), (5, 8), (3, 4), (3, 9), (3, 10))
# Shorter than every sequence of the check.
_PROBE_SLIDING_WINDOW = 6
# In a mixture of experts, rounding can select another expert.
_MAX_PROBE_FAILURE_COUNT = 1


class HuggingFaceReplay:
    """`rejection`, if any, is the result of every segment."""

    def __init__(
        self,
        network: Network,
        tolerance: Tolerance,
        request: GenerationRequest,
        prompt_ids: list[int],
        reported: Generation,
        rejection: Comparison | None = None,
    ) -> None:
        self._network = network
        self._tolerance = tolerance
        self._request = request
        self._prompt_ids = prompt_ids
        self._reported = reported
        self._rejection = rejection
        self._cache = self._create_cache()
        self._errors = np.empty(0)

    def check_segment(self, weights: Weights, token_count: int) -> Comparison:
        """A worker passes one token at a time, and some architectures give other logits for more.

        So unless tests show that both agree, only the worker's way can fail a sample.
        """
        if self._rejection is not None:
            return self._rejection
        start = len(self._errors)
        token_ids = self._reported.token_ids[: start + token_count - 1].tolist()
        steps = [self._prompt_ids, *([token_id] for token_id in token_ids)][start:]
        if not self._network.can_pad and token_count == len(self._reported.token_ids):
            comparison = self._compare_whole_pass(weights, steps)
            if comparison.agreement is Agreement.MATCH:
                return comparison
            self._cache, self._errors = self._create_cache(), np.empty(0)
        for offset in range(0, token_count, MAX_COMPARED_STEPS):
            part = steps[offset : offset + MAX_COMPARED_STEPS]
            comparison = self._compare_steps(weights, part, is_one_pass=self._network.can_pad)
        return comparison

    def _compare_whole_pass(self, weights: Weights, steps: list[list[int]]) -> Comparison:
        """Run the layers once over all `steps`, and the output layer on a part at a time.

        The model may scale or cap that layer's result, so each further part takes the place of
        its input in a pass over one token.
        """
        inputs = [token_id for step in steps for token_id in step]
        parts: list[torch.Tensor] = []

        def select_part(_module: object, arguments: tuple[torch.Tensor, ...]) -> object:
            if not self._errors.size:
                parts[:] = arguments[0][:, -len(steps) :].split(MAX_COMPARED_STEPS, dim=1)
            return (parts.pop(0), *arguments[1:])

        with self._network.use_weights(weights) as model:
            head = model.get_output_embeddings() or torch.nn.Identity()
            with head.register_forward_pre_hook(select_part):
                logits = self._cache.compute_logits(model, [inputs], len(steps))[0]
                comparison = self._compare_logits(logits)
                while parts:
                    step_count = parts[0].shape[1]
                    logits = self._create_cache().compute_logits(model, [inputs[:1]], step_count)[0]
                    comparison = self._compare_logits(logits)
        if len(self._errors) != len(steps):
            return Comparison(Agreement.DOUBTFUL, "the output layer's input has no step axis")
        return comparison

    def _compare_steps(
        self, weights: Weights, steps: list[list[int]], *, is_one_pass: bool
    ) -> Comparison:
        if not is_one_pass:
            return self._compare_logits(self._compute_logits(weights, steps, 1))
        inputs = [token_id for step in steps for token_id in step]
        return self._compare_logits(self._compute_logits(weights, [inputs], len(steps)))

    def _create_cache(self) -> BatchCache:
        return BatchCache(self._network.model.config, 1, can_pad=self._network.can_pad)

    def _compute_logits(self, weights: Weights, passes: list[list[int]], step_count: int) -> Logits:
        with self._network.use_weights(weights) as model:
            parts = [
                self._cache.compute_logits(model, [inputs], step_count)[0] for inputs in passes
            ]
        logits: Logits = parts[0] if len(parts) == 1 else np.concatenate(parts)
        return logits

    def _compare_logits(self, logits: Logits) -> Comparison:
        start = len(self._errors)
        errors = measure_errors(self._request, self._reported, logits, start, self._tolerance)
        self._errors = np.concatenate([self._errors, errors])
        return self._tolerance.classify_errors(self._errors)


def compute_uncached_logits(
    network: Network, weights: Weights, prompt_ids: list[int], generation: Generation
) -> Logits:
    count = len(generation.token_ids)
    inputs = torch.tensor([prompt_ids + generation.token_ids[:-1].tolist()])
    with network.use_weights(weights) as model:
        output = model(inputs, use_cache=False, logits_to_keep=count)
    logits: Logits = output.logits[0, -count:].numpy()
    return logits


def check_architecture(files: ModelFiles, weights: Weights, tolerance: Tolerance) -> None:
    """Refuse a model that cannot generate, or whose logits differ for a verifier or a trainer."""
    # A separate network, so that its copy of the weights is freed.
    network = Network(files.limit_sliding_window(_PROBE_SLIDING_WINDOW))
    try:
        network.check_weights(weights)
    except RefusedError:
        # The shape of a tensor depends on `sliding_window`.
        network = Network(files)
    try:
        comparisons = _audit_probes(network, weights, tolerance)
    except MemoryError:
        raise
    except Exception as error:
        # The architectures raise errors of many types for a cache or a batch that they lack.
        failures = [f"{type(error).__name__}: {error}"]
    else:
        failures = [each.detail for each in comparisons if each.agreement is not Agreement.MATCH]
        if len(failures) <= _MAX_PROBE_FAILURE_COUNT:
            return
    raise RefusedError(
        Reason.MALFORMED,
        f"the huggingface policy cannot generate and audit samples of the architecture "
        f"{network.model.config.model_type!r}: {failures[0]}",
    )


def _audit_probes(network: Network, weights: Weights, tolerance: Tolerance) -> list[Comparison]:
    vocabulary_size = network.model.config.get_text_config(decoder=True).vocab_size

    def encode_request(request: GenerationRequest) -> tuple[list[int], int]:
        prompt_length, max_length = _PROBE_LENGTHS[request.seed]
        token_ids = range(request.seed + 1, request.seed + 1 + prompt_length)
        return [token_id % vocabulary_size for token_id in token_ids], max_length

    requests = [
        GenerationRequest("", seed, SamplingParameters()) for seed in range(len(_PROBE_LENGTHS))
    ]
    decoder = HuggingFaceDecoder(network, encode_request, is_stopped=lambda *_: False)
    with network.use_weights(weights):
        generations = decode_requests(decoder, weights, requests)
    comparisons = []
    for request, generation in zip(requests, generations, strict=True):
        prompt_ids, length = encode_request(request)
        replay = HuggingFaceReplay(network, tolerance, request, prompt_ids, generation)
        replay.check_segment(weights, length // 2)
        comparison = replay.check_segment(weights, length - length // 2)
        if comparison.agreement is Agreement.MATCH:
            logits = compute_uncached_logits(network, weights, prompt_ids, generation)
            errors = measure_errors(request, generation, logits, 0, tolerance)
            if tolerance.classify_errors(errors).agreement is Agreement.MISMATCH:
                comparison = Comparison(
                    Agreement.MISMATCH,
                    f"a trainer's pass without a cache differs from generation by "
                    f"{errors.max():.2g} nats",
                )
        comparisons.append(comparison)
        # A sample that stays on one version takes another path, which must not raise.
        HuggingFaceReplay(network, tolerance, request, prompt_ids, generation).check_segment(
            weights, length
        )
    return comparisons
