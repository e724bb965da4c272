"""The volunteer's limits and status under faults of the clock, the disk and generated code."""

import errno
import os
import time
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from typer.testing import CliRunner

from rollex.cli.main import create_app
from rollex.protocol.errors import UnavailableError
from rollex.protocol.samples import Lease
from rollex.protocol.segments import Segment
from rollex.transport.proxies import describe_route
from rollex.weights.swarm.download_meter import DownloadMeter
from rollex.worker import control, quota, volunteer
from rollex.worker.directory import DirectoryDisk
from rollex.worker.files import lock_data_directory
from rollex.worker.host import PausePolicy
from rollex.worker.reservations import Reserver
from rollex.worker.settings import Settings, change_settings, read_stored_settings, save_flags
from rollex.worker.slots import Assignment, build_job
from rollex.worker.status import Status
from tests.unit.worker.test_disk_faults import fill_disk
from tests.unit.worker.test_worker_files import RUN_ID, create_submission


@pytest.mark.parametrize("wrong_month", ["1970-01", "2026-12", "2027-02", "2999-01"])
async def test_monthly_caps_outlast_a_wrong_clock(tmp_path, monkeypatch, wrong_month):
    meter = DownloadMeter()
    for month, byte_count in (("2027-01", 1000), (wrong_month, 1)):
        monkeypatch.setattr(quota, "_get_month", lambda month=month: month)
        downloads = quota.MonthlyDownloads(tmp_path, meter)
        meter.record_bytes(byte_count)
        downloads.update_count()
        downloads.save_count()
        await quota.MonthlyQuota(tmp_path, 1000).charge_bytes(byte_count)
    monkeypatch.setattr(quota, "_get_month", lambda: "2027-01")
    assert quota.MonthlyDownloads(tmp_path, meter).update_count() >= 1000
    assert quota.MonthlyQuota(tmp_path, 1000).is_exhausted()


def test_check_of_the_limits_waits_for_no_sync(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", fsync := Mock())
    meter = DownloadMeter()
    policy = PausePolicy(tmp_path, Settings(max_download_gb_per_month=1, dedicated=True), meter)
    meter.record_bytes(10**9)
    assert "--max-download-gb-per-month" in policy.find_pause_reason()
    fsync.assert_not_called()


def test_hours_follow_the_time_zone(tmp_path, monkeypatch):
    hour = time.gmtime().tm_hour
    settings = Settings(hours=f"{hour}-{(hour + 2) % 24}", dedicated=True)
    policy = PausePolicy(tmp_path, settings)
    with monkeypatch.context() as patch:
        reasons = []
        for zone in ("UTC0", "UTC-9"):
            patch.setenv("TZ", zone)
            reasons.append(policy.find_pause_reason())
    time.tzset()
    assert reasons == [None, f"the time is outside --hours {settings.hours}"]


def test_old_status_is_not_shown_as_current(tmp_path):
    path = tmp_path / control.STATUS_FILE_NAME
    path.write_bytes(msgspec.json.encode({"format": 1, "status": Status(activity="generating")}))
    os.utime(path, (0, time.time() - 2 * control.MAX_STATUS_AGE_S))
    with lock_data_directory(tmp_path):
        assert control.read_status(tmp_path).activity.startswith("unknown")


def test_consent_can_be_withdrawn_on_a_full_disk(tmp_path, monkeypatch):
    save_flags(tmp_path, {})
    fill_disk(monkeypatch)
    change_settings(tmp_path, {"run_code": False}, [])
    assert not read_stored_settings(tmp_path).run_code


async def test_unreadable_sample_neither_ends_the_worker_nor_is_deleted(tmp_path, monkeypatch):
    disk = DirectoryDisk(tmp_path)
    disk.open_run(RUN_ID)
    disk.save_submission(submission := create_submission(1))
    disk.flush_outbox()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", Mock(side_effect=OSError(errno.EIO, "bad sector")))
        assert DirectoryDisk(tmp_path).open_run(RUN_ID) == (0, [])
    assert DirectoryDisk(tmp_path).open_run(RUN_ID) == (0, [submission])


@pytest.mark.parametrize(
    "arguments", ["--no-run-code autostart", "--cores 1 resume", "--invite x set"]
)
def test_flag_that_a_subcommand_would_ignore_is_refused(tmp_path, arguments):
    result = CliRunner().invoke(
        create_app(), ["worker", "--data-dir", str(tmp_path), *arguments.split()]
    )
    assert result.exit_code == 2
    assert "does not take" in result.output


@pytest.mark.parametrize("password", ["#secret", "?secret", "/secret", "12/secret"])
def test_unescaped_proxy_password_is_not_described(monkeypatch, password):
    monkeypatch.setenv("https_proxy", f"http://user:{password}@127.0.0.1:3128")
    monkeypatch.setenv("no_proxy", "")
    monkeypatch.delenv("NO_PROXY", raising=False)
    with pytest.raises(UnavailableError, match="percent-encode"):
        describe_route("https://127.0.0.2:7443")


@pytest.mark.parametrize(
    ("own_mb", "expected"), [(200, {"run_code": False}), (500, {"batch_size": 2})]
)
async def test_memory_of_generated_programs_does_not_shrink_the_batch(
    tmp_path, monkeypatch, own_mb, expected
):
    def measure_memory_bytes(counts_sandbox=True):
        return (600 if counts_sandbox else own_mb) * 10**6

    monkeypatch.setattr(volunteer, "OperatorTrust", Mock())
    monkeypatch.setattr(volunteer, "MEASUREMENT_INTERVAL_S", 0)
    monkeypatch.setattr(volunteer, "measure_memory_bytes", measure_memory_bytes)
    settings = Settings(cores=1, max_memory_mb=400)
    machine = volunteer._Volunteer(tmp_path, settings, Mock(), Mock(), Mock(), Mock())
    machine._runner = Mock(slot_count=1, batch_size=4)
    with pytest.raises(volunteer._MemoryLimitError) as error:
        await machine._enforce_memory_limit(Mock())
    machine._reduce_memory(error.value)
    assert machine._settings == msgspec.structs.replace(settings, **expected)


def extend_lease_that_missed_a_version(*, has_old_tokens):
    """A lease on version 8 gets a slot during a switch from 9 to 10, which is due in 7 s."""
    runner = Mock(slot_count=4, is_stepwise=True)
    runner.progress = Mock(tokens_per_s=10.0, estimate_token_count=Mock(return_value=20))

    def create_assignment(version, token_count):
        lease = Mock(spec=Lease, sample_id=version, version=version, token_count=token_count)
        return Assignment(lease, build_job(lease, Mock()), 1000, 10**6)

    reserver, waiting, running = (
        Reserver(runner),
        create_assignment(8, 20),
        create_assignment(9, 90),
    )
    reserver.add_lease(waiting)
    for version in (8, 9, 10):
        reserver.follow_version([running] * (version == 10), version, 0.01, 0.0)
    reserver.follow_version([running] * has_old_tokens, 10, 0.01, 0.0)
    reserver.extend_leases([waiting], 10, 0.01, 0.0)
    return waiting.job.reservations


def test_lease_that_missed_a_version_gets_no_more_tokens_on_its_old_one():
    reservations = extend_lease_that_missed_a_version(has_old_tokens=False)
    assert reservations[0] == Segment(8, 20)
    assert [segment.version for segment in reservations] == [8, 10]


def test_lease_that_missed_a_version_decodes_with_the_batch_until_the_switch():
    *old_segments, last_segment = extend_lease_that_missed_a_version(has_old_tokens=True)
    assert old_segments == [Segment(8, 20), Segment(9, 70)]
    assert last_segment.version == 10
