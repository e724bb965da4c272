"""Lookups of records that the tables do not hold."""

import pytest

from rollex.exchange.blobs import BlobState, BlobTable
from rollex.exchange.tables import SampleTable
from tests.support.exchange import Harness


def test_unissued_sample_ids_are_not_found():
    harness = Harness()
    harness.add_volunteer().submit_samples(2)
    table = harness.state.samples
    assert [table.get(sample_id) for sample_id in (-1, 0, 3, 2049, 2**63)] == [None] * 5
    assert [sample.sample_id for sample in table.find_all([2, 0, 3, 1])] == [2, 1]


@pytest.mark.parametrize("first_id", [1, 2048, 2049, 4097, 4100])
@pytest.mark.parametrize("last_id", [0, 2047, 2048, 4097, 9000])
def test_range_skips_archived_and_unissued_ids(first_id, last_id):
    pages = {0: [*range(1, 2049)], 2: [4097, 4098, 4099]}
    expected = [key for key in pages[0] + pages[2] if first_id <= key <= last_id]
    assert [*SampleTable(pages).iterate_range(first_id, last_id)] == expected


def test_empty_digest_is_deleted():
    assert BlobTable().get_state(b"") is BlobState.DELETED
