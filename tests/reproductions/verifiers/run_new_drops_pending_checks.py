"""`run new` deletes a check that would have banned a forger.

The verifiers of the forger's cell stop, and TRIGGER says what follows:

- "from_version" (default): one returns and reports a mismatch. The command names the latest
  checkpoint, which training then replaces.
- "cell_down": one returns and reports a mismatch. The cell is down when the command starts.
- "audit": they return only after the command has started, with the forgeries' audits queued.

With --control, there is no `run new`.
"""

import asyncio
import os
import signal
import time

from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_verdicts, run_reproduction, wait_until

from rollex.protocol.cells import get_worker_cell_index

TRIGGER = os.environ.get("TRIGGER", "from_version")
CELL_INDEX = int(TRIGGER == "cell_down")
COMMAND_START_DURATION_S = 20
RUN_SETTINGS = SMALL_STEPS | {"retention.keep_checkpoint_every_versions": 500}


async def check_scenario(scenario, is_control):
    cluster, flags = scenario.cluster, []
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(6)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(CELL_INDEX), "the run")
    await asyncio.sleep(2)
    options = {"generation_s": 0.3, "forgery_rate": 1.0}
    workers = [scenario.start_worker(8, invite, **options) for invite in invites.values()]
    await wait_until(lambda: all(w.acknowledged_count > 20 for w in workers), "samples", 120)
    forger = next(w for w in workers if get_worker_cell_index(w.worker_id) == CELL_INDEX)
    verifiers = cluster.list_names("verifier", CELL_INDEX)
    await cluster.kill_processes(*verifiers)
    if TRIGGER == "audit":
        await scenario.stop_workers(*(worker for worker in workers if worker is not forger))
        forger.forgery_kind = "tokens"
        await asyncio.sleep(8)
    else:
        cluster.start_roles(verifiers[0])
        await scenario.wait_for_versions(3)
        forger.forgery_kind = "score"
        await wait_until(
            lambda: any(v[2] == "suspected" for v in list_verdicts(scenario)), "a mismatch"
        )
        await asyncio.sleep(3)
    await scenario.stop_workers(forger)

    stopped_names = {"audit": verifiers, "cell_down": cluster.list_names("replica", CELL_INDEX)}
    if TRIGGER == "cell_down":
        await cluster.kill_processes(*stopped_names[TRIGGER])
    cluster.signal_processes(signal.SIGSTOP, *scenario.list_trainers())
    await asyncio.sleep(1)
    if TRIGGER == "from_version":
        flags = ["--from-version", max(await scenario.read_kept_versions())]
    command = scenario.start_task(
        asyncio.sleep(0, True) if is_control else scenario.start_new_run(*flags)
    )
    await asyncio.sleep(COMMAND_START_DURATION_S)
    cluster.signal_processes(signal.SIGCONT, *scenario.list_trainers())
    cluster.start_roles(*stopped_names.get(TRIGGER, []))
    is_successful, deadline = await command, time.monotonic() + 60
    while not (bans := await cluster.read_json("ban", "list")) and time.monotonic() < deadline:
        await asyncio.sleep(2)
    got = {"is_successful": is_successful, "banned_ids": [ban["worker_id"] for ban in bans]}
    return {"is_successful": True, "banned_ids": [forger.worker_id]}, got


if TRIGGER == "audit":
    RUN_SETTINGS |= {"verification.min_audit_rate": 0.5, "verification.max_audit_rate": 0.5}
trainer_options = NO_SCREEN | {"checkpoint_interval": 5}
run_reproduction(check_scenario, CELL_INDEX + 1, RUN_SETTINGS, trainer_options)
