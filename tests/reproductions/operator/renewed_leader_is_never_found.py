"""A process that once saw the leader's expired certificate hangs after the certificate's renewal.

The leader's certificate expires, the trainer restarts, and `credentials rotate` issues a new
certificate. With --control, the trainer restarts after that rotation.
"""

import datetime
import time

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from deployment import ScenarioError, wait_until
from scenario import run_script

LIFETIME_S = 5


def shorten_certificate_lifetime(scenario, host):
    """Sign the host's certificate again, with a validity that ends in `LIFETIME_S`."""
    key_data = (scenario.fleet_directory / "credentials" / "ca-key.pem").read_bytes()
    path = scenario.get_host_directory(host) / "credentials" / "certificate.pem"
    original = x509.load_pem_x509_certificate(path.read_bytes())
    builder = x509.CertificateBuilder(
        original.issuer,
        original.subject,
        original.public_key(),
        x509.random_serial_number(),
        original.not_valid_before_utc,
        datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=LIFETIME_S),
        list(original.extensions),
    )
    certificate = builder.sign(serialization.load_pem_private_key(key_data, None), hashes.SHA256())
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


def has_bug(scenario, is_control):
    def get_leader_index():
        return [node["role"] for node in scenario.read_json("status")["nodes"]].index("leader")

    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.train_until_version(2)
    leader_index = get_leader_index()
    shorten_certificate_lifetime(scenario, scenario.ledger_hosts[leader_index])
    time.sleep(LIFETIME_S + 2)
    if not is_control:
        scenario.start_trainer(until_version=4)
    time.sleep(10)
    scenario.run_command("credentials", "rotate")
    if is_control:
        scenario.start_trainer(until_version=4)
    if get_leader_index() != leader_index:
        raise ScenarioError("the leader has changed")
    try:
        wait_until(lambda: scenario.processes["trainer"].poll() == 0, "version 4", 45)
    except ScenarioError:
        print(scenario.run_command("status", is_checked=False).stdout)
        return True
    return False


run_script(has_bug)
