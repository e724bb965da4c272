"""No entry of a few random histories raises, their replicas agree, and training can go on."""

import subprocess
import sys
from pathlib import Path

from tests.random_commands.liveness import CONFIGURATIONS


def run_search(*arguments):
    result = subprocess.run(
        [sys.executable, "-m", "tests.random_commands", *map(str, arguments)],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        encoding="utf-8",
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_no_valid_command_raises_in_a_replica():
    assert "ArchivePage" in run_search("--seeds", 20)


def test_sound_actors_fill_steps_after_any_history():
    run_search("--check", "liveness", "--seeds", len(CONFIGURATIONS), "--actions", 1000)


def test_hostile_key_changes_a_run_within_bounds():
    run_search("--check", "hostile-key", "--first-seed", 6, "--seeds", 3)


def test_short_steps_throttle_no_honest_worker():
    run_search("--check", "hostile-key", "--first-seed", 4, "--seeds", 1)


def test_rejected_payloads_change_the_mean_size_within_bounds():
    run_search("--check", "hostile-key", "--first-seed", 67, "--seeds", 1)
