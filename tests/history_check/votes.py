"""Checks the votes of docs/internals/architecture.md in one run. It imports nothing from rollex."""

import math
from collections import Counter, defaultdict
from itertools import pairwise
from typing import NamedTuple

# Two hosts decide a disputed check, and a host abstains with its third error.
QUORUM, MAX_ERROR_COUNT = 2, 3
# A `verifier clear` that has failed may take effect this long after its exit.
LATE_CLEAR_S = 30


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


def index_exclusions(history):
    """By host, the intervals between reads of its exclusion in which nothing can have ended it."""
    changes = history.events["restore"] + history.events["new_run"]
    changes += [each for each in history.events["command"] if each["action"] == "clear"]
    ends = [(e["invoked_at"], e["time"] + LATE_CLEAR_S * bool(e.get("code"))) for e in changes]
    exclusions, statuses = defaultdict(list), history.events["status"]
    for cell_index in {status["cell"] for status in statuses}:
        for first, second in pairwise(each for each in statuses if each["cell"] == cell_index):
            if any(start < second["time"] and first["invoked_at"] < end for start, end in ends):
                continue
            for host in {*first.get("excluded_hosts", ())} & {*second.get("excluded_hosts", ())}:
                intervals = exclusions[host]
                is_continued = intervals and intervals[-1][1] == first["invoked_at"]
                start = intervals.pop()[0] if is_continued else first["time"]
                intervals.append((start, second["invoked_at"]))
    return exclusions


def is_excluded(run, key, vote):
    """Whether the host of `vote` on the check `key` was excluded throughout its report."""
    returned = run.returned_votes.get(key, ())
    times = (each.time for each in returned if each.host == vote.host and each.time > vote.time)
    returned_at, intervals = max(times, default=math.inf), run.history.exclusions.get(vote.host, ())
    return any(start < vote.time and returned_at < end for start, end in intervals)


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
    """Whether `vote` confirms the claim, with its host not excluded and no earlier failure."""
    key = reveal["sample_id"], is_audit
    return (
        is_confirming(vote, reveal, is_audit)
        and not is_excluded(run, key, vote)
        and not any(
            each.time < vote.time and each.outcome in ("suspected", "fail")
            for each in run.returned_votes.get(key, ())
        )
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
        if run.history.exclusions:
            key = sample_id, is_audit
            run.counts["first_votes_of_excluded_hosts"] += is_excluded(run, key, votes[0])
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
