"""The client of the replicated state machine: finds the leader and retries until it answers."""

import asyncio
import contextlib
import functools
import math
import secrets
import time
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Any, TypeVar, cast

import msgspec

from rollex.consensus.log import GENERATION_SIZE, Position
from rollex.consensus.witnesses import CommitPoint
from rollex.ledger.client.node_timeouts import SILENCE_TIMEOUT_S, STATUS_TIMEOUT_S, NodeTimeouts
from rollex.ledger.client.origins import CallSequencer
from rollex.ledger.client.overload import MAX_OVERLOAD_WAIT_S, watch_overload
from rollex.ledger.client.replica_protocol import (
    COMMIT_POINT_FLAG,
    DEADLINE_FLAG,
    DONE,
    DONE_AT_POINT,
    FINAL_FLAG,
    MAX_WAIT_MS,
    NOT_LEADER,
    NOT_READY,
    REPLY_COMMIT_POINT,
    REQUEST_DEADLINE,
    REQUEST_HEADER,
    FileRead,
    Method,
    NodeStatus,
    RecoveryPermission,
)
from rollex.protocol.commands import Command, DrainChecks
from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.queries import GetPosition, Query
from rollex.transport.backoff import Backoff
from rollex.transport.client import RpcClient
from rollex.transport.security import Security

R = TypeVar("R")

# A request is sent again after a multiple of the usual latency of its type, within these bounds.
# The delay doubles with each attempt, so that a leader that is only slow is not flooded.
RESEND_LATENCY_FACTOR = 4
MIN_RESEND_DELAY_S = 0.1
MAX_RESEND_DELAY_S = 8.0
LATENCY_SMOOTHING = 0.125
# One long outage must not slow down the resends that follow it.
MAX_LATENCY_SAMPLE_S = 1.0
FILE_TIMEOUT_S = 30.0
# An attempt on a silent node ends after SILENCE_TIMEOUT_S already.
TRUST_DISK_TIMEOUT_S = 5.0
MAX_TRUST_DISK_ATTEMPTS = 15
# A node that is still starting refuses the connection at once.
TRUST_DISK_RETRY_INTERVAL_S = 1.0
INITIAL_POLL_INTERVAL_S = 0.01
MAX_POLL_INTERVAL_S = 0.1


@functools.cache
def _get_decoder(result_type: Any) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(result_type)


class LedgerClient:
    """Safe for concurrent calls. `addresses` lists the replicas in order of node index.

    A call retries until `timeout_s` has passed, or for ever if that is None. It then raises
    `UnavailableError`, and a command may or may not have taken effect. With `wait_s`, the leader
    delays the request until it is ready or `wait_s` has passed; `timeout_s` includes that delay.
    """

    def __init__(self, addresses: Sequence[str], security: Security) -> None:
        self._nodes = [
            RpcClient(address, security, silence_timeout_s=SILENCE_TIMEOUT_S)
            for address in addresses
        ]
        self._timeouts = {node: NodeTimeouts(node, security) for node in self._nodes}
        self._sequencer = CallSequencer(secrets.randbits(63))
        self._leader: RpcClient | None = None
        self._last_leader: RpcClient | None = None
        self._search: asyncio.Task[RefusedError | None] | None = None
        self._latencies_s: dict[type, float] = {}
        self._node_conditions = dict.fromkeys(addresses, "no reply")
        # By node, its last status as a leader, and when that arrived by `time.monotonic()`.
        self._leader_statuses: dict[RpcClient, tuple[NodeStatus, float]] = {}
        self._first_recovery_epoch: int | None = None
        # Set by a process that keeps data of the run, which a forced recovery may have lost.
        # Every call after such a recovery then raises `RefusedError`.
        self.checks_recovery_epoch = False
        # Set by a caller that has no better use for the time. While the leader works through a
        # backlog, `timeout_s` then starts anew, for up to `MAX_OVERLOAD_WAIT_S`.
        self.waits_during_overload = False
        # Set by a witness, which must know each result's position before its caller acts on it.
        self.on_commit_point: Callable[[CommitPoint], None] | None = None

    async def submit(
        self, command: Command[R], *, wait_s: float = 0, timeout_s: float | None = None
    ) -> R:
        """Commit and apply `command`, once however often it is sent, and return its result."""
        sequencer, wait_until = self._sequencer, time.monotonic() + wait_s
        # The next command may not reach this cell, and then cannot cancel a late copy.
        has_deadline = command.is_conditional or isinstance(command, DrainChecks)
        async with self._limit_duration(command, timeout_s) as timeout:
            deadline = timeout if timeout_s and has_deadline else None
            while True:
                if sequencer.needs_position(command):
                    await self.query(GetPosition())
                try:
                    with sequencer.open_call(command) as envelope:
                        return await self._call(
                            Method.SUBMIT, command, envelope, wait_until, deadline
                        )
                except RefusedError as refusal:
                    if not sequencer.prepare_new_call(command, refusal):
                        raise

    async def query(
        self, query: Query[R], *, wait_s: float = 0, timeout_s: float | None = None
    ) -> R:
        """Run `query` on a state that includes every command acknowledged before this call."""
        async with self._limit_duration(query, timeout_s):
            result = await self._call(Method.QUERY, query, query, time.monotonic() + wait_s)
        self._sequencer.observe_query_result(result)
        return result

    def leave_run(self) -> None:
        """Let later commands belong to the run that this client sees next."""
        self._sequencer = CallSequencer(secrets.randbits(63))

    async def get_node_statuses(self) -> list[NodeStatus | None]:
        """Ask every node once. Raises RefusedError if nodes refuse this client and none answers.

        Otherwise a node that refuses it, or does not answer within a second, gives None.
        """
        return await self._call_every_node(Method.GET_NODE_STATUS)

    async def get_leader_status(self) -> NodeStatus | None:
        """Ask the node that this client takes for the leader, if there is one."""
        with contextlib.suppress(RefusedError):
            if leader := self._leader or self._last_leader:
                return await self._request_status(leader, Method.GET_NODE_STATUS)
        return None

    def get_refusals(self) -> dict[int, RefusedError]:
        """Return, by node index, why the latest handshake with a node was refused."""
        return {index: error for index, node in enumerate(self._nodes) if (error := node.refusal)}

    async def trust_disks(self) -> list[NodeStatus | None]:
        """Let every reachable recovering node finish without its unreachable peer.

        If one of their disks is old, this loses what only the unreachable node still holds.
        """
        return await self._permit_recovery(Method.TRUST_DISK, len(self._nodes) // 2 + 1)

    async def start_empty(self) -> list[NodeStatus | None]:
        """Let the nodes found a new ledger if all their logs are empty."""
        return await self._permit_recovery(Method.START_EMPTY, len(self._nodes))

    async def request_barrier(self) -> list[NodeStatus | None]:
        """Ask the leader once to stop at the upgrade barrier, and return every node's status."""
        return await self._call_every_node(Method.SET_BARRIER)

    async def cancel_barrier(self) -> None:
        await self._call_every_node(Method.CLEAR_BARRIER)

    async def list_files(self, node_index: int) -> list[str]:
        reply = await self._nodes[node_index].call(Method.LIST_FILES, timeout_s=FILE_TIMEOUT_S)
        names: list[str] = decode_message(_get_decoder(list[str]), reply)
        return names

    async def read_file(self, node_index: int, name: str, offset: int) -> memoryview:
        """Return the next chunk of one of a replica's files, which is empty at its end."""
        body = msgspec.msgpack.encode(FileRead(name, offset))
        return await self._nodes[node_index].call(Method.READ_FILE, body, timeout_s=FILE_TIMEOUT_S)

    async def close(self) -> None:
        if self._search is not None:
            self._search.cancel()
        for node in self._nodes:
            self._timeouts[node].close()
            node.close()

    @contextlib.asynccontextmanager
    async def _limit_duration(
        self, request: object, timeout_s: float | None
    ) -> AsyncIterator[asyncio.Timeout]:
        watcher = None
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                if timeout_s and self.waits_during_overload:
                    watcher = asyncio.create_task(self._extend_timeout(timeout, timeout_s))
                yield timeout
        except TimeoutError:
            conditions = "; ".join(map(": ".join, self._node_conditions.items()))
            outcome = ""
            if isinstance(request, Command):
                outcome = "; outcome unknown: the command may have taken effect, or may yet"
            raise UnavailableError(
                f"the ledger did not answer {type(request).__name__} within {timeout_s:g} s "
                f"({conditions}){outcome}"
            ) from None
        finally:
            if watcher is not None:
                watcher.cancel()

    async def _extend_timeout(self, timeout: asyncio.Timeout, timeout_s: float) -> None:
        loop = asyncio.get_running_loop()
        last_deadline = loop.time() + max(timeout_s, MAX_OVERLOAD_WAIT_S)

        def restart_timeout() -> None:
            if not timeout.expired():
                timeout.reschedule(min(loop.time() + timeout_s, last_deadline))

        await watch_overload(self.get_leader_status, restart_timeout)

    async def _call(
        self,
        method: Method,
        request: Command[R] | Query[R],
        message: object,
        wait_until: float,
        deadline: asyncio.Timeout | None = None,
    ) -> R:
        body = msgspec.msgpack.encode(message)
        backoff = Backoff(INITIAL_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S)
        while True:
            leader = self._leader or await self._find_leader()
            remaining_ms = max(0.0, (wait_until - time.monotonic()) * 1000)
            wait_ms = int(min(remaining_ms, MAX_WAIT_MS))
            flags = FINAL_FLAG if remaining_ms <= MAX_WAIT_MS else 0
            flags |= COMMIT_POINT_FLAG if self.on_commit_point else 0
            header = self._build_header(leader, wait_ms, flags, deadline)
            send = functools.partial(leader.start_call, method, header, body)
            if deadline is not None and self.waits_during_overload:
                # A copy with the first deadline would be refused, which abandons the queued one.
                send = functools.partial(self._start_call, leader, wait_ms, flags, deadline, body)
            try:
                reply = await self._resend_until_reply(leader, send, type(request), wait_ms / 1000)
            except UnavailableError:
                reply = memoryview(NOT_LEADER)
            except RefusedError:
                if leader.refusal is None:
                    raise
                # One node refused the handshake. The search finds out whether most do.
                reply = memoryview(NOT_LEADER)
            outcome, result = bytes(reply[:1]), reply[1:]
            if outcome == DONE_AT_POINT and self.on_commit_point:
                ledger_id, term, index, time_ms = REPLY_COMMIT_POINT.unpack_from(result)
                self.on_commit_point(CommitPoint(ledger_id, Position(term, index), time_ms))
                outcome, result = DONE, result[REPLY_COMMIT_POINT.size :]
            if outcome == DONE:
                return cast(R, decode_message(_get_decoder(request.result_type), result))
            if outcome == NOT_LEADER and self._leader is leader:
                self._leader = None
            if outcome != NOT_READY:
                await backoff.sleep()

    def _start_call(
        self, leader: RpcClient, wait_ms: int, flags: int, deadline: asyncio.Timeout, body: bytes
    ) -> asyncio.Future[memoryview]:
        header = self._build_header(leader, wait_ms, flags, deadline)
        return leader.start_call(Method.SUBMIT, header, body)

    def _build_header(
        self, leader: RpcClient, wait_ms: int, flags: int, deadline: asyncio.Timeout | None
    ) -> bytes:
        if deadline is None and not self.checks_recovery_epoch:
            return REQUEST_HEADER.pack(wait_ms, flags)
        status, received_at = self._leader_statuses[leader]
        epochs = status.recovery_epoch, self._first_recovery_epoch or 0
        # Another generation is a restore, which the run ID fences with a more precise error.
        is_same_generation = epochs[0] // GENERATION_SIZE == epochs[1] // GENERATION_SIZE
        if self.checks_recovery_epoch and epochs[0] != epochs[1] and is_same_generation:
            raise RefusedError(
                Reason.OTHER_RUN,
                "the ledger has resumed with `--trust-disk` or from a backup, and may lack "
                "versions that this process has seen; start this process again",
            )
        # The leader accepts the request only in this term, and therefore in this epoch.
        expires_at = deadline.when() if deadline else None
        remaining_s = (expires_at or math.inf) - asyncio.get_running_loop().time()
        deadline_s = status.uptime_s + time.monotonic() - received_at + remaining_s
        header = REQUEST_HEADER.pack(wait_ms, flags | DEADLINE_FLAG)
        return header + REQUEST_DEADLINE.pack(status.term, deadline_s)

    async def _resend_until_reply(
        self,
        leader: RpcClient,
        send: Callable[[], asyncio.Future[memoryview]],
        request_type: type,
        poll_s: float,
    ) -> memoryview:
        """Return the first reply to any attempt. A change of leader fails all of them."""
        latency_s = self._latencies_s.get(request_type, MIN_RESEND_DELAY_S)
        delay_s = max(MIN_RESEND_DELAY_S, RESEND_LATENCY_FACTOR * latency_s)
        sent_at: dict[asyncio.Future[memoryview], float] = {}
        try:
            while True:
                # On a slow link, each copy's reply would delay all later ones.
                if not (sent_at and leader.is_receiving):
                    sent_at[send()] = time.monotonic()
                timeout_s = poll_s + min(delay_s, MAX_RESEND_DELAY_S)
                done, _ = await asyncio.wait(
                    sent_at, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                if done:
                    break
                delay_s *= 2
                self._start_search()
            attempt = min(done, key=sent_at.__getitem__)
            reply = attempt.result()
        finally:
            for future in sent_at:
                future.cancel()
        # The latency of a long poll is known only to exceed this.
        sample_s = min(max(0.0, time.monotonic() - sent_at[attempt] - poll_s), MAX_LATENCY_SAMPLE_S)
        self._latencies_s[request_type] = latency_s + LATENCY_SMOOTHING * (sample_s - latency_s)
        return reply

    async def _find_leader(self) -> RpcClient:
        while self._leader is None:
            # Unlike a plain await, this does not cancel the shared search with the caller.
            (search,), _ = await asyncio.wait([self._start_search()])
            if search.cancelled():
                raise UnavailableError("the ledger client is closed")
            if (refusal := search.result()) is not None:
                raise refusal
        return self._leader

    def _start_search(self) -> asyncio.Task[RefusedError | None]:
        if self._search is None or self._search.done():
            self._search = asyncio.create_task(self._search_nodes())
        return self._search

    async def _search_nodes(self) -> RefusedError | None:
        """Adopt the first node that reports itself as the leader, which a paused one cannot.

        Return the refusal if most nodes refuse this client.
        """
        refusing_nodes: set[RpcClient] = set()
        tasks = [
            asyncio.create_task(self._wait_until_leader(node, refusing_nodes))
            for node in self._nodes
        ]
        try:
            result = await next(asyncio.as_completed(tasks))
        finally:
            for task in tasks:
                task.cancel()
        if isinstance(result, RefusedError):
            return result
        self._leader = result
        if self._last_leader is not None and self._last_leader is not result:
            # Fails the calls that still wait there, which then come to the new leader.
            self._last_leader.close()
        self._last_leader = result
        return None

    async def _wait_until_leader(
        self, node: RpcClient, refusing_nodes: set[RpcClient]
    ) -> RpcClient | RefusedError:
        """A node that refuses is asked again, since its credentials may be renewed."""
        backoff = Backoff(INITIAL_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S)
        timeouts = self._timeouts[node]
        while True:
            started_at, timeout_s = time.monotonic(), timeouts.status_timeout_s
            try:
                status = await self._request_status(node, Method.GET_NODE_STATUS, timeout_s)
            except RefusedError as error:
                self._node_conditions[node.address] = error.detail
                refusing_nodes.add(node)
                if 2 * len(refusing_nodes) > len(self._nodes):
                    return error
            else:
                refusing_nodes.discard(node)
                record_result = timeouts.record_reply if status else timeouts.record_failure
                record_result(time.monotonic() - started_at)
                if status is not None and status.role == "leader":
                    return node
            await backoff.sleep()

    async def _permit_recovery(self, method: Method, node_count: int) -> list[NodeStatus | None]:
        """Send `method` only to `node_count` or more nodes that have just answered together."""
        next_attempt_at = time.monotonic()
        for _ in range(MAX_TRUST_DISK_ATTEMPTS):
            await asyncio.sleep(next_attempt_at - time.monotonic())
            next_attempt_at = time.monotonic() + TRUST_DISK_RETRY_INTERVAL_S
            statuses = await self._call_every_node(Method.GET_NODE_STATUS, TRUST_DISK_TIMEOUT_S)
            statuses = [each if each and each.can_serve_log else None for each in statuses]
            if len(indexes := [i for i, each in enumerate(statuses) if each]) >= node_count:
                statuses = await asyncio.gather(
                    *(self._send_permission(method, indexes, status) for status in statuses)
                )
                if sum(map(bool, statuses)) >= node_count:
                    break
        return statuses

    async def _send_permission(
        self, method: Method, node_indexes: list[int], status: NodeStatus | None
    ) -> NodeStatus | None:
        if status is None:
            return None
        # The status may have waited for another node's timeout, and this call has its own.
        max_uptime_s = status.uptime_s + 2 * TRUST_DISK_TIMEOUT_S
        permission = RecoveryPermission(node_indexes, status.process_id, max_uptime_s)
        node, body = self._nodes[status.node_index], msgspec.msgpack.encode(permission)
        with contextlib.suppress(RefusedError):
            return await self._request_status(node, method, TRUST_DISK_TIMEOUT_S, body)
        return None

    async def _call_every_node(
        self, method: Method, timeout_s: float = STATUS_TIMEOUT_S
    ) -> list[NodeStatus | None]:
        async def call_node(node: RpcClient) -> NodeStatus | None:
            with contextlib.suppress(RefusedError):
                return await self._request_status(node, method, timeout_s)
            return None

        statuses = await asyncio.gather(*map(call_node, self._nodes))
        if not any(statuses) and (refusals := self.get_refusals()):
            raise refusals[min(refusals)]
        return statuses

    async def _request_status(
        self,
        node: RpcClient,
        method: Method,
        timeout_s: float = STATUS_TIMEOUT_S,
        body: bytes = b"",
    ) -> NodeStatus | None:
        try:
            reply = await node.call(method, body, timeout_s=timeout_s)
        except UnavailableError:
            self._node_conditions[node.address] = "no reply"
            return None
        status: NodeStatus = decode_message(_get_decoder(NodeStatus), reply)
        self._node_conditions[node.address] = status.waiting_reason or status.role
        if status.role == "leader":
            self._leader_statuses[node] = status, time.monotonic()
            if self._first_recovery_epoch is None:
                self._first_recovery_epoch = status.recovery_epoch
        return status
