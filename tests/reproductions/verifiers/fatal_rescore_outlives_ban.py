"""One completion makes each verifier that scores it exit, also after its worker has been banned.

The scorer then fails until a restart, as a GPU model does after a device-side assert. With
--without-ban, the operator does nothing. With --control, the scorer has no fault.
"""

import asyncio
import sys

from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_events, run_reproduction, start_fleet

FATAL_ANSWER = b"\xee" * 32
DURATION_S = 40


def submit_fatal_answer(worker):
    """Replace the answer of the next sample that `worker` generates."""
    module, finish_generation = sys.modules["worker"], worker.finish_generation
    generate_sample = module.generate_sample

    def generate_fatal_sample(*arguments):
        tokens, values, _ = generate_sample(*arguments)
        return tokens[: -len(FATAL_ANSWER)] + FATAL_ANSWER, values, 0.0

    def finish_fatal_generation(*arguments):
        module.generate_sample, worker.finish_generation = generate_fatal_sample, finish_generation
        try:
            return finish_generation(*arguments)
        finally:
            module.generate_sample = generate_sample

    worker.finish_generation = finish_fatal_generation


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    _, worker = await start_fleet(scenario)
    fault = {} if is_control else {"fatal_completion": FATAL_ANSWER.hex()}
    with (
        cluster.inject_verifier_fault("verifier-0-0", **fault),
        cluster.inject_verifier_fault("verifier-0-1", **fault),
    ):
        submit_fatal_answer(worker)
        await asyncio.sleep(15)
        if "--without-ban" not in sys.argv:
            await scenario.add_ban(worker)
        await asyncio.sleep(DURATION_S)
        version, exit_count = (await scenario.read_status()).version, count_exits(scenario)
        await asyncio.sleep(DURATION_S / 2)
        step_count = (await scenario.read_status()).version - version
        exit_count = count_exits(scenario) - exit_count
    print(f"{step_count} steps and {exit_count} exits in the last {DURATION_S / 2} s")
    got = {"is_training": step_count > 0, "exit_count": exit_count}
    return {"is_training": True, "exit_count": 0}, got


def count_exits(scenario):
    return len(list_events(scenario, "exit"))


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
