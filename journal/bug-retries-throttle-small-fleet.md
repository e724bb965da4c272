# Faulty problems throttled and stalled a small fleet

**Found by** the model developer, after tests/integration/worker/test_refused_prompts.py had twice timed out.

**How it showed.** With five copies of that test on three cores, 2 of 20 timed out, and both times the ledger listed the only worker as throttled.
In the state machine, with groups of 4 and a quarter of the problems faulty, about 44 of 200 runs had a step of 200 s or more. 0.5.0 stalls too.

**Causes.**

- An account in a small fleet gets most tasks of a group, and each again after a failure. So one faulty problem exceeded the eight failures that an
  account may attribute to problems. Once unreliable, its failures used up only an eighth of an attempt, and each doubled its pause.
- A reopened group waits 5 s for another worker, even if there is none, and each failure restarted that wait. With one slot and groups of 16, closing a
  group took four minutes, so faulty groups filled the task limit.
- The first fix of bug 47 kept an account from a whole group if it had failed one of its open tasks. Two accounts thus blocked each other.

**Failed attempt.** Counting an account's failures once for each task. That left 2 stalls in 400 runs with groups of 8, and 6 in 200 with groups of 16.

**Fix.**

- An account's failures count once for each group. Those of the only worker, or of an account that supplies three quarters of the samples, do not count
  until 256 groups have failed in a row. Any failure still counts once another sample wins its task.
- The only online worker does not wait after a reported failure. A first attempt also skipped the wait after a timeout, so a reconnected worker generated the
  task that it was about to reveal again (`test_workers_outlast_maintenance_and_error_pages`).
- In any fleet, a failure that uses up a whole attempt does not restart the wait of a group that is already reopened.
- An account leaves to others only the tasks that it has failed itself.

Runs of 12 steps in the state machine that had a step of 100 s or more, of 20:

| Accounts | Slots each | Group size | Faulty problems | After the failed attempt | Now |
|---|---|---|---|---|---|
| 1 | 4 | 8 | 25% | 1 | 0 |
| 1 | 1 | 16 | 25% | 11 | 0 |
| 1 | 4 | 16 | 50% | 10 | 0 |
| 1 | 1 | 4 | 75% | 20 | 0 |
| 2 | 4 | 16 | 25% | 16 | 0 |
| 2 | 4 | 16 | 50% | 20 | 0 |

**Cost.** A fleet's only machine that fails every lease closes up to 256 groups before it is throttled. The shipped worker backs off by itself,
unless the policy refuses the prompts.

**Tests.** The last six of tests/unit/exchange/test_uncooperative_holders.py.
