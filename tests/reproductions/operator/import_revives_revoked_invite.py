"""After the documented restore, a machine enrolls with an invite that the operator had revoked.

The account was imported, and its invite revoked, after the backup. The revocation cannot be
repeated before the import, and the import creates an active invite. With --control, the import
precedes the backup.
"""

import time

from scenario import run_script


def has_bug(scenario, is_control):
    def import_account():
        return (
            scenario.run_command("account", "import", "accounts.csv").stdout.split(",")[-1].strip()
        )

    (scenario.directory / "accounts.csv").write_text("account,machines,reputation\nlab,250,40000\n")
    scenario.start_servers()
    scenario.train_until_version(0)
    if is_control:
        import_account()
    scenario.run_command("backup", "create", "backup.tar", host=scenario.ledger_hosts[0])
    invite = import_account()
    scenario.run_command("invite", "revoke", invite)
    scenario.run_command("ban", "add", "--account=lab", "--reason=leaked")

    scenario.restore_backup("backup.tar")
    scenario.start_servers()
    scenario.start_worker("worker", invite)
    for arguments in (("invite", "revoke", invite), ("ban", "add", "--account=lab", "--reason=x")):
        result = scenario.run_command(*arguments, is_checked=False)
        print(*arguments[:2], "exited with", result.returncode, result.stderr.strip())
    scenario.run_command("invite", "resume", "--all")
    import_account()
    time.sleep(30)
    print(scenario.run_command("account", "machines").stdout)
    return bool(scenario.read_json("account", "machines"))


run_script(has_bug)
