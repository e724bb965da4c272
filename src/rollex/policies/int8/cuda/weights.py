"""The weights on the device, which change in place.

A new version is streamed from the shared buffer through small pinned buffers. Once a caller has
returned to an earlier version, as verifiers do, each upload also records the words that it
changes. A recorded version is then restored by XOR on the device, without reading the buffer.
"""

import math
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.cuda.launch import divide_up
from rollex.policies.int8.tensors import view_tensors
from rollex.protocol.manifests import Weights

_PIECE_BYTES = 8 * 2**20
_THREAD_COUNT = 4
# Each thread holds a piece, and up to four times that for its changes.
UPLOAD_BYTES = 5 * _THREAD_COUNT * _PIECE_BYTES
_ALIGNMENT_BYTES = 256
# The host memory for recorded changes, as a share of the model's size.
MAX_HISTORY_SHARE = 1 / 8
_MAX_VERSION_COUNT = 64
_RANDOM_SCALE = 3e-5

# Bytes of a tensor, and their offset on the device.
_Piece = tuple[NDArray[np.uint8], int]
# Indices of 32-bit words, and the XOR of their two values.
_Changes = tuple[torch.Tensor, torch.Tensor]


class _Difference(NamedTuple):
    weights_hashes: frozenset[bytes]
    changes: _Changes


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
        self._words = self._bytes.view(torch.int32)
        self.tensors = {
            name: self._bytes[self._spans[name]].view(dtype).view(shape)
            for name, (dtype, shape) in layouts.items()
        }
        self._index_type = torch.int32 if len(self._words) < 2**31 else torch.int64
        change_bytes = self._index_type.itemsize + 4
        self._max_change_count = int(size * MAX_HISTORY_SHARE) // change_bytes
        self._streams = [
            torch.cuda.Stream(device) if device.type == "cuda" else None
            for _ in range(_THREAD_COUNT)
        ]
        self._weights_hash: bytes | None = None
        # Of the last versions that were uploaded, by their hashes.
        self._checksums: dict[bytes, int] = {}
        self._is_recording = False
        self._differences: deque[_Difference] = deque()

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
        target = weights.weights_hash
        if target == self._weights_hash:
            return
        # After an interruption, the device holds no known version.
        source, self._weights_hash = self._weights_hash, None
        self._is_recording |= target in self._checksums
        if target in self._checksums and (route := self._find_route(source, target)):
            for difference in route:
                self._apply_changes(difference.changes)
            # Unlike an upload, the changes would keep a bit that has flipped on the device.
            if self._compute_checksum() == self._checksums[target]:
                self._weights_hash = target
                return
            self._differences.clear()
            source = None
        if source is None or not self._is_recording:
            self._upload_version(weights, None)
        elif changes := self._upload_version(weights, self._max_change_count):
            self._differences.append(_Difference(frozenset((source, target)), changes))
        self._weights_hash, self._checksums[target] = target, self._compute_checksum()
        self._trim_history()

    def _compute_checksum(self) -> int:
        return int(self._bytes.view(torch.int64).sum())

    def _trim_history(self) -> None:
        if len(self._checksums) > _MAX_VERSION_COUNT:
            del self._checksums[next(iter(self._checksums))]
        while (
            len(self._differences) >= _MAX_VERSION_COUNT
            or sum(len(each.changes[0]) for each in self._differences) > self._max_change_count
        ):
            self._differences.popleft()

    def _find_route(self, source: bytes | None, target: bytes) -> list[_Difference] | None:
        routes: dict[bytes | None, list[_Difference]] = {source: []}
        reached = [source]
        for weights_hash in reached:
            for difference in self._differences:
                if weights_hash in difference.weights_hashes:
                    for neighbor in difference.weights_hashes - routes.keys():
                        routes[neighbor] = [*routes[weights_hash], difference]
                        reached.append(neighbor)
        return routes.get(target)

    def _apply_changes(self, changes: _Changes) -> None:
        for parts in zip(*(each.split(_PIECE_BYTES // 4) for each in changes), strict=True):
            indices, masks = (part.to(self._device) for part in parts)
            self._words[indices] ^= masks

    def _upload_version(self, weights: Weights, max_change_count: int | None) -> _Changes | None:
        """Return the changes, unless `max_change_count` is None or they exceed it."""
        pieces: list[_Piece] = []
        for name, values in view_tensors(self._architecture, weights.buffer).items():
            data = values.reshape(-1).view(np.uint8)
            for start in range(0, len(data), _PIECE_BYTES):
                pieces.append((data[start : start + _PIECE_BYTES], self._spans[name].start + start))
        changes: list[_Changes] = []
        change_counts: list[int] = []

        def is_recording() -> bool:
            return max_change_count is not None and sum(change_counts) <= max_change_count

        def upload_pieces(thread_index: int) -> None:
            stream = self._streams[thread_index]
            with torch.cuda.stream(stream) if stream else nullcontext():
                staging = torch.empty(_PIECE_BYTES, dtype=torch.uint8, pin_memory=bool(stream))
                for data, offset in pieces[thread_index::_THREAD_COUNT]:
                    staging.numpy()[: len(data)] = data
                    words = staging[: len(data)].view(torch.int32)
                    if is_recording():
                        changes.append(piece_changes := self._replace_words(words, offset // 4))
                        change_counts.append(len(piece_changes[0]))
                    else:
                        self._words[offset // 4 :][: len(words)].copy_(words)

        if self._device.type == "cuda":
            torch.cuda.synchronize(self._device)
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            list(executor.map(upload_pieces, range(_THREAD_COUNT)))
        if not is_recording():
            return None
        indices, masks = zip(*changes, strict=True)
        return torch.cat(indices), torch.cat(masks)

    def _replace_words(self, words: torch.Tensor, offset: int) -> _Changes:
        """The last copy to the host also waits for the stream."""
        target = self._words[offset : offset + len(words)]
        masks = words.to(self._device, copy=True).bitwise_xor_(target)
        target ^= masks
        indices = masks.nonzero()[:, 0]
        masks = masks[indices].cpu()
        return indices.add_(offset).to(self._index_type).cpu(), masks
