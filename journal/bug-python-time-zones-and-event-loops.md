# Correct programs that use `zoneinfo` or `asyncio` scored 0

**Found by** an independent model tester of the clients, as a lead.

**Cause.** The sandbox had no time zone database. An event loop needs `epoll` and a socket pair, which the system call filter refuses.

**Fix.** The sandbox mounts /usr/share/zoneinfo read-only, where the machine has it.

When a program imports `asyncio`, an import hook gives it a loop that sleeps until the next timer and has no socket pair. The filter is unchanged.
The hook replaces three private methods of `asyncio`, and was run on Python 3.11 to 3.13. A row whose tests use `asyncio` is still skipped.

**Rejected.** Allowing socket pairs would give a program kernel buffers outside its memory limit, on a volunteer's machine.

**Tests.** `test_a_program_can_use_time_zones` and the two tests after it, in tests/unit/environments/test_sandbox.py.
