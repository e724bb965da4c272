"""Short workloads on real processes: every event and adversary happens, and no promise breaks.

Throughput and latency depend on the machine, so no test asserts a run's verdict.
"""

import asyncio
import json
import random
import subprocess
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import pytest

from rollex.bench.driver.cluster import Hosts, deploy_on_hosts
from rollex.bench.driver.deployment import deploy_locally
from rollex.bench.driver.part_server import serve_part
from rollex.bench.driver.remote import PART_PORT
from rollex.bench.driver.run import RunResult, run_workload
from rollex.bench.history import records
from rollex.bench.history.files import read_history
from rollex.bench.metrics.observations import Observations
from rollex.bench.metrics.truth import Progress, SampleTruth
from rollex.bench.workload.adversaries import AdversaryKind
from rollex.bench.workload.schema import Workload
from rollex.cluster.local.supervisor import ROLLEX_COMMAND
from tests.support.workloads import SMOKE_PATH, format_entries, load_quiet_workload

SHORT_RUN = (
    "measure_from_s=0",
    "measure_until_s=12",
    "duration_s=15",
    "learner.step_interval_s=1",
    "learner.min_batch_samples=4",
    "samples.tokens={median=1000}",
    "model.snapshot_mb=4",
)
# A worker that lost its leases is throttled, and can need most of a short run for its next sample.
LONG_RUN = (*SHORT_RUN, "duration_s=30")


async def run_locally(workload: Workload, directory: Path) -> Observations:
    result = await run_workload(workload, deploy_locally(workload, directory))
    check_safety(result)
    return result.observations


def check_safety(result: RunResult) -> None:
    assert result.report.violations == []
    assert result.observations.truth.errors == []
    assert result.report.metrics["honest_bans"] == 0
    assert [node for node, usage in result.report.nodes.items() if usage.crash_count] == []
    assert result.report.details["trained_count"] > 0


def group_samples(run: Observations) -> dict[int, list[SampleTruth]]:
    samples = defaultdict(list)
    for sample in run.truth.samples:
        samples[sample.machine_index].append(sample)
    return samples


def test_smoke_keeps_the_promises(tmp_path: Path) -> None:
    report_path = tmp_path / "report.json"
    options = [f"--report={report_path}", f"--directory={tmp_path / 'run'}"]
    process = subprocess.run([*ROLLEX_COMMAND, "bench", "run", SMOKE_PATH, *options], check=False)
    report = json.loads(report_path.read_text())
    assert (process.returncode == 0) == (report["verdict"] == "passed")
    assert (report["violations"], report["metrics"]["honest_bans"]) == ([], 0)
    assert len(report["details"]["recovery_s"]) == 1
    assert [node for node, usage in report["nodes"].items() if usage["crash_count"]] == []
    assert report["adversaries"]["fake_score"]["banned_identity_count"] > 0
    total_share = report["metrics"]["token_efficiency"] + sum(report["lost_tokens"].values())
    assert total_share == pytest.approx(1)


async def test_protocol_only_machines_pass_audits_and_survive_a_gateway(tmp_path: Path) -> None:
    faults = format_entries("faults", 'kind="kill", target="gateway:0", at_s=4, duration_s=3')
    fleet = ["fleet.worker_count=20", "fleet.account_count=20", "fleet.protocol_only_share=0.8"]
    environment = ["environment.tls=true", "environment.gateway_count=2"]
    workload = load_quiet_workload(*LONG_RUN, *fleet, *environment, faults)
    result = await run_workload(workload, deploy_locally(workload, tmp_path))
    check_safety(result)

    run = result.observations
    indexes = {machine.index for machine in run.machines if machine.is_protocol_only}
    moved = {t.machine_index for t in run.truth.machines if t.disconnection_count} & indexes
    samples = [s for s in run.truth.samples if s.machine_index in indexes and run.is_trained(s)]
    audited_ids = {r.sample_id for r in run.history.get_records(records.Read) if r.is_reexecuted}
    assert 0 < len(indexes) < len(run.machines)
    assert any(sample.segments and sample.sample_id in audited_ids for sample in samples)
    assert any(sample.machine_index in moved and sample.leased_at_s > 5 for sample in samples)
    cpu_us = result.report.details["cpu_us_per_sample"]
    roles = ("applier", "gateway", "learner", "replica", "store", "verifier")
    assert all(cpu_us[role] > 0 for role in (*roles, "fleet"))
    assert cpu_us["servers"] == pytest.approx(sum(cpu_us[role] for role in roles), abs=len(roles))


async def test_machine_events_happen(tmp_path: Path) -> None:
    events = format_entries(
        "events",
        'kind="clone_identity", at_s=2, share=0.1',
        'kind="flash_crowd", at_s=3, duration_s=1, worker_count=4, cached_share=0',
        'kind="sleep", at_s=4, duration_s=3, share=0.3, select="class:laptop"',
        'kind="disconnect", at_s=4, duration_s=3, share=0.5, select="class:desktop"',
        'kind="link_slowdown", at_s=0, duration_s=30, select="class:server", factor=0.001',
        'kind="mass_departure", at_s=11, duration_s=1, share=0.2',
    )
    fleet = ["fleet.worker_count=20", "fleet.account_count=20", "classes.2.concurrency=1"]
    run = await run_locally(load_quiet_workload(*LONG_RUN, *fleet, events), tmp_path)

    samples = group_samples(run)
    truths = {truth.machine_index: truth for truth in run.truth.machines}
    for machine in run.machines:
        own = samples[machine.index]
        acknowledged = [sample for sample in own if sample.acknowledged_at_s is not None]
        assert all(machine.arrives_at_s <= s.leased_at_s < machine.departs_at_s + 1 for s in own)
        if machine.list_outages():
            assert not any(5 < (sample.acknowledged_at_s or 0) < 7 for sample in own)
        if machine.sleeps:
            assert not any(5 < (sample.ended_at_s or 0) < 7 for sample in own)
        if machine.slowdowns:
            upload_s = 8000 / (machine.hardware.upload_mbit_s * 125)
            assert acknowledged
            assert all(sample.link_delay_s > upload_s for sample in acknowledged)
        if machine.original_index is not None:
            assert truths[machine.index].worker_ids == truths[machine.original_index].worker_ids
        if not machine.has_weights and machine.departs_at_s > 30:
            truth = truths[machine.index]
            assert truth.operator_bytes + truth.peer_bytes > 4e6
    for attribute in ("sleeps", "disconnections"):
        affected = [s for m in run.machines if getattr(m, attribute) for s in samples[m.index]]
        assert any((sample.acknowledged_at_s or 0) > 7 for sample in affected)
    offline = [s for m in run.machines if m.disconnections for s in samples[m.index]]
    assert any(s.progress is Progress.FINISHED and 4 < (s.ended_at_s or 0) < 7 for s in offline)


async def test_training_events_happen(tmp_path: Path) -> None:
    events = format_entries(
        "events",
        'kind="length_change", at_s=1, duration_s=3, factor=0.5',
        'kind="large_update", at_s=3, changed_share=0.4',
        'kind="poison_tasks", at_s=4, duration_s=2, share=0.3',
        'kind="step_interval_change", at_s=6, duration_s=3, step_interval_s=3',
        'kind="score_cost_change", at_s=9, duration_s=2, score_ms={median=1500}',
    )
    fleet = ["fleet.worker_count=12", "fleet.account_count=12"]
    run = await run_locally(load_quiet_workload(*SHORT_RUN, *fleet, events), tmp_path)

    trained = [sample for sample in run.truth.samples if run.is_trained(sample)]
    assert {(1 <= (s.started_at_s or 0) < 4, s.token_count) for s in trained} == {
        (True, 500),
        (False, 1000),
    }
    assert [step.changed_share for step in run.lineage].count(0.4) == 1
    poisoned = {s.task_id for s in run.truth.samples if s.progress is Progress.CRASHED}
    assert poisoned
    assert poisoned.isdisjoint(sample.task_id for sample in trained)
    times_s = list(run.publish_times_s.values())
    assert max(b - a for a, b in pairwise(times_s[1:])) > 2.9
    slow = [s for s in run.truth.samples if 9 <= s.leased_at_s < 11 and s.acknowledged_at_s]
    assert slow
    assert all((sample.ended_at_s or 0) - (sample.started_at_s or 0) > 1.5 for sample in slow)


async def test_every_adversary_misbehaves(tmp_path: Path) -> None:
    kinds = [kind for kind in AdversaryKind if kind is not AdversaryKind.HONEST]
    # While hoarders cause contention, leases left from an honest phase would block new ones.
    start_times_s = dict.fromkeys(kinds, 3) | {AdversaryKind.MALFORMED: 0}
    # The gateway plans only a few peers as sources, so many must be hostile.
    entries = [
        f'kind="{kind}", share={0.2 if kind.has_honest_samples else 0.02}, '
        f"start_s={start_times_s[kind]}, requests_per_s=5, identity_lifetime_samples=2"
        for kind in kinds
    ]
    fleet = ["fleet.worker_count=50", "fleet.account_count=50", "fleet.new_account_share=0"]
    # Reachable machines and a low egress cap make the gateway plan transfers between peers.
    peers = ["environment.weight_egress_mbit_s=10", "learner.max_lag=16"]
    peers += [f"classes.{index}.reachable_share=1" for index in range(3)]
    overrides = [*fleet, *peers, "classes.2.concurrency=2", format_entries("adversaries", *entries)]
    run = await run_locally(load_quiet_workload(*LONG_RUN, *overrides), tmp_path)

    samples, truths = group_samples(run), defaultdict(list)
    for truth in run.truth.machines:
        if adversary := run.machines[truth.machine_index].adversary:
            truths[adversary.kind].append(truth)
    assert [k for k in kinds if not any(truth.misbehavior_count for truth in truths[k])] == []
    assert len(truths[AdversaryKind.SYBIL][0].worker_ids) > 1
    hoarded = samples[truths[AdversaryKind.HOARD_LEASES][0].machine_index]
    assert any(s.leased_at_s > 3 and s.progress is Progress.LEASED for s in hoarded)
    history = read_history(tmp_path / "history")
    reveals, commits = (history.get_records(t) for t in (records.Reveal, records.Commit))
    assert {"non_finite", "future_version"} <= {call.reason for call in reveals + commits}
    digests = defaultdict(set)
    for commit in commits:
        digests[commit.worker, commit.sample_id].add(commit.payload_digest)
    equivocators = {worker for (worker, _), variants in digests.items() if len(variants) > 1}
    assert equivocators == set(truths[AdversaryKind.EQUIVOCATE][0].worker_ids)


@pytest.mark.parametrize("cell_count", [1, 2])
async def test_cluster_topology_merges_the_histories_of_its_parts(tmp_path, cell_count):
    # The nodes have fixed ports, so each run of the test uses other loopback addresses.
    prefix = f"127.{random.randrange(16, 255)}.{random.randrange(256)}"
    names = [f"{prefix}.{index}" for index in range(1, 6)]
    hosts = Hosts(
        ledger=names[:3],
        gateway=names[:cell_count],
        verifier=names[1],
        learner=names[1:3],
        fleet=names[3:],
    )
    fault = format_entries("faults", 'at_s=2, kind="kill", target="ledger:leader", duration_s=1')
    overrides = ["fleet.worker_count=30", fault]
    overrides += ["learner.rank_count=2", "environment.learner_node_count=2"]
    overrides += [f"environment.{k}={cell_count}" for k in ("cells_per_machine", "gateway_count")]
    workload = load_quiet_workload(*LONG_RUN, *overrides)
    async with asyncio.TaskGroup() as group:
        for name in names:
            group.create_task(serve_part(f"{name}:{PART_PORT}", "secret", tmp_path / name))
        deploy = deploy_on_hosts(workload, tmp_path / "coordinator", hosts, "secret")
        result = await run_workload(workload, deploy)

    check_safety(result)
    assert len(result.observations.truth.machines) == 30
    assert result.observations.history.clock_error_s > 0
    [kill] = result.observations.history.get_records(records.Fault)
    assert kill.disabled_nodes == list(range(kill.disabled_nodes[0], 3 * cell_count, 3))
    seals = result.observations.history.get_records(records.Seal)
    assert {seal.rank for seal in seals} == {0, 1}
    assert any(seal.sample_ids and seal.invoked_at > kill.invoked_at for seal in seals)
    assert {
        "ledger-2",
        "gateway-0",
        "ranks-1",
        f"fleet on {names[4]}",
    } <= result.report.nodes.keys()
