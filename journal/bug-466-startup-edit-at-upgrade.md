# A startup call that was edited at the upgrade was ignored, and later undid the operator's change

**Found by** an independent model tester of the operator's tools.

**How it showed.** A 0.7.0 trainer's startup temperature of 0.8 was edited to 0.6 at the upgrade. The first launch replayed, and samples kept 0.8. The next launch replaced the operator's 0.3 with 0.6.

**Cause.** 0.7.0 did not record what each step had set, so [233](bug-233-default-idempotency-keys.md)'s fix took every call in such a step for a replay, and stored no key for it.

**Fix.** The upgrade derives that record. Each setting in effect has the version from which it holds, which says whether it changed after the checkpoint. Problem weights have no version. But if none was ever set twice, those of a startup call's scope still come from that call.

**Still open.** An edit waits for the first launch that replays no step of 0.7.0 if any problem's weight had been overwritten, if it names other problems, or if its `from_version` precedes the checkpoint. A schedule's replayed call looks the same there, and applying that would undo its later steps ([353](bug-353-replay-undoes-schedule.md)). A setting that the operator changed between the checkpoint and the upgrade counts as the trainer's, so its edit waits too. A named call takes effect at once.

**Cost.** None.

**Tests.** The three with `at_an_upgrade` in tests/integration/learner/test_startup_calls.py; the last is expected to fail.
