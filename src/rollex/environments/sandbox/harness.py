"""Process 1 of the sandbox. It runs the tests, and its exit code is the verdict.

The generated program runs in a child, forked before the tests are read, and only data and calls
cross the pipes between the two. So the program cannot read an expected value, patch the tests or
return an object that equals everything, and whatever it prints or exits with is ignored.

Only the standard library and what `bubblewrap` mounts exist in the sandbox.
"""

import contextlib
import json
import os
import signal
import sys
from os import getpid, kill  # The tests may patch `os`.
from typing import NoReturn

from rollex.environments.sandbox.arrays import patch_allclose
from rollex.environments.sandbox.channel import TEST_MODULE_NAME, Channel
from rollex.environments.sandbox.interpreter import prepare_interpreter, run_on_program_stack
from rollex.environments.sandbox.restrictions import (
    PROGRAM_PID,
    prepare_restrictions,
    wait_for_program,
)

EXIT_PASSED, EXIT_FAILED = 64, 65
# A failure that dormant containers may have caused. The caller repeats the tests without them.
EXIT_INCONCLUSIVE = 66
# The program cannot send signals, so these come from outside, as from the out-of-memory killer.
EXTERNAL_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGHUP)
EXIT_KILLED = 67
# A pass that dormant containers may have caused. The caller repeats the tests in one process.
EXIT_UNCONFIRMED = 68


def serve_program(channel: Channel) -> None:
    program, channel.shared_names, allows_dormancy = channel.receive_message()
    channel.allow_dormant_containers(allows_dormancy)
    module = sys.modules["solution"] = type(sys)("solution")
    channel.variables = vars(module)
    exec(program, vars(module))
    # This message carries the values of `shared_names`.
    channel.send_message()
    channel.serve_requests()


def run_tests(channel: Channel) -> None:
    program, tests, channel.shared_names, allows_dormancy = json.load(sys.stdin)
    channel.allow_dormant_containers(allows_dormancy)
    module = sys.modules[TEST_MODULE_NAME] = type(sys)(TEST_MODULE_NAME)
    channel.variables = vars(module)
    channel.send_message(program, tuple(channel.shared_names), allows_dormancy)
    channel.receive_message()
    if not vars(module).keys() >= set(channel.shared_names):
        exit_with_failure(channel)
    # The tests may handle a failed import, or not import NumPy at all.
    with contextlib.suppress(Exception):
        channel.record_result = patch_allclose(tests)
    exec(tests, vars(module))
    channel.check_dormant_containers()


def exit_with_failure(channel: Channel) -> NoReturn:
    exit_process(channel, EXIT_INCONCLUSIVE if channel.may_have_missed_changes else EXIT_FAILED)


def exit_process(channel: Channel, exit_code: int) -> NoReturn:
    """Process 1 waits for the program, whose CPU time would otherwise count toward no ancestor."""
    if getpid() != PROGRAM_PID:
        # If the tests ignore SIGCHLD, the kernel reaps the program.
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            if not channel.has_peer_closed:
                kill(PROGRAM_PID, signal.SIGKILL)
            if -wait_for_program(PROGRAM_PID) in EXTERNAL_SIGNALS and channel.has_peer_closed:
                exit_code = EXIT_KILLED
    os._exit(exit_code)


def main() -> NoReturn:
    sys.set_int_max_str_digits(0)
    requests, replies = os.pipe(), os.pipe()
    run_on_program_stack(lambda: os.fork() or run_process(requests, replies, is_program=True))
    run_process(requests, replies, is_program=False)


def run_process(
    requests: tuple[int, int], replies: tuple[int, int], *, is_program: bool
) -> NoReturn:
    memory_bytes = int(sys.argv[1]) * 10**6
    incoming, outgoing = (requests, replies) if is_program else (replies, requests)
    os.close(incoming[1])
    os.close(outgoing[0])
    if is_program:
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        prepare_interpreter(memory_bytes)
    channel = Channel((incoming[0], outgoing[1]), exit_with_failure, is_program=is_program)
    if not is_program:
        channel.progress_descriptor = os.dup(1)
    restrict_process = prepare_restrictions(memory_bytes, is_program=is_program)
    null_descriptor = os.open(os.devnull, os.O_WRONLY)
    os.dup2(null_descriptor, 1)
    os.dup2(null_descriptor, 2)
    restrict_process()
    try:
        (serve_program if is_program else run_tests)(channel)
    except BaseException:
        exit_with_failure(channel)
    exit_process(channel, EXIT_UNCONFIRMED if channel.may_have_missed_changes else EXIT_PASSED)


if __name__ == "__main__":
    main()
