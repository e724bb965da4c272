"""After a restore, a machine whose invite is newer than the backup exits instead of waiting.

--control creates the invite before the backup. The machine enrolls after the backup in both cases.
"""

import shutil

from worker_harness import IS_CONTROL, SYNTHETIC_RUN_SETTINGS, poll_until, run_scenario, wait_until


def check_restore(cluster):
    cluster.start_servers(SYNTHETIC_RUN_SETTINGS)
    cluster.start_trainer()
    invite = cluster.create_invite()
    wait_until(lambda: cluster.get_published_version() >= 0, "version 0")
    cluster.run_command("backup", "create", "backup.tar")
    if not IS_CONTROL:
        invite = cluster.create_invite()
    flags = ["--invite", invite, "--no-peers", "--dedicated", "--cores", 1]
    worker = cluster.start_worker("worker", *flags)
    wait_until(lambda: cluster.get_accepted_count("worker"), "an accepted sample")

    for name in (*cluster.server_names, "trainer"):
        cluster.kill_process(name)
    for path in list(cluster.directory.glob("data/ledger-?")):
        shutil.rmtree(path)
    cluster.run_command("backup", "restore", "backup.tar", "--index", 0)
    cluster.restart_exited_servers()
    cluster.start_trainer()

    def has_outcome():
        activity = cluster.read_worker_status("worker").get("activity", "")
        refusal = "not yet resumed" if IS_CONTROL else "restored from a backup"
        return worker.poll() is not None or refusal in activity

    wait_until(has_outcome, "the worker's refusal")
    poll_until(lambda: worker.poll() is not None, 20)
    print("expected: a machine that the backup does not know waits and retries")
    print(f"got: exit code {worker.poll()}; {cluster.read_log('worker').splitlines()[-1][:200]}")
    return worker.poll() is not None


run_scenario(check_restore)
