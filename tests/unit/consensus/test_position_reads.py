"""The root's leader answers a cell's read of its position without its applier's queue."""

from unittest.mock import Mock

import msgspec
import pytest

from rollex.consensus.messages import AppendReply
from rollex.ledger.client.replica_protocol import DONE
from rollex.ledger.replica.applier import Report
from rollex.ledger.replica.calls import Call
from rollex.protocol.queries import RunPosition
from tests.unit.consensus.test_pacing import create_call, create_leader

POSITION = RunPosition(b"run", (0, 1, 7))


def confirm_round(core):
    """Commit the log, confirm the latest read round, and return the applier's new jobs."""
    core.advance_time(0)
    messages = core.node.take_messages()
    if core.take_write() is not None:
        core.node.confirm_write()
    state, read_round = core.node.state, messages[-1][1].read_round
    index = state.log.last_index
    core.node.receive(AppendReply(1, state.term, 1, True, read_round, index, index, None, 0, 0))
    return core.take_jobs()


def report_jobs(core, jobs, abandoned_cell_indexes=()):
    for job in jobs:
        report = Report([b""] * len(job.entries), None, True, [], False, 0, {})
        report.run_position, report.abandoned_cell_indexes = POSITION, [*abandoned_cell_indexes]
        core.handle_report(report)


def start_read(core):
    call = Call(Mock(), True, b"read", 0, True, 0, reading_cell_index=1)
    core.handle_call(call)
    return call.responder


def test_read_waits_for_a_quorum_but_not_for_unapplied_commands():
    core = create_leader()
    report_jobs(core, confirm_round(core))
    core.handle_call(create_call(b"slow command"))
    assert confirm_round(core)
    responder = start_read(core)
    core.take_jobs()
    responder.reply.assert_not_called()
    assert confirm_round(core) == []
    responder.reply.assert_called_once_with(DONE, msgspec.msgpack.encode(POSITION))


@pytest.mark.parametrize("is_abandoned", [False, True], ids=["new leader", "abandoned cell"])
def test_read_goes_to_the_applier_if_the_last_report_does_not_answer_it(is_abandoned):
    core = create_leader()
    core.jobs.run_position = POSITION
    jobs = confirm_round(core)
    if is_abandoned:
        report_jobs(core, jobs, [1])
    responder = start_read(core)
    assert [job.queries for job in confirm_round(core)] == [[b"read"]]
    responder.reply.assert_not_called()
