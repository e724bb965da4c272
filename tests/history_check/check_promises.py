"""Records a history under load and random faults, and checks it. See README.md.

Exit code: 0 without a violation, 1 with one, 2 if the harness failed.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import os
import random
import resource
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path

import uvloop
from checker import check_history, load_history
from cluster import ScenarioTimeoutError, wait_until
from exceptions import format_exceptions
from faults import FAULT_WEIGHTS, INTERCEPTED_DISK_FAULTS, OPERATOR_ACTIONS, FaultInjector, Fleet
from host_faults import NAMESPACE_FAULTS, enter_mount_namespace, list_unsupported_faults, mount_disk
from mutations import list_mutation_results
from scenario import WORKER_DIRECTORY, Scenario
from worker import EPISODE_MAX_TOKENS

from rollex.protocol.errors import UnavailableError

# Each profile is (run settings, trainer options).
PROFILES = {
    "plain": ({}, {}),
    "replay": ({}, {"checkpoint_interval": 5, "rank_count": 2}),
    "inexact": (
        {"allow_inexact_replay": True},
        {"checkpoint_interval": 3, "rank_count": 2, "is_inexact": True}
        | {"max_checkpoint_duration_s": 4.0},
    ),
    "context": (
        {"max_lag": 1, "max_context_lag": 4, "max_batch_samples": 2000},
        {"checkpoint_interval": 3, "stream_options": {"duration_s": 3.0}, "screen_duration_s": 0},
    ),
    "checkers": (
        {"verification.checker_rate": 0.1, "verification.check_with_idle_slots": True}
        | {"verification.audit_hold_s": 0.5, "max_context_lag": 6},
        {"checkpoint_interval": 2, "is_checkpoint_external": True, "rank_count": 3},
    ),
    "problem_set": ({"baseline": "problem_set", "max_lag": 2}, {"checkpoint_interval": 3}),
    "no_lag": ({"max_lag": 0, "min_batch_samples": 600}, {"checkpoint_interval": 3}),
    "changing_lag": ({}, {"checkpoint_interval": 4, "rank_count": 2}),
    "faulty_problems": (
        {"environment": {"name": "faulty", "options": {"problem_count": 20000}}}
        | {"group_size": 8, "max_lag": 6},
        {},
    ),
    "episodes": (
        {"environment": {"name": "faulty", "options": {"problem_count": 256, "call_count": 1}}}
        | {"sampling": {"max_tokens": EPISODE_MAX_TOKENS}, "max_context_lag": 6},
        {"checkpoint_interval": 5, "rank_count": 2},
    ),
    "rare_checkpoints": (
        {"min_batch_samples": 40, "max_batch_samples": 160, "max_lag": 8},
        {"checkpoint_interval": 50, "min_step_s": 0.3},
    ),
    "disk_limit": (
        {"retention.disk_limit_mb": 12},
        {"checkpoint_interval": 5, "checkpoint_bytes": 500_000},
    ),
    "retention": (
        {"retention.payload_limit_mb": 3, "retention.max_unbundled_payloads": 3000}
        | {"retention.disk_limit_mb": 8},
        {"checkpoint_interval": 10},
    ),
}

WORKER_OPTIONS = {
    "faulty_problems": {"faulty_problem_interval": 8},
    "episodes": {"has_episodes": True},
}
# The options of `Scenario.restore_backup` for each kind of restore.
RESTORES = {
    "restore": {},
    "restore_with_live_gateway": {"surviving_names": ["gateway-0-0"]},
    "restore_without_gateways": {"kills_all_gateways": True},
    "restore_from_survivor": {},
}
NEW_RUNS = "new_run", "from_version", "end_then_from_version"
RUN_CHANGES = *RESTORES, *NEW_RUNS, "add_cell", "abandon_cell"
# Without a fault, every replica has each command after this time.
MAX_REPLICATION_DELAY_S = 10
# A checkpoint this many versions old precedes both snapshots of the weights that the ledger keeps.
OLD_CHECKPOINT_AGE = 34
# Every history has these. Without one, the predicates that read it would hold vacuously.
PROXY_EVENT_KINDS = {"audits_assigned", "report_invoked", "report_returned", "session_run"}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cells", type=int, default=1)
    parser.add_argument("--profile", choices=PROFILES, default="replay")
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=60)
    parser.add_argument("--generation-s", type=float, default=0.4)
    parser.add_argument("--applier-share", type=float, default=1.0, help="of the time that it runs")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--faults", help="may be empty; by default, all that the host supports")
    parser.add_argument("--require-each-fault", action="store_true", help="extends the duration")
    parser.add_argument("--quiet-versions", type=int, default=6, help="most between two faults")
    parser.add_argument("--operator-actions", default=OPERATOR_ACTIONS, help="may be empty")
    parser.add_argument("--run-changes", default="", help=f"of {','.join(RUN_CHANGES)}")
    parser.add_argument("--faults-during-run-new", action="store_true")
    parser.add_argument("--run-settings", type=json.loads, default={}, help="a JSON object")
    parser.add_argument("--trainer-options", type=json.loads, default={}, help="a JSON object")
    parser.add_argument("--min-rate", type=int, default=0, help="mean acknowledgements per second")
    parser.add_argument("--output-directory", type=Path, help="keeps the history and the logs")
    parser.add_argument("--check-only", action="store_true", help="check --output-directory again")
    parser.add_argument("--plant-violations", action="store_true", help="test the checker")
    arguments = parser.parse_args()
    if unknown := set(arguments.run_changes.split(",")) - {"", *RUN_CHANGES}:
        parser.error(f"--run-changes has unknown names: {sorted(unknown)}")
    unsupported = list_unsupported_faults()
    if arguments.faults is None:
        arguments.faults = ",".join(name for name in FAULT_WEIGHTS if name not in unsupported)
        if unsupported:
            print(f"faults that this host does not support: {unsupported}")
    elif unsupported := [name for name in unsupported if name in arguments.faults]:
        parser.error(f"this host does not support {unsupported}; see README.md")
    return arguments


def choose_lag_overrides():
    max_lag = random.choice([1, 2, 4, 6])
    return {"run.max_lag": max_lag, "run.max_context_lag": max_lag + random.choice([0, 0, 3])}


async def change_run(scenario, fleet, injector, kind):
    async with fleet.operator_lock:
        if kind == "add_cell":
            await scenario.read_all_records()
            await scenario.add_cell()
            await injector.copy_disks()
            return
        if kind == "abandon_cell":
            await scenario.read_acknowledged_records()
            await injector.abandon_last_cell()
            return
        if kind in RESTORES:
            while not scenario.backups:
                await scenario.create_backup()
            await scenario.read_acknowledged_records()
            run_id, backup = await scenario.read_run_id(), random.choice(scenario.backups[-2:])
            replicated_at = time.monotonic() - MAX_REPLICATION_DELAY_S
            if "damage_disk" in injector.fault_names or kind == "restore_from_survivor":
                await injector.lose_two_disks()
            if kind == "restore_from_survivor":
                backup = await scenario.create_survivor_backup(run_id, replicated_at) or backup
            await scenario.restore_backup(backup, **RESTORES[kind])
            await injector.copy_disks()
            return
    if kind == "new_run":
        cluster = scenario.cluster
        names = [name for name in cluster.roles if name.split("-")[1] == "1"]
        await scenario.read_acknowledged_records()
        with (
            injector.record_fault("partition cell 1 during run new"),
            cluster.block_links(cluster.list_boundary_links(names)),
        ):
            await scenario.start_new_run()
        return
    min_age = min(OLD_CHECKPOINT_AGE, scenario.trainer_options["checkpoint_interval"] // 4 * 3)
    # Under a disk limit, `is_checkpoint_due` can keep every checkpoint recent.
    if "retention.disk_limit_mb" in scenario.run_settings:
        min_age = 0

    async def is_checkpoint_old():
        status = await scenario.read_status()
        return status.version - status.checkpoint_version >= min_age

    await wait_until(is_checkpoint_old, f"a checkpoint {min_age} versions old", 180)
    scenario.restarts_trainer = False
    await scenario.cluster.kill_processes(*scenario.list_trainers())
    await asyncio.sleep(1)
    version = (await scenario.read_status()).checkpoint_version
    async with fleet.operator_lock:
        await scenario.read_acknowledged_records()
        is_ended_first = kind == "end_then_from_version"
        await scenario.start_new_run("--from-version", version, is_ended_first=is_ended_first)
    if not scenario.restarts_trainer:
        scenario.start_trainer()


async def record_history(arguments, directory):
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, asyncio.current_task().cancel)
    run_settings, trainer_options = PROFILES[arguments.profile]
    run_settings |= arguments.run_settings
    trainer_options |= arguments.trainer_options
    base_port = int(os.environ.get("PORT_BASE", 10000))
    scenario = Scenario(directory, base_port, arguments.cells, run_settings, trainer_options)
    scenario.cluster.set_cell_count(arguments.cells - arguments.run_changes.count("add_cell"))
    scenario.cluster.has_undo_journals = any(n in arguments.faults for n in INTERCEPTED_DISK_FAULTS)
    scenario.cluster.has_clock_offsets = "jump_clock" in arguments.faults
    scenario.cluster.has_tls = arguments.tls
    if arguments.profile == "changing_lag":
        scenario.choose_overrides = choose_lag_overrides
    async with scenario:
        reputations = {f"lab{index}": random.choice([12, 1000, 1000]) for index in range(30)}
        reputations |= {f"mixed{index}": random.choice([0, 1000]) for index in range(8)}
        invites = await scenario.import_accounts(reputations)
        actions = arguments.operator_actions.split(",")
        fleet = Fleet(
            scenario,
            arguments.workers,
            invites,
            arguments.generation_s,
            actions,
            WORKER_OPTIONS.get(arguments.profile, ()),
        )
        injector = FaultInjector(scenario, [*filter(None, arguments.faults.split(","))])
        if arguments.require_each_fault:
            names = injector.fault_names
            injector.required_fault_names = random.sample(names, len(names))
        scenario.start_trainer()
        await asyncio.sleep(4)
        tasks = [scenario.start_task(fleet.maintain_workers())]
        tasks.append(scenario.start_task(scenario.run_shipped_worker()))
        for cell_index in range(len(scenario.cells)):
            scenario.start_task(scenario.observe_cell(cell_index))
        await scenario.wait_for_versions(4)
        await injector.copy_disks()
        throttle = scenario.cluster.throttle_appliers(arguments.applier_share)
        tasks.append(scenario.start_task(throttle))
        tasks.append(scenario.start_task(fleet.run_operator()))
        changes = [*filter(None, arguments.run_changes.split(","))]
        interval_s = arguments.duration_s / (len(changes) + 1)
        try:
            started_at = time.monotonic()
            for index, change in enumerate([*changes, None], start=1):
                while time.monotonic() < started_at + index * interval_s or (
                    not change and injector.required_fault_names
                ):
                    await injector.run_episode()
                    healed_at = time.monotonic()
                    await scenario.wait_for_repair()
                    await scenario.wait_for_versions(1)
                    scenario.record_event("recovery", healed_at=healed_at)
                    await scenario.wait_for_versions(random.randint(0, arguments.quiet_versions))
                if change:
                    with injector.record_fault(change):
                        call = change_run(scenario, fleet, injector, change)
                        has_faults = change in NEW_RUNS and arguments.faults_during_run_new
                        await (injector.run_during_faults(call) if has_faults else call)
                    if change == "add_cell":
                        scenario.start_task(scenario.observe_cell(len(scenario.cells) - 1))
                    await scenario.wait_for_versions(3)
            await scenario.wait_for_versions(10)
            async with fleet.operator_lock:
                for task in tasks:
                    task.cancel()
            await scenario.finish_run()
        except (ScenarioTimeoutError, UnavailableError) as error:
            status = await scenario.cluster.run_command("status", is_checked=False)
            scenario.record_event("violation", predicate="L24", detail=f"{error}\n{status[1]}")


def run_check(arguments, directory):
    if not arguments.check_only:
        directory.mkdir(parents=True, exist_ok=True)
        has_disk = "fill_worker_disk" in arguments.faults
        try:
            with mount_disk(directory / WORKER_DIRECTORY) if has_disk else contextlib.nullcontext():
                uvloop.run(record_history(arguments, directory))
        finally:
            shutil.rmtree(directory / "data", ignore_errors=True)
            for path in directory.glob("backup-*.tar"):
                path.unlink()
    events = load_history(directory)
    violations, measurements = check_history(events)
    print(json.dumps(measurements, sort_keys=True))
    for line in format_exceptions(measurements):
        print(line)
    print(f"expected: no violation; got: { {key: len(v) for key, v in violations.items()} }")
    for predicate, details in violations.items():
        for detail in details[:3]:
            print(f"VIOLATION {predicate}: {detail[:2500]}")
    if missing_kinds := PROXY_EVENT_KINDS - {event["kind"] for event in events}:
        print(f"the history has no {sorted(missing_kinds)}; update proxy.py to the ledger's frames")
        return 2
    if arguments.plant_violations:
        results = list_mutation_results(events)
        print(f"planted violations: {json.dumps(results)}")
        if "missed" in results.values():
            return 2
    rate = measurements.get("mean_acknowledgements_per_s", 0)
    if rate < arguments.min_rate and not violations:
        print(f"mean_acknowledgements_per_s is {rate}; --min-rate is {arguments.min_rate}")
        return 2
    return int(bool(violations))


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    if any(name in parsed_arguments.faults for name in NAMESPACE_FAULTS):
        enter_mount_namespace()
    random.seed(parsed_arguments.seed)
    gc.set_threshold(200_000)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            output_directory = parsed_arguments.output_directory or Path(temporary_directory)
            sys.exit(run_check(parsed_arguments, output_directory.absolute()))
    except (Exception, asyncio.CancelledError):
        traceback.print_exc()
        sys.exit(2)
