# `python`: the reward of plain execution

**Problem.** Correct programs scored 0 if they used NumPy, a thread, or `List[int]` without an import, as LeetCode's starter code does. No row of HumanEval+ loaded. Two modules
guessed how many calls a row's tests make, and still missed loops that depend on the program.

| Case | Options | Choice |
|---|---|---|
| `List[int]` | A prelude of star imports, as contest judges have, also rewards a program that forgets `import math`, and `from math import *` replaces `pow`. It lacks `TreeNode`. Always postponing annotations breaks programs that read them | Postpone them only if one names something undefined. Python 3.14 accepts those programs too |
| NumPy values | As proxies, `np.int64(3) == 3` is false, since a program's operator never gets a test's value | Exact scalar types are copied, and arrays are shared like lists. A subclass stays a proxy |
| Threads | A pool that is started before the filter needs a patched `_thread` for each Python release, and fixed stack sizes. Seccomp's user notification counts exactly, but needs a supervisor thread and fails inside a container that uses it | Allow `clone` with exactly glibc's thread flags. `RLIMIT_NPROC` limits the count. It exempts root, so there the runner counts every 0.1 s |
| Solvability | Static estimates of the call count | Run the solution. Without one, a run whose round trips use up the time gives no score instead of 0 |

Each thread reserved an 8 MB stack and a 64 MB arena of `malloc`, so few would fit in 512 MB. The sandbox sets 2 MB and one arena.

**What stays static.** A row with only tests has nothing to run, and must stay usable. So its tests must keep to a stated list of modules and operations. Running them in one process
would give every such row the plain reward, but a program could then read or patch the tests.

**What a later test found.**

- NumPy reads `__array_wrap__` and `__array_interface__` from an instance, and a proxy forwarded them. The first let any program pass `(f() == expected).all()`. The second made the
  tests' process read its own memory at the program's address. Both are now local.
- A solution that passes does not show that a test observes the program. With `mock.patch("builtins.max")`, a recursion limit or a call counter in the prompt, a wrong program passed too. Such rows are skipped again.
- A cyclic linked list got no score instead of 0. Across the boundary it cannot be told from tests that make a million calls. A last attempt in one process can, and only its failure is trusted.
- Integers crossed as decimal digits, in quadratic time, which made the solution of HumanEval+ row 83 time out. Large ones now cross in hexadecimal.

**Costs.** A row without a solution whose tests make a million calls now loads, and each of its samples takes 50 s per attempt before it is dropped. Under root, a program that calls `clone`
itself can exceed the thread limit for 0.1 s. A stored run keeps rows that no program passes: they give reward 0, as they did.

A trivial program takes a median of 98 ms against 96 ms in 0.6.0 (three alternating runs of 25, on two busy cores; the worst run had 117 ms), and 320 ms if it imports NumPy.
