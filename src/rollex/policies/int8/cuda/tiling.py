"""How work is divided among a GPU's multiprocessors. It changes speed, and never a result."""

from typing import NamedTuple

from rollex.policies.int8.cuda.launch import divide_up, round_up_to_power


class Hardware(NamedTuple):
    multiprocessor_count: int
    # The most that one program can have.
    shared_memory_bytes: int


class MatrixTiling(NamedTuple):
    """The compile-time parameters of a matrix kernel, and the parts of the input dimension."""

    tile_height: int
    tile_width: int
    block_size: int
    is_transposed: bool
    num_warps: int
    num_stages: int
    split_count: int = 1


class AttentionTiling(NamedTuple):
    lane_count: int
    num_warps: int
    num_stages: int


def pad_row_count(row_count: int) -> int:
    """Round up to one of the few sizes that have a CUDA graph."""
    if row_count <= 16:
        return round_up_to_power(row_count)
    unit = 16 if row_count <= 128 else 64 if row_count <= 512 else 128
    return divide_up(row_count, unit) * unit


def choose_matrix_tiling(
    hardware: Hardware,
    row_count: int,
    shape: tuple[int, int],
    max_split_count: int,
    *,
    is_gated: bool = False,
) -> MatrixTiling:
    """`shape` is [output, input]. A gated tile computes two products of that shape."""
    output_size, input_size = shape
    height = min(max(round_up_to_power(row_count), 16), 128)
    width = 64 if is_gated or height < 128 else 128
    block_size = 128 if input_size % 128 == 0 else 64
    stage_bytes = (height + width * (1 + is_gated)) * block_size
    stage_count = min(4 if height < 128 else 3, hardware.shared_memory_bytes // stage_bytes)
    tile_count = divide_up(row_count, height) * divide_up(output_size, width)
    split_count = round_up_to_power(divide_up(hardware.multiprocessor_count, tile_count))
    split_count = min(split_count, max_split_count, 4, input_size // block_size)
    warp_count = 4 if height < 128 else 8
    return MatrixTiling(
        height, width, block_size, height < 64, warp_count, stage_count, split_count
    )


def choose_attention_tilings(group_size: int) -> tuple[AttentionTiling, AttentionTiling]:
    """Return those for a sequence with one row, and with more."""
    lane_count = round_up_to_power(group_size)
    return AttentionTiling(max(lane_count, 8), 4, 5), AttentionTiling(max(lane_count, 64), 4, 5)


def choose_page_split_count(hardware: Hardware, program_count: int, page_count: int) -> int:
    """Return how many programs share each sequence, if the longest has `page_count` pages."""
    if page_count <= 4 or program_count >= hardware.multiprocessor_count:
        return 1
    return min(4 * hardware.multiprocessor_count // program_count, 32)
