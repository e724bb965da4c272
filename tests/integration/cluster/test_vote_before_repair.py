"""An emptied node votes before it has its blobs, because the ledger has no quorum otherwise."""

import shutil

from tests.support.cluster import train_steps
from tests.support.scenario import poll_until


async def test_early_vote_loses_no_blob_and_the_node_stays_unhealthy(cluster):
    async def wait_for_first_node(condition):
        async def get_matching_status():
            status = (await cluster.ledger.get_node_statuses())[0]
            return status if status is not None and condition(status) else None

        return await poll_until(get_matching_status)

    async def are_all_in_service():
        return all(n and not n.waiting_reason for n in await cluster.ledger.get_node_statuses())

    await poll_until(are_all_in_service)
    # Only stores 0 and 1 get the run's weights, checkpoint and problems.
    await cluster.stop_process("store-2")
    await train_steps(cluster.config_path, 0)
    for name in ("ledger-0", "store-1"):
        await cluster.stop_process(name)
    shutil.rmtree(cluster.get_data_directory("ledger-0"))
    for name in ("ledger-0", "store-2"):
        cluster.start_process(name)
    await wait_for_first_node(lambda status: status.is_store_registered)

    await cluster.stop_process("replica-1")
    status = await wait_for_first_node(lambda status: status.role != "recovering")
    assert status.waiting_reason is not None

    cluster.start_process("ledger-1")
    await wait_for_first_node(lambda status: status.waiting_reason is None)
    for name in ("store-1", "store-2"):
        await cluster.stop_process(name)
    await train_steps(cluster.config_path, 0)
