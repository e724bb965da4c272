"""What status, the dashboard and the metrics say about a cell's verifier hosts."""

import pytest
from msgspec.structs import replace

from rollex.admin.status import CellStatus, ClusterStatus
from rollex.admin.voters import (
    describe_blocked_checks,
    describe_tolerance,
    describe_voters,
    list_voter_problems,
)
from rollex.dashboard.metrics import ClusterCollector
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.protocol.commands import Certainty, Outcome, ReportVerdicts
from rollex.protocol.queries import GetStatus, VoterStatus
from tests.support.exchange import Harness
from tests.support.voters import Scenario, get_verifier_id
from tests.unit.admin.test_stalls import create_node_status

SOUND = VoterStatus(0, "a", False, True, False, 0, 0)
OFFLINE = replace(SOUND, host="down", is_online=False)
OUTVOTED = replace(SOUND, host="wrong", is_excluded=True, outvoted_count=2)


def create_status(*voters_by_cell):
    run = Harness().exchange.query(GetStatus())
    nodes = [create_node_status()] * 3
    return ClusterStatus([CellStatus(replace(run, voters=each), nodes) for each in voters_by_cell])


@pytest.mark.parametrize(
    ("voters", "expected"),
    [
        ([SOUND], "no verifier fault is tolerated"),
        ([SOUND] * 2, "2 verifier hosts, so a faulty host is detected"),
        ([SOUND] * 3, "one faulty host is outvoted"),
        ([SOUND, SOUND, OFFLINE], "2 of 3 verifier hosts are online"),
        ([SOUND, SOUND, OFFLINE], "the disputed samples wait for a third"),
        ([SOUND, OFFLINE], "bans and unscored samples may wait"),
    ],
)
def test_status_names_the_tolerated_faults(voters, expected):
    fields = create_status(voters).to_fields()
    assert expected in fields["fault_tolerance"]
    assert fields["voter_problems"] == []


def test_outvoted_host_uses_up_the_tolerated_fault():
    assert "no second faulty host" in create_status([*[SOUND] * 3, OUTVOTED]).fault_tolerance


def test_checks_that_wait_for_the_only_host_name_its_exclusion():
    run = replace(create_status([OUTVOTED]).run, blocked_check_count=3)
    assert "that is outvoted; repair it" in describe_blocked_checks(run)


@pytest.mark.parametrize("hosts", ["ab", "abc"])
@pytest.mark.parametrize("outcome", [Outcome.PASS, Outcome.DOUBTFUL])
def test_host_whose_votes_cannot_exclude_it_is_named(hosts, outcome):
    scenario = Scenario(False, hosts)
    scenario.cast_vote("a", outcome, 0.0, certainty=Certainty.VARIABLE)
    for host in hosts[1:]:
        scenario.take_and_vote(host, Outcome.PASS, certainty=Certainty.VARIABLE)
    # Of two hosts, the one that agrees with the claim may be the faulty one.
    others = "b (1 votes unconfirmed)" if hosts == "ab" else "b, c"
    assert describe_voters(scenario.status) == f"a (1 votes unconfirmed), {others}"


def test_outvoted_host_is_named_with_its_cell_in_status_and_metrics():
    voters = [replace(voter, cell_index=1) for voter in (SOUND, OFFLINE, OUTVOTED)]
    status = create_status([SOUND, replace(SOUND, host="b")], voters)
    [problem] = status.list_voter_problems()
    assert problem.startswith("cell 1: verifier host wrong was outvoted in 2 checks")
    values = {
        (sample.name, *sample.labels.values()): sample.value
        for family in ClusterCollector(lambda: status).collect()
        for sample in family.samples
    }
    assert values["rollex_cluster_voter_outvoted_checks", "1", "wrong"] == 2
    assert values["rollex_cluster_voter_online", "1", "down"] == 0
    assert values["rollex_cluster_usable_voters",] == 1
    assert values["rollex_cluster_undecided_checks_total", "audit"] == 0


def test_abandoned_cell_does_not_count_among_the_serving_nodes():
    status = create_status([SOUND])
    status.cells[0].nodes[:] = [NodeStatus(index, "follower") for index in range(3)]
    status.cells.append(CellStatus(None, [], is_abandoned=True))
    values = {family.name: family.samples for family in ClusterCollector(lambda: status).collect()}
    assert values["rollex_cluster_serving_nodes"][0].value == 3


def test_standbys_that_poll_and_make_no_progress_are_reported():
    scenario = Scenario(True, "abc", standby_hosts="bc")
    scenario.cast_vote("a", Outcome.FAIL)
    for host in "bc":
        scenario.take_samples(host)
        scenario.advance_while_polling(5)
    assert not list_voter_problems(scenario.status)
    scenario.advance_while_polling(60)
    [problem] = list_voter_problems(scenario.status)
    assert "stalled (b, c)" in problem
    assert describe_tolerance(scenario.status).startswith("1 of 3 verifier hosts")
    for host in "bc":
        scenario.poll_checks(host, renewed_audit_ids=[scenario.sample.sample_id])
    assert not list_voter_problems(scenario.status)


def test_host_that_exits_at_each_audit_is_reported_while_it_is_online():
    scenario = Scenario(True, "ab", standby_hosts="b")
    scenario.cast_vote("a", Outcome.FAIL)
    for name in ("b", "b1", "b2"):
        assert scenario.take_samples(name) and not list_voter_problems(scenario.status)
        scenario.apply(ReportVerdicts("b", get_verifier_id(name), [], is_exiting=True))
    assert scenario.take_samples("b3")
    [problem] = list_voter_problems(scenario.status)
    assert "stalled (b)" in problem
    scenario.cast_vote("b3", Outcome.FAIL)
    assert scenario.state.bans and "stalled" not in describe_voters(scenario.status)
