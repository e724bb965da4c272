"""An upload whose blobs were staged one by one is valid only while all of them are staged."""

from unittest.mock import Mock

import pytest

from rollex.exchange.uploads import check_uploads
from rollex.ledger.client import staging
from rollex.protocol.commands import EndStaging, StageUploads
from rollex.protocol.errors import RefusedError
from tests.support.exchange import Harness, create_upload


@pytest.mark.parametrize("is_interrupted", [False, True])
async def test_last_receipts_do_not_vouch_for_released_blobs(monkeypatch, is_interrupted):
    monkeypatch.setattr(staging, "_MAX_PUT_DURATION_S", 0)
    harness, stage_count = Harness(), 0

    async def put_blobs(blobs, **_):
        return create_upload(blobs[0].decode())

    async def stage_uploads(_digests):
        nonlocal stage_count
        uploads, uploader.unstaged_uploads = uploader.unstaged_uploads, []
        harness.apply(StageUploads(1, uploads))
        stage_count += 1
        if is_interrupted and stage_count == 1:
            harness.apply(EndStaging(1))

    uploader = staging.Uploader(Mock(put_blobs=put_blobs), 0, stage_uploads, is_announced=False)
    upload = await uploader.put_private([b"first", b"second"])
    assert len(upload.blobs) == 2
    if is_interrupted:
        with pytest.raises(RefusedError, match="invalid_receipt"):
            check_uploads(harness.state, [upload])
    else:
        check_uploads(harness.state, [upload])
