"""Rescales a model's channels without changing its function, so that it quantizes better.

An input channel's rounding error is smallest if its activations are as large as its weights. The
activations are estimated from the weights alone, which keeps an export free of calibration state.
Factors are powers of two, so they are exact and rarely change: journal/int8-format.md.
"""

from collections.abc import Callable, Iterator
from typing import Any

import torch

_MAX_EXPONENT = 4
# Of a channel's variance, relative to the mean of its layer.
_MIN_VARIANCE_SHARE = 0.01
# A gated channel's variance, relative to the product of those of its gate and its value.
_GATE_VARIANCE_FACTOR = 0.25


def balance_layers(
    layer_count: int, read_parameter: Callable[[str], Any]
) -> Iterator[tuple[str, Any]]:
    """Yield the parameters that change, by their names in `transformers`."""
    embedding = read_parameter("model.embed_tokens.weight")
    variances = _sum_squares(embedding)[0] / len(embedding)
    del embedding
    for layer in range(layer_count):
        prefix = f"model.layers.{layer}."
        weights, update_variances = _balance_layer(
            prefix, read_parameter, variances / variances.mean()
        )
        variances = variances + update_variances
        for name, values in weights.items():
            yield f"{prefix}{name}.weight", values


def _balance_layer(
    prefix: str, read_parameter: Callable[[str], Any], variances: Any
) -> tuple[dict[str, Any], Any]:
    """Return a layer's new weights, and the variances that it adds to the residual's."""

    def read_weight(name: str) -> Any:
        return read_parameter(f"{prefix}{name}.weight")

    weights: dict[str, Any] = {}
    for norm_name, names in (
        ("input_layernorm", ("self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj")),
        ("post_attention_layernorm", ("mlp.gate_proj", "mlp.up_proj")),
    ):
        gains, matrices = read_weight(norm_name), [read_weight(name) for name in names]
        inputs = variances * gains.double().square()
        columns, rows = zip(*(_sum_squares(matrix, inputs) for matrix in matrices), strict=True)
        factors = _choose_factors(inputs, sum(columns))
        weights[norm_name] = gains / factors
        weights |= {name: each * factors for name, each in zip(names, matrices, strict=True)}
    gated, down = rows[0] * rows[1] * _GATE_VARIANCE_FACTOR, read_weight("mlp.down_proj")
    down_columns, update_variances = _sum_squares(down, gated)
    factors = _choose_factors(gated, down_columns)
    weights["mlp.up_proj"] /= factors[:, None]
    weights["mlp.down_proj"] = down * factors
    return weights, update_variances


def _sum_squares(matrix: Any, input_variances: Any = None) -> tuple[Any, Any]:
    """Return each column's sum of squares, and each output's variance if those of inputs are given.

    In float64, the order of the sums almost never changes a factor.
    """
    columns, rows = 0, []
    for part in matrix.split(max(1, (2**17 if matrix.is_cpu else 2**24) // matrix.shape[1])):
        squares = part.to(torch.float64, copy=True).square_()
        columns = columns + squares.sum(0)
        if input_variances is not None:
            rows.append(squares @ input_variances)
    return columns, torch.cat(rows) if rows else None


def _choose_factors(input_variances: Any, column_squares: Any) -> Any:
    """Return the power of two nearest to the square root of each input's size over its weights'."""
    inputs, columns = (
        (each / each.mean()).nan_to_num(1.0).clamp(min=_MIN_VARIANCE_SHARE)
        for each in (input_variances, column_squares)
    )
    exponents = ((inputs / columns).log2() / 4).round().clamp(-_MAX_EXPONENT, _MAX_EXPONENT)
    return (exponents.to(torch.int32) + 127 << 23).view(torch.float32)
