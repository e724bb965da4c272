"""The resource limits and the system call filter, which a process in the sandbox puts on itself."""

import ctypes
import errno
import fcntl
import mmap
import resource
import signal
from collections.abc import Callable
from os import wait4, waitstatus_to_exitcode  # The tests may patch `os`.

MAX_OPEN_FILES = 32
# Of all processes together. The kernel exempts root, so the runner counts them too.
MAX_THREAD_COUNT = 129
# The caller enforces the timeout. This ends a loop whose caller has been stopped.
MAX_CPU_S = 60
# The default of 8 MB would let few threads fit in the address space limit.
THREAD_STACK_BYTES = 2**21
# Of a program's main thread. Every process has it reserved, so it is added to the memory limit.
PROGRAM_STACK_BYTES = 2**28

# No process, socket, signal or kernel object other than a thread can be created, so the address
# space limit bounds all memory. The process limit of setrlimit would not do: it exempts root.
_ALLOWED_SYSTEM_CALLS = """
    read write close lseek openat fstat newfstatat statx getdents64 getcwd readlink readlinkat
    pread64 munmap mremap mprotect madvise brk futex getrandom getpid gettid sysinfo uname
    rt_sigaction rt_sigprocmask rt_sigreturn clock_gettime clock_nanosleep gettimeofday
    stat lstat restart_syscall exit exit_group wait4
    dup dup2 dup3 readv writev clock_getres select pselect6 poll ppoll
    alarm setitimer getitimer sigaltstack
    set_robust_list rseq sched_yield sched_getaffinity
"""
_SECCOMP_ALLOW, _SECCOMP_ERRNO = 0x7FFF_0000, 0x0005_0000
_SECCOMP_MASKED_EQUAL = 7
_MMAP_FLAGS_INDEX, _MMAP_DESCRIPTOR_INDEX = 3, 4
_DUPLICATE_CLOSING_ON_EXEC = 1030
_DESCRIPTOR_COMMANDS = (_DUPLICATE_CLOSING_ON_EXEC, fcntl.F_GETFD, fcntl.F_SETFD, fcntl.F_GETFL)
# The flags with which glibc creates a thread. It shares memory, descriptors and namespaces.
_THREAD_CLONE_FLAGS = 0x003D_0F00
# In the sandbox's process namespace, after process 1 and the thread that forks the program.
PROGRAM_PID = 3


class _ArgumentCondition(ctypes.Structure):
    """libseccomp's `scmp_arg_cmp`."""

    _fields_ = (
        ("argument_index", ctypes.c_uint),
        ("operator", ctypes.c_int),
        ("mask", ctypes.c_uint64),
        ("expected", ctypes.c_uint64),
    )


def wait_for_program(pid: int) -> int:
    """Return the exit code or the negated signal, which is SIGKILL only if another process sent it.

    Threads can use up `MAX_CPU_S` before the timeout, and the kernel then sends SIGKILL too.
    """
    _, status, usage = wait4(pid, 0)
    # The kernel's check counts in ticks, so it is less exact than `usage`.
    has_reached_limit = usage.ru_utime + usage.ru_stime > 0.8 * MAX_CPU_S
    exit_code = waitstatus_to_exitcode(status)
    return -signal.SIGXCPU if exit_code == -signal.SIGKILL and has_reached_limit else exit_code


def prepare_restrictions(memory_bytes: int, *, is_program: bool) -> Callable[[], None]:
    """Return a function that restricts its process. The filter forbids raising a limit again."""
    limits = {
        resource.RLIMIT_AS: memory_bytes + PROGRAM_STACK_BYTES,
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
    for command in _DESCRIPTOR_COMMANDS:
        add_rule("fcntl", _ArgumentCondition(1, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, command))
    if is_program:
        # A mapping of standard input has only that file's pages.
        add_rule(
            "mmap",
            _ArgumentCondition(_MMAP_FLAGS_INDEX, _SECCOMP_MASKED_EQUAL, mmap.MAP_ANONYMOUS, 0),
            _ArgumentCondition(_MMAP_DESCRIPTOR_INDEX, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, 0),
        )
        add_rule(
            "clone", _ArgumentCondition(0, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, _THREAD_CLONE_FLAGS)
        )
        # A filter cannot read the flags of clone3. After this error, glibc calls clone instead.
        add_rule("clone3", action=_SECCOMP_ERRNO | errno.ENOSYS)
        # Recursive programs read their own stack limit.
        add_rule(
            "prlimit64",
            _ArgumentCondition(0, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, 0),
            _ArgumentCondition(1, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, resource.RLIMIT_STACK),
        )
    else:
        add_rule("kill", _ArgumentCondition(0, _SECCOMP_MASKED_EQUAL, 0xFFFF_FFFF, PROGRAM_PID))

    def restrict_process() -> None:
        for kind, limit in limits.items():
            resource.setrlimit(kind, (limit, limit))
        if seccomp.seccomp_load(context) != 0:
            raise OSError("the kernel refused the seccomp filter")

    return restrict_process
