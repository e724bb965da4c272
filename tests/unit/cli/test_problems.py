import os

import pytest
import typer

from rollex.cli.problems import check_problem_file


def test_pipe_is_checked_whole_or_refused(capsys):
    """Detecting the environment would consume the pipe's first rows."""
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor):
        with os.fdopen(write_descriptor, "w") as pipe:
            pipe.writelines(f'{{"question": "1 + {n}?", "answer": {n + 1}}}\n' for n in range(30))
        path = f"/dev/fd/{read_descriptor}"
        with pytest.raises(typer.BadParameter, match="pass --environment"):
            check_problem_file(path)
        check_problem_file(path, "math")
    assert ["problems", "30"] in map(str.split, capsys.readouterr().out.splitlines())
