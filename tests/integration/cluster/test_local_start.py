"""When `LocalCluster.start` returns."""

from rollex.cluster.local.processes import LocalCluster
from tests.support.cluster import SYNTHETIC_RUN


async def test_start_waits_for_two_stores(tmp_path):
    cluster = LocalCluster(tmp_path, overrides=SYNTHETIC_RUN)
    for name in ("store-0", "store-1"):
        process = cluster.processes[name]
        process.command = ["sh", "-c", 'sleep 3; exec "$@"', "sh", *process.command]
    async with cluster:
        nodes = filter(None, await cluster.ledger.get_node_statuses())
        assert sum(node.is_store_registered for node in nodes) >= 2
