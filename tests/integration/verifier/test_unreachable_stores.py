"""A verifier that reaches no store is unhealthy, and is not awaited if it can read no payload."""

from rollex.admin.health import find_health_problem
from rollex.cluster.local.processes import LocalCluster
from tests.integration.cluster.test_cell_operations import wait_for_cell
from tests.support.cluster import SYNTHETIC_RUN, train_steps
from tests.support.scenario import poll_until


async def test_verifiers_without_the_stores_of_cell_0(tmp_path):
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        ports = [port for name, port in cluster.admin_ports.items() if name.startswith("verifier")]
        store_names = [f"store-{index}" for index in range(3)]

        async def wait_for_health(condition):
            async def is_met():
                return all(
                    [
                        condition(await find_health_problem(cluster.config, "127.0.0.1", port))
                        for port in ports
                    ]
                )

            await poll_until(is_met)

        assert len(ports) == 2
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 0, lambda status: status.verifier_count)
        for name in store_names:
            await cluster.stop_process(name)
        await wait_for_health(lambda problem: "no blob store of cell 0" in str(problem))
        await wait_for_cell(cluster, 0, lambda status: not status.verifier_count)

        for name in store_names:
            cluster.start_process(name)
        await wait_for_health(lambda problem: problem is None)
        await wait_for_cell(cluster, 0, lambda status: status.verifier_count)
