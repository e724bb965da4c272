"""Each cell's Raft group as one log, which the other simulation shows it to be, and its client."""

import asyncio
from functools import partial

import msgspec

from rollex.exchange.machine import Exchange
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.replica.access import check_access
from rollex.protocol.commands import AddBan, RegisterStore, Tick
from rollex.protocol.envelopes import Envelope, decode_log_command
from rollex.protocol.errors import RefusedError, RollexError
from rollex.protocol.queries import HasPreparedSamples
from tests.support.virtual_time import VirtualLoop
from tests.support.volunteers import MemoryStores

TICK_INTERVAL_MS = 250
RESEND_DELAY_S = 0.3


class ProcessLoop(VirtualLoop):
    """Runs a thread's work at once. A refusal is left to the task that awaits it."""

    def run_in_executor(self, _executor, function, *arguments):
        future = self.create_future()
        future.set_result(function(*arguments))
        return future

    def _finish_task(self, task):
        if task.cancelled() or isinstance(task.exception(), RollexError):
            del self._tasks[task]
        else:
            super()._finish_task(task)


class Stores(MemoryStores):
    is_up = True

    async def get_blobs(self, digests, **options):
        while not self.is_up:
            await asyncio.sleep(RESEND_DELAY_S)
        return await super().get_blobs(digests, **options)


class Log:
    """While it is down it drops requests, and while it is paused it queues them."""

    def __init__(self, world, index):
        self.index = index
        self.exchange = Exchange()
        self.stores = Stores()
        self.is_up = True
        self.paused_until = 0
        self._world = world
        self._long_polls = []
        for node_index in range(3):
            self.exchange.apply(RegisterStore(node_index, 1), 0)
        self._tick()

    def connect(self, address, role):
        return CellClients(_LogClient(self._world, self, address, role), self.stores)

    def receive(self, message, wait_until, reply):
        if self._world.now < self.paused_until:
            delay = self.paused_until - self._world.now + self._world.draw_duration(5)
            self._world.schedule(delay, self.receive, message, wait_until, reply)
        elif self.is_up and not self._is_due(message, wait_until):
            self._long_polls.append((message, wait_until, reply))
        elif self.is_up and isinstance(message, Envelope):
            entry = decode_log_command(msgspec.msgpack.encode(message))
            if isinstance(entry.command, AddBan):
                query = HasPreparedSamples(entry.command.worker_id)
                self._world.counters["ban of a prepared sample"] += self.exchange.query(query)
            result = self.exchange.apply_entry(entry, self._world.now)
            if not self.exchange.is_reply_withheld(entry):
                reply(result)
            self._release_long_polls()
        elif self.is_up and not self.exchange.is_reply_withheld(message):
            try:
                reply(msgspec.msgpack.encode(self.exchange.query(message)))
            except RefusedError as error:
                reply((error.reason, error.detail))

    def _is_due(self, message, wait_until):
        return self._world.now >= 1000 * wait_until - 0.5 or self.exchange.is_ready(message)

    def _release_long_polls(self):
        polls, self._long_polls = self._long_polls, []
        for poll in polls:
            self.receive(*poll)

    def _tick(self):
        if self.is_up and self._world.now >= self.paused_until:
            self.exchange.apply(Tick(), self._world.now)
            self._release_long_polls()
        self._world.schedule(TICK_INTERVAL_MS, self._tick)


class _LogClient(LedgerClient):
    """The production client, on the simulated network."""

    def __init__(self, world, log, address, role):
        super().__init__([], None)
        self._send_request = partial(world.send, address, log.index, log.receive)
        self._send_reply = partial(world.send, log.index, address, _set_result)
        self._role = role

    async def _call(self, _method, request, message, wait_until, _deadline=None):
        check_access(self._role, request)
        reply = asyncio.get_running_loop().create_future()
        try:
            while not reply.done():
                self._send_request(message, wait_until, partial(self._send_reply, reply))
                poll_s = max(0, wait_until - asyncio.get_running_loop().time())
                await asyncio.wait([reply], timeout=poll_s + RESEND_DELAY_S)
        finally:
            reply.cancel()
        if isinstance(reply.result(), tuple):
            raise RefusedError(*reply.result())
        return msgspec.msgpack.decode(reply.result(), type=request.result_type)


def _set_result(future, result):
    if not future.done():
        future.set_result(result)
