"""Two lost directories, and the clients' fence after `--trust-disk`, on real replicas."""

import shutil

import pytest

from rollex.ledger.client.replica_protocol import LOST_DISKS_REASON
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.protocol.queries import ListInvites
from tests.support.replicas import TIMEOUT_S
from tests.support.stores import NODE_INDEXES, SECURITY
from tests.support.waiting import wait_until


@pytest.mark.parametrize(
    ("names", "is_rebooted"),
    [(["0.store", "1.store"], False), (["0.store", "1.store"], True), (["0", "1.store"], True)],
)
async def test_all_nodes_wait_and_name_the_command(ledger, tmp_path, names, is_rebooted):
    await ledger.write_invites(10)
    await wait_until(lambda: all(each.store_generation_path.exists() for each in ledger.options))
    await ledger.stop(0, 1)
    for name in names:
        shutil.rmtree(tmp_path / name)
    if is_rebooted:
        await ledger.stop(2)
        shutil.rmtree(ledger.options[0].marker_directory)
        ledger.start(2)

    ledger.start(0, 1)
    for index in NODE_INDEXES:
        await ledger.wait_for_status(index, lambda s: s.waiting_reason == LOST_DISKS_REASON)
    with pytest.raises(UnavailableError, match="--from-survivor"):
        await ledger.client.query(ListInvites(), timeout_s=1)


async def test_client_is_fenced_by_a_forced_recovery_and_not_by_an_election(ledger):
    client = LedgerClient(ledger.addresses, SECURITY)
    client.checks_recovery_epoch = True
    try:
        await client.query(ListInvites(), timeout_s=TIMEOUT_S)
        a, b, c = await ledger.list_nodes()
        await ledger.stop(a)
        await client.query(ListInvites(), timeout_s=TIMEOUT_S)

        await ledger.stop(b, c)
        shutil.rmtree(ledger.options[b].marker_directory)
        ledger.start(b, c)
        for index in (b, c):
            await ledger.wait_for_status(index, lambda status: status.role == "recovering")
        await ledger.client.trust_disks()
        await ledger.write_invites(1)
        with pytest.raises(RefusedError, match="start this process again"):
            await client.query(ListInvites(), timeout_s=TIMEOUT_S)
    finally:
        await client.close()
