"""`rollex ledger prepare-upgrade` on real processes."""

import asyncio
import contextlib
import shutil
import signal

import pytest

from rollex.cluster.config.credentials import load_cell_id
from rollex.cluster.local.processes import LocalCluster
from rollex.exchange.machine import Exchange
from rollex.ledger.client.replica_protocol import BarrierState
from rollex.protocol.commands import AbandonCells, CreateInvite
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import GetStatus, ListInvites, ListSilentCells
from rollex.storage.disk import Disk
from rollex.storage.replica_storage import ReplicaStorage
from rollex.transport.addresses import parse_address
from tests.support.cluster import SYNTHETIC_RUN, open_cluster, run_rollex, start_worker, train_steps
from tests.support.exchange import hash_text
from tests.support.scenario import poll_until


async def prepare_upgrade(cluster, *flags, exit_code=0):
    arguments = "ledger", "prepare-upgrade", "--config", cluster.directory, *flags
    return await run_rollex(*arguments, exit_code=exit_code)


def read_prepared_state(cluster, node_index):
    """Read a copy of the node's files, as after a power loss."""
    directory = cluster.directory / "copy"
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(cluster.get_data_directory(f"ledger-{node_index}") / "replica", directory)
    cell_id = load_cell_id(cluster.config.select_cell(node_index // 3))
    storage = ReplicaStorage(directory, cluster.directory / "no-marker", cell_id, Disk())
    with contextlib.closing(storage):
        durable, chunks = storage.load_state()
    exchange = Exchange.decode_snapshot(b"".join(chunks))
    assert exchange.is_at_barrier
    assert not any(entry.command for entry in durable.entries)
    return exchange.state


async def wait_until_prepared(cluster):
    async def are_all_prepared():
        nodes = await cluster.ledger.get_node_statuses()
        return all(n and n.barrier_state is BarrierState.PREPARED and n.term for n in nodes)

    await poll_until(are_all_prepared)


async def create_invites(cluster, acknowledged_ids, name):
    while True:
        invite_id = hash_text(f"{name} {len(acknowledged_ids)}")
        await cluster.ledger.submit(CreateInvite(invite_id, name))
        acknowledged_ids.append(invite_id)


async def test_barrier_under_load_keeps_every_acknowledged_command_until_it_is_cancelled(tmp_path):
    async with open_cluster(tmp_path) as cluster:
        await start_worker(cluster, "laptop", "ana")
        await train_steps(cluster.config_path, 1)
        invite_ids = []
        writers = [asyncio.create_task(create_invites(cluster, invite_ids, x)) for x in "abcd"]

        await prepare_upgrade(cluster)

        state, acknowledged_count = read_prepared_state(cluster, 0), len(invite_ids)
        assert acknowledged_count
        assert set(invite_ids) <= state.root.invites.keys()
        result = await run_rollex("invite", "create", "--config", tmp_path, exit_code=1)
        assert "upgrade barrier" in result.stderr
        for node_index in range(3):
            await cluster.stop_process(f"ledger-{node_index}", signal.SIGKILL)
            assert read_prepared_state(cluster, node_index) == state
            cluster.start_process(f"ledger-{node_index}")
            await wait_until_prepared(cluster)
        await prepare_upgrade(cluster)
        assert [read_prepared_state(cluster, index) for index in range(3)] == [state] * 3
        assert (await cluster.ledger.query(GetStatus())).version == 1
        assert len(invite_ids) == acknowledged_count

        await prepare_upgrade(cluster, "--cancel")

        await poll_until(lambda: asyncio.sleep(0, len(invite_ids) > acknowledged_count + 8))
        for writer in writers:
            writer.cancel()
        await asyncio.wait(writers)
        invites = []
        while page := await cluster.ledger.query(ListInvites(len(invites))):
            invites += page
        assert set(invite_ids) <= {invite.invite_id for invite in invites}
        assert await train_steps(cluster.config_path, 1)
        await prepare_upgrade(cluster)
        assert read_prepared_state(cluster, 0).root.version == 2


async def test_missing_node_needs_a_flag_and_catches_up_when_it_returns(tmp_path):
    async with open_cluster(tmp_path) as cluster:
        await poll_until(lambda: has_no_waiting_node(cluster))
        await cluster.stop_process("ledger-1", signal.SIGKILL)
        result = await prepare_upgrade(cluster, "--timeout-s=3", exit_code=1)
        assert "node 1 does not answer" in result.stderr
        await cluster.create_invite()

        result = await prepare_upgrade(cluster, "--allow-missing-node")

        assert "node 1: missed the barrier" in result.stdout
        cluster.start_process("ledger-1")
        await wait_until_prepared(cluster)
        assert read_prepared_state(cluster, 1) == read_prepared_state(cluster, 0)
        assert len(read_prepared_state(cluster, 1).root.invites) == 1


async def has_no_waiting_node(cluster):
    return all(n and n.waiting_reason is None for n in await cluster.ledger.get_node_statuses())


async def test_leader_that_dies_at_the_barrier_leaves_it_to_a_repeat(tmp_path):
    async with open_cluster(tmp_path) as cluster:
        await poll_until(lambda: has_no_waiting_node(cluster))
        await cluster.create_invite()
        [leader] = [
            node for node in await cluster.ledger.request_barrier() if node.role == "leader"
        ]
        await cluster.stop_process(f"ledger-{leader.node_index}", signal.SIGKILL)
        cluster.start_process(f"ledger-{leader.node_index}")
        await poll_until(lambda: has_all_nodes(cluster))

        await prepare_upgrade(cluster)

        first, *others = (read_prepared_state(cluster, index) for index in range(3))
        assert others == [first, first]
        assert len(first.root.invites) == 1


async def has_all_nodes(cluster):
    return all(await cluster.ledger.get_node_statuses())


async def test_stopped_local_directory_with_two_cells_needs_one_command(tmp_path):
    async with LocalCluster(tmp_path, cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        await start_worker(cluster, "laptop", "ana")
        await train_steps(cluster.config_path, 1)

    for _ in range(2):
        await prepare_upgrade(cluster)

    states = [read_prepared_state(cluster, index) for index in range(6)]
    assert states == [states[0]] * 3 + [states[3]] * 3
    assert (states[0].root.version, states[3].cell.cell_index) == (1, 1)
    with pytest.raises(RollexError, match="prepare-upgrade --cancel"):
        await LocalCluster(tmp_path).start()
    await prepare_upgrade(cluster, "--cancel")
    async with LocalCluster(tmp_path) as cluster:
        await start_worker(cluster, "desktop", "ben")
        assert await train_steps(cluster.config_path, 1)


async def test_stopped_local_directory_is_prepared_while_another_program_has_its_port(tmp_path):
    async def send_http_error(_reader, writer):
        writer.write(b"HTTP/1.1 400 Bad Request\r\n\r\n")

    async with LocalCluster(tmp_path) as cluster:
        await cluster.create_invite()
        address = parse_address(cluster.ledger._nodes[0].address)
    async with await asyncio.start_server(send_http_error, *address):
        await prepare_upgrade(cluster)
    assert read_prepared_state(cluster, 0) == read_prepared_state(cluster, 1)


async def test_abandoned_cell_that_is_gone_is_left_out(tmp_path):
    async with LocalCluster(tmp_path, cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        await train_steps(cluster.config_path, 0)
        for node_index in range(3, 6):
            await cluster.stop_process(f"ledger-{node_index}", signal.SIGKILL)
        await poll_until(lambda: cluster.ledger.query(ListSilentCells()))
        await cluster.ledger.submit(AbandonCells([1]))

        result = await prepare_upgrade(cluster)

        assert "Cell 1" not in result.stdout
        assert read_prepared_state(cluster, 0).root.abandoned_cell_indexes == [1]
        await prepare_upgrade(cluster, "--cancel")
        await cluster.create_invite()


async def test_cancellation_that_one_cell_cannot_take_leaves_the_others_prepared(tmp_path):
    async with LocalCluster(tmp_path, cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        await prepare_upgrade(cluster)
        for node_index in (3, 4):
            await cluster.stop_process(f"ledger-{node_index}", signal.SIGKILL)

        result = await prepare_upgrade(cluster, "--cancel", "--timeout-s=2", exit_code=1)

        assert "changed nothing" in result.stderr
        for node_index in range(3):
            read_prepared_state(cluster, node_index)
