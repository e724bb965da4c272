# A reissued member of a split group had a wrong advantage

**Found by** an independent model tester of the learner, as a lead, and shown on real processes by another.

**How it showed.** A member of a group's first part expired, and its task was reissued. If the new sample had the same reward, its advantage was 1.414 instead of 1.

**Cause.** A sample counted as part of the first part if its task and reward matched. So its own reward decided whether it was added to its baseline.

**Fix.** The first part lists its sample IDs. A part that 0.7.0 sealed has no such list, and keeps the old rule until its group ends.

**Cost.** One ID for each member of a first part.

**Test.** `test_reissued_member_is_not_taken_for_its_expired_predecessor`.
