"""What a bundle keeps on the disks, and for how long."""

import pytest

from rollex.exchange.blobs import BlobState
from rollex.exchange.cell.scheduling import admission
from rollex.protocol.commands import Tick
from rollex.protocol.pages import decode_page, drop_payload_locations, encode_page
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import RetentionSettings
from tests.support.exchange import Harness, check_invariants, create_bundle
from tests.support.stores import create_sample

TOKEN_COUNT, PAYLOAD_BYTES = 1000, 8000
STEP_SAMPLE_COUNT = 16


def reveal_leases(harness, pairs):
    reveals = [worker.create_reveal(lease, token_count=TOKEN_COUNT) for worker, lease in pairs]
    assert not harness.reveal_bundle(reveals)
    return harness.state.samples[pairs[0][1].sample_id].blob_digest


def test_bundle_is_pinned_until_a_checkpoint_covers_its_last_sample():
    harness = Harness(retention=RetentionSettings(payload_limit_mb=0))
    volunteer, blobs = harness.add_volunteer(), harness.state.blobs
    digest = reveal_leases(harness, [(volunteer, volunteer.take_lease()) for _ in range(3)])
    harness.verify_all()
    for sample_count, has_checkpoint in ((2, True), (1, False)):
        assert len(harness.consume(max_count=sample_count)) == sample_count
        harness.publish(has_checkpoint=has_checkpoint)
        harness.advance_time()
        assert blobs.get_state(digest) is BlobState.PINNED
        assert blobs.unused_bytes == 2 * PAYLOAD_BYTES
    harness.publish()
    harness.advance_time()
    assert (blobs.get_state(digest), blobs.unused_bytes) == (BlobState.DELETED, 0)
    check_invariants(harness.state)


def train_with_incomplete_groups(disk_limit_mb, step_count):
    """Each step has one bundle, in which one sample's group never becomes complete.

    Yield each step's pinned bytes, and how many members of incomplete groups it seals.
    """
    harness = Harness(
        group_size=2,
        max_lag=30,
        min_batch_samples=STEP_SAMPLE_COUNT,
        max_batch_samples=2 * STEP_SAMPLE_COUNT,
        retention=RetentionSettings(disk_limit_mb=disk_limit_mb),
    )
    volunteer = harness.add_volunteer(slot_count=1024)
    for _ in range(step_count):
        withheld, *leases = [volunteer.take_lease() for _ in range(STEP_SAMPLE_COUNT + 2)]
        assert withheld.task_id // 2 == leases[0].task_id // 2
        reveal_leases(harness, [(volunteer, lease) for lease in leases])
        harness.verify_all()
        pinned_bytes, sealed_count = harness.state.blobs.pinned_bytes, len(harness.consume())
        assert sealed_count >= STEP_SAMPLE_COUNT
        yield pinned_bytes, sealed_count - STEP_SAMPLE_COUNT
        harness.publish()
        harness.advance_time()


def test_members_of_incomplete_groups_do_not_fill_the_disk_with_their_bundles():
    limit_bytes, bundle_bytes = 800_000, (STEP_SAMPLE_COUNT + 1) * PAYLOAD_BYTES
    for pinned_bytes, _ in train_with_incomplete_groups(1, 25):
        # The two shares, the bundle that exceeded them, and this step's bundle.
        assert pinned_bytes < limit_bytes / 4 + 2 * bundle_bytes


def test_bundles_split_no_group_while_half_of_the_space_is_free():
    half_bytes, steps = 2_000_000, [*train_with_incomplete_groups(5, 16)]
    index = next(index for index, (_, split_count) in enumerate(steps) if split_count)
    assert 0.9 * half_bytes < steps[index][0] < 1.1 * half_bytes


def test_old_page_keeps_only_the_locations_of_evidence():
    location = {"bundle_digest": bytes(32), "payload_offset": 7}
    consumed = create_sample(b"a", 1, state=SampleState.CONSUMED, **location)
    excluded = create_sample(b"b", 2, state=SampleState.EXCLUDED, **location)
    page = drop_payload_locations(encode_page([consumed, excluded]))
    assert decode_page(page) == [create_sample(b"a", 1, state=SampleState.CONSUMED), excluded]


@pytest.mark.parametrize(
    ("free_mb", "claimed_mb", "expected_limit_mb"),
    [(41, 0, 10), (39, 0, 2), (30, 11, 10), (30, 9, 2), (19, 30, 2)],
)
def test_claimed_samples_count_as_free_space_up_to_a_quarter(
    monkeypatch, free_mb, claimed_mb, expected_limit_mb
):
    """Of 80 MB for blobs, waiting samples may take 10. Released payloads exceed their 10 by 8."""
    state = Harness(retention=RetentionSettings(disk_limit_mb=100)).state
    state.retention.mean_payload_size, state.state_counts[SampleState.CLAIMED] = 1e6, claimed_mb
    state.blobs.unused_bytes = 18 * 10**6
    monkeypatch.setattr(admission, "count_available_bytes", lambda _state: free_mb * 1e6)
    assert -admission.count_excess_waiting_samples(state) == pytest.approx(expected_limit_mb)


@pytest.mark.parametrize(
    ("disk_limit_mb", "released_count", "is_expected"),
    [(1, 15, True), (1, 1, False), (100, 15, False), (None, 15, False)],
)
def test_gateways_are_asked_for_small_bundles_while_released_payloads_take_needed_space(
    disk_limit_mb, released_count, is_expected
):
    harness = Harness(retention=RetentionSettings(disk_limit_mb=disk_limit_mb))
    volunteer = harness.add_volunteer()
    *leases, last_lease = [volunteer.take_lease() for _ in range(STEP_SAMPLE_COUNT + 1)]
    reveals = [volunteer.create_reveal(lease, token_count=4000) for lease in leases]
    assert not harness.reveal_bundle(reveals)
    harness.verify_all()
    assert len(harness.consume(max_count=released_count)) == released_count
    harness.publish()
    harness.advance_time()
    result = harness.apply_operation(create_bundle([volunteer.create_reveal(last_lease)]))
    assert result.needs_small_bundles is is_expected


@pytest.mark.parametrize(("disk_limit_mb", "expected_count"), [(1, 1), (100, 4)])
def test_release_takes_fewer_ticks_while_the_disk_is_short(disk_limit_mb, expected_count):
    harness = Harness(retention=RetentionSettings(disk_limit_mb=disk_limit_mb))
    volunteer = harness.add_volunteer(slot_count=1024)
    for lease in [volunteer.take_lease() for _ in range(64)]:
        assert not harness.reveal_bundle([volunteer.create_reveal(lease, token_count=TOKEN_COUNT)])
    harness.verify_all()
    assert len(harness.consume()) == 64
    harness.publish()
    tick_count = 0
    while harness.state.retention.covered_batches or harness.state.retention.released_payloads:
        harness.apply(Tick(limit=16))
        tick_count += 1
    assert tick_count == expected_count
