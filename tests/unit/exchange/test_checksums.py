"""The state checksum finds every difference, and none between equal states."""

import msgspec
import pytest
from msgspec.structs import replace

from rollex.exchange.checksums import compute_state_checksum
from rollex.exchange.machine import Exchange
from tests.unit.exchange.test_migration import CLUSTERS

ROUND_COUNT = 8192


def load_recorded_state():
    return Exchange.decode_snapshot(max((cells[0] for cells in CLUSTERS), key=len)).state


def copy_state(state):
    return Exchange.decode_snapshot(Exchange(state).encode_snapshot()).state


def have_equal_checksums(first, second, round_count=ROUND_COUNT):
    return all(
        compute_state_checksum(first, number) == compute_state_checksum(second, number)
        for number in range(10**13, 10**13 + round_count)
    )


def test_a_snapshot_preserves_the_checksum_although_it_turns_integers_into_floats():
    state = load_recorded_state()
    state.cell.retention.mean_payload_size = 100
    copy = copy_state(state)
    assert Exchange(copy).encode_snapshot() != Exchange(state).encode_snapshot()
    assert have_equal_checksums(state, copy, round_count=100)


def test_every_round_covers_every_field():
    state = load_recorded_state()
    for owner_name, owner in msgspec.structs.asdict(state).items():
        for name in owner.__struct_fields__:
            changed = replace(state, **{owner_name: replace(owner, **{name: "changed"})})
            assert not have_equal_checksums(state, changed, round_count=1), name


@pytest.mark.parametrize("position", [0, 0.37, 0.999])
def test_successive_rounds_cover_every_element(position):
    state = load_recorded_state()
    changed = copy_state(state)
    samples = list(changed.cell.samples)
    samples[int(position * len(samples))].seed += 1
    assert not have_equal_checksums(state, changed)

    changed = copy_state(state)
    digests = list(changed.cell.blobs.pinned)
    digest = digests[int(position * len(digests))]
    changed.cell.blobs.pinned.get_shard(digest)[digest] += 1
    assert not have_equal_checksums(state, changed)


@pytest.mark.parametrize("position", [0, 0.37, 0.999])
def test_one_pass_covers_every_record_of_a_large_table(position):
    states, record_count = [Exchange().state, Exchange().state], 40_000
    for state in states:
        state.cell.leaderboard = {f"account {index}": 0 for index in range(record_count)}
    states[1].cell.leaderboard[f"account {int(position * record_count)}"] = 1
    assert not have_equal_checksums(*states, round_count=32)


def test_checksum_ignores_the_types_that_a_snapshot_changes():
    states = [Exchange().state, Exchange().state]
    for state, values in zip(states, ([1, None, (2, 0.5)], [1.0, None, [2.0, 0.5]]), strict=True):
        state.cell.remote_token_counts = values * 1000
    assert have_equal_checksums(*states, round_count=32)
