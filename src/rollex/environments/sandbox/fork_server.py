"""Process 1 of a sandbox that runs one program on many inputs, each in a new child.

This process never compiles or runs the program, and gets no expected output. A child has only its
own input.

Each message is a line of integers and then the data whose sizes they give:
  first request   source size, function name size, size of the module names to import
  other requests  input size, `max_output_bytes`
  reply           the child's exit code or negated signal, output size, error size
"""

import atexit
import builtins
import contextlib
import fcntl
import gc
import io
import os
import resource
import signal
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any, NoReturn

from rollex.environments.sandbox.interpreter import prepare_interpreter, run_on_program_stack
from rollex.environments.sandbox.restrictions import prepare_restrictions, wait_for_program
from rollex.memory_files import create_memory_file

_CHUNK_BYTES = 2**20
_MAX_ERROR_BYTES = 4096
# `F_ADD_SEALS`, and the seals against shrinking, growing and writing. `fcntl` may lack the names.
_ADD_SEALS, _INPUT_SEALS = 1033, 2 | 4 | 8
_FILE_NAME = "solution.py"


def receive_input(requests: io.BufferedReader, size: int) -> int:
    """Return a regular file, since programs read `os.fstat(0).st_size` bytes."""
    descriptor = create_memory_file("input", allows_sealing=True)
    for offset in range(0, size, _CHUNK_BYTES):
        os.pwrite(descriptor, requests.read(min(_CHUNK_BYTES, size - offset)), offset)
    fcntl.fcntl(descriptor, _ADD_SEALS, _INPUT_SEALS)
    return descriptor


def send_reply(exit_code: int, output_descriptor: int, error_descriptor: int) -> None:
    size, error = (
        os.fstat(output_descriptor).st_size,
        os.pread(error_descriptor, _MAX_ERROR_BYTES, 0),
    )
    with os.fdopen(1, "wb", closefd=False) as replies:
        replies.write(b"%d %d %d\n" % (exit_code, size, len(error)))
        for offset in range(0, size, _CHUNK_BYTES):
            replies.write(os.pread(output_descriptor, _CHUNK_BYTES, offset))
        replies.write(error)


def serve_inputs(
    requests: io.BufferedReader, restrict_process: Callable[[], None], *, is_call: bool
) -> tuple[int, int]:
    """Return only in a restricted child, with the descriptors for its output and its error."""
    null_descriptor = os.open(os.devnull, os.O_WRONLY)
    while header := requests.readline():
        input_size, max_output_bytes = map(int, header.split())
        input_descriptor = receive_input(requests, input_size)
        output_descriptor, error_descriptor = map(create_memory_file, ("output", "error"))
        if (pid := os.fork()) == 0:
            os.dup2(input_descriptor, 0)
            os.dup2(null_descriptor if is_call else output_descriptor, 1)
            os.dup2(null_descriptor, 2)
            file_bytes = max(max_output_bytes + 1, _MAX_ERROR_BYTES)
            resource.setrlimit(resource.RLIMIT_FSIZE, (file_bytes, file_bytes))
            reopen_standard_input()
            restrict_process()
            return output_descriptor, error_descriptor
        exit_code = wait_for_program(pid)
        send_reply(exit_code, output_descriptor, error_descriptor)
        for descriptor in (input_descriptor, output_descriptor, error_descriptor):
            os.close(descriptor)
    os._exit(0)


def reopen_standard_input() -> None:
    """The server's `sys.stdin` remembers that it is a pipe, in which NumPy cannot seek."""
    file = io.FileIO(0, closefd=False)
    file.name = "<stdin>"
    stdin = io.TextIOWrapper(io.BufferedReader(file), "utf-8", sys.stdin.errors, newline="\n")
    vars(stdin)["mode"] = "r"
    vars(sys).update(stdin=stdin, __stdin__=stdin)


def call_function(variables: dict[str, Any], function_name: str, output_descriptor: int) -> None:
    """Read the arguments as a JSON array, and write the result as JSON with sorted keys."""
    import json

    arguments = json.loads(os.pread(0, os.fstat(0).st_size, 0))
    if hasattr(variables.get("Solution"), function_name):
        result = getattr(variables["Solution"](), function_name)(*arguments)
    else:
        result = variables[function_name](*arguments)
    # NumPy's arrays and scalars have `tolist`.
    encoded = json.dumps(result, default=lambda value: value.tolist())
    if "{" in encoded:
        # Keys are sorted as the strings that JSON makes of them.
        encoded = json.dumps(json.loads(encoded), sort_keys=True)
    with os.fdopen(output_descriptor, "w") as output:
        output.write(encoded)


def run_program(source: str, function_name: str, descriptors: tuple[int, int]) -> NoReturn:
    output_descriptor, error_descriptor = descriptors
    module_name = "solution" if function_name else "__main__"
    module = sys.modules[module_name] = ModuleType(module_name)
    vars(module).update(__file__=_FILE_NAME, __builtins__=builtins)
    exit_code = 1
    try:
        try:
            exec(compile(source, _FILE_NAME, "exec"), vars(module))
            if function_name:
                call_function(vars(module), function_name, output_descriptor)
            exit_code = 0
        except SystemExit as error:
            exit_code = error.code & 0xFF if isinstance(error.code, int) else error.code is not None
        except BaseException as error:
            description = f"{type(error).__name__}: {error}".encode(errors="replace")
            os.write(error_descriptor, description[:_MAX_ERROR_BYTES])
        finalize_program(vars(module))
    finally:
        os._exit(exit_code)


def finalize_program(variables: dict[str, Any]) -> None:
    """Do the steps of the interpreter's exit that can write output. All of it would take 7 ms."""
    if threading := sys.modules.get("threading"):
        threading._shutdown()
    atexit._run_exitfuncs()
    flush_stdout()
    sys.stdout = sys.__stdout__
    # This closes the program's files. A finalizer still has the names that precede its object.
    while variables:
        variables.popitem()
    gc.collect()
    flush_stdout()


def flush_stdout() -> None:
    # The program may have closed or replaced it.
    with contextlib.suppress(Exception):
        sys.stdout.flush()


def main() -> None:
    memory_bytes = int(sys.argv[1]) * 10**6
    restrict_process = prepare_restrictions(memory_bytes, is_program=True)
    prepare_interpreter(memory_bytes)
    sys.argv = [_FILE_NAME]
    # Not `sys.stdin`, whose buffer a child must find empty.
    requests = os.fdopen(0, "rb", closefd=False)
    sizes = map(int, requests.readline().split())
    source, function_name, module_names = (requests.read(size).decode() for size in sizes)
    for module_name in module_names.split():
        __import__(module_name)
    # A collection in a child would copy every page that has an object.
    gc.freeze()
    descriptors = serve_inputs(requests, restrict_process, is_call=bool(function_name))
    run_program(source, function_name, descriptors)


if __name__ == "__main__":
    # Output past the limit ends a child. Python would ignore the signal.
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    run_on_program_stack(main)
