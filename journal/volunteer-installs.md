# Installing, starting and upgrading 40,000 workers

## Problem

`pip install` failed on Debian 12 outside a virtual environment. A service had to be written by hand, and Windows and macOS got one sentence. A cap changed only with a restart.
The minimum release was fixed when a run was created, and its error exited with 1, which the documented unit restarted every 30 s for ever. `ALL_PROXY` was ignored.

## Install

| Option | Result |
|---|---|
| pipx | Chosen. Debian 12 packages it, and the command is the same everywhere. From a wheel: 53 s and 526 MB on two busy cores, and about 4 minutes under Wine |
| `uv tool install` | Not in Debian 12, so it needs a downloaded script first. The upgrade command recognizes such an installation. Not run |
| An installer of our own | Debian's Python lacks `venv` too, so it would still have a prerequisite. Not built |

## Autostart

systemd can tell exit codes apart, and launchd only zero from the rest. The `Run` key restarts nothing. So each starts one small supervisor, which has the restart rule and the log.
It imports no compiled package, because Windows locks loaded libraries against an upgrade. The `Run` key was preferred to a scheduled task because Wine can test it.

The old unit never restarted exit code 3. One premature `--minimum` would then stop the fleet until each machine's next login, so the supervisor tries again within an hour.
A service does not inherit the shell's variables, so autostart would itself have bypassed a proxy. It copies them.

## Live limits

The plan was to resize the engine within the session, with the `slot_count` of `demand`. But threads, memory, device, disk and peers are all fixed when their owners start, and each would have needed its own path.
The worker could already replace its whole `Worker`, so one rule covers them: drain, then restart. The four limits that only pause or pace apply in place. The cost is a reload of the weights.

## The release notice

It is in the manifest, which is signed, reaches every cell and is pushed to running workers. A joining worker gets a manifest only after it has downloaded and tested the policy, which an old release may fail to do.
So the ledger also copies the notice into the signed run description. Quoting arbitrary URLs for sh, cmd and PowerShell at once is not possible, so the URL's characters are restricted instead, also in the worker's decoder.

The worker used to print a gateway's text for `unsupported_format` and `self_test_failed`, which was unsigned advice on what to install. It no longer does.
A gateway of a later protocol should therefore send this one's `challenge` with a higher minimum.

## Proxies

SOCKS is refused, not supported. aiohttp has no SOCKS client, and a third-party connector would need a session per route and its own mapping of the certificate errors on which CA rotation depends. It was not tried.

## Wine

`tests/wine_check` has the method. On Wine 8.0 and CPython 3.12, the int8 engine (AVX-512 VNNI) needed no change: SmolLM2-135M trained on 208 samples of the Windows worker, and a Linux verifier passed 218 audits with no ban.

| Failure | Cause |
|---|---|
| Python exits with "Invalid handle" | Wine, if the output is a Linux file. A pipe works |
| The printed `pipx install --force` fails under autostart, and pipx tries to delete the environment | Ours. pipx rewrites `pythonw.exe`, which the supervisor has open. The command is now `pipx runpip`, which also keeps plug-ins. Its cost: `pipx upgrade-all` or `reinstall` may return to the first URL |
| A refused connection is reported as "Invalid argument" | Ours: Windows maps most socket errors to `EINVAL`. The message now has the system's text |
| pipx crashes, and its link to `rollex.exe` is missing | Wine 8.0 lacks `CopyFile2`, and reports success for a symbolic link without creating it |
| `Permission denied` for a connection from the peer listener's port | Probably Wine, since Linux needs `SO_REUSEPORT` for that. The worker falls back to its local port. Hole punching on Windows is untested |
