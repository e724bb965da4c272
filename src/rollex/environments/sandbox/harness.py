"""Process 1 of the sandbox. It runs the tests, and its exit code is the verdict.

The generated program runs in a child, forked before the tests are read, and only data and calls
cross the pipes between the two. So the program cannot read an expected value, patch the tests or
return an object that equals everything, and whatever it prints or exits with is ignored.

Only the standard library, NumPy and the modules that this one imports exist in the sandbox.
"""

import contextlib
import ctypes
import errno
import json
import mmap
import os
import resource
import signal
import sys
from _thread import stack_size
from os import getpid, kill, wait  # The tests may patch `os`.
from typing import NoReturn

from rollex.environments.sandbox.channel import MAX_THREAD_COUNT, TEST_MODULE_NAME, Channel
from rollex.environments.sandbox.event_loop import EventLoopFinder

EXIT_PASSED, EXIT_FAILED = 64, 65
# A failure that dormant containers may have caused. The caller repeats the tests without them.
EXIT_INCONCLUSIVE = 66
# The program cannot send signals, so these come from outside, as from the out-of-memory killer.
EXTERNAL_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGHUP)
EXIT_KILLED = 67
MAX_OPEN_FILES = 32
# The caller enforces the timeout. This ends a loop whose caller has been stopped.
MAX_CPU_S = 60
# The default of 8 MB would let few threads fit in the address space limit.
_THREAD_STACK_BYTES = 2**21

# No process, socket, signal or kernel object other than a thread can be created, so the address
# space limit bounds all memory. The process limit of setrlimit would not do: it exempts root.
_ALLOWED_SYSTEM_CALLS = """
    read write close lseek openat fstat newfstatat statx getdents64 getcwd readlink readlinkat
    pread64 munmap mremap mprotect madvise brk futex getrandom getpid gettid sysinfo uname
    rt_sigaction rt_sigprocmask rt_sigreturn clock_gettime clock_nanosleep gettimeofday
    stat lstat restart_syscall exit exit_group wait4
    set_robust_list rseq sched_yield sched_getaffinity
"""
_SECCOMP_ALLOW, _SECCOMP_ERRNO = 0x7FFF_0000, 0x0005_0000
_SECCOMP_MASKED_EQUAL = 7
_MMAP_FLAGS_INDEX = 3
# The flags with which glibc creates a thread. It shares memory, descriptors and namespaces.
_THREAD_CLONE_FLAGS = 0x003D_0F00
# In the sandbox's process namespace.
_PROGRAM_PID = 2


class _ArgumentCondition(ctypes.Structure):
    """libseccomp's `scmp_arg_cmp`."""

    _fields_ = (
        ("argument_index", ctypes.c_uint),
        ("operator", ctypes.c_int),
        ("mask", ctypes.c_uint64),
        ("expected", ctypes.c_uint64),
    )


def serve_program(channel: Channel) -> None:
    program, channel.shared_names, allows_dormancy = channel.receive_message()
    channel.allow_dormant_containers(allows_dormancy)
    module = sys.modules["solution"] = type(sys)("solution")
    channel.variables = vars(module)
    sys.meta_path.insert(0, EventLoopFinder())
    stack_size(_THREAD_STACK_BYTES)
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
    exec(tests, vars(module))
    channel.check_dormant_containers()


def exit_with_failure(channel: Channel) -> NoReturn:
    exit_process(channel, EXIT_INCONCLUSIVE if channel.may_have_missed_changes else EXIT_FAILED)


def exit_process(channel: Channel, exit_code: int) -> NoReturn:
    """Process 1 waits for the program, whose CPU time would otherwise count toward no ancestor."""
    if getpid() != _PROGRAM_PID:
        # If the tests ignore SIGCHLD, the kernel reaps the program.
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            if not channel.has_peer_closed:
                kill(_PROGRAM_PID, signal.SIGKILL)
            _, status = wait()
            if channel.has_peer_closed and os.WTERMSIG(status) in EXTERNAL_SIGNALS:
                exit_code = EXIT_KILLED
    os._exit(exit_code)


def restrict_process(memory_bytes: int) -> None:
    """Apply the limits. The filter also forbids raising them again."""
    limits = {
        resource.RLIMIT_AS: memory_bytes,
        resource.RLIMIT_NOFILE: MAX_OPEN_FILES,
        resource.RLIMIT_CORE: 0,
        resource.RLIMIT_CPU: MAX_CPU_S,
        resource.RLIMIT_NPROC: MAX_THREAD_COUNT,
    }
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(seccomp.seccomp_init(_SECCOMP_ERRNO | errno.EPERM))

    def add_rule(name: str, *conditions: _ArgumentCondition, action: int = _SECCOMP_ALLOW) -> None:
        # A negative number is a call that this architecture lacks.
        if (number := seccomp.seccomp_syscall_resolve_name(name.encode())) >= 0:
            array = (_ArgumentCondition * len(conditions))(*conditions)
            seccomp.seccomp_rule_add_array(context, action, number, len(conditions), array)

    for name in _ALLOWED_SYSTEM_CALLS.split():
        add_rule(name)
    # Shared pages outlive a partial munmap, so the address space limit would not bound them.
    add_rule(
        "mmap", _ArgumentCondition(_MMAP_FLAGS_INDEX, _SECCOMP_MASKED_EQUAL, mmap.MAP_SHARED, 0)
    )
    if os.getpid() == _PROGRAM_PID:
        add_rule(
            "clone", _ArgumentCondition(0, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, _THREAD_CLONE_FLAGS)
        )
        # A filter cannot read the flags of clone3. After this error, glibc calls clone instead.
        add_rule("clone3", action=_SECCOMP_ERRNO | errno.ENOSYS)
        # Recursive programs raise their own stack limit. The address space limit still applies.
        add_rule(
            "prlimit64",
            _ArgumentCondition(0, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, 0),
            _ArgumentCondition(1, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, resource.RLIMIT_STACK),
        )
    else:
        add_rule("kill", _ArgumentCondition(0, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, _PROGRAM_PID))
    for kind, limit in limits.items():
        resource.setrlimit(kind, (limit, limit))
    null_descriptor = os.open(os.devnull, os.O_WRONLY)
    os.dup2(null_descriptor, 1)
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
    channel = Channel((incoming[0], outgoing[1]), exit_with_failure, is_program=is_program)
    if not is_program:
        channel.progress_descriptor = os.dup(1)
    restrict_process(int(sys.argv[1]) * 10**6)
    try:
        (serve_program if is_program else run_tests)(channel)
    except BaseException:
        exit_with_failure(channel)
    exit_process(channel, EXIT_PASSED)


if __name__ == "__main__":
    main()
