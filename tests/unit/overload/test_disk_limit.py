"""A small `disk_limit_mb` while audits are slow."""

from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue

BUNDLE_SIZE = 16


@mark_known_issue("one payload that awaits its audit keeps its whole bundle on the disk")
def test_consumed_payloads_free_their_space_while_an_audit_is_pending():
    harness = Harness(
        retention=RetentionSettings(disk_limit_mb=1),
        verification=VerificationSettings(min_audit_rate=0, max_audit_rate=0, probation_count=0),
    )
    volunteer = harness.add_volunteer()
    leases = volunteer.request_grant(BUNDLE_SIZE).leases
    for lease in leases:
        volunteer.commit(lease)
    harness.reveal_bundle([volunteer.create_reveal(lease, token_count=5000) for lease in leases])
    harness.verify_all()
    # The sample that stays holds the bundle, as one under audit does.
    harness.consume(max_count=BUNDLE_SIZE - 1)
    harness.publish()
    harness.advance_time(20)
    assert harness.state.blobs.unused_bytes < 100_000
