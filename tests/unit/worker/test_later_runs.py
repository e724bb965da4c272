"""A worker tells its volunteer to upgrade when it cannot take part in a run."""

from unittest.mock import AsyncMock

import msgspec
import pytest
from nacl.signing import SigningKey

from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.protocol.invites import InviteCode
from rollex.protocol.messages import Challenge
from rollex.protocol.signing import SignedDocument
from rollex.worker.disk import MemoryDisk
from rollex.worker.handshake import connect_gateway
from rollex.worker.trust import OperatorTrust

KEY = SigningKey(bytes(32))
RUN = {
    "run_id": bytes(16),
    "policy": {"name": "a"},
    "environment": {"name": "b"},
    "sampling": {},
    "fingerprint": b"",
    "problems": [bytes(32), 1],
}


async def connect(changes, key=KEY):
    body = msgspec.msgpack.encode(RUN | changes)
    signed = SignedDocument(body, key.sign(b"rollex/1/RunDescription\0" + body).signature)
    link = AsyncMock()
    link.connect.return_value.receive.return_value = msgspec.msgpack.encode(Challenge(b"", signed))
    trust = OperatorTrust(InviteCode(["http://a"], bytes(KEY.verify_key), b""), MemoryDisk())
    return await connect_gateway(link, "http://a", trust, 60)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"min_release": "0.100.0"}, "needs rollex '0.100.0' or later"),
        ({"min_release": "100.0", "sampling": {"top_k": 5}}, "needs rollex '100.0' or later"),
        ({"sampling": {"top_k": 5}}, "unknown field `top_k`"),
    ],
)
async def test_only_the_operator_can_demand_an_upgrade(changes, expected):
    with pytest.raises(RefusedError, match=f"{expected}.*upgrade rollex"):
        await connect(changes)
    with pytest.raises(UnavailableError, match="another operator"):
        await connect(changes, SigningKey(b"1" * 32))


async def test_unknown_key_and_earlier_minimum_are_accepted():
    assert (await connect({"min_release": "0.7.0", "new": 1})).run.policy.name == "a"
