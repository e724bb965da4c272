"""Records a release's directory for tests/integration/cluster/test_upgrade.py.

In that release's checkout, run `PYTHONPATH=. python PATH/TO/create_directory.py ROLLEX OUTPUT`,
with the `rollex` program of its barrier release.
The archive has a killed local cluster of two cells, its backup, and under prepared/ the replicas'
directories after `rollex ledger prepare-upgrade`.
"""

import asyncio
import hashlib
import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from rollex.cluster.local.processes import LocalCluster
from tests.support.cluster import (
    SYNTHETIC_RUN,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
)
from tests.support.scenario import poll_until

BATCH_SAMPLE_COUNT = 32
SETTINGS = SYNTHETIC_RUN | {
    "run.min_batch_samples": BATCH_SAMPLE_COUNT,
    "run.max_batch_samples": BATCH_SAMPLE_COUNT,
    "verifier.process_count": 1,
    "ledger.marker_directory": "markers",
}
LISTED_FIELDS = {
    "ban list": "worker_id public_key account cause detail version",
    "invite list": "invite_id label account use_count is_revoked",
    "account list": "name consumed_count consumed_token_count",
    "account machines": "worker_id public_key name account is_banned consumed_count",
}
EXPORTED_FIELDS = ["sample_id", "worker_id", "step", "reward", "token_ids", "log_probabilities"]


async def read_expected_output(directory):
    flags, expected = ["--config", directory], {}
    for command, fields in LISTED_FIELDS.items():
        rows = await run_rollex_json(*command.split(), *flags)
        expected[command] = [{key: row[key] for key in fields.split()} for row in rows]
    status = await run_rollex_json("status", *flags)
    expected["status"] = {key: status[key] for key in ("run_id", "version")}
    await run_rollex("export", path := directory / "export.jsonl", *flags)
    rows = [json.loads(line) for line in path.read_text().splitlines()]
    values = json.dumps([[row[key] for key in EXPORTED_FIELDS] for row in rows])
    digest = hashlib.sha256(values.encode()).hexdigest()
    return expected | {"export": {"count": len(rows), "fields": EXPORTED_FIELDS, "sha256": digest}}


async def record_cluster(directory):
    async def has_samples(*states, count):
        status = await run_rollex_json("status", "--config", directory)
        return sum(status["sample_counts"][state] for state in states) >= count

    async with LocalCluster(directory, cell_count=2, overrides=SETTINGS) as cluster:
        await start_worker(cluster, "forger", "eve", "forge-tokens")
        await train_steps(cluster.config_path, 0)
        await poll_until(lambda: run_rollex_json("ban", "list", "--config", directory))
        await start_worker(cluster, "laptop", "ana")
        await start_worker(cluster, "desktop", "ben")
        await train_steps(cluster.config_path, 5)
        await poll_until(lambda: has_samples("verified", count=BATCH_SAMPLE_COUNT))
        await run_rollex("backup", "create", directory / "backup.tar", "--config", directory)
        for name in ("verifier-0", "verifier-1"):
            await cluster.stop_process(name, signal.SIGKILL)
        await train_steps(cluster.config_path, 0)
        (directory / "expected.json").write_text(json.dumps(await read_expected_output(directory)))
        await asyncio.gather(*(cluster.stop_process(x, signal.SIGKILL) for x in cluster.processes))


def main():
    barrier_rollex, output_path = sys.argv[1:]
    with tempfile.TemporaryDirectory() as name, tarfile.open(output_path, "w:xz") as archive:
        asyncio.run(record_cluster(directory := Path(name)))
        shutil.rmtree(directory / "markers")
        nodes = sorted(directory.glob("data/ledger-?"))
        names = "rollex.toml", "credentials/cluster-id", "backup.tar", "expected.json"
        for path in (*nodes, *map(directory.joinpath, names)):
            archive.add(path, path.relative_to(directory))
        subprocess.run([barrier_rollex, "ledger", "prepare-upgrade", "--config", name], check=True)
        for path in nodes:
            archive.add(path / "replica", f"prepared/{path.name}")


if __name__ == "__main__":
    main()
