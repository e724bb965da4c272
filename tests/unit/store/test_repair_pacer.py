"""The pacer on a simulated link, which divides its rate equally between busy flows."""

from collections import deque

import pytest

from rollex.ledger.blobstore.repair import REQUEST_BYTES
from rollex.ledger.blobstore.repair_pacer import LOG_STALL_RANGE_S, RepairPacer

STEP_S = 0.002
DURATION_S = 60


def simulate_link(link_rate, put_rate, round_trip_s, reply_bytes=REQUEST_BYTES):
    """Return the shares of the link that repair and the puts got. Rates are in bytes a second."""
    pacer, arrival_times_s = RepairPacer(), deque()
    put_backlog = put_bytes = repair_bytes = partial_bytes = 0.0
    for step in range(int(DURATION_S / STEP_S)):
        now_s, capacity = step * STEP_S, link_rate * STEP_S
        while pacer.can_request(now_s):
            pacer.record_request(reply_bytes)
            arrival_times_s.append(now_s + round_trip_s)
        put_backlog += put_rate * STEP_S
        is_repairing = bool(arrival_times_s) and arrival_times_s[0] <= now_s
        sent_bytes = min(put_backlog, capacity / 2 if is_repairing else capacity)
        put_backlog, put_bytes = put_backlog - sent_bytes, put_bytes + sent_bytes
        pacer.record_put(int(sent_bytes))
        partial_bytes += (capacity - sent_bytes) * is_repairing
        while partial_bytes >= reply_bytes and arrival_times_s and arrival_times_s[0] <= now_s:
            arrival_times_s.popleft()
            partial_bytes, repair_bytes = partial_bytes - reply_bytes, repair_bytes + reply_bytes
            pacer.record_reply(reply_bytes, reply_bytes, now_s)
    return repair_bytes / link_rate / DURATION_S, put_bytes / link_rate / DURATION_S


@pytest.mark.parametrize("link_rate", [2.5e6, 125e6])
@pytest.mark.parametrize("reply_bytes", [REQUEST_BYTES, 8 * 2**20])
def test_repair_fills_a_distant_link(link_rate, reply_bytes):
    repair_share, _ = simulate_link(link_rate, 0, 0.08, reply_bytes)
    assert repair_share > 0.9


def test_repair_uses_most_of_what_the_puts_leave():
    repair_share, put_share = simulate_link(12.5e6, 0.4 * 12.5e6, 0.08)
    assert put_share > 0.39
    assert repair_share > 0.45


def test_repair_yields_to_puts_that_fill_the_link_but_does_not_stop():
    repair_share, put_share = simulate_link(2.5e6, 5e6, 0.0)
    assert put_share > 0.85
    assert repair_share > 0.04


def test_repair_pauses_for_a_limited_time_while_the_log_stands_still():
    pacer, (min_stall_s, max_stall_s) = RepairPacer(), LOG_STALL_RANGE_S
    pacer.record_log_progress(0)
    assert pacer.can_request(0.9 * min_stall_s)
    assert not pacer.can_request(1.1 * min_stall_s)
    pacer.record_log_progress(2)
    assert pacer.can_request(2)
    assert not pacer.can_request(2 + 0.9 * max_stall_s)
    assert pacer.can_request(2 + 1.1 * max_stall_s)
