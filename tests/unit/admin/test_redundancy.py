"""How a node that lacks its copy of the data is reported."""

import pytest

from rollex.admin.status import CellStatus, ClusterStatus
from rollex.dashboard.metrics import ClusterCollector
from rollex.ledger.client.replica_protocol import STORE_BEHIND_REASON, NodeStatus
from rollex.protocol.commands import Outcome, ReportVerdicts, Verdict
from rollex.protocol.limits import LOST_PAYLOAD_REPORT_MS
from rollex.protocol.queries import GetStatus
from rollex.protocol.samples import SampleState
from tests.support.exchange import HOST, Harness

HEALTHY = NodeStatus(0, "leader", is_store_silent=False)
BEHIND = NodeStatus(
    2, "follower", waiting_reason=STORE_BEHIND_REASON, is_store_silent=False, overdue_blob_count=7
)


@pytest.mark.parametrize(
    ("node", "problem"),
    [
        (HEALTHY, None),
        (None, "node 2 does not answer"),
        (NodeStatus(2, "follower", overdue_blob_count=7), "node 2 has no running blob store"),
        (BEHIND, "node 2 lacks a verified copy of 7 blobs"),
        (
            NodeStatus(2, "recovering", waiting_reason="copying the log", is_store_silent=False),
            "node 2 is not in service",
        ),
    ],
)
def test_status_names_the_node_without_a_copy(node, problem):
    status = ClusterStatus([CellStatus(None, [HEALTHY, HEALTHY, node])])
    assert status.redundancy_problem == problem


@pytest.mark.parametrize(("role", "is_reported"), [("leader", True), ("follower", False)])
def test_status_reports_the_blobs_that_no_store_has(role, is_reported):
    node = NodeStatus(2, role, is_store_silent=False, lost_blob_count=3)
    problem = ClusterStatus([CellStatus(None, [HEALTHY, HEALTHY, node])]).redundancy_problem
    assert ("no store has a copy of 3 blobs" in (problem or "")) == is_reported


@pytest.mark.parametrize("reader", ["learner", "verifier"])
def test_sample_without_a_payload_is_reported_for_an_hour(reader):
    harness = Harness()
    [lease] = harness.add_volunteer().submit_samples(1)
    if reader == "learner":
        harness.verify_all()
        harness.seal_samples([], unreadable_sample_ids=harness.claim_samples()[0])
    while harness.get_sample_state(lease) is not SampleState.REJECTED:
        [sample] = harness.take_checks(audit_count=0).rescores
        verdict = Verdict(sample.sample_id, False, Outcome.ERROR, 0.0, "no payload", sample)
        harness.apply(ReportVerdicts(HOST, 1, [verdict]))

    def get_problem():
        status = harness.exchange.query(GetStatus())
        assert status.lost_payload_count == 1
        return ClusterStatus([CellStatus(status, [HEALTHY] * 3)]).redundancy_problem

    assert "no store has their payloads" in get_problem()
    harness.advance_time(LOST_PAYLOAD_REPORT_MS / 1000)
    assert get_problem() is None


def test_metrics_count_a_store_that_lacks_blobs():
    status = ClusterStatus([CellStatus(None, [HEALTHY, HEALTHY, BEHIND])])
    values = {
        each.name: each.samples[0].value for each in ClusterCollector(lambda: status).collect()
    }
    assert (values["rollex_cluster_serving_nodes"], values["rollex_cluster_overdue_blobs"]) == (
        2,
        7,
    )
