"""Lists the phases of a forward pass, and divides each into tasks."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.arithmetic import F, Floats
from rollex.policies.int8.backend import count_page_bytes
from rollex.policies.int8.cpu import attention, cache, matmul, rows, sampler
from rollex.policies.int8.cpu.compiler import Library
from rollex.policies.int8.cpu.kernel import COLUMN_COUNT, Kernel
from rollex.policies.int8.cpu.memory import allocate_array, get_address
from rollex.policies.int8.cpu.vectors import LANE_COUNT
from rollex.policies.int8.reference import compute_score_scale
from rollex.policies.int8.tensors import Tensors

# The rows whose logits exist at one time.
MAX_LOGIT_ROW_COUNT = 128
# A block of rows should stay in the L2 cache, which has 2 MiB on processors with AMX.
_AMX_BLOCK_BYTES, _BLOCK_BYTES = 2**20, 2**18
# More tasks balance the threads better, but each starts without prefetched weights.
_TASK_BYTES = 2**19


class Shape(NamedTuple):
    """All that a program depends on, of a step."""

    row_count: int
    output_count: int
    block_count: int
    table_stride: int
    returns_logits: bool


def divide_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


def round_up(value: int, multiple: int) -> int:
    return divide_up(value, multiple) * multiple


def compute_stride(width: int) -> int:
    """The padding keeps a column's elements out of one cache set, and the sampler writes to it."""
    return round_up(width, LANE_COUNT) + LANE_COUNT


def count_scratch_bytes(architecture: Architecture) -> int:
    max_depth = max(depth for _, depth in architecture.list_matrices().values())
    # A panel, a block, its remainders at their largest, and two int32 per row of 64 bytes or more.
    block_bytes = 5 * max(_AMX_BLOCK_BYTES, matmul.PANEL_SIZE * max_depth)
    logit_bytes = 4 * compute_stride(architecture.vocabulary_size)
    return matmul.SCRATCH_HEADER_BYTES + max(block_bytes, logit_bytes, attention.SCRATCH_BYTES)


def count_array_bytes(architecture: Architecture, row_count: int) -> int:
    """Return an upper bound of the memory that the arrays of a step's program commit."""
    widths = [max(shape) for name, shape in architecture.list_matrices().items() if name[0] == "0"]
    logit_count = min(row_count, MAX_LOGIT_ROW_COUNT) * architecture.vocabulary_size
    return 4 * (3 * row_count * max(widths) + logit_count)


class ProgramBuilder:
    """Owns the arrays that programs refer to. A program is valid until the next one is built."""

    def __init__(
        self, architecture: Architecture, library: Library, thread_count: int, page_count: int
    ) -> None:
        self._architecture, self._library, self._thread_count = architecture, library, thread_count
        self._page_bytes = count_page_bytes(architecture)
        self._cache = allocate_array(page_count * self._page_bytes, np.int8)
        self.arrays: dict[str, NDArray[Any]] = {}
        self._tensors: Tensors = {}
        self._addresses: dict[str, Any] = {}
        self._phases: list[NDArray[np.int64]] = []

    def load_tensors(self, tensors: Tensors) -> None:
        """The names of a layer's tensors, without the layer, map to the addresses in all layers."""
        self._tensors, self._addresses = tensors, {}
        layer_count = self._architecture.layer_count
        for name, tensor in tensors.items():
            if name.startswith("0."):
                addresses = [get_address(tensors[f"{i}{name[1:]}"]) for i in range(layer_count)]
                self._addresses[name[1:]] = np.array(addresses)
            elif not name[0].isdigit():
                self._addresses[name] = get_address(tensor)

    def reserve_array(self, name: str, length: int, dtype: DTypeLike = F) -> int:
        """Return the address of `arrays[name]`, which is replaced if it is too short."""
        if name not in self.arrays or len(self.arrays[name]) < length:
            self.arrays[name] = allocate_array(length + length // 4, dtype)
        return get_address(self.arrays[name])

    def build_program(self, shape: Shape, rope_table: Floats) -> NDArray[np.int64]:
        """`arrays` must have the step's inputs."""
        architecture, addresses = self._architecture, self._addresses
        hidden, count = architecture.hidden_size, shape.row_count
        attended = architecture.head_count * architecture.head_size
        widths = [self._tensors[f"0.{name}"].shape for name in ("qkv", "output", "gate_up")]
        capacity = round_up(count, LANE_COUNT)
        max_depth = max(hidden, attended, architecture.intermediate_size)
        self.reserve_array("integers", capacity * max_depth, np.int8)
        self.reserve_array("scales", capacity)
        self.reserve_array("products", capacity * compute_stride(max(map(max, widths))))
        residual = self.reserve_array("residual", count * hidden)
        embedding = addresses["embedding"], addresses["embedding.scale"]
        token_ids = self._locate("token_ids")
        self._add_row_phase(rows.embed_tokens, count, token_ids, *embedding, hidden, residual)
        parts = [self._collect_phases()]

        has_updates = np.arange(architecture.layer_count) > 0
        products = self._locate("products")
        self._add_normalization(".attention_norm", count, 0, products * has_updates)
        self._add_product(".qkv", count, products)
        self._add_attention(shape, rope_table)
        self._add_encoding(rows.encode_rows, count, self._locate("attended"), attended, attended)
        self._add_product(".output", count, products)
        self._add_normalization(".mlp_norm", count, 0, products)
        self._add_product(".gate_up", count, products)
        width = architecture.intermediate_size
        self._add_encoding(rows.encode_gated_rows, count, products, 2 * width, width)
        self._add_product(".down", count, products)
        parts.append(self._collect_phases(architecture.layer_count))

        self._add_outputs(shape)
        self._phases.append(np.zeros((1, COLUMN_COUNT), np.int64))
        return np.concatenate([*parts, self._collect_phases()])

    def _add_attention(self, shape: Shape, rope_table: Floats) -> None:
        architecture, locate = self._architecture, self._locate
        head_count, size = architecture.head_count, architecture.head_size
        heads = head_count, architecture.kv_head_count, size
        layer_bytes = self._page_bytes // architecture.layer_count
        layers = get_address(self._cache) + np.arange(architecture.layer_count) * layer_bytes
        queries = (
            self.reserve_array("queries", shape.row_count * head_count * size, np.int8),
            self.reserve_array("query_scales", shape.row_count * head_count),
        )
        optional_names = ".qkv.bias", ".key_offset", ".query_norm", ".key_norm"
        self._add_row_phase(
            cache.store_heads,
            shape.row_count,
            *(locate("products"), compute_stride(len(self._tensors["0.qkv"]))),
            *(locate("positions"), locate("row_pages"), *heads),
            *(self._addresses.get(name, 0) for name in optional_names),
            F(architecture.epsilon).view(np.int32),
            *map(get_address, rope_table),
            *(layers, self._page_bytes, *queries),
        )
        stride = compute_stride(head_count * size)
        self._add_phase(
            attention.attend_queries,
            shape.block_count * architecture.kv_head_count,
            *(*queries, compute_score_scale(architecture).view(np.int32)),
            *(locate("positions"), locate("row_starts"), locate("block_starts"), shape.block_count),
            *(locate("page_tables"), shape.table_stride, *heads, layers, self._page_bytes),
            *(self.reserve_array("attended", shape.row_count * stride), stride),
        )

    def _add_outputs(self, shape: Shape) -> None:
        size, locate = self._architecture.vocabulary_size, self._locate
        stride = compute_stride(size)
        kept_count = min(shape.output_count, 2**31 if shape.returns_logits else MAX_LOGIT_ROW_COUNT)
        logits = self.reserve_array("logits", round_up(kept_count, LANE_COUNT) * stride)
        self.reserve_array("results", 3 * shape.output_count, np.int64)
        for start in range(0, shape.output_count, kept_count or 1):
            count = min(kept_count, shape.output_count - start)
            self._add_normalization("norm", count, locate("output_rows", start), locate("products"))
            self._add_product(self._architecture.head_name, count, logits)
            if not shape.returns_logits:
                draws = (locate(name, start) for name in ("noise_keys", "logit_scales", "top_ps"))
                results = locate("results", 3 * start)
                self._add_phase(sampler.sample_tokens, count, logits, stride, size, *draws, results)

    def _add_normalization(self, name: str, count: int, source_rows: int, updates: Any) -> None:
        hidden, epsilon = self._architecture.hidden_size, F(self._architecture.epsilon)
        self._add_row_phase(
            rows.normalize_rows,
            count,
            *(source_rows, self._locate("residual"), updates, compute_stride(hidden)),
            *(self._addresses[name], epsilon.view(np.int32), hidden),
            *(self._locate("integers"), self._locate("scales")),
        )

    def _add_encoding(
        self, kernel: Kernel, count: int, inputs: int, input_width: int, width: int
    ) -> None:
        outputs = self._locate("integers"), self._locate("scales")
        self._add_row_phase(kernel, count, inputs, compute_stride(input_width), width, *outputs)

    def _add_product(self, name: str, row_count: int, outputs: int) -> None:
        column_count, depth = self._tensors[f"0{name}" if name[0] == "." else name].shape
        block_bytes = _AMX_BLOCK_BYTES if self._library.instruction_set.has_amx else _BLOCK_BYTES
        max_height = max(block_bytes // depth // matmul.PANEL_SIZE, 1) * matmul.PANEL_SIZE
        block_count = divide_up(row_count, max_height)
        height = round_up(divide_up(row_count, block_count), matmul.PANEL_SIZE)
        task_bytes = _TASK_BYTES // divide_up(height, 64)
        round_count = divide_up(column_count * depth, task_bytes * self._thread_count)
        width = divide_up(column_count, round_count * self._thread_count)
        width = round_up(width, matmul.PANEL_SIZE)
        self._add_phase(
            matmul.multiply_matrices,
            divide_up(row_count, height) * divide_up(column_count, width),
            *(self._locate("integers"), self._locate("scales")),
            *(self._addresses[name], self._addresses[f"{name}.scale"]),
            *(outputs, compute_stride(column_count), row_count, column_count, depth, height, width),
        )

    def _add_row_phase(self, kernel: Kernel, row_count: int, *arguments: Any) -> None:
        task_row_count = min(divide_up(row_count, self._thread_count), LANE_COUNT)
        task_count = divide_up(row_count, task_row_count)
        self._add_phase(kernel, task_count, row_count, task_row_count, *arguments)

    def _add_phase(self, kernel: Kernel, task_count: int, *arguments: Any) -> None:
        """An argument is an integer, or an array with one for each layer."""
        phases = np.zeros((self._architecture.layer_count, COLUMN_COUNT), np.int64)
        for column, value in enumerate((self._library.addresses[kernel], task_count, *arguments)):
            phases[:, column] = value
        self._phases.append(phases)

    def _collect_phases(self, layer_count: int = 1) -> NDArray[np.int64]:
        phases, self._phases = self._phases, []
        return np.stack([each[:layer_count] for each in phases], 1).reshape(-1, COLUMN_COUNT)

    def _locate(self, name: str, index: int = 0) -> int:
        return get_address(self.arrays[name]) + index * self.arrays[name].itemsize
