# `cell abandon` and `--from-survivor` lost confirmed bans, and locked machines out

**Found by** independent model testers of histories and of the operator's tools.

**How it showed.**

- `ban add` succeeded in a cut-off cell. The cell was lost and abandoned, and the machine enrolled again unbanned.
- A survivor that had missed a ban and an enrollment lost the ban, and the lost machine's invite counted as used up.
- After the restore of a backup of 0.6.0, `cell abandon` forgot every ban of the cell.

**Cause.** A cell withheld a ban only if the worker had a prepared sample. `_adopt_members` replaced the root's record of the cell, with its keys. A migrated root had no keys until the next report,
and took that for no bans.

**Fix.** One rule: a cell other than 0 shows no ban until the root has its key (`pending_bans.py`). A survivor's recovery forwards each ban beyond the survivor's, and treats a lost machine as
`cell abandon` does. A restore fills the keys from the cells' states, and a root with fewer keys than bans trusts no account of the cell.

Withholding every `Intake` while any ban is pending would have been simpler, but each ban would stall the whole cell's intake, and a run of bans would starve it. So a gateway's command waits
only if it names the banned worker. The reconciler now also polls its cell, since it would otherwise learn of a ban up to a second late.

**Cost.** A ban outside cell 0 is shown two round trips later, and not while cell 0 is unreachable. `ban add`, a verifier's failing verdict and the lists then wait; the exclusion itself does not.
Each cell's leader makes two more queries a second.

**Tests.** tests/unit/exchange/test_pending_bans.py. It replaces a test that required an answer without the root, and the fault test in tests/integration/promises/test_cells.py now requires the wait.
