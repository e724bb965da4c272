# `ledger replace` undid the documented `[run]` edits

**Found by** an independent model tester of the operator's commands, from an earlier tester's lead.

**How it showed.** The operator lowered `max_lag` and raised `payload_limit_mb` on the learner's host, as documented. After `ledger replace`, the documented
copy of every host's rollex.toml reset both. Retention then deleted the exportable payloads for good.

**Cause.** A host's file had two masters: the documents said to edit it on the host, and to overwrite it from `fleet/hosts/`. Editing it in `fleet/hosts/`
was not safe either, since `host add` and `ledger replace` wrote the named host's file anew from the operator's.

**Fix.** `fleet/hosts/HOST/rollex.toml` is the only master. Commands change only the addresses in an existing file, the documents say to edit there, and each
command that asks for a copy says what it would replace. No command can see an edit on a host, so the changelog has a step that fetches them once.

**Rejected.** Letting keys that the learner's file omits keep their stored values: removing a key would no longer restore its default, and other hosts' edits
would still be lost.

**Cost.** `host add` on an existing host no longer gives it the later edits of the operator's own file, except addresses.

**Test.** `test_edits_of_a_host_file_survive_every_provisioning_command` in tests/unit/cluster/test_provisioning.py.
