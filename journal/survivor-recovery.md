# Recovery after two disks are lost

## Problem

A model tester emptied two of three disks while the third node was four steps behind. The run went from version 6 to 2, published
version 3 again under the same run ID, and lost a ban. With the survivor on a slow link instead, 1,937 acknowledged samples were lost
while status said `training ok`. `Recovery._update_target` counted an empty node's reply like any other. Two lost disks are outside the
fault model, but the ledger must then stop and say so.

## When to wait

| Option | Outcome |
|---|---|
| Wait if two logs are empty | Misses damaged snapshots, rolled-back disks, lost store directories, and a node that had copied part of a log before it restarted |
| Continue if the survivor is current | It cannot know: the other two may have had a later term |
| Each node records that it has lost data until it votes again, and recovery needs two nodes without that record | Chosen |

The same count covers `--trust-disk`: the absent node is not intact, so the other two must be. That removed its worst use, which made an
empty disk and a stale one into a quorum.

Two states have fewer than two intact disks and must start without a command.

- **A restore** needs no flag. Its snapshot has the first term of a generation, which no entry has. Once an entry follows, a second node has voted.
- **A new cluster** has three empty logs. That alone would let three damaged snapshots found one, so the term must be 0. That in turn would
  stop a first start in which a node grants a pre-vote and crashes before its first write as a voter. So one intact node also suffices.

A marker that names a missing record is now evidence, so it is no longer deleted at the start. Copies of a local cluster shared their markers,
which had only cost a recovery and would now have stopped them. A marker's name therefore depends on its directory.
The store's marker does not survive a reboot, so the replica keeps the ID of the store's directory in its own.

**Limits.** After a reboot, an old copy or a truncated log looks intact. A node that votes before its blob repair counts as intact while it runs.

At first, a node that had answered its peers but not yet written to its disk also counted as lost, and the simulator was changed to match. That narrowed
the fault model: the other two could train for days, and the loss of one of their disks then needed a recovery that drops acknowledged samples. Now each node
of a new cluster clears its record durably before any votes. That costs one more round of probes at the first start, and the simulator's guard is as before.

## How to go on

| Option | Outcome |
|---|---|
| A request that makes the running nodes adopt the survivor's log under a new run ID | One command, but it needs a request that erases logs, and an interruption leaves some cells recovered and others not. Not built |
| Rewrite the survivor's directory offline | It sees neither the other cells, which need the new run ID too, nor the blobs on a node that lost only its log. Not built |
| Write a backup without a quorum, and restore it | Chosen. It changes no node, can be compared with the last real backup, and the fence is the restore's own. It copies every sample record, and the operator runs the restore's steps |

A backup reads a consistent cut. A survivor gives none: its store can lag its log, and its cell can lag the others.

| If blobs are missing or cells disagree | Outcome |
|---|---|
| Replay only up to the last complete state | The log reaches back only to the snapshot, and the stores have deleted that state's blobs. Not built |
| Undo the steps that one side lacks | A cell has deleted their payloads ([earlier attempt](bug-root-behind-another-cell.md)) |
| End the run, and start the next from the newest complete checkpoint | Chosen, as the one rule. It loses the run's sample records, and may find no checkpoint |

The first merge of cells that disagree lost bans in two ways. It dropped a forwarded ban if the cell had lost the machine's arrival, and it left a machine
in both cells, banned in only one, if cell 0 had lost its departure. It now repeats every move that either log has seen, through the code of an ordinary move.
It also listed an external checkpoint as released if its weights were lost, although that file could be the only copy of the model.

## `--trust-disk` keeps the run ID

Making it a restore too would give one fence. But a restore drops the samples that are not yet trained on, and the first promise says that
they survive a power loss after which any two nodes return. So it gets an epoch instead: the term after the latest skip, which is already in the log.
A gateway or verifier sends the leader's term with each request, so it must read a new leader's status, and with it the epoch, before that leader answers it.
The cost is one restart of each, also when nothing was lost.

## The third node

It used to save the entries after its recorded commit index in a file and rejoin, although they may have been acknowledged. It now stops for any
entry that the others lack. A former leader usually has such entries although nothing was lost, which is why this was [once rejected](bug-007-trust-disk-third-node.md);
it now costs one command. `--discard-entries` moves the whole log away instead of truncating it. That also covers entries in a snapshot, and deleted the code that saved them.

## Tests

tests/unit/consensus/test_two_lost_disks.py, tests/unit/exchange/test_survivors.py, tests/integration/replica/test_lost_disks.py and tests/integration/cluster/test_survivor_recovery.py.
The simulator removes two logs at random, and finds the planted bug `recover_from_two_lost_disks`.
