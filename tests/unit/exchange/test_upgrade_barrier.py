"""The upgrade barrier in the state machine, and its mark in snapshots."""

import msgspec
import pytest

from rollex.exchange.machine import SNAPSHOT_FORMAT, Exchange
from rollex.protocol.commands import CreateInvite
from rollex.protocol.envelopes import Envelope, UpgradeBarrier, decode_submitted_command
from rollex.protocol.errors import RefusedError
from tests.support.exchange import hash_text

ENTRY = Envelope(CreateInvite(hash_text("invite"), "label"))


def test_no_entry_has_an_effect_until_the_barrier_is_cleared():
    exchange = Exchange()
    exchange.apply_entry(UpgradeBarrier(True), 1)
    snapshot = exchange.encode_snapshot()
    exchange = Exchange.decode_snapshot(snapshot)

    exchange.apply_entry(ENTRY, 2)

    assert exchange.is_reply_withheld(ENTRY)
    assert exchange.encode_snapshot() == snapshot
    exchange.apply_entry(UpgradeBarrier(False), 3)
    exchange.apply_entry(ENTRY, 4)
    assert ENTRY.command.invite_id in exchange.state.root.invites
    assert not Exchange.decode_snapshot(exchange.encode_snapshot()).is_at_barrier


def test_mark_is_a_format_version_that_no_release_without_the_barrier_accepts():
    snapshot = Exchange(is_at_barrier=True).encode_snapshot()
    assert msgspec.msgpack.decode(snapshot)[0] == -SNAPSHOT_FORMAT


def test_client_cannot_submit_the_barrier():
    with pytest.raises(RefusedError):
        decode_submitted_command(msgspec.msgpack.encode(UpgradeBarrier(True)))
