# Running generated code

## Problem

A program that a model wrote runs on volunteers' machines and on verifiers, and its tests come from
the operator, whom a volunteer need not trust either. Training also optimizes against the scorer:
any way to pass without solving the problem will eventually be found.

## Isolation

| Option | Result |
|---|---|
| `exec` in a subprocess with patched built-ins, as HumanEval's harness does | Not built: it is no boundary. |
| Containers or virtual machines | Not built: a daemon or root on every volunteer's machine. |
| bubblewrap with resource limits only | Not built. `RLIMIT_NPROC` does not apply to root, `RLIMIT_AS` is per process, and neither counts memory in `memfd`, pipes, sockets or the inodes of a writable tmpfs. Cgroups would cover those but need delegation. |
| **bubblewrap, no writable file system, and a seccomp allowlist** | Chosen. With no way to create a process or a kernel object, the address space limit is the memory limit, for root too. |

The filter is built with libseccomp, so there is no table of system call numbers per architecture.
It costs programs threads and temporary files, which no HumanEval solution uses.

The first allowlist was wrong about `mmap`. An anonymous `MAP_SHARED` mapping is a kernel object, and
its pages stay allocated while any part of it is mapped. A program that six times mapped 100 MiB,
filled it and unmapped all but one page held 615 MB under `memory_mb = 200`, and passed. The filter
now allows `mmap` only without `MAP_SHARED`.

## The verdict

| Option | How a program passes without solving the problem |
|---|---|
| Exit code of program plus tests | `os._exit(0)` |
| A marker that is printed after the tests | It prints the marker. |
| A secret marker | It reads the secret from the caller's frame, or returns an object whose `__eq__` is always true. |
| **Tests in process 1, the program in a child, only data between them** | None known. |

The first three were rejected on paper. The child is forked before the tests are read, so its memory
holds no expected value. A test's names come from the program only if the problem says so: otherwise
a program could supply `abs` for `assert abs(f(x) - y) < 1e-6`. An exception is forwarded by type,
except `StopIteration`, which would end `all(map(f, cases))` early with `True`.

At first, arguments were copied and other objects were handles without equality, which gave
[wrong rewards](bug-018-python-process-boundary.md). HumanEval was not affected:

| Completion, for each of 164 problems | Passes |
|---|---|
| The reference solution, continuing the prompt | 164 |
| The same as a whole function in a code block | 164 |
| An object that equals everything | 0 |

A run took a median of 54 ms and at most 274 ms, on a busy 32-core machine. The full MBPP file was
not available, so the share of its tests that these rules break is unmeasured.

## Bans

Verifiers ban an overclaim that they reproduce twice. That is wrong for code: a program that calls
`random` can pass on an honest worker and fail twice on a verifier. The environment therefore
declares itself not deterministic. A false score still gains nothing, because training uses the
verifier's, and a pasted solution is caught by re-executing the generation.

## The filter depends on Python's build

**Mistake, in 0.1.0 to 0.3.0.** I took the allowed system calls from one interpreter. conda-forge's is built against an
older glibc and uses `stat`, not `newfstatat`. So every import from a file failed there, and any correct program with one scored 0, without
a message. The self-test passed because it imported nothing. Running the test suite on that build showed it.

The filter now allows both calls, and the self-test imports common modules. With the old filter that build now fails to
start instead of giving wrong rewards.
