import pytest

from rollex.gateway.write_limit import WriteLimit

MAX_BYTES = 512 * 1024


def record_write(limit, size_bytes, duration_s, has_waited=False):
    limit.record_write(size_bytes, duration_s, limit.size_bytes, has_waited=has_waited)


@pytest.mark.parametrize("first_duration_s", [2.5, 4.5, 7.5])
def test_latency_of_the_stores_does_not_shrink_the_writes(first_duration_s):
    record_write(limit := WriteLimit(), 1000, first_duration_s)
    for duration_s in (5.0, 2.5, 5.0):
        record_write(limit, 200_000, duration_s)
    assert limit.size_bytes == MAX_BYTES


def test_small_write_behind_a_backlog_does_not_excuse_slow_ones():
    record_write(limit := WriteLimit(), 1000, 3.5, has_waited=True)
    record_write(limit, MAX_BYTES, 8.0, has_waited=True)
    assert limit.size_bytes == MAX_BYTES / 2


def test_writes_shrink_to_fit_the_lifetime_of_receipts_at_any_latency():
    record_write(limit := WriteLimit(), 1000, 6.0)
    record_write(limit, MAX_BYTES, 14.0)
    assert limit.size_bytes == MAX_BYTES / 2
