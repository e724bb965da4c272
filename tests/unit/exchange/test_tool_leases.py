"""Leases of problems that need tools, and the cost of an irreproducible episode."""

import pytest

from rollex.protocol.commands import ChangeTask, Outcome
from rollex.protocol.messages import WaitReason
from rollex.protocol.queries import GetStatus
from rollex.protocol.run import PluginSpec, ProblemSet
from rollex.protocol.samples import SampleState
from rollex.protocol.task_changes import TaskChange
from tests.support.exchange import Harness

SETS = (ProblemSet("plain", 500, 1.0), ProblemSet("tools", 500, 50.0, needs_tools=True))


def create_mix_harness(**settings):
    return Harness(problem_sets=SETS, group_size=4, environment=PluginSpec("mix"), **settings)


def add_volunteer_without_tools(harness):
    volunteer = harness.add_volunteer()
    volunteer.lacks_tools = True
    volunteer.attach([])
    return volunteer


def test_session_without_tools_gets_no_new_open_or_reopened_task_that_needs_them():
    harness = create_mix_harness(min_batch_samples=200)
    capable, limited = harness.add_volunteer(), add_volunteer_without_tools(harness)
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


@pytest.mark.parametrize("max_lag", [0, 4])
def test_tasks_that_no_session_can_run_do_not_fill_the_task_limit(max_lag):
    harness = create_mix_harness(max_lag=max_lag, min_batch_samples=16, max_batch_samples=16)
    capable, limited = harness.add_volunteer(), add_volunteer_without_tools(harness)
    leases = capable.request_grant(64).leases
    for lease in leases:
        capable.release(lease)
    harness.advance_time(6)

    for _ in range(3):
        while granted := limited.request_grant(16).leases:
            for lease in granted:
                limited.submit(lease)
        harness.verify_all()
        assert len(harness.consume(max_count=16)) == 16
        harness.publish()

    returned = harness.add_volunteer().request_grant(4).leases
    assert returned
    assert {each.task_id // 4 for each in returned} <= {each.task_id // 4 for each in leases}


def test_faster_session_without_tools_puts_no_session_with_tools_on_standby():
    harness = create_mix_harness(min_batch_samples=8, max_batch_samples=8)
    limited, capable = add_volunteer_without_tools(harness), harness.add_volunteer()
    for volunteer, duration_s in ((limited, 0.1), (capable, 2)):
        lease = volunteer.take_lease()
        harness.advance_time(duration_s)
        volunteer.submit(lease)
    harness.state.scheduling.standby_speed_ratio = 1.0
    limited.request_grant(12)

    assert capable.request_grant(1).wait_reason is None
