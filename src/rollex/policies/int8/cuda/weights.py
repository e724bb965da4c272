"""The weights on the device, which change in place.

If known deltas connect the device's version with the next, only the bytes that they name are read
from the shared buffer, sent and scattered. Otherwise the whole version is streamed through small
pinned buffers.
"""

import math
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import numpy as np
import torch
from numpy.typing import NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.cuda.deltas import DeltaGraph, Offsets
from rollex.policies.int8.cuda.launch import divide_up
from rollex.policies.int8.tensors import view_tensors
from rollex.protocol.manifests import Weights

_PIECE_BYTES = 8 * 2**20
_THREAD_COUNT = 4
# The device holds an index, its copy as int64, and a value for each change of one call.
_SCATTER_COUNT = 2**21
UPLOAD_BYTES = 17 * _SCATTER_COUNT
_ALIGNMENT_BYTES = 256
_RANDOM_SCALE = 3e-5

_Bytes = NDArray[np.uint8]


class DeviceWeights:
    def __init__(self, architecture: Architecture, device: torch.device) -> None:
        self._architecture, self._device = architecture, device
        layouts: dict[str, tuple[torch.dtype, tuple[int, ...]]]
        layouts = {name: (torch.int8, each) for name, each in architecture.list_matrices().items()}
        layouts |= {name: (torch.float32, (n,)) for name, n in architecture.list_vectors().items()}
        self._spans, size = {}, 0
        for name, (dtype, shape) in layouts.items():
            self._spans[name] = slice(size, size + dtype.itemsize * math.prod(shape))
            size = divide_up(self._spans[name].stop, _ALIGNMENT_BYTES) * _ALIGNMENT_BYTES
        self._bytes = torch.zeros(size, dtype=torch.uint8, device=device)
        self.tensors = {
            name: self._bytes[self._spans[name]].view(dtype).view(shape)
            for name, (dtype, shape) in layouts.items()
        }
        self._streams = [
            torch.cuda.Stream(device) if device.type == "cuda" else None
            for _ in range(_THREAD_COUNT)
        ]
        self._weights_hash: bytes | None = None
        self._checksum = 0
        self._graph = DeltaGraph()

    def fill_randomly(self) -> None:
        """Replace the version by arbitrary values that give activations of ordinary sizes."""
        self._weights_hash = None
        generator = torch.Generator(self._device).manual_seed(0)
        for name, tensor in self.tensors.items():
            if tensor.ndim == 2:
                tensor.random_(-127, 128, generator=generator)
            else:
                tensor.fill_(_RANDOM_SCALE if name.endswith(".scale") else 1)

    def load_version(self, weights: Weights) -> None:
        if weights.weights_hash == self._weights_hash:
            return
        # After an interruption, the device holds no known version.
        source_hash, self._weights_hash = self._weights_hash, None
        tensors = view_tensors(self._architecture, weights.buffer)
        contents = {name: values.reshape(-1).view(np.uint8) for name, values in tensors.items()}
        route = self._graph.find_changes(source_hash, weights)
        # Unlike an upload, deltas would keep a bit that has flipped on the device.
        if route is not None and self._compute_checksum() == self._checksum:
            for offsets in route:
                self._scatter_bytes(contents, offsets)
        else:
            self._upload_bytes(contents)
        self._checksum = self._compute_checksum()
        self._weights_hash = weights.weights_hash

    def _compute_checksum(self) -> int:
        return int(self._bytes.view(torch.int64).sum())

    def _scatter_bytes(self, contents: dict[str, _Bytes], offsets: Offsets) -> None:
        for name, tensor_offsets in offsets.items():
            target = self._bytes[self._spans[name]]
            for start in range(0, len(tensor_offsets), _SCATTER_COUNT):
                part = tensor_offsets[start : start + _SCATTER_COUNT]
                indices, values = (
                    torch.from_numpy(each).to(self._device, non_blocking=True)
                    for each in (part, contents[name].take(part))
                )
                target[indices] = values

    def _upload_bytes(self, contents: dict[str, _Bytes]) -> None:
        pieces = [
            (data[start : start + _PIECE_BYTES], self._spans[name].start + start)
            for name, data in contents.items()
            for start in range(0, len(data), _PIECE_BYTES)
        ]

        def upload_pieces(thread_index: int) -> None:
            stream = self._streams[thread_index]
            with torch.cuda.stream(stream) if stream else nullcontext():
                staging = torch.empty(_PIECE_BYTES, dtype=torch.uint8, pin_memory=bool(stream))
                for data, offset in pieces[thread_index::_THREAD_COUNT]:
                    staging.numpy()[: len(data)] = data
                    self._bytes[offset : offset + len(data)].copy_(staging[: len(data)])

        if self._device.type == "cuda":
            torch.cuda.synchronize(self._device)
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            list(executor.map(upload_pieces, range(_THREAD_COUNT)))
