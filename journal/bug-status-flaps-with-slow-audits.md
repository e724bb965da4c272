# Status alternated between healthy and stalled while audits took 80 s

**Found by** an independent model tester of the admin commands, as a lead.

**How it showed.** After audits had slowed from milliseconds to 80 s, status said "its verifiers finish no audit" for the last 20 s of every audit.

**Cause.** The threshold is a minute, or 16 times the mean duration of an audit. One audit raises that mean by at most 44%, so that an outage does not lengthen the ledger's timeouts.

**Fix.** Status also allows twice the longest recent interval between a verifier's reports. Only the first slow audit is named, since nothing distinguishes it from a hung one. No timeout changes.

**Cost.** One field for each verifier. For up to 10 minutes after a verifier has recovered from a stall, the next is named only once it has lasted twice as long, or 20 minutes.

**Test.** `test_slow_audits_are_a_stall_only_until_the_first_ends`.
