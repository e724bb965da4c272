# Detecting replicas that differ

## Problem

`backup restore` on all three nodes within one second gave each a snapshot of the same term and index with
another random run ID. Raft takes equal positions for equal states, so status was healthy while the answer
depended on the leader. The simulator compares replicas byte for byte, but nothing in production did, so a
nondeterministic handler, a wrong migration or bad memory would have gone unseen too.

## What to hash

CPU time of one checksum on a busy machine, over 300 rounds:

| Option | 3,000 sessions | 40,000 sessions, 160,000 samples | And 30 days of pages |
|---|---|---|---|
| Encode the whole state (one measurement, before hashing) | 23 ms | 513 ms | 703 ms |
| A window of every table in each round: mean, maximum | 1.1, 2.1 ms | 15.9, 39.9 ms | 24.5, 61.9 ms |
| A window of each table in every eighth round (chosen) | 0.4, 1.1 ms | 2.0, 8.7 ms | 3.3, 17.7 ms |

I had guessed 3 ms for the second row at any size, since its number of leaves is bounded. But a dict has no
random access, so reaching a window touches every key before it.

Two options were not built. A hand-picked list of counters goes stale when someone adds a field. A running
hash of the results would make followers encode results, which they skip, and misses state that no result
has shown yet. The chosen checksum walks the state by reflection, and a test changes every field in turn.

Hashing encoded bytes would also raise false alarms: a float field that was assigned the integer 100 encodes
differently after a snapshot has been loaded. The walk normalizes whole floats.

## Who stops

One peer's disagreement does not say who is wrong. Stopping for good on it would let one bad node stop two,
and ignoring it would let a wrong leader answer while the third node is down. So a replica that no peer
confirms only suspends its clients, its store's feed and its snapshots. It still replicates the log, which
does not depend on the state, so the third node can catch up and decide. A replica that is outvoted writes
a file and stays out. It does not heal itself: its directory is the only evidence of the bug.

## Upgrades

The three nodes' snapshots of an earlier release have different indexes, so one node replays entries that
another finds inside its migrated snapshot. A new counter that such entries change would differ for ever.
`test_upgrade_agreement.py` compares both routes, field by field, on recorded histories.

Eight recorded histories were too few. In 3 of 200 more from 0.4.0, with varied lengths, disk limits and changes of K, the
replayed state and the migrated one had equal contents but different checksums. A ban now pins its weights after its audits'
payloads, which orders one dict differently, and Python's `==` ignores that. Replicas sort that dict at the first entry under
the new rules, and all 200 agree.

## One window over all records

The windows above had 32 records of a table in eight rounds, so a pass took days ([bug 249](bug-249-memory-error-spreads.md)). Each round now takes one window of up to 2,048 records
from all tables in a row, and handles each field of its records as a column, with no loop in Python. On a state of 183 MB and 1.2 million records:

| Checksum | Mean, maximum (ms) | A pass |
|---|---|---|
| A window of each table in every eighth round | 1.9, 4.6 | Days |
| Counters and lengths only, every 256 entries | 0.3, 0.5 | |
| One window, every 250 ms of ledger time | 3.8, 15 | 256 s |

At 1,200 entries a second that is 1.7% of an applier's core, where it was 0.9%. Rounds follow ledger time, because an idle ledger needs 25 s for 256 entries.

Not built: hashing each window's encoded bytes would be about four times faster, but needs a decoding to normalize floats, which takes that gain back.
A digest of the whole state in a snapshot's child needs all three nodes to fork at one index, and a leader's fork costs its clients seconds.
