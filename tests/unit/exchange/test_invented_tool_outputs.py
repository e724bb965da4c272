"""Two hosts that repeat a rescore should refute a lenient host's pass of a forged tool output."""

import pytest

from rollex.protocol.commands import Certainty, Outcome
from rollex.protocol.samples import SampleState
from tests.support.known_issues import mark_known_issue
from tests.support.voters import FIRST, SECOND, THIRD, Scenario

FORGERY_COUNT = 32


@pytest.mark.parametrize(
    "certainty",
    [
        pytest.param(Certainty.REPRODUCIBLE, id="altered"),
        pytest.param(
            Certainty.VARIABLE,
            id="invented",
            marks=mark_known_issue("a doubt that a tool timeout may explain refutes no pass"),
        ),
    ],
)
def test_repeats_stop_forged_tool_outputs_that_the_first_host_passes(certainty):
    """A program that never ends has no output on an honest host, so the doubt is `VARIABLE`.

    One such episode resembles an honest one on slow standbys. Here each of a worker's episodes is
    doubted, and none of another worker's.
    """
    scenario = Scenario(False, "abc", standby_hosts="bc")
    honest = scenario.add_volunteer()
    scenario.cast_vote(FIRST, Outcome.PASS)
    forger_id, trained_counts = scenario.volunteer.worker_id, []
    for _ in range(FORGERY_COUNT):
        honest.submit_samples(1)
        scenario.cast_votes(FIRST, scenario.take_samples(FIRST), False)
        for host in (SECOND, THIRD, SECOND):
            for sample in scenario.take_samples(host):
                if sample.worker_id == forger_id:
                    scenario.cast_votes(
                        host, [sample], False, Outcome.DOUBTFUL, certainty=certainty
                    )
                else:
                    scenario.cast_votes(host, [sample], False)
        trained_counts.append(sum(each.worker_id == forger_id for each in scenario.consume()))
        scenario.publish()
        scenario.advance_while_polling(1)
        for lease in scenario.volunteer.request_grant(1).leases:
            scenario.volunteer.submit(lease)
    assert sum(trained_counts[FORGERY_COUNT // 2 :]) == 0


@pytest.mark.parametrize(
    ("standby_hosts", "hosts", "certainty", "is_charged"),
    [
        ("bc", "bc", Certainty.VARIABLE, False),
        ("bc", "bc", Certainty.REPRODUCIBLE, True),
        ("bc", "ab", Certainty.VARIABLE, True),
        ("abc", "bc", Certainty.VARIABLE, True),
    ],
)
def test_timeouts_of_standbys_alone_are_no_lost_leases(standby_hosts, hosts, certainty, is_charged):
    scenario = Scenario(False, "abc", standby_hosts=standby_hosts)
    if FIRST in hosts:
        scenario.cast_vote(FIRST, Outcome.DOUBTFUL, certainty=certainty)
    scenario.advance_while_polling(15, hosts)
    loss_rate = scenario.worker.loss_rate
    for host in hosts.replace(FIRST, ""):
        scenario.take_and_vote(host, Outcome.DOUBTFUL, certainty=certainty)
    assert scenario.sample_state is SampleState.REJECTED
    assert (scenario.worker.loss_rate > loss_rate) == is_charged
    assert scenario.worker.worker_id in scenario.verification.rejection_debts


@mark_known_issue("bug 536: two timeouts reject a sample that the first host would pass")
def test_an_episode_that_only_slow_standbys_have_run_is_not_rejected():
    scenario = Scenario(False, "abc", standby_hosts="bc")
    scenario.advance_while_polling(15, "bc")
    for host in (SECOND, THIRD):
        scenario.take_and_vote(host, Outcome.DOUBTFUL, certainty=Certainty.VARIABLE)
    assert scenario.sample_state is not SampleState.REJECTED
