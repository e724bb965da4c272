"""A follower whose applier has stopped must not buffer the log without bound."""

from random import Random
from unittest.mock import Mock

from rollex.consensus.config import Config
from rollex.consensus.durability import DurableState
from rollex.consensus.log import Entry, Position, Snapshot
from rollex.consensus.messages import Append, SnapshotChunk, VoteReply, VoteRequest
from rollex.ledger.replica.applier import Report
from rollex.ledger.replica.core import ReplicaCore
from rollex.ledger.replica.jobs import JobQueue
from rollex.ledger.replica.status import describe_waiting_reason
from tests.unit.consensus.test_scenarios import Nodes

CONFIG = Config(0, max_unapplied_bytes=10_000)


def create_follower():
    return ReplicaCore(CONFIG, DurableState(is_current=True), [], Random(0), now_ms=0)


def deliver_message(core, message):
    """Return whether the follower writes what it was sent. No job is ever reported."""
    core.node.receive(message)
    has_written = core.take_write() is not None
    if has_written:
        core.node.confirm_write()
    core.take_jobs()
    return has_written


def create_snapshot_message(index):
    return SnapshotChunk(1, 1, Snapshot(index, 1, 0, 1), 0, b"state")


def test_entries_after_an_unloaded_snapshot_count_as_backlog():
    core = create_follower()
    assert deliver_message(core, create_snapshot_message(100))
    entries = [Entry(1, 0, bytes(4000))]
    appends = [Append(1, 1, Position(1, index), entries, index + 1, 0) for index in range(100, 104)]
    assert [deliver_message(core, append) for append in appends] == [True, True, False, False]


def test_second_snapshot_waits_until_the_first_is_loaded():
    core = create_follower()
    jobs = []
    for index in 100, 200, 300:
        core.node.receive(create_snapshot_message(index))
        assert core.take_write() is not None
        core.node.confirm_write()
        jobs += core.take_jobs()
    assert [job.previous_index for job in jobs] == [100]
    core.handle_report(Report([], None, True, [], False, 0, {}))
    assert core.jobs.is_restoring
    assert [job.previous_index for job in core.take_jobs()] == [300]


def test_backlog_behind_a_received_snapshot_does_not_delay_that_snapshot():
    core = create_follower()
    core.node.receive(create_snapshot_message(100))
    entries = [Entry(1, 0, bytes(2 * CONFIG.max_unapplied_bytes))]
    assert deliver_message(core, Append(1, 1, Position(1, 100), entries, 101, 0))


def test_ledger_time_stops_while_the_leader_applies_nothing():
    nodes = Nodes()
    state = nodes.running[nodes.a].state
    jobs = JobQueue(state)

    def commit_for(duration_ms):
        for _ in range(duration_ms // 200):
            assert nodes.commit(b"tick")
        return state.log.get_entry(state.commit_index).time_ms

    assert commit_for(30_000) <= 5000
    for job in jobs.take_jobs({}):
        jobs.handle_report(Mock(results=[None] * len(job.entries), apply_time_s=0))
    assert commit_for(2000) > 6000


def test_follower_that_lags_has_a_waiting_reason():
    core = create_follower()
    entries = [Entry(1, 0, b""), Entry(1, 60_000, b"")]
    deliver_message(core, Append(1, 1, Position(0, 0), entries, 2, 0))
    assert "behind its log" in describe_waiting_reason(core, None)


def test_follower_with_a_full_backlog_votes_at_once_when_its_leader_is_lost():
    core = create_follower()
    entries = [Entry(1, 0, bytes(2 * CONFIG.max_unapplied_bytes))]
    deliver_message(core, Append(1, 1, Position(0, 0), entries, 1, 0))
    core.node.report_disconnect(1)
    deliver_message(core, VoteRequest(2, 2, 0, Position(1, 1), False, False))
    replies = [message for _, message in core.node.take_messages()]
    assert any(isinstance(reply, VoteReply) and reply.is_granted for reply in replies)


def test_follower_that_withholds_its_fsyncs_still_answers_its_leader():
    core = create_follower()
    entries = [Entry(1, 0, bytes(2 * CONFIG.max_unapplied_bytes))]
    deliver_message(core, Append(1, 1, Position(0, 0), [], 0, 0))
    core.node.take_messages()
    assert not deliver_message(core, Append(1, 1, Position(0, 0), entries, 1, 0))
    ((_, reply),) = core.node.take_messages()
    assert (reply.match_index, reply.durable_index) == (1, 0)


def test_follower_keeps_its_waiting_reason_until_it_has_caught_up():
    core = create_follower()
    entries = [Entry(1, time_ms, b"") for time_ms in (0, 55_000, 60_000)]
    deliver_message(core, Append(1, 1, Position(0, 0), entries, 3, 0))
    reasons = []
    for applied_time_ms in 0, 55_000, 60_000, 55_000:
        core.node.state.applied_time_ms = applied_time_ms
        core.run_timers()
        reasons.append(describe_waiting_reason(core, None))
    assert ["behind its log" in reason for reason in reasons] == [True, True, False, False]
