"""`rollex bench check` reports violations in its output and its exit code."""

import contextlib
import json
from pathlib import Path

from typer.testing import CliRunner

from rollex.bench.history.files import Recorder
from rollex.bench.history.records import Ban, Lease
from rollex.cli.main import app


def test_exit_code_follows_the_violations(tmp_path: Path) -> None:
    arguments = ["bench", "check", str(tmp_path)]
    with contextlib.closing(Recorder(tmp_path, "fleet")) as recorder:
        recorder.append(Lease(1, 1, 7, 1, 1, 1, 0))
        result = CliRunner().invoke(app, arguments)
        assert (result.exit_code, result.stdout.splitlines()[-1]) == (0, "violation_count: 0")
        recorder.append(Ban(2, 2, 7))
    result = CliRunner().invoke(app, [*arguments, "--json"])
    assert (result.exit_code, json.loads(result.stdout)["violation_counts"]) == (1, {"P4d": 1})
