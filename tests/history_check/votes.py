"""Checks the votes of docs/internals/architecture.md in one run. It imports nothing from rollex."""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

# Two hosts decide a disputed check, and a host abstains with its third error.
QUORUM, MAX_ERROR_COUNT = 2, 3


class Vote(NamedTuple):
    time: float
    host: str
    outcome: str
    reward: float


def index_votes(reports):
    """By (sample_id, is_audit), the votes of `reports` in their order."""
    votes = defaultdict(list)
    for event in reports:
        for sample_id, is_audit, outcome, reward, *_ in event["verdicts"]:
            votes[sample_id, is_audit].append(Vote(event["time"], event["host"], outcome, reward))
    return votes


def has_quorum(votes):
    """Whether two hosts agree or abstain, or all three have voted."""
    error_counts = Counter(vote.host for vote in votes if vote.outcome == "error")
    abstaining = {host for host, count in error_counts.items() if count >= MAX_ERROR_COUNT}
    abstaining |= {vote.host for vote in votes if vote.outcome == "doubtful"}
    results = {(v.host, v.outcome == "pass", v.reward) for v in votes if v.outcome != "error"}
    results = {result for result in results if result[0] not in abstaining}
    counts = Counter(result[1:] for result in results)
    voted_count = len(abstaining | {host for host, *_ in results})
    return max([len(abstaining), *counts.values()]) >= QUORUM or voted_count > QUORUM


def find_quorum_time(votes):
    counts = range(QUORUM, len(votes) + 1)
    return next((votes[n - 1].time for n in counts if has_quorum(votes[:n])), math.inf)


def is_confirming(vote, reveal, is_audit):
    return vote.outcome == "pass" and (is_audit or vote.reward == reveal["claim"])


def may_be_first(run, reveal, is_audit, vote):
    """Whether `vote` confirms the claim, and no vote against it had returned before.

    The pass of an excluded host does not dispute a claim, and the history does not show exclusions.
    """
    return is_confirming(vote, reveal, is_audit) and not any(
        each.time < vote.time and each.outcome in ("suspected", "fail")
        for each in run.returned_votes.get((reveal["sample_id"], is_audit), ())
    )


def is_confirmed_by_faulty_host(run, reveal, is_audit):
    """Whether a violation is the known issue: a faulty host has voted first for a false claim."""
    return any(
        may_be_first(run, reveal, is_audit, vote)
        and run.history.was_faulty(vote.host, reveal["time"], vote.time)
        for vote in run.votes.get((reveal["sample_id"], is_audit), ())
    )


def is_decided(run, reveal, is_audit, reward, end_time):
    """Whether, before `end_time`, a first vote confirmed the claim or two hosts gave `reward`."""
    votes = [
        vote
        for vote in run.votes.get((reveal["sample_id"], is_audit), ())
        if vote.time < end_time and vote.outcome == "pass" and (is_audit or vote.reward == reward)
    ]
    return len({vote.host for vote in votes}) >= QUORUM or any(
        may_be_first(run, reveal, is_audit, vote) for vote in votes
    )


def check_votes(run):
    for sample_id, (batch, _, sample) in run.seals.items():
        reveal, reward = run.reveals[sample_id], sample["reward"]
        run.counts["sealed_without_a_true_claim"] += reveal["claim"] != reveal["reward"]
        if reward != reveal["reward"] or reveal["forgery_kind"] == "score":
            is_known = reward == reveal["claim"] and is_confirmed_by_faulty_host(run, reveal, False)
            predicate = "lenient_host" if is_known else "V4"
            run.report_violation(predicate, f"{sample} has an unverified score: {reveal}")
        for is_audit in {False, sample["is_reexecuted"]}:
            if not is_decided(run, reveal, is_audit, reward, batch["time"]):
                votes = run.votes.get((sample_id, is_audit))
                run.report_violation("vote_quorum", f"{reveal} is sealed with {reward} on {votes}")
    for (sample_id, is_audit), votes in run.votes.items():
        if reveal := not is_audit and run.reveals.get(sample_id):
            results = (vote for vote in votes if vote.outcome != "error")
            run.counts["wrong_score_votes"] += sum(v.reward != reveal["reward"] for v in results)


def check_honest_bans(history):
    """No list shows a worker as banned by a check unless it has revealed a forgery."""
    forger_names = {event["name"] for event in history.events["reveal"] if event["forgery_kind"]}
    for event in history.events["ban_read"]:
        for public_key, _, _, cause in event["bans"]:
            if (
                cause != "operator"
                and (name := history.names_by_key[public_key]) not in forger_names
            ):
                forger_names.add(name)
                history.report_violation("P4d", f"honest {name} is banned for {cause}")
