import gc
import sys
import time
import weakref
from collections.abc import Iterator

import pytest

from rollex.cluster.garbage_collection import MAX_HEAP_GROWTH, GarbageCollector


class Cycle:
    def __init__(self) -> None:
        self.reference = self


def run_timer_ticks(collector: GarbageCollector, count: int = 50) -> None:
    for _ in range(count):
        collector.collect_garbage()


def create_old_garbage(collector: GarbageCollector) -> weakref.ref[Cycle]:
    cycle = Cycle()
    collector.collect_garbage()
    return weakref.ref(cycle)


@pytest.fixture
def collector() -> Iterator[GarbageCollector]:
    """A collector that has done its first full collection, with CPython's own trigger disabled."""
    collector = GarbageCollector()
    run_timer_ticks(collector)
    gc.disable()
    yield collector
    gc.enable()


def test_a_steady_heap_has_only_its_young_objects_scanned(collector: GarbageCollector) -> None:
    old_garbage, young_garbage = create_old_garbage(collector), weakref.ref(Cycle())
    run_timer_ticks(collector)
    assert young_garbage() is None
    assert old_garbage() is not None


def test_old_cycles_are_freed_when_the_heap_grows(
    collector: GarbageCollector, monkeypatch: pytest.MonkeyPatch
) -> None:
    garbage = create_old_garbage(collector)
    block_count = 1.1 * MAX_HEAP_GROWTH * sys.getallocatedblocks()
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: block_count)
    run_timer_ticks(collector)
    assert garbage() is None


def test_only_growth_beyond_the_estimated_live_blocks_causes_a_full_collection(
    collector: GarbageCollector, monkeypatch: pytest.MonkeyPatch
) -> None:
    block_count, live_block_count = 1000, 0
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: block_count)
    collector = GarbageCollector(lambda: live_block_count)
    run_timer_ticks(collector)
    garbage = create_old_garbage(collector)
    block_count, live_block_count = 10_000, 9000
    run_timer_ticks(collector)
    assert garbage() is not None
    live_block_count = 0
    run_timer_ticks(collector)
    assert garbage() is None


def test_old_cycles_are_eventually_freed_without_growth(
    collector: GarbageCollector, monkeypatch: pytest.MonkeyPatch
) -> None:
    garbage = create_old_garbage(collector)
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: 1e12)
        run_timer_ticks(collector)
    assert garbage() is None


def test_full_collections_can_be_disabled(collector: GarbageCollector) -> None:
    garbage = create_old_garbage(collector)
    run_timer_ticks(GarbageCollector(has_full_collections=False))
    assert garbage() is not None
