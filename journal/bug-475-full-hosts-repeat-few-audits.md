# Three full verifier hosts repeated few audits, however idle they were

**Found by** the history check, with a host that confirms every audit.

**How it showed.** At 17 to 80 audits a second, 8 to 60% of the passes were repeated. 17 samples that did not match were sealed in 7 s, and the host was not outvoted.

**Cause.** The budget counted only the standbys' slots, or else two.

**Fix.** It also counts the free audit slots of the other full hosts. Seeds 4753 and 4755 now pass, and repeat 84% and 97%.

**Cost.** Repeats can take up to half of the slots that were free. Hosts that spare audits keep busy still give them two.

**Test.** `test_repeats_of_long_audits_fill_standbys_and_free_slots` in tests/unit/exchange/test_repeats.py.
