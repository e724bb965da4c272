"""Run a workload's delivery of weights in virtual time, without generation or a ledger.

    python -m benchmarks.mesh_simulation WORKLOAD [KEY=VALUE ...]

The tracker and each machine's follower are the shipped ones, and the links those of the workload.
Connections and HTTP are function calls. It prints the share of the capacity whose weights are
fresh, which is a few points above the token efficiency, in a fraction of the workload's CPU time.
"""

import asyncio
import collections
import random
import selectors
import sys
import time
from functools import partial
from pathlib import Path
from unittest.mock import Mock, patch

from rollex.bench.faults.system import build_config_overrides
from rollex.bench.fleet.network import AccessLink, wait_for_handshake
from rollex.bench.fleet.storage import SimulatedStorage, VersionPool
from rollex.bench.memory_blobs import MemoryBlobs
from rollex.bench.roles.model import build_earlier_weights
from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import load_workload
from rollex.gateway.announcements import pace_workers
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Manifest
from rollex.protocol.swarm import PieceData
from rollex.weights import parallel
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.cache.sources import BlobSource
from rollex.weights.publisher import store_delta, store_snapshot
from rollex.weights.swarm import source
from rollex.weights.swarm.grants import Root
from rollex.weights.swarm.links import OPEN_TIMEOUT_S
from rollex.weights.swarm.member import Member
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.pacing import BYTES_PER_MBIT
from rollex.weights.swarm.tracker import Tracker
from rollex.worker.weights import FollowerOptions, WeightFollower

# By lag in versions, the share of tokens that is trained on with `max_lag` 4.
YIELDS = (1.0, 1.0, 0.95, 0.6)


class VirtualClock(selectors.SelectSelector):
    now_s = 0.0

    def select(self, timeout=None):
        self.now_s += timeout or 1e-7
        return []


class Link:
    unsent_bytes = 0

    def __init__(self, notice, handler, node):
        self.link_id, self.receiver_value = notice.link_id, notice.receiver_value or 0.0
        self.is_standby, self.handler, self.node = notice.is_standby, handler, node
        self.is_closed, self.peer, self._delivered_at = False, None, 0.0
        self.timer = asyncio.get_running_loop().call_later(OPEN_TIMEOUT_S, self.close)

    async def connect(self, peer):
        ours, theirs = self.node.access, peer.node.access
        await wait_for_handshake(ours.router, ours.rtt_s + theirs.rtt_s, theirs.router)
        if not (self.is_closed or peer.is_closed):
            self.peer, peer.peer = peer, self
            for link in (self, peer):
                link.timer.cancel()
                link.handler.handle_open(link)

    def send_message(self, message):
        if self.is_closed or not self.node.is_online:
            return
        receiver, arrives_at = self.peer.node, time.monotonic()
        if isinstance(message, PieceData):
            arrives_at = receiver.receive_bytes(len(message.data))
        self._delivered_at = max(self._delivered_at + 1e-6, arrives_at + receiver.access.rtt_s)
        asyncio.get_running_loop().call_at(self._delivered_at, self.peer.handle_message, message)

    def handle_message(self, message):
        if not self.is_closed and self.node.is_online:
            try:
                self.handler.handle_message(self, message)
            except CorruptDataError:
                self.close()
                self.peer.close()

    def close(self):
        if not self.is_closed:
            self.is_closed = True
            self.handler.handle_close(self)


class Node(PeerNetwork):
    """One machine's network, link table and HTTP source."""

    def __init__(self, world, machine):
        self.world, self.machine, self.access = world, machine, AccessLink(machine, None)
        rate = machine.hardware.upload_mbit_s * machine.weight_upload_share * BYTES_PER_MBIT
        super().__init__(rate * world.byte_scale)
        self.rate, self.is_online, self.version = rate * world.byte_scale, False, -100
        self.links, self.totals = [], collections.Counter()
        self.pending_token_count = self.sample_token_count = 0.0
        self.gateway = world.gateways[machine.index % len(world.gateways)]

    @property
    def upload_bytes_per_s(self):
        return self.rate

    async def listen(self, create_protocol=None):
        pass

    async def find_public_port(self, gateway_url):
        return 5000

    async def send_piece(self, write, data):
        end_at = self.access.uplink.reserve_weights(len(data) / self.world.byte_scale)
        await asyncio.sleep(end_at - time.monotonic())
        self.totals["up"] += len(data) * self.world.is_measuring
        await write(data)

    def receive_bytes(self, byte_count):
        self.totals["down"] += byte_count * self.world.is_measuring
        return self.access.downlink.reserve_weights(byte_count / self.world.byte_scale)

    def list_links(self):
        self.links = [link for link in self.links if not link.is_closed]
        return self.links

    def close_links(self):
        for link in self.list_links():
            link.close()

    def open_link(self, notice, handler):
        if notice.link_id:
            self.links.append(link := Link(notice, handler, self))
            if (peer := self.world.unmatched_links.setdefault(notice.key, link)) is not link:
                self.world.tasks.append(asyncio.create_task(link.connect(peer)))

    async def fetch_index(self, index_digest):
        await asyncio.sleep(2 * self.access.rtt_s)
        return await self.world.cache.fetch_listed_index(index_digest)

    async def stream_chunks(self, index_digest, index, chunks, priority):
        world, gateway = self.world, self.gateway
        await asyncio.sleep(2 * self.access.rtt_s)
        async for data in world.cache.stream_chunks(index_digest, index, chunks, priority):
            gateway.idle_at = max(gateway.idle_at, time.monotonic()) + len(data) / gateway.rate
            self.totals["operator"] += len(data) * world.is_measuring
            await asyncio.sleep(
                max(gateway.idle_at, self.receive_bytes(len(data))) - time.monotonic()
            )
            yield data

    async def run(self):
        world, machine, loop = self.world, self.machine, asyncio.get_running_loop()
        await asyncio.sleep(machine.arrives_at_s)
        base = world.versions[0] if machine.has_weights else None
        transport = Mock(has_proxy=False, node=self, close=partial(asyncio.sleep, 0))
        storage, delay = (
            SimulatedStorage(world.pool, base),
            partial(loop.call_later, self.access.rtt_s / 2),
        )
        self.follower = follower = WeightFollower(
            storage, transport, FollowerOptions(), self._install_weights, self
        )
        self.member = Member(
            machine.index,
            str(machine.index),
            partial(delay, follower.handle_notice),
            machine.hardware.slot_count,
            is_on_probation=machine.is_new_account,
        )
        self.is_online = True
        self.gateway.tracker.add_worker(self.member)
        follower.connect("", "", partial(delay, self.gateway.tracker.handle_request, self.member))
        follower.follow_manifest(world.manifest)
        task = asyncio.create_task(follower.run())
        await asyncio.sleep(min(machine.departs_at_s, 1e9) - time.monotonic())
        self.is_online = False
        task.cancel()
        await asyncio.sleep(0 if machine.says_goodbye else 30)
        self.gateway.tracker.remove_worker(self.member)

    def generate_tokens(self, token_count):
        """The tracker learns of tokens only in whole samples, so its estimates are noisy."""
        tokens = self.world.workload.samples.tokens
        self.pending_token_count += token_count
        while self.pending_token_count >= self.sample_token_count:
            self.pending_token_count -= self.sample_token_count
            self.member.token_count += self.sample_token_count
            self.sample_token_count = tokens.median * random.lognormvariate(0, tokens.sigma)

    def _install_weights(self, weights):
        self.version = weights.version


class GatewayProcess:
    def __init__(self, world, bytes_per_s):
        self.rate, self.idle_at = bytes_per_s, 0.0
        self.tracker = Tracker(world.cache, [Root("", bytes_per_s)], world)


class World:
    def __init__(self, workload):
        self.workload, self.byte_scale = workload, workload.model.weight_byte_scale
        version_count = int(workload.measure_until_s / workload.learner.step_interval_s) + 1
        self.versions = build_earlier_weights(workload, range(version_count))
        self.blobs, self.pool = MemoryBlobs(), VersionPool()
        self.cache = ChunkCache(BlobSource(self.blobs.get_blobs), 10**9)
        environment = workload.environment
        process_count = (
            environment.gateway_count * build_config_overrides(workload)["gateway.process_count"]
        )
        rate = environment.weight_egress_mbit_s * BYTES_PER_MBIT * self.byte_scale / process_count
        self.gateways = [GatewayProcess(self, rate) for _ in range(process_count)]
        self.nodes = [Node(self, machine) for machine in draw_fleet(workload).machines]
        self.artifacts, self.tasks, self.unmatched_links = [], [], {}
        self.is_measuring = False

    def find_peer_host(self, host):
        return host

    async def probe_port(self, address, key):
        is_reachable = self.nodes[int(address[0])].machine.hardware.is_reachable
        await asyncio.sleep(0.1 if is_reachable else 2)
        return is_reachable

    async def publish_version(self, version):
        put, weights, learner = self.blobs.put_blobs, self.versions[version], self.workload.learner
        store = (
            partial(store_delta, put, self.versions[version - 1])
            if version
            else partial(store_snapshot, put)
        )
        self.artifacts.append((await store(weights, byte_scale=self.byte_scale))[0])
        min_version = max(0, version - learner.max_lag)
        self.manifest = Manifest(
            b"",
            version,
            min_version,
            weights.weights_hash,
            [*self.artifacts],
            learner.step_interval_s,
        )
        for gateway in self.gateways:
            await gateway.tracker.update_manifest(self.manifest)
            self.tasks.append(asyncio.create_task(self.announce_manifest(gateway)))

    async def announce_manifest(self, gateway):
        nodes = [node for node in self.nodes if node.is_online and node.gateway is gateway]
        nodes.sort(key=lambda node: -node.member.value)
        async for node in pace_workers(nodes, self.manifest.step_duration_s):
            gateway.tracker.prepare_worker(node.member)
            asyncio.get_running_loop().call_later(
                node.access.rtt_s, node.follower.follow_manifest, self.manifest
            )

    async def run(self):
        await self.publish_version(0)
        self.tasks += [asyncio.create_task(node.run()) for node in self.nodes]
        for time_s in range(1, int(self.workload.measure_until_s)):
            await asyncio.sleep(time_s - time.monotonic())
            self.is_measuring = time_s >= self.workload.measure_from_s
            if time_s % self.workload.learner.step_interval_s == 0:
                await self.publish_version(self.manifest.version + 1)
            for node in (node for node in self.nodes if node.is_online):
                hardware, lag = node.machine.hardware, self.manifest.version - node.version
                rate = hardware.slot_count * hardware.slot_tokens_per_s
                token_count = rate * (YIELDS[lag] if lag < len(YIELDS) else 0)
                node.generate_tokens(token_count)
                if self.is_measuring:
                    node.totals.update(
                        possible=rate,
                        fresh=token_count,
                        offered=node.rate,
                        seconds=1,
                        lag=lag * token_count,
                    )

    def print_report(self):
        groups = collections.defaultdict(collections.Counter)
        for node in (node for node in self.nodes if node.totals["possible"]):
            share = node.totals["fresh"] / node.totals["possible"]
            state = "fresh" if share > 0.8 else "partly" if share > 0.2 else "stale"
            role = node.access.router.value if node.rate else "-"
            for name in (f"{node.machine.hardware.class_name} {state} {role}", "total"):
                groups[name].update(node.totals)
        window_s = self.workload.measure_until_s - self.workload.measure_from_s
        to_mbit_s = 1 / self.byte_scale / BYTES_PER_MBIT / window_s
        for name, totals in sorted(groups.items()):
            print(
                f"{name:30} {totals['seconds'] / window_s:5.0f} machines, "
                f"capacity {totals['possible'] / groups['total']['possible']:.3f}, "
                f"down {totals['down'] * to_mbit_s:.0f} "
                f"({totals['operator'] * to_mbit_s:.0f} from the operator), "
                f"up {totals['up'] * to_mbit_s:.0f} "
                f"of {totals['offered'] * to_mbit_s:.0f} Mbit/s, "
                f"lag {totals['lag'] / max(1, totals['fresh']):.2f}, "
                f"fresh {totals['fresh'] / totals['possible']:.3f}"
            )


async def simulate_workload(workload):
    world = World(workload)
    await world.run()
    world.print_report()


def main():
    workload, clock = load_workload(Path(sys.argv[1]), sys.argv[2:]), VirtualClock()
    random.seed(workload.seed)
    with (
        patch.object(time, "monotonic", lambda: clock.now_s),
        patch.object(parallel, "MAX_INLINE_BYTES", 10**12),
        patch.object(source, "LinkTable", lambda node: node),
        patch.object(source, "HttpSource", lambda transport, *_: transport.node),
        asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner,
    ):
        runner.run(simulate_workload(workload))


if __name__ == "__main__":
    main()
