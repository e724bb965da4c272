"""One planted violation per predicate, each a small change to a history that passes."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from rollex.bench.checker import HistoryIndex, check_history
from rollex.bench.checker.coverage import measure_coverage
from rollex.bench.history.files import History
from rollex.bench.history.records import (
    Assignment,
    Ban,
    Commit,
    Fault,
    Judgement,
    Lease,
    Method,
    Move,
    Observe,
    OperatorBan,
    Publish,
    Read,
    Record,
    Replay,
    Report,
    Restore,
    Result,
    Reveal,
    Seal,
    StatusRead,
    Train,
    Verdict,
)
from rollex.protocol.segments import Segment

OK, REFUSED, TIMEOUT = Result.OK, Result.REFUSED, Result.TIMEOUT
Records = dict[str, Record]


def build_submission(sample_id: int, worker: int, time: float, version: int) -> Records:
    digest = b"payload %d" % sample_id
    verdict = Verdict(sample_id, Method.RESCORED, Judgement.PASS)
    return {
        f"lease{sample_id}": Lease(time, time, worker, sample_id, sample_id, 7, version),
        f"commit{sample_id}": Commit(time + 1, time + 2, worker, sample_id, digest, OK),
        f"reveal{sample_id}": Reveal(
            time + 1, time + 3, worker, sample_id, version, digest, False, OK
        ),
        f"rescore{sample_id}": Report(time + 4, time + 5, [verdict], OK),
    }


def build_step(step: int, time: float, sample_id: int) -> Records:
    base, result = b"w%d" % step, b"w%d" % (step + 1)
    digests = [b"payload %d" % sample_id]
    return {
        f"seal{step}": Seal(time, time + 1, 1, step, 0, [sample_id], OK),
        f"train{step}": Train(time + 2, time + 2, 1, step, base, [sample_id], digests, result),
        f"publish{step + 1}": Publish(time + 3, time + 4, 1, step + 1, result, True, OK),
        f"observe{step + 1}": Observe(time + 5, time + 5, 0, step + 1, result),
    }


def build_records() -> Records:
    """With max_lag 1: samples 1 and 2 are trained, 3 expires, 4 is forged and 5 stays open."""
    records = {
        "publish0": Publish(0, 1, 1, 0, b"w0", True, OK),
        "restore": Restore(0, 1, 1, 0, b"w0", 1),
        **build_submission(1, worker=0, time=10, version=0),
        **build_submission(3, worker=0, time=10, version=0),
        **build_submission(4, worker=1, time=10, version=0),
        "catch": Report(17, 18, [Verdict(4, Method.REEXECUTED, Judgement.FAIL)], OK),
        **build_step(0, time=20, sample_id=1),
        **build_submission(2, worker=2, time=30, version=1),
        **build_step(1, time=40, sample_id=2),
        **build_submission(5, worker=0, time=50, version=2),
        "read1": Read(90, 91, 1, "consumed"),
        "read2": Read(90, 91, 2, "consumed"),
        "read3": Read(90, 91, 3, "expired"),
        "read4": Read(90, 91, 4, "rejected"),
        "read5": Read(90, 91, 5, "verified", b"payload 5"),
        "ban": Ban(90, 91, 1),
        "replay": Replay(92, 92, 2, b"w2"),
    }
    return change_record(records, "reveal4", is_forged=True)


def change_record(records: Records, name: str, **fields: object) -> Records:
    return records | {name: replace(records[name], **fields)}


def remove_records(records: Records, *names: str) -> Records:
    return {name: record for name, record in records.items() if name not in names}


def add_records(records: Records, *added: Record) -> Records:
    return records | {f"added{len(records) + i}": record for i, record in enumerate(added)}


def lose_sample(records: Records) -> Records:
    return change_record(records, "read5", state="unknown", payload_digest=b"")


def forge_sample(records: Records) -> Records:
    return change_record(records, "reveal2", is_forged=True)


def replace_learner(records: Records) -> Records:
    return add_records(records, Restore(60, 61, 2, 2, b"w2", 1), Seal(62, 63, 2, 2, 0, [], OK))


def report_reexecution(sample_id: int, time: float, judgement: Judgement) -> Report:
    return Report(time, time + 0.5, [Verdict(sample_id, Method.REEXECUTED, judgement)], OK)


def add_context_sample(records: Records, context_count: int, last_version: int = 2) -> Records:
    """Train in step 2 on sample 6, whose first three tokens are from version 0."""
    records = records | build_submission(6, worker=0, time=50, version=0) | build_step(2, 60, 6)
    records = change_record(records, "restore", max_context_lag=2)
    records = change_record(records, "reveal6", segments=(Segment(0, 3), Segment(last_version, 1)))
    records = change_record(records, "train2", context_token_counts={6: context_count})
    return records | {"read6": Read(90, 91, 6, "consumed"), "replay": Replay(92, 92, 3, b"w3")}


Mutation = Callable[[Records], Records]

VIOLATIONS: dict[str, Mutation] = {
    "P1a unknown": lose_sample,
    "P1a payload missing": lambda r: change_record(r, "read5", payload_digest=b""),
    "P1a other payload": lambda r: change_record(r, "read5", payload_digest=b"other"),
    "P1a expired early": lambda r: change_record(r, "read5", state="expired"),
    "P1a excluded without ban": lambda r: change_record(r, "read5", state="excluded"),
    "P1a duplicate of nothing": lambda r: change_record(r, "read5", state="duplicate"),
    "P1a rejected without verdict": lambda r: change_record(r, "read5", state="rejected"),
    "P1a trained but expired": lambda r: change_record(r, "read1", state="expired"),
    "P1a payload deleted before checkpoint": lambda r: change_record(
        r, "publish2", has_checkpoint=False
    ),
    "P1a retry denied": lambda r: add_records(
        r, Reveal(60, 61, 0, 5, 2, b"payload 5", False, REFUSED, "unknown_lease")
    ),
    "P1a two payloads": lambda r: add_records(r, Reveal(60, 61, 0, 5, 2, b"other", False, OK)),
    "P1a sample ID reused": lambda r: add_records(r, Lease(60, 60, 2, 5, 99, 7, 2)),
    "P1a log truncated": lambda r: add_records(r, StatusRead(90, 91, 4)),
    "P1b lost in a crash": lambda r: add_records(
        lose_sample(r), Fault(60, 70, "kill", "ledger:0", [0])
    ),
    "P1c lost in a power loss": lambda r: add_records(
        lose_sample(r), Fault(60, 70, "power_loss", "ledger:all", [0, 1, 2])
    ),
    "P2c context trained on": lambda r: add_context_sample(r, 2),
    "P2c segment of a later version": lambda r: add_context_sample(r, 3, last_version=3),
    "P2d only context tokens": lambda r: add_records(
        change_record(r, "restore", max_context_lag=2),
        *build_submission(6, worker=0, time=50, version=0).values(),
    ),
    "P2a no commit": lambda r: remove_records(r, "commit2"),
    "P2a commit after reveal": lambda r: change_record(r, "commit2", invoked_at=34, returned_at=35),
    "P2a commit of other bytes": lambda r: change_record(r, "commit2", payload_digest=b"other"),
    "P2a other bytes trained": lambda r: change_record(r, "train1", payload_digests=[b"other"]),
    "P2a every reveal refused": lambda r: change_record(r, "reveal2", result=REFUSED),
    "P2a verdict after seal": lambda r: change_record(r, "rescore2", invoked_at=42, returned_at=43),
    "P2a check pending": lambda r: add_records(r, Assignment(36, 37, [2])),
    "P2a check timed out": lambda r: add_records(
        r, Assignment(36, 37, [2]), report_reexecution(2, 38, Judgement.ERROR)
    ),
    "P2a check failed": lambda r: add_records(
        forge_sample(r), report_reexecution(2, 39.9, Judgement.FAIL)
    ),
    "P2a forgery passed": lambda r: add_records(
        forge_sample(r), report_reexecution(2, 38, Judgement.PASS)
    ),
    "P2b key trained twice": lambda r: change_record(r, "lease2", task_id=1),
    "P2c future version": lambda r: change_record(r, "reveal2", version=2),
    "P2c older than its lease": lambda r: change_record(r, "reveal2", version=0),
    "P2c stale version": lambda r: (
        change_record(r, "read3", state="consumed")
        | build_step(2, 60, 3)
        | {"replay": Replay(92, 92, 3, b"w3")}
    ),
    "P2d stale reveal acknowledged": lambda r: r | build_submission(6, 0, time=60, version=0),
    "P2d stale sample not expired": lambda r: change_record(
        r, "read3", state="verified", payload_digest=b"payload 3"
    ),
    "P3a version goes back": lambda r: add_records(r, Observe(60, 60, 0, 1, b"w1")),
    "P3b two hashes": lambda r: add_records(r, Observe(60, 60, 1, 2, b"other")),
    "P3b off the lineage": lambda r: add_records(r, Observe(60, 60, 1, 3, b"w1")),
    "P3c old checkpoint": lambda r: add_records(r, Restore(60, 61, 2, 1, b"w1", 1)),
    "P3c unknown checkpoint": lambda r: add_records(r, Restore(60, 61, 2, 2, b"other", 1)),
    "P3d sealed batch lost": lambda r: add_records(r, Seal(41, 42, 1, 1, 1, [3], OK)),
    "P3d batch changed": lambda r: add_records(r, Seal(60, 61, 2, 1, 0, [], OK, True)),
    "P3d batch of a rank lost": lambda r: add_records(r, Seal(40, 41, 1, 1, 0, [3], OK, rank=1)),
    "P3d sealed by two ranks": lambda r: add_records(r, Seal(40, 41, 1, 1, 0, [2], OK, rank=1)),
    "P3e old rank seals": lambda r: add_records(
        replace_learner(r), Seal(64, 65, 1, 2, 0, [5], OK, rank=1)
    ),
    "P3d consumed without seal": lambda r: change_record(r, "read5", state="consumed"),
    "P3d replay differs": lambda r: change_record(r, "replay", weights_hash=b"other"),
    "P3e old learner seals": lambda r: add_records(
        replace_learner(r), Seal(64, 65, 1, 2, 1, [5], OK)
    ),
    "P4a sealed after ban": lambda r: add_records(forge_sample(r), Ban(37, 38, 2)),
    "P4a sealed after operator's ban": lambda r: add_records(r, OperatorBan(37, 38, 2, False)),
    "P4a sealed after the ban of a previous ID": lambda r: add_records(
        r, OperatorBan(26, 27, 7, False), Move(90, 91, 7, 2)
    ),
    "P4b ban lost in a move": lambda r: add_records(r, Move(90, 91, 1, 7), Ban(90, 91, 7, False)),
    "P4b ban forgotten": lambda r: change_record(r, "ban", is_banned=False),
    "P4c sealed after failed verdict": lambda r: change_record(r, "lease2", worker=1),
    "P4d honest worker caught": lambda r: add_records(r, Ban(90, 91, 0)),
    "P4d untrusted pass": lambda r: change_record(r, "read2", is_reexecuted=True),
    "P5a acknowledged with no quorum": lambda r: add_records(
        r, Fault(45, 60, "pause", "ledger:0", [0]), Fault(50, 55, "kill", "ledger:1", [1])
    ),
    "P5a acknowledged with every link cut": lambda r: add_records(
        r, Fault(45, 60, "partition", "ledger:all", [], cut_node_pairs=[(0, 1), (0, 2), (1, 2)])
    ),
    "P5a acknowledged with one node down and the others cut": lambda r: add_records(
        r,
        Fault(45, 60, "kill", "ledger:0", [0]),
        Fault(50, 55, "partition", "ledger:1", [], cut_node_pairs=[(1, 2)]),
    ),
    "P1a excluded before its worker's ban": lambda r: add_records(
        change_record(r, "read5", state="excluded"),
        OperatorBan(200, 201, 0, is_lifted=False),
        Ban(202, 203, 0),
    ),
    "P1a excluded before a ban of unrecorded cause": lambda r: add_records(
        remove_records(change_record(r, "read4", state="excluded"), "catch", "ban"),
        Ban(202, 203, 1),
    ),
    "P5b acknowledged in an outage and lost": lambda r: add_records(
        lose_sample(r), Fault(52, 60, "pause", "ledger:all", [0, 1, 2])
    ),
}

ALLOWED: dict[str, Mutation] = {
    "unchanged": lambda r: r,
    "acknowledged with one node cut off": lambda r: add_records(
        r, Fault(45, 60, "partition", "ledger:0", [], cut_node_pairs=[(0, 1), (0, 2)])
    ),
    "stale tokens as context": lambda r: add_context_sample(r, 3),
    "acknowledgement lost": lambda r: change_record(r, "reveal2", result=TIMEOUT),
    "forgery never drawn": forge_sample,
    "stale retry": lambda r: add_records(r, Reveal(60, 61, 0, 3, 0, b"payload 3", False, OK)),
    "excluded after a ban of unrecorded cause": lambda r: add_records(
        remove_records(change_record(r, "read4", state="excluded"), "catch", "ban"), Ban(80, 81, 1)
    ),
    "excluded after a verdict, and shown later": lambda r: add_records(
        remove_records(change_record(r, "read4", state="excluded"), "ban"), Ban(202, 203, 1)
    ),
    "ban overlaps seal": lambda r: add_records(forge_sample(r), Ban(39, 40.5, 2)),
    "ban follows a move": lambda r: add_records(
        change_record(r, "ban", is_banned=False), Move(90, 91, 1, 7), Ban(90, 91, 7)
    ),
    "ban lifted": lambda r: add_records(
        r, OperatorBan(26, 27, 2, False), OperatorBan(28, 29, 2, True), Ban(90, 91, 2, False)
    ),
    "two machines disagree": lambda r: add_records(r, Observe(60, 60, 1, 1, b"w1")),
    "batch recovered after a ban": lambda r: add_records(
        change_record(forge_sample(r), "seal1", sample_ids=[], result=TIMEOUT),
        Ban(41.2, 41.3, 2),
        Seal(41.5, 41.6, 2, 1, 0, [2], OK, True),
    ),
    "old learner refused": lambda r: add_records(
        replace_learner(r), Seal(64, 65, 1, 2, 1, [], REFUSED)
    ),
    "last step unfinished": lambda r: add_records(
        change_record(r, "read5", state="consumed"), Seal(60, 61, 1, 2, 0, [5], OK)
    ),
    "two ranks use one sequence": lambda r: add_records(r, Seal(40, 41, 1, 1, 0, [], OK, rank=1)),
    "last seal of a rank unanswered": lambda r: add_records(
        change_record(r, "read5", state="consumed"),
        Seal(60, 61, 1, 2, 0, [], OK),
        Seal(60, 61, 1, 2, 0, [], TIMEOUT, rank=1),
    ),
    "revealed before the outage": lambda r: add_records(
        r, Fault(52, 60, "pause", "ledger:all", [0, 1, 2])
    ),
    "two faults on one node": lambda r: add_records(
        r, Fault(45, 60, "pause", "ledger:0", [0]), Fault(50, 55, "kill", "ledger:0", [0])
    ),
}


@pytest.mark.parametrize("name", VIOLATIONS)
def test_planted_violation_is_reported(name: str) -> None:
    violations = check_history(History(VIOLATIONS[name](build_records()).values()))
    assert {violation.predicate for violation in violations} == {name.split()[0]}


@pytest.mark.parametrize("name", ALLOWED)
def test_allowed_history_passes(name: str) -> None:
    assert check_history(History(ALLOWED[name](build_records()).values())) == []


def test_clock_error_makes_close_calls_concurrent() -> None:
    records = add_records(build_records(), Observe(45.5, 45.5, 0, 1, b"w1")).values()
    assert [violation.predicate for violation in check_history(History(records))] == ["P3a"]
    assert check_history(History(records, clock_error_s=1)) == []


def test_coverage_counts_unread_and_forged_samples() -> None:
    records = remove_records(forge_sample(build_records()), "read5")
    coverage = measure_coverage(HistoryIndex(History(records.values())))
    assert (coverage.acknowledged_count, coverage.unread_count) == (5, 1)
    assert (coverage.trained_count, coverage.trained_forged_count) == (2, 1)
    assert (coverage.caught_worker_count, coverage.final_version) == (1, 2)


def test_failover_ignores_a_reveal_from_before_the_kill() -> None:
    records = add_records(build_records(), Fault(32, 40, "kill", "ledger:leader", [0]))
    assert measure_coverage(HistoryIndex(History(records.values()))).failover_times_s == [21]


@pytest.mark.parametrize(("second_host", "is_violation"), [("a", False), ("b", True)])
def test_only_a_quorum_of_hosts_requires_a_ban(second_host: str, is_violation: bool) -> None:
    records = build_records()
    first = records["catch"] = replace(records["catch"], host="a", quorum=2)
    records["second catch"] = replace(first, host=second_host)
    records["early read"] = Ban(18.5, 18.6, 1, False)
    predicates = {each.predicate for each in check_history(History(records.values()))}
    assert predicates == ({"P4b"} if is_violation else set())


@pytest.mark.parametrize(
    ("votes", "read_time", "is_violation"),
    [
        ("a0 b4", 5, True),
        ("a0 b6", 7, False),
        ("a0 a35 b38", 39, True),
        ("a0 a20 b35", 36, False),
        ("a0 b37 a74", 75, True),
        ("a0 b37 a74", 73, False),
        ("a0 b37 b74", 75, False),
        ("a0 b37 c74", 75, False),
        ("a0 b37 c74 b111", 112, True),
        ("a0 b10 c20 d30", 31, True),
        ("a0 b10", 90, False),
        ("a0 b10", 92, True),
        ("a0 a10 a20 a30", 1000, False),
    ],
)
def test_ban_is_due_by_the_times_of_the_votes(
    votes: str, read_time: float, is_violation: bool
) -> None:
    """Each of `votes` is a host and the seconds from the first to its report."""
    records = remove_records(build_records(), "ban")
    catch, start = records.pop("catch"), 100
    for vote in votes.split():
        time = start + int(vote[1:])
        records[vote] = replace(
            catch, invoked_at=time, returned_at=time + 0.1, host=vote[0], quorum=2
        )
    records["read"] = Ban(start + read_time, start + read_time, 1, False)
    predicates = {each.predicate for each in check_history(History(records.values()))}
    assert ("P4b" in predicates) == is_violation
