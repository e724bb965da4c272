"""The order in which a leader proposes commands and ticks."""

from random import Random
from types import SimpleNamespace

import pytest

from rollex.consensus.config import Config
from rollex.consensus.durability import DurableState
from rollex.consensus.leader import Leader
from rollex.consensus.log import Snapshot
from rollex.consensus.messages import AppendReply
from rollex.ledger.client.replica_protocol import NOT_LEADER
from rollex.ledger.replica.applier import Report
from rollex.ledger.replica.calls import Call
from rollex.ledger.replica.core import ReplicaCore
from rollex.protocol.envelopes import decode_log_command


def create_leader():
    core = ReplicaCore(Config(0), DurableState(is_current=True), [], Random(0), now_ms=0)
    core.node.leader = Leader(core.node.state)
    return core


def create_call(command, reveal_count=0, on_reply=None):
    return Call(SimpleNamespace(reply=on_reply), False, command, 0, True, reveal_count)


def list_commands(core):
    return [entry.command for entry in core.node.state.log.get_entries(2)]


def test_reveals_never_overtake_a_seal():
    core = create_leader()
    commands = [b"intake"] * 100 + [b"seal"] + [b"intake"] * 100
    for command in commands:
        core.handle_call(create_call(command, reveal_count=int(command == b"intake")))
    core.advance_time(1)
    assert list_commands(core)[: len(commands)] == commands


def test_queued_command_is_redirected_when_the_term_ends():
    core, replies = create_leader(), []
    core.handle_call(create_call(b"seal", on_reply=replies.append))
    core.node.leader = None
    core.advance_time(1)
    assert replies == [NOT_LEADER]


@pytest.mark.parametrize("reveal_count", [70, 190, 2048])
def test_ticks_can_release_samples_faster_than_they_are_revealed(reveal_count):
    core = create_leader()
    for now_ms in range(0, 500, 5):
        core.handle_call(create_call(b"intake", reveal_count))
        core.advance_time(now_ms)
    core.advance_time(600)
    commands = list_commands(core)
    assert commands.count(b"intake") == 100
    limits = [decode_log_command(data).command.limit for data in commands if data != b"intake"]
    assert sum(limits) > 100 * reveal_count


def test_snapshots_wait_only_for_a_follower_that_is_receiving_the_current_one():
    core = create_leader()
    leader, state = core.node.leader, core.node.state
    state.log.reset_to_snapshot(Snapshot(100, state.term, 0, 2))
    assert all(follower.needs_snapshot for follower in leader.followers.values())
    assert not leader.is_sending_snapshot
    leader.followers[1].handle_reply(AppendReply(1, state.term, 1, True, 0, 0, 0, None, 100, 1))
    assert leader.is_sending_snapshot
    leader.followers[1].handle_reply(AppendReply(1, state.term, 1, True, 0, 100, 100, None, 0, 0))
    assert not leader.is_sending_snapshot


def test_tick_carries_the_delays_of_the_leader_and_of_the_more_current_follower():
    core = create_leader()
    leader, state = core.node.leader, core.node.state
    jobs = []

    def commit_tick(now_ms):
        core.advance_time(now_ms)
        core.take_write()
        core.node.confirm_write()
        index = state.log.last_index
        for sender, lag_ms in (1, 9000), (2, 700):
            time_ms = state.log.get_entry(index).time_ms - lag_ms
            reply = AppendReply(sender, state.term, 1, True, 0, index, index, None, 0, 0, time_ms)
            leader.handle_reply(reply)
        jobs.extend(core.take_jobs())
        return decode_log_command(list_commands(core)[-1]).command

    ticks = [commit_tick(now_ms) for now_ms in range(200, 8001, 200)]
    assert (ticks[0].apply_delay_ms, ticks[-1].apply_delay_ms) == (0, 7800)
    assert ticks[-1].follower_delay_ms == 700
    for job in jobs:
        core.handle_report(Report([b""] * len(job.entries), None, True, [], False, 0, {}))
    assert commit_tick(8200).apply_delay_ms == 0


@pytest.mark.parametrize(("is_urgent", "max_delay_ms"), [(False, 15), (True, 0)])
def test_busy_leader_delays_the_next_batch_unless_a_command_is_urgent(is_urgent, max_delay_ms):
    core = create_leader()
    for _ in range(100):
        core.handle_call(create_call(b"first"))
    core.advance_time(200)
    call = create_call(b"second")
    call.is_urgent = is_urgent
    core.handle_call(call)
    assert max(0, core.batch_delay_ms) == max_delay_ms
    core.advance_time(200 + max_delay_ms)
    assert b"second" in list_commands(core)


def test_lone_client_waits_for_no_batch():
    core = create_leader()
    for count in range(1, 6):
        core.handle_call(create_call(b"command"))
        core.advance_time(200)
        assert list_commands(core).count(b"command") == count
