# A backup that got SIGTERM left its pins for 300 s

**Found by** a model, as a lead. The model that fixed it reproduced it on real processes.

**How it showed.** After SIGTERM during the copy of a 100 MB checkpoint, and one more version, 200 MB were pinned, and `backup.tar.partial` remained. After SIGINT, 100 MB and no file.
Pins count against `disk_limit_mb`.

**Cause.** Only SIGINT cancelled an admin command. SIGTERM, which `systemctl stop` and `timeout` send, ended the process before `EndStaging`.

**Fix.** SIGTERM and SIGHUP cancel `backup create`, `weights export` and `export`, which exit with 130. A backup also ends its staging if the reply to its start is lost.
`backup restore` is unchanged: it pins nothing, and the next one deletes its partial directory. After SIGKILL, pins still last 300 s.

**Cost.** Without a quorum, the exit takes 2 s.

**Tests.** tests/integration/cluster/test_terminated_commands.py, `test_staging_ends_if_the_reply_to_the_start_is_lost` in tests/unit/admin/test_backup_copy.py, and
tests/reproductions/operator/terminated_backup_keeps_pins.py.
