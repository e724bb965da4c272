# One completion whose scoring ended the verifier stopped the cell

**Found by** an independent model tester of the fixes.

**How it showed.** One completion got each verifier killed while it was scored. They exited in turn, no step ended, and a ban of its worker did not help.

**Cause.** Nothing counted the exits, and only a new version expires a sample. The last part was a regression: a timed-out verifier's rescores
[stayed pending](bug-034-late-verdict-without-evidence.md) until they had a result, with no bound.

**Fix.** The ledger counts the verifier processes that time out, one after another, with each rescore. The second ends a rescore whose sample has ended.
Otherwise a verifier holds at most 64 rescores that have two exits, 8 that have three, or one that has four. The fifth rejects the sample and starts
its audit, which bans a forger. An exit for failed controls resets all counts.

**Failed attempts.** Ending only the retention left the cell stopped until a ban, and the script still failed 2 of 5 runs: see
[the first rescore](bug-first-rescore-breaks-scorer.md). With a separate limit for each count, an honest sample was rejected beside a second fatal one,
so a verifier now holds only one of the three counts at a time.

**Cost.** Five exits for each such completion, or about a minute. If all verifiers keep exiting for another cause, each exit after the fourth rejects one sample.

**Tests.** The `test_rescore_at_which_every_verifier_exits_` tests and the three after them in tests/unit/exchange/test_late_verdicts.py.
tests/reproductions/verifiers/fatal_rescore_outlives_ban.py passed 6 of 6 runs, and 2 of 2 with `--without-ban`.
