"""Applies committed log entries to the `Exchange` and replies to the clients that sent them."""

import time
from typing import Any, cast

import msgspec

from rollex.consensus.log import Entry, Snapshot
from rollex.consensus.state import State
from rollex.exchange.machine import Exchange
from rollex.ledger import replica_metrics as metrics
from rollex.ledger.replica_protocol import DONE
from rollex.ledger.replica_requests import Call, LeaderRequests
from rollex.protocol.commands import Command, decode_command
from rollex.protocol.errors import RefusedError

# A backlog is applied in slices of about this length, with heartbeats and replies in between.
MAX_APPLY_S = 0.01


class Machine:
    def __init__(self) -> None:
        self.exchange = Exchange()
        self.applied_index = 0

    def restore_snapshot(self, snapshot: Snapshot, chunks: list[bytes]) -> None:
        self.exchange = Exchange.decode_snapshot(b"".join(chunks))
        self.applied_index = snapshot.index

    def can_apply(self, state: State) -> bool:
        """It is False between the arrival of a snapshot and `restore_snapshot`."""
        return state.log.base_index <= self.applied_index < state.commit_index

    def apply_entries(self, state: State, requests: LeaderRequests | None) -> None:
        """Any exception but a refusal propagates: the state may then differ from the others'."""
        started_at = now = time.perf_counter()
        while self.can_apply(state) and now - started_at < MAX_APPLY_S:
            index = self.applied_index + 1
            entry = state.log.get_entry(index)
            if entry.command:
                self._apply_entry(entry, requests.take_proposed_call(index) if requests else None)
            self.applied_index = index
            now = time.perf_counter()
        metrics.APPLY_SECONDS.inc(now - started_at)

    def _apply_entry(self, entry: Entry, call: Call | None) -> None:
        command = cast(Command[Any], call.message) if call else decode_command(entry.command)
        try:
            result = self.exchange.apply(command, entry.time_ms)
        except RefusedError as error:
            if call is not None:
                call.request.refuse(error)
        else:
            if call is not None:
                call.request.reply(DONE, msgspec.msgpack.encode(result))
