"""The table of the rotary position embedding, which is the same on every platform."""

from functools import lru_cache
from typing import Any

import mpmath
import numpy as np

from rollex.policies.int8.architecture import Architecture, Rope
from rollex.policies.int8.arithmetic import Floats


@lru_cache(maxsize=2)
def build_rope_table(architecture: Architecture, length: int) -> Floats:
    """Return [cosine or sine, position, pair]. A shorter table is a prefix of a longer one.

    C libraries differ in trigonometry, so it uses `mpmath` and float64 angle additions.
    """
    rope, pair_count = architecture.rope, architecture.head_size // 2
    context = mpmath.MPContext()
    context.prec = 128
    frequencies = [_compute_frequency(context, rope, i, pair_count) for i in range(pair_count)]
    cosines, sines = np.ones((1, pair_count)), np.zeros((1, pair_count))
    while len(cosines) < length:
        cosine = np.array([float(context.cos(each * len(cosines))) for each in frequencies])
        sine = np.array([float(context.sin(each * len(cosines))) for each in frequencies])
        cosines, sines = (
            np.concatenate([cosines, cosines * cosine - sines * sine]),
            np.concatenate([sines, sines * cosine + cosines * sine]),
        )
    table = np.stack([cosines[:length], sines[:length]])
    if rope.rope_type == "yarn":
        table *= rope.attention_factor or float(1 + context.ln(rope.factor) / 10)
    return table.astype(np.float32)


def _compute_frequency(context: Any, rope: Rope, index: int, pair_count: int) -> Any:
    """Return radians per position. Scaling slows a share of the frequency by `rope.factor`."""
    frequency = context.power(rope.rope_theta, context.mpf(-index) / pair_count)
    turn_count = rope.original_max_position_embeddings / (2 * context.pi)
    scaled_share = int(rope.rope_type == "linear")
    if rope.rope_type == "llama3":
        width = rope.high_freq_factor - rope.low_freq_factor
        scaled_share = (rope.high_freq_factor - frequency * turn_count) / (width or 1e-3)
    elif rope.rope_type == "yarn":
        fast, slow = (
            pair_count * context.log(turn_count / beta, rope.rope_theta)
            for beta in (rope.beta_fast, rope.beta_slow)
        )
        start, stop = max(context.floor(fast), 0), min(context.ceil(slow), 2 * pair_count - 1)
        scaled_share = context.mpf(index - start) / (stop - start or 1e-3)
    scaled_share = min(max(scaled_share, 0), 1)
    return frequency * (1 - scaled_share) + frequency * scaled_share / rope.factor
