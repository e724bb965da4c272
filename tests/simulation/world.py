"""The event queue and the network of one run. All randomness comes from `World.random`."""

import heapq
import itertools
from collections import Counter
from collections.abc import Callable, Generator
from random import Random
from typing import Any

NODE_INDEXES = range(3)
# The network address of every client.
CLIENT = -1

# A process yields a delay, or a `Mailbox` to wait on.
Process = Generator[Any, Any, Any]

FAULTY_HOST = "faulty"


class ViolationError(Exception):
    """A safety or liveness property does not hold."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise ViolationError(message)


class Mailbox:
    """Resumes the process that yields it with the first value posted, or with None on timeout."""

    def __init__(self, timeout: int) -> None:
        self.timeout = timeout
        self.resume: Callable[[Any], None] | None = None

    def post(self, value: Any) -> None:
        resume, self.resume = self.resume, None
        if resume is not None:
            resume(value)


class World:
    """Time is in ticks. The nodes see `ms_per_tick` ms per tick, with timeouts scaled to match.

    A large scale lets a short run reach the ledger's long timeouts, such as receipt expiry.
    """

    def __init__(self, seed: int) -> None:
        self.random = random = Random(seed)
        self.now = 0
        self.ms_per_tick = random.choice([1, 4, 12])
        self.counters: Counter[str] = Counter()
        self.is_healed = False
        # Selects a run with many problems, half of which fail on most workers.
        self.has_faulty_problems = False
        self.hosts = ["sound"]
        # `TakeChecks.pools` of the hosts that run one kind of check.
        self.pools_by_host: dict[str, tuple[bool, bool]] = {}
        self.late_task_ids: set[int] = set()
        self.reissued_task_ids: set[int] = set()
        self.blocked_links: set[tuple[int, int]] = set()
        self.loss_rate = random.choice([0, 0.01, 0.05, 0.15])
        self.duplication_rate = random.choice([0, 0.02, 0.1])
        self.late_rate = random.choice([0, 0.01, 0.05])
        # The share of commands of which a copy reaches the leader much later.
        self.late_copy_rate = random.choice([0, 0.05, 0.2])
        self._latency = random.choice([1, 4, 12])
        # Without jitter, the messages that are neither late nor duplicates stay in order.
        self._jitter = random.choice([0, 0, 3, 20])
        self._events: list[tuple[int, int, Callable[..., None], tuple[Any, ...]]] = []
        self._order = itertools.count()

    def draw_chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_duration(self, maximum: int) -> int:
        return 1 + int(self.random.random() * maximum)

    def schedule(self, delay: int, action: Callable[..., None], *arguments: Any) -> None:
        heapq.heappush(self._events, (self.now + delay, next(self._order), action, arguments))

    def send(self, source: int, target: int, action: Callable[..., None], *arguments: Any) -> None:
        """Run `action` after a network delay: never, once or twice."""
        draw = self.random.random
        if (source, target) in self.blocked_links or draw() < self.loss_rate:
            return
        jitter = 3000 if draw() < self.late_rate else self._jitter
        self.schedule(self._latency + int(draw() * jitter), action, *arguments)
        if draw() < self.duplication_rate:
            self.schedule(1 + int(draw() ** 4 * 3000), action, *arguments)

    def start_process(self, process: Process) -> None:
        def resume(value: Any = None) -> None:
            request = _send_value(process, value)
            if isinstance(request, Mailbox):
                request.resume = resume
                self.schedule(request.timeout, request.post, None)
            elif request is not None:
                self.schedule(request, resume)

        self.schedule(0, resume)

    def run_for(self, duration: int) -> None:
        end, events = self.now + duration, self._events
        while events and events[0][0] <= end:
            self.now, _, action, arguments = heapq.heappop(events)
            action(*arguments)
        self.now = end

    def heal_network(self) -> None:
        self.is_healed = True
        self.blocked_links.clear()
        self.loss_rate = self.duplication_rate = self.late_rate = self._jitter = 0


def _send_value(process: Process, value: Any) -> Any:
    try:
        return process.send(value)
    except StopIteration:
        return None
