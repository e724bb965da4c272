# A removed ban returned after `cell abandon`

**Found by** an independent model reader of the manual, which stated it as a limit.

**How it showed.** A machine outside cell 0 was banned, and `ban remove` succeeded, with or without `--account`. Its cell was lost and abandoned. The machine enrolled again and was banned.

**Cause.** A cell reported each ban's key to the root once, by ban index, and no later removal.

**Fix.** A report also names the ban indexes that removals have ended, and `ban remove` succeeds only once the root has them. Four rules keep it from losing a ban ([211](bug-211-lost-cell-loses-bans.md)):

- A removal names ban indexes and not keys, so a late report cannot end a later ban.
- Only a report that gives the root the key of every ban has removals. A ban that a later one has replaced also counts as lifted, and the later one's key might otherwise be missing.
- A cell that has lost a reported removal refuses to rejoin, as it does with a lost ban.
- `--from-survivor` ignores the root's removals. A removal that the survivor lacks is lost, like its other commands.

The account still loses its trust, as it did in the lost cell. The history check no longer excuses an account's ban that returns after an abandonment.

Withholding each `RemoveBan` reply, as for a new ban, would have cost `ban remove --account` two rounds of the reconciler for every machine. The command waits once instead.

**Cost.** `ban remove` outside cell 0 takes two more round trips to cell 0. If the cell is cut off, the removal takes effect, and the command exits with 1 after 5 s and asks to be repeated.
The reports and the stored state have new fields with defaults. After an upgrade, each cell reports its earlier removals.

**Tests.** tests/unit/exchange/test_pending_bans.py, from `test_removed_ban_is_not_repeated_after_the_cell_is_abandoned` on.
On the real programs, of three banned machines, two were readmitted before the abandonment. All three were banned afterwards at `a39effcb`, and now only the third is.
