# A slow read of controls let a faulty verifier ban honest workers

**Found by** an independent model tester of the verifiers' fixes.

**How it showed.** On links of 25 kB/s, a sole verifier with a new fault banned 6 of 7 honest workers through its scorer, and 7 through its policy.

**Cause.** A read that timed out counted as no controls. The timeout existed because a cell that is cut off from the root answers no `ReadSamples`, and must still ban.

**Fix.** Verifiers use `ReadLocalSamples`, which does not wait for the root, and no read of controls has a timeout. Both cases then had an exit and no ban.
Two more failures counted as no controls, each reproduced in process only:

- The verifier's role could not list bundles. It now can, and reads them without asking every store for the deleted single payloads.
- The controls' weights can expire during a slow search. Pending samples now replace controls that cannot run.

**Cost.** While a control's payload or weights cannot be read, the ban waits and the worker's samples stay held. An audit, or a sole verifier's rescore, keeps its slot meanwhile.

**Tests.** `test_controls_fail_despite_a_slow_link_or_unclaimed_scores` in tests/unit/verifier/test_controls.py; `test_controls_need_only_the_cell_and_the_verifiers_role` and
`test_pending_samples_replace_controls_whose_weights_expire_in_the_search` in tests/integration/verifier/test_confirmation.py; tests/reproductions/verifiers/slow_read_bans_workers.py.
