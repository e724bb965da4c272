"""A client's call between its arrival and the reply."""

from dataclasses import dataclass
from typing import Protocol

from rollex.consensus.state import State
from rollex.consensus.witnesses import get_commit_point
from rollex.ledger.client.replica_protocol import DONE, DONE_AT_POINT, REPLY_COMMIT_POINT
from rollex.protocol.commands import Intake
from rollex.protocol.errors import RefusedError
from rollex.protocol.operations import RevealBundle
from rollex.protocol.queries import GetRunPosition


class Responder(Protocol):
    def reply(self, *parts: bytes) -> None: ...

    def refuse(self, error: RefusedError) -> None: ...


@dataclass(slots=True)
class CommitPointResponder:
    """Answers a witness. Only committed entries are applied, so the point covers the result."""

    responder: Responder
    state: State

    def reply(self, *parts: bytes) -> None:
        if parts[0] == DONE and (point := get_commit_point(self.state)) is not None:
            header = REPLY_COMMIT_POINT.pack(point.ledger_id, *point.position, point.time_ms)
            parts = (DONE_AT_POINT + header, *parts[1:])
        self.responder.reply(*parts)

    def refuse(self, error: RefusedError) -> None:
        self.responder.refuse(error)


@dataclass(slots=True)
class Call:
    """`encoded_message` is known to decode: one that did not would stop every replica."""

    responder: Responder
    is_query: bool
    encoded_message: bytes
    wait_ms: int
    # Whether to run it after `wait_ms` even if it is not ready.
    is_final: bool
    reveal_count: int
    # Set for a cell's read of the root's position: the index of that cell.
    reading_cell_index: int | None = None
    # Whether it ends a busy leader's wait for more calls to share a batch or a job with.
    is_urgent: bool = False


def find_reading_cell(message: object) -> int | None:
    return message.cell_index if isinstance(message, GetRunPosition) else None


def count_reveals(message: object) -> int:
    operations = message.operations if isinstance(message, Intake) else []
    return sum(len(each.reveals) for each in operations if type(each) is RevealBundle)
