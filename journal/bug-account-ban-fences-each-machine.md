# With cells, the ban of a large account was slow

**Found by** an independent model tester of the operator's tools. It was a regression of [bug 28's fix](bug-028-late-lift-in-another-cell.md).

**How it showed.** With two cells on a busy machine, `ban add --account` took 27 s for 400 machines, against 8 to 9 s in 0.5.0. Each machine stays unbanned until its turn.

**Cause.** Before each machine's ban, the command connected to every other cell again and fenced it.

**Fix.** A process fences each cell once. That fence follows every command that was sent before the process started. The same ban took 5.5 s.

**Test.** tests/unit/admin/test_fencing.py.
