"""A start on a wrong, incomplete or old directory loses nothing, on real replicas and stores."""

import asyncio
import contextlib
import shutil

import msgspec
import pytest

from rollex.ledger.client import replicas
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replica_protocol import (
    LOST_DISKS_REASON,
    NO_LOG_REASON,
    RESUMED_ROLLBACK_REASON,
    TWO_LEDGERS_REASON,
    WITNESS_REASON,
    Method,
    RecoveryPermission,
)
from rollex.ledger.client.witness import Witness
from rollex.protocol.errors import RefusedError, RollexError
from rollex.transport.client import RpcClient
from tests.support.replicas import TIMEOUT_S
from tests.support.stores import NODE_INDEXES, SECURITY
from tests.support.waiting import wait_until

ALL_NAMES = [f"{index}{suffix}" for index in NODE_INDEXES for suffix in ("", ".store")]


async def write_and_stop(ledger):
    await ledger.write_invites(10)
    await ledger.list_nodes()
    await wait_until(lambda: all(each.store_generation_path.exists() for each in ledger.options))
    await ledger.stop(*NODE_INDEXES)


async def wait_for_reason(ledger, reason, indexes=NODE_INDEXES):
    for index in indexes:
        await ledger.wait_for_status(index, lambda status: status.waiting_reason == reason)


def unmount(root, names):
    for name in names:
        (root / name).rename(root / f"unmounted-{name}")


def mount(root, names):
    for name in names:
        shutil.rmtree(root / name)
        (root / f"unmounted-{name}").rename(root / name)


@pytest.mark.parametrize(
    ("names", "is_rebooted", "reason"),
    [
        (ALL_NAMES[:4], False, LOST_DISKS_REASON),
        (ALL_NAMES[:4], True, LOST_DISKS_REASON),
        (["0.store", "1.store"], False, LOST_DISKS_REASON),
        (ALL_NAMES, False, NO_LOG_REASON),
    ],
    ids=["two", "two after a reboot", "two stores", "three"],
)
async def test_ledger_resumes_once_its_disks_are_back(ledger, tmp_path, names, is_rebooted, reason):
    await write_and_stop(ledger)
    if is_rebooted:
        shutil.rmtree(tmp_path / "markers")
    unmount(tmp_path, names)
    ledger.start(*NODE_INDEXES)
    await wait_for_reason(ledger, reason)
    await ledger.wait_for_status(0, lambda status: status.uptime_s > 1.5)
    await ledger.stop(*NODE_INDEXES)

    mount(tmp_path, names)
    ledger.start(*NODE_INDEXES)
    await ledger.check_invites()


async def test_mount_over_a_running_node_ends_it_and_changes_no_file(ledger, tmp_path):
    await write_and_stop(ledger)
    unmount(tmp_path, ALL_NAMES[:4])
    ledger.start(*NODE_INDEXES)
    await wait_for_reason(ledger, LOST_DISKS_REASON)

    for name in ALL_NAMES[:4]:
        (tmp_path / name).rename(tmp_path / f"hidden-{name}")
        (tmp_path / f"unmounted-{name}").rename(tmp_path / name)
    for task in (*ledger.tasks.pop(0), *ledger.tasks.pop(1)):
        with pytest.raises(RollexError, match="restart to recover"):
            await asyncio.wait_for(task, TIMEOUT_S)
    ledger.start(0, 1)
    await ledger.check_invites()


async def test_real_disks_replace_a_ledger_that_was_started_empty(ledger, tmp_path):
    await write_and_stop(ledger)
    unmount(tmp_path, ALL_NAMES)
    ledger.start(*NODE_INDEXES)
    await wait_for_reason(ledger, NO_LOG_REASON)
    await ledger.client.start_empty()
    await ledger.list_nodes()

    for index in NODE_INDEXES:
        await ledger.stop(index)
        mount(tmp_path, ALL_NAMES[2 * index : 2 * index + 2])
        ledger.start(index)
        if index < 2:
            await wait_for_reason(ledger, TWO_LEDGERS_REASON, [index])
    await ledger.check_invites()


async def test_two_stores_without_their_packs_make_the_ledger_wait(ledger, tmp_path):
    await ledger.list_nodes()
    with contextlib.closing(BlobClient(ledger._store_addresses, SECURITY)) as blobs:
        await blobs.put_blobs([b"payload"], is_bulk=True, timeout_s=TIMEOUT_S)
    markers = [options.store_marker for options in ledger.options[:2]]
    await wait_until(lambda: all(marker._read_counter()[1] for marker in markers))
    await write_and_stop(ledger)
    for path in tmp_path.glob("[01].store/*.pack*"):
        path.unlink()

    ledger.start(*NODE_INDEXES)
    await wait_for_reason(ledger, LOST_DISKS_REASON)


async def test_node_in_service_counts_as_intact_at_once(ledger, tmp_path):
    await write_and_stop(ledger)
    shutil.rmtree(tmp_path / "0.store")
    ledger.start(*NODE_INDEXES)
    await wait_for_reason(ledger, None, [0])
    await ledger.stop(0, 1)

    shutil.rmtree(tmp_path / "1")
    ledger.start(0, 1)
    await ledger.list_nodes()
    await ledger.check_invites()


async def test_failed_trust_disk_sends_no_permission(ledger, tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(replicas, "MAX_TRUST_DISK_ATTEMPTS", 1)
    await write_and_stop(ledger)
    shutil.rmtree(tmp_path / "markers")
    ledger.start(0)
    status = await ledger.wait_for_status(0, lambda status: status.role == "recovering")
    assert [bool(node) for node in await ledger.client.trust_disks()] == [True, False, False]

    late_permission = RecoveryPermission([0, 1], status.process_id, status.uptime_s)
    with (
        contextlib.closing(RpcClient(ledger.addresses[0], SECURITY)) as client,
        pytest.raises(RefusedError, match="timed out"),
    ):
        await client.call(Method.TRUST_DISK, msgspec.msgpack.encode(late_permission))
    assert "the operator allows" not in caplog.text


def create_witness(ledger, root):
    return Witness(root / "witness", ledger.addresses, SECURITY, shares_ledger_disk=False)


async def reboot_with_old_disks(ledger, root):
    async def witness_writes():
        async with create_witness(ledger, root).run_in_background():
            await ledger.write_invites(10)
            # The second change of the file follows a report after those writes.
            for _ in range(2):
                await wait_for_change(root / "witness")

    await witness_writes()
    await write_and_stop(ledger)
    for name in ALL_NAMES:
        shutil.copytree(root / name, root / f"unmounted-{name}")
    ledger.start(*NODE_INDEXES)
    await witness_writes()
    await ledger.stop(*NODE_INDEXES)
    shutil.rmtree(root / "markers")
    mount(root, ALL_NAMES)
    ledger.start(*NODE_INDEXES)
    await wait_for_reason(ledger, WITNESS_REASON)


async def wait_for_change(path):
    content = path.read_bytes() if path.exists() else None
    await wait_until(lambda: path.exists() and path.read_bytes() != content)


async def test_restarted_witness_keeps_old_disks_from_resuming(ledger, tmp_path):
    await reboot_with_old_disks(ledger, tmp_path)
    async with create_witness(ledger, tmp_path).run_in_background():
        await wait_for_reason(ledger, LOST_DISKS_REASON)


async def test_running_witness_knows_every_result_that_its_process_has_had(ledger, tmp_path):
    """It has sent no report between the two commands."""
    witness = create_witness(ledger, tmp_path)
    async with witness.run_in_background():
        await ledger.write_invites(10)
        for _ in range(2):
            await wait_for_change(tmp_path / "witness")
    await write_and_stop(ledger)
    for name in ALL_NAMES:
        shutil.copytree(tmp_path / name, tmp_path / f"unmounted-{name}")
    ledger.start(*NODE_INDEXES)
    ledger.client.on_commit_point = witness.add_point
    await ledger.write_invites(1)
    await ledger.stop(*NODE_INDEXES)
    shutil.rmtree(tmp_path / "markers")
    mount(tmp_path, ALL_NAMES)
    ledger.start(*NODE_INDEXES)
    async with witness.run_in_background():
        await wait_for_reason(ledger, LOST_DISKS_REASON)


async def test_witness_that_returns_after_a_forced_rollback_exits(ledger, tmp_path):
    await reboot_with_old_disks(ledger, tmp_path)
    await ledger.client.trust_disks()
    leader_index, *_ = await ledger.list_nodes()
    with pytest.raises(RollexError, match="resumed from old disks"):
        await asyncio.wait_for(create_witness(ledger, tmp_path).run(), TIMEOUT_S)
    await wait_for_reason(ledger, RESUMED_ROLLBACK_REASON, [leader_index])
