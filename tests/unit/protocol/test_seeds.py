"""A prefix of keys gives exactly the seeds of its positions."""

import numpy as np
import pytest
from blake3 import blake3

from rollex.protocol.limits import MAX_TOKENS_PER_SAMPLE
from rollex.protocol.seeds import PositionSeeds, build_position_seeds, disclose_keys

TASK_SEED, NOISE_KEY = 2**62 + 5, b"noisekey"
ALL_SEEDS = build_position_seeds(TASK_SEED, NOISE_KEY)


def list_path_keys(position):
    """Follow docs/reference/protocol.md from the root to the leaf."""
    keys = [NOISE_KEY]
    for index in (position // 4096, position // 64 % 64, position % 64):
        data = b"rollex/1/seeds\0" + TASK_SEED.to_bytes(8, "little") + keys[-1]
        keys.append(blake3(data).digest(512)[8 * index : 8 * index + 8])
    return keys


@pytest.mark.parametrize("position", [0, 63, 64, 4095, 4096, 70_001, MAX_TOKENS_PER_SAMPLE - 1])
def test_seed_is_the_documented_leaf(position):
    expected = int.from_bytes(list_path_keys(position)[-1], "little")
    assert ALL_SEEDS.derive_seed(position) == ALL_SEEDS.derive_seeds(position + 1)[-1] == expected


@pytest.mark.parametrize("token_count", [1, 63, 64, 65, 4095, 4096, 4097, 4160, 8191, 131_071])
def test_disclosed_keys_give_the_reserved_seeds_and_no_later_one(token_count):
    keys = disclose_keys(TASK_SEED, NOISE_KEY, token_count)
    seeds = PositionSeeds(TASK_SEED, token_count, keys)
    assert np.array_equal(seeds.derive_seeds(token_count), ALL_SEEDS.derive_seeds(token_count))
    assert len(keys) == 8 * (token_count // 4096 + token_count // 64 % 64 + token_count % 64)

    later_positions = {token_count + offset for offset in (0, 1, 64, 4096)}
    hidden_keys = {key for position in later_positions for key in list_path_keys(position)}
    assert hidden_keys.isdisjoint(keys[start : start + 8] for start in range(0, len(keys), 8))
    with pytest.raises(ValueError, match="only the first"):
        seeds.derive_seed(token_count)


def test_missing_keys_are_an_error():
    with pytest.raises(ValueError, match="do not cover"):
        PositionSeeds(TASK_SEED, 100, NOISE_KEY).derive_seeds(100)
