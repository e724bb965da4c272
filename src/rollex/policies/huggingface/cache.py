"""An attention cache whose rows can join and leave. Shorter rows are padded on the left."""

import copy
import math
import mmap
from typing import Any

import torch
from transformers import DynamicCache, DynamicLayer

# A buffer is copied when it has run out of these.
_SPARE_COLUMN_COUNT = 64
_SPARE_ROW_COUNT = 16


class _BufferedLayer(DynamicLayer):  # type: ignore[misc]
    """Its keys and values are views of larger buffers. The base class copies both at every step."""

    def update(self, keys: Any, values: Any, *_arguments: Any, **_keywords: Any) -> tuple[Any, Any]:
        count = keys.shape[2]
        if self.is_initialized:
            self.resize_views(len(keys), self.get_seq_length(), appended_count=count)
            self.keys[:, :, -count:], self.values[:, :, -count:] = keys, values
        else:
            self.lazy_initialization(keys, values)
            self._buffers, self._end = [keys.clone(), values.clone()], count
            self._lengths = [0] * len(keys)
            self.resize_views(len(keys), count)
        self._lengths = [length + count for length in self._lengths]
        return self.keys, self.values

    def resize_views(self, row_count: int, width: int, appended_count: int = 0) -> None:
        """Keep the last `width` columns, and append others. Added cells have arbitrary values."""
        end: int = self._end
        row_capacity, _, column_capacity, _ = self._buffers[0].shape
        if row_count > row_capacity or not width <= end <= column_capacity - appended_count:
            row_capacity = row_count + _SPARE_ROW_COUNT
            column_capacity, end = width + appended_count + _SPARE_COLUMN_COUNT, width
            for index, view in enumerate((self.keys, self.values)):
                shape = (row_capacity, view.shape[1], column_capacity, view.shape[3])
                buffer = _allocate_zeros(shape, view.dtype)
                for row, length in enumerate(self._lengths):
                    buffer[row, :, end - length : end] = view[row, :, -length:]
                self._buffers[index] = buffer
        self._end = end + appended_count
        views = [buffer[:row_count, :, end - width : self._end] for buffer in self._buffers]
        self.keys: Any = views[0]
        self.values: Any = views[1]

    def append_rows(self, other: "_BufferedLayer") -> None:
        start, width = len(self.keys), other.get_seq_length()
        self.resize_views(start + len(other.keys), max(self.get_seq_length(), width))
        self.keys[start:, :, -width:], self.values[start:, :, -width:] = other.keys, other.values
        self._lengths += other._lengths

    def copy_rows(self, rows: list[int]) -> "_BufferedLayer":
        layer = _BufferedLayer()
        layer.update(self.keys[rows], self.values[rows])
        layer._lengths = [self._lengths[row] for row in rows]
        layer.resize_views(len(rows), max(layer._lengths))
        return layer

    def select_rows(self, rows: list[int], width: int) -> None:
        self._lengths = [self._lengths[row] for row in rows]
        for target, (source, length) in enumerate(zip(rows, self._lengths, strict=True)):
            if source != target:
                for view in (self.keys, self.values):
                    view[target, :, -length:] = view[source, :, -length:]
        self.resize_views(len(rows), width)


def _allocate_zeros(shape: tuple[int, ...], dtype: Any) -> Any:
    """Unlike with `torch.zeros`, cells that are never written take no memory."""
    pages = mmap.mmap(-1, math.prod(shape) * dtype.itemsize, access=mmap.ACCESS_COPY)
    return torch.frombuffer(pages, dtype=dtype).view(shape)


class BatchCache:
    """Without `can_pad`, all rows must have one length, so none can be appended."""

    def __init__(self, config: Any, row_count: int, *, can_pad: bool) -> None:
        self._lengths = torch.zeros(row_count, 1, dtype=torch.long)
        self._cache: Any = None
        if can_pad:
            self._cache = DynamicCache(config=config)
            # The model's mask limits a sliding-window layer.
            self._cache.layers = [
                _BufferedLayer() if isinstance(layer, DynamicLayer) else layer
                for layer in self._cache.layers
            ]

    def compute_logits(self, model: Any, token_ids: list[list[int]], step_count: int = 1) -> Any:
        """Append `token_ids` to the rows; return logits [row, step, token] of their last steps."""
        inputs = torch.tensor(token_ids)
        positions = self._lengths + torch.arange(inputs.shape[1])
        self._lengths = self._lengths + inputs.shape[1]
        output = model(
            inputs,
            attention_mask=(torch.arange(int(self._lengths.max()), 0, -1) <= self._lengths).long(),
            position_ids=positions,
            cache=self._cache,
            use_cache=True,
            logits_to_keep=step_count,
        )
        self._cache = output.cache
        return output.logits[:, -step_count:].numpy()

    def append_rows(self, other: "BatchCache") -> None:
        self._lengths = torch.cat([self._lengths, other._lengths])
        for layer, added in zip(self._cache.layers, other._cache.layers, strict=True):
            if isinstance(layer, _BufferedLayer):
                layer.append_rows(added)
                continue
            # The state of a linear-attention layer has no sequence axis.
            for name in ("conv_states", "recurrent_states"):
                states = getattr(layer, name)
                states[0] = torch.cat([states[0], getattr(added, name)[0]])

    def copy_rows(self, rows: list[int]) -> "BatchCache":
        # A deep copy of a buffered layer would allocate all of its spare cells.
        copies = {
            id(layer): layer.copy_rows(rows)
            for layer in self._cache.layers
            if isinstance(layer, _BufferedLayer)
        }
        result = copy.deepcopy(self, copies)
        result._lengths = self._lengths[rows]
        for layer in result._cache.layers:
            if not isinstance(layer, _BufferedLayer):
                layer.reorder_cache(torch.tensor(rows))
        return result

    def keep_rows(self, is_kept: list[bool]) -> list[int]:
        """Fill the gaps with the last rows. Return the former index of each remaining row."""
        count = sum(is_kept)
        moved_rows = (row for row in range(count, len(is_kept)) if is_kept[row])
        rows = [row if is_kept[row] else next(moved_rows) for row in range(count)]
        self._lengths = self._lengths[rows]
        for layer in self._cache.layers:
            if isinstance(layer, _BufferedLayer):
                layer.select_rows(rows, int(self._lengths.max()))
            else:
                layer.reorder_cache(torch.tensor(rows))
        return rows
