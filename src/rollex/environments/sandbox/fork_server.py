"""Process 1 of a sandbox that runs one program on many inputs, each in a new child.

This process never compiles or runs the program, and gets no expected output. A child has only its
own input.

Each message is a line of integers and then the data whose sizes they give:
  first request   source size, function name size, size of the module names to import
  other requests  input size, `max_output_bytes`
  reply           the child's exit code or negated signal, output size, error size
"""

import _sitebuiltins
import _thread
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

from rollex.environments.sandbox.event_loop import EventLoopFinder
from rollex.environments.sandbox.restrictions import (
    THREAD_STACK_BYTES,
    prepare_restrictions,
    wait_for_program,
)

_CHUNK_BYTES = 2**20
_MAX_ERROR_BYTES = 4096
# The kernel leaves at least this much room below the stack.
_MAIN_STACK_BYTES = 2**27
_INPUT_SEALS = fcntl.F_SEAL_WRITE | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SHRINK
_FILE_NAME = "solution.py"
_STANDARD_DESCRIPTORS = {"/dev/stdin": 0, "/dev/stdout": 1, "/dev/stderr": 2}


def prepare_interpreter(memory_bytes: int) -> None:
    """Provide what programs expect of `python solution.py` on a contest's judge."""
    set_stack_size, open_file = _thread.stack_size, open

    def limit_stack_size(size: int = 0) -> int:
        # Programs ask for up to 1 GB and use little of it, but all of it is address space.
        return set_stack_size(min(size, memory_bytes // 4))

    def open_path(file: Any, *arguments: Any, **keywords: Any) -> object:
        # The sandbox has no /proc, to which these paths are links.
        if isinstance(file, str) and file in _STANDARD_DESCRIPTORS:
            file, keywords["closefd"] = _STANDARD_DESCRIPTORS[file], False
        return open_file(file, *arguments, **keywords)

    set_stack_size(THREAD_STACK_BYTES)
    vars(_thread)["stack_size"] = limit_stack_size
    exit_function = _sitebuiltins.Quitter("exit", "EOF")
    vars(builtins).update(exit=exit_function, quit=exit_function, open=open_path)
    with contextlib.suppress(ValueError):
        _, hard_limit = resource.getrlimit(resource.RLIMIT_STACK)
        resource.setrlimit(resource.RLIMIT_STACK, (_MAIN_STACK_BYTES, hard_limit))
    sys.set_int_max_str_digits(0)
    sys.meta_path.insert(0, EventLoopFinder())
    sys.argv = [_FILE_NAME]
    # Output past the limit ends a child. Python would ignore the signal.
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)


def receive_input(requests: io.BufferedReader, size: int) -> int:
    """Return a regular file, since programs read `os.fstat(0).st_size` bytes."""
    descriptor = os.memfd_create("input", os.MFD_ALLOW_SEALING)
    for offset in range(0, size, _CHUNK_BYTES):
        os.pwrite(descriptor, requests.read(min(_CHUNK_BYTES, size - offset)), offset)
    fcntl.fcntl(descriptor, fcntl.F_ADD_SEALS, _INPUT_SEALS)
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
        output_descriptor, error_descriptor = os.memfd_create("output"), os.memfd_create("error")
        if (pid := os.fork()) == 0:
            os.dup2(input_descriptor, 0)
            os.dup2(null_descriptor if is_call else output_descriptor, 1)
            os.dup2(null_descriptor, 2)
            file_bytes = max(max_output_bytes + 1, _MAX_ERROR_BYTES)
            resource.setrlimit(resource.RLIMIT_FSIZE, (file_bytes, file_bytes))
            restrict_process()
            return output_descriptor, error_descriptor
        exit_code = wait_for_program(pid)
        send_reply(exit_code, output_descriptor, error_descriptor)
        for descriptor in (input_descriptor, output_descriptor, error_descriptor):
            os.close(descriptor)
    os._exit(0)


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
    main()
