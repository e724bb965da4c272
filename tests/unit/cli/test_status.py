from rollex.cli.status import _describe_run
from rollex.protocol.queries import GetStatus
from tests.support.exchange import Harness


def test_status_shows_why_a_run_has_no_samples():
    status = Harness().exchange.query(GetStatus())
    status.closed_tasks = [(16, 2), (17, 2), (40, 5)]
    status.totals.closed_task_count = 3
    status.totals.lost_lease_counts = {"failed": 9, "released": 0}
    status.totals.score_status_counts = {"error": 4}
    fields = _describe_run(status)
    assert fields["closed tasks"] == "3, most recently of problems [2, 5]"
    assert (fields["lost leases"], fields["scores"]) == ("9 failed", "4 error")
