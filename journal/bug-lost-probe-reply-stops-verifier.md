# A lost reply to its probe stopped a verifier for good

**Found by** `test_every_client_resends_after_all_its_replies_were_lost`, once. It was a regression from the fix of bug 51.

**How it showed.** After one second of dropped replies, no version was published. The ledger's log had no later `TakeChecks`, although the verifier still reported.

**Cause.** Before a poll, a verifier probes its stores from time to time. The probe had no timeout, and the connections stayed open because they answered pings.
With the interval between probes set to 0, that test failed in 4 of 4 runs without the fix, and passed in 4 of 4 with it.

**Fix.** Each probe has a timeout, which doubles from 1 s to 8 s.

**Test.** tests/unit/verifier/test_store_probe.py.
