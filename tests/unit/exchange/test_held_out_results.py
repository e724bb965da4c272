"""The mean reward of a held-out set is that of the policy's honest samples, fast or slow."""

from contextlib import suppress

from rollex.protocol.commands import AddBan
from rollex.protocol.errors import RefusedError
from rollex.protocol.run import ProblemSet
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue

SETS = (ProblemSet("test", 500, 1000.0, is_held_out=True), ProblemSet("train", 500, 0.001))


@mark_known_issue("a ban does not correct the sums")
def test_a_ban_removes_unaudited_samples_from_the_mean():
    harness = Harness(problem_sets=SETS, verification=VerificationSettings(0, 0, probation_count=0))
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(4)
    harness.rescore_all()
    if harness.state.totals.held_out_counts != {"test": 4}:
        raise RuntimeError("the samples were not counted")
    harness.apply(AddBan(volunteer.worker_id, ""))
    assert not harness.state.totals.held_out_counts.get("test")


@mark_known_issue("a held-out sample has the staleness limit of a training sample")
def test_a_slow_sample_counts():
    harness = Harness(problem_sets=SETS, max_lag=0)
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease()
    harness.publish(2)
    with suppress(RefusedError):
        volunteer.submit(lease)
    harness.verify_all()
    assert harness.state.totals.held_out_counts == {"test": 1}
