# A false score was trained on although both other hosts had contradicted it

**Found by** a model reader of the documents, on the state machine.

**How it showed.** A lenient first host confirmed a false `python` score, or an altered tool output. Both other hosts contradicted it in their repeats, before the seal. Still, 20 of 20 such samples were trained on with reward 1.

**Cause.** A repeat changed its sample only through a vote for a ban, and neither result can ban.

**Fix.** If two hosts agree on another score, an unsealed sample takes it, and leaves its claim, which has the old reward. If two find its episode impossible, it is rejected. Now 0 of 20 are trained on with that reward.
On real processes, with a lenient host and two standbys, 73 of 73 and 85 of 85 false claims were trained on as the reward before, and 1 of 81 and 1 of 76 after.

**Rejected.** Holding the sample from the first contradiction. One faulty standby of a cell with two hosts would then have nearly every sample dropped. Nor do timeouts correct a score: two slow standbys would give correct programs 0.

**What remains.** Such results [outvote no host](voter-hosts.md), since a program could then blame a sound one. The lenient host keeps its first votes, except [on the accounts that exploit it](bug-232-lenient-host-passes-forgeries.md). Its false scores still get through if they are [not repeated](bug-232-lenient-host-passes-forgeries.md), or are sealed first.

**Test.** `test_two_hosts_correct_a_score_that_cannot_ban` in tests/unit/exchange/test_repeats.py. It replaces the case in which two hosts' doubts of a rescore had to leave the sample verified.
