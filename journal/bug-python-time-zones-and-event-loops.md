# Correct programs that use `zoneinfo` or `asyncio` scored 0

**Found by** an independent model tester of the clients, as a lead.

**Cause.** The sandbox had no time zone database. An event loop needs `epoll` and a socket pair, which the system call filter refuses.

**Fix.** The sandbox mounts /usr/share/zoneinfo read-only, where the machine has it.

**`asyncio` is open.** Allowing socket pairs would give a program kernel buffers outside its memory limit, on a volunteer's machine. A loop without sockets would depend on
private parts of `asyncio`. Neither was tried. A row whose own solution needs a loop is skipped.

**Tests.** `test_a_program_can_use_time_zones` and the expected failure after it, in tests/unit/environments/test_sandbox.py.
