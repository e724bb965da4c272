"""When a leader transfers leadership to a faster follower, and how such transfers back off."""

import pytest

from rollex.consensus.leader import Leader
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.ledger.replica.transfers import MAX_BACKOFF_MS, SPEED_SAMPLE_INTERVAL_S
from tests.unit.consensus.test_scenarios import Nodes

ENTRIES_PER_INTERVAL = 500
MAX_BACKOFF_S = MAX_BACKOFF_MS / 1000


class Cluster(Nodes):
    """Three Raft nodes, whose appliers need given shares of the time for the same entries."""

    def __init__(self):
        super().__init__()
        if self.a != 0:
            self.running[self.a].leader.start_transfer(0)
        self.run_for(500)
        self.leader_index = 0
        self.follower_fields = {}
        self._apply_times_s = [0.0] * 3
        self._interval_count = 0

    def run_intervals(self, busy_shares, duration_s):
        """Return the time of each transfer, from the start of this call."""
        started_at_ms, self.transfer_times_ms = self.now_ms, []
        for _ in range(round(duration_s / SPEED_SAMPLE_INTERVAL_S)):
            self._interval_count += 1
            for index, share in enumerate(busy_shares(self.leader_index)):
                self._apply_times_s[index] += share * SPEED_SAMPLE_INTERVAL_S
            statuses = [self._build_status(index) for index in range(3)]
            own = statuses.pop(self.leader_index)
            self.policies[self.leader_index].compare_speeds(own, statuses)
            self.run_for(round(1000 * SPEED_SAMPLE_INTERVAL_S))
            self.leader_index = self.get_leader_index()
        return [(time_ms - started_at_ms) / 1000 for time_ms in self.transfer_times_ms]

    def _build_status(self, index):
        fields = dict.fromkeys(NodeStatus.__struct_fields__, 0) | {
            "node_index": index,
            "role": "leader",
            "leader_index": self.leader_index,
            "waiting_reason": None,
            "applied_index": self._interval_count * ENTRIES_PER_INTERVAL,
            "uptime_s": self._interval_count * SPEED_SAMPLE_INTERVAL_S,
            "apply_time_s": self._apply_times_s[index],
        }
        if index != self.leader_index:
            fields["role"] = "follower"
            fields |= {name: change(fields[name]) for name, change in self.follower_fields.items()}
        return NodeStatus(**fields)


def overload_leader(leader_index):
    return [0.95 if index == leader_index else 0.4 for index in range(3)]


@pytest.mark.parametrize(
    ("shares", "expected_index"),
    [((0.95, 0.4, 0.5), 1), ((0.95, 0.5, 0.4), 2), ((0.95, 1, 0.5), 2)],
)
def test_slow_leader_transfers_once_to_the_fastest_follower(shares, expected_index):
    cluster = Cluster()
    (time_s,) = cluster.run_intervals(lambda _: shares, 600)
    assert time_s <= 1.5
    assert cluster.leader_index == expected_index


@pytest.mark.parametrize("shares", [(1, 1, 1), (1, 0.85, 0.85), (0.3, 0.05, 0.05), (0.7, 1, 1)])
def test_leader_stays_unless_it_is_both_busy_and_clearly_slower(shares):
    assert Cluster().run_intervals(lambda _: shares, 600) == []


def test_brief_stalls_cause_no_transfer():
    cluster = Cluster()
    for _ in range(20):
        assert cluster.run_intervals(lambda _: (0.5, 0.5, 0.5), 2) == []
        assert cluster.run_intervals(overload_leader, 0.5) == []


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("role", lambda _: "recovering"),
        ("term", lambda term: term - 1),
        ("waiting_reason", lambda _: "its blob store does not answer"),
        ("applied_index", lambda index: index - 2 * ENTRIES_PER_INTERVAL),
        ("last_index", lambda _: ENTRIES_PER_INTERVAL // 2),
        ("apply_time_s", lambda _: 0.0),
    ],
)
def test_follower_that_is_behind_or_has_restarted_is_not_chosen(name, change):
    cluster = Cluster()
    cluster.follower_fields[name] = change
    assert cluster.run_intervals(overload_leader, 60) == []


@pytest.mark.parametrize("do_transfers_succeed", [True, False])
def test_transfers_that_do_not_help_become_rare_until_the_backoff_ends(
    do_transfers_succeed, monkeypatch
):
    cluster = Cluster()
    if not do_transfers_succeed:
        monkeypatch.setattr(Leader, "start_transfer", lambda *_: None)
    assert 0 < len(cluster.run_intervals(overload_leader, MAX_BACKOFF_S)) <= 12
    assert 0 < len(cluster.run_intervals(overload_leader, 2 * MAX_BACKOFF_S)) <= 6
    cluster.run_intervals(lambda _: (0.5, 0.5, 0.5), 2 * MAX_BACKOFF_S)
    assert len(cluster.run_intervals(overload_leader, 10)) >= 2


def test_blocked_leader_ignores_the_backoff():
    cluster = Cluster()
    cluster.run_intervals(overload_leader, 60)
    assert cluster.run_intervals(overload_leader, 10) == []
    cluster.stalled = {cluster.leader_index}
    assert not cluster.commit(b"first")
    cluster.run_for(2000)
    assert cluster.commit(b"second")


def run_link_samples(cluster, own_round_trip_s, peer_round_trips_s, duration_s):
    """Return the count of transfers. `peer_round_trips_s` has the peers that answer the leader."""
    cluster.transfer_times_ms = []
    for _ in range(round(duration_s / SPEED_SAMPLE_INTERVAL_S)):
        if (index := cluster.get_leader_index()) is not None:
            own = NodeStatus(index, "leader", peer_round_trip_s=own_round_trip_s)
            peers = [
                NodeStatus((index + offset) % 3, "follower", peer_round_trip_s=round_trip_s)
                for offset, round_trip_s in enumerate(peer_round_trips_s, start=1)
            ]
            cluster.policies[index].compare_peer_links(own, peers, own_round_trip_s or 3.0)
        cluster.run_for(round(1000 * SPEED_SAMPLE_INTERVAL_S))
    return len(cluster.transfer_times_ms)


@pytest.mark.parametrize("own_round_trip_s", [0.3, 1.5, None])
def test_leader_that_alone_has_slow_links_transfers(own_round_trip_s):
    cluster = Cluster()
    assert run_link_samples(cluster, own_round_trip_s, [0.01, 0.01], 3) == 1
    assert cluster.get_leader_index() != 0
    assert run_link_samples(cluster, own_round_trip_s, [0.01, 0.01], MAX_BACKOFF_S) <= 12


@pytest.mark.parametrize(
    ("own_round_trip_s", "peer_round_trips_s"),
    [(0.1, [0.001, 0.001]), (1.0, [1.0, 1.0]), (1.0, [None, None]), (1.0, [0.01])],
)
def test_leader_stays_unless_its_peers_have_a_much_faster_link(
    own_round_trip_s, peer_round_trips_s
):
    assert run_link_samples(Cluster(), own_round_trip_s, peer_round_trips_s, 60) == 0


def test_brief_delays_cause_no_transfer():
    cluster = Cluster()
    for _ in range(20):
        assert run_link_samples(cluster, 1.0, [0.01, 0.01], 1.5) == 0
        assert run_link_samples(cluster, 0.01, [], 0.25) == 0


@pytest.mark.parametrize("lagging_offset", [1, 2])
def test_leader_with_a_stalled_applier_chooses_the_follower_that_is_current(lagging_offset):
    nodes = Nodes()
    lagging_index = (nodes.a + lagging_offset) % 3
    nodes.running[lagging_index].state.applied_time_ms = 0
    for _ in range(20):
        assert nodes.commit(b"command")
    transfer = nodes.policies[nodes.a].start_due_transfer(apply_stall_ms=10_000)
    assert transfer.successor_index not in (nodes.a, lagging_index)


@pytest.mark.parametrize("is_other_node_current", [True, False])
def test_lagging_node_that_wins_an_election_hands_over_to_a_current_one(is_other_node_current):
    nodes = Nodes()
    for _ in range(20):
        assert nodes.commit(b"command")
    lagging, other = nodes.running[nodes.b].state, nodes.running[nodes.c].state
    lagging.applied_time_ms = 0
    other.applied_time_ms = other.commit_time_ms if is_other_node_current else 500
    nodes.isolate(nodes.c)
    assert nodes.commit(b"only the lagging follower has this entry")
    nodes.kill(nodes.a)
    nodes.blocked_links = set()
    nodes.run_for(5000)
    assert nodes.get_leader_index() == (nodes.c if is_other_node_current else nodes.b)
    assert len(nodes.transfer_times_ms) == is_other_node_current
