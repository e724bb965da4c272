"""The calls between the sandbox's two processes. Either may call the other, also in a callback."""

import json
import os
from _thread import RLock
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from typing import Any, NoReturn

from rollex.environments.sandbox.proxies import apply_operation
from rollex.environments.sandbox.values import SCALAR_TYPES, ObjectTable

# For the program's messages, beyond twice the tests' largest one, whose containers it may change.
MAX_MESSAGE_BYTES = 8_000_000
# The tests run as a script, including those under `if __name__ == "__main__"`.
TEST_MODULE_NAME = "__main__"
# The tests' process writes one byte to its `progress_descriptor` for this many round trips.
ROUND_TRIPS_PER_BYTE = 100

# After this many items, an iterator is read ahead by an eighth, since each call is a round trip.
_READ_AHEAD_START_COUNT = 4096
_READ_AHEAD_DIVISOR = 8
_MAX_READ_AHEAD_COUNT = 4096
_LABEL_NAMES = ("__name__", "__qualname__", "__doc__")
_RETURN, _RAISE, _RETURN_ARGUMENT = "return", "raise", "return_argument"
_CHECK = "check_dormant_containers"


class Channel:
    """One end of the pipes. `abort` ends this process if the other exits or breaks the protocol.

    `variables` are the globals of this process, of which those in `shared_names` follow the
    program's.
    """

    def __init__(
        self,
        descriptors: tuple[int, int],
        abort: Callable[["Channel"], NoReturn],
        *,
        is_program: bool,
    ) -> None:
        self._reader = os.fdopen(descriptors[0], "rb")
        self._writer = os.fdopen(descriptors[1], "wb")
        self._abort = abort
        # Several threads of the program may call the tests.
        self._lock = RLock()
        self._is_program = is_program
        self._table = ObjectTable(self._call_remotely, is_program=is_program)
        # Decoding calls `__hash__` and `__eq__`, while containers are only partly filled.
        self._is_decoding = False
        self._peer_has_dormant_containers = False
        self._item_counts: Counter[int] = Counter()
        self._buffered_replies: dict[int, deque[tuple[str, object]]] = defaultdict(deque)
        self._sent_variables: dict[str, object] = {}
        self.variables: dict[str, object] = {}
        self.shared_names: list[str] = []
        self._message_count = self._max_sent_bytes = 0
        self.progress_descriptor: int | None = None
        self.has_peer_closed = False
        # If set, it gets the result of each call of the peer's functions.
        self.record_result: Callable[[object], None] | None = None

    @property
    def may_have_missed_changes(self) -> bool:
        return self._table.has_dormant_containers or bool(self._peer_has_dormant_containers)

    def allow_dormant_containers(self, is_allowed: bool) -> None:
        self._table.allows_dormant_containers = is_allowed

    def check_dormant_containers(self) -> None:
        """Raise if either process has changed a container that it no longer watched."""
        self._table.check_dormant_containers()
        if self._peer_has_dormant_containers:
            self._send_request(_CHECK)

    def send_message(self, *values: object) -> None:
        has_changes = not self._is_decoding
        changes = self._list_changed_variables() if self._is_program and has_changes else ()
        message = self._table.encode_message([changes, *values], has_changes=has_changes)
        envelope = [has_changes, self._table.has_dormant_containers, message]
        try:
            size = self._writer.write(json.dumps(envelope, separators=(",", ":")).encode() + b"\n")
            self._writer.flush()
        except BrokenPipeError:
            self.has_peer_closed = True
            raise
        self._max_sent_bytes = max(self._max_sent_bytes, size)
        self._message_count += 1
        if self.progress_descriptor is not None and self._message_count % ROUND_TRIPS_PER_BYTE == 0:
            os.write(self.progress_descriptor, b".")

    def receive_message(self) -> list[Any]:
        max_size = MAX_MESSAGE_BYTES + 2 * self._max_sent_bytes
        line = self._reader.readline(-1 if self._is_program else max_size)
        self.has_peer_closed = not line.endswith(b"\n") and len(line) < max_size
        has_changes, self._peer_has_dormant_containers, message = json.loads(line)
        self._is_decoding = True
        changes, *values = self._table.decode_message(message)
        self._is_decoding = not has_changes
        self.variables.update(
            (name, value)
            for name, value in changes
            if type(name) is str and name in self.shared_names
        )
        return values

    def serve_requests(self) -> list[Any]:
        """Answer the other process's calls, until it replies to this one's."""
        while (message := self.receive_message())[0] not in (_RETURN, _RAISE, _RETURN_ARGUMENT):
            if message[0] == _CHECK:
                self._table.check_dormant_containers()
                self.send_message(_RETURN, None)
            else:
                self.send_message(*self._answer_request(*message))
        return message

    def _list_changed_variables(self) -> tuple[tuple[str, object], ...]:
        changes = tuple(
            (name, self.variables[name])
            for name in self.shared_names
            if self._sent_variables.get(name, self) is not self.variables[name]
        )
        self._sent_variables.update(changes)
        return changes

    def _call_remotely(self, operation: str, target: object, *arguments: Any) -> Any:
        try:
            with self._lock:
                key = self._table.get_key(target)
                if operation == "__next__":
                    outcome, value = self._fetch_next_item(key)
                else:
                    outcome, value = self._send_request(operation, key, *arguments)
            if outcome == _RETURN_ARGUMENT and operation == "__call__":
                outcome, value = _RETURN, arguments[0][value]
            # A suppressed error would skip the assertions that follow it.
            has_error = operation == "__exit__" and arguments[0] is not None
            if has_error and not self._is_program and outcome == _RETURN and value:
                self._abort(self)
        except BaseException:
            # A test must not be able to catch this.
            self._abort(self)
        if outcome == _RETURN:
            if self.record_result and operation == "__call__":
                self.record_result(value)
            return value
        # StopIteration could end a test's loop early.
        can_stop = self._is_program or operation == "__next__"
        if issubclass(type(value), Exception) and (
            can_stop or not issubclass(type(value), StopIteration)
        ):
            raise value
        raise RuntimeError(type(value).__name__)

    def _send_request(self, *values: object) -> list[Any]:
        was_decoding = self._is_decoding
        self.send_message(*values)
        reply = self.serve_requests()
        self._is_decoding = was_decoding
        return reply

    def _fetch_next_item(self, key: int) -> Any:
        self._item_counts[key] += 1
        if (count := self._item_counts[key]) < _READ_AHEAD_START_COUNT:
            return self._send_request("__next__", key)
        if not (replies := self._buffered_replies[key]):
            count = min(count // _READ_AHEAD_DIVISOR, _MAX_READ_AHEAD_COUNT)
            *items, last_reply = self._send_request("read_ahead", key, count)[1]
            replies.extend([*((_RETURN, item) for item in items), last_reply])
        return replies.popleft()

    def _answer_request(self, operation: str, key: int, *arguments: Any) -> tuple[str, object]:
        target = self._table.get_own_object(key)
        if operation == "read_ahead":
            return _RETURN, _read_items(target, *arguments)
        try:
            if not self._is_program:
                _check_access(operation, target, arguments)
            result = apply_operation(operation, target, *arguments)
        except Exception as error:
            return _RAISE, error
        # A copy of immutable data would not be the same object.
        for index, argument in enumerate(arguments[0] if operation == "__call__" else ()):
            if result is argument:
                return _RETURN_ARGUMENT, index
        return _RETURN, result


def _read_items(iterator: Any, count: int) -> tuple[object, ...]:
    """Return up to `count` items and one more reply. A later item could change a mutable one."""
    items: list[object] = []
    try:
        while _is_immutable(item := next(iterator)) and len(items) < count:
            items.append(item)
    except Exception as error:
        return (*items, (_RAISE, error))
    return (*items, (_RETURN, item))


def _is_immutable(value: object) -> bool:
    return type(value) in SCALAR_TYPES or (type(value) is tuple and all(map(_is_immutable, value)))


def _check_access(operation: str, target: object, arguments: tuple[Any, ...]) -> None:
    """The program may use what a test passed to it, but must not reach the tests through that."""
    is_class = isinstance(target, type)
    is_own = (target if is_class else type(target)).__module__ == TEST_MODULE_NAME
    if is_class and (not is_own or operation in ("setattr", "delattr")):
        raise TypeError("the program cannot use this class of the tests")
    if operation in ("getattr", "setattr", "delattr"):
        name = arguments[0]
        # A format string can name any attribute.
        prefixes = ("__" if is_own else "_", "format", "vformat", "get_field")
        is_allowed = type(name) is str and (name in _LABEL_NAMES or not name.startswith(prefixes))
        if not is_allowed or (operation != "getattr" and not is_own):
            raise AttributeError(name)
