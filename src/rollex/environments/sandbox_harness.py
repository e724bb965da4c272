"""Process 1 of the sandbox. It runs the tests, and its exit code is the verdict.

The generated program runs in a child, forked before the tests are read, and only data crosses the
pipes between the two. So the program cannot read an expected value, patch the tests or return an
object that equals everything, and whatever it prints or exits with is ignored.

Only the standard library exists in the sandbox.
"""

import builtins
import ctypes
import errno
import json
import mmap
import os
import resource
import sys
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

EXIT_PASSED, EXIT_FAILED = 64, 65
MAX_MESSAGE_BYTES = 8_000_000
MAX_OPEN_FILES = 32
# The caller enforces the timeout. This ends a loop whose caller has been stopped.
MAX_CPU_S = 60

# No process, thread, socket, signal or kernel object can be created, so the address space limit
# bounds all memory. The process limit of setrlimit would not do: it does not apply to root.
_ALLOWED_SYSTEM_CALLS = """
    read write close lseek openat fstat newfstatat statx getdents64 getcwd readlink readlinkat
    pread64 munmap mremap mprotect madvise brk futex getrandom getpid gettid sysinfo uname
    rt_sigaction rt_sigprocmask rt_sigreturn clock_gettime clock_nanosleep gettimeofday
    stat lstat restart_syscall exit exit_group
"""
_SECCOMP_ALLOW, _SECCOMP_ERRNO = 0x7FFF_0000, 0x0005_0000
_SECCOMP_MASKED_EQUAL = 7
_MMAP_FLAGS_INDEX = 3

_COLLECTIONS = {kind.__name__: kind for kind in (list, tuple, set, frozenset, bytes, bytearray)}
_OPERATIONS: dict[str, Callable[..., object]] = {
    "call": lambda function, arguments, keywords: function(*arguments, **keywords),
    "getattr": getattr,
    "setattr": setattr,
    "bool": bool,
    "list": list,
}


class _ArgumentCondition(ctypes.Structure):
    """libseccomp's `scmp_arg_cmp`."""

    _fields_ = (
        ("argument_index", ctypes.c_uint),
        ("operator", ctypes.c_int),
        ("mask", ctypes.c_uint64),
        ("expected", ctypes.c_uint64),
    )


class Channel:
    """One end of the pipes. An object that is not plain data crosses them as a handle."""

    def __init__(self, read_descriptor: int, write_descriptor: int, *, is_program: bool) -> None:
        self._reader = os.fdopen(read_descriptor, "rb")
        self._writer = os.fdopen(write_descriptor, "wb")
        self._is_program = is_program
        self._objects: list[object] = []

    def send_message(self, *values: object) -> None:
        self._writer.write(json.dumps(self._encode_value(values)).encode() + b"\n")
        self._writer.flush()

    def receive_message(self) -> Any:
        return self._decode_value(json.loads(self._reader.readline(MAX_MESSAGE_BYTES)))

    def apply_remotely(self, operation: str, *arguments: object) -> Any:
        try:
            self.send_message(operation, *arguments)
            error_name, value = self.receive_message()
        except BaseException:
            # The program exited or broke the protocol, which a test must not be able to catch.
            os._exit(EXIT_FAILED)
        if error_name is None:
            return value
        kind = getattr(builtins, str(error_name), None)
        # StopIteration could end a test's loop early.
        if isinstance(kind, type) and issubclass(kind, Exception) and kind is not StopIteration:
            raise kind()
        raise RuntimeError(error_name)

    def _encode_value(self, value: object) -> object:
        if value is None or isinstance(value, int | float | str):
            return value
        if isinstance(value, Handle):
            return ["handle", vars(value)["_index"]]
        if isinstance(value, complex):
            return ["complex", [value.real, value.imag]]
        if isinstance(value, dict):
            return ["dict", [self._encode_value(item) for item in value.items()]]
        for name, kind in _COLLECTIONS.items():
            if isinstance(value, kind):
                return [name, [self._encode_value(item) for item in value]]
        if not self._is_program:
            raise TypeError(f"a test cannot pass a {type(value).__name__} to the program")
        self._objects.append(value)
        return ["handle", len(self._objects) - 1]

    def _decode_value(self, encoded: Any) -> Any:
        if not isinstance(encoded, list):
            return encoded
        name, content = encoded
        if name == "handle":
            return self._objects[content] if self._is_program else Handle(self, content)
        items = map(self._decode_value, content)
        if name == "complex":
            return complex(*items)
        return dict(items) if name == "dict" else _COLLECTIONS[name](items)


class Handle:
    """An object of the program, as tests see it. Comparisons are not forwarded."""

    def __init__(self, channel: Channel, index: int) -> None:
        vars(self).update(_apply=channel.apply_remotely, _index=index)

    def __call__(self, *arguments: object, **keywords: object) -> Any:
        return self._apply("call", self, arguments, keywords)

    def __getattr__(self, name: str) -> Any:
        return self._apply("getattr", self, name)

    def __setattr__(self, name: str, value: object) -> None:
        self._apply("setattr", self, name, value)

    def __bool__(self) -> bool:
        return bool(self._apply("bool", self))

    def __iter__(self) -> Iterator[object]:
        yield from self._apply("list", self)


def serve_program(channel: Channel) -> NoReturn:
    program, names = channel.receive_message()
    module = sys.modules["solution"] = type(sys)("solution")
    exec(program, vars(module))
    channel.send_message(*(vars(module)[name] for name in names))
    while True:
        operation, *arguments = channel.receive_message()
        try:
            channel.send_message(None, _OPERATIONS[operation](*arguments))
        except Exception as error:
            channel.send_message(type(error).__name__, None)


def run_tests(channel: Channel) -> None:
    program, tests, names = json.load(sys.stdin)
    channel.send_message(program, names)
    exec(tests, {"__name__": "tests", **dict(zip(names, channel.receive_message(), strict=True))})


def restrict_process(memory_bytes: int) -> None:
    """Apply the limits. The filter also forbids raising them again."""
    limits = {
        resource.RLIMIT_AS: memory_bytes,
        resource.RLIMIT_NOFILE: MAX_OPEN_FILES,
        resource.RLIMIT_CORE: 0,
        resource.RLIMIT_CPU: MAX_CPU_S,
    }
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(seccomp.seccomp_init(_SECCOMP_ERRNO | errno.EPERM))
    for name in _ALLOWED_SYSTEM_CALLS.split():
        # A negative number is a call that this architecture lacks.
        if (number := seccomp.seccomp_syscall_resolve_name(name.encode())) >= 0:
            seccomp.seccomp_rule_add_array(context, _SECCOMP_ALLOW, number, 0, None)
    # Shared pages outlive a partial munmap, so the address space limit would not bound them.
    is_private = _ArgumentCondition(_MMAP_FLAGS_INDEX, _SECCOMP_MASKED_EQUAL, mmap.MAP_SHARED, 0)
    number = seccomp.seccomp_syscall_resolve_name(b"mmap")
    seccomp.seccomp_rule_add_array(context, _SECCOMP_ALLOW, number, 1, ctypes.byref(is_private))
    for kind, limit in limits.items():
        resource.setrlimit(kind, (limit, limit))
    null_descriptor = os.open(os.devnull, os.O_WRONLY)
    os.dup2(null_descriptor, 2)
    if seccomp.seccomp_load(context) != 0:
        raise OSError("the kernel refused the seccomp filter")


def main() -> NoReturn:
    sys.set_int_max_str_digits(0)
    requests, replies = os.pipe(), os.pipe()
    is_program = os.fork() == 0
    incoming, outgoing = (requests, replies) if is_program else (replies, requests)
    os.close(incoming[1])
    os.close(outgoing[0])
    if is_program:
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    channel = Channel(incoming[0], outgoing[1], is_program=is_program)
    restrict_process(int(sys.argv[1]) * 10**6)
    try:
        (serve_program if is_program else run_tests)(channel)
    except BaseException:
        os._exit(EXIT_FAILED)
    # When process 1 exits, the kernel kills the program.
    os._exit(EXIT_PASSED)


if __name__ == "__main__":
    main()
