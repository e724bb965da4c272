# Tests with 100,000 calls gave 0 to correct programs

**Found by** an independent model tester of rewards, in process.

**Cause.** Each call is a round trip between two processes, of about 75 µs on a busy machine, and counted toward `timeout_s`. 100,000 method calls took 15 s.
A row was also loaded if its own solution timed out.

**Fix.** The tests' process reports its round trips on a descriptor that the program lacks, and each extends the timeout by 0.25 ms, up to 50 s in all.
A row is skipped, with its line and the reason, if its solution times out or it needs over 250,000 round trips. Without a solution,
they are counted in the source, which shows only loops over a constant `range`. Tests with a loop also run in the sandbox against placeholders that count
their calls. That run ignores assertions, and ends where a result, an exception or a change of an argument could decide what follows.

**Cost.** A slow program can use the part of the allowance that the round trips leave, and one that keeps a test calling ends after up to 50 s.
A learner that gets almost no processor time can skip a good row. A row with a loop and no solution takes one sandbox run to load.

**Still open.** Without a solution, nothing shows how often a loop such as `while i < 10**7: i = f(i)` runs: once for one task, and ten million times for another.
Such a row loads, and times out if its calls need over 50 s. A stored run also keeps the rows of an earlier release, since leases and samples refer to problems by index.

| Rejected fix | Why |
|---|---|
| Skip every such row | Two rows can have the same tests and differ only in their prose, so it would also skip `while not stack.is_empty()` and every loop over a result |
| Skip it if the loop names a large bound | That skips a task that doubles `i`, and misses `while not done(): step()` |
| Make the timeout a scorer error | A wrong program that never ends the loop looks the same. It would take 150 s of a verifier, cost its honest worker's trust and escape its reward of 0 |
| Make a stored row that a new run would skip a scorer error | The same loss of trust, and the checks also skip some rows that work |

**Tests.** `test_round_trips_extend_the_timeout` and those after it in `tests/unit/environments/test_python_boundary.py`. Both open cases are expected failures there.
