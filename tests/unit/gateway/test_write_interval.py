"""The interval between a gateway process's writes follows its cell's load."""

import pytest

from rollex.gateway.write_interval import WriteInterval


def record_load(
    interval: WriteInterval, samples_per_write: int, start_s: float, latency_s: float = 1.0
) -> None:
    """Record 20 writes a second for 20 s."""
    for index in range(400):
        interval.record_write(samples_per_write, start_s + index / 20, latency_s)


@pytest.mark.parametrize(
    ("process_count", "samples_per_write", "expected_s"),
    [(2, 9, 0.015), (30, 1, 0.045), (10, 9, 0.03), (10, 24, 0.06), (100, 9, 0.15)],
)
def test_interval_follows_the_cell_load(process_count, samples_per_write, expected_s):
    interval = WriteInterval(process_count)
    record_load(interval, samples_per_write, 0)
    assert interval.duration_s == pytest.approx(expected_s, rel=0.02)


@pytest.mark.parametrize(("latency_s", "expected_s"), [(0.005, 0.015), (0.02, 0.03), (0.1, 0.06)])
def test_interval_grows_only_with_the_latency_of_the_stores(latency_s, expected_s):
    interval = WriteInterval(10)
    record_load(interval, 24, 0, latency_s)
    assert interval.duration_s == pytest.approx(expected_s)


def test_interval_returns_to_its_minimum_after_a_peak():
    interval = WriteInterval(10)
    record_load(interval, 24, 0)
    record_load(interval, 1, 20)
    assert interval.duration_s == 0.015


@pytest.mark.parametrize(("samples_per_write", "expected_count"), [(1, 1), (24, 5)])
def test_small_bundles_grow_with_the_cell_load(samples_per_write, expected_count):
    interval = WriteInterval(10)
    record_load(interval, samples_per_write, 0)
    assert interval.samples_per_small_bundle == expected_count
