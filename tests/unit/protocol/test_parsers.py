"""Every parser of untrusted bytes returns a value or raises a typed error."""

import contextlib

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rollex.exchange.machine import Exchange
from rollex.protocol.commands import Intake, decode_command
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.invites import InviteCode, decode_invite, encode_invite
from rollex.protocol.messages import (
    Demand,
    Grant,
    Hello,
    Refusal,
    WaitReason,
    decode_gateway_message,
    decode_worker_message,
)
from rollex.protocol.pages import decode_page, encode_page
from rollex.protocol.payloads import (
    FinishReason,
    Generation,
    Payload,
    decode_payload,
    encode_payload,
)
from rollex.protocol.queries import ReadSamples, decode_query
from rollex.protocol.run import Problem, decode_problems, encode_problems
from rollex.protocol.samples import Lease, Sample
from rollex.protocol.swarm import CloseLink
from tests.support.demands import create_update
from tests.support.exchange import Harness

encode = msgspec.msgpack.encode
INVITE = InviteCode(["https://gateway.example:8443"], bytes(32), b"token")


def create_payload(log_probabilities=(-0.5, -1.0), score=1.0):
    generation = Generation(
        np.array([7, 2**32 - 1], np.uint32), np.array(log_probabilities), FinishReason.STOP
    )
    return encode_payload(Payload(generation, score))


VALID_INPUTS = {
    decode_payload: create_payload(),
    decode_worker_message: encode(Hello(bytes(32), bytes(64), 1, b"", "name", b"", 1, [1])),
    decode_gateway_message: encode(Grant([Lease(1, 2, 3, 4, 5)], [6], None)),
    decode_command: encode(Intake([create_update(1, 2, Demand(3, 4, 5))])),
    decode_query: encode(ReadSamples([1, 2])),
    decode_problems: encode_problems([Problem("1+1=", {"answer": [2]})]),
    decode_page: encode_page([Sample(1, 2, 3, 4, 5, 6, 7, 0)]),
    Exchange.decode_snapshot: Harness().exchange.encode_snapshot(),
}


@pytest.mark.parametrize("parse", VALID_INPUTS)
@given(data=st.data())
def test_damaged_input_parses_or_gives_a_typed_error(parse, data):
    valid = VALID_INPUTS[parse]
    assert parse(valid) is not None
    start = data.draw(st.integers(0, len(valid)))
    stop = data.draw(st.integers(start, min(start + 8, len(valid))) | st.just(len(valid)))
    with contextlib.suppress(RollexError):
        parse(valid[:start] + data.draw(st.binary(max_size=12)) + valid[stop:])


@pytest.mark.parametrize("parse", VALID_INPUTS)
@pytest.mark.parametrize(
    "data",
    [
        b"",
        b"\x92\x01\x91\x92\xa0" + b"\x91" * 1_000_000,
        b"\xdd\xff\xff\xff\xff",
        b"\xc6\xff\xff\xff\xff",
    ],
    ids=["empty", "deep nesting", "huge array", "huge bytes"],
)
def test_input_that_claims_a_huge_size_is_refused(parse, data):
    with pytest.raises(RollexError):
        parse(data)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        (["grant", [], [6], "new", 2], Grant([], [6], WaitReason.OTHER, 2)),
        (["refusal", "new", "a"], Refusal(Reason.UNAVAILABLE, "new: a")),
        (["refusal", "new", "a", 7, 2.0], Refusal(Reason.UNAVAILABLE, "new: a", 7, 2.0)),
        (["refusal", "new", "a", 7], Refusal(Reason.FORBIDDEN, "new: a", 7)),
        (["close_link", 3, "appended"], CloseLink(3)),
    ],
)
def test_worker_reads_the_messages_of_a_later_release(fields, expected):
    assert decode_gateway_message(encode(fields)) == expected


def test_payload_round_trip():
    payload = decode_payload(create_payload())
    assert payload.generation.token_ids.tolist() == [7, 2**32 - 1]
    assert payload.generation.log_probabilities.tolist() == [-0.5, -1.0]
    assert payload.score == 1.0


@pytest.mark.parametrize(
    ("data", "reason"),
    [
        (create_payload(score=float("nan")), Reason.NON_FINITE),
        (create_payload(log_probabilities=(0, -np.inf)), Reason.NON_FINITE),
        (create_payload(log_probabilities=(0,)), Reason.MALFORMED),
        (create_payload(score=1e30), Reason.MALFORMED),
        (encode([99, 1.0, "stop", bytes(4), bytes(4)]), Reason.UNSUPPORTED_FORMAT),
    ],
)
def test_invalid_payload_names_its_reason(data, reason):
    with pytest.raises(RefusedError, match=reason):
        decode_payload(data)


def test_invite_survives_line_wrapping():
    code = encode_invite(INVITE)
    assert decode_invite(f" {code[:30]}\r\n{code[30:]}\n") == INVITE


@given(length=st.integers(0, len(encode_invite(INVITE)) - 2), suffix=st.sampled_from(["", "é"]))
def test_truncated_invite_is_refused(length, suffix):
    with pytest.raises(RefusedError, match=Reason.INVALID_INVITE):
        decode_invite(encode_invite(INVITE)[:length] + suffix)
