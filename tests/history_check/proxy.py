"""TCP proxies that delay traffic and record ledger commands. They never alter or reorder bytes.

With TLS, a proxy whose link has `tls_contexts` decrypts it, and any other passes it through.
"""

import asyncio
import struct
import time
from collections import deque
from itertools import groupby

from msgspec.msgpack import decode, encode

HOST = "127.0.0.1"
FRAME_HEADER = struct.Struct("<IBBQ")
REQUEST_KIND, REPLY_KIND, REFUSAL_KIND, SUBMIT_METHOD = 3, 5, 6, 1
# By the first byte of a reply that has a result. With 5, a commit point precedes the result.
RESULT_OFFSETS = {0: 1, 5: 33}
RECORDED_COMMANDS = {"TakeChecks", "ReportVerdicts", "OpenSession", "CreateRun"}
RECORDED_COMMANDS |= {"CommitBatch", "ReportCell", "ReportUnreachableCell"}
QUORUM, VOTE_LIFETIME_S = 2, 5
SHAPER_INTERVAL_S, MAX_SHAPED_BYTES = 0.01, 256 * 1024


def is_certain_ban(votes):
    """Whether two hosts have voted within a vote's lifetime, or one before and after another.

    `votes` has the host and the invocation time of each. The last has just returned.
    """
    first_times = dict(reversed(votes))
    hosts = [host for host, _ in groupby(host for host, _ in votes)]
    is_recent = time.monotonic() - min(first_times.values()) < VOTE_LIFETIME_S
    return len(hosts) > len(first_times) or (len(first_times) >= QUORUM and is_recent)


class CommandRecorder:
    """Parses the unencrypted RPC frames of one connection to a replica."""

    def __init__(self, link):
        self.link = link
        self.buffers = {True: bytearray(), False: bytearray()}
        self.pending_commands = {}

    def parse_chunk(self, is_from_client, data):
        buffer = self.buffers[is_from_client]
        buffer += data
        while len(buffer) >= FRAME_HEADER.size:
            size, kind, method, request_id = FRAME_HEADER.unpack_from(buffer)
            end = FRAME_HEADER.size + size
            if len(buffer) < end:
                return
            body = bytes(buffer[FRAME_HEADER.size : end])
            del buffer[:end]
            if is_from_client and (kind, method) == (REQUEST_KIND, SUBMIT_METHOD):
                self.record_request(request_id, body)
            elif not is_from_client and kind in (REPLY_KIND, REFUSAL_KIND):
                pending = self.pending_commands.pop(request_id, None)
                if pending and kind == REPLY_KIND and body[0] in RESULT_OFFSETS:
                    self.record_reply(*pending, decode(body[RESULT_OFFSETS[body[0]] :]))

    def record_request(self, request_id, body):
        # With this flag, a term and a deadline follow the header.
        _, command, origin, *_ = decode(body[19 if body[2] & 2 else 3 :])
        if command[0] not in RECORDED_COMMANDS:
            return
        self.pending_commands[request_id] = command, origin
        call_times, key = self.link.call_times, (origin[1], origin[2])
        if key in call_times:
            return
        call_times[key] = time.monotonic()
        record_event, run_id = self.link.record_event, origin[0].hex()
        if command[0] == "ReportVerdicts":
            verdicts = [verdict[:5] for verdict in self.count_votes(command)]
            record_event("report_invoked", run_id=run_id, verdicts=verdicts, host=command[1])
        elif command[0] == "CreateRun":
            created_id = command[1]["description"]["run_id"].hex()
            record_event("run_secret", run_id=created_id, secret=command[4].hex())
        elif command[0] == "ReportUnreachableCell":
            record_event("cell_unreachable", cell=command[2])

    def count_votes(self, command, run_id=None, invoked_at=None):
        """Return the verdicts, with "suspected" for a failure that no other host shares so far.

        A restore may keep a vote, so invocations count across runs, and replies within `run_id`.
        """
        _, host, _, verdicts, *_ = command
        results = []
        for sample_id, is_audit, outcome, *rest in verdicts:
            if outcome == "fail":
                evidence = encode(rest[2][:6])
                votes = self.link.failing_votes[run_id, evidence, is_audit, rest[0]]
                votes.append((host, invoked_at))
                is_deciding = is_certain_ban(votes) if run_id else len(dict(votes)) >= QUORUM
                outcome = "fail" if is_deciding else "suspected"
            results.append([sample_id, is_audit, outcome, *rest])
        return results

    def record_reply(self, command, origin, result):
        record_event, run_id = self.link.record_event, origin[0].hex()
        if command[0] == "OpenSession":
            record_event("session_run", run_id=run_id, token=command[1])
        elif command[0] == "CommitBatch":
            record_event("commit_returned", run_id=run_id, step=command[1][0][1], index=result)
        elif command[0] == "ReportCell":
            invoked_at = self.link.call_times[origin[1], origin[2]]
            record_event("cell_report", cell=command[1]["cell_index"], invoked_at=invoked_at)
        elif command[0] == "ReportUnreachableCell":
            record_event("cell_unreachable", cell=command[2])
        elif command[0] == "TakeChecks" and result["audits"]:
            sample_ids = [sample[0] for sample in result["audits"]]
            fields = {"sample_ids": sample_ids, "spare_count": result.get("spare_count", 0)}
            record_event("audits_assigned", run_id=run_id, **fields)
        elif command[0] == "ReportVerdicts":
            verdicts = self.count_votes(command, run_id, self.link.call_times[origin[1], origin[2]])
            fields = {"verdicts": [each[:4] for each in verdicts], "host": command[1]}
            record_event("report_returned", run_id=run_id, **fields)
            for verdict in verdicts:
                if verdict[2] == "suspected":
                    fields = {"sample_id": verdict[0], "is_audit": verdict[1]}
                    record_event("suspicion_returned", run_id=run_id, **fields)
                elif verdict[2] == "fail":
                    record_event(
                        "failure_returned",
                        run_id=run_id,
                        sample_id=verdict[0],
                        is_audit=verdict[1],
                        worker_id=verdict[5][5],
                        invoked_at=self.link.call_times[origin[1], origin[2]],
                    )


class ProxyEndpoint(asyncio.Protocol):
    """One socket of a proxied connection. It buffers what it receives while it is delayed."""

    def __init__(self, link, peer=None):
        self.link, self.peer, self.is_client_side = link, peer, peer is None
        self.recorder = peer.recorder if peer else link.is_recorded and CommandRecorder(link)
        self.transport, self.buffered_chunks = None, []
        self.is_closed = self.is_delayed = False
        # Each is (due time, data), and precedes `buffered_chunks` in the stream.
        self.shaped_chunks = deque()

    def connection_made(self, transport):
        self.transport = transport
        self.link.endpoints.add(self)
        if self.is_client_side:
            self.connect_task = asyncio.create_task(self.connect_upstream())

    async def connect_upstream(self):
        try:
            _, self.peer = await asyncio.get_running_loop().create_connection(
                lambda: ProxyEndpoint(self.link, self),
                HOST,
                self.link.target_port,
                ssl=self.link.tls_contexts[1],
            )
        except OSError:
            self.transport.abort()
            self.link.endpoints.discard(self)
            return
        self.forward_chunks()

    def data_received(self, data):
        if self.recorder:
            self.recorder.parse_chunk(self.is_client_side, data)
        for rule in self.link.delay_rules if self.is_client_side else ():
            if rule.remaining_count and rule.pattern in data and self.peer:
                rule.remaining_count -= 1
                endpoint = self.peer if rule.delays_reply else self
                endpoint.is_delayed = True
                rule.endpoints.append(endpoint)
        self.buffered_chunks.append(data)
        self.forward_chunks()

    def connection_lost(self, error):
        self.is_closed = True
        self.forward_chunks()

    def forward_chunks(self):
        if self.link.block_count or self.is_delayed or self.peer is None:
            return
        if self.link.shaper and self.buffered_chunks:
            self.link.shaper.queue_chunk(self, b"".join(self.buffered_chunks))
            self.buffered_chunks.clear()
        if self.shaped_chunks:
            return
        if self.buffered_chunks and not self.peer.transport.is_closing():
            self.peer.transport.write(b"".join(self.buffered_chunks))
        # The server gets time to read delayed requests before the end of the stream.
        close_delay_s = 0.5 if self.buffered_chunks else 0
        self.buffered_chunks.clear()
        if self.is_closed:
            asyncio.get_running_loop().call_later(close_delay_s, self.peer.transport.close)
            self.link.endpoints.discard(self)


class DelayRule:
    """Delays one direction of the next `count` connections on which a client sends `command`."""

    def __init__(self, links, command, delays_reply=False, count=1):
        self.links, self.delays_reply, self.remaining_count = links, delays_reply, count
        self.pattern, self.endpoints = bytes([0xA0 + len(command)]) + command.encode(), []
        for link in links:
            link.delay_rules.append(self)

    def release_traffic(self):
        for link in self.links:
            link.delay_rules.remove(self)
        for endpoint in self.endpoints:
            endpoint.is_delayed = False
            endpoint.forward_chunks()


class Shaper:
    """While entered, `links` get `latency_s` each way, and share `bytes_per_s` each way fairly."""

    def __init__(self, links, latency_s=0.0, bytes_per_s=10**9):
        self.links = [link for link in links if link.shaper is None]
        self.latency_s, self.bytes_per_s, self.endpoints = latency_s, bytes_per_s, set()

    def __enter__(self):
        for link in self.links:
            link.shaper = self
        self.task = asyncio.create_task(self.run_transfers())

    def __exit__(self, *_):
        self.task.cancel()
        for link in self.links:
            link.shaper = None
        for endpoint in self.endpoints:
            endpoint.buffered_chunks[:0] = [data for _, data in endpoint.shaped_chunks]
            endpoint.shaped_chunks.clear()
            self.release_endpoint(endpoint)

    def queue_chunk(self, endpoint, data):
        endpoint.shaped_chunks.append((time.monotonic() + self.latency_s, data))
        self.endpoints.add(endpoint)
        is_full = sum(len(chunk) for _, chunk in endpoint.shaped_chunks) > MAX_SHAPED_BYTES
        if is_full and not endpoint.transport.is_closing():
            endpoint.transport.pause_reading()

    def release_endpoint(self, endpoint):
        if not endpoint.transport.is_closing():
            endpoint.transport.resume_reading()
        endpoint.forward_chunks()

    def transfer_chunks(self, endpoint, max_bytes, now):
        """Return the number of bytes that were sent."""
        chunks, sent_bytes = endpoint.shaped_chunks, 0
        if endpoint.peer.transport.is_closing():
            chunks.clear()
        while chunks and chunks[0][0] <= now and sent_bytes < max_bytes:
            due_at, data = chunks.popleft()
            part = data[: max_bytes - sent_bytes]
            if len(part) < len(data):
                chunks.appendleft((due_at, data[len(part) :]))
            endpoint.peer.transport.write(part)
            sent_bytes += len(part)
        if not chunks:
            self.endpoints.discard(endpoint)
            self.release_endpoint(endpoint)
        return sent_bytes

    async def run_transfers(self):
        now = time.monotonic()
        while True:
            await asyncio.sleep(SHAPER_INTERVAL_S)
            previous, now = now, time.monotonic()
            for is_client_side in (True, False):
                budget = int(self.bytes_per_s * (now - previous))
                due = [
                    endpoint
                    for endpoint in self.endpoints
                    if endpoint.is_client_side == is_client_side
                    and endpoint.shaped_chunks[0][0] <= now
                    and not (endpoint.link.block_count or endpoint.is_delayed)
                ]
                due.sort(key=lambda endpoint: len(endpoint.shaped_chunks[0][1]))
                for index, endpoint in enumerate(due):
                    budget -= self.transfer_chunks(endpoint, budget // (len(due) - index), now)


class Link:
    """All connections from one process to one server. Each partition adds 1 to `block_count`."""

    def __init__(self, target_port, is_recorded, record_event, call_times, failing_votes):
        self.target_port, self.is_recorded = target_port, is_recorded
        self.record_event, self.call_times = record_event, call_times
        self.failing_votes = failing_votes
        self.block_count, self.delay_rules, self.endpoints = 0, [], set()
        self.shaper = None
        # For the accepted connection and the one to the server.
        self.tls_contexts = None, None

    def create_copy(self):
        """Return a link to the same server, without connections or faults."""
        records = self.record_event, self.call_times, self.failing_votes
        return Link(self.target_port, self.is_recorded, *records)

    def abort_connections(self):
        for endpoint in list(self.endpoints):
            endpoint.transport.abort()

    def unblock_traffic(self):
        self.block_count -= 1
        for endpoint in list(self.endpoints):
            endpoint.forward_chunks()
