"""Measures the audits of a verifier whose memory holds one copy of the model.

The verifier's `psutil` reports COPY_COUNT * 4.4 times MODEL_MB as the machine's memory. With
--control, COPY_COUNT is 8. To compare releases, put another source tree in PYTHONPATH.
"""

import asyncio
import os
from collections import Counter

import psutil
from verifiers_harness import NO_SCREEN, list_events, list_verdicts, run_reproduction

MODEL_BYTES = int(os.environ.get("MODEL_MB", 128)) * 2**20
DURATION_S = 40
SITE_MODULE = """
import os
name = os.environ.get("PROCESS_NAME", "")
if name.startswith("verifier"):
    import psutil
    memory = psutil.virtual_memory()._replace(total={memory_bytes})
    psutil.virtual_memory = lambda: memory
if name.startswith("trainer"):
    import checker, json, struct
    size = {model_bytes}
    tensor = dict(dtype="U8", shape=[size], data_offsets=[0, size])
    header = json.dumps(dict(chain=tensor)).encode().ljust(120)
    prefix = struct.pack("<Q", len(header)) + header
    checker.encode_weights = lambda chain: (prefix + chain.encode()).ljust(128 + size, b"0")
"""


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    copy_count = 8 if is_control else int(os.environ.get("COPY_COUNT", 1))
    sizes = {"memory_bytes": int(4.4 * copy_count * MODEL_BYTES), "model_bytes": MODEL_BYTES}
    (scenario.directory / "plugins" / "sitecustomize.py").write_text(SITE_MODULE.format(**sizes))
    await cluster.kill_processes(*cluster.list_names("verifier"))
    cluster.start_roles("verifier-0-0")
    invites = await scenario.import_accounts({"lab": 100_000})
    scenario.start_trainer()
    for _ in range(8):
        scenario.start_worker(32, invites["lab"], generation_s=4)
    await scenario.wait_for_versions(5, 150)
    process = psutil.Process(cluster.processes["verifier-0-0"].pid)
    before, cpu_s = await scenario.read_status(), sum(process.cpu_times()[:2])
    verdict_count = len(list_verdicts(scenario))
    await asyncio.sleep(DURATION_S)
    after, cpu_s = await scenario.read_status(), sum(process.cpu_times()[:2]) - cpu_s
    audits = Counter(v[2] for v in list_verdicts(scenario)[verdict_count:] if v[1])
    print(f"audits: {dict(audits)}; {cpu_s:.1f} CPU s; {after.version - before.version} steps")
    print({key: count - before.sample_counts[key] for key, count in after.sample_counts.items()})
    print(f"the verifier's RSS is {process.memory_info().rss >> 20} MiB")
    return {"exit_count": 0}, {"exit_count": len(list_events(scenario, "exit"))}


settings = {
    "min_batch_samples": 32,
    "policy": {"name": "synthetic", "options": {"median_tokens": 32}},
}
run_reproduction(check_scenario, 1, settings, NO_SCREEN | {"min_step_s": 2.0})
