"""A lost blob costs a backup only what refers to it."""

from unittest import mock

import pytest

from rollex.admin.backup import list_needed_blobs
from rollex.admin.backup_losses import describe_losses
from rollex.admin.history import read_page
from rollex.exchange.backup_losses import reduce_to_intact_backup
from rollex.exchange.backups import begin_restored_run
from rollex.exchange.root.artifacts import find_route
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.samples import read_samples
from rollex.ledger.replica.compactor import compact_page
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.queries import Compaction, GetCompaction, ReadSamples
from tests.support.exchange import check_invariants, create_upload
from tests.unit.exchange import test_volumes
from tests.unit.exchange.test_eviction import create_run_with_every_kind_of_file
from tests.unit.exchange.test_survivors import copy_exchange


def list_blobs_for_resuming(state):
    root = state.root
    holders = [*find_route(root, root.version), *find_route(root, root.checkpoint.version)]
    digests = {digest for holder in holders for digest, _ in holder.blobs}
    sealed_ids = [i for b in state.cell.batches.committed_batches.values() for i in b.sample_ids]
    digests.update(state.cell.samples[each].blob_digest for each in sealed_ids)
    return digests | {*dict(root.checkpoint_blobs), *dict(create_upload("problems").blobs)}


def test_only_a_blob_that_resuming_needs_stays_listed_after_its_loss():
    harness, _ = create_run_with_every_kind_of_file()
    required_digests, descriptions = list_blobs_for_resuming(harness.exchange.state), set()
    for digest in list_needed_blobs(harness.exchange.state):
        state = copy_exchange(harness.exchange).state
        losses = reduce_to_intact_backup([state], set(), {digest})
        assert digest not in list_needed_blobs(state) or digest in required_digests
        assert list_blobs_for_resuming(state) <= list_needed_blobs(state).keys()
        assert len(state.cell.bans) == len(harness.state.bans)
        descriptions.update(describe_losses([state], losses))
        begin_restored_run(state, b"restored run ID.", 1000)
        check_invariants(state.cell)
    assert sorted(descriptions) == [
        f"The ban of worker {harness.state.bans[0].worker_id} stays, but its evidence is "
        "incomplete.",
        "The checkpoint of version 50, or its weights, are incomplete.",
    ]


def create_cell_clients(harness, blobs):
    async def query(request, **_options):
        return harness.exchange.query(request)

    async def get_blobs(digests, **_options):
        return [blobs[digest] for digest in digests]

    async def get_payloads(parts, **_options):
        return [blobs[p.blob_digest][p.payload_offset :][: p.payload_size] for p in parts]

    ledger = mock.AsyncMock(query=query)
    return CellClients(ledger, mock.AsyncMock(get_blobs=get_blobs, get_payloads=get_payloads))


@pytest.mark.parametrize("is_in_volume", [False, True])
async def test_lost_records_are_reported_as_lost_and_block_no_compaction(is_in_volume, caplog):
    harness = test_volumes.create_harness()
    if is_in_volume:
        harness.apply(test_volumes.MERGE)
    lost_digests = set(harness.state.blobs.permanent)
    losses = reduce_to_intact_backup([harness.exchange.state], set(), lost_digests)
    assert harness.state.blobs.permanent.keys() == losses.replacement_blobs.keys()
    assert len(losses.replacement_blobs) == len(lost_digests)

    cell = create_cell_clients(harness, losses.replacement_blobs)
    assert await read_samples(cell.ledger, cell.blobs, [1, 2]) == [None, None]
    assert await read_page(cell, 0) == []
    assert f"samples 1 to {SAMPLES_PER_ARCHIVE_PAGE} are lost" in caplog.text

    [address] = harness.exchange.query(ReadSamples([1]))
    compactions = [Compaction(0, address, is_reduction=True)]
    if not is_in_volume:
        compactions += [Compaction(0, address, False), harness.exchange.query(GetCompaction())]
    for compaction in compactions:
        await compact_page(cell.ledger, cell.blobs, compaction)
    assert cell.ledger.submit.await_count >= len(compactions)
