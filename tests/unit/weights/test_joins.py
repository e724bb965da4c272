"""Cold joins at an operator whose egress is always requested by workers of a higher rank."""

import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollex.protocol import swarm
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.swarm import grants
from rollex.weights.swarm.grants import Root
from rollex.weights.swarm.member import Member
from rollex.weights.swarm.prober import Prober
from rollex.weights.swarm.tracker import Tracker
from tests.support.weights import VersionChain

STEP_S = 30
EGRESS_DELTAS_PER_STEP = 10


class BusyGateway:
    """Each grant is used in full, one after another in virtual time."""

    now_s = 0.0

    async def start(self):
        self.chain = VersionChain()
        await self.chain.publish_versions(4)
        self.snapshot, self.newest_delta = self.chain.artifacts[0], self.chain.artifacts[-1]
        self.bytes_per_s = EGRESS_DELTAS_PER_STEP * self.newest_delta.file.size / STEP_S
        cache = ChunkCache(self.chain.source, 10**6)
        self.tracker = Tracker(cache, [Root("", self.bytes_per_s)], Prober(True))
        await self.tracker.update_manifest(replace(self.chain.manifest, step_duration_s=STEP_S))
        self.grants, self.routes, self.finished_ids = [], {}, []
        self.byte_counts = {}
        for worker_id in range(100, 104):
            self.add_worker(worker_id, itertools.repeat(self.newest_delta), token_value=100)

    def add_worker(self, worker_id, route=None, token_value=0):
        member = Member(worker_id, None, lambda grant: self.grants.append((member, grant)), 1)
        self.tracker.add_worker(member)
        member.token_value, self.byte_counts[member] = token_value, 0
        route = iter(route or self.chain.artifacts)
        self.routes[member] = route, next(route), 0
        self._request_grant(member)
        return member

    def run_steps(self, step_count):
        end_s = self.now_s + step_count * STEP_S
        while self.now_s < end_s:
            member, grant = self.grants.pop(0)
            self.now_s += grant.byte_count / self.bytes_per_s
            self.byte_counts[member] += grant.byte_count
            route, artifact, byte_count = self.routes[member]
            if (byte_count := byte_count + grant.byte_count) >= artifact.file.size:
                self.tracker.handle_request(member, swarm.FileReceived(grant.index_digest, {}))
                artifact, byte_count = next(route, None), 0
                # As at a new version, so that the next copy is not an excess one.
                member.granted_bytes.clear()
            self.routes[member] = route, artifact, byte_count
            self.tracker.handle_request(member, swarm.GrantEnded(0))
            if artifact is self.newest_delta and member.worker_id < 100:
                self.finished_ids.append(member.worker_id)
            else:
                self._request_grant(member)

    def count_join_steps(self):
        """Return the steps that one join takes at two deltas per step, with 20% of slack."""
        route_bytes = sum(artifact.file.size for artifact in self.chain.artifacts)
        return 1.2 * route_bytes / (2 * self.newest_delta.file.size)

    def _request_grant(self, member):
        digest = self.routes[member][1].file.index_digest
        self.tracker.handle_request(member, swarm.GrantRequest(digest))


@pytest.fixture
async def gateway(monkeypatch):
    gateway = BusyGateway()
    monkeypatch.setattr(grants, "time", SimpleNamespace(monotonic=lambda: gateway.now_s))
    await gateway.start()
    yield gateway
    await gateway.tracker.close()


async def test_joins_finish_one_after_another_in_a_lasting_shortage(gateway):
    for worker_id in (1, 2, 3):
        gateway.add_worker(worker_id, token_value=worker_id)
    for expected_ids in ([1], [1, 2], [1, 2, 3]):
        gateway.run_steps(gateway.count_join_steps())
        assert gateway.finished_ids == expected_ids


async def test_joins_take_only_the_reserved_rate(gateway):
    members = [gateway.add_worker(worker_id) for worker_id in range(20)]
    gateway.run_steps(gateway.count_join_steps())
    share = sum(map(gateway.byte_counts.get, members)) / sum(gateway.byte_counts.values())
    assert share == pytest.approx(2 / EGRESS_DELTAS_PER_STEP, rel=0.2)


async def test_join_keeps_its_position_across_a_reconnection(gateway):
    first = gateway.add_worker(1)
    gateway.add_worker(2)
    gateway.tracker.remove_worker(first)
    gateway.add_worker(1)
    gateway.run_steps(gateway.count_join_steps())
    assert gateway.finished_ids == [1]


async def test_join_that_never_ends_does_not_block_the_next(gateway):
    gateway.add_worker(1, itertools.repeat(gateway.snapshot))
    gateway.add_worker(2)
    gateway.run_steps(8 * gateway.count_join_steps())
    assert gateway.finished_ids == [2]
