"""The `Backend` for NVIDIA GPUs. On the device "cpu", it runs in Triton's interpreter."""

from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.backend import PAGE_SIZE, Draws, Step
from rollex.policies.int8.cuda import workspace
from rollex.policies.int8.cuda.forward import ForwardPass
from rollex.policies.int8.cuda.layout import build_indices
from rollex.policies.int8.cuda.tiling import Hardware, pad_row_count
from rollex.policies.int8.cuda.weights import DeviceWeights
from rollex.policies.int8.rope import build_rope_table
from rollex.protocol.manifests import Weights

_MAX_GRAPH_COUNT = 128


def read_hardware(device: torch.device) -> Hardware:
    properties = torch.cuda.get_device_properties(device)
    return Hardware(properties.multi_processor_count, properties.shared_memory_per_block_optin)


class CudaBackend:
    def __init__(
        self,
        architecture: Architecture,
        page_count: int,
        *,
        device: str = "cuda:0",
        hardware: Hardware | None = None,
    ) -> None:
        """`hardware` chooses the tiles of another GPU, for tests."""
        self._architecture, self._device = architecture, torch.device(device)
        self._hardware = hardware or read_hardware(self._device)
        self._capture_stream = torch.cuda.Stream(device) if self._device.type == "cuda" else None
        self._graphs: OrderedDict[object, torch.cuda.CUDAGraph] = OrderedDict()
        self._weights = DeviceWeights(architecture, self._device)
        max_length = min(architecture.context_length, page_count * PAGE_SIZE)
        buffers = workspace.allocate_workspace(architecture, page_count, max_length, self._device)
        buffers["rope"].copy_(torch.from_numpy(build_rope_table(architecture, max_length)))
        self._buffers = buffers
        self._forward = ForwardPass(architecture, self._hardware, self._weights.tensors, buffers)
        partial_size = architecture.head_count * (architecture.head_size + 4)
        self._max_partial_count = len(buffers["floats"]) // partial_size

    def load_weights(self, weights: Weights) -> None:
        with self._select_device():
            self._weights.load_version(weights)

    def load_random_weights(self) -> None:
        self._weights.fill_randomly()

    def compute_step(self, step: Step, draws: Draws) -> NDArray[np.int64]:
        results = np.empty((len(step.output_rows), 3), np.int64)
        with self._select_device():
            for row_count, outputs, rows in self._run_passes(step):
                group = Draws._make(field[outputs] for field in draws)
                self._upload_draws(rows, group)
                counts = row_count, pad_row_count(len(rows))
                self._run_graph(self._forward.launch_sampler, *counts, bool(group.top_ps.min() < 1))
                results[outputs] = self._buffers["results"][: len(rows)].cpu().numpy()
        return results

    def compute_logits(self, step: Step) -> NDArray[np.float32]:
        logits = np.empty((len(step.output_rows), self._architecture.vocabulary_size), np.float32)
        with self._select_device():
            for row_count, outputs, rows in self._run_passes(step):
                self._upload_draws(rows, None)
                logits[outputs] = self._forward.launch_head(row_count, len(rows)).cpu().numpy()
        return logits

    def _select_device(self) -> AbstractContextManager[object]:
        """Triton launches on the calling thread's current device."""
        return torch.cuda.device(self._device) if self._device.type == "cuda" else nullcontext()

    def _run_passes(self, step: Step) -> Iterator[tuple[int, slice, NDArray[np.int32]]]:
        """After each pass, yield its row count, and groups of outputs with their rows in it."""
        for start in range(0, len(step.token_ids), workspace.MAX_ROW_COUNT):
            rows = slice(start, start + workspace.MAX_ROW_COUNT)
            shape, indices = build_indices(
                self._architecture, self._hardware, step, rows, self._max_partial_count
            )
            # A copy from pageable memory has read its source when it returns.
            target = self._buffers["indices"][: len(indices)]
            target.copy_(torch.from_numpy(indices), non_blocking=True)
            self._run_graph(self._forward.launch_layers, shape)
            first, stop = step.output_rows.searchsorted([rows.start, rows.stop]).tolist()
            for index in range(first, stop, workspace.MAX_OUTPUT_COUNT):
                outputs = slice(index, min(index + workspace.MAX_OUTPUT_COUNT, stop))
                yield shape.row_count, outputs, step.output_rows[outputs] - start

    def _upload_draws(self, rows: NDArray[np.int32], draws: Draws | None) -> None:
        """Padding repeats row 0 with parameters that are valid."""
        table = np.zeros(self._buffers["draws"].shape, np.int64)
        noise_keys, logit_scales = table[1].view(np.uint64), table[2].view(np.float32)
        top_ps, count = table[3].view(np.float64), len(rows)
        table[0, :count], logit_scales[:], top_ps[:] = rows, 1, 1
        if draws is not None:
            noise_keys[:count], logit_scales[:count], top_ps[:count] = draws
        self._buffers["draws"].copy_(torch.from_numpy(table), non_blocking=True)

    def _run_graph(self, launch: Callable[..., None], *arguments: Any) -> None:
        """The first call launches the kernels, which compiles them, and then records them."""
        key = launch.__name__, arguments
        if graph := self._graphs.get(key):
            self._graphs.move_to_end(key)
            graph.replay()
            return
        launch(*arguments)
        if self._capture_stream is None:
            return
        graph = torch.cuda.CUDAGraph()
        with torch.cuda.stream(self._capture_stream):
            graph.capture_begin(capture_error_mode="thread_local")
            try:
                launch(*arguments)
            finally:
                graph.capture_end()
        self._graphs[key] = graph
        if len(self._graphs) > _MAX_GRAPH_COUNT:
            self._graphs.popitem(last=False)
