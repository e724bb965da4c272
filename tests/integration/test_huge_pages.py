"""`HeapCollapser`."""

import platform
import re
import subprocess
import sys
from unittest.mock import Mock

import pytest

from rollex import huge_pages
from rollex.huge_pages import are_huge_pages_allowed
from tests.support.waiting import wait_until

KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))
PROGRAM = """
import os, re, time
from pathlib import Path
from rollex import huge_pages

def count_huge_kib():
    return int(re.search(r"AnonHugePages: +(\\d+)", Path("/proc/self/smaps_rollup").read_text())[1])

huge_pages.MIN_HEAP_BYTES = 0
# Otherwise each call is followed by a pause of four times its duration, which load can prolong.
huge_pages.MAX_TIME_SHARE = 1
# A growing list would leave holes between the arenas, and so too few aligned 2 MiB ranges.
objects = [None] * 500_000
for index in range(len(objects)):
    objects[index] = str(index)
collapser = huge_pages.HeapCollapser()
for _ in range(2):
    read_descriptor, write_descriptor = os.pipe()
    if os.fork() == 0:
        os.close(write_descriptor)
        os._exit(len(os.read(read_descriptor, 1)))
    # Changing the reference counts splits the pages that the child shares.
    for index, value in enumerate(objects):
        assert value == str(index)
        collapser.collapse_next_range()
    split_kib = count_huge_kib()
    os.close(write_descriptor)
    os.wait()
    while count_huge_kib() < split_kib + 16_384:
        collapser.collapse_next_range()
"""


@pytest.mark.skipif(
    not are_huge_pages_allowed() or KERNEL_VERSION < (6, 1), reason="needs MADV_COLLAPSE"
)
def test_small_objects_move_into_huge_pages_once_each_forked_child_has_exited():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True, timeout=60)


@pytest.mark.parametrize(
    ("cpu_share", "range_count", "is_collapsed"), [(0.1, 63, False), (0.1, 64, True), (1, 1, True)]
)
def test_only_a_busy_or_large_process_is_collapsed(
    monkeypatch, cpu_share, range_count, is_collapsed
):
    clock, libc = Mock(), Mock()
    monkeypatch.setattr(huge_pages, "time", clock)
    monkeypatch.setattr(huge_pages, "_libc", libc)
    monkeypatch.setattr(huge_pages, "are_huge_pages_allowed", lambda: True)
    monkeypatch.setattr(huge_pages, "_has_child_process", lambda: False)
    monkeypatch.setattr(huge_pages, "_list_heap_ranges", lambda: [0] * range_count)
    clock.monotonic.return_value = clock.process_time.return_value = 100
    collapser = huge_pages.HeapCollapser()
    clock.monotonic.return_value += 2
    clock.process_time.return_value += 2 * cpu_share
    collapser.collapse_next_range()
    assert libc.madvise.called == is_collapsed


def test_collapser_takes_a_fifth_of_the_time_and_repeats_only_new_ranges(monkeypatch):
    clock, call_times_ms = Mock(time_ms=0), []
    clock.monotonic = clock.process_time = lambda: clock.time_ms / 1000

    def collapse_range(*_arguments):
        call_times_ms.append(clock.time_ms)
        clock.time_ms += 10

    monkeypatch.setattr(huge_pages, "time", clock)
    monkeypatch.setattr(huge_pages, "_libc", Mock(madvise=collapse_range))
    monkeypatch.setattr(huge_pages, "are_huge_pages_allowed", lambda: True)
    monkeypatch.setattr(huge_pages, "_has_child_process", lambda: False)
    monkeypatch.setattr(huge_pages, "_list_heap_ranges", lambda: range(3 + (clock.time_ms > 2000)))
    collapser = huge_pages.HeapCollapser()
    while clock.time_ms < 32_000:
        clock.time_ms += 1
        collapser.collapse_next_range()
    assert call_times_ms == pytest.approx(
        [1000, 1050, 1100, 2100, 31_100, 31_150, 31_200, 31_250], abs=40
    )


async def test_timer_collapses_every_range(monkeypatch):
    libc = Mock()
    monkeypatch.setattr(huge_pages, "_libc", libc)
    monkeypatch.setattr(huge_pages, "MIN_HEAP_BYTES", 0)
    monkeypatch.setattr(huge_pages, "are_huge_pages_allowed", lambda: True)
    monkeypatch.setattr(huge_pages, "_has_child_process", lambda: False)
    monkeypatch.setattr(huge_pages, "_list_heap_ranges", lambda: range(3))
    huge_pages.HeapCollapser().start_timer()
    await wait_until(lambda: libc.madvise.call_count >= 3)
