"""Role secrets, their rotation, and the expiry of certificates, on a cluster with TLS."""

import asyncio
import contextlib
import dataclasses
import shutil
import ssl
import sys
from datetime import timedelta
from unittest import mock

import pytest

from rollex.cluster.clients import open_clients
from rollex.cluster.config.credentials import load_security
from rollex.cluster.config.schema import load_config
from rollex.cluster.provisioning import certificates
from rollex.cluster.trainer import connect_learner
from rollex.ledger.client.replica_protocol import Method
from rollex.ledger.client.store_connection import StoreMethod
from rollex.protocol import commands, queries
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.invites import decode_invite
from rollex.protocol.roles import LIMITED_ROLES, Role
from rollex.storage.blob_batch import PUBLIC_FLAG, create_blob, encode_batch
from rollex.transport.client import RpcClient
from rollex.worker.directory import DirectoryDisk
from rollex.worker.trust import OperatorTrust
from tests.support.cluster import (
    build_trainer_state,
    open_cluster,
    run_rollex,
    start_worker,
    train_steps,
)
from tests.support.named_hosts import FRONT_HOST, LEDGER_HOSTS, open_fleet
from tests.support.scenario import WAIT_TIMEOUT_S, poll_until
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127.0.0.0/8")

# A harmless request of each role.
REQUESTS = {
    Role.GATEWAY: commands.Intake([]),
    Role.VERIFIER: commands.ReportVerdicts(FRONT_HOST, 1, []),
    Role.LEARNER: commands.ClaimSamples(1, 0, -1, 0, 0),
    Role.DASHBOARD: queries.ListBans(),
    Role.LEDGER: commands.RegisterStore(0, 0),
    Role.OPERATOR: commands.CreateInvite(bytes(32), ""),
}


async def find_refusal(call):
    try:
        await call
    except RefusedError as error:
        return error.reason
    return None


async def call_server(address, security, method, *parts):
    with contextlib.closing(RpcClient(address, security)) as client:
        return await find_refusal(client.call(method, *parts))


async def test_a_role_secret_allows_only_the_calls_of_its_role(tmp_path):
    async with open_fleet(tmp_path) as fleet:
        await train_steps(fleet.directory, 0)
        config = load_config(fleet.directory / "hosts" / FRONT_HOST)
        replica = config.ledger.replica_addresses[0]
        for role in LIMITED_ROLES:
            async with open_clients(config, role) as clients:
                ledger = clients.ledger
                for owner, request in REQUESTS.items():
                    send = ledger.query if isinstance(request, queries.Query) else ledger.submit
                    expected = None if owner is role else Reason.FORBIDDEN
                    assert await find_refusal(send(request)) is expected
                assert await find_refusal(ledger.query(queries.ListInvites())) is Reason.FORBIDDEN
                view = await ledger.query(queries.GetRun())
                assert (view.run.problems_hash == bytes(32)) == (
                    role in (Role.GATEWAY, Role.DASHBOARD)
                )
            security = load_security(config, role)
            allowed_methods = {Method.SUBMIT, Method.QUERY, Method.GET_NODE_STATUS}
            if role in (Role.GATEWAY, Role.VERIFIER):
                allowed_methods.add(Method.REPORT_COMMIT_POINTS)
            for method in {*Method} - allowed_methods:
                assert await call_server(replica, security, method) is Reason.FORBIDDEN
            [secret] = security.list_secrets(role)
            renamed = dataclasses.replace(security, secret=secret, role=Role.OPERATOR)
            assert await call_server(replica, renamed, Method.QUERY) is Reason.UNAUTHENTICATED

        voter = load_security(config, Role.VERIFIER)
        [secret] = voter.list_secrets(Role.VERIFIER)
        renamed = dataclasses.replace(voter, secret=secret, host=LEDGER_HOSTS[0])
        assert await call_server(replica, renamed, Method.QUERY) is Reason.UNAUTHENTICATED
        async with open_clients(config, Role.VERIFIER) as clients:
            for command in (
                commands.ReportVerdicts(LEDGER_HOSTS[0], 1, []),
                commands.TakeChecks(LEDGER_HOSTS[0], 1, 0, 1, 0, 0),
            ):
                assert await find_refusal(clients.ledger.submit(command)) is Reason.FORBIDDEN

        stored_digest = view.run.problems.index_digest
        for role, digest, flags, expected in (
            (Role.GATEWAY, bytes(32), PUBLIC_FLAG, Reason.FORBIDDEN),
            (Role.GATEWAY, stored_digest, 0, Reason.FORBIDDEN),
            (Role.VERIFIER, bytes(32), 0, Reason.FORBIDDEN),
            (Role.GATEWAY, bytes(32), 0, None),
        ):
            parts = encode_batch([create_blob(digest, flags, b"data")])
            security, stores = load_security(config, role), config.ledger.store_addresses
            results = [await call_server(s, security, StoreMethod.PUT, *parts) for s in stores]
            assert results.count(expected) >= 2
        flags = ["--config", fleet.directory / "hosts" / FRONT_HOST]
        assert "forbidden" in (await run_rollex("ban", "list", *flags, exit_code=2)).stderr


async def upgrade_released_directory(directory):
    """Return to the files that 0.4.0 wrote, and then follow the upgrade steps."""
    front = directory / "hosts" / FRONT_HOST / "credentials"
    for path in [*directory.glob("**/manifest-key.json"), *front.glob("*-secret")]:
        path.unlink()
    for name in ("cluster-secret", "signing-key"):
        shutil.copy(directory / "credentials" / name, front)
    flags = ["--config", directory / "hosts" / LEDGER_HOSTS[0]]
    result = await run_rollex("ledger", "replica", *flags, exit_code=2)
    assert "rollex credentials rotate" in result.stderr

    for arguments in (
        ["credentials", "rotate"],
        ["host", "add", FRONT_HOST, "--verifier", "--learner"],
        ["credentials", "retire"],
    ):
        await run_rollex(*arguments, "--config", directory)
    assert {path.name for path in [*front.glob("*-secret"), *front.glob("*-key*")]} == {
        f"{role}-secret" for role in ("gateway", "verifier", "learner")
    }


async def train_forever(learner):
    await learner.open_session(lambda: build_trainer_state(0))
    while True:
        async for _ in learner.stream_batches():
            pass
        await learner.publish_version(build_trainer_state(learner.step + 1))


async def test_an_upgraded_cluster_trains_through_a_rotation_of_every_key(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        fleet = await stack.enter_async_context(open_fleet(tmp_path, upgrade_released_directory))
        front = fleet.directory / "hosts" / FRONT_HOST
        fleet.start_role(FRONT_HOST, "gateway")
        fleet.start_role(FRONT_HOST, "verifier", "--processes=1")
        invite = (await fleet.run_command("invite", "create")).stdout.strip()
        worker_flags = [f"--invite={invite}", f"--data-dir={tmp_path}/w", "--cores=1"]
        fleet.start_command("worker", "worker", *worker_flags)
        learner = await stack.enter_async_context(connect_learner(front))
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        stack.callback(tasks.create_task(train_forever(learner)).cancel)

        async def wait_for_steps():
            step = learner.step + 3
            await wait_until(lambda: learner.step >= step, WAIT_TIMEOUT_S)

        await wait_for_steps()
        stolen = load_config(shutil.copytree(front, tmp_path / "stolen"))
        old_client = RpcClient(
            stolen.ledger.replica_addresses[0], load_security(stolen, Role.GATEWAY)
        )
        stack.callback(old_client.close)

        # The running hosts see a change only once it is copied to them.
        operator = shutil.copytree(fleet.directory, tmp_path / "operator")
        hosts, security = [FRONT_HOST, *LEDGER_HOSTS], load_security(load_config(front))
        for command, order in (("prepare-root", hosts), ("rotate", hosts), ("retire", hosts[::-1])):
            await old_client.call(Method.GET_NODE_STATUS)
            if command == "retire":
                error = await run_rollex("credentials", command, "--config", operator, exit_code=1)
                assert "locked out: gateway at" in error.stderr
            flags = ["--force"] * (command == "retire")
            await run_rollex("credentials", command, *flags, "--config", operator)
            for path in (f"hosts/{host}/credentials" for host in order):
                shutil.copytree(operator / path, fleet.directory / path, dirs_exist_ok=True)
                await wait_for_steps()
                for address in stolen.ledger.replica_addresses:
                    assert await call_server(address, security, Method.GET_NODE_STATUS) is None

        await wait_until(lambda: not old_client.is_connected)
        shutil.copy(front / "credentials/ca-certificate.pem", stolen.credentials_directory)
        assert await find_refusal(old_client.call(Method.GET_NODE_STATUS)) is Reason.UNAUTHENTICATED
        authority = ssl.PEM_cert_to_DER_cert((front / "credentials/ca-certificate.pem").read_text())
        first_invite, disk = decode_invite(invite), DirectoryDisk(tmp_path / "w")
        assert authority != first_invite.ca_certificate
        await wait_until(
            lambda: OperatorTrust(first_invite, disk).list_authorities() == [authority]
        )
        served = await asyncio.to_thread(
            ssl.get_server_certificate, (FRONT_HOST, stolen.gateway.port)
        )
        assert served == (front / "credentials/certificate.pem").read_text()
        assert served != (stolen.credentials_directory / "certificate.pem").read_text()
        await wait_for_steps()
        assert not any(process.is_finished for process in fleet.supervisor.processes.values())

        # The invite from before the rotation admits another machine.
        await run_rollex("doctor", f"--invite={invite}", f"--data-dir={tmp_path}/second")
        fleet.start_command("second", "worker", *worker_flags, f"--data-dir={tmp_path}/second")
        clients = await stack.enter_async_context(open_clients(load_config(operator)))

        async def has_two_contributors():
            workers = await clients.ledger.query(queries.ListWorkers())
            return [w.consumed_count > 0 and not w.is_banned for w in workers] == [True, True]

        await poll_until(has_two_contributors)


async def test_retire_waits_until_every_running_host_has_the_rotation(tmp_path):
    async with open_fleet(tmp_path) as fleet:
        operator = shutil.copytree(fleet.directory, tmp_path / "operator")
        front = load_config(fleet.directory / "hosts" / FRONT_HOST)
        client = RpcClient(front.ledger.replica_addresses[0], load_security(front, Role.LEARNER))
        with contextlib.closing(client):
            await client.call(Method.GET_NODE_STATUS)
            await run_rollex("credentials", "rotate", "--config", operator)
            for hosts, expected_name in (
                (LEDGER_HOSTS[:2], f"the ledger node at {LEDGER_HOSTS[2]}"),
                (LEDGER_HOSTS[2:], "locked out: learner at"),
                ([FRONT_HOST], None),
            ):
                for path in (f"hosts/{host}/credentials" for host in hosts):
                    shutil.copytree(operator / path, fleet.directory / path, dirs_exist_ok=True)
                arguments = ["credentials", "retire", "--config", operator]
                result = await run_rollex(*arguments, exit_code=int(bool(expected_name)))
                assert expected_name is None or expected_name in result.stderr
            assert "not checked" not in result.stdout


async def test_retire_names_a_gateway_and_a_verifier_only_while_they_lack_the_rotation(tmp_path):
    async with open_fleet(tmp_path) as fleet:
        fleet.start_role(FRONT_HOST, "gateway")
        fleet.start_role(FRONT_HOST, "verifier", "--processes=1")
        await train_steps(fleet.directory, 0)
        for role in ("gateway", "verifier"):
            await fleet.wait_until_healthy(FRONT_HOST, role)
        operator = shutil.copytree(fleet.directory, tmp_path / "operator")
        arguments = ["credentials", "retire", "--config", operator]
        # All clients connect from 127.0.0.1, so only the role distinguishes the stale one.
        stale = load_config(shutil.copytree(fleet.directory / "hosts" / FRONT_HOST, tmp_path / "s"))
        client = RpcClient(stale.ledger.replica_addresses[0], load_security(stale, Role.DASHBOARD))
        with contextlib.closing(client):
            await client.call(Method.GET_NODE_STATUS)
            await run_rollex("credentials", "rotate", "--config", operator)
            for hosts, expected_roles in (
                (LEDGER_HOSTS, ["dashboard", "gateway", "verifier"]),
                ([FRONT_HOST], ["dashboard"]),
            ):
                for path in (f"hosts/{host}/credentials" for host in hosts):
                    shutil.copytree(operator / path, fleet.directory / path, dirs_exist_ok=True)
                result = await run_rollex(*arguments, exit_code=1)
                names = ", ".join(f"{role} at 127.0.0.1" for role in expected_roles)
                assert f"locked out: {names}. Copy" in result.stderr
        assert "not checked" not in (await run_rollex(*arguments)).stdout


async def test_a_released_directory_on_one_machine_needs_no_step(tmp_path):
    await run_rollex("init", tmp_path)
    (tmp_path / "credentials/manifest-key.json").unlink()
    async with open_cluster(tmp_path) as cluster:
        await start_worker(cluster, "laptop", "ana")
        assert await train_steps(cluster.config_path, 1)
        for command in ("rotate", "retire"):
            await run_rollex("credentials", command, "--config", tmp_path)
        assert await train_steps(cluster.config_path, 8)
        cluster.check_processes()


async def test_health_fails_before_a_certificate_expires_and_follows_a_new_token(tmp_path):
    async with open_fleet(tmp_path) as fleet:
        host = LEDGER_HOSTS[0]
        directories = (fleet.directory / path / "credentials" for path in (".", f"hosts/{host}"))
        with mock.patch.object(certificates, "_LIFETIME", timedelta(days=20)):
            certificates.issue_certificate(*directories, [host])
        result = await fleet.run_command("health", "ledger", "--host", host, exit_code=1)
        assert "certificate.pem is valid only until" in result.stdout
        (fleet.directory / "credentials/admin-token").write_text("ab" * 32)
        await fleet.run_command("credentials", "rotate")
        await fleet.wait_until_healthy(host, "ledger")
