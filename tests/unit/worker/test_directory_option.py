"""Which directory the worker's subcommands use."""

import pytest
from typer.testing import CliRunner

from rollex.cli.main import create_app


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("pause", "variable"),
        ("--data-dir option pause", "option"),
        ("pause --data-dir option", "option"),
    ],
)
def test_the_option_overrides_the_environment_variable(monkeypatch, arguments, expected):
    paths = []
    monkeypatch.setenv("ROLLEX_WORKER_DIR", "variable")
    monkeypatch.setattr("rollex.worker.control.request_pause", lambda path, **_: paths.append(path))
    assert CliRunner().invoke(create_app(), ["worker", *arguments.split()]).exit_code == 0
    assert [path.name for path in paths] == [expected]
