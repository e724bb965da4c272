"""A client's half of running each command once; `exchange.clients` is the other. No I/O."""

import contextlib
import itertools
from collections.abc import Iterator
from typing import Any

from rollex.protocol.commands import Command
from rollex.protocol.envelopes import Envelope, Origin
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import LedgerPosition, RunView


class CallSequencer:
    """Gives each call its origin. The client belongs to the first run that it sees, permanently."""

    def __init__(self, client_id: int) -> None:
        self._client_id = client_id
        self._run_id = b""
        self._position = 0
        self._has_position = False
        self._sequences = itertools.count()
        self._open_sequences: list[int] = []

    def needs_position(self, command: Command[Any]) -> bool:
        """Whether a `GetPosition` query must precede the call."""
        return command.is_conditional or not self._has_position

    def observe_query_result(self, result: object) -> None:
        if isinstance(result, RunView):
            self._run_id = self._run_id or result.run.description.run_id
        elif isinstance(result, LedgerPosition):
            self._run_id = self._run_id or result.run_id
            self._position, self._has_position = result.call_count, True

    @contextlib.contextmanager
    def open_call(self, command: Command[Any]) -> Iterator[Envelope[Command[Any]]]:
        """Yield the envelope to send, as often as needed. The ledger keeps its result meanwhile."""
        sequence, earlier = next(self._sequences), [*self._open_sequences]
        self._open_sequences.append(sequence)
        try:
            origin = Origin(self._run_id, self._client_id, sequence, earlier, self._position)
            yield Envelope(command, origin)
        finally:
            self._open_sequences.remove(sequence)

    def prepare_new_call(self, command: Command[Any], refusal: RefusedError) -> bool:
        """Return whether to submit `command` again, in a new call with a new position.

        After UNKNOWN_CLIENT it may have run already. Only a command that names the exact records
        that it changes is then repeated, so that a role outlasts a partition of any length.
        """
        is_repeated = refusal.reason is Reason.SUPERSEDED or (
            refusal.reason is Reason.UNKNOWN_CLIENT and not command.is_conditional
        )
        if is_repeated:
            self._has_position = False
        return is_repeated
