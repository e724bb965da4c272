"""What the package of a backend offers: its `list_devices(architecture, options)` yields these."""

import math
from collections.abc import Callable
from typing import NamedTuple

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.backend import Backend


class Device(NamedTuple):
    name: str
    # Takes a page count too.
    create_backend: Callable[[Architecture, int], Backend]
    # The memory that weights and temporary arrays leave for the pages of the cache.
    cache_bytes: int
    # The number of sequences beyond which decoding gains little throughput.
    batch_size: int
    # The tokens of prompts or audits in one step.
    prefill_row_count: int


def count_weight_bytes(architecture: Architecture) -> int:
    matrix_bytes = sum(map(math.prod, architecture.list_matrices().values()))
    return matrix_bytes + 4 * sum(architecture.list_vectors().values())
