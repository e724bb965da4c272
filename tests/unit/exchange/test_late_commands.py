"""Copies of a command that arrive late, or from another run."""

import msgspec
import pytest

from rollex.exchange import clients
from rollex.exchange.backups import begin_restored_run
from rollex.exchange.machine import Exchange
from rollex.ledger.client.origins import CallSequencer
from rollex.protocol.commands import AddBan, CreateInvite, Intake, Outcome, RemoveBan, Tick
from rollex.protocol.envelopes import (
    Envelope,
    decode_log_command,
    decode_submitted_command,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.operations import AttachSession
from rollex.protocol.queries import GetPosition, ListBans
from tests.support.exchange import Harness, hash_text

NO_VALUE = msgspec.msgpack.encode(None)


class Client:
    def __init__(self, harness):
        self.harness = harness
        self.sequencer = CallSequencer(next(harness.identifiers))
        self.read_position()

    def read_position(self):
        self.sequencer.observe_query_result(self.harness.exchange.query(GetPosition()))

    def create_envelope(self, command):
        with self.sequencer.open_call(command) as envelope:
            return envelope

    def deliver(self, envelope):
        entry = decode_log_command(msgspec.msgpack.encode(envelope))
        return self.harness.exchange.apply_entry(entry, self.harness.time_ms)

    def submit(self, command):
        return self.deliver(self.create_envelope(command))


def create_attachment(volunteer, connection_index=0):
    key, session_id = hash_text(volunteer.name), volunteer.session_id
    return AttachSession(key, session_id, volunteer.invite_id, "", 64, [], connection_index)


def test_resent_attachment_gets_its_first_result_and_releases_no_newer_lease():
    harness = Harness()
    volunteer, gateway = harness.add_volunteer(), Client(harness)
    with gateway.sequencer.open_call(Intake([create_attachment(volunteer)])) as envelope:
        result = gateway.deliver(envelope)
        lease = volunteer.take_lease()
        gateway.submit(Intake([]))
        harness.exchange = Exchange.decode_snapshot(harness.exchange.encode_snapshot())
        assert gateway.deliver(envelope) == result
    gateway.submit(Intake([]))
    assert gateway.deliver(envelope)[0] is Reason.SUPERSEDED
    assert lease.sample_id in harness.state.scheduling.sessions[volunteer.session_id].leases


@pytest.mark.parametrize("has_expired", [False, True])
def test_attachment_of_an_older_connection_is_refused(has_expired):
    harness = Harness()
    volunteer = harness.add_volunteer("cloned")
    harness.apply_operation(create_attachment(volunteer, 2))
    harness.add_volunteer("cloned")
    harness.advance_time(60 * has_expired)
    with pytest.raises(RefusedError, match="newer connection"):
        harness.apply_operation(create_attachment(volunteer, 1))


def test_only_a_sample_from_after_a_lift_bans_the_worker_again():
    harness = Harness()
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(2)
    first, second = harness.take_checks().rescores
    harness.report_verdicts([first], False, Outcome.FAIL)
    lifted = harness.apply(RemoveBan(volunteer.worker_id))
    harness.report_verdicts([first, second], False, Outcome.FAIL)
    harness.advance_time()
    volunteer.attach([])
    volunteer.submit_samples(1)
    harness.apply(RemoveBan(volunteer.worker_id))
    harness.report_verdicts(harness.take_checks().rescores, False, Outcome.FAIL)
    with pytest.raises(RefusedError, match="banned again"):
        harness.apply(RemoveBan(volunteer.worker_id, lifted.time_ms))
    assert [ban.is_lifted for ban in harness.exchange.query(ListBans())] == [True, False]


def test_only_another_client_supersedes_a_conditional_command():
    harness = Harness()
    first, second = Client(harness), Client(harness)
    command = CreateInvite(bytes(32), "")
    assert [first.submit(command), first.submit(command)] == [NO_VALUE] * 2
    assert second.submit(command)[0] is Reason.SUPERSEDED
    second.read_position()
    assert second.submit(command) == NO_VALUE


@pytest.mark.parametrize("limit", ["MAX_CLIENT_COUNT", "MAX_RESULT_BYTES", "MAX_IDLE_MS"])
def test_copy_from_before_an_eviction_never_runs(monkeypatch, limit):
    monkeypatch.setattr(clients, limit, 0)
    harness = Harness()
    gateway = Client(harness)
    with gateway.sequencer.open_call(Intake([])) as envelope:
        result = gateway.deliver(envelope)
        harness.advance_time()
        Client(harness).submit(Intake([]))
        assert len(harness.exchange.state.clients.clients) == 1
        assert gateway.deliver(envelope)[0] is Reason.UNKNOWN_CLIENT
        gateway.read_position()
        assert gateway.submit(Intake([])) == result
        assert gateway.deliver(envelope)[0] is Reason.UNKNOWN_CLIENT


def test_clients_and_stores_of_the_lost_run_change_nothing():
    harness = Harness()
    volunteer, operator = harness.add_volunteer(), Client(harness)
    begin_restored_run(harness.exchange.state, b"restored", 100)
    snapshot = harness.exchange.encode_snapshot()
    operator.read_position()
    assert operator.submit(AddBan(volunteer.worker_id, ""))[0] is Reason.OTHER_RUN
    assert harness.exchange.encode_snapshot() == snapshot
    with pytest.raises(RefusedError, match=Reason.INVALID_RECEIPT):
        volunteer.submit_samples(1)


@pytest.mark.parametrize("entry", [Tick(), Envelope(Tick())])
def test_submitted_command_needs_an_origin(entry):
    with pytest.raises(RefusedError, match=Reason.MALFORMED):
        decode_submitted_command(msgspec.msgpack.encode(entry))
