"""Payloads that are never trained on do not make the ledger refuse the learner."""

import pytest

from rollex.protocol.settings import RetentionSettings
from tests.support.exchange import Harness


@pytest.mark.parametrize("has_trained", [False, True])
def test_large_unverified_payloads_refuse_no_publication_and_no_session(has_trained):
    harness = Harness(
        retention=RetentionSettings(disk_limit_mb=20),
        min_batch_samples=2048,
        max_batch_samples=2048,
    )
    honest, padding = harness.add_volunteer(), harness.add_volunteer()
    leases = padding.request_grant(32).leases
    if has_trained:
        for lease in honest.request_grant(32).leases:
            honest.reveal(lease, token_count=10)
        harness.verify_all()
        assert harness.consume()
    for lease in leases:
        padding.reveal(lease, token_count=30_000)
    assert harness.state.retention.mean_payload_size * 2048 > 20e6
    harness.publish()
    harness.open_session()
