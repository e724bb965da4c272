"""Setting `gateway.certificate_file` in a running cluster locks out the earlier invites' workers.

A second cluster's CA represents the public one, which processes trust through SSL_CERT_FILE.
With --control, `credentials prepare-root` precedes the gateway's restart.
"""

from deployment import ScenarioError, wait_until
from scenario import run_script

from rollex.cluster.config.writer import update_config_file
from rollex.cluster.provisioning.certificates import generate_authority, issue_certificate


def has_bug(scenario, is_control):
    public_directory, [host] = scenario.directory / "public", scenario.gateway_hosts
    generate_authority(public_directory)
    issue_certificate(public_directory, public_directory, [host])
    scenario.environment["SSL_CERT_FILE"] = str(public_directory / "ca-certificate.pem")
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.train_until_version(2)
    values = {
        "gateway.certificate_file": public_directory / "certificate.pem",
        "gateway.key_file": public_directory / "key.pem",
    }
    for directory in (scenario.fleet_directory, scenario.get_host_directory(host)):
        update_config_file(directory / "rollex.toml", values)
    if is_control:
        scenario.run_command("credentials", "prepare-root")
    scenario.kill_processes("gateway-0")
    scenario.start_role("gateway-0", "gateway", host)
    scenario.start_trainer(until_version=10)
    try:
        wait_until(lambda: scenario.processes["trainer"].poll() == 0, "version 10", 75)
    except ScenarioError:
        print(*(scenario.directory / "worker.log").read_text().splitlines()[-3:], sep="\n")
        print(scenario.run_command("health", "gateway", f"--host={host}").stdout)
        # A new invite works, so the gateway and its certificate are valid.
        scenario.start_worker("newcomer", scenario.create_invite())
        scenario.wait_for_trainer()
        return True
    return False


run_script(has_bug)
