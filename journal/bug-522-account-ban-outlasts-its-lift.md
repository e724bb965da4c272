# After `cell abandon`, `ban remove --account` lifted nothing

**Found by** an independent model tester of the fixes to bans.

**How it showed.** After `ban add --account` and `cell abandon`, `ban remove --account` exited with 0. A moved machine stayed banned, and one that had enrolled in the lost cell was banned when it returned.
Also, a moved machine that `ban remove` had readmitted while its account was banned was banned again by the abandonment.

**Cause.** The root repeated every lost ban as a machine's own, and banned each moved machine of a banned account.

**Fix.** A repeated ban keeps its kind. It is an account's only if the root knows of no other active ban of the machine. For a machine that has yet to enroll again, also after `--from-survivor`, the root keeps the account's name, and the lift clears the ban.
A removal outranks the account's ban only if the root learned of the removed ban after the latest `ban add --account`, so a later account ban that the cell never got still applies.

**Cost.** The root stores a name for each such machine, and a count for each banned account.

**Not covered.** The root has no account for a ban that 0.7.0 reported. If its machine had not moved from cell 0, it returns as the machine's own ban, which `ban remove WORKER` lifts.

**Tests.** tests/unit/exchange/test_lost_account_bans.py, which has that case as an expected failure.
