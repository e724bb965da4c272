"""The volunteer's commands as real processes, against real gateways."""

import contextlib
import os
import shutil
import signal
import sys

import psutil
import pytest

from rollex.protocol.payloads import decode_payload
from rollex.protocol.records import BanCause
from rollex.protocol.run import PluginSpec
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from rollex.worker.files import is_data_directory_locked
from tests.support.volunteer_machine import open_machine, stop_worker
from tests.support.waiting import wait_until


@pytest.fixture
async def machine(tmp_path, monkeypatch):
    async with open_machine(tmp_path, monkeypatch) as opened:
        yield opened


async def test_exported_identity_keeps_its_account_after_a_reinstall(machine, tmp_path):
    machine.cluster.start_verifier()
    process = await machine.start_worker()
    identity_path = machine.directory / "identity.json"
    assert str(identity_path) in machine.read_log()
    assert identity_path.stat().st_mode & 0o077 == 0
    assert await machine.run_command("identity", "export", str(tmp_path / "backup.json")) == 0
    await stop_worker(process)

    # A cell whose samples have waited for a verifier that long would admit no work.
    state = machine.cluster.state
    await wait_until(lambda: not state.state_counts[SampleState.ACKNOWLEDGED])
    await machine.cluster.ledger.advance_time(600)
    machine.directory = tmp_path / "reinstalled"
    acknowledged_count = state.workers[0].acknowledged_count
    assert await machine.run_command("identity", "import", str(tmp_path / "backup.json")) == 0
    await machine.start_command("worker", "--cores=1")
    await wait_until(lambda: state.workers[0].acknowledged_count > acknowledged_count)
    assert len(state.workers) == len(state.accounts) == 1


async def test_the_disk_cap_holds_and_only_its_own_files_are_deleted(machine):
    own_paths = [machine.directory / name for name in ("a.txt", "weights/b", "outbox/c.sample")]
    for path in own_paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    await machine.start_worker("--max-disk-mb=1")
    cluster = machine.cluster
    for version in range(1, 11):
        await cluster.publish_versions()
        await machine.wait_for_status(installed_version=version)
        sizes = {}
        for entry in os.scandir(machine.directory / "weights"):
            with contextlib.suppress(FileNotFoundError):
                sizes[entry.inode()] = entry.stat().st_size
        assert 200_000 < sum(sizes.values()) <= 1_000_000
    assert all(path.exists() for path in own_paths)


async def test_worker_updates_in_place_and_recreates_a_deleted_cache(tmp_path, monkeypatch):
    settings = {
        "policy": PluginSpec("stepwise"),
        "verification": VerificationSettings(min_audit_rate=1),
    }
    async with open_machine(tmp_path, monkeypatch, **settings) as machine:
        cluster, cache_directory = machine.cluster, machine.directory / "weights"
        process = psutil.Process((await machine.start_worker()).pid)
        cluster.start_verifier()

        def list_shared_buffers():
            return {
                mapping.path for mapping in process.memory_maps() if "memfd:rollex" in mapping.path
            }

        [buffer_name] = list_shared_buffers()
        shutil.rmtree(cache_directory)
        await cluster.publish_versions(2)
        samples = cluster.state.samples
        await wait_until(lambda: any(each.version == 2 and each.is_reexecuted for each in samples))
        assert list_shared_buffers() == {buffer_name}
        await wait_until(lambda: list(cache_directory.glob("rollex-*.safetensors")))
        assert not cluster.state.bans


async def test_the_first_interrupt_finishes_the_running_sample(machine):
    machine.gate_path.touch()
    process = await machine.start_worker()
    await machine.wait_for_status(generating_count=1)
    process.send_signal(signal.SIGINT)
    await wait_until(lambda: "press Ctrl-C again" in machine.read_log())
    machine.gate_path.unlink()
    assert await process.wait() == 0
    state = machine.cluster.state
    assert state.totals.acknowledged_count == state.last_sample_id == 1
    assert not state.scheduling.sessions
    assert "accepted: 1 " in machine.read_log()


async def test_the_second_interrupt_returns_the_lease_and_exits(machine):
    machine.gate_path.touch()
    process = await machine.start_worker("--cores=2")
    children = psutil.Process(process.pid).children()
    assert len(children) == 2
    await machine.wait_for_status(generating_count=2)
    process.send_signal(signal.SIGINT)
    await wait_until(lambda: "press Ctrl-C again" in machine.read_log())
    process.send_signal(signal.SIGINT)
    assert await process.wait() == 0
    assert machine.cluster.state.totals.lost_lease_counts == {"released": 2}
    assert not any(child.is_running() for child in children)
    assert not is_data_directory_locked(machine.directory)


async def test_pause_frees_the_cpu_and_resume_continues(machine):
    machine.gate_path.touch()
    process = await machine.start_worker()
    [busy_child] = psutil.Process(process.pid).children()
    state = machine.cluster.state
    # The status file lags, so its count of 0 could otherwise be from before the lease.
    await machine.wait_for_status(generating_count=1)
    assert await machine.run_command("worker", "pause") == 0
    await wait_until(lambda: not busy_child.is_running())
    await machine.wait_for_status(generating_count=0)
    assert await machine.run_command("worker", "status") == 0
    assert "1 returned" in machine.read_log()
    assert (state.last_sample_id, state.totals.lost_lease_counts) == (1, {"released": 1})
    machine.gate_path.unlink()
    assert await machine.run_command("worker", "resume") == 0
    await wait_until(lambda: state.totals.acknowledged_count)


async def test_second_worker_in_one_directory_is_refused(machine):
    await machine.start_worker()
    assert await machine.run_command("worker") == 1
    assert "already running" in machine.read_log()


@pytest.mark.parametrize(
    ("arguments", "sandbox", "expected_text", "is_scored"),
    [
        ((), "present", "running model-generated code on this machine", True),
        (("--no-run-code",), "present", "no generated code will run here", False),
        ((), "missing", "because no sandbox is installed", False),
    ],
)
async def test_generated_code_runs_only_after_a_notice_and_with_a_sandbox(
    tmp_path, monkeypatch, arguments, sandbox, expected_text, is_scored
):
    environment = PluginSpec("faulty", {"runs_code": True})
    async with open_machine(tmp_path, monkeypatch, environment=environment) as machine:
        monkeypatch.setenv("FAULTY_SANDBOX", sandbox)
        await machine.start_worker(*arguments)
        assert expected_text in machine.read_log()
        sample = machine.cluster.state.samples[1]
        await wait_until(lambda: sample.payload_digest)
        [payload] = await machine.cluster.stores.get_payloads([sample])
        assert (decode_payload(payload).score is not None) == is_scored


@pytest.mark.parametrize(
    ("kind", "cause"),
    [("fake-score", BanCause.OVERCLAIMED_SCORE), ("forge-tokens", BanCause.GENERATION_MISMATCH)],
)
async def test_cheat_is_banned_for_its_own_cause_and_exits(tmp_path, monkeypatch, kind, cause):
    settings = {"policy": PluginSpec("synthetic"), "verification": VerificationSettings()}
    async with open_machine(tmp_path, monkeypatch, **settings) as machine:
        machine.cluster.start_verifier()
        process = await machine.start_command(
            kind,
            f"--invite={machine.cluster.invite_text}",
            command=[sys.executable, "-m", "rollex.bench.cheats"],
        )
        assert await process.wait() == 3
        assert [ban.cause for ban in machine.cluster.state.bans] == [cause]
        assert "banned" in machine.read_log()
