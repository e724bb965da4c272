# Upgrades pass a snapshot barrier

## Problem

Up to 0.6.0, each release replayed the logs of all earlier ones, so it kept their rules, down to the text of refusals. 120 lines in 44 files
tested a rules version. That bought no rolling upgrade: every release since 0.5.0 has required a stop of all servers. Voting verifiers, token
reservations and disk reservations would each have had to live beside the code that they replace.

The snapshot decoders had the same coupling. Those of formats 1 to 3 called functions of the live state machine, and decoded into the live types.

## Options

Only the chosen design was built, so the others have reasons and no numbers.

| Option | Why not |
|---|---|
| Keep the old rules | The problem itself |
| Backup and restore | A backup ends every unconsumed sample, which breaks P1, and a restore changes the run ID |
| Convert each stopped directory offline, with the old rules in a separate tool | A node cannot tell from its own disk which of its last entries committed. Three nodes would get three states |
| Each replica takes a snapshot when it stops | The same for the entries after it, and a SIGKILL leaves none |
| **A barrier entry, in a release that only adds that** | Chosen. Raft decides the last state, and only 0.6.1 needs the old rules |

## Decisions

- **The barrier freezes the state, and not the log.** Raft needs an entry for each new term, and the leader has logged further commands by the time it
  applies the barrier. Those have no effect, and their clients are told to repeat them. A directory is prepared if its snapshot is at the barrier and no
  command follows. The command waits until all nodes have the leader's last index, because a lagging follower can look prepared before it gets those commands.
- **0.6.1 keeps wire version 5.** Only ledger nodes need it, and they change one at a time while the run trains. A node of 0.6.0 could
  then install a barrier snapshot, ignore an unknown field, and acknowledge commands that the others discard. So the mark is a third element of
  the snapshot's outer array, which 0.6.0 fails to decode, as it does the entry.
- **The command checks every cell before it stops any,** and then stops them together. A cell that stopped long before the root would look like an outage, and its samples would expire.
- **0.7.0 raises the log's format only with its first command or snapshot.** Otherwise an operator who went on after an incomplete preparation would have one
  node that 0.6.1 refuses, and two that 0.7.0 refuses. After a reboot, those two need the third's reply.
- **A node that missed the barrier loses only its log.** Its store may hold the second copy of an acknowledged payload, so the usual advice, to move the
  whole directory away, would be a silent loss of redundancy. The refusal of `rollex up` does not offer this step: it names one node at a time, and three such moves would empty the ledger.
- **The store checks the replica's directory too.** It is a process of its own, and would otherwise write its counter before the replica refuses.
- **Migration works on named records.** `format_5.toml` holds the 0.6.0 layout as data. A step edits a tree of plain objects, and `msgspec.convert` matches it
  to today's types by name, so a new or reordered field needs no step. That conversion ignores extra attributes, so a test names each field that no step
  has deleted; on its first run it found one. Frozen copies of the 69 record types would have been about as long, and would still have needed a conversion for each.
- **Formats 1 to 4 now come only from backups,** which have no session and no live sample. Their decoders no longer rebuild those indexes. For ten states that those releases'
  own `reduce_to_backup` produced, the result equals what 0.6.0 makes of them.

## Results

One run each of `python -m tests.upgrade_check`, on three cores. Every check passed, and no honest worker was banned.

| From | Cells | Scenario | Samples that were live at the barrier and were then trained on |
|---|---|---|---|
| 0.6.0 | 1 | `killed`, and both backups | 19 of 19 |
| 0.6.0 | 2 | `killed`, and both backups | 74 of 74 |
| 0.6.0 | 1 | `live` | 56 of 56 |
| 0.6.0 | 2 | `missing-node` | 53 of 53 |
| 0.5.0 | 2 | `killed`, and both backups | 56 of 56 |

That check uses the `synthetic` policy. A local run of 0.6.0 with the built-in model and `min_audit_rate = 1` was killed with 359 unverified samples.
After the upgrade, all of them passed their re-execution. `prepare-upgrade` took 3 s on a stopped directory of `rollex up`.

## Cost

- One more installation and one more command for the operator. The next change of rules needs another barrier release, or the command in the release before it.
- A start that migrates is slower, until the node's next snapshot. These are single runs on one busy core, with 100,000 samples in the state. Converting
  only the fields that hold records, instead of testing every field, took the last column from 3.6 and 20.2 s.

  | Machines | Snapshot | Peak memory, 0.6.0 and migration | CPU time, 0.6.0 | CPU time, migration |
  |---|---|---|---|---|
  | 40,000 | 31 MiB | 190 and 388 MiB | 0.4 s | 2.4 s |
  | 400,000 | 153 MiB | 1,036 and 2,114 MiB | 2.6 s | 14.3 s |

- A cancelled barrier leaves a snapshot that 0.6.0 refuses, so the nodes stay on 0.6.1.
- The history check lost `--upgrade-from`, since its clients speak only one release's protocols. `tests/upgrade_check` covers the upgrade.

## The barrier in every release

0.7.0 dropped the command, so the fixes after it needed another barrier release, 0.7.1. The command now stays.

- **The mark changed.** 0.7.0 ignores a snapshot's third element, since a node may hold 0.6.1's marked snapshot with later commands. In a rolling install, such a node
  would install a barrier snapshot and go on. So 0.7.1 negates the format version, which 0.7.0 refuses. Only a release's own format stops it, so neither old mark stops a later release.
- **At the barrier a leader forks** for its snapshot, even with a large state. A follower's copy could be from before the barrier, and no command waits behind the fork.
- **Scoring cases name the release of their rules** (`SCORING_RELEASE`), not the one that stored them. Otherwise the number 0.7.1 alone would have turned off every run's cases.
- **Format 6 is decoded directly.** `layout-format-6.json` lists its fields, and a test fails if one moves or a new one has no default.
