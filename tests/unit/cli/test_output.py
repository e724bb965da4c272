import os
import signal
import subprocess
import sys

PROGRAM = """
import signal
from rollex.cli.output import configure_stdout, print_json

signal.signal(signal.SIGUSR1, lambda *_: None)
configure_stdout()
print_json("x" * 1_000_000)
"""


def test_interrupted_write_to_a_pipe_loses_nothing_under_pythonunbuffered():
    environment = {**os.environ, "PYTHONUNBUFFERED": "1"}
    arguments = [sys.executable, "-c", PROGRAM]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, bufsize=0, env=environment) as process:
        # The write has begun, and cannot finish before the rest is read.
        output = process.stdout.read(1)
        process.send_signal(signal.SIGUSR1)
        output += process.stdout.read()
    assert output == b'"' + b"x" * 1_000_000 + b'"\n'
