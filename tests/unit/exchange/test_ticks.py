"""The bounds of one tick's maintenance."""

import msgspec
import pytest

from rollex.exchange.blobs import BlobState
from rollex.exchange.cell.batches import seals
from rollex.protocol.commands import Tick, decode_command
from rollex.protocol.limits import CHECK_LEASE_MS
from rollex.protocol.queries import ReadSamples
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import RetentionSettings
from tests.support.exchange import Harness, check_invariants


def count_busy_ticks(harness, limit):
    tick_count = 0
    while harness.apply(Tick(limit)):
        tick_count += 1
    check_invariants(harness.state)
    return tick_count


def test_tick_without_a_limit_keeps_its_logged_meaning():
    assert decode_command(msgspec.msgpack.encode(["Tick"])) == Tick(4096)


def test_limit_bounds_the_expiry_of_samples():
    harness = Harness(max_lag=0)
    harness.add_volunteer().submit_samples(20)
    assert count_busy_ticks(harness, 16) == 0
    harness.publish()
    assert count_busy_ticks(harness, 16) == 1
    assert harness.state.state_counts[SampleState.EXPIRED] == 20


def test_read_of_a_stale_sample_waits_for_the_tick_that_expires_it():
    harness = Harness(max_lag=1)
    [lease] = harness.add_volunteer().submit_samples(1)
    query = ReadSamples([lease.sample_id, 999])
    for is_fresh in (True, False):
        harness.publish()
        assert harness.exchange.is_ready(query) is is_fresh
    harness.apply(Tick())
    assert harness.exchange.is_ready(query)
    assert harness.exchange.query(query)[0].state is SampleState.EXPIRED


def test_limit_bounds_the_expiry_of_check_leases():
    harness = Harness()
    harness.add_volunteer().submit_samples(70)
    harness.take_checks()
    harness.time_ms += CHECK_LEASE_MS + 1
    assert count_busy_ticks(harness, 16) == 2
    assert len(harness.take_checks(verifier_id=2).rescores) == 70


def test_bundle_is_unpinned_once_for_all_batches_of_a_checkpoint():
    harness = Harness()
    volunteers = [harness.add_volunteer() for _ in range(2)]
    harness.reveal_bundle([v.create_reveal(v.take_lease()) for v in volunteers * 50])
    harness.verify_all()
    digest = harness.state.samples[1].bundle_digest
    for _ in range(4):
        harness.consume(max_count=25)
    harness.publish()
    assert harness.apply(Tick(16))
    assert harness.state.blobs.extra_pin_counts[digest] == 99
    check_invariants(harness.state)
    assert count_busy_ticks(harness, 16) == 0
    assert harness.state.blobs.get_state(digest) is BlobState.KEPT


@pytest.mark.parametrize("gap_ms", [100, 300])
def test_consumption_waits_for_a_burst_of_seals_but_not_beyond_an_eighth_of_the_step(
    monkeypatch, gap_ms
):
    monkeypatch.setattr(seals, "MIN_BURST_SAMPLES", 1)
    harness = Harness(group_size=1)
    harness.add_volunteer().submit_samples(50)
    harness.verify_all()
    harness.advance_time(3)
    counts, burst_end_ms = harness.state.state_counts, harness.time_ms + 750
    assert burst_end_ms - harness.state.batches.step.started_at_ms == 30_000 / 8
    for sealed_count in range(1, 11):
        harness.consume(max_count=1)
        harness.advance_time(gap_ms / 1000)
        is_deferred = gap_ms == 100 and harness.time_ms < burst_end_ms
        assert counts[SampleState.CONSUMED] == (0 if is_deferred else sealed_count)
        check_invariants(harness.state)


def test_limit_bounds_the_expiry_of_sessions():
    harness = Harness()
    for _ in range(5):
        harness.add_volunteer()
    harness.time_ms += 60_000
    assert count_busy_ticks(harness, 16) == 2
    assert not harness.state.scheduling.sessions


def test_limit_bounds_evictions():
    harness = Harness(retention=RetentionSettings(payload_age_hours=1))
    harness.add_volunteer().submit_samples(70)
    harness.verify_all()
    harness.consume()
    harness.publish()
    count_busy_ticks(harness, 4096)
    assert len(harness.state.blobs.retained) == 70
    harness.time_ms += 7_200_000
    assert count_busy_ticks(harness, 16) == 2
    assert not harness.state.blobs.retained


def test_limit_splits_a_covered_batch():
    harness = Harness()
    harness.add_volunteer().submit_samples(40)
    harness.verify_all()
    harness.consume()
    harness.publish()
    assert harness.apply(Tick(16))
    assert len(harness.state.blobs.retained) == 16
    assert count_busy_ticks(harness, 16) == 1
    assert len(harness.state.blobs.retained) == 40
