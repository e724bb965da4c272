"""Commitments and signatures follow the byte layouts of docs/reference/protocol.md."""

import pytest
from blake3 import blake3
from nacl.signing import SigningKey

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Manifest
from rollex.protocol.records import RunDescription
from rollex.protocol.samples import Lease
from rollex.protocol.signing import compute_commitment, open_document, sign_document

KEY = SigningKey(bytes(32))
MANIFEST = Manifest(bytes(16), 3, 0, bytes(32), [])


def test_commitment_matches_the_documented_layout():
    lease = Lease(sample_id=1, task_id=2, problem_index=99, seed=3, version=4)
    numbers = b"".join(value.to_bytes(8, "little") for value in (1, 2, 3, 4))
    preimage = b"rollex/1/commitment\0" + b"run" + b"key" + numbers + b"weightspayloadsalt"
    commitment = compute_commitment(b"run", b"key", lease, b"weights", b"payload", b"salt")
    assert commitment == blake3(preimage).digest()


def test_document_opens_only_with_its_key_and_type():
    signed = sign_document(KEY, MANIFEST)
    KEY.verify_key.verify(b"rollex/1/Manifest\0" + signed.body, signed.signature)
    assert open_document(KEY.verify_key, signed, Manifest) == MANIFEST
    for key, document_type in [(SigningKey.generate(), Manifest), (KEY, RunDescription)]:
        with pytest.raises(RefusedError, match=Reason.UNAUTHENTICATED):
            open_document(key.verify_key, signed, document_type)
