"""The checksums that let a lagging follower copy a snapshot must cover all of that state."""

from rollex.exchange.checksums import compute_state_checksum
from rollex.exchange.machine import Exchange
from rollex.ledger.replica.divergence import KEPT_CHECKSUM_COUNT, ChecksumComparison
from tests.support.known_issues import mark_known_issue

BLOB_COUNT = 100_000


def compute_checksums(changed_index):
    state = Exchange().state
    for index in range(BLOB_COUNT):
        state.cell.blobs.permanent[index.to_bytes(32, "little")] = 1000 ^ (index == changed_index)
    numbers = range(1, KEPT_CHECKSUM_COUNT + 1)
    return {number: compute_state_checksum(state, number) for number in numbers}


def test_state_with_a_flipped_bit_in_one_record_is_not_confirmed():
    comparison = ChecksumComparison()
    comparison.add_own_checksums(compute_checksums(changed_index=BLOB_COUNT // 2))
    comparison.compare_with_peers({1: compute_checksums(changed_index=None)})
    assert comparison.disputed_index is not None


@mark_known_issue("for a lagging follower, one later checksum confirms a snapshot")
def test_snapshot_with_a_flipped_bit_is_not_confirmed_before_its_record_is_compared():
    comparison, snapshot_index = ChecksumComparison(), 1
    own_checksums = compute_checksums(changed_index=BLOB_COUNT // 2)
    comparison.add_own_checksums({2: own_checksums[2]})
    comparison.compare_with_peers({1: compute_checksums(changed_index=None)})
    assert comparison.confirmed_index < snapshot_index
