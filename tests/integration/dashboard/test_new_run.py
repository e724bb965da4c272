import json

from rollex import connect_learner
from rollex.admin.status import get_cluster_status
from rollex.cluster.clients import open_clients
from rollex.cluster.config.schema import load_config
from rollex.cluster.local.processes import LocalCluster
from rollex.dashboard.monitor import Monitor
from tests.support.cluster import SYNTHETIC_RUN, build_trainer_state, run_rollex, start_worker
from tests.support.scenario import WAIT_TIMEOUT_S


async def test_a_running_dashboard_shows_the_new_runs_prompts_and_steps(tmp_path, monkeypatch):
    monkeypatch.setattr("rollex.dashboard.monitor.DOCUMENT_LIFETIME_S", 0)
    monkeypatch.setattr("rollex.dashboard.monitor.READ_TIMEOUT_S", WAIT_TIMEOUT_S)
    async with (
        LocalCluster(tmp_path, overrides=SYNTHETIC_RUN, is_restarted=True) as cluster,
        open_clients(load_config(cluster.config_path)) as clients,
    ):
        await start_worker(cluster, "laptop", "ana")
        monitor = Monitor(clients)
        for run_index, environment in enumerate(["arithmetic", "stack"]):
            if run_index:
                await run_rollex("run", "new", "--yes", "--config", cluster.directory)
            overrides = {"run.environment": {"name": environment}}
            state = build_trainer_state(run_index + 1)
            async with connect_learner(cluster.config_path, overrides) as client:
                await client.open_session(lambda: build_trainer_state(0))
                samples = [s async for batch in client.stream_batches() for s in batch.samples]
                await client.publish_version(state)
            monitor.status = await get_cluster_status(clients)
            overview = json.loads(await monitor.overview.get_body())
            shown = {(sample["sample_id"], sample["prompt"]) for sample in overview["samples"]}
            assert shown
            assert shown <= {(s.record.sample_id, s.problem.prompt) for s in samples}
            assert overview["learning"][-1]["metrics"] == state.metrics
