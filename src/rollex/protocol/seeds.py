"""One seed for each position of a sample, in a tree that lets a gateway disclose only a prefix.

The root is the task's secret noise key, and the leaves are the positions' seeds. A node's key gives
those of its 64 children and no others, so the first positions take at most 63 keys per level.
"""

import numpy as np
from blake3 import blake3
from msgspec import Struct
from numpy.typing import NDArray

KEY_BYTES = 8
_LEVEL_BITS = 6
_CHILD_COUNT = 1 << _LEVEL_BITS
_ROOT_LEVEL = 3
# Of a position, to get its ancestor's index in each level below the root.
_CHILD_SHIFTS = tuple(range(_LEVEL_BITS * (_ROOT_LEVEL - 1), -1, -_LEVEL_BITS))
_PURPOSE = b"rollex/1/seeds\0"
# The number of leaves, which is above `MAX_TOKENS_PER_SAMPLE`. Its one key is the root.
ALL_POSITIONS = 1 << (_LEVEL_BITS * _ROOT_LEVEL)


class PositionSeeds(Struct, frozen=True, array_like=True, gc=False):
    """The seeds of a task's first `token_count` positions.

    `keys` are those of the largest subtrees that these positions fill, in order of position.
    `task_seed` is public, and only makes each task's tree a different function.
    """

    task_seed: int
    token_count: int
    keys: bytes

    def derive_seed(self, position: int) -> int:
        return int.from_bytes(self._derive_keys(0, position, 1), "little")

    def derive_seeds(self, count: int) -> NDArray[np.uint64]:
        """Return the seeds of the first `count` positions."""
        starts = range(0, count, _CHILD_COUNT)
        blocks = [self._derive_keys(0, start, min(_CHILD_COUNT, count - start)) for start in starts]
        return np.frombuffer(b"".join(blocks), "<u8")

    def _derive_keys(self, level: int, start: int, count: int) -> bytes:
        """Return the keys of `count` siblings, the first of which has index `start` in `level`."""
        full_count = self.token_count >> (_LEVEL_BITS * level)
        if start + count > full_count:
            raise ValueError(f"only the first {self.token_count} positions have seeds")
        parent_index, child_index = divmod(start, _CHILD_COUNT)
        if parent_index < full_count >> _LEVEL_BITS:
            parent_key = self._derive_keys(level + 1, parent_index, 1)
            return _derive_children(self.task_seed, parent_key, child_index, count)
        offset = child_index + sum(_list_digits(self.token_count)[: _ROOT_LEVEL - level])
        keys = self.keys[KEY_BYTES * offset : KEY_BYTES * (offset + count)]
        if len(keys) < KEY_BYTES * count:
            raise ValueError(
                f"{len(self.keys)} bytes of keys do not cover {self.token_count} seeds"
            )
        return keys


def build_position_seeds(task_seed: int, noise_key: bytes) -> PositionSeeds | None:
    """Return None for a sample of 0.6.0 or earlier, whose every position used `task_seed`."""
    return PositionSeeds(task_seed, ALL_POSITIONS, noise_key) if noise_key else None


def disclose_keys(task_seed: int, noise_key: bytes, token_count: int) -> bytes:
    """Return the `PositionSeeds.keys` of `token_count`."""
    if token_count == ALL_POSITIONS:
        return noise_key
    prefix = _PURPOSE + task_seed.to_bytes(8, "little")
    disclosed, key, hasher = b"", noise_key, blake3()
    for shift in _CHILD_SHIFTS:
        digit = (token_count >> shift) % _CHILD_COUNT
        hasher.reset()
        hasher.update(prefix + key)
        children = hasher.digest(KEY_BYTES * (digit + 1))
        disclosed, key = disclosed + children[:-KEY_BYTES], children[-KEY_BYTES:]
    return disclosed


def _list_digits(token_count: int) -> list[int]:
    """Return how many keys each level contributes, from the root down."""
    shifts = range(_LEVEL_BITS * _ROOT_LEVEL, -1, -_LEVEL_BITS)
    return [(token_count >> shift) % _CHILD_COUNT for shift in shifts]


def _derive_children(task_seed: int, key: bytes, start: int, count: int) -> bytes:
    hasher = blake3(_PURPOSE + task_seed.to_bytes(8, "little") + key)
    return hasher.digest(KEY_BYTES * count, seek=KEY_BYTES * start)
