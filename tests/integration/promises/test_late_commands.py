"""Commands that reach the ledger late, or from a process of another run."""

import asyncio
import contextlib
import shutil
import signal
from unittest import mock

import pytest

from rollex.admin.fencing import open_operator_clients
from rollex.cluster.clients import ADMIN_TIMEOUT_S, open_clients
from rollex.cluster.config.credentials import load_security
from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.cluster.exit_codes import ExitCode
from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.trainer import connect_learner
from rollex.ledger.client.replica_protocol import Method
from rollex.protocol.commands import (
    AddBan,
    DrainChecks,
    ImportAccounts,
    ImportedAccount,
    OpenSession,
    RemoveBan,
)
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.queries import ListAccounts, ListBans
from rollex.transport.client import RpcClient
from tests.integration.cluster.test_cell_operations import wait_for_cell
from tests.support.cluster import (
    BATCH_SAMPLE_COUNT,
    SYNTHETIC_RUN,
    build_trainer_state,
    run_rollex,
    start_worker,
    train_steps,
    wait_for_status,
)
from tests.support.waiting import wait_until


async def stall_command(cluster, command, cell_index=0, timeout_s=None):
    """Submit `command` from a client that then dies. Return the request, which has not arrived."""
    request = asyncio.get_running_loop().create_future()
    start_call = RpcClient.start_call

    def stall_call(client, method, *parts):
        if method != Method.SUBMIT:
            return start_call(client, method, *parts)
        request.set_result(parts)
        return asyncio.Future()

    async with open_clients(cluster.config) as clients:
        with mock.patch.object(RpcClient, "start_call", stall_call):
            call = asyncio.create_task(
                clients.cells[cell_index].ledger.submit(command, timeout_s=timeout_s)
            )
            await request
            call.cancel()
    return request.result()


async def deliver_request(cluster, parts, cell_index=0):
    config = cluster.config.select_cell(cell_index)
    for address in config.get_own_cell().replica_addresses:
        client = RpcClient(address, load_security(config))
        with contextlib.closing(client), contextlib.suppress(RefusedError):
            await client.call(Method.SUBMIT, *parts)


async def test_commands_of_dead_processes_do_nothing_after_their_successors(cluster):
    flags, ledger = ["--config", cluster.directory], cluster.ledger
    await train_steps(cluster.config_path, 0)
    await start_worker(cluster, "laptop", "ana")
    await wait_for_status(cluster, lambda status: status.enrolled_worker_count)

    late_ban = await stall_command(cluster, AddBan(0, "first"))
    await run_rollex("ban", "add", 0, "--reason=first", *flags)
    late_lift = await stall_command(cluster, RemoveBan(0))
    await run_rollex("ban", "remove", 0, *flags)
    await deliver_request(cluster, late_ban)
    assert [ban.is_lifted for ban in await ledger.query(ListBans())] == [True]

    await run_rollex("ban", "add", 0, "--reason=second", *flags)
    await deliver_request(cluster, late_lift)
    assert [ban.is_lifted for ban in await ledger.query(ListBans())] == [True, False]


async def test_command_in_one_cell_cancels_a_late_one_in_another(tmp_path):
    options = {"cell_count": 2, "overrides": SYNTHETIC_RUN}
    async with LocalCluster(tmp_path / "cluster", **options) as cluster:
        flags = ["--config", cluster.directory]
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
        command = ImportAccounts([ImportedAccount("late", 1, 0, bytes(32))])

        async def deliver_import(parts, cell_index):
            await deliver_request(cluster, parts, cell_index)
            accounts = await cluster.clients.cells[cell_index].ledger.query(ListAccounts())
            return [account.name for account in accounts]

        late_import = await stall_command(cluster, command, 1)
        await run_rollex("invite", "create", *flags)
        assert await deliver_import(late_import, 1) == []
        # Without a later command, the same request takes effect.
        assert await deliver_import(await stall_command(cluster, command, 1), 1) == ["late"]


async def test_interrupted_command_has_no_effect_after_one_that_cannot_reach_its_cell(tmp_path):
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
        addresses = cluster.config.select_cell(1).get_own_cell().replica_addresses
        start_call = RpcClient.start_call

        def drop_calls_to_cell(client, *arguments):
            if client.address in addresses:
                return asyncio.Future()
            return start_call(client, *arguments)

        command = ImportAccounts([ImportedAccount("late", 1, 0, bytes(32))])
        late_import = await stall_command(cluster, command, 1, ADMIN_TIMEOUT_S)
        with mock.patch.object(RpcClient, "start_call", drop_calls_to_cell):
            async with open_operator_clients(cluster.config) as clients:
                await clients.ledger.submit(ImportAccounts([]))
        await deliver_request(cluster, late_import, 1)
        assert await cluster.clients.cells[1].ledger.query(ListAccounts()) == []


async def deliver_after_timeout(cluster, command):
    """No later command cancels it, as in a cell that the next command cannot reach."""
    start_call, requests = RpcClient.start_call, []

    def stall_call(client, method, *parts):
        if method != Method.SUBMIT:
            return start_call(client, method, *parts)
        requests.append(parts)
        return asyncio.Future()

    with mock.patch.object(RpcClient, "start_call", stall_call):
        while not requests:
            with pytest.raises(UnavailableError):
                await cluster.ledger.submit(command, timeout_s=1)
    await deliver_request(cluster, requests[-1])


async def test_command_that_arrives_after_its_timeout_has_no_effect(cluster):
    await deliver_after_timeout(cluster, ImportAccounts([ImportedAccount("late", 1, 0, bytes(32))]))
    assert await cluster.ledger.query(ListAccounts()) == []


async def test_drain_that_arrives_after_its_timeout_does_not_stop_intake(cluster):
    await train_steps(cluster.config_path, 0)
    await deliver_after_timeout(cluster, DrainChecks(10**9))
    await start_worker(cluster, "laptop", "ana")
    assert await train_steps(cluster.config_path, 1)


async def test_late_import_does_not_undo_a_newer_one(cluster):
    first, second = (ImportAccounts([ImportedAccount("a", n, 0, bytes(32))]) for n in (9, 1))
    late_import = await stall_command(cluster, first)
    await cluster.ledger.submit(second)
    await deliver_request(cluster, late_import)
    assert [a.trusted_machine_count for a in await cluster.ledger.query(ListAccounts())] == [1]


async def test_dead_learner_does_not_fence_the_live_one(cluster):
    await train_steps(cluster.config_path, 0)
    late_session = await stall_command(cluster, OpenSession(1, cluster.config.run))
    async with connect_learner(cluster.config_path) as learner:
        await learner.open_session(lambda: build_trainer_state(0))
        await deliver_request(cluster, late_session)
        assert await learner.publish_version(build_trainer_state(1)) == 1


async def test_processes_that_outlive_a_restore_change_nothing_and_exit(cluster, tmp_path):
    flags, backup = ["--config", cluster.directory], tmp_path / "backup.tar"
    survivors = ["gateway-0", "verifier-0"]
    nodes = [f"ledger-{index}" for index in range(LEDGER_NODE_COUNT)]
    await start_worker(cluster, "laptop", "ana")
    await train_steps(cluster.config_path, 1)
    await run_rollex("backup", "create", backup, "--index=0", *flags)
    await train_steps(cluster.config_path, 4)
    async with connect_learner(cluster.config_path) as old_learner:
        await old_learner.open_session(lambda: build_trainer_state(0))
        for name in survivors:
            cluster.get_processes(name)[0].is_restarted = False
            cluster.signal_process(name, signal.SIGSTOP)
        for name in nodes:
            await cluster.stop_process(name)
            shutil.rmtree(cluster.get_data_directory(name))
        await run_rollex("backup", "restore", backup, "--index=0", *flags)
        for name in nodes:
            cluster.start_process(name)
        await cluster.wait_for_quorum()
        for name in survivors:
            cluster.signal_process(name, signal.SIGCONT)

        with pytest.raises(RefusedError, match=Reason.FENCED):
            await old_learner.open_session(lambda: build_trainer_state(0))
    for name in survivors:
        [process] = cluster.get_processes(name)
        await wait_until(lambda process=process: process.is_finished)
        assert process.exit_code == ExitCode.FAILURE
        assert "the ledger now holds run" in cluster.read_log(process.name)
        cluster.start_process(name)
    assert len(await train_steps(cluster.config_path, 2)) == 2 * BATCH_SAMPLE_COUNT
    assert await cluster.ledger.query(ListBans()) == []
