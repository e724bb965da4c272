"""An upload ends although one of the two fastest stores restarts during every attempt."""

import asyncio
from unittest.mock import Mock

import pytest

from rollex.ledger.client.staging import submit_with_uploads
from rollex.protocol.commands import EndStaging, StageUploads

RESTARTING_INDEX, SLOWEST_INDEX = 0, 2


async def test_repeated_upload_does_not_depend_on_the_restarting_store(cluster):
    attempts = []

    async def build_command(uploader):
        attempts.append(data := b"checkpoint %d" % len(attempts))
        if len(attempts) > 3:
            pytest.fail("the upload is repeated without end")
        cluster.disks[SLOWEST_INDEX].is_running.clear()
        put = asyncio.create_task(uploader.put_private([data]))
        # The time only decides whether a put that takes two receipts would have returned.
        await asyncio.wait([put], timeout=2)
        cluster.disks[SLOWEST_INDEX].is_running.set()
        upload = await put
        await cluster.stop_store(RESTARTING_INDEX)
        await cluster.start_store(RESTARTING_INDEX)
        return Mock(upload=upload)

    async def submit(command, **_options):
        if not isinstance(command, StageUploads | EndStaging):
            cluster.pin_upload(command.upload)

    await submit_with_uploads(Mock(submit=submit), cluster.client, build_command)


async def test_store_that_is_down_does_not_delay_a_put_that_waits_for_a_third_receipt(cluster):
    await cluster.stop_store(SLOWEST_INDEX)
    upload = await cluster.client.put_blobs([b"weights"], spare_wait_s=3600, timeout_s=120)
    assert sorted(receipt.node_index for receipt in upload.receipts) == [0, 1]
