# Bug 18: the sandbox's process boundary changed rewards

**Found by** an independent model tester of rewards and problem files, on a running cluster.

**How it showed.** A correct program scored 0 if its test checked a change in place, passed a function, compared a `Fraction`, called
`len` or `next` on the result, or caught the base class of the program's exception. A wrong program scored 1 if its test asserted that
an argument was unchanged, or that the result was a copy. A solution whose imports were in an earlier code block scored 0.

**Cause.** Arguments were copied one way, and a handle forwarded five operations.

**Fix.** Skipping rows could not be enough: whether `f(a) == g(a)` depends on the boundary depends on the program.

- Containers have a copy in each process and a common key. Every message carries the changed ones. A container that one side no
  longer references is dropped from the table, so a loop of calls stays linear.
- Each class of the other process gets a proxy class with the same bases and special methods, so `isinstance` and `except` work.
- Calls nest in both directions. The program cannot read a dunder attribute, a frame or a format method of what a test passes.
- An operator is forwarded only between two of the program's objects. Otherwise `abs(f() - 3) < 0.1` would let the program answer
  for itself. A context manager cannot suppress a failed assertion.
- A row that needs shared interpreter state, such as `sys.stdout`, is skipped at load with its line and reason.

Rows parse to the same bytes, and a run keeps the rows that it was created with.

**What still differs.** A program's own `__eq__` is never asked about a test's value, since that is how an object that equals everything
would pass. A copied value inside a container has no identity. After 4,096 items, an iterator is read ahead by up to an eighth.

**Cost.** A HumanEval solution takes a median of 100 ms, against 79 ms on the same busy machine. Results with very many containers or
iterator items take about three times as long. As in plain execution, a program can now change an argument from which the test then
computes its expected value.

**Tests.** `tests/unit/environments/test_python_plain_execution.py` runs a correct and a wrong program for each kind both plainly and in
the sandbox. On the 164 HumanEval rows, all load, all solutions pass, and an object that equals everything passes none.
