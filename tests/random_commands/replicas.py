"""Applies each entry to two replicas, of which one is often reloaded from a snapshot."""

import collections
import contextlib

import msgspec

from rollex.exchange.checksums import compute_state_checksum
from rollex.exchange.machine import Exchange
from rollex.protocol import commands as c
from rollex.protocol.envelopes import Envelope, Origin, decode_log_command
from rollex.protocol.errors import RefusedError
from tests.support.exchange import check_invariants

encode = msgspec.msgpack.encode
accepted_counts = collections.Counter()


class ReplicaPair:
    """Two replicas of one cell."""

    def __init__(self, snapshot=None):
        self.leader = Exchange.decode_snapshot(snapshot) if snapshot else Exchange()
        self.follower = Exchange.decode_snapshot(self.leader.encode_snapshot())

    @property
    def cell(self):
        return self.leader.state.cell

    def submit_command(self, command, time_ms, run_id=None):
        position = self.leader.state.clients.call_count
        origin = Origin(self.cell.run_id if run_id is None else run_id, 1, position, [], position)
        origin = None if isinstance(command, c.Tick) else origin
        entry = encode(Envelope(command, origin))
        with contextlib.suppress(RefusedError):
            self.leader.is_ready(decode_log_command(entry))
        result = self.leader.apply_entry(decode_log_command(entry), time_ms)
        if self.follower.apply_entry(decode_log_command(entry), time_ms) != result:
            raise AssertionError(f"the replicas' results of {type(command).__name__} differ")
        if isinstance(result, tuple):
            raise RefusedError(*result)
        accepted_counts[type(command).__name__] += 1
        return msgspec.msgpack.decode(result, type=command.result_type)

    def run_query(self, query):
        self.leader.is_ready(query)
        return msgspec.msgpack.decode(encode(self.leader.query(query)), type=query.result_type)

    def reload_follower(self, round_number):
        snapshot = self.leader.encode_snapshot()
        assert self.follower.encode_snapshot() == snapshot, "the replicas' snapshots differ"
        self.follower = Exchange.decode_snapshot(snapshot)
        checksums = {
            compute_state_checksum(x.state, round_number) for x in (self.leader, self.follower)
        }
        assert len(checksums) == 1, "the replicas' checksums differ"
        check_invariants(self.cell)
