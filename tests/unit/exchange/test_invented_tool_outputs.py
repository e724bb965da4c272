"""Two hosts that repeat a rescore should refute a lenient host's pass of a forged tool output."""

import pytest

from rollex.protocol.commands import Certainty, Outcome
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
