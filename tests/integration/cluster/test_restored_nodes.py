"""The first start of a restored node, beside peers that are absent or have old disks."""

import shutil
from unittest import mock

import pytest

from rollex.admin.restore import restore_node
from rollex.cluster.clients import open_clients
from rollex.protocol.commands import CreateInvite
from rollex.protocol.queries import GetRun, ListInvites
from tests.integration.cluster.test_backup import load_node_config
from tests.support.cluster import run_rollex, run_rollex_json, start_worker, train_steps
from tests.support.scenario import poll_until

NODE_NAMES = ["ledger-0", "ledger-1", "ledger-2"]


@pytest.fixture
async def backup_path(cluster, tmp_path):
    path = tmp_path / "backup.tar"
    await train_steps(cluster.config_path, 0)
    await run_rollex("backup", "create", path, "--index=0", "--config", cluster.directory)
    for name in ("gateway-0", "verifier-0"):
        await cluster.stop_process(name)
    return path


async def restore_first_node(cluster, path, *, emptied_count, started_count=3, time_s=2e9):
    """Return the new run ID. The counts select nodes from index 0 on."""
    for name in NODE_NAMES:
        await cluster.stop_process(name)
    for name in NODE_NAMES[:emptied_count]:
        shutil.rmtree(cluster.get_data_directory(name))
    with mock.patch("time.time", return_value=time_s):
        [state] = await restore_node(load_node_config(cluster, 0), cluster.clients, path)
    for name in NODE_NAMES[:started_count]:
        cluster.start_process(name)
    return state.cell.run_id


async def get_run_id(cluster):
    return (await cluster.ledger.query(GetRun(), timeout_s=60)).manifest.run_id


async def wait_for_reason(cluster, node_index, text):
    async def has_reason():
        status = (await cluster.ledger.get_node_statuses())[node_index]
        return status is not None and text in (status.waiting_reason or "")

    await poll_until(has_reason)


async def test_a_restore_replaces_an_old_disk_although_the_clock_is_behind(cluster, backup_path):
    for time_s in (2e9, 1e9):
        expected = await restore_first_node(cluster, backup_path, emptied_count=2, time_s=time_s)
        assert await get_run_id(cluster) == expected


async def test_a_restored_node_does_not_replace_the_data_of_both_peers(cluster, backup_path):
    expected = await get_run_id(cluster)
    await restore_first_node(cluster, backup_path, emptied_count=1)
    await wait_for_reason(cluster, 0, "both other nodes have data")
    assert await get_run_id(cluster) == expected


async def test_an_old_disk_that_was_absent_at_the_restore_replaces_nothing(cluster, backup_path):
    earlier_run_id = await restore_first_node(cluster, backup_path, emptied_count=3)
    assert await get_run_id(cluster) == earlier_run_id

    async def has_last_node_committed():
        status = (await cluster.ledger.get_node_statuses())[2]
        return status and status.commit_index > status.snapshot_index + 3

    await poll_until(has_last_node_committed)
    expected = await restore_first_node(
        cluster, backup_path, emptied_count=2, started_count=2, time_s=1e9
    )
    for node_index in (0, 1):
        await wait_for_reason(cluster, node_index, "needs a reply")
    await run_rollex("ledger", "recover", "--trust-disk", "--config", cluster.directory)
    async with open_clients(cluster.config) as clients:
        await clients.ledger.submit(CreateInvite(bytes(32), "later"), timeout_s=60)
    cluster.start_process("ledger-2")

    async def has_last_node_stopped():
        names = [process.name for process in cluster.get_processes("ledger-2")]
        return any("--discard-entries" in cluster.read_log(n) for n in names)

    await poll_until(has_last_node_stopped)
    assert await get_run_id(cluster) == expected
    assert "later" in [invite.label for invite in await cluster.ledger.query(ListInvites())]

    await cluster.stop_process("ledger-2")
    discard = ["ledger", "recover", "--discard-entries", "--config", cluster.directory]
    assert "must be in service" in (await run_rollex(*discard, "--index=0", exit_code=1)).stderr

    async def has_discarded():
        return (await run_rollex(*discard, "--index=2", exit_code=None)).returncode == 0

    await poll_until(has_discarded)
    assert list(cluster.get_data_directory("ledger-2").glob("discarded-*/log-*.bin"))
    cluster.start_process("ledger-2")

    async def has_last_node_rejoined():
        return all(n and n.has_current_data for n in await cluster.ledger.get_node_statuses())

    await poll_until(has_last_node_rejoined)
    assert "in use" in (await run_rollex(*discard, "--index=2", exit_code=1)).stderr


async def test_machine_that_enrolled_after_a_restore_is_banned_only_by_its_key(
    cluster, backup_path
):
    """A second restore of the backup could give its worker ID to another machine."""
    flags = ["--config", cluster.directory]
    await restore_first_node(cluster, backup_path, emptied_count=3)
    await cluster.wait_for_quorum()
    cluster.start_process("gateway-0")
    await run_rollex("invite", "resume", "--all", *flags)
    cluster.ledger.leave_run()
    await start_worker(cluster, "laptop", "ana")
    [machine] = await poll_until(lambda: run_rollex_json("account", "machines", *flags))
    fingerprint = f"key:{machine['public_key'][:16]}"
    assert fingerprint in (await run_rollex("account", "machines", *flags)).stdout

    add = ["ban", "add", "--reason=abuse", *flags]
    assert fingerprint in (await run_rollex(*add, machine["worker_id"], exit_code=1)).stderr
    assert "0 machines" in (await run_rollex(*add, f"key:{'0' * 16}", exit_code=1)).stderr
    await run_rollex(*add, fingerprint[:-1], exit_code=2)
    assert await run_rollex_json("ban", "list", *flags) == []
    assert fingerprint in (await run_rollex(*add, fingerprint)).stdout
    await run_rollex("ban", "report", fingerprint, *flags)
    [ban] = await run_rollex_json("ban", "remove", machine["public_key"], *flags)
    assert (ban["worker_id"], ban["is_lifted"]) == (machine["worker_id"], True)
