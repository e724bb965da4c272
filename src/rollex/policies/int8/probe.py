"""The fixed computation that a backend must reproduce before it is used."""

from collections.abc import Callable
from functools import lru_cache

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.backend import Backend, Chunk, create_step
from rollex.policies.int8.reference import ReferenceBackend
from rollex.policies.int8.sampling import compute_log_probabilities, create_draws
from rollex.policies.int8.tensors import create_seeded_file
from rollex.protocol.manifests import Weights
from rollex.protocol.run import SamplingParameters

_SEQUENCE_COUNT = 20
_PAGES_PER_SEQUENCE = 3
# For each step, the seed of its weights and the token counts of the first sequences. They cover
# 1 to 4 rows, a decoding batch, mixed steps, chunks that cross pages and a change of weights.
_STEPS = (
    (0, (67,)),
    (0, (1,)),
    (0, (70, 5, *[2] * (_SEQUENCE_COUNT - 2))),
    *((1, (1,) * count) for count in (2, 3, 4)),
    (1, (1,) * _SEQUENCE_COUNT),
)
_MAX_OUTPUT_COUNT = 9
_SAMPLINGS = (
    SamplingParameters(),
    SamplingParameters(temperature=0.7, top_p=0.9),
    SamplingParameters(temperature=1.5, top_p=0.3),
)


def create_seeded_weights(architecture: Architecture, seed: int) -> Weights:
    """Return the same random version on every machine. Its number is `seed`."""
    data = bytes(create_seeded_file(architecture, seed))
    return Weights(seed, blake3(data).digest(), data)


def compute_probe_digest(
    architecture: Architecture, create_backend: Callable[[Architecture, int], Backend]
) -> bytes:
    """Run a small seeded model that has the features and the head shapes of `architecture`."""
    architecture = _shrink_architecture(architecture)
    page_count = _SEQUENCE_COUNT * _PAGES_PER_SEQUENCE
    backend, hasher = create_backend(architecture, page_count), blake3()
    lengths, loaded_seed = [0] * _SEQUENCE_COUNT, None
    for step_index, (seed, token_counts) in enumerate(_STEPS):
        if seed != loaded_seed:
            backend.load_weights(create_seeded_weights(architecture, loaded_seed := seed))
        chunks = []
        for index, count in enumerate(token_counts):
            start, lengths[index] = lengths[index], lengths[index] + count
            token_ids = (
                np.arange(start, start + count) + index
            ) ** 2 % architecture.vocabulary_size
            pages = range(page_count - 1 - index, -1, -_SEQUENCE_COUNT)
            chunks.append(Chunk(token_ids, start, pages, min(count, _MAX_OUTPUT_COUNT)))
        step = create_step(chunks)
        rows = range(len(step.output_rows))
        samplings = [_SAMPLINGS[row % len(_SAMPLINGS)] for row in rows]
        results = backend.compute_step(step, create_draws(step_index, rows, samplings))
        hasher.update(results.astype("<i8").tobytes())
        hasher.update(compute_log_probabilities(results).astype("<f4").tobytes())
    return hasher.digest()


@lru_cache(maxsize=8)
def compute_reference_digest(architecture: Architecture) -> bytes:
    return compute_probe_digest(architecture, ReferenceBackend)


def _shrink_architecture(architecture: Architecture) -> Architecture:
    """A size keeps its remainder by a kernel's tile sizes."""

    def shrink_size(size: int) -> int:
        return min(size, 256 + size % 256)

    return replace(
        architecture,
        vocabulary_size=shrink_size(architecture.vocabulary_size),
        hidden_size=shrink_size(architecture.hidden_size),
        intermediate_size=shrink_size(architecture.intermediate_size),
        layer_count=2,
        context_length=256,
    )
