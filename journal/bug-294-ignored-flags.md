# `autostart` ignored `--no-run-code`, and a proxy's password could be logged

**Found by** an independent model tester of a newcomer's first steps.

**How it showed.** `rollex worker --no-run-code autostart` succeeded and stored nothing. With `#` in a proxy's password, the worker logged the password. `doctor` said that code would run despite `--no-run-code`.

**Cause.** Only `set` read the flags before a subcommand. The URL parsed, with the password as its fragment.

**Fix.** A flag that the subcommand would ignore exits with 2. A proxy URL with `@` after its host is invalid. `doctor` reads the setting.

**Cost.** A script that passed such a flag now fails, and names it.

**Tests.** `test_flag_that_a_subcommand_would_ignore_is_refused`, `test_unescaped_proxy_password_is_not_described`.
