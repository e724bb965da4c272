"""Adversaries that speak the worker protocol themselves."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest
from nacl.signing import SigningKey

from rollex.bench.fleet import attacks, raw_session
from rollex.bench.workload.adversaries import AdversaryKind
from rollex.protocol import messages
from rollex.protocol.errors import RefusedError
from rollex.protocol.manifests import Manifest
from rollex.protocol.payloads import decode_payload
from rollex.protocol.samples import Lease


async def test_malformed_sample_has_only_its_own_defect_after_a_late_grant(monkeypatch):
    manifests = [Manifest(bytes(16), version, 0, bytes([version]) * 32, []) for version in (1, 2)]
    replies = [
        *(Mock(messages.Announcement, manifest=manifest) for manifest in manifests),
        messages.Grant([], [], messages.WaitReason.LEARNER_BUSY),
        messages.Grant([Lease(1, 1, 0, 9, 1)], [], None),
    ]
    monkeypatch.setattr(raw_session, "receive_message", AsyncMock(side_effect=replies))
    monkeypatch.setattr(raw_session, "open_document", lambda _key, document, _type: document)
    key = SigningKey.generate()
    session = raw_session.RawSession(Mock(), bytes(key.verify_key), bytes(16))
    session.submit_sample = AsyncMock(side_effect=asyncio.CancelledError)
    monkeypatch.setattr(attacks, "open_session", lambda *_: contextlib.nullcontext(session))
    misbehavior = Mock(kind=AdversaryKind.MALFORMED)
    attacker = attacks.Attacker(Mock(requests_per_s=1000), Mock(), key, Mock(), Mock(), misbehavior)
    with pytest.raises(asyncio.CancelledError):
        await attacker.run_attack()

    _, submission, _ = session.submit_sample.call_args.args
    assert submission.commit.version == 1
    assert submission.commit.weights_hash == manifests[0].weights_hash
    with pytest.raises(RefusedError, match="NaN"):
        decode_payload(submission.payload)
