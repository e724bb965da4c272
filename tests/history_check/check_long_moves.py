"""Tests C7 on moves that wait for audits or a suspicion, which random faults rarely cause."""

import asyncio
import contextlib

from checker import WORKER_IDS_PER_CELL, check_history, load_history
from cluster import wait_until
from faults import FaultInjector
from proxy import DelayRule
from reproduction import run_reproduction

FAULT_NAMES = "pause", "slow_audits", "false_overclaims", "delayed_verdicts"


@contextlib.asynccontextmanager
async def delay_checks(scenario, fault_name):
    """Inject one of `FAULT_NAMES` into the verifiers of cell 0."""
    cluster, injector = scenario.cluster, FaultInjector(scenario, [])
    names = cluster.list_names("verifier", 0)
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(injector.record_fault(fault_name, names))
        if fault_name == "pause":
            await stack.enter_async_context(injector.disable_processes("pause", names))
        elif fault_name == "slow_audits":
            for name in names:
                stack.enter_context(cluster.inject_verifier_fault(name, audit_delay_s=15))
        elif fault_name == "false_overclaims":
            # Half of the problems, but none of the self-test's, which would end the verifier.
            fault = {"zero_score_prompt_suffixes": [*"13579"]}
            stack.enter_context(cluster.inject_verifier_fault(names[0], **fault))
            for name in names[1:]:
                stack.enter_context(cluster.inject_verifier_fault(name, score_delay_s=3))
        elif fault_name == "delayed_verdicts":
            links = cluster.list_links(names, cluster.list_names("replica", 0))
            stack.callback(DelayRule(links, "ReportVerdicts", count=1000).release_traffic)
        yield


async def check_scenario(scenario, is_control):
    invites = await scenario.import_accounts({f"lab{index}": 100_000 for index in range(12)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    for invite in invites.values():
        scenario.start_worker(6, invite)
    for cell_index in range(2):
        scenario.start_task(scenario.observe_cell(cell_index))
    exit_codes = []
    for fault_name in ["none"] if is_control else FAULT_NAMES:
        await scenario.wait_for_versions(6)
        account = next(w.account for w in scenario.workers if w.worker_id < WORKER_IDS_PER_CELL)
        async with delay_checks(scenario, fault_name):
            await asyncio.sleep(1)
            arguments = "account", "move", "--to", 1, account
            move = scenario.start_task(scenario.run_operator_command("move", *arguments))
            await scenario.wait_for_versions(12)
        exit_codes.append((await move)["code"])
    await scenario.finish_run()
    scenario.event_file.flush()
    violations, counts = check_history(load_history(scenario.directory))
    got = {
        "violations": {key: details[0] for key, details in violations.items()},
        "exit_codes": set(exit_codes),
        "has_long_move": "move_reads_with_pending_checks" in counts,
    }
    return {"violations": {}, "exit_codes": {0}, "has_long_move": not is_control}, got


settings = {
    "min_batch_samples": 24,
    "verification.min_audit_rate": 0.5,
    "verification.max_audit_rate": 0.5,
}
run_reproduction(check_scenario, 2, settings, {"withhold_rate": 0})
