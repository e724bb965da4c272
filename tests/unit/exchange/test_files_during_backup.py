"""A checkpoint that is superseded while a backup reads it keeps its receipts."""

import pytest

from rollex.exchange.blobs import BlobTable
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS
from rollex.protocol.commands import RecordBackup
from tests.support.checkpoints import CheckpointHarness


@pytest.mark.parametrize("has_backup_timed_out", [False, True])
def test_receipts_are_not_revoked_during_a_backup(has_backup_timed_out, monkeypatch):
    harness, revoked_digests = CheckpointHarness(), []
    harness.publish(3)
    harness.apply(RecordBackup(1, 1, is_complete=False))
    if has_backup_timed_out:
        harness.advance_time(BULK_RECEIPT_LIFETIME_MS / 1000)
    monkeypatch.setattr(
        BlobTable, "revoke_receipts", lambda _, digests, _time_ms: revoked_digests.extend(digests)
    )

    harness.publish(12)

    assert bool(revoked_digests) == has_backup_timed_out
