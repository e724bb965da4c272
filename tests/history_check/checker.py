"""Checks a recorded history against the promises. It imports nothing from rollex.

A history is a list of events with `kind` and `time` (CLOCK_MONOTONIC). An event with `invoked_at`
is a call that took effect between `invoked_at` and `time`. Violations are keyed by the predicates
of docs/reference/guarantees.md or by the IDs of the promise list.
"""

import json
import math
import re
import struct
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from functools import cached_property
from itertools import accumulate, pairwise

import msgspec
from baselines import check_baselines
from blake3 import blake3
from inexact_replays import check_inexact_replays, is_wrong_replay_refusal
from normalization import normalize_history
from reservations import check_reservations
from votes import (
    MAX_ERROR_COUNT,
    QUORUM,
    check_honest_bans,
    check_votes,
    find_quorum_time,
    index_exclusions,
    index_votes,
    is_confirmed_by_faulty_host,
    is_confirming,
)

SAMPLE_IDS_PER_CELL, WORKER_IDS_PER_CELL = 10**13, 10**8
LIVE_STATES = {"acknowledged", "verified", "claimed"}
AUDIT_GRACE_VERSIONS = 4
# The samples of this many acknowledgements before a power loss must be read after it.
POWER_LOSS_READ_COUNT = 2000
# After a change of run, processes of the earlier run may exit within this time.
RUN_CHANGE_EXIT_S = 60.0
FAULT_DIAGNOSIS = re.compile(
    "error: .*(?:the learner stored|self-test failed|fails on|failed on every"
    "|no longer gives|cannot generate and pass)"
)
# A move is suspended after this long without a report of its destination, or without a version.
CELL_TIMEOUT_S, MIN_STALLED_STEP_S = 4.0, 30.0
# It also stays suspended this long after the learner has reported its destination as unreachable.
UNREACHABLE_CELL_S = CELL_TIMEOUT_S + 60
# The learner's report counts only during an injected fault, or this long after one.
RECONNECTION_S = 15.0
FAULTS_WITHOUT_LINK_LOSS = "verifier_fault", "restart_loop", "clock_jump", "worker_disk_full"
FAULTS_WITHOUT_LEDGER_STOP = *FAULTS_WITHOUT_LINK_LOSS, "trainer_", "cell_"
SERVER_NAME = re.compile(r"\b[a-z]+-\d+-\d+\b")
ROOT_NODE_NAME = re.compile(r"\b(replica|store)-0-\d+\b")
# A suspended move resumes within this time after its cause has ended.
MOVE_RESUMPTION_S = 5.0
MAX_SUSPENSION_COUNT = 3
# A move has ended this many versions after its account's last sample and check have.
MOVE_DELAY_VERSIONS = 2
# A forfeit of credit shows as this many audits above the floor among so many consecutive samples.
FORFEIT_AUDIT_COUNT, FORFEIT_SAMPLE_COUNT = 16, 60
DISPUTING_OUTCOMES = "suspected", "doubtful", "error"
# A session ends 30 s after its last demand, and lives while its demands are answered this often.
MAX_SESSION_LIFETIME_S, MAX_UNANSWERED_S = 40.0, 15.0
WRONG_MODEL_NOISE = 2**32


def encode_weights(chain, noise=0):
    """Return a safetensors file whose only tensor is the 32 bytes of `chain` and a constant part.

    With that part, a snapshot has the size of about 20 deltas, so the learner merges deltas.
    The 32 bits of `noise` are the two low bits of 16 bytes. `WRONG_MODEL_NOISE` replaces the part.
    """
    data = bytes.fromhex(chain) + blake3(b"%d" % (noise == WRONG_MODEL_NOISE)).digest(1184)
    data += bytes(noise >> shift & 3 for shift in range(0, 32, 2))
    tensor = {"dtype": "U8", "shape": [len(data)], "data_offsets": [0, len(data)]}
    return struct.pack("<Q", 80) + json.dumps({"chain": tensor}).ljust(80).encode() + data


def extend_chain(chain, samples):
    keys = "sample_id", "digest", "advantage", "target_count"
    parts = [repr([sample[key] for key in keys]) for sample in samples]
    return blake3(" ".join([chain, *parts]).encode()).hexdigest()


def compute_weights_hash(chain, noise=0):
    return blake3(encode_weights(chain, noise)).hexdigest()


def load_history(directory):
    events = []
    for pattern in ("harness.jsonl", "policy.jsonl", "trainer-*.jsonl"):
        for path in directory.glob(pattern):
            events += map(msgspec.json.decode, path.read_bytes().split(b"\n")[:-1])
    return normalize_history(events)


def group_events(events, *keys):
    groups = defaultdict(list)
    for event in events:
        groups[event.get(keys[0]) if len(keys) == 1 else tuple(map(event.get, keys))].append(event)
    return groups


def summarize_values(values):
    """Return [count, median, 99th percentile, maximum]."""
    values = sorted(values)
    shares = (0.5, 0.99, 1) if values else ()
    return [len(values), *(round(values[int(share * (len(values) - 1))], 2) for share in shares)]


def list_silences(calls, timeout_s):
    """Return the intervals in which none of `calls` may have taken effect for `timeout_s`."""
    calls = sorted(calls, key=lambda call: call["time"])
    starts = accumulate((call["invoked_at"] + timeout_s for call in calls), max, initial=-math.inf)
    intervals = zip(starts, [*(call["time"] for call in calls), math.inf], strict=True)
    return [(start, end) for start, end in intervals if start < end]


def merge_intervals(intervals):
    merged = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], end)
        else:
            merged.append([start, end])
    return merged


def find_overlap(intervals, start, end):
    """Return the index of the first of `intervals` that overlaps (`start`, `end`), or None."""
    return next((i for i, each in enumerate(intervals) if each[0] < end and start < each[1]), None)


def find_audit_burst(indexes, audit_count):
    """Return the first of `audit_count` `indexes` within `FORFEIT_SAMPLE_COUNT` samples."""
    pairs = zip(indexes, indexes[audit_count - 1 :], strict=False)
    return next((first for first, last in pairs if last - first < FORFEIT_SAMPLE_COUNT), None)


class VersionWindow:
    """The running maximum of (minimum last version, minimum first version, version) over time."""

    def __init__(self, points):
        self.points = points = sorted(points)
        self.times = [point[0] for point in points]
        self.min_last_versions = list(accumulate((p[1] for p in points), max, initial=0))
        self.min_first_versions = list(accumulate((p[2] for p in points), max, initial=0))
        self.versions = list(accumulate((p[3] for p in points), max, initial=0))

    def is_stale(self, reveal, at_time, margin=0):
        index, segments = bisect_left(self.times, at_time), reveal["segments"]
        if segments[0][0] + margin < self.min_first_versions[index]:
            return True
        return not margin and segments[-1][0] < self.min_last_versions[index]


class History:
    """What spans runs: identities, bans, faults and publications."""

    def __init__(self, events):
        self.violations, self.counts = defaultdict(list), Counter()
        self.measurements = defaultdict(list)
        events = sorted(events, key=lambda event: event["time"])
        self.events = by_kind = group_events(events, "kind")
        self.settings = by_kind["settings"][0]
        self.has_disk_limit = "retention.disk_limit_mb" in self.settings
        self.names_by_key = {e["public_key"]: e["name"] for e in by_kind["worker"]}
        self.trainers = {event["token"]: event for event in by_kind["trainer"]}
        self.reputations = {k: v for e in by_kind["import"] for k, v in e["reputations"].items()}
        self.names_by_account = defaultdict(set)
        for event in by_kind["welcome"]:
            self.names_by_account[event["account"]].add(event["name"])
        self.abandoned_cells = {event["cell"] for event in by_kind["abandonment"]}
        # The workers that an abandoned cell has admitted.
        self.abandoned_names = {
            event["name"]
            for event in by_kind["welcome"]
            if event["worker_id"] // WORKER_IDS_PER_CELL in self.abandoned_cells
        }
        self.batches = group_events(by_kind["batch"], "token", "step")
        self.publications = {}
        for event in by_kind["publish_invoked"]:
            self.publications.setdefault(compute_weights_hash(event["chain"]), event)
        run_ids = {event["token"]: event["run_id"] for event in by_kind["session_run"]}
        events_by_run, self.runs = defaultdict(list), {}
        for event in events:
            if run_id := event.get("run_id") or run_ids.get(event.get("token")):
                events_by_run[run_id].append(event)
        # A run is checked after the one that it continues, also if a planted event precedes both.
        start_times = {e["run_id"]: e["time"] for e in by_kind["restore"] + by_kind["new_run"]}
        for run_id in sorted(events_by_run, key=lambda key: start_times.get(key, -math.inf)):
            self.runs[run_id] = Run(self, run_id, events_by_run[run_id])
        self.index_bans()
        self.exclusions = index_exclusions(self)

    def report_violation(self, predicate, detail):
        self.violations[predicate].append(detail)

    def is_abandoned(self, sample_id):
        return sample_id // SAMPLE_IDS_PER_CELL in self.abandoned_cells

    def follows_abandonment(self, at_time):
        return any(event["started_at"] < at_time for event in self.events["abandonment"])

    def is_near_fault(self, at_time, grace_s, ignored_prefixes=()):
        return any(
            fault["started_at"] < at_time < fault["time"] + grace_s
            and not fault["description"].startswith(ignored_prefixes)
            for fault in self.events["fault"]
        )

    def was_faulty(self, host, start, end):
        """Whether a fault made the verifier `host` return wrong results between the times."""
        return any(
            fault["description"].startswith(f"verifier_fault {host} ")
            and re.search("_score_|false_match", fault["description"])
            and fault["started_at"] < end
            and start < fault["time"]
            for fault in self.events["fault"]
        )

    def list_command_names(self, command):
        if "name" in command:
            return {command["name"]}
        rows = command["output"] if command["code"] == 0 else []
        listed_names = {self.names_by_key[row["public_key"]] for row in rows}
        return listed_names | self.names_by_account[command["account"]]

    def index_bans(self):
        """By worker name: intervals in which a ban was in force, could begin, or could end."""
        self.catches, self.ban_causes, self.lifts = (defaultdict(list) for _ in range(3))

        def add_catch(name, event, source, worker_id=None):
            cell = None if worker_id is None else worker_id // WORKER_IDS_PER_CELL
            times = {"invoked_at": event["invoked_at"], "time": event["time"]}
            self.catches[name].append({"source": source, "cell": cell, **times})

        commands = group_events(self.events["command"], "action")
        for command in commands["ban"]:
            for name in self.list_command_names(command):
                self.ban_causes[name].append(command["invoked_at"])
            for row in command["output"] if command["code"] == 0 else ():
                name = self.names_by_key[row["public_key"]]
                source = "account" if "account" in command else "operator"
                add_catch(name, command, source, row["worker_id"])
        for command in commands["lift"]:
            for name in self.list_command_names(command):
                # L29: a later `ban add` overtakes a lift whose process has ended.
                later_times = [
                    catch["invoked_at"]
                    for catch in self.catches[name]
                    if catch["invoked_at"] > command["time"]
                ]
                end = min(later_times, default=math.inf) if command["code"] else command["time"]
                self.lifts[name].append((command["invoked_at"], end))
        # `verifier clear` discards the votes on pending checks.
        clears = [(command["invoked_at"], command["time"]) for command in commands["clear"]]
        for run in self.runs.values():
            for sample_id, verdicts in run.verdicts.items():
                for verdict_time, _, outcome, *_ in verdicts:
                    if outcome == "fail" and (reveal := run.find_reveal(sample_id, "")[1]):
                        self.ban_causes[reveal["name"]].append(verdict_time)
            for event in run.events["failure_returned"]:
                reveal = run.get_checked_reveal(event["sample_id"])
                votes = run.votes.get((event["sample_id"], event["is_audit"]))
                first_time = votes[0].time if votes else event["time"]
                if self.may_be_lifted(reveal["name"], reveal["leased_at"] - 1, event["time"]):
                    self.counts["failed_verdicts_near_a_lift"] += 1
                elif find_overlap(clears, first_time, event["time"]) is not None:
                    self.counts["failed_verdicts_near_a_clear"] += 1
                else:
                    add_catch(reveal["name"], event, "verdict", event["worker_id"])
        for event in self.events["refusal"]:
            if event["reason"] == "banned" and "banned account" not in event["detail"]:
                add_catch(event["name"], event, "refusal")
        for event in self.events["ban_read"]:
            for public_key, worker_id, is_lifted, _ in event["bans"]:
                if not is_lifted:
                    add_catch(self.names_by_key[public_key], event, "read", worker_id)
        for catches in self.catches.values():
            catches.sort(key=lambda catch: catch["time"])
        self.catch_times = {n: [c["time"] for c in each] for n, each in self.catches.items()}

    def may_be_lifted(self, name, start, end):
        """A restore counts as a lift of the bans that began after its backup did."""
        if any(begin < end and start < finish for begin, finish in self.lifts.get(name, ())):
            return True
        # Each is the interval of a loss, and that in which the surviving state was copied.
        losses = [
            (e["invoked_at"], e["time"], e["backup"]["invoked_at"], e["backup"]["returned_at"])
            for e in self.events["restore"]
        ]
        return any(
            start < finish
            and begin < end
            and not any(
                catch["time"] < copy_start
                and not self.may_be_lifted(name, catch["invoked_at"], copy_end)
                for catch in self.catches.get(name, ())
            )
            for begin, finish, copy_start, copy_end in losses
        )

    def find_binding_catch(self, name, before, until):
        """Return a catch that ended before `before`, and that no lift can undo until `until`."""
        index = bisect_left(self.catch_times.get(name, ()), before)
        for catch in reversed(self.catches[name][max(0, index - 4) : index]):
            if not self.may_be_lifted(name, catch["invoked_at"], until):
                return catch
        return None

    def check_bans(self):
        for name, catches in self.catches.items():
            if catches and min(self.ban_causes[name], default=math.inf) > catches[0]["time"]:
                self.report_violation("P4d", f"{name} is banned without a cause: {catches[0]}")
        cells_by_name = defaultdict(set)
        for event in self.events["welcome"]:
            name, cell = event["name"], event["worker_id"] // WORKER_IDS_PER_CELL
            cells_by_name[event["run_id"], name].add(cell)
            catch = self.find_binding_catch(name, event["invoked_at"], event["time"])
            is_returning = name in self.abandoned_names and self.follows_abandonment(event["time"])
            self.counts["admissions_after_abandonment"] += is_returning
            if catch and (is_returning or catch["cell"] in (None, cell)):
                self.report_violation("P4b", f"{event} follows {catch}")
        self.counts["moved_workers"] = sum(len(cells) > 1 for cells in cells_by_name.values())
        for event in self.events["ban_read"]:
            rows = group_events(
                [{"name": self.names_by_key[r[0]], "is_lifted": r[2]} for r in event["bans"]],
                "name",
            )
            for name in self.catch_times:
                if not all(row["is_lifted"] for row in rows[name]):
                    self.counts["active_ban_reads"] += 1
                    continue
                catch = self.find_binding_catch(name, event["invoked_at"], event["time"])
                # Cell 0 lists the ban of a moved machine as lifted.
                is_forwarded = event["cell"] == 0 and rows[name] and self.may_have_moved(name)
                if catch and catch["cell"] == event["cell"] and not is_forwarded:
                    predicate = "P4c" if catch["source"] == "verdict" else "P4b"
                    detail = f"{name} has no active ban at {event['time']}, after {catch}"
                    self.report_violation(predicate, detail)

    def check_account_lifts(self):
        """`ban remove --account` lifts the account's bans, and no ban with a cause of its own."""
        commands = [each for each in self.events["command"] if "account" in each]
        account_ban_times = {each["invoked_at"] for each in commands if each["action"] == "ban"}
        for lift in (each for each in commands if each["action"] == "lift" and not each["code"]):
            start, end = lift["invoked_at"], lift["time"]
            for name in (self.names_by_key[row["public_key"]] for row in lift["output"]):
                for catch in self.catches[name]:
                    is_own = catch["source"] in ("operator", "verdict") and catch["time"] < start
                    if is_own and not self.may_be_lifted(name, catch["invoked_at"], start):
                        self.report_violation("O15", f"{name} is readmitted despite {catch}")
            for name in self.names_by_account[lift["account"]]:
                is_undone = any(event["time"] > end for event in self.events["restore"])
                causes = self.ban_causes[name]
                if is_undone or not all(t in account_ban_times and t < start for t in causes):
                    continue
                if later := [c for c in self.catches[name] if c["invoked_at"] > end]:
                    self.report_violation("O15", f"{name} stays banned after the lift: {later[0]}")

    def check_checkpoints(self):
        # Besides the kept ones, the ledger lists the latest checkpoint and the previous run's.
        max_count = self.settings["retention.kept_checkpoint_count"] + 2
        for event in self.events["checkpoint_read"]:
            if event["count"] > max_count:
                detail = f"{event['count']} checkpoints are kept; expected at most {max_count}"
                self.report_violation("O39", detail)
        for command in self.events["command"]:
            if command["action"] == "new_run" and "no kept checkpoint" in command["error"]:
                self.report_violation("T14", f"the last checkpoint is lost: {command}")

    def check_progress(self):
        for event in self.events["progress"]:
            self.counts["faults_with_progress"] += event["has_progress"]
            if not event["has_progress"]:
                self.report_violation("B14", f"no new version during: {event['description']}")

    def may_have_moved(self, name):
        return any(
            name in self.names_by_account[account]
            for command in self.events["command"]
            if command["action"] == "move"
            for account in command["arguments"][4:]
        )

    def find_report_expiry(self, start):
        """A `ReportUnreachableCell` lasts `UNREACHABLE_CELL_S` of ledger time, or until a restore.

        It ends by the time that status reads prove, and also once that much time has passed without
        a fault that can stop cell 0's ledger time.
        """
        end = start + UNREACHABLE_CELL_S
        for stop_start, stop_end in self.list_possible_ledger_stops():
            if start < stop_end and stop_start < end:
                end += stop_end - max(start, stop_start)
        end = min(end, max(start + UNREACHABLE_CELL_S, self.find_proven_expiry(start)))
        return min([end, *(e["time"] for e in self.events["restore"] if start < e["invoked_at"])])

    def list_possible_ledger_stops(self):
        """Omit each fault that names processes, but no ledger node of cell 0."""
        intervals = []
        for fault in self.events["fault"]:
            text = " ".join([fault["description"], *fault.get("names", ())])
            is_elsewhere = SERVER_NAME.search(text) and not ROOT_NODE_NAME.search(text)
            if not (is_elsewhere or text.startswith(FAULTS_WITHOUT_LEDGER_STOP)):
                intervals.append((fault["started_at"], fault["time"] + RECONNECTION_S))
        return merge_intervals(intervals)

    def find_proven_expiry(self, start):
        """Ledger time is never faster than wall time, so each read bounds it in both directions."""
        reads = [e for e in self.events["status"] if e["cell"] == 0 and "time_ms" in e]
        if not (later := [e for e in reads if start <= e["invoked_at"]]):
            return start
        earlier = [e for e in reads if e["time"] <= start]
        bounds_s = [e["time_ms"] / 1000 + start - e["invoked_at"] for e in earlier[-1:]]
        expiry_s = min([later[0]["time_ms"] / 1000, *bounds_s]) + UNREACHABLE_CELL_S
        excesses = ((e["time"], e["time_ms"] / 1000 - expiry_s) for e in later)
        return min((t - excess_s for t, excess_s in excesses if excess_s >= 0), default=math.inf)

    def list_possible_suspensions(self, cell_index):
        """Return the intervals in which cells.md lets a move to `cell_index` be suspended."""
        reports = [event for event in self.events["cell_report"] if event["cell"] == cell_index]
        publications = [e for e in self.events["publish_returned"] if not e["is_replay"]]
        intervals = list_silences(reports, CELL_TIMEOUT_S)
        intervals += list_silences(publications, MIN_STALLED_STEP_S)
        intervals += [
            (event["time"], self.find_report_expiry(event["time"]))
            for event in self.events["cell_unreachable"]
            if event["cell"] == cell_index
            and self.is_near_fault(event["time"], RECONNECTION_S, FAULTS_WITHOUT_LINK_LOSS)
        ]
        changes = self.events["restore"] + self.events["new_run"]
        intervals += [(event["invoked_at"], event["time"]) for event in changes]
        return merge_intervals((start, end + MOVE_RESUMPTION_S) for start, end in intervals)

    def check_moves(self):
        """Divide each account's reads as moving into moves. A new command begins a new move."""
        statuses = [event for event in self.events["status"] if event["cell"] == 0]
        commands = [each for each in self.events["command"] if each["action"] == "move"]
        for account in {name for status in statuses for name in status["moving_accounts"]}:
            own_commands = [each for each in commands if account in each["arguments"][4:]]
            moves = []
            for previous, status in pairwise([None, *statuses]):
                if account not in status["moving_accounts"]:
                    continue
                earlier = [each for each in own_commands if each["invoked_at"] < status["time"]]
                is_continued = previous and account in previous["moving_accounts"]
                # A repeated command may have taken effect at any time during its process's life.
                if not is_continued or any(c["time"] > previous["invoked_at"] for c in earlier[1:]):
                    moves.append(({int(each["arguments"][3]) for each in earlier}, []))
                moves[-1][1].append(status)
            for cell_indexes, reads in moves:
                self.check_move(account, cell_indexes, reads)

    def check_move(self, account, cell_indexes, reads):
        """Cell 0 admits the account only during a suspension, and otherwise the move must end."""
        suspensions = merge_intervals(
            each for index in cell_indexes for each in self.list_possible_suspensions(index)
        )
        start, end = reads[0]["time"], reads[-1]["invoked_at"]
        used_indexes, admission_times = set(), []
        self.counts["moves_in_progress"] += 1
        for event in self.events["welcome"] + self.events["reveal"]:
            if event["account"] != account or event["worker_id"] >= WORKER_IDS_PER_CELL:
                continue
            if "leased_at" in event:
                if find_overlap(suspensions, event["leased_at"], event["leased_at"]) is not None:
                    admission_times.append(event["leased_at"])
            elif start < event["invoked_at"] and event["time"] < end:
                index = find_overlap(suspensions, event["invoked_at"], event["time"])
                used_indexes.add(index)
                if index is None:
                    self.report_violation("C7", f"{event} during a move that is not suspended")
        self.counts["move_suspensions"] += len(used_indexes)
        if len(used_indexes - {None}) > MAX_SUSPENSION_COUNT:
            self.report_violation(
                "C7", f"the move of {account} is suspended {len(used_indexes)} times"
            )
        self.check_move_duration(account, reads, suspensions, admission_times)

    def check_move_duration(self, account, reads, suspensions, admission_times):
        """Once the account's samples have expired, only its own pending checks delay the move."""
        expiry_versions = max(trainer["max_context_lag"] for trainer in self.trainers.values()) + 1
        first = reads[0]
        for index, read in enumerate(reads):
            version = read["version"] or 0
            if version < (first["version"] or 0) or any(
                first["time"] < at_time < read["time"] for at_time in admission_times
            ):
                first = read
            due_version = version - MOVE_DELAY_VERSIONS
            is_suspended = find_overlap(suspensions, read["invoked_at"], read["time"]) is not None
            if is_suspended or due_version < (first["version"] or 0) + expiry_versions:
                continue
            due = next(e for e in reversed(reads[:index]) if (e["version"] or 0) <= due_version)
            checks = [each for run in self.runs.values() for each in run.check_intervals[account]]
            if find_overlap(checks, due["invoked_at"], read["time"]) is None:
                detail = f"{account} moves from {first['version']} to {version} at {read['time']}"
                self.report_violation("C7", f"{detail} without a pending check")
            else:
                self.counts["move_reads_with_pending_checks"] += 1

    def check_completed_moves(self):
        """After a move, only its destination admits the account, until a restore or its loss."""
        end_times = [event["invoked_at"] for event in self.events["restore"]]
        end_times += [event["started_at"] for event in self.events["abandonment"]]
        welcomes = group_events(self.events["welcome"], "account")
        for move in (c for c in self.events["command"] if c["action"] == "move" and not c["code"]):
            end = min((t for t in end_times if t > move["invoked_at"]), default=math.inf)
            for event in (e for account in move["arguments"][4:] for e in welcomes[account]):
                is_elsewhere = (
                    str(event["worker_id"] // WORKER_IDS_PER_CELL) != move["arguments"][3]
                )
                if is_elsewhere and move["time"] < event["invoked_at"] and event["time"] < end:
                    self.report_violation("C7", f"{event} follows {move['arguments']}")

    def check_ended_runs(self):
        """No cell acknowledges a sample that is first revealed after `run new` has returned."""
        for event in self.events["new_run"]:
            run = self.runs[event["ended_id"]]
            for sample_id, reveal in run.reveals.items():
                if reveal["time"] > event["returned_at"]:
                    self.counts["reveals_of_ended_runs"] += 1
                    if sample_id in run.acknowledged_at:
                        self.report_violation("P1a", f"{reveal} is acknowledged after {event}")

    def check_full_reads(self):
        """Each change of run or abandonment follows a read of all that was acknowledged by then."""
        changes = [e | {"invoked_at": e["started_at"]} for e in self.events["abandonment"]]
        changes += self.events["restore"] + self.events["new_run"]
        changes.sort(key=lambda event: event["time"])
        for previous, change in pairwise([{"time": -math.inf}, *changes]):
            start, end = previous["time"], change["invoked_at"]
            reads = [event for event in self.events["full_read"] if start < event["time"] < end]
            if not reads:
                self.report_violation("unread_sample", f"no full read precedes {change}")
                continue
            run = self.runs[reads[-1]["run_id"]]
            read_ids = run.list_read_ids(-math.inf, end)
            unread_ids = run.acknowledged_at.keys() - read_ids
            if change["kind"] != "abandonment":
                self.counts["acknowledged_during_run_change"] += len(unread_ids)
            if due_ids := [
                key for key in unread_ids if run.acknowledged_at[key] < reads[-1]["time"]
            ]:
                self.report_violation(
                    "unread_sample", f"{due_ids[:5]} are not read before {change}"
                )

    def check_session_timeouts(self):
        """Only a ban, a move or a change of run ends a session whose heartbeats are answered."""
        changes = self.events["restore"] + self.events["new_run"]
        for event in self.events["refusal"]:
            if event["reason"] != "unknown_session" or "has ended" not in event["detail"]:
                continue
            self.counts["ended_sessions"] += 1
            name, start, end = event["name"], event["invoked_at"], event["time"]
            if not (
                event["max_unanswered_s"] > MAX_UNANSWERED_S
                or self.may_have_moved(name)
                or (name in self.abandoned_names and self.follows_abandonment(end))
                or any(start - 60 < caused_at < end for caused_at in self.ban_causes[name])
                or any(each["invoked_at"] < end and start < each["time"] for each in changes)
            ):
                self.report_violation("session_timeout", f"a live session has ended: {event}")
        for event in self.events["online_after_stop"]:
            if event["elapsed_s"] > MAX_SESSION_LIFETIME_S:
                self.report_violation("session_timeout", f"sessions outlive their workers: {event}")

    def is_rank_count_refusal(self, error):
        """A version without a checkpoint is recomputed only with the rank count that it had."""
        rank_counts = {
            self.trainers[event["token"]].get("rank_count")
            for event in self.events["publish_invoked"]
            if not event["has_checkpoint"] and event["time"] < error["time"]
        } - {self.trainers[error["token"]].get("rank_count")}
        return any(f"ranks, but needs {count} to " in error["detail"] for count in rank_counts)

    def check_processes(self):
        changes = self.events["restore"] + self.events["new_run"]
        for event in self.events["exit"]:
            role = event["name"].partition("-")[0]
            follows_change = any(
                change["invoked_at"] < event["time"] < change["time"] + RUN_CHANGE_EXIT_S
                for change in changes
            )
            # A verifier with wrong results must exit with a diagnosis. A slow one must not exit.
            has_diagnosis = FAULT_DIAGNOSIS.match(event["log"].rstrip().rpartition("\n")[2])
            # The self-test at its start exits with 3.
            is_faulty = event["code"] in ((1, 3) if has_diagnosis else (1,)) and any(
                fault["description"].startswith(f"verifier_fault {event['name']} ")
                and re.search(
                    "_(rate|suffixes)=" if has_diagnosis else "error_rate=", fault["description"]
                )
                and fault["started_at"] < event["time"] < fault["time"] + 10
                for fault in self.events["fault"]
            )
            is_expected = is_faulty or (role in ("gateway", "verifier") and follows_change)
            remedy = "--discard-entries" if role == "replica" else "resumed with `--trust-disk`"
            is_expected |= remedy in event["log"] and any(
                fault["description"] == "trust_disk"
                and fault["started_at"] < event["time"] < fault["time"] + RUN_CHANGE_EXIT_S
                for fault in self.events["fault"]
            )
            if role != "trainer" and not is_expected:
                self.report_violation("crash", str(event))
        for event in self.events["trainer_error"]:
            self.counts[f"trainer_{event['reason']}"] += 1
            is_expected = self.is_rank_count_refusal(event) or is_wrong_replay_refusal(self, event)
            if event["reason"] != "fenced" and not is_expected:
                self.report_violation("R10", str(event))
        for event in self.events["command"]:
            self.counts[f"command_{event['action']}"] += event["code"] == 0
            if "Traceback" in event["error"]:
                self.report_violation("crash", str(event))
            elif event["action"] == "verify" and event["code"]:
                self.report_violation("O12", str(event))
        for event in self.events["violation"]:
            self.report_violation(event["predicate"], event["detail"])


class Run:
    def __init__(self, history, run_id, events):
        self.history, self.run_id, self.events = history, run_id, group_events(events, "kind")
        self.counts, self.report_violation = history.counts, history.report_violation
        self.restore = next(iter(self.events["restore"]), None)
        self.creation = next(iter(self.events["new_run"]), None)
        self.final = next(iter(self.events["final_read"]), None)
        self.parent = self.restore and history.runs[self.restore["backup"]["run_id"]]
        self.reveals = {event["sample_id"]: event for event in self.events["reveal"]}
        self.key_counts = Counter((e["task_id"], e["seed"]) for e in self.reveals.values())
        self.acknowledged_at, self.verdicts = {}, defaultdict(list)
        for event in self.events["acknowledged"]:
            self.acknowledged_at.setdefault(event["sample_id"], event["time"])
        for event in self.events["report_invoked"]:
            for sample_id, *verdict in event["verdicts"]:
                self.verdicts[sample_id].append((event["time"], *verdict))
        self.votes = index_votes(self.events["report_invoked"])
        self.returned_votes = index_votes(self.events["report_returned"])
        self.commits = group_events(self.events["commit_returned"], "step", "index")
        secrets = [bytes.fromhex(event["secret"]) for event in self.events["run_secret"]]
        self.secret = next(iter(secrets), None)
        self.certain_window = self.build_window("publish_returned", "time")
        self.possible_window = self.build_window("publish_invoked", "invoked_at")

    def build_window(self, kind, time_key):
        events = [e for e in self.events[kind] if not e["is_replay"]] + self.events["session"]
        points = []
        for event in events:
            trainer = self.history.trainers[event["token"]]
            version = event.get("latest_version", event["version"])
            lags = trainer["max_lag"], trainer["max_context_lag"]
            points.append((event[time_key], version - lags[0], version - lags[1], version))
        return VersionWindow(points)

    def find_reveal(self, sample_id, digest):
        """Return (run, reveal). A restored run also has samples of the run that was backed up."""
        if (reveal := self.reveals.get(sample_id)) and digest in ("", reveal["digest"]):
            return self, reveal
        return self.parent.find_reveal(sample_id, digest) if self.parent else (None, None)

    def get_checked_reveal(self, sample_id):
        """A backup keeps pending checks, so a verdict may concern a sample of the parent run."""
        if self.parent and sample_id not in self.reveals:
            return self.parent.get_checked_reveal(sample_id)
        return self.reveals[sample_id]

    def check_run(self):
        self.check_replays()
        self.index_seals()
        self.build_lineage()
        for check in (
            *(self.check_training, self.check_seals, self.check_reads, self.check_audit_draws),
            *(self.check_acknowledgements, self.check_versions, self.check_sessions),
            *(self.check_duplicate_refusals, self.check_ban_reports, self.check_weight_exports),
            *(self.check_suspicions, self.check_inconclusive_audits, self.check_kept_trust),
            *(self.check_final_state, self.check_restore, self.check_audits_before_moves),
            *(self.check_power_losses, self.check_observations),
            *(self.check_races, self.check_published_hashes),
            *(self.measure_bans, self.measure_steps),
        ):
            check()
        check_reservations(self)
        check_votes(self)
        check_inexact_replays(self)

    def check_replays(self):
        """After a change of the rank count, the ranks' parts of a batch together replay it."""
        trainers = self.history.trainers
        ended_steps = {(e["token"], e["version"] - 1) for e in self.events["publish_invoked"]}
        rank_counts = {trainer.get("rank_count") for trainer in trainers.values()}
        for (step, index), batches in group_events(self.events["batch"], "step", "index").items():
            deliveries = defaultdict(list)
            for batch in sorted(batches, key=lambda each: each["rank"]):
                deliveries[batch["token"], batch["invoked_at"]] += batch["samples"]
                self.counts["replayed_batches"] += batch["invoked_at"] is None
            expected = max(deliveries.values(), key=len)
            for (token, invoked_at), samples in deliveries.items():
                may_be_partial = len(rank_counts) > 1 and invoked_at is None
                may_be_partial &= (token, step) not in ended_steps
                if samples != expected and not (
                    may_be_partial and all(sample in expected for sample in samples)
                ):
                    detail = f"batch {step, index} was replayed with other content"
                    self.report_violation("P3d", detail)

    def index_seals(self):
        """Set `seals`: by sample ID, its batch and the earliest call that can have sealed it."""
        self.seals = {}
        calls_by_step = group_events(self.events["seal_invoked"], "step")
        last_calls = {(e["token"], e["rank"]): e for e in self.events["seal_invoked"]}
        for batch in sorted(self.events["batch"], key=lambda each: each["invoked_at"] is None):
            sample_ids = {sample["sample_id"] for sample in batch["samples"]}
            if sample_ids <= self.seals.keys() and batch["invoked_at"] is None:
                continue
            if batch["invoked_at"] is None:
                calls = [c for c in last_calls.values() if c["step"] == batch["step"]]
            else:
                calls = [c for c in calls_by_step[batch["step"]] if c["time"] > batch["invoked_at"]]
            calls = [call for call in calls if sample_ids.issubset(call["sample_ids"])]
            for sample in batch["samples"]:
                if sample["sample_id"] in self.seals:
                    self.report_violation("P2b", f"sample {sample['sample_id']} is sealed twice")
                elif calls and sample["sample_id"] in self.reveals:
                    call = min(calls, key=lambda each: each["time"])
                    self.seals[sample["sample_id"]] = batch, call, sample
                elif not self.parent or sample["sample_id"] in self.reveals:
                    self.report_violation("P3d", f"no learner sealed {sample}")

    def build_lineage(self):
        """Follow `parent_chain` from the newest observed version back to version 0."""
        history = self.history
        observed = self.events["announcement"] + self.events["observation"]
        observed += self.events["final_read"]
        versions = {(event["version"], event["weights_hash"]) for event in observed}
        for event in self.events["publish_returned"] + self.events["session"]:
            versions.add((event["version"], compute_weights_hash(event["chain"])))
        self.version, weights_hash = max(versions, default=(0, None))
        self.weights_hashes, self.lineage = {}, {}
        for version in range(self.version, 0, -1):
            self.weights_hashes[version] = weights_hash
            event = history.publications.get(weights_hash)
            if event is None or event["version"] != version:
                self.report_violation("P3b", f"no learner computed version {version}")
                return
            batches = history.batches[event["token"], version - 1]
            batches = sorted(batches, key=lambda batch: (batch["index"], batch["rank"]))
            samples = self.lineage[version - 1] = [s for b in batches for s in b["samples"]]
            if extend_chain(event["parent_chain"], samples) != event["chain"]:
                self.report_violation("P3d", f"version {version} differs from its batches")
            trainer = history.trainers[event["token"]]
            if not trainer["min_batch_samples"] <= len(samples) <= trainer["max_batch_samples"]:
                self.report_violation("R11", f"step {version - 1} has {len(samples)} samples")
            weights_hash = compute_weights_hash(event["parent_chain"])
        self.weights_hashes[0] = weights_hash
        if self.parent:
            expected = {self.parent.weights_hashes[0]}
        elif self.creation and self.creation["flags"]:
            ended_run = history.runs[self.creation["ended_id"]]
            expected = {ended_run.weights_hashes.get(self.creation["flags"][1])}
        else:
            expected = {compute_weights_hash(e["chain"]) for e in history.events["initial_state"]}
        if weights_hash and weights_hash not in expected:
            self.report_violation("P3b", "the lineage does not start at the expected version 0")

    def check_training(self):
        self.trained, keys = {}, set()
        for step, samples in sorted(self.lineage.items()):
            for sample in samples:
                run, reveal = self.find_reveal(sample["sample_id"], sample["digest"])
                if reveal is None:
                    self.report_violation("P2a", f"no worker sent the bytes of {sample}")
                    continue
                key = reveal["task_id"], reveal["seed"]
                if key in keys:
                    self.report_violation("P2b", f"key {key} is trained on twice")
                keys.add(key)
                self.trained[sample["sample_id"]] = step, sample, reveal
                self.counts["trained"] += run is self
                self.counts["trained_from_the_shipped_worker"] += (
                    run is self and "is_shipped" in reveal
                )
        for sample_id, (batch, _, _) in self.seals.items():
            trained_step = self.trained.get(sample_id, [None])[0]
            if batch["step"] < self.version and trained_step != batch["step"]:
                self.report_violation("P3d", f"sealed sample {sample_id} is not in its step")

    def find_verdict_time(self, sample_id, is_audit, outcomes=("pass",)):
        verdicts = self.verdicts.get(sample_id, ())
        return min((v[0] for v in verdicts if v[1] == is_audit and v[2] in outcomes), default=1e99)

    def check_seals(self):
        history, parts = self.history, defaultdict(lambda: defaultdict(list))
        for sample_id, (batch, call, sample) in self.seals.items():
            reveal, trainer = self.reveals[sample_id], history.trainers[call["token"]]
            step, segments = batch["step"], reveal["segments"]
            expected = [reveal["task_id"], reveal["seed"], segments[0][0], reveal["worker_id"]]
            prompt = f"problem {reveal['problem_index']}"
            if (sample["provenance"], sample["prompt"]) != (expected, prompt):
                self.report_violation("P2a", f"{sample} differs from {reveal}")
            if self.find_verdict_time(sample_id, False) > batch["time"]:
                self.report_violation("P2a", f"{sample} was sealed before a passed rescore")
            if any(v[4] == "no payload" and v[0] < call["time"] for v in self.verdicts[sample_id]):
                self.report_violation("P1a", f"a verifier found no payload of unconsumed {sample}")
            is_audited = self.find_verdict_time(sample_id, True) < batch["time"]
            # An audit does not check the claimed score.
            is_forged = reveal["forgery_kind"] not in (None, "score")
            if sample["is_reexecuted"] and is_forged and is_audited:
                is_audited = is_confirmed_by_faulty_host(self, reveal, True)
                if is_audited:
                    self.report_violation("lenient_host", f"forged {sample} has passed its audit")
            if sample["is_reexecuted"] and not is_audited:
                self.report_violation("P4d", f"{sample} did not pass a verifier's audit")
            if sample_id in call["withheld_ids"] and not is_audited:
                self.report_violation("V25", f"{sample} was withheld, and not re-executed")
            if reveal["forgery_kind"] == "observation":
                self.report_violation("altered_observation", f"{sample} is sealed")
            self.counts["sealed_forgeries"] += reveal["forgery_kind"] is not None
            target_count = sum(n for v, n in segments if 0 <= step - v <= trainer["max_lag"])
            is_too_old = step - segments[0][0] > trainer["max_context_lag"]
            if sample["target_count"] > target_count or not target_count or is_too_old:
                self.report_violation("P2c", f"step {step}: {sample}, {segments}, {trainer}")
            catch = history.find_binding_catch(reveal["name"], call["time"], reveal["leased_at"])
            if catch:
                predicate = "P4c" if catch["source"] == "verdict" else "P4a"
                self.report_violation(predicate, f"sealed at {call['time']}: {reveal}, {catch}")
            group_id, count, mean = sample["group"]
            can_wait = all(step - version != trainer["max_lag"] for version, _ in segments)
            parts[group_id][step, batch["index"], count, mean].append((sample["reward"], can_wait))
        inherited_ids = self.inherited_group_ids = {
            s["group"][0] for k, (_, s, _) in self.trained.items() if k not in self.seals
        }
        check_baselines(self, inherited_ids)
        for group_id, group in parts.items():
            size = sum(map(len, group.values()))
            for (step, _, count, mean), members in group.items():
                rewards = [reward for reward, _ in members]
                is_wrong = count == len(rewards) and abs(sum(rewards) / count - mean) > 1e-9
                if is_wrong or not len(rewards) <= count <= history.settings["group_size"]:
                    self.report_violation("R19", f"group {group_id}: {dict(group)}")
                if count < size and group_id not in inherited_ids:
                    self.counts["split_groups"] += 1
                    same_step = [m for key, each in group.items() if key[0] == step for m in each]
                    if all(can_wait for _, can_wait in same_step) and not history.has_disk_limit:
                        self.report_violation("R20", f"group {group_id}: {dict(group)}")

    def draw_uniform(self, sample_id, purpose=b"audit"):
        """The documents say "a keyed hash of the sample's ID"; this follows cell/state.py."""
        digest = blake3(b"%b/%d/0" % (purpose, sample_id), key=self.secret).digest(8)
        return (int.from_bytes(digest, "little") >> 11) * 2.0**-53

    def list_account_bans(self, account):
        """Return (earliest cause, first catch) of each machine's first ban in this run."""
        history, intervals = self.history, []
        start = min((event["time"] for event in self.events["welcome"][:1]), default=math.inf)
        for name in history.names_by_account[account]:
            if history.catches[name] and min(history.ban_causes[name], default=0) > start:
                intervals.append((min(history.ban_causes[name]), history.catches[name][0]["time"]))
        return intervals

    def check_audit_draws(self):
        history = self.history
        scale = history.settings["verification.probation_count"]
        floor = history.settings.get("verification.min_audit_rate", 0.05)
        assigned_ids = {k for event in self.events["audits_assigned"] for k in event["sample_ids"]}
        all_reveals, self.drawn_ids = group_events(history.events["reveal"], "name"), set()
        for (name, _), reveals in group_events(self.events["reveal"], "name", "worker_id").items():
            account, all_times = reveals[0]["account"], [e["time"] for e in all_reveals[name]]
            bans, times = self.list_account_bans(account), [e["time"] for e in reveals]
            ends = sorted(self.acknowledged_at.get(e["sample_id"], math.inf) for e in reveals)
            drawn = []
            for reveal in reveals:
                sample_id = reveal["sample_id"]
                end = self.acknowledged_at.get(sample_id, math.inf)
                max_credit = history.reputations.get(account, 0) + bisect_left(all_times, end)
                for cause_time, catch_time in bans:
                    if catch_time < reveal["time"]:
                        credit = bisect_left(times, end) - bisect_left(ends, cause_time)
                        max_credit = min(max_credit, credit)
                draw = self.draw_uniform(sample_id)
                is_drawn = draw < max(floor, scale / (scale + max_credit))
                # A volunteer's check of another sample has no draw.
                is_check = (
                    self.records.get(sample_id, {"state": "duplicate"})["state"] == "duplicate"
                )
                if is_drawn and end < math.inf and not is_check:
                    self.drawn_ids.add(sample_id)
                    outcomes = "pass", "doubtful", "error"
                    drawn.append((reveal, end, self.find_verdict_time(sample_id, True, outcomes)))
                if sample_id not in self.seals:
                    continue
                batch, call, _ = self.seals[sample_id]
                self.counts["sealed_and_drawn"] += is_drawn
                if self.find_verdict_time(sample_id, True) < batch["time"]:
                    continue
                if is_drawn:
                    self.report_violation("V5" if draw < floor else "V8", f"no audit of {reveal}")
                if sample_id in assigned_ids:
                    self.report_violation("P2a", f"sealed during its audit: {reveal}")
                if scale and any(end < cause and catch < call["time"] for cause, catch in bans):
                    self.report_violation("V17", f"no audit of {reveal} after bans {bans}")
                for earlier, acknowledged_at, resolved_at in drawn[-30:]:
                    if (
                        acknowledged_at < reveal["time"]
                        and resolved_at > batch["time"]
                        and not self.possible_window.is_stale(earlier, end, AUDIT_GRACE_VERSIONS)
                        and not history.may_be_lifted(name, earlier["time"], reveal["time"])
                    ):
                        self.report_violation("V3", f"{reveal} overtook the audit of {earlier}")

    @cached_property
    def check_intervals(self):
        """By account, the intervals in which cell 0 had a pending audit or suspected rescore.

        One ends at the reply that decides it or leaves it undecided, or else at its last assignment
        or verdict. A drawn audit without any ends with its grace period.
        """
        last_times, end_times, suspicion_times = defaultdict(float), self.check_ends, {}
        for event in self.events["audits_assigned"]:
            last_times.update(((key, True), event["time"]) for key in event["sample_ids"])
        for event in self.events["report_invoked"] + self.events["report_returned"]:
            for sample_id, is_audit, outcome, *_ in event["verdicts"]:
                key = sample_id, is_audit
                last_times[key] = max(last_times[key], event["time"])
                if outcome == "suspected":
                    suspicion_times.setdefault(key, event["time"])
        for sample_id in self.drawn_ids:
            last_times.setdefault((sample_id, True), self.find_grace_end_time(sample_id))
        intervals = defaultdict(list)
        for key, last_time in last_times.items():
            (sample_id, is_audit), reveal = key, self.find_reveal(key[0], "")[1]
            if reveal and sample_id < SAMPLE_IDS_PER_CELL and (is_audit or key in suspicion_times):
                start = reveal["time"] if is_audit else suspicion_times[key]
                start = max(start, self.restore["invoked_at"]) if self.restore else start
                intervals[reveal["account"]].append((start, end_times.get(key, last_time)))
        return intervals

    def find_grace_end_time(self, sample_id):
        window = self.certain_window
        last_version = self.reveals[sample_id]["segments"][0][0] + AUDIT_GRACE_VERSIONS
        count = min(bisect_right(window.min_first_versions, last_version), len(window.times))
        return window.times[count - 1]

    @cached_property
    def check_ends(self):
        """By (sample_id, is_audit), the time at which the returned votes have ended the check."""
        end_times, votes_by_key = {}, defaultdict(list)
        for event in self.events["report_returned"]:
            for sample_id, is_audit, outcome, *_ in event["verdicts"]:
                votes = votes_by_key[sample_id, is_audit]
                votes.append((event["host"], outcome))
                counts = Counter(votes)
                passing = {host for host, each in counts if each == "pass"}
                abstaining = {
                    host
                    for (host, each), count in counts.items()
                    if each == "doubtful" or (each == "error" and count >= MAX_ERROR_COUNT)
                }
                is_undisputed = passing and all(each in ("pass", "error") for _, each in counts)
                if outcome == "fail" or is_undisputed or QUORUM in (len(passing), len(abstaining)):
                    end_times.setdefault((sample_id, is_audit), event["time"])
        return end_times

    def check_audits_before_moves(self):
        """A machine enters another cell only after its audits and mismatches have verdicts."""
        arrival_times = defaultdict(dict)
        for event in self.events["welcome"]:
            if cell_index := event["worker_id"] // WORKER_IDS_PER_CELL:
                arrival_times[event["account"]].setdefault(cell_index, event["time"])
        loss_times = {e["cell"]: e["started_at"] for e in self.history.events["abandonment"]}

        def find_arrival_time(sample_id):
            """The accounts of an abandoned cell return to cell 0, and may then move again."""
            reveal = self.reveals.get(sample_id) if sample_id < SAMPLE_IDS_PER_CELL else None
            arrivals = arrival_times[reveal["account"]].items() if reveal else ()
            times = (t for key, t in arrivals if reveal["time"] <= loss_times.get(key, math.inf))
            return min(times, default=None)

        for sample_id in {key for e in self.events["audits_assigned"] for key in e["sample_ids"]}:
            if (arrived_at := find_arrival_time(sample_id)) is not None:
                self.counts["audits_before_a_move"] += 1
                if not any(v[1] and v[0] < arrived_at for v in self.verdicts.get(sample_id, ())):
                    reveal = self.reveals[sample_id]
                    self.report_violation("C7", f"a move ends during the audit of {reveal}")
        for event in self.events["suspicion_returned"]:
            arrived_at = find_arrival_time(event["sample_id"])
            if arrived_at is not None and event["time"] < arrived_at:
                self.counts["suspicions_before_a_move"] += 1
                if self.is_awaiting_confirmation(event, arrived_at):
                    self.report_violation("C7", f"a move ends before the confirmation of {event}")

    def is_awaiting_confirmation(self, suspicion, at_time):
        """Return False if other votes, a ban or the disk limit may have ended the check."""
        sample_id, is_audit = suspicion["sample_id"], suspicion["is_audit"]
        history, reveal = self.history, self.reveals[sample_id]
        outcomes = [v[2] for v in self.verdicts[sample_id] if v[1] == is_audit and v[0] < at_time]
        has_ban = any(
            reveal["leased_at"] - 15 < caused_at < at_time
            for name in history.names_by_account[reveal["account"]]
            for caused_at in history.ban_causes[name]
        )
        is_open = "suspected" in outcomes and "fail" not in outcomes
        other_vote_count = sum(
            1 / MAX_ERROR_COUNT if each == "error" else each != "suspected" for each in outcomes
        )
        can_end = history.has_disk_limit and self.possible_window.is_stale(reveal, at_time)
        return is_open and other_vote_count < QUORUM and not has_ban and not can_end

    def list_seals_by_name(self):
        seals = defaultdict(list)
        for sample_id, (batch, call, _) in self.seals.items():
            reveal = self.reveals[sample_id]
            seals[reveal["name"]].append((call["time"], batch["time"], reveal))
        return seals

    def check_suspicions(self):
        """A first mismatch holds its worker's samples, and a true one ends in a ban."""
        history, seals, unbanned_names = self.history, self.list_seals_by_name(), set()
        end_time = max((event["time"] for event in self.events["batch"]), default=0)
        for event in self.events["suspicion_returned"]:
            sample_id, is_audit, start = event["sample_id"], event["is_audit"], event["time"]
            reveal = self.get_checked_reveal(sample_id)
            name, margin = reveal["name"], AUDIT_GRACE_VERSIONS * is_audit
            self.counts["true_suspicions" if reveal["forgery_kind"] else "false_suspicions"] += 1
            causes = [t for t in history.ban_causes[name] if t > reveal["leased_at"] - 15]
            # A confirmation that may precede the mismatch has ended the check.
            votes = self.votes[sample_id, is_audit]
            is_late = any(v.time < start and is_confirming(v, reveal, is_audit) for v in votes)
            end = start if is_late else min([find_quorum_time(votes), *causes])
            for invoked_at, returned_at, sealed in seals[name]:
                # The check outlives its sample, unless the disk limit evicts its weights.
                stale_at = returned_at if history.has_disk_limit else start
                is_pending = start < invoked_at and returned_at < end
                if is_pending and not self.possible_window.is_stale(reveal, stale_at, margin):
                    self.report_violation("suspicion_hold", f"{sealed} is sealed during {event}")
            expected_kinds = ("tokens", "version") if is_audit else ("score",)
            is_proof = reveal["forgery_kind"] in expected_kinds and start < end_time - 20
            # Two votes do not suffice, since `verifier clear` or their age may have voided one.
            is_caught = history.catches[name] or (causes and history.lifts[name])
            is_recent = any(cause > end_time - 20 for cause in causes)
            if (
                is_proof
                and not (causes and (is_caught or is_recent))
                and name not in unbanned_names
            ):
                detail = f"no ban follows {self.verdicts[sample_id]} of {reveal}"
                is_known = is_confirmed_by_faulty_host(self, reveal, is_audit)
                self.report_violation("lenient_host" if is_known else "missing_ban", detail)
                if not is_known:
                    unbanned_names.add(name)

    def check_inconclusive_audits(self):
        """V10: a rejected audit has every waiting later sample of its worker re-executed."""
        seals = self.list_seals_by_name()
        for sample_id, record in self.records.items():
            if record["state"] != "rejected" or sample_id not in self.acknowledged_at:
                continue
            # An audit that starts after the acknowledgement does not hold verified samples.
            if self.draw_uniform(sample_id) >= 0.05:
                continue
            doubted_at = self.find_verdict_time(sample_id, True, ("doubtful",))
            if doubted_at >= self.find_verdict_time(sample_id, True) or any(
                not v[1] and v[2] != "pass" for v in self.verdicts[sample_id]
            ):
                continue
            for _, returned_at, later in seals[self.reveals[sample_id]["name"]]:
                key = later["sample_id"]
                if (
                    self.acknowledged_at[sample_id] < later["time"]
                    and self.acknowledged_at.get(key, math.inf) < doubted_at
                ):
                    self.counts["sealed_after_an_inconclusive_audit"] += 1
                    if self.find_verdict_time(key, True) > returned_at:
                        self.report_violation("V10", f"no audit of {later} after {sample_id}")

    @cached_property
    def previous_run(self):
        return self.parent or (self.creation and self.history.runs[self.creation["ended_id"]])

    @cached_property
    def probation_names(self):
        """The workers that may start this run on probation, after a check that ended undecided."""
        if not (run := self.previous_run):
            return set()
        event = self.restore["backup"] if self.restore else self.creation
        start, end = event["invoked_at"], event["returned_at"]
        return {
            name
            for name in {*run.probation_names, *run.reveals_by_name}
            if run.find_probation_end(name) > start or run.list_pending_checks(name, start, end)
        }

    def list_pending_checks(self, name, start, end):
        """Return the worker's reveals whose audit or suspicion may be open between the times."""
        floor = self.history.settings.get("verification.min_audit_rate", 0.05)
        return [
            reveal
            for reveal in self.reveals_by_name[name]
            if reveal["time"] < end
            and (key := reveal["sample_id"]) not in self.unaudited_ids
            # A report takes effect some time after its invocation.
            and self.find_verdict_time(key, True) > start - 1
            and self.draw_uniform(key) < floor
        ] + [
            self.reveals[key]
            for key, is_audit in self.suspected_checks
            if key in self.reveals and self.reveals[key]["name"] == name
            if self.reveals[key]["time"] < end
            and self.check_ends.get((key, is_audit), math.inf) > start
        ]

    @cached_property
    def suspected_checks(self):
        return {
            (key, v[1]) for key, each in self.verdicts.items() for v in each if v[2] == "suspected"
        }

    def find_probation_end(self, name):
        """Return the time of the first pass, up to which all of its samples may be audited."""
        if name not in self.probation_names:
            return -math.inf
        keys = ((reveal["sample_id"], True) for reveal in self.reveals_by_name[name])
        return min((self.check_ends.get(key, math.inf) for key in keys), default=math.inf)

    @cached_property
    def names_by_group(self):
        """A group has consecutive task IDs; this follows cell/state.py."""
        names = defaultdict(set)
        for reveal in self.reveals.values():
            names[reveal["task_id"] // self.history.settings["group_size"]].add(reveal["name"])
        return names

    @cached_property
    def reveals_by_name(self):
        return group_events(self.reveals.values(), "name")

    @cached_property
    def unaudited_ids(self):
        """The samples that were sealed without an audit, and so were not drawn."""
        assigned_ids = {key for e in self.events["audits_assigned"] for key in e["sample_ids"]}
        samples = (sample for batch in self.events["batch"] for sample in batch["samples"])
        return {each["sample_id"] for each in samples if not each["is_reexecuted"]} - assigned_ids

    def list_trusted_reveals(self):
        """By name, the reveals of honest workers with a high reputation and no account ban."""
        history, run, reveals_by_name = self.history, self, {}
        floor = history.settings.get("verification.min_audit_rate", 0.05)
        min_reputation = history.settings["verification.probation_count"] / floor
        # Each end of a run with a pending audit deducts less than `min_reputation`.
        deduction_counts = Counter()
        while run:
            deduction_counts.update(run.probation_names)
            run = run.previous_run
        forger_names = {e["name"] for e in history.events["reveal"] if e["forgery_kind"]}
        for (name, account), reveals in group_events(
            self.events["reveal"], "name", "account"
        ).items():
            reputation = history.reputations.get(account, 0)
            if name in forger_names or reputation <= min_reputation * (1 + deduction_counts[name]):
                continue
            causes = [t for n in history.names_by_account[account] for t in history.ban_causes[n]]
            end = min(causes, default=math.inf) - 30
            if reveals[0]["time"] < end:
                reveals_by_name[name] = [reveal for reveal in reveals if reveal["time"] < end]
        return reveals_by_name

    def find_trust_exception(self, reveal):
        """Return the key of exceptions.py that explains audits above the rate up to `reveal`."""
        history, at_time = self.history, reveal["time"]
        # The ban of an unknown account costs all of the abandoned cell's their reputation.
        names = history.names_by_account[reveal["account"]]
        if names & history.abandoned_names and history.follows_abandonment(at_time):
            return "trust_lost_with_a_cell"
        if history.has_disk_limit and self.list_pending_checks(reveal["name"], 1e98, at_time):
            return "trust_lost_at_the_disk_limit"
        return None

    def list_contradicted_ids(self):
        """A volunteer's check and its sample are both audited if their generations differ."""
        if not self.history.settings.get("verification.checker_rate"):
            return set()
        reveals = (reveal for reveal in self.reveals.values() if len(reveal["segments"]) == 1)
        return {
            reveal["sample_id"]
            for others in group_events(reveals, "task_id", "seed").values()
            for reveal in others
            if any(
                e["segments"] == reveal["segments"]
                and (
                    e["content_digest"] != reveal["content_digest"]
                    or (
                        e["digest"] != reveal["digest"] and e["forgery_kind"] not in (None, "score")
                    )
                )
                for e in others
            )
        }

    def is_audited_for_ban(self, reveal, assigned_at):
        """A ban re-executes all unconsumed samples of its account, however old they are."""
        seal = self.seals.get(reveal["sample_id"])
        end = min(assigned_at, seal[0]["time"] if seal else math.inf)
        names = self.history.names_by_account[reveal["account"]]
        return any(t < end for name in names for t in self.history.ban_causes[name])

    def check_kept_trust(self):
        """An honest worker with a high reputation stays at the floor, if its account has no ban."""
        extra_ids, spare_ids, assigned_times = set(), set(), {}
        floor = self.history.settings.get("verification.min_audit_rate", 0.05)
        for event in self.events["audits_assigned"]:
            sample_ids = event["sample_ids"]
            queued_count = len(sample_ids) - event.get("spare_count", 0)
            # The repeat of a spare audit, and its further votes, are assigned from the queue.
            extra_ids.update(
                key
                for key in sample_ids[:queued_count]
                if key not in spare_ids
                or self.find_verdict_time(key, True, (*DISPUTING_OUTCOMES, "pass")) > event["time"]
            )
            spare_ids.update(sample_ids[queued_count:])
            for key in sample_ids[:queued_count]:
                assigned_times.setdefault(key, event["time"])
        extra_ids -= {key for event in self.events["seal_invoked"] for key in event["withheld_ids"]}
        contradicted_ids = extra_ids & self.list_contradicted_ids()
        self.counts["audits_of_contradicted_samples"] += len(contradicted_ids)
        extra_ids -= contradicted_ids
        for name, reveals in self.list_trusted_reveals().items():
            self.counts["trusted_workers"] += 1
            probation_end = self.find_probation_end(name)
            indexes = [
                index
                for index, reveal in enumerate(reveals)
                if reveal["sample_id"] in extra_ids
                and reveal["time"] > probation_end
                and self.draw_uniform(reveal["sample_id"]) >= floor
                and not self.is_audited_for_ban(reveal, assigned_times[reveal["sample_id"]])
            ]
            self.counts["unexplained_audits"] += len(indexes)
            # The probation explains the first audits that a forfeit would cause.
            audit_count = FORFEIT_AUDIT_COUNT // (4 if name in self.probation_names else 1)
            first_index = find_audit_burst(indexes, audit_count)
            if first_index is None:
                continue
            last_index = indexes[indexes.index(first_index) + audit_count - 1]
            if exception := self.find_trust_exception(reveals[last_index]):
                self.counts[exception] += 1
            else:
                detail = f"{name} is audited above its rate from {reveals[first_index]}"
                self.report_violation("lost_trust", detail)

    def is_state_justified(self, run, reveal, record, read):
        sample_id, state = reveal["sample_id"], record["state"]
        if state == "consumed":
            is_trained = self.trained.get(sample_id, [None])[0] == record["step"]
            is_readable = sample_id not in read["unreadable_ids"]
            return is_readable and (is_trained or record["step"] >= self.version)
        if state == "expired":
            return run is not self or self.possible_window.is_stale(reveal, read["time"])
        if state == "excluded":
            causes = [t for t in self.history.ban_causes[reveal["name"]] if t < read["time"]]
            # A delayed or forwarded ban takes effect some time after its invocation.
            return max(causes, default=0) > reveal["leased_at"] - 60
        if state == "duplicate":
            return run.key_counts[reveal["task_id"], reveal["seed"]] > 1
        if state == "rejected":
            outcomes = [v[2] for v in run.verdicts.get(sample_id, ()) if v[0] < read["time"]]
            return "doubtful" in outcomes or outcomes.count("error") >= 3
        return state in LIVE_STATES and sample_id not in read["unreadable_ids"]

    def report_lost_sample(self, sample_id, read, detail):
        """It is also P1c if `read` is among those after a power loss."""
        self.report_violation("P1a", detail)
        for loss in self.events["power_loss"]:
            is_in_cell = loss["cell"] == sample_id // SAMPLE_IDS_PER_CELL
            if is_in_cell and loss["started_at"] < read["time"] < loss["time"]:
                self.report_violation("P1c", detail)

    def list_read_ids(self, start, end):
        """Return the acknowledged samples that were read between the times, and after that."""
        return {
            sample_id
            for read in self.events["sample_read"]
            if start < read["invoked_at"] and read["time"] < end
            for sample_id, _ in read["records"]
            if self.acknowledged_at.get(sample_id, math.inf) < read["invoked_at"]
        }

    def check_power_losses(self):
        """A loss shows in the reads after it, or as a sample ID that is given out again."""
        for loss in self.events["power_loss"]:
            due_ids = [
                key
                for key, at_time in self.acknowledged_at.items()
                if at_time < loss["started_at"] and key // SAMPLE_IDS_PER_CELL == loss["cell"]
            ][-POWER_LOSS_READ_COUNT:]
            self.counts["power_losses"] += 1
            self.counts["acknowledged_within_2_s_of_a_power_loss"] += sum(
                self.acknowledged_at[key] > loss["started_at"] - 2 for key in due_ids
            )
            if unread_ids := {*due_ids} - self.list_read_ids(loss["started_at"], loss["time"]):
                self.report_violation(
                    "unread_sample", f"{[*unread_ids][:5]} are not read in {loss}"
                )
        for sample_id, reveals in group_events(self.events["reveal"], "sample_id").items():
            if len(reveals) > 1:
                self.report_violation("P1a", f"sample {sample_id} has several reveals: {reveals}")

    def check_reads(self):
        self.records, read_times = {}, {}
        for read in self.events["sample_read"]:
            self.counts["consumed_payload_reads"] += read.get("consumed_payload_count", 0)
            for sample_id, record in read["records"]:
                previous = self.records.get(sample_id)
                if not (record and record["state"] not in ("leased", "committed", "abandoned")):
                    if self.acknowledged_at.get(sample_id, math.inf) < read["invoked_at"]:
                        detail = f"sample {sample_id} reads as {record}"
                        self.report_lost_sample(sample_id, read, detail)
                    continue
                self.counts["sample_reads"] += 1
                run, reveal = self.find_reveal(sample_id, record["digest"])
                if reveal is None or not self.is_state_justified(run, reveal, record, read):
                    detail = f"{sample_id} at {read['time']}: {record} {reveal}"
                    self.report_lost_sample(sample_id, read, detail)
                    continue
                if previous and previous["state"] not in LIVE_STATES:
                    is_later = read_times[sample_id] < read["invoked_at"]
                    if is_later and previous["state"] != record["state"]:
                        self.report_violation("L13", f"{sample_id}: {previous}, then {record}")
                    continue
                self.records[sample_id], read_times[sample_id] = record, read["time"]
                if record["state"] in LIVE_STATES:
                    self.check_freshness(
                        reveal, read["invoked_at"], read["time"], "reads as waiting"
                    )
                    self.check_exclusion(reveal, read)
                elif run is self:
                    self.counts[f"state_{record['state']}"] += 1
                    if record["state"] == "rejected" and not reveal["forgery_kind"]:
                        detail = f"honest {reveal} is rejected: {self.verdicts[sample_id]}"
                        self.report_violation("honest_rejection", detail)

    def find_commit_time(self, batch, reveal):
        """Outside cell 0, a read may precede the cell's knowledge of a commit in the root."""
        is_remote = reveal["sample_id"] >= SAMPLE_IDS_PER_CELL
        commits = self.commits[batch["step"], batch["index"]] if is_remote else ()
        return min((event["time"] for event in commits), default=math.inf)

    def check_exclusion(self, reveal, read):
        """A sample that `read` shows as unconsumed after its worker's ban is never trained on."""
        seal = self.seals.get(reveal["sample_id"])
        if seal and seal[0]["time"] > read["time"]:
            name, leased_at = reveal["name"], reveal["leased_at"]
            catch = self.history.find_binding_catch(name, read["invoked_at"], leased_at)
            if catch and catch["time"] < self.find_commit_time(seal[0], reveal):
                detail = f"sample {reveal['sample_id']} is sealed at {seal[0]['time']}"
                self.report_violation("B8", f"{detail}, but was unconsumed after {catch}")

    def list_max_lags(self, start, end):
        """Return the `max_lag` of each trainer whose session may be open between the times."""
        sessions, max_lags = self.events["session"], []
        own_sessions = {session["token"]: session for session in sessions}
        known_tokens = {session["token"] for session in self.history.events["session"]}
        for token, trainer in self.history.trainers.items():
            if own := own_sessions.get(token):
                opened_at = own["invoked_at"]
                successors = [each for each in sessions if each["epoch"] > own["epoch"]]
            elif token not in known_tokens:
                opened_at = trainer["time"]
                successors = [each for each in sessions if each["invoked_at"] > opened_at]
            else:
                continue
            if opened_at < end and all(each["time"] > start for each in successors):
                max_lags.append(trainer["max_lag"])
        return max_lags

    def may_be_readmitted(self, reveal, at_time, returned_at):
        """A raised `max_lag` admits a sample that was stale by it alone, if it is revealed later.

        An acknowledged sample that has been stale stays so.
        """
        window, segments = self.certain_window, reveal["segments"]
        index = bisect_left(window.times, at_time)
        if segments[0][0] < window.min_first_versions[index]:
            return False
        stale_at = max(point[0] for point in window.points[:index] if segments[-1][0] < point[1])
        start = max(stale_at, reveal["time"])
        end = min(returned_at, self.acknowledged_at.get(reveal["sample_id"], math.inf))
        min_lag = window.versions[bisect_right(window.times, start)] - segments[-1][0]
        return start < end and any(lag >= min_lag for lag in self.list_max_lags(start, end))

    def check_freshness(self, reveal, at_time, returned_at, description):
        if not self.certain_window.is_stale(reveal, at_time):
            return
        if self.may_be_readmitted(reveal, at_time, returned_at):
            self.counts["readmitted_by_raised_lag"] += 1
        else:
            self.report_violation("P2d", f"stale {reveal} {description} at {at_time}")

    def is_lost_with_cell(self, refusal):
        """Whether another cell has refused a lease of a cell that was abandoned by then."""
        cell_index = (refusal["sample_id"] or 0) // SAMPLE_IDS_PER_CELL
        # The `invoked_at` of both events is the start of their connection.
        return any(
            event["cell"] == cell_index and event["time"] < refusal["time"]
            for event in self.history.events["abandonment"]
        ) and any(
            (event["name"], event["invoked_at"]) == (refusal["name"], refusal["invoked_at"])
            and event["worker_id"] // WORKER_IDS_PER_CELL != cell_index
            for event in self.events["welcome"]
        )

    def check_acknowledgements(self):
        self.counts["acknowledged"] += len(self.acknowledged_at)
        self.counts["repeated_acks"] += len(self.events["acknowledged"]) - len(self.acknowledged_at)
        for sample_id, reveal in self.reveals.items():
            self.counts["stale_reveals"] += self.certain_window.is_stale(reveal, reveal["time"])
            acknowledged_at = self.acknowledged_at.get(sample_id, math.inf)
            if acknowledged_at < math.inf:
                self.check_freshness(reveal, reveal["time"], acknowledged_at, "is acknowledged")
            for outage in self.history.events["outage"]:
                is_in_cell = outage["cell"] == sample_id // SAMPLE_IDS_PER_CELL
                if is_in_cell and outage["started_at"] < reveal["time"] < outage["time"]:
                    self.counts["reveals_without_quorum"] += 1
                    if acknowledged_at < outage["time"]:
                        self.report_violation("P5a", f"{reveal} is acknowledged in {outage}")
        retryable = "unavailable", "rate_limited", "not_committed", "banned", "unknown_session"
        unreserved_ids = {event["sample_id"] for event in self.events["unreserved_reveal"]}
        for event in self.events["refusal"]:
            # A repeat of such a reveal may arrive after the release of its lease.
            is_expected = event["reason"] in ("wrong_weights", "unknown_lease")
            if is_expected and event["sample_id"] in unreserved_ids:
                self.counts["refusals_of_unreserved_reveals"] += 1
                continue
            # The shipped worker sends its outbox to the cell that admits it next.
            if event["reason"] == "unknown_lease" and self.is_lost_with_cell(event):
                self.counts["refused_leases_of_abandoned_cells"] += 1
                continue
            is_retry = self.acknowledged_at.get(event["sample_id"], math.inf) < event["time"]
            if is_retry and event["reason"] not in retryable:
                self.report_violation("L2", f"the retry of an acknowledged sample got {event}")
            elif event["reason"] not in (*retryable, "stale", "duplicate", "other_cell"):
                self.report_violation("G7", f"a valid request got {event}")

    def check_races(self):
        """Of a sample's two commitments, only that of its kept reveal is acknowledged."""
        self.counts["commitment_races"] += sum(e.get("has_rival", 0) for e in self.events["reveal"])
        self.counts["reservation_races"] += sum(e["count"] for e in self.events["reservation_race"])
        for event in (each for each in self.events["acknowledged"] if "variant" in each):
            if event["variant"] != self.reveals.get(event["sample_id"], {}).get("variant"):
                self.report_violation("P2a", f"a second commitment is acknowledged: {event}")

    def check_published_hashes(self):
        """An inexact replay gives no version, nor its checkpoint, a second weights hash."""
        events = [
            {"published_hash": event["weights_hash"]} | event
            for others in self.events.values()
            for event in others
            if event.get("weights_hash")
        ]
        for version, others in group_events(events, "version").items():
            if len({event["published_hash"] for event in others}) > 1:
                kinds = {event["published_hash"]: event["kind"] for event in others}
                self.report_violation("P3b", f"version {version} has the hashes {kinds}")

    def check_duplicate_refusals(self):
        """A `duplicate` refusal needs another reveal of the task, or failures that closed it."""
        leases = {
            lease[0]: lease[:3] for event in self.events["grant"] for lease in event["leases"]
        }
        lease_counts = Counter(task_id for _, task_id, _ in leases.values())
        failed_indexes = {event["problem_index"] for event in self.events["failed_lease"]}
        reveals = group_events(self.reveals.values(), "task_id")
        max_attempts = self.history.settings.get("max_attempts", 3)
        self.counts["failed_leases"] += len(self.events["failed_lease"])
        self.counts["acknowledged_from_lost_leases"] += sum(
            not reveal["is_held"] and key in self.acknowledged_at
            for key, reveal in self.reveals.items()
        )
        for event in self.events["refusal"]:
            if event["reason"] != "duplicate" or event["sample_id"] not in leases:
                continue
            self.counts["duplicate_refusals"] += 1
            sample_id, task_id, problem_index = leases[event["sample_id"]]
            has_winner = any(
                other["sample_id"] != sample_id and other["time"] < event["time"]
                for other in reveals[task_id]
            )
            may_be_closed = problem_index in failed_indexes or lease_counts[task_id] >= max_attempts
            # A ban abandons the worker's leases, and a restored task has earlier failures.
            is_abandoned = self.history.ban_causes[event["name"]]
            if not (has_winner or may_be_closed or is_abandoned or self.parent):
                self.report_violation("L49", f"task {task_id} has no other reveal: {event}")

    def check_weight_exports(self):
        for event in self.events["weights_export"]:
            self.counts["weight_exports"] += 1
            if event["weights_hash"] is None:
                self.report_violation("T16", f"the backup's checkpoint {event['version']} is lost")
            elif event["weights_hash"] != self.weights_hashes.get(event["version"]):
                self.report_violation("O38", f"the export is not on the lineage: {event}")

    def check_versions(self):
        connection_versions, worker_versions = {}, {}
        for event in self.events["announcement"]:
            version, connection = event["version"], (event["name"], event["connected_at"])
            if event["manifest_run_id"] != self.run_id:
                self.report_violation("T18", f"the manifest and the challenge differ: {event}")
            elif self.weights_hashes.get(version) != event["weights_hash"]:
                self.report_violation("P3b", f"announced version {version} is not on the lineage")
            if version < connection_versions.get(connection, -1):
                self.report_violation("P3a", f"the version decreased on one connection: {event}")
            if connection not in connection_versions and event["name"] in worker_versions:
                self.counts["reconnections"] += 1
                # protocol.md tells a worker to ignore these; see `check_observations`.
                self.counts["reconnections_to_older_version"] += (
                    version < worker_versions[event["name"]]
                )
            connection_versions[connection] = version
            worker_versions[event["name"]] = max(version, worker_versions.get(event["name"], 0))

    def check_observations(self):
        """P3a for the shipped worker, across its connections and processes."""
        for (_, stage), events in group_events(self.events["observation"], "name", "stage").items():
            self.counts[f"versions_{stage}"] += len(events)
            self.counts[f"restarts_between_versions_{stage}"] += sum(
                first["process_id"] != second["process_id"] for first, second in pairwise(events)
            )
            for first, second in pairwise(events):
                if second["version"] < first["version"]:
                    self.report_violation("P3a", f"{second} follows {first}")
            for event in events:
                if self.weights_hashes.get(event["version"]) != event["weights_hash"]:
                    self.report_violation("P3b", f"{event} is not on the lineage")

    def check_sessions(self):
        published = [event for event in self.events["publish_returned"] if not event["is_replay"]]
        for event in published:
            if self.weights_hashes.get(event["version"]) != compute_weights_hash(event["chain"]):
                self.report_violation("P3b", f"published version {event['version']} is lost")
        epochs = {session["token"]: session["epoch"] for session in self.events["session"]}
        for session in self.events["session"]:
            self.counts["trainer_sessions"] += 1
            earlier = [event for event in published if event["time"] < session["invoked_at"]]
            expected = max((e["version"] for e in earlier if e["has_checkpoint"]), default=0)
            expected = max([expected, *(e.get("awaited_checkpoint_version", 0) for e in earlier)])
            weights_hash = self.weights_hashes.get(session["version"])
            if (
                session["version"] < expected
                or session["latest_version"] < max((e["version"] for e in earlier), default=0)
                or {compute_weights_hash(session["chain"]), session["weights_hash"]}
                != {weights_hash}
            ):
                self.report_violation("P3c", f"{session}; expected checkpoint {expected} or later")
            for event in published + self.events["batch"]:
                is_later = (event["invoked_at"] or 0) > session["time"]
                if is_later and epochs[event["token"]] < session["epoch"]:
                    self.report_violation("P3e", f"a fenced learner completed a {event['kind']}")

    def compute_credit_bounds(self):
        """Return the least and the greatest sample credit of each account after this run."""
        least, greatest, run = Counter(), Counter(), self
        while run.parent:
            run = run.parent
        if run.creation:
            least, greatest = self.history.runs[run.creation["ended_id"]].compute_credit_bounds()
        accounts = {key: reveal["account"] for key, (_, _, reveal) in self.trained.items()}
        accounts |= {key: self.reveals[key]["account"] for key in self.seals}
        least = least + Counter(v for k, v in accounts.items() if not self.history.is_abandoned(k))
        for call in [] if self.final else self.events["seal_invoked"]:
            if call["step"] >= self.version:
                accounts |= {key: self.reveals[key]["account"] for key in call["sample_ids"]}
        return least, greatest + Counter(accounts.values())

    def check_final_state(self):
        if self.final is None:
            return
        history, rows = self.history, self.final["export"]
        if self.final["version"] != self.version:
            self.report_violation("P3b", f"the final version is {self.final['version']}")
        lost_ids = {*filter(history.is_abandoned, {*self.acknowledged_at, *self.trained})}
        trained_ids = self.trained.keys() - lost_ids
        if missing_ids := self.acknowledged_at.keys() - self.records.keys() - lost_ids:
            self.report_violation("P1a", f"no record of samples {sorted(missing_ids)[:5]}")
        consumed_ids = {key for key, r in self.records.items() if r["state"] == "consumed"}
        if difference := (consumed_ids - lost_ids) ^ trained_ids:
            self.report_violation("P3d", f"consumed and trained differ: {sorted(difference)[:5]}")
        if sorted(row["sample_id"] for row in rows) != sorted(trained_ids):
            self.report_violation("O36", f"{len(rows)} rows for {len(trained_ids)} samples")
        active = [ban for ban in self.final["bans"] if not ban["is_lifted"]]
        banned_names = {history.names_by_key[ban["public_key"]] for ban in active}
        for row in (row for row in rows if row["sample_id"] in self.trained):
            step, sample, reveal = self.trained[row["sample_id"]]
            expected = reveal | sample | {"step": step, "version": reveal["segments"][0][0]}
            expected["is_worker_banned"] = reveal["name"] in banned_names
            optional_keys = ["content_digest"] if reveal["run_id"] != self.run_id else []
            if "retention.disk_limit_mb" in history.settings:
                optional_keys = ["content_digest", "seed", "digest"]
            # A row without tokens has no observations either.
            optional_keys += ["observations"] * (not row["content_digest"])
            if any(v != expected[k] and (v or k not in optional_keys) for k, v in row.items()):
                differences = {k: (v, expected[k]) for k, v in row.items() if v != expected[k]}
                detail = f"sample {row['sample_id']} has (exported, expected) {differences}"
                self.report_violation("O36", detail)
        for first_step, sample_ids in self.final.get("range_exports", ()):
            if sorted(sample_ids) != sorted(
                k for k in trained_ids if self.trained[k][0] >= first_step
            ):
                self.report_violation("O36", f"the export from step {first_step} has other rows")
        least, greatest = self.compute_credit_bounds()
        credits = {account["name"]: account["consumed_count"] for account in self.final["accounts"]}
        for name in credits.keys() | least.keys():
            if not least[name] <= credits.get(name, 0) <= greatest[name]:
                detail = f"{name} has {credits.get(name)}; expected {least[name]}..{greatest[name]}"
                self.report_violation("W7", detail)
        for name in history.catch_times.keys() - banned_names:
            catch = history.find_binding_catch(name, self.final["invoked_at"], math.inf)
            # An abandoned cell's ban is listed only once its machine has returned.
            if catch and (name not in history.abandoned_names or catch["cell"] == 0):
                self.report_violation("P4b", f"`ban list` lacks {name}, caught by {catch}")

    def check_ban_reports(self):
        """A report concerns a public key, so it covers the machine's IDs in all cells."""
        for command in self.events["command"]:
            if command["action"] != "report":
                continue
            if command["code"]:
                if self.final and command["invoked_at"] > self.final["invoked_at"]:
                    self.report_violation("O13", f"the report fails without a fault: {command}")
                continue
            self.counts["ban_reports"] += 1
            report = command["output"]
            name = self.history.names_by_key[report["public_key"]]
            # Later steps may have samples from after a lift of the ban.
            max_step = math.inf if report["is_lifted"] else report["version"]
            steps = [s for s, _, r in self.trained.values() if r["name"] == name and s <= max_step]
            self.check_clean_checkpoints(command, name, min(steps, default=math.inf))
            if self.final is None or self.history.may_be_lifted(name, command["time"], math.inf):
                continue
            lost_ids = set()
            if self.history.follows_abandonment(command["time"]):
                lost_ids = {*filter(self.history.is_abandoned, {*self.records, *self.trained})}
            counts = Counter(
                str(step + 1)
                for key, (step, _, reveal) in self.trained.items()
                if reveal["name"] == name and step <= max_step and key not in lost_ids
            )
            excluded_ids = sorted(
                key
                for key, record in self.records.items()
                if record["state"] == "excluded"
                and key not in lost_ids
                and self.find_reveal(key, record["digest"])[1]["name"] == name
            )
            if (report["excluded_sample_ids"], report["consumed_counts"]) != (excluded_ids, counts):
                self.report_violation("O13", f"{report}; expected {excluded_ids} and {counts}")

    def find_start_point(self):
        """Return the (run, version) that `--from-version` made version 0, or None."""
        if self.parent:
            return self.parent.find_start_point()
        if self.creation and self.creation["flags"]:
            return self.history.runs[self.creation["ended_id"]], self.creation["flags"][1]
        return None

    def count_inherited_samples(self):
        """By worker name, the samples of earlier runs that went into this run's version 0."""
        if (start_point := self.find_start_point()) is None:
            return Counter()
        run, version = start_point
        names = (reveal["name"] for step, _, reveal in run.trained.values() if step < version)
        return Counter(names) + run.count_inherited_samples()

    def check_clean_checkpoints(self, command, name, first_step):
        """T16: the report names the last kept checkpoint without the worker's samples."""
        report, errors = command["output"], []
        version = report["last_checkpoint_clean_in_run"]
        if version is not None and version > first_step:
            errors.append(f"step {first_step} has {name}")
        reads = (e for e in self.events["kept_versions"] if e["report_time"] == command["time"])
        clean_versions = [each for read in reads for each in read["versions"] if each <= first_step]
        # After `cell abandon`, the ledger cannot tell whose samples a trained version has.
        has_lost_records = self.history.follows_abandonment(command["time"])
        clean_versions = [each for each in clean_versions if not (each and has_lost_records)]
        is_too_old = max(clean_versions, default=-1) > (-1 if version is None else version)
        if is_too_old and not report["earlier_consumed_count"]:
            errors.append(f"the kept checkpoints {clean_versions} are clean")
        max_count = 0
        if self.find_start_point():
            reveals = self.history.events["reveal"]
            max_count = sum(e["name"] == name and e["run_id"] != self.run_id for e in reveals)
        count, min_count = report["inherited_consumed_count"], self.count_inherited_samples()[name]
        may_be_unknown = has_lost_records and self.find_start_point()
        if not (may_be_unknown if count is None else min_count <= count <= max_count):
            errors.append(f"expected an inherited_consumed_count of {min_count}..{max_count}")
        if report["last_clean_checkpoint"] != (expected := version if count == 0 else None):
            errors.append(f"expected last_clean_checkpoint {expected}")
        if errors:
            self.report_violation("T16", f"{errors}: {report}")

    def check_restore(self):
        if self.restore is None:
            return
        started_at = self.restore["backup"]["invoked_at"]
        for event in self.parent.events["publish_returned"]:
            weights_hash = self.weights_hashes.get(event["version"])
            if event["time"] < started_at and weights_hash != compute_weights_hash(event["chain"]):
                self.report_violation("O21", f"version {event['version']} is lost")
        reissued_ids = self.acknowledged_at.keys() & self.parent.acknowledged_at.keys()
        if repeated_ids := [
            key for key in reissued_ids if self.draw_uniform(key) == self.parent.draw_uniform(key)
        ]:
            detail = f"{len(repeated_ids)} samples repeat an audit draw of the lost run"
            self.report_violation("V7", detail)
        read_ids = {key for read in self.events["sample_read"] for key, _ in read["records"]}
        for sample_id, acknowledged_at in self.parent.acknowledged_at.items():
            is_lost = sample_id in self.reveals or (
                sample_id in read_ids and sample_id not in self.records
            )
            if acknowledged_at < started_at and is_lost:
                self.report_violation("O21", f"the record of sample {sample_id} is lost")
        for sample_id, (batch, _, _) in self.parent.seals.items():
            is_due = batch["time"] < started_at and batch["step"] < self.version
            if is_due and self.trained.get(sample_id, [None])[0] != batch["step"]:
                self.report_violation("O21", f"sealed sample {sample_id} is lost")

    def measure_bans(self):
        """Measure from a worker's failed re-execution to the return of the verdict's report."""
        history = self.history
        mismatches = group_events(history.events["mismatch"], "content_digest")
        seals, seen_keys = self.list_seals_by_name(), set()
        for event in self.events["failure_returned"]:
            reveal = self.get_checked_reveal(event["sample_id"])
            name = reveal["name"]
            key = name, sum(begin < event["time"] for begin, _ in history.lifts[name])
            if key in seen_keys:
                continue
            seen_keys.add(key)
            self.counts["bans_by_verdict"] += 1
            times = [e["time"] for e in mismatches[reveal["content_digest"]]]
            if event["is_audit"] and times:
                suffix = "near_faults" if history.is_near_fault(event["time"], 3) else "no_fault"
                history.measurements[f"audit_to_ban_s_{suffix}"].append(event["time"] - times[0])
                sealed = [r for at, _, r in seals[name] if times[0] < at < event["time"]]
                self.counts[f"sealed_between_audit_and_ban_{suffix}"] += len(sealed)
                forged_count = sum(each["forgery_kind"] is not None for each in sealed)
                self.counts[f"forgeries_sealed_between_audit_and_ban_{suffix}"] += forged_count
        for sample_id, verdicts in self.verdicts.items():
            for _, _, outcome, _, detail in verdicts:
                reveal = self.get_checked_reveal(sample_id) if outcome == "fail" else None
                kind = reveal["forgery_kind"] if reveal else ""
                # An altered observation cannot be told from a nondeterministic tool.
                if kind in (None, "observation"):
                    self.report_violation("P4d", f"honest {reveal}: {detail}")
                elif outcome == "error":
                    text = "".join(c for c in detail[:40] if not c.isdigit())
                    self.counts[f"verdict_error: {text}"] += 1

    def measure_steps(self):
        measurements = self.history.measurements
        rates = Counter(int(at_time) // 5 for at_time in self.acknowledged_at.values())
        measurements["acknowledgements_per_s"] += [count / 5 for count in rates.values()]
        measurements["step_size"] += map(len, self.lineage.values())


def check_history(events):
    """Return (violation details by predicate, counts and measurements)."""
    history = History(events)
    for run in history.runs.values():
        run.check_run()
    history.check_bans()
    check_honest_bans(history)
    history.check_full_reads()
    history.check_account_lifts()
    history.check_checkpoints()
    history.check_progress()
    history.check_moves()
    history.check_completed_moves()
    history.check_ended_runs()
    history.check_session_timeouts()
    history.check_processes()
    by_kind = history.events
    history.measurements["recovery_s"] = [e["time"] - e["healed_at"] for e in by_kind["recovery"]]
    history.counts.update(
        {f"{kind}s": len(by_kind[kind]) for kind in ("fault", "restore", "new_run")}
    )
    history.counts["samples_of_abandoned_cells"] = sum(
        history.is_abandoned(key) for run in history.runs.values() for key in run.acknowledged_at
    )
    history.counts["delayed_connections"] = sum(e["count"] for e in by_kind["delayed_connections"])
    if times := sorted(t for run in history.runs.values() for t in run.acknowledged_at.values()):
        duration_s = history.counts["load_duration_s"] = math.ceil(times[-1] - times[0] + 1e-9)
        history.counts["mean_acknowledgements_per_s"] = len(times) // duration_s
    summaries = {key: summarize_values(values) for key, values in history.measurements.items()}
    return dict(history.violations), {k: v for k, v in history.counts.items() if v} | summaries
