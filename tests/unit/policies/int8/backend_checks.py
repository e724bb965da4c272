"""Seeded models, and the results that every backend must give on them under any schedule."""

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from rollex.policies.int8.architecture import Architecture, Rope
from rollex.policies.int8.backend import PAGE_SIZE, Chunk, create_step
from rollex.policies.int8.sampling import compute_log_probabilities, create_draws
from rollex.policies.int8.tensors import create_seeded_file
from rollex.protocol.manifests import Weights
from rollex.protocol.run import SamplingParameters

_SMALL = Architecture(
    vocabulary_size=333,
    hidden_size=192,
    intermediate_size=320,
    layer_count=2,
    head_count=3,
    kv_head_count=1,
    head_size=64,
    context_length=512,
    has_tied_head=True,
)
ARCHITECTURES = {
    "tied": _SMALL,
    "biases": replace(
        _SMALL, head_count=14, kv_head_count=2, has_qkv_bias=True, has_tied_head=False
    ),
    "head_norms": replace(
        _SMALL,
        head_count=2,
        kv_head_count=2,
        head_size=128,
        has_head_norms=True,
        rope=Rope("yarn", 1e6, 4.0, 128),
    ),
}
DIGESTS = {
    "tied": "58ebb9ac2edc5ef8",
    "biases": "d302bc7de3db555b",
    "head_norms": "80f460e1ddb0138c",
}
LENGTHS = 150, 64, 65, 3
PAGE_COUNT = 3 * len(LENGTHS)
# The version changes at this position of every sequence, and the cache stays.
_SWITCH_POSITION = 40
_SAMPLINGS = [
    SamplingParameters(temperature=temperature, top_p=top_p)
    for temperature, top_p in [(1.0, 1.0), (0.7, 0.9), (1e-50, 1.0), (100.0, 1e-9), (1.3, 0.5)]
]


def create_weights(architecture, seed=0):
    buffer = bytes(create_seeded_file(architecture, seed))
    return Weights(seed, blake3(buffer).digest(), buffer)


def compute_results(backend, architecture, schedule_seed=None, max_chunk_length=70):
    """Sample after every token of fixed sequences. `schedule_seed` draws pages, batches and chunks.

    `backend` needs `PAGE_COUNT` pages, and may have been used before.
    """
    random = np.random.default_rng(schedule_seed or 0)
    tables = random.permutation(PAGE_COUNT).reshape(len(LENGTHS), -1).tolist()
    results = [[] for _ in LENGTHS]
    for version, limit in enumerate((_SWITCH_POSITION, max(LENGTHS))):
        backend.load_weights(create_weights(architecture, version))
        stops = [min(length, limit) for length in LENGTHS]
        while indices := [i for i, stop in enumerate(stops) if len(results[i]) < stop]:
            if schedule_seed is not None:
                indices = random.permutation(indices)[: random.integers(1, len(LENGTHS) + 1)]
            chunks, rows = [], []
            for index in indices:
                start, stop = len(results[index]), stops[index]
                if schedule_seed is not None:
                    stop = min(stop, start + random.choice([1, 1, 2, 17, max_chunk_length]))
                positions = np.arange(start, stop)
                token_ids = (positions * positions + 97 * index) % architecture.vocabulary_size
                pages = tables[index][: (stop - 1) // PAGE_SIZE + 1]
                chunks.append(Chunk(token_ids, start, pages, len(positions)))
                rows += [(index, position) for position in positions]
            seeds, positions = zip(*rows, strict=True)
            samplings = [_SAMPLINGS[position % len(_SAMPLINGS)] for position in positions]
            draws = create_draws(seeds, positions, samplings)
            for index, row in zip(
                seeds, backend.compute_step(create_step(chunks), draws), strict=True
            ):
                results[index].append(row.copy())
    return np.concatenate(results)


def compute_digest(results):
    return blake3(results.tobytes() + compute_log_probabilities(results).tobytes()).hexdigest(8)


def check_backend(create_backend, name, schedule_seeds=(None, 1, 2)):
    """`create_backend` takes an architecture and a page count."""
    architecture = ARCHITECTURES[name]
    backend = create_backend(architecture, PAGE_COUNT)
    for seed in schedule_seeds:
        assert compute_digest(compute_results(backend, architecture, seed)) == DIGESTS[name], seed
