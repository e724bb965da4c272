"""What a bundle keeps on the disks, and for how long."""

from rollex.exchange.blobs import BlobState
from rollex.protocol.pages import decode_page, drop_payload_locations, encode_page
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import RetentionSettings
from tests.support.exchange import Harness, check_invariants
from tests.support.stores import create_sample

TOKEN_COUNT, PAYLOAD_BYTES = 1000, 8000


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


def test_members_of_incomplete_groups_do_not_fill_the_disk_with_their_bundles():
    """Each step has one bundle, in which one sample's group never becomes complete."""
    step_count, limit_bytes = 16, 800_000
    harness = Harness(
        group_size=2,
        max_lag=30,
        min_batch_samples=step_count,
        max_batch_samples=2 * step_count,
        retention=RetentionSettings(disk_limit_mb=1),
    )
    volunteer = harness.add_volunteer(slot_count=1024)
    for _ in range(25):
        withheld, *leases = [volunteer.take_lease() for _ in range(step_count + 2)]
        assert withheld.task_id // 2 == leases[0].task_id // 2
        reveal_leases(harness, [(volunteer, lease) for lease in leases])
        harness.verify_all()
        # The two shares, the bundle that exceeded them, and this step's bundle.
        assert harness.state.blobs.pinned_bytes < limit_bytes / 4 + 2 * len(leases) * PAYLOAD_BYTES
        assert len(harness.consume()) >= step_count
        harness.publish()
        harness.advance_time()


def test_old_page_keeps_only_the_locations_of_evidence():
    location = {"bundle_digest": bytes(32), "payload_offset": 7}
    consumed = create_sample(b"a", 1, state=SampleState.CONSUMED, **location)
    excluded = create_sample(b"b", 2, state=SampleState.EXCLUDED, **location)
    page = drop_payload_locations(encode_page([consumed, excluded]))
    assert decode_page(page) == [create_sample(b"a", 1, state=SampleState.CONSUMED), excluded]
