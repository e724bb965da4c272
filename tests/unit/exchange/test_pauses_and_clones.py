"""Limits on a worker that returns its leases often, or whose identity is cloned."""

import pytest

from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import HEARTBEAT_INTERVAL_S, MAX_SESSIONS_PER_WORKER
from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the ledger cannot tell a pause from withholding")
def test_returned_leases_pause_a_worker_for_at_most_four_steps():
    harness, step_counts = Harness(), []
    volunteer = harness.add_volunteer(slot_count=1)
    state = harness.state
    worker, state.step_duration_ms = state.workers[volunteer.worker_id], 500
    for _ in range(6):
        for lease in volunteer.request_grant(4).leases:
            volunteer.release(lease)
        pause_ms = worker.throttled_until_ms - state.time_ms
        step_counts.append(pause_ms / state.step_duration_ms)
        harness.advance_time(pause_ms / 1000)
    assert step_counts == pytest.approx([1, 2, 4, 4, 4, 4], abs=0.1)


def test_session_beyond_the_limit_replaces_only_a_silent_one():
    harness = Harness()
    _, *live = [harness.add_volunteer("clone") for _ in range(MAX_SESSIONS_PER_WORKER)]
    harness.advance_time(HEARTBEAT_INTERVAL_S)
    with pytest.raises(RefusedError, match="with this identity"):
        harness.add_volunteer("clone")
    for clone in live:
        clone.request_grant(0)
    harness.advance_time(HEARTBEAT_INTERVAL_S)
    live.append(harness.add_volunteer("clone"))
    assert harness.state.sessions.keys() == {clone.session_id for clone in live}
