"""Lookups of records that the tables do not hold."""

import pytest

from rollex.exchange.blobs import BlobState, BlobTable
from rollex.exchange.cell.scheduling.leases import list_old_leases
from rollex.exchange.cell.state import CellState
from rollex.exchange.tables import SampleTable
from rollex.protocol.samples import Sample
from tests.support.exchange import Harness


def test_unissued_sample_ids_are_not_found():
    harness = Harness()
    harness.add_volunteer().submit_samples(2)
    table = harness.state.samples
    assert [table.get(sample_id) for sample_id in (-1, 0, 3, 2049, 2**63)] == [None] * 5
    assert [sample.sample_id for sample in table.find_all([2, 0, 3, 1])] == [2, 1]


@pytest.mark.parametrize("cursor", [0, 2047, 2048, 4096, 4099])
@pytest.mark.parametrize("last_id", [0, 2047, 4098, 9000])
@pytest.mark.parametrize("limit", [1, 3000, 9000])
def test_old_leases_skip_archived_and_unissued_ids(cursor, last_id, limit):
    ids = {0: range(1, 2049), 2: range(4097, 4100)}
    # Each is leased at the time of its ID, and the odd ones are still held.
    pages = {key: [Sample(n, 0, 0, 0, 0, 0, n, n % 2) for n in ids[key]] for key in ids}
    state = CellState(samples=SampleTable(pages), last_sample_id=4099)
    leases, new_cursor = list_old_leases(state, cursor, last_id, limit)
    old_ids = [n for n in (*ids[0], *ids[2]) if cursor < n <= min(last_id, cursor + limit)]
    assert [sample.sample_id for sample in leases] == [n for n in old_ids if n % 2]
    assert [n for n in (*ids[0], *ids[2]) if cursor < n <= new_cursor] == old_ids


def test_empty_digest_is_deleted():
    assert BlobTable().get_state(b"") is BlobState.DELETED
