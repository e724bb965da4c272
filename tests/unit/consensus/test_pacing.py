"""Urgent commands pass the others while the applier is predicted to be busy."""

from types import SimpleNamespace

import pytest

from rollex.ledger.replica_calls import Call
from rollex.ledger.replica_pacing import MAX_PREDICTED_QUEUE_MS, ApplierPacer
from rollex.ledger.replica_protocol import NOT_LEADER
from rollex.ledger.replica_requests import LeaderRequests


def create_requests():
    """Return the requests of a leader whose applier has 50 ms of work, its state and its log."""
    log, state = [], SimpleNamespace(now_ms=0)
    leader = SimpleNamespace(
        can_propose=True, propose=lambda command: log.append(command) or len(log)
    )
    requests = LeaderRequests(leader, state, SimpleNamespace(query_count=0))
    requests.pacer.record_job(entry_count=100, duration_ms=50)
    return requests, state, log


def create_call(command, *, is_urgent=False, on_reply=None):
    return Call(SimpleNamespace(reply=on_reply), False, command, 0, True, is_urgent)


def test_urgent_command_passes_deferred_ones_which_keep_their_order():
    requests, state, log = create_requests()
    requests.add_call(create_call(b"first"))
    requests.add_call(create_call(b"urgent", is_urgent=True))
    requests.add_call(create_call(b"second"))
    requests.propose_commands()
    assert log == [b"urgent"]

    state.now_ms = 50
    requests.propose_commands()
    assert log == [b"urgent", b"first", b"second"]
    assert requests.queued_bytes == 0


def test_deferred_command_is_redirected_when_the_term_ends():
    (requests, _, _), replies = create_requests(), []
    requests.add_call(create_call(b"deferred", on_reply=replies.append))
    requests.propose_commands()
    requests.redirect_calls()
    assert replies == [NOT_LEADER]


def test_backlog_raises_a_prediction_that_is_too_low():
    pacer = ApplierPacer()
    pacer.record_job(entry_count=100, duration_ms=100)
    assert pacer.get_delay_ms(now_ms=1000) <= 0
    pacer.record_backlog(entry_count=40, now_ms=1000)
    assert pacer.get_delay_ms(now_ms=1000) == 40 - MAX_PREDICTED_QUEUE_MS


def test_index_gap_of_a_restored_snapshot_does_not_defer_commands_for_ever():
    requests, state, log = create_requests()
    requests.pacer.record_backlog(entry_count=10**15, now_ms=0)
    requests.add_call(create_call(b"deferred"))
    state.now_ms = 1000
    requests.propose_commands()
    assert log == [b"deferred"]


def test_slow_batches_keep_the_applier_busy_until_the_next_one():
    requests, state, log = create_requests()
    for _ in range(20_000):
        requests.add_call(create_call(b"deferred"))
    for state.now_ms in range(0, 5000, 50):
        requests.propose_commands()
    proposed_count = len(log)
    for state.now_ms in range(5000, 6000, 50):
        requests.propose_commands()
    # Each command takes 0.5 ms, so one second has room for 2,000.
    assert len(log) - proposed_count == pytest.approx(2000, rel=0.01)
