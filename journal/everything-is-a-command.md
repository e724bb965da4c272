# Leases, claims and check assignments all go through the log

## Problem

The starting design kept heartbeats, claims and verifier assignments out of the Raft log, as soft
state on the leader, since the seal rechecks everything. That saves log entries. It also means two
kinds of state, two recovery paths, and a leader that must track decisions that are not committed.

## Options

1. **Soft state on the leader.** I worked through failover on paper and found a hole. An idle
   verifier is given a sample that the floor did not draw. The leader dies. The new leader does not
   know of the check and lets the learner seal the sample, and then the verdict fails. The promise
   says that no trusted check may be pending at the seal. So optional checks had to be logged
   anyway, and what was left soft was too little to pay for a second mechanism. Not built.
2. **Log the leader's decisions** ("give task 7 to worker 3"). Replicas need not share scheduling
   code, but the leader must schedule against a speculative state that includes its own uncommitted
   entries. Not built.
3. **Log the requests, and decide in `apply`.** Chosen. The scheduler is a pure function of the
   replicated state, so it can be tested without a cluster, and a failover loses nothing: not the
   admission estimate, not a queue position, not an assignment.

## What it costs

`python -m benchmarks.state_machine`, 10,000 workers, on a machine with other load:

| Command | µs per sample, decoding and encoding included |
|---|---|
| Lease | 15.5 |
| Reveal | 11.8 |
| Verdict | 8.8 |
| Seal | 7.6 |
| Tick (expiry, unpinning) | 3.7 |
| Commit | 3.0 |
| Claim | 2.7 |
| Check assignment | 1.7 |
| **All** | **55**, or 18,000 samples a second |

Claims and assignments, which could have stayed soft, are 8% of that. I had guessed 25 µs in all. The
profile is flat: no function has over 6%, and lines that only load a record, such as
`state.workers[worker_id]`, are as hot as hashing. That points to cache misses, not instructions.

Two things keep the entry count low. A gateway process has one command in flight and sends the next
at least 4 ms later. And a request that would do nothing is not proposed: the leader holds a long
poll until `Exchange.is_ready`, and unmet lease demands wait on the gateway.

## Consequence

Replicas must run the same scheduling code. A release that changes `apply` must change the format
version, because two replicas with different code would diverge.

## Determinism

Snapshots are one `msgspec` encoding of one struct. Sets are dicts, for their defined order, and no
index is rebuilt on load. `tests/unit/exchange/test_random_histories.py` feeds the same random
commands to a live and a restored state machine and compares their snapshots byte for byte. 400
seeds of 1,500 actions found no difference and no broken invariant.

## Memory and disk over a long run

`python -m benchmarks.ledger_growth` with its duration doubled, on an 8-core virtual machine: 2,043
versions and 3.5 million samples.

| Seconds | Replica MB | Store MB | Disk MB |
|---|---|---|---|
| 240 | 142 | 101 | 328 |
| 720 | 144 | 114 | 551 |
| 1,200 | 145 | 121 | 645 |
| 1,680 | 145 | 129 | 724 |
| 2,040 | 145 | 130 | 782 |

A later run of the default length, with the applier in its own process, followed the same disk curve: 320 MB
at 240 s, 552 at 720 and 616 at 960. Its fit is 237 bytes per sample, above the limit of 200, because garbage is
still filling its fixed allowance then. From 600 s on it is 141. A second run gave 219 and 116, with the
replica and its applier level at 140 MB. A smaller allowance should meet the limit at that length; I did not try it.

The first run, of 1,000 versions, added the two processes together and showed 15 bytes of memory and
198 bytes of disk per sample, which looked like a leak and a near miss. Apart, the replica is flat. The
store grew by 30 MB and was level for the last six minutes; I did not find what that memory is. The
early disk slope is mostly the store's allowance for garbage filling up. After 720 s it is about 105
bytes per sample, and 133 over the whole run.

## Beacon's CPU

The ledger and gateways take 2.0 to 2.35 cores in `beacon`, against a target of 2. I guessed that the
cause was batches of one sample, and tried one process per gateway instead of two, and then also 10 ms
between commands instead of 6. Both gave 2.35 cores (one shortened run each, on a busy machine), with a
worse acknowledgement p99, so the guess was wrong and neither was kept. In those runs each gateway spent
2.8 ms per sample, where saturation shows 0.3 ms, so most of its time is not samples. It is probably
weight streams and wake-ups from idle.
