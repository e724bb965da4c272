import collections

from rollex.cluster.local.processes import LocalCluster
from tests.support.cluster import (
    SYNTHETIC_RUN,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
)
from tests.support.scenario import poll_until


async def test_the_same_workers_outlast_a_task_change_a_rotation_and_a_new_run(tmp_path):
    overrides = SYNTHETIC_RUN | {
        "run.verification.min_audit_rate": 1.0,
        "run.verification.max_audit_rate": 1.0,
    }
    async with LocalCluster(tmp_path, overrides=overrides, is_restarted=True) as cluster:
        flags = ["--config", cluster.directory]
        records = []

        async def train_on_both_workers(temperature):
            first_index = len(records)

            async def has_trained_on_both():
                records.extend(s.record for s in await train_steps(cluster.config_path, 8))
                recent = records[first_index:]
                return (
                    len({r.worker_id for r in recent if r.sampling.temperature == temperature}) == 2
                )

            await poll_until(has_trained_on_both)

        await start_worker(cluster, "laptop", "ana")
        await start_worker(cluster, "desktop", "bo")
        await train_on_both_workers(1.0)
        await run_rollex("run", "change", "temperature=0.5", *flags)
        await train_on_both_workers(0.5)
        await run_rollex("credentials", "prepare-root", *flags)
        for command, temperature in (("rotate", 0.25), ("retire", 0.75)):
            await run_rollex("credentials", command, *flags)
            # The temperature identifies the samples that were leased after the command.
            await run_rollex("run", "change", f"temperature={temperature}", *flags)
            await train_on_both_workers(temperature)
        await run_rollex("run", "new", "--yes", *flags)
        await train_on_both_workers(1.0)

        assert await run_rollex_json("ban", "list", *flags) == []
        expected_counts = collections.Counter(record.worker_id for record in records)
        accounts = await run_rollex_json("account", "list", *flags)
        assert sorted(a["consumed_count"] for a in accounts) == sorted(expected_counts.values())
        workers = [p for name, p in cluster.processes.items() if name.startswith("worker-")]
        assert [(worker.crash_count, worker.exit_code) for worker in workers] == [(0, None)] * 2
