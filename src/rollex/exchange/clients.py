"""Decides whether a client's command runs, and keeps its result for the copies that follow.

Three kinds of copy must do nothing (journal/commands-take-effect-once.md):

- one of a call that has run: it gets the stored result;
- one of a call that its client has ended, as a later call of that client shows;
- one of a conditional command that another client's conditional command has overtaken. That
  covers a process that died and whose successor has repeated its work.
"""

from msgspec import Struct

from rollex.protocol.envelopes import Origin, Result
from rollex.protocol.errors import Reason, RefusedError

# A new client evicts the least recently seen ones beyond any of these limits.
MAX_CLIENT_COUNT = 4096
MAX_RESULT_BYTES = 64 * 2**20
MAX_IDLE_MS = 3_600_000
# No client has this ID.
_ROOT_CLIENT_ID = -1


class Client(Struct, array_like=True, gc=False):
    # A call with a lower position may have run under a record that was evicted.
    min_position: int
    last_position: int = 0
    last_seen_ms: int = 0
    last_sequence: int = -1
    # The calls that the client may still wait for, by sequence. None if one has not run.
    results: dict[int, Result | None] = {}

    def count_result_bytes(self) -> int:
        return sum(len(result) for result in self.results.values() if result)


class ClientTable(Struct):
    """Replicated state. A position is a value of `call_count`."""

    call_count: int = 0
    # Least recently seen first.
    clients: dict[int, Client] = {}
    # The `last_position` of the client that was evicted last.
    evicted_position: int = 0
    # The position of the latest conditional command of the last two clients that sent one.
    conditional_positions: dict[int, int] = {}

    def find_result(self, origin: Origin) -> Result | None:
        """Return the answer to a copy that must not run, or None if it must."""
        client = self.clients.get(origin.client_id)
        if client is not None and origin.sequence <= client.last_sequence:
            if origin.sequence not in client.results:
                return Reason.SUPERSEDED, f"the client has ended its call {origin.sequence}"
            if (result := client.results[origin.sequence]) is not None:
                return result
        if origin.position < (self.evicted_position if client is None else client.min_position):
            return Reason.UNKNOWN_CLIENT, "the ledger no longer knows whether the command has run"
        return None

    def record_result(self, origin: Origin, result: Result, time_ms: int) -> None:
        """Keep the result of a call that has just run, and drop those of the calls that ended."""
        client = self.clients.pop(origin.client_id, None)
        if client is None:
            client = Client(self.evicted_position)
            self._evict_clients(time_ms)
        self.clients[origin.client_id] = client
        self.call_count += 1
        client.last_position, client.last_seen_ms = self.call_count, time_ms
        if origin.sequence > client.last_sequence:
            client.last_sequence = origin.sequence
            client.results = {key: client.results.get(key) for key in origin.open_sequences}
        client.results[origin.sequence] = result

    def admit_conditional_command(self, origin: Origin) -> None:
        """Refuse the next call if another client's has run since `origin.position`."""
        others = [x for x in self.conditional_positions.items() if x[0] != origin.client_id]
        if others and others[-1][1] > origin.position:
            raise RefusedError(Reason.SUPERSEDED, "another client's command has overtaken this one")
        self.conditional_positions = dict([*others[-1:], (origin.client_id, self.call_count + 1)])

    def fence_conditional_commands(self) -> None:
        """Refuse every conditional command whose position was read before now."""
        self.call_count += 1
        self.conditional_positions = {_ROOT_CLIENT_ID: self.call_count}

    def _evict_clients(self, time_ms: int) -> None:
        result_bytes = sum(client.count_result_bytes() for client in self.clients.values())
        for client_id, client in list(self.clients.items()):
            if (
                len(self.clients) < MAX_CLIENT_COUNT
                and result_bytes <= MAX_RESULT_BYTES
                and time_ms - client.last_seen_ms <= MAX_IDLE_MS
            ):
                return
            del self.clients[client_id]
            result_bytes -= client.count_result_bytes()
            self.evicted_position = client.last_position
