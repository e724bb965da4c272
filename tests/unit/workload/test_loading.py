import typing
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rollex.bench.driver.shards import choose_process_count
from rollex.bench.fleet.exhaustion import EXHAUSTING_KINDS
from rollex.bench.workload.adversaries import AdversaryKind
from rollex.bench.workload.events import Event
from rollex.bench.workload.faults import DiskState, FaultKind, Trigger
from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import WorkloadError, load_workload
from rollex.bench.workload.sample_model import SampleModel, build_run_settings
from rollex.environments import load_environment
from tests.support.workloads import SMOKE_PATH, WORKLOADS_DIRECTORY

SHIPPED_PATHS = sorted(WORKLOADS_DIRECTORY.glob("*.toml"))


@pytest.mark.parametrize("path", SHIPPED_PATHS, ids=lambda path: path.stem)
def test_shipped_workload_loads_and_skips_no_entry(path: Path) -> None:
    workload = load_workload(path)
    assert workload.name == path.stem
    assert draw_fleet(workload).skipped_entries == []


def test_shipped_workloads_cover_every_event_adversary_and_fault() -> None:
    workloads = [load_workload(path) for path in SHIPPED_PATHS]
    faults = [fault for workload in workloads for fault in workload.faults]
    assert {type(e) for w in workloads for e in w.events} == set(typing.get_args(Event))
    kinds = {a.kind for w in workloads for a in w.adversaries}
    assert AdversaryKind.EXHAUST_ALL in kinds
    assert kinds.union(EXHAUSTING_KINDS) == set(AdversaryKind)
    assert {fault.kind for fault in faults} == set(FaultKind)
    assert {fault.disk for fault in faults} == set(DiskState)
    assert {fault.trigger for fault in faults} == {None, *Trigger}


@pytest.mark.parametrize("path", SHIPPED_PATHS, ids=lambda path: path.stem)
def test_shipped_workload_allows_no_violation_ban_or_starved_step(path: Path) -> None:
    criteria = load_workload(path).criteria
    assert criteria.max_promise_violations == criteria.max_honest_bans == 0
    # The faults of these two outlast their short steps.
    if path.stem not in ("smoke", "soak"):
        assert criteria.max_starved_steps == 0 or criteria.min_step_rate_share >= 0.95


@pytest.mark.parametrize(
    ("override", "expected_text"),
    [
        ("sead=1", "sead"),
        ("fleet.workers=5", "workers"),
        ("pass.min_speed=1", "min_speed"),
        ("fleet.new_account_share=1.5", "fleet.new_account_share"),
        ("duration_s=nan", "duration_s"),
        ("duration_s=inf", "duration_s"),
        ("measure_until_s=51", "measure_until_s 51"),
        ("fleet.account_count=61", "account_count 61"),
        ("learner.max_batch_samples=1", "max_batch_samples 1"),
        ("learner.claim_mode=eager", "learner.claim_mode"),
        ("environment.ledger_node_count=5", "environment.ledger_node_count"),
        ("environment.verifier_node_count=21", "verifier_node_count 21"),
        ("learner.max_context_lag=3", "max_context_lag 3"),
        ("model.resident_version_count=0", "model.resident_version_count"),
        ("samples.bytes_per_token=4", "samples.bytes_per_token"),
        ("samples.tokens.min=20000", "samples.tokens"),
        ("samples.tokens.max=1e9", "tokens.max"),
        ("classes.0.share=0.1", "classes.share"),
        ("classes.0.name=server", "classes.name"),
        ("classes.0.upload_mbit_s.median=0", "upload_mbit_s"),
        ("churn.sleep_rate_per_hour=1", "sleep_s"),
        ("adversaries.0.kind=bribe", "adversaries[0].kind"),
        ("adversaries.0.select=class:phone", "adversaries[0].select"),
        ("adversaries.0.select=account_rank:31", "adversaries[0].select"),
        ("faults.0.target=gateway:1", "faults[0].target"),
        ("faults.0.target=ledger:fastest", "faults[0].target"),
        ("faults.0.disk=old", "disk_age_s"),
        (
            'faults=[{at_s=1, kind="pause", target="learner", duration_s=1, replace_after_s=2}]',
            "replace_after_s 2",
        ),
        ('faults=[{at_s=1, kind="disk_full", target="learner"}]', "disk fault"),
        ('faults=[{at_s=1, kind="slow_disk", target="gateway:0", fsync_ms=9}]', "disk fault"),
        ('faults=[{at_s=1, kind="kill", target="verifier:all", disk="empty"}]', "disk fault"),
        ('faults=[{at_s=1, kind="partition", target="learner", peers="gateway:0"}]', "one side"),
        ("faults.0.at_s=50", "faults[0].at_s"),
        ('events=[{at_s=1, kind="flood"}]', "events[0].kind"),
        ('events=[{at_s=1, kind="sleep"}]', "duration_s"),
        ('events=[{at_s=1, kind="large_update", changed_share=0.5, factor=2}]', "factor"),
        ("faults.7.at_s=1", "faults.7.at_s"),
    ],
)
def test_invalid_value_is_refused_by_name(override: str, expected_text: str) -> None:
    with pytest.raises(WorkloadError) as raised:
        load_workload(SMOKE_PATH, [override])
    assert expected_text in str(raised.value)


def test_overrides_reach_workload_keys_and_system_settings() -> None:
    overrides = ["learner.max_lag=2", "classes.1.concurrency=7", "run.max_attempts=9"]
    workload = load_workload(SMOKE_PATH, overrides)
    settings = build_run_settings(workload)
    assert (settings.max_lag, workload.classes[1].concurrency, settings.max_attempts) == (2, 7, 9)


def test_problem_fixes_its_share_of_the_variance_of_log_length() -> None:
    overrides = ["samples.problem_count=400", "samples.problem_length_share=0.7"]
    workload = load_workload(SMOKE_PATH, overrides)
    model = SampleModel(workload)
    problems = load_environment(build_run_settings(workload).environment).load_problems()
    lengths = np.log(
        [
            [model.plan_sample(p.prompt, seed, 0, 0).token_count for seed in range(8)]
            for p in problems
        ]
    )
    assert len(problems) == 400
    assert lengths.std() == pytest.approx(0.7, abs=0.05)
    assert lengths.var(axis=1, ddof=1).mean() == pytest.approx(0.3 * 0.7**2, abs=0.01)


@pytest.mark.parametrize(
    "override",
    [
        "model.snapshot_mb=300",
        "samples.tokens.median=100",
        'events=[{kind="sleep", at_s=100, duration_s=60, share=0.5}]',
    ],
)
def test_same_fleet_gets_more_processes_for_a_heavier_load(override: str) -> None:
    path = WORKLOADS_DIRECTORY / "beacon.toml"
    workloads = load_workload(path), load_workload(path, [override])
    usual, heavy = (
        choose_process_count(workload, draw_fleet(workload).machines) for workload in workloads
    )
    assert heavy > 2 * usual


def test_scarce_bandwidth_gets_processes_for_its_many_pieces() -> None:
    workload = load_workload(WORKLOADS_DIRECTORY / "home-15gb.toml")
    assert choose_process_count(workload, draw_fleet(workload).machines) >= 6


def test_unknown_system_setting_is_refused_by_name() -> None:
    with pytest.raises(WorkloadError, match="max_tries"):
        build_run_settings(load_workload(SMOKE_PATH, ["run.max_tries=9"]))


def test_file_cannot_configure_the_system(tmp_path: Path) -> None:
    path = tmp_path / "workload.toml"
    path.write_text(SMOKE_PATH.read_text() + "\n[run]\nmax_attempts = 9\n")
    with pytest.raises(WorkloadError, match="unknown key `run`"):
        load_workload(path)


@given(position=st.integers(0, SMOKE_PATH.stat().st_size), inserted=st.binary(max_size=4))
def test_damaged_file_loads_or_raises_workload_error(
    tmp_path_factory: pytest.TempPathFactory, position: int, inserted: bytes
) -> None:
    data, path = SMOKE_PATH.read_bytes(), tmp_path_factory.getbasetemp() / "damaged.toml"
    path.write_bytes(data[:position] + inserted + data[position + 1 :])
    try:
        assert load_workload(path).classes
    except WorkloadError as error:
        assert str(path) in str(error)
