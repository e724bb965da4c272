"""Every history of one check, with one to four hosts of which the first is arbitrary."""

from itertools import product

import pytest

from rollex.exchange.cell.verification.decisions import NoDecision, decide_check, list_voted_hosts
from rollex.exchange.cell.verification.state import Vote
from rollex.protocol.commands import Certainty, Outcome

PASS, FAIL, DOUBTFUL, ERROR = Outcome
TRUE_SCORE, FAULTY_HOST = 1.0, "a"
# An audit is a rescore whose claim is true, or for a forgery too high.
CLAIMS = [None, 0.0, TRUE_SCORE, 2.0]
ARBITRARY_RESULTS = product([PASS, FAIL], [0.0, 1.0, 2.0], Certainty)
ARBITRARY_VOTES = [*ARBITRARY_RESULTS, (DOUBTFUL, 0.0), (ERROR, 0.0)]


def get_true_result(claim):
    return FAIL if claim is not None and claim > TRUE_SCORE else PASS, TRUE_SCORE


def iterate_histories(host_count, claim, excluded_host=None, sound_abstentions=(), votes=()):
    """Yield each sequence of votes that ends the check, with its decision.

    Only the faulty host's errors interleave with other votes.
    """
    hosts = [host for host in "abcd"[:host_count] if host not in list_voted_hosts(votes)]
    assert hosts, f"every host has voted, and the check is pending: {votes}"
    for host in hosts:
        options = [[Vote(host, *each)] for each in ARBITRARY_VOTES]
        if host != FAULTY_HOST:
            options = [[Vote(host, *get_true_result(claim))]]
            options += [[Vote(host, o)] * (3 if o is ERROR else 1) for o in sound_abstentions]
        for option in options:
            extended = (*votes, *option)
            decision = decide_check(claim, extended, host_count, excluded_host)
            if decision is NoDecision.PENDING:
                arguments = host_count, claim, excluded_host, sound_abstentions
                yield from iterate_histories(*arguments, extended)
            else:
                yield extended, decision


@pytest.mark.parametrize("excluded_host", [None, FAULTY_HOST, "b"])
@pytest.mark.parametrize("claim", CLAIMS)
@pytest.mark.parametrize("host_count", [2, 3, 4])
def test_decision_is_true_unless_the_faulty_host_first_confirms_a_false_claim(
    host_count, claim, excluded_host
):
    histories = list(iterate_histories(host_count, claim, excluded_host, (DOUBTFUL, ERROR)))
    decided = [(votes, each) for votes, each in histories if each is not NoDecision.UNDECIDED]
    assert decided
    for votes, decision in decided:
        if (decision.outcome, decision.reward) != get_true_result(claim):
            assert (decision.host, decision.outcome, decision.reward) == (FAULTY_HOST, PASS, claim)
            assert excluded_host != FAULTY_HOST
            others = [vote for vote in votes if vote.outcome is not ERROR and vote != decision]
            assert all(vote.host == excluded_host and vote.outcome is not FAIL for vote in others)


@pytest.mark.parametrize("claim", CLAIMS)
@pytest.mark.parametrize("host_count", [3, 4])
def test_three_hosts_decide_every_check_on_which_the_sound_ones_vote(host_count, claim):
    decisions = [decision for _, decision in iterate_histories(host_count, claim)]
    assert decisions and NoDecision.UNDECIDED not in decisions


@pytest.mark.parametrize("claim", CLAIMS)
def test_two_hosts_leave_a_check_undecided_only_if_the_faulty_one_gives_no_true_result(claim):
    undecided = [v for v, each in iterate_histories(2, claim) if each is NoDecision.UNDECIDED]
    assert undecided
    assert all(Vote(FAULTY_HOST, *get_true_result(claim)) not in votes for votes in undecided)


@pytest.mark.parametrize("claim", CLAIMS)
def test_only_host_decides_with_its_first_result(claim):
    histories = list(iterate_histories(1, claim))
    assert {decision.outcome for _, decision in histories if isinstance(decision, Vote)} == {
        PASS,
        FAIL,
    }
    for votes, decision in histories:
        is_result = votes[-1].outcome in (PASS, FAIL)
        assert decision == (votes[-1] if is_result else NoDecision.UNDECIDED)


@pytest.mark.parametrize("host_count", [1, 2, 3, 4])
def test_true_claim_takes_one_vote_also_after_another_hosts_errors(host_count):
    vote = Vote("b", PASS, TRUE_SCORE + 1e-9)
    assert decide_check(TRUE_SCORE, [vote], host_count) == vote
    assert decide_check(TRUE_SCORE, [*[Vote("a", ERROR)] * 3, vote], host_count + 1) == vote


@pytest.mark.parametrize("certainty", Certainty)
@pytest.mark.parametrize("is_subjective", [False, True])
def test_only_a_subjective_scorer_needs_no_claim_and_no_second_vote(certainty, is_subjective):
    vote = Vote("a", PASS, 0.3, certainty)
    expected = vote if is_subjective and certainty is Certainty.SUBJECTIVE else NoDecision.PENDING
    for claim in (None, 0.9):
        assert decide_check(claim, [vote], 3, None, is_subjective) == expected
