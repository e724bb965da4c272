# `ban report` called a checkpoint clean after a recovery had lost its samples' records

**Found** by the promise check. Cell 1 lost two disks, and its survivor was behind. The next run started from cell 0's newest checkpoint, which included samples of which no cell had a record.
`ban report` gave such a machine an `inherited_consumed_count` of 0, and called version 0 clean.

**Fix.** A recovery in which cells disagree adds a marker to `ancestor_run_ids`. That list lasts as long as the weights can descend from the ended run, and with the marker the count is unknown.
It is also unknown if only cell 0 was behind, where the other cells' counts would be an upper bound. I did not distinguish that case.

The same check found that the machines of an abandoned cell regained their account's imported trust, although another of its machines was banned there. The root knows no banned key's account,
so all accounts of a cell with such a ban now lose their imported reputation.
