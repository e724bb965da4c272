"""An upload of released bytes ends although the quorum needs a store whose applier lags."""

from unittest.mock import Mock

import pytest

from rollex.exchange.uploads import StoreState, check_uploads
from rollex.ledger.blobstore.inventory import Inventory
from rollex.ledger.client.staging import submit_with_uploads
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import EndStaging, StageUploads

LAGGING_INDEX, STOPPED_INDEX, DATA = 1, 2, b"checkpoint"


async def test_upload_ends_although_each_attempt_revokes_its_receipts(cluster, monkeypatch):
    issue_receipt, table, attempt_count = Inventory.issue_receipt, cluster.tables[0], 0

    def issue_at_commit_time(inventory, *arguments, **options):
        # Each store polls at its own pace, so the test sets the times that a poll would bring.
        inventory._time_ms = cluster.time_ms - cluster.lags_ms[inventory.node_index]
        inventory.record_commit_time(cluster.time_ms)
        return issue_receipt(inventory, *arguments, **options)

    async def build_command(uploader):
        nonlocal attempt_count
        if (attempt_count := attempt_count + 1) > 5:
            pytest.fail("the upload is repeated without end")
        return Mock(upload=await uploader.put_private([DATA]))

    async def submit(command, **_options):
        if isinstance(command, EndStaging):
            table.revoke_receipts([compute_digest(DATA)], cluster.time_ms)
        elif not isinstance(command, StageUploads):
            check_uploads(StoreState(cluster.time_ms, table), [command.upload])
            cluster.pin_upload(command.upload)

    await cluster.stop_store(STOPPED_INDEX)
    monkeypatch.setattr(Inventory, "issue_receipt", issue_at_commit_time)
    cluster.lags_ms[LAGGING_INDEX] = 20_000
    cluster.time_ms += 20_000
    await submit(EndStaging(1))

    await submit_with_uploads(Mock(submit=submit), cluster.client, build_command, is_announced=True)
