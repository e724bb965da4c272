"""How a node that lacks its copy of the data is reported."""

import pytest

from rollex.admin.status import CellStatus, ClusterStatus
from rollex.dashboard.metrics import ClusterCollector
from rollex.ledger.client.replica_protocol import STORE_BEHIND_REASON, NodeStatus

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


def test_metrics_count_a_store_that_lacks_blobs():
    status = ClusterStatus([CellStatus(None, [HEALTHY, HEALTHY, BEHIND])])
    values = {
        each.name: each.samples[0].value for each in ClusterCollector(lambda: status).collect()
    }
    assert (values["rollex_cluster_serving_nodes"], values["rollex_cluster_overdue_blobs"]) == (
        2,
        7,
    )
