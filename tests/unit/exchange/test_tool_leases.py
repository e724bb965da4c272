"""Leases of problems that need tools, and the cost of an irreproducible episode."""

from rollex.protocol.commands import ChangeTask, Outcome
from rollex.protocol.messages import WaitReason
from rollex.protocol.queries import GetStatus
from rollex.protocol.run import PluginSpec, ProblemSet
from rollex.protocol.samples import SampleState
from rollex.protocol.task_changes import TaskChange
from tests.support.exchange import Harness

SETS = (ProblemSet("plain", 500, 1.0), ProblemSet("tools", 500, 50.0, needs_tools=True))


def test_session_without_tools_gets_no_new_open_or_reopened_task_that_needs_them():
    harness = Harness(
        problem_sets=SETS, group_size=4, min_batch_samples=200, environment=PluginSpec("mix")
    )
    capable, limited = harness.add_volunteer(), harness.add_volunteer()
    limited.lacks_tools = True
    limited.attach([])
    leases = capable.request_grant(60).leases
    assert sum(lease.problem_index >= 500 for lease in leases) > 40
    for lease in leases[:10]:
        capable.release(lease)
    harness.advance_time_while_online(6)

    leases = limited.request_grant(20).leases

    assert len(leases) == 20
    assert all(lease.problem_index < 500 for lease in leases)
    harness.apply(ChangeTask(TaskChange(0, set_weights={"plain": 0})))
    grant = limited.request_grant(1)
    assert (grant.leases, grant.wait_reason) == ([], WaitReason.NEEDS_TOOLS)


def test_worker_that_spoils_a_quarter_of_its_episodes_is_throttled_and_not_banned():
    harness = Harness(min_batch_samples=200)
    volunteer = harness.add_volunteer(slot_count=4)
    for index in range(100):
        if not (grant := volunteer.request_grant(1)).leases:
            break
        volunteer.submit(lease := grant.leases[0])
        is_spoiled = index % 4 == 3
        outcome = Outcome.DOUBTFUL if is_spoiled else Outcome.PASS
        harness.report_verdicts(harness.take_checks().rescores, False, outcome)
        assert (harness.get_sample_state(lease) is SampleState.REJECTED) == is_spoiled
    assert grant.wait_reason is WaitReason.THROTTLED
    assert not harness.exchange.query(GetStatus()).banned_worker_count
