"""`run new --from-version` waits for a mismatch, and training meanwhile deletes that checkpoint.

A sole verifier waits 30 s before it confirms a forger's mismatch. The command names the latest
checkpoint, and the trainer is paused while the command starts. With --control, nobody forges.
"""

import asyncio
import signal

from verifiers_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    list_verdicts,
    run_reproduction,
    start_fleet,
    wait_until,
)

COMMAND_START_DURATION_S = 10
RUN_SETTINGS = SMALL_STEPS | {"retention.keep_checkpoint_every_versions": 500}


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    names = cluster.list_names("verifier")
    _, forger = await start_fleet(scenario)
    await cluster.kill_processes(*names)
    cluster.start_roles(names[0])
    await scenario.wait_for_versions(3)
    if not is_control:
        forger.forgery_kind = "score"
        await wait_until(
            lambda: any(v[2] == "suspected" for v in list_verdicts(scenario)), "a mismatch"
        )
    cluster.signal_processes(signal.SIGSTOP, *scenario.list_trainers())
    await asyncio.sleep(1)
    [version] = await scenario.read_kept_versions()
    arguments = "run", "new", "--yes", f"--from-version={version}"
    command = scenario.start_task(scenario.run_operator_command("new_run", *arguments))
    await asyncio.wait([command], timeout=COMMAND_START_DURATION_S)
    cluster.signal_processes(signal.SIGCONT, *scenario.list_trainers())
    if exit_code := (await command)["code"]:
        print(f"kept versions afterwards: {await scenario.read_kept_versions()}")
    return {"exit_code": 0}, {"exit_code": exit_code}


run_reproduction(check_scenario, 1, RUN_SETTINGS, NO_SCREEN | {"checkpoint_interval": 5})
