from types import SimpleNamespace

import psutil
import pytest

from rollex.protocol.errors import ConfigError
from rollex.worker import host
from rollex.worker.host import PausePolicy
from rollex.worker.hours import parse_hours
from rollex.worker.settings import Settings


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("23:58-00:02", {1438, 1439, 0, 1}),
        (" 9 - 9.02 , 23:59\N{EN DASH}24:00", {540, 541, 1439}),
        ("0-24", set(range(1440))),
    ],
)
def test_hours_are_read_as_typed(text, expected):
    assert parse_hours(text) == expected


@pytest.mark.parametrize("text", ["", "9", "10pm-7am", "9-25", "9-24:30", "9:60-10"])
def test_invalid_hours_are_refused(text):
    with pytest.raises(ConfigError, match="--hours"):
        Settings(hours=text)


@pytest.mark.parametrize(
    ("is_plugged", "is_dedicated", "is_paused"),
    [(False, False, True), (False, True, False), (True, False, False), (None, False, False)],
)
def test_battery_power_pauses(is_plugged, is_dedicated, is_paused, tmp_path, monkeypatch):
    battery = SimpleNamespace(power_plugged=is_plugged)
    monkeypatch.setattr(psutil, "sensors_battery", lambda: battery)
    reason = PausePolicy(tmp_path, Settings(dedicated=is_dedicated)).find_pause_reason()
    assert reason == ("the machine is on battery power" if is_paused else None)


def test_only_the_load_of_other_programs_pauses(tmp_path, monkeypatch):
    machine = SimpleNamespace(time_s=1.0, own_cpu_s=0.0, total_percent=0)
    monkeypatch.setattr(host.time, "monotonic", lambda: machine.time_s)
    monkeypatch.setattr(host, "_sum_over_own_processes", lambda _: machine.own_cpu_s)
    monkeypatch.setattr(psutil, "cpu_percent", lambda: machine.total_percent)
    monkeypatch.setattr(psutil, "cpu_count", lambda: 4)
    policy = PausePolicy(tmp_path, Settings(max_owner_load=30, dedicated=True))

    def is_paused_after(duration_s, own_core_count, other_core_count):
        machine.time_s += duration_s
        machine.own_cpu_s += duration_s * own_core_count
        machine.total_percent = 25 * (own_core_count + other_core_count)
        return policy.find_pause_reason() is not None

    assert not is_paused_after(0, 0, 0)
    assert not is_paused_after(10, own_core_count=3, other_core_count=1)
    assert is_paused_after(10, own_core_count=2, other_core_count=2)
    assert is_paused_after(10, 0, 0)
    assert not is_paused_after(host.OWNER_IDLE_TIMEOUT_S, 0, 0)


def test_a_slow_scan_of_the_processes_is_no_load_of_the_owner(tmp_path, monkeypatch):
    clock, scan_durations = SimpleNamespace(now=0.0), iter([0, 3, 0, 0])

    def sum_cpu_times(_measure):
        """The worker has used the only core all the time."""
        clock.now += next(scan_durations)
        return clock.now

    monkeypatch.setattr(host, "_sum_over_own_processes", sum_cpu_times)
    fake_time = SimpleNamespace(monotonic=lambda: clock.now, localtime=host.time.localtime)
    monkeypatch.setattr(host, "time", fake_time)
    monkeypatch.setattr(host.psutil, "cpu_percent", lambda: 100.0)
    monkeypatch.setattr(host.psutil, "cpu_count", lambda: 1)
    policy = PausePolicy(tmp_path, Settings(max_owner_load=10, dedicated=True))
    for _ in range(4):
        assert policy.find_pause_reason() is None
        clock.now += host.MEASUREMENT_INTERVAL_S
