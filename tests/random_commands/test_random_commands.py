"""No entry of a few random histories raises, and their replicas agree."""

import subprocess
import sys
from pathlib import Path


def test_no_valid_command_raises_in_a_replica():
    result = subprocess.run(
        [sys.executable, "-m", "tests.random_commands", "--seeds", "20"],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        encoding="utf-8",
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "ArchivePage" in result.stdout
