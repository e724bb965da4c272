# Operating several cells

## Problem

Every admin command read one ledger. With cells, that ledger holds a part of the accounts, bans and samples, so each
command would have given a plausible and wrong answer. [Backups](backup-and-restore.md#several-cells) have their own entry.

## When a cell is down

Sums over the cells that answer, with a warning, were the first idea, and were not built. A script ignores the warning,
and Prometheus takes a counter that falls for a restart and its return for a burst. So lists fail and name the cell, and
status shows each cell but no sums. The dashboard first did the same, and its charts stood still while training continued.
It now counts such a cell as it last read it, so no sum falls, and its banner names the cell.
A command about one worker, account or sample finds its cell first, so a ban does not wait for an unrelated cell.

The root knows how many cells the learner reads. A `rollex.toml` that lists fewer is refused for the same reason.

## Banning an account

The first plan was to ban the account in cell 0, which stops enrollment, and then in every other cell, ignoring "not found".
But the account's first enrollment may still be on its way to its cell. That cell would answer "not found", and then admit
the machine. The command now asks the root for the account's cell, and the root answers only once the cell has confirmed
all of the account's enrollments. A lift goes in the opposite order, so that no machine enrolls into a cell that still bans it.

## Evidence

The root keeps the weights for every cell's bans. The first version rebuilt a ban's route from the digests of its pinned
artifacts, and `ban verify` failed in the test with two cells: deltas with equal content share a digest, so the route named
other versions. The root now stores the route itself.

## Pages of bans

Merging the newest bans of every cell for page p reads p pages from each, and a visitor chooses p. The dashboard instead
keeps a summary of each ban, and rereads only the records of one page.
