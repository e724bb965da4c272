# Correct programs scored 0

**Found by** three independent model testers: of rewards, of the newcomer's guides, and of the documents' caveats.

| How it showed | Cause | Fix |
|---|---|---|
| A memoized recursion failed at depth 4,000 on Python 3.12 and 3.13 | Their limit on nested C calls is a constant | `sys.setrecursionlimit` raises that counter too, in each thread |
| The same on 3.14 and 3.15 | They measure the first thread's stack through /proc, and else assume 4 MB | The program is forked from a thread, whose stack they can measure |
| Under `ulimit -s`, deep recursions and `setrlimit` failed | The stack came from the host's limit | That thread's stack has 256 MB whatever the limit, and `setrlimit` ignores the stack |
| Depth 30,000 passed as a case and failed under tests that are source | Only one of the two harnesses prepared the interpreter | Both use `interpreter.py` |
| 200 cases of 0.3 s scored 0 | The 50 s for all cases counted as the program's timeout | All cases have 5 minutes, and then the score is unknown. A sandbox reports progress, which restarts the runner's 60 s |
| An example with "input" in a comment was run as the script | A pattern over the text | The syntax tree |
| `Path("/dev/stdin")` and `numpy.fromfile(sys.stdin)` failed | Only `open` knew the path, `dup` was refused, and `sys.stdin` remembered the server's pipe | `io.open` and `os.open` know it, and each child gets a new `sys.stdin` |

**Elsewhere.** Waits for a processor used up the 50 s of tests that are source, and now have 100 s of their own. On 3.13 and 3.14, `ctypes` imports `threading`, so the cap on `threading.stack_size` had no effect and the thread did not start. The self-test now has a deep recursion.

**Rejected.** Refusing a host with a hard stack limit would stop learners in the usual GPU container. The pure-Python `lru_cache` does not help `max(f(c) for c in ...)`. Scoring the cases that ran in time would reward a program that sleeps on the easy ones.

**Comparison.** 55 idioms ran in the sandbox and in plain Python, on 3.11 and 3.15. These still differ: files and anonymous shared mappings, reading a limit other than the stack's, `io.FileIO("/dev/stdin")`, C's own buffered output, and `help` and `copyright`.
A recursion through `cache` reaches at least depth 200,000 on 3.11 to 3.15, and through `cache` and a generator 100,000. 45,000 random completions raised nothing.

**Cost.** A program can use 256 MB of stack beyond `memory_mb`. A sample can hold a verifier's slot for 5 minutes instead of 50 s, if it passes each case slowly. Creating a sandbox takes 0.05 s more.

**Tests.** tests/unit/environments/test_python_portability.py, test_python_fuzzing.py, and the idioms of test_sandbox_programs.py.
