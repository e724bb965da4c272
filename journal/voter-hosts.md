# Voter hosts, and a verifier that only votes

This is the side of the votes that lies outside the ledger's state machine.

## The problem

In 0.6.0 a verifier's ID was random per process, so a restart looked like a second opinion, and "the only verifier" was inferred from timing.
A verifier also decided bans. It guarded them with *controls*: other workers' samples that had passed. Those come from the verifiers and
volunteers under test, and they expire, so each fix added a case. The README had two wrong results and five stalls from this, and
tests/reproductions had 59 scripts.

## Who is a voter

The secret of a verifier host is an HMAC of its name under the cluster's secret. The handshake carries the name, and a replica refuses a vote
under another. The ledger nodes need no list of hosts, so adding one copies files only to that host.

| Option for the set of voters | Result |
|---|---|
| Every host that has ever polled | A faulty host that starts first is the only voter, and bans honest workers. Rejected |
| A list in the ledger nodes' rollex.toml, which the leader submits | The three files differ while they are copied, so the set would follow the leader. Each new host needs a ledger restart. Rejected |
| Each host's voter.json lists the cell's required hosts; the ledger keeps the union, less the retired | Chosen. The first host to start already names its peers |

The rejected options were not built.

**Standbys count from their first poll.** If they were required, a script that starts the roles of 0.6.0's guide would have one host of three
online, and would never ban. So would a cluster whose ledger hosts lack a custom plug-in. Starting them inside `rollex ledger` was rejected for the
second reason, and because it would run generated code on a ledger host unasked. The cost is that a default deployment trusts its one verifier
until the operator starts the standbys; status says so. Gateways never get a standby, since they must not read the references.

**The shared secret of 0.6.0 is refused.** Accepting it as one unnamed voter would have turned two hosts into one trusted host silently, and
let a machine vote under both names during the change. One `rollex credentials rotate` writes the new files.

## Claims

A worker used to drop a score that might not repeat. It now claims it, wrapped in an array, and such a claim never bans. Without the mark, a timeout
(score 0) would be an overclaim wherever rewards can be negative. A cheat gains nothing by marking every claim, as it could always omit them.

`is_deterministic` could not say which scorer gets one vote: `python` is not deterministic, but one host's wrong 0 must not become the reward.
`has_true_score` separates it from a judge model.

## Scoring cases

For two problems of each set, the learner scores `write_solution` if the environment has one, the reference's strings, each with one wrong character, each in
`\boxed{}`, and the empty text. It keeps up to three with different results. All four deterministic built-in environments get a 1 and a 0 for each problem.

| Environment | Cases | Bytes | Time to create | Time to test | The built-in policy's fingerprint |
|---|---|---|---|---|---|
| `arithmetic` | 6 | 198 | 0.25 s | 0.4 ms | 24 ms |
| `math`, fractions | 4 | 114 | 1.5 s | 0.8 ms | 20 ms |

Test times are medians of 21 calls, on four cores of a busy machine.

- They are in the `Run` record and not in the problems' file, whose hash identifies a run. Gateways and the dashboard do not get them.
- A child process scores them. In a thread, a scorer that needs signals can return 0, and every verifier would then fail for the whole run.
  The first version used the event loop's subprocess support, which the simulators' loop lacks.
- They bind only the release that stored them, since a later one may score differently on purpose.
- The first version computed the fingerprint before every score against a claim. One worker that underclaims could then add 24 ms to every batch.
  Only a vote for a ban needs a new fingerprint now.
- `python` has no cases, because a flaky case would stop healthy verifiers. It has only the votes.

A result against a claim is repeated *after* the self-test, so that a fault which ends before the test cannot vote. That doubles the cost of
a forger's audit on each host. The worker's later samples already wait for that audit.

## Leases

A policy reports no progress inside a call. Renewing while the call is within its timeout would let a hung host hold an audit for an hour. So a call
counts as progress for eight times the slowest recent time per token, which also lets a long audit stay with its host. Before the first success the limit
is 15 s; with 60 s, the test with a hung host took 79 s where the others took about 35 s.

Taking a slot only after pinning the weights can deadlock: a waiting audit pins the memory that a running one needs for its next segment. At most as many
audits as slots therefore pin at once. A running audit whose next version waits for a stalled download gives up its slot, once.

## Results

- tests/integration/verifier/test_hosts.py runs real processes. With three hosts, one that is strict, lenient, doubting, flaky, hung or restarting, and that starts
  first, bans nobody and costs no sample, and both cheats are banned.
- The history check, with three hosts in each cell, found no violation in two runs with one cell (5,585 and 28,783 samples, each with a restore) and one with two (23,639 samples, `run new`).
  The median time from a failed audit to the second host's report was 0.16 to 0.44 s.
- The `smoke` workload had a token efficiency of 0.904 with one host and 0.899 with three, in one run each on a busy machine.
- verifier/ went from 1,627 lines to about 1,250. The whole change still added about 470 lines of source, against an estimate of 800 fewer: that estimate had no
  credentials, provisioning, scoring cases, status or migration.
