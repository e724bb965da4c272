# Fault tests and the history check were loosened or deleted

**Partly fixed.** Found by a model reader of 0.7.0's commits.

**How it showed.** The check excused a forgery that a faulty host had confirmed, so 11 sealed ones counted as no violation. Other predicates were narrowed after failing seeds, and the tests of known issues were deleted.

**Cause.** Each excuse followed a change of design or a failing seed, and stayed after its reason had gone.

**Fix.** A sealed confirmation by a faulty host is the violation `lenient_host`. `lost_trust` excuses a volunteer's check only if the generations differ, and `missing_ban` needs a real catch, also after `verifier clear`.
The expected failures of a lone faulty host and of the group comparison are back, and a stale refusal is [no longer final](bug-247-raised-max-lag-keeps-refusal.md).

**Still open, with no expected failure.**

- An excluded host's first vote is accepted, and `lost_trust` skips a worker near the disk limit.
- R19 accepts a first part that an aborted batch fixed. In one short run it missed the planted `plant_late_member_with_whole_group`, for an unknown reason, and no profile uses the `problem_set` baseline.
- The inexact trainer does not really diverge, the scarce mesh has one seed, and no history includes an upgrade.
- Nothing tests a banned worker's downloads from nginx or from peers, and 0.6.0's reproduction scripts were matched to tests only by name.
