"""Plants one violation at a time in a recorded history, and requires the checker to report it."""

import math
from collections import defaultdict

from baselines import compute_baseline, count_group_rewards
from checker import (
    SAMPLE_IDS_PER_CELL,
    WORKER_IDS_PER_CELL,
    History,
    check_history,
)
from inexact_replays import replays_abandoned_steps
from reservations import compute_keys_digest, count_tokens, derive_keys


class MutationBuilder:
    """Each `plant_*` method returns (predicate, removed events, added events)."""

    def __init__(self, events):
        self.history = History(events)
        for run in self.history.runs.values():
            run.check_run()
        self.run = run = next(run for run in self.history.runs.values() if run.final)
        self.events, self.final = run.events, run.final
        self.end_time = run.final["time"] + 1000
        # Newest first.
        self.sealed_ids = [key for key in reversed(run.seals) if key in run.acknowledged_at]
        self.sample_id = next(
            key
            for key in self.sealed_ids
            if key < SAMPLE_IDS_PER_CELL
            and not run.seals[key][2]["is_reexecuted"]
            and not run.reveals[key]["forgery_kind"]
            and run.reveals[key]["claim"] == run.reveals[key]["reward"]
            and len(run.votes[key, False]) == 1
            and not self.history.ban_causes[run.reveals[key]["name"]]
            and not run.possible_window.is_stale(run.reveals[key], math.inf)
            and run.key_counts[run.reveals[key]["task_id"], run.reveals[key]["seed"]] == 1
        )
        self.batch, self.call, self.sample = run.seals[self.sample_id]
        self.reveal = run.reveals[self.sample_id]

    def create_event(self, kind, at_time, **fields):
        identity = {"run_id": self.run.run_id, "name": self.reveal["name"], "host": "host"}
        return {"kind": kind, "time": at_time, "invoked_at": at_time, **identity, **fields}

    def replace_event(self, event, **fields):
        return [event], [event | fields]

    def replace_sample(self, **fields):
        samples = [s | fields if s is self.sample else s for s in self.batch["samples"]]
        return self.replace_event(self.batch, samples=samples)

    def add_read(self, state, sample_id=None, unreadable_ids=(), **fields):
        sample_id = sample_id or self.sample_id
        record = state and self.run.records[sample_id] | {"state": state, **fields}
        values = {"records": [[sample_id, record]], "unreadable_ids": unreadable_ids}
        return [], [self.create_event("sample_read", self.end_time, **values)]

    def remove_verdicts(self, sample_ids, is_audit):
        removed = self.events["report_invoked"]
        return removed, [
            e
            | {"verdicts": [v for v in e["verdicts"] if v[0] not in sample_ids or v[1] != is_audit]}
            for e in removed
        ]

    def add_refusal(self, at_time, reason):
        fields = {"reason": reason, "detail": "", "sample_id": self.sample_id}
        return [], [self.create_event("refusal", at_time, **fields)]

    def add_failure(self, at_time):
        fields = {"sample_id": self.sample_id, "worker_id": self.reveal["worker_id"]}
        return [], [self.create_event("failure_returned", at_time, is_audit=True, **fields)]

    def plant_lost_sample(self):
        return "P1a", *self.add_read(None)

    def plant_sample_lost_with_power(self):
        fields = {"cell": 0, "started_at": self.end_time - 1}
        loss = self.create_event("power_loss", self.end_time + 1, **fields)
        return "P1c", [], [loss, *self.add_read(None)[1]]

    def plant_reissued_sample_id(self):
        return "P1a", [], [self.reveal | {"digest": "00", "time": self.reveal["time"] - 1e-6}]

    def plant_unread_sample_after_power_loss(self):
        fields = {"cell": 0, "started_at": self.end_time - 1}
        return "unread_sample", [], [self.create_event("power_loss", self.end_time, **fields)]

    def plant_unread_sample_before_run_change(self):
        read = next(iter(self.history.events["full_read"]))
        run = self.history.runs[read["run_id"]]
        sample_id = max(
            key for key, at_time in run.acknowledged_at.items() if at_time < read["time"]
        )
        reads = run.events["sample_read"]
        added = [e | {"records": [r for r in e["records"] if r[0] != sample_id]} for e in reads]
        return "unread_sample", reads, added

    def plant_other_payload(self):
        return "P1a", *self.add_read("consumed", digest="00")

    def plant_unreadable_payload(self):
        return "P1a", *self.add_read("verified", unreadable_ids=[self.sample_id])

    def plant_consumed_payload_lost_before_checkpoint(self):
        return "P1a", *self.add_read("consumed", unreadable_ids=[self.sample_id])

    def plant_payload_missing_at_verifier(self):
        verdicts = [[self.sample_id, False, "error", 0.0, "no payload"]]
        event = self.create_event("report_invoked", self.reveal["time"], verdicts=verdicts)
        return "P1a", [], [event]

    def plant_early_expiry(self):
        return "P1a", *self.add_read("expired")

    def plant_exclusion_without_ban(self):
        return "P1a", *self.add_read("excluded")

    def plant_rejection_without_verdict(self):
        return "P1a", *self.add_read("rejected")

    def plant_false_duplicate(self):
        return "P1a", *self.add_read("duplicate")

    def plant_stale_read(self):
        return "L13", *self.add_read("verified")

    def plant_unknown_retry(self):
        return "L2", *self.add_refusal(self.end_time, "unknown_lease")

    def plant_altered_training_bytes(self):
        return "P2a", *self.replace_sample(digest="00")

    def plant_missing_rescore(self):
        return "P2a", *self.remove_verdicts({self.sample_id}, False)

    def plant_pending_audit(self):
        fields = {"sample_ids": [self.sample_id]}
        return "P2a", [], [self.create_event("audits_assigned", self.reveal["time"], **fields)]

    def plant_repeated_key(self):
        other = self.run.reveals[self.sealed_ids[-1]]
        return "P2b", *self.replace_event(self.reveal, task_id=other["task_id"], seed=other["seed"])

    def plant_repeated_seal(self):
        return "P2b", [], [self.batch | {"index": 9999}]

    def plant_excess_lag(self):
        return "P2c", *self.replace_event(self.reveal, segments=[[self.batch["step"] - 20, 32]])

    def plant_stale_acknowledgement(self):
        return "P2d", *self.replace_event(self.reveal, segments=[[-20, 32]])

    def plant_stale_last_segment(self):
        """Only `max_lag` makes the sample stale, and no trainer's is large enough to admit it."""
        trainers = self.history.events["trainer"]
        added = [trainer | {"max_context_lag": 10**6} for trainer in trainers]
        return "P2d", [*trainers, self.reveal], [*added, self.reveal | {"segments": [[-20, 32]]}]

    def plant_older_announcement(self):
        event, version = self.events["announcement"][-1], 1
        fields = {"version": version, "weights_hash": self.run.weights_hashes[version]}
        return "P3a", [], [event | fields | {"time": self.end_time}]

    def add_older_observation(self, stage):
        """The shipped worker restarts, and goes back by one version."""
        event = next(e for e in reversed(self.events["observation"]) if e["stage"] == stage)
        version = event["version"] - 1
        fields = {"version": version, "weights_hash": self.run.weights_hashes[version]}
        return "P3a", [], [event | fields | {"time": self.end_time, "process_id": 0}]

    def plant_older_latest_version(self):
        return self.add_older_observation("accepted")

    def plant_older_installed_version(self):
        return self.add_older_observation("installed")

    def plant_forked_installation(self):
        event = next(iter(self.events["observation"]))
        return "P3b", *self.replace_event(event, weights_hash="00")

    def plant_seed_of_unreserved_token(self):
        """A lease has the keys of one more token than it reserves."""
        event = next(e for e in self.events["grant"] if e["leases"][0][5] == 1)
        lease, *others = event["leases"]
        digest = compute_keys_digest(derive_keys(self.run.secret, lease[1], lease[3], 2))
        return "early_seed", *self.replace_event(event, leases=[[*lease[:6], digest], *others])

    def plant_seeds_before_request(self):
        event = next(iter(self.events["reserved"]))
        return "early_seed", *self.replace_event(
            event, time=self.events["reservation"][0]["time"] - 1
        )

    def plant_changed_reservation(self):
        request = next(e for e in self.events["reservation"] if e["is_contradiction"])
        rows = [[request["sample_id"], count_tokens(request["segments"]), ""]]
        return "reservation", [], [self.create_event("reserved", self.end_time, rows=rows)]

    def plant_acknowledged_unreserved_reveal(self):
        fields = {"sample_id": next(iter(self.events["unreserved_reveal"]))["sample_id"]}
        return "reservation", [], [self.create_event("acknowledged", self.end_time, **fields)]

    def plant_forked_version(self):
        event = self.events["announcement"][0]
        return "P3b", *self.replace_event(event, weights_hash="00")

    def plant_old_checkpoint(self):
        times = {"time": self.end_time, "invoked_at": self.end_time}
        return "P3c", [], [self.events["session"][0] | times]

    def plant_lost_deferred_checkpoint(self):
        session = self.events["session"][-1]
        event = next(e for e in reversed(self.events["publish_returned"]) if not e["is_replay"])
        fields = {"has_checkpoint": False, "awaited_checkpoint_version": session["version"] + 1}
        early = event | fields | {"version": session["version"], "chain": session["chain"]}
        return "P3c", [], [early | {"time": session["invoked_at"] - 1e-6, "invoked_at": 0}]

    def plant_second_weights_hash(self):
        event = self.events["announcement"][-1]
        return "P3b", [], [event | {"published_hash": digest} for digest in ("00", "01")]

    def plant_checkpoint_of_inexact_replay(self):
        return "P3c", *self.replace_event(self.events["session"][-1], weights_hash="00")

    def find_inexact_step(self):
        return next(
            event
            for event in reversed(self.events["publish_invoked"])
            if event.get("exact_hash") == self.run.weights_hashes[self.run.version]
            and not event["is_replay"]
        )

    def plant_accepted_wrong_replay(self):
        sessions = self.events["session"]
        tokens = {e["token"] for e in sessions if not replays_abandoned_steps(self.history, e)}
        published = reversed(self.events["publish_returned"])
        event = next(e for e in published if not e["is_replay"] and e["token"] in tokens)
        return "P3d", *self.replace_event(event, is_wrong_model=True)

    def plant_skipped_step_in_inexact_lineage(self):
        step = self.find_inexact_step()
        return "P3d", *self.replace_event(step, noisy_parent_hash=step["noisy_hash"])

    def plant_forked_inexact_lineage(self):
        """The last step starts from bits that were neither published nor replayed."""
        step, steps = self.find_inexact_step(), self.events["publish_invoked"]
        parent = next(e for e in steps if e["noisy_hash"] == step["noisy_parent_hash"])
        fork = parent | {"noisy_hash": "00", "is_replay": False}
        return "P3b", [step], [step | {"noisy_parent_hash": "00"}, fork]

    def plant_lost_sample_of_shipped_worker(self):
        sample_id = next(key for key in self.sealed_ids if "is_shipped" in self.run.reveals[key])
        return "P1a", *self.add_read(None, sample_id)

    def plant_second_commitment(self):
        fields = {"sample_id": self.sample_id, "variant": 2}
        return "P2a", [], [self.create_event("acknowledged", self.end_time, **fields)]

    def plant_timeout_of_live_session(self):
        fields = {"reason": "unknown_session", "detail": "session 1 has ended", "sample_id": None}
        event = self.create_event("refusal", self.end_time, max_unanswered_s=2, **fields)
        return "session_timeout", [], [event | {"name": "unmoved"}]

    def plant_session_without_worker(self):
        event = self.create_event("online_after_stop", self.end_time, count=1, elapsed_s=60)
        return "session_timeout", [], [event]

    def plant_lost_batch(self):
        return "P3d", [self.batch], []

    def plant_altered_replay(self):
        return "P3d", [], [self.batch | {"samples": self.batch["samples"][1:], "invoked_at": None}]

    def plant_fenced_write(self):
        fields = {"epoch": 2**62, "token": 1, "run_id": self.run.run_id}
        return "P3e", [], [self.events[kind][0] | fields for kind in ("trainer", "session")]

    def plant_seal_after_refusal(self):
        return "P4a", *self.add_refusal(self.call["time"] - 1e-4, "banned")

    def plant_ban_during_seal(self):
        ban_time, read_time = self.batch["time"] - 2e-6, self.batch["time"] - 1e-6
        [read] = self.add_read("claimed")[1]
        read |= {"invoked_at": read_time, "time": read_time}
        return "B8", [], [*self.add_refusal(ban_time, "banned")[1], read]

    def plant_forgotten_ban(self):
        welcome = self.reveal | {"kind": "welcome", "invoked_at": self.end_time + 1}
        added = self.add_refusal(self.end_time, "banned")[1]
        return "P4b", [], [*added, welcome | {"time": self.end_time + 2}]

    def plant_seal_after_verdict(self):
        return "P4c", *self.add_failure(self.call["time"] - 1e-4)

    def plant_verdict_without_ban(self):
        read = self.create_event("ban_read", self.end_time + 1e-4, cell=0, bans=[])
        return "P4c", [], [*self.add_failure(self.end_time)[1], read]

    def plant_honest_ban(self):
        return "P4d", *self.add_refusal(self.end_time, "banned")

    def plant_audit_without_verifier(self):
        return "P4d", *self.replace_sample(is_reexecuted=True)

    def plant_acknowledgement_in_outage(self):
        end_time = self.run.acknowledged_at[self.sample_id] + 1e-4
        fields = {"cell": 0, "started_at": self.reveal["time"] - 1e-4}
        return "P5a", [], [self.create_event("outage", end_time, **fields)]

    def plant_claimed_score(self):
        return "V4", *self.replace_event(self.reveal, reward=1 - self.reveal["reward"])

    def plant_false_claim_of_sound_host(self):
        """The claim and the reward agree, and the host that confirmed them had no fault."""
        faults = [e for e in self.history.events["fault"] if "verifier_fault" in e["description"]]
        _, removed, added = self.plant_claimed_score()
        return "V4", removed + faults, added

    def add_verifier_fault(self):
        host = self.run.votes[self.sample_id, False][0].host
        fields = {"description": f"verifier_fault {host} full_score_rate=1", "names": ()}
        return self.create_event("fault", self.batch["time"], started_at=0, **fields)

    def plant_wrong_reward_without_false_claim(self):
        """A faulty host's only vote sets a reward that the worker did not claim."""
        reward = 1 - self.reveal["reward"]
        removed, added = self.replace_event(self.reveal, reward=reward, claim=reward)
        return "V4", removed, [*added, self.add_verifier_fault()]

    def plant_false_claim_of_faulty_host(self):
        _, removed, added = self.plant_claimed_score()
        return "lenient_host", removed, [*added, self.add_verifier_fault()]

    def plant_one_vote_without_claim(self):
        return "vote_quorum", *self.replace_event(self.reveal, claim=None)

    def plant_one_vote_of_excluded_host(self):
        [vote] = self.run.votes[self.sample_id, False]
        returned_at = self.run.returned_votes[self.sample_id, False][-1].time
        fields = {"cell": 99, "excluded_hosts": [vote.host], "moving_accounts": []}
        added = [self.create_event("status", t, **fields) for t in (vote.time - 1, returned_at + 1)]
        clears = [each for each in self.history.events["command"] if each["action"] == "clear"]
        return "vote_quorum", clears, added

    def plant_one_vote_against_mismatch(self):
        verdicts = [[self.sample_id, False, "suspected", 0.0]]
        event = self.create_event("report_returned", self.reveal["time"], verdicts=verdicts)
        return "vote_quorum", [], [event]

    def plant_seal_after_one_refutation(self):
        """One pass does not end the hold of a vote for a ban."""
        at_time, key = self.reveal["time"], self.sample_id
        added = [
            self.create_event("report_invoked", at_time + offset, verdicts=[verdict], host=host)
            for host, offset, verdict in (
                ("first", -1e-6, [key, True, "suspected", 0.0, ""]),
                ("second", 1e-6, [key, True, "pass", 0.0, ""]),
            )
        ]
        return "suspicion_hold", [], added + self.plant_seal_during_suspicion()[2]

    def plant_honest_ban_after_lifted_ban(self):
        """An earlier ban by the operator is no cause for a ban by a check."""
        forger_names = {e["name"] for e in self.history.events["reveal"] if e["forgery_kind"]}
        names, causes = self.history.names_by_key, self.history.ban_causes
        key = next(key for key, name in names.items() if causes[name] and name not in forger_names)
        bans = [[key, 1, False, "generation_mismatch"]]
        return "P4d", [], [self.create_event("ban_read", self.end_time, cell=99, bans=bans)]

    def plant_skipped_floor_audit(self):
        sample_id = next(key for key in self.sealed_ids if self.run.draw_uniform(key) < 0.05)
        return "V5", *self.remove_verdicts({sample_id}, True)

    def plant_skipped_probation_audits(self):
        sample_ids = {key for key in self.sealed_ids if self.run.draw_uniform(key) > 0.05}
        return "V8", *self.remove_verdicts(sample_ids, True)

    def plant_overtaken_audits(self):
        sample_ids = [key for key in self.sealed_ids if self.run.draw_uniform(key) < 0.05]
        return "V3", *self.remove_verdicts(set(sample_ids[:50]), True)

    def plant_ignored_screen(self):
        return "V25", *self.replace_event(self.call, withheld_ids=[self.sample_id])

    def plant_wrong_advantage(self):
        return "R19", *self.replace_sample(advantage=9.0)

    def replace_baseline(self, batch, sample, rewards, prior=None):
        """The advantage agrees with the new baseline."""
        count, mean, squared_sum, _ = baseline = compute_baseline(rewards, prior)
        advantage = (sample["reward"] - mean) / (math.sqrt(max(0, squared_sum) / count) + 1e-6)
        fields = {"baseline": baseline, "advantage": advantage}
        samples = [each | fields if each is sample else each for each in batch["samples"]]
        return "R19", *self.replace_event(batch, samples=samples)

    def plant_wrong_baseline_of_split_group(self):
        batch, _, sample = next(
            seal
            for seal in self.run.seals.values()
            if seal[2]["group"][1] == 2 and seal[2]["group"][0] not in self.run.inherited_group_ids
        )
        count, total = count_group_rewards(sample)
        return self.replace_baseline(batch, sample, (count, (total + 1) % 3))

    def plant_late_member_with_whole_group(self):
        """A late member is compared with all verified members, which its length selects."""
        batch, _, sample = next(
            seal
            for seal in self.run.seals.values()
            if seal[2]["baseline"][0] - seal[2]["baseline"][3] == 2 < seal[2]["group"][1] - 1
            and seal[2]["group"][0] not in self.run.inherited_group_ids
        )
        return self.replace_baseline(batch, sample, count_group_rewards(sample))

    def plant_unexpected_prior(self):
        rewards = count_group_rewards(self.sample)
        return self.replace_baseline(self.batch, self.sample, rewards, (0.123, 0.1))

    def plant_missing_export_row(self):
        return "O36", *self.replace_event(self.final, export=self.final["export"][1:])

    def plant_lost_credit(self):
        accounts = [each | {"consumed_count": 0} for each in self.final["accounts"]]
        return "W7", *self.replace_event(self.final, accounts=accounts)

    def create_command(self, action, at_time, output, **fields):
        fields = {"arguments": [], "code": 0, "error": "", "output": output} | fields
        event = self.create_event("command", at_time + 0.5, action=action, **fields)
        if "account" in fields:
            del event["name"]
        return event | {"invoked_at": at_time}

    def describe_ban(self):
        name = self.reveal["name"]
        public_key = next(key for key, each in self.history.names_by_key.items() if each == name)
        return {"public_key": public_key, "worker_id": self.reveal["worker_id"]}

    def plant_lifted_own_ban(self):
        rows, account = [self.describe_ban()], self.reveal["account"]
        ban = self.create_command("ban", self.end_time, rows)
        lift = self.create_command("lift", self.end_time + 1, rows, account=account)
        return "O15", [], [ban, lift]

    def plant_unlifted_account_ban(self):
        account = self.reveal["account"]
        ban = self.create_command("ban", self.end_time, [self.describe_ban()], account=account)
        lift = self.create_command("lift", self.end_time + 1, [], account=account)
        return "O15", [], [ban, lift, *self.add_refusal(self.end_time + 2, "banned")[1]]

    def add_ban_report(self, clean_version, **fields):
        """Apart from `clean_version` and `fields`, the report satisfies T16."""
        report = self.describe_ban() | {"is_lifted": False, "version": self.run.version}
        count = self.run.count_inherited_samples()[self.reveal["name"]]
        report |= {
            "last_clean_checkpoint": None if count else clean_version,
            "last_checkpoint_clean_in_run": clean_version,
            "inherited_consumed_count": count,
            "earlier_consumed_count": 0,
            "excluded_sample_ids": [],
            "consumed_counts": {},
        }
        return [], [self.create_command("report", self.end_time, report | fields)]

    def plant_poisoned_clean_checkpoint(self):
        return "T16", *self.add_ban_report(0, last_clean_checkpoint=self.run.version)

    def plant_poisoned_checkpoint_in_run(self):
        return "T16", *self.add_ban_report(self.run.version)

    def plant_poisoned_inherited_checkpoint(self):
        counts = self.run.count_inherited_samples()
        public_key = next(key for key, name in self.history.names_by_key.items() if counts[name])
        fields = {"last_clean_checkpoint": 0, "inherited_consumed_count": 0}
        return "T16", *self.add_ban_report(0, public_key=public_key, **fields)

    def plant_omitted_clean_checkpoint(self):
        [command] = self.add_ban_report(None)[1]
        fields = {"report_time": command["time"], "versions": [0]}
        return "T16", [], [command, self.create_event("kept_versions", self.end_time, **fields)]

    def plant_incomplete_ban_report(self):
        return "O13", *self.add_ban_report(None)

    def plant_failed_ban_report(self):
        return "O13", [], [self.create_command("report", self.end_time, "", code=1)]

    def plant_lost_last_checkpoint(self):
        fields = {"code": 1, "error": "version 1 has no kept checkpoint"}
        return "T14", [], [self.create_command("new_run", self.end_time, "", **fields)]

    def plant_lost_kept_checkpoint(self):
        fields = {"version": 1, "weights_hash": None}
        return "T16", [], [self.create_event("weights_export", self.end_time, **fields)]

    def plant_wrong_exported_weights(self):
        fields = {"version": 1, "weights_hash": self.run.weights_hashes[2]}
        return "O38", [], [self.create_event("weights_export", self.end_time, **fields)]

    def plant_excess_checkpoints(self):
        return "O39", [], [self.create_event("checkpoint_read", self.end_time, count=99)]

    def plant_stalled_training(self):
        fields = {"description": "", "has_progress": False}
        return "B14", [], [self.create_event("progress", self.end_time, **fields)]

    def plant_refused_first_reveal(self):
        run_id = next(key for key, run in self.history.runs.items() if not run.parent)
        fields = {"run_id": run_id, "reason": "duplicate", "detail": "", "sample_id": -1}
        lease = [-1, -1, -1, 0, 0, 1, ""]
        grant = self.create_event("grant", self.end_time, run_id=run_id, leases=[lease])
        return "L49", [], [grant, self.create_event("refusal", self.end_time, **fields)]

    def plant_seal_during_suspicion(self):
        fields = {"sample_id": self.sample_id, "is_audit": True}
        event = self.create_event("suspicion_returned", self.reveal["time"], **fields)
        return "suspicion_hold", [], [event]

    def plant_sealed_altered_observation(self):
        return "altered_observation", *self.replace_event(self.reveal, forgery_kind="observation")

    def plant_wrong_exported_observation(self):
        return "O36", *self.replace_event(self.reveal, observations=[[1, [1]]])

    def plant_unbanned_forger(self):
        fields = {"sample_id": self.sample_id, "is_audit": True}
        removed, added = self.replace_event(self.reveal, forgery_kind="tokens")
        at_time = self.history.events["reveal"][0]["time"]
        added.append(self.create_event("suspicion_returned", at_time, **fields))
        return "missing_ban", removed, added

    def plant_unaudited_sample_after_doubt(self):
        if not self.history.counts["sealed_after_an_inconclusive_audit"]:
            raise StopIteration
        removed = self.history.events["report_invoked"]
        added = [
            event | {"verdicts": [v for v in event["verdicts"] if v[1:3] != [True, "pass"]]}
            for event in removed
        ]
        return "V10", removed, added

    def plant_lost_trust(self):
        if not self.history.counts["trusted_workers"]:
            raise StopIteration
        event = self.create_event("audits_assigned", self.end_time, spare_count=0)
        runs = self.history.runs.items()
        added = [event | {"run_id": key, "sample_ids": [*run.reveals]} for key, run in runs]
        return "lost_trust", [], added

    def plant_lost_trust_after_probation(self):
        """Audit the workers that start a run on probation at a newcomer's rate of 12/(12+n)."""
        event, added = self.create_event("audits_assigned", self.end_time, spare_count=0), []
        for run_id, run in self.history.runs.items():
            for name, reveals in run.list_trusted_reveals().items():
                end = run.find_probation_end(name)
                keys = [
                    each["sample_id"]
                    for count, each in enumerate(reveals[:60])
                    if each["time"] > end > -math.inf
                    and 0.05 <= run.draw_uniform(each["sample_id"]) < 12 / (12 + count)
                ]
                # With fewer than four such audits, the history does not show the forfeit.
                if len(keys) >= 4:
                    added.append(event | {"run_id": run_id, "sample_ids": keys})
        if not added:
            raise StopIteration
        return "lost_trust", [], added

    def plant_false_move(self):
        welcome = self.events["welcome"][-1]
        arguments = ["account", "move", "--to", "99", welcome["account"]]
        fields = {"action": "move", "arguments": arguments, "code": 0, "error": ""}
        return "C7", [], [self.create_event("command", welcome["invoked_at"] - 1e-6, **fields)]

    def add_move(self, version_step, admission_count, outage_count=0):
        """Add a move of 100 s beside an unrelated fault, with a read and a report each second.

        The destination is silent for 6 s before each of the first `outage_count` admissions.
        """
        account, start = self.reveal["account"], self.end_time
        arguments = ["account", "move", "--to", "1", account]
        added = [
            self.create_command("move", start - 1, "", arguments=arguments, code=-9),
            self.create_event("fault", start + 100, description="", names=(), started_at=start),
        ]
        publication = self.events["publish_returned"][-1] | {"is_replay": False}
        for offset in range(-40, 100):
            times = {"time": start + offset, "invoked_at": start + offset}
            added.append(publication | times)
            if not (0 <= offset < 20 * outage_count and 5 <= offset % 20 <= 10):
                added.append(self.create_event("cell_report", start + offset, cell=1))
            if offset >= 0:
                fields = {"cell": 0, "version": offset * version_step, "moving_accounts": [account]}
                added.append(self.create_event("status", start + offset, **fields))
        for index in range(admission_count):
            fields = {"account": account, "worker_id": self.reveal["worker_id"]}
            added.append(self.create_event("welcome", start + 20 * index + 10, **fields))
        return [], added

    def plant_suspension_for_a_reachable_cell(self):
        removed, added = self.add_move(0, 4)
        added = [e | {"description": "clock_jump"} if e["kind"] == "fault" else e for e in added]
        # Only the last admission, 70 s after any loss of a link, is left for the report to excuse.
        added = [e for e in added if e["kind"] != "welcome" or e["time"] > self.end_time + 60]
        report = self.create_event("cell_unreachable", self.end_time + 65, cell=1)
        return "C7", removed, [*added, report]

    def plant_suspension_beyond_a_minute(self):
        """The learner reports the destination at 1 s. The account is admitted at 10 to 90 s."""
        removed, added = self.add_move(0, 5)
        added = [e | {"time_ms": 1000 * e["time"]} if e["kind"] == "status" else e for e in added]
        report = self.create_event("cell_unreachable", self.end_time + 1, cell=1)
        return "C7", removed, [*added, report]

    def plant_endless_move(self):
        removed, added = self.add_move(1, 0)
        # A later command for the account does not excuse it.
        arguments = ["account", "move", "--to", "1", self.reveal["account"]]
        later = self.create_command("move", self.end_time + 200, "", arguments=arguments, code=1)
        return "C7", removed, [*added, later]

    def add_move_with_check(self, assignment_offsets, verdicts, account=None):
        """Add a move and a sample's checks. A verdict is (offset_s, is_audit, outcome)."""
        sample_id, start = SAMPLE_IDS_PER_CELL - 1, self.end_time
        reveal = self.reveal | {
            "sample_id": sample_id,
            "account": account or self.reveal["account"],
        }
        added = [*self.add_move(1, 0)[1], reveal]
        for offset in assignment_offsets:
            added.append(
                self.create_event("audits_assigned", start + offset, sample_ids=[sample_id])
            )
        for index, (offset, is_audit, outcome) in enumerate(verdicts):
            fields = {"verdicts": [[sample_id, is_audit, outcome, 0.0, ""]], "host": index % 3}
            for kind in ("report_invoked", "report_returned"):
                added.append(self.create_event(kind, start + offset, **fields))
        return "C7", [], added

    def plant_move_after_passed_audit(self):
        """The move lasts two more versions. A second verifier's late pass does not extend it."""
        return self.add_move_with_check([0, 3], [(96.5, True, "pass"), (101, True, "pass")])

    def plant_move_after_refuted_suspicion(self):
        verdicts = [(0, False, "suspected"), (1, False, "pass"), (96.5, False, "pass")]
        return self.add_move_with_check([], verdicts)

    def plant_move_during_abandoned_audit(self):
        return self.add_move_with_check([0], [])

    def plant_move_during_endless_audit_errors(self):
        offsets = range(0, 102, 2)
        return self.add_move_with_check(offsets, [(t + 1, True, "error") for t in offsets])

    def plant_move_after_two_doubts(self):
        verdicts = [(1, True, "doubtful"), (2, True, "doubtful"), (101, True, "pass")]
        return self.add_move_with_check([0, 0.5, 1], verdicts)

    def plant_move_during_unsuspected_rescore(self):
        return self.add_move_with_check([], [(101, False, "pass")])

    def plant_move_during_audit_of_other_account(self):
        return self.add_move_with_check([0], [(101, True, "pass")], account="other")

    def plant_move_before_audit_verdict(self):
        sample_id, fields = SAMPLE_IDS_PER_CELL - 1, {"account": self.reveal["account"]}
        added = [
            self.reveal | {"sample_id": sample_id},
            self.create_event("audits_assigned", self.end_time, sample_ids=[sample_id]),
            self.create_event(
                "welcome", self.end_time + 1, worker_id=9 * WORKER_IDS_PER_CELL, **fields
            ),
        ]
        return "C7", [], added

    def plant_move_before_audit_confirmation(self, is_audit=True):
        reveal, _, welcome = self.plant_move_before_audit_verdict()[2]
        sample_id, at_time = reveal["sample_id"], reveal["time"]
        verdicts = [[sample_id, is_audit, "suspected", 0.0, ""]]
        added = [
            reveal,
            self.create_event("report_invoked", at_time, verdicts=verdicts),
            self.create_event(
                "suspicion_returned", at_time, sample_id=sample_id, is_audit=is_audit
            ),
            welcome,
        ]
        return "C7", [], added

    def plant_move_before_rescore_confirmation(self):
        return self.plant_move_before_audit_confirmation(is_audit=False)

    def plant_admission_during_move(self):
        return "C7", *self.add_move(0, 1)

    def plant_fourth_suspension(self):
        return "C7", *self.add_move(0, 4, outage_count=4)

    def plant_acknowledgement_in_ended_run(self):
        fields = {
            "run_id": None,
            "ended_id": self.run.run_id,
            "returned_at": self.reveal["time"] - 1,
        }
        return "P1a", [], [self.create_event("new_run", self.end_time, **fields)]

    def plant_readmission_after_abandonment(self):
        """The cell is lost half a second after it has shown the ban."""
        name, lost_at = "banned in the lost cell", self.end_time + 1.5
        fields = {"name": name, "account": name}
        added = [
            self.create_event("worker", self.end_time, name=name, public_key=name),
            self.create_event(
                "welcome", self.end_time, worker_id=9 * WORKER_IDS_PER_CELL, **fields
            ),
            self.create_event(
                "ban_read",
                self.end_time + 1,
                cell=9,
                bans=[[name, 9 * WORKER_IDS_PER_CELL, False, ""]],
            ),
            self.create_event("abandonment", lost_at + 1, cell=9, started_at=lost_at),
            self.create_event("welcome", lost_at + 2, worker_id=0, **fields),
        ]
        return "P4b", [], added

    def plant_lost_lease_in_abandoned_cell(self):
        """The cell that refuses the lease is the one that granted it."""
        fields = {"reason": "unknown_lease", "detail": "", "sample_id": 9 * SAMPLE_IDS_PER_CELL + 1}
        identity = {"worker_id": 9 * WORKER_IDS_PER_CELL, "account": self.reveal["account"]}
        added = [
            self.create_event("abandonment", self.end_time, cell=9, started_at=self.end_time),
            self.create_event("welcome", self.end_time + 1, **identity),
            self.create_event("refusal", self.end_time + 1, **fields),
        ]
        return "G7", [], added

    def plant_incomplete_backup(self):
        event = next(iter(self.history.events["restore"]))
        backup = event["backup"] | {"invoked_at": event["invoked_at"]}
        return "O21", *self.replace_event(event, backup=backup)


def remove_repeated_rescores(events):
    """Keep one host's votes on a rescore that all have passed alike, as in a busy cell."""
    votes = defaultdict(list)
    for event in (each for each in events if each["kind"] == "report_invoked"):
        for sample_id, is_audit, outcome, reward, *_ in event["verdicts"]:
            votes[event["run_id"], sample_id, is_audit].append((event["host"], outcome, reward))
    claims = {(e["run_id"], e["sample_id"]): e["claim"] for e in events if e["kind"] == "reveal"}

    def is_repeat(event, sample_id, is_audit, *_):
        others = votes[event["run_id"], sample_id, is_audit]
        expected = {("pass", claims.get((event["run_id"], sample_id)))}
        return (
            not is_audit and {v[1:] for v in others} == expected and others[0][0] != event["host"]
        )

    return [
        event | {"verdicts": [each for each in event["verdicts"] if not is_repeat(event, *each)]}
        if event["kind"] in ("report_invoked", "report_returned")
        else event
        for event in events
    ]


def list_mutation_results(events):
    """Return "detected", "missed" or "not applicable" for each planted violation."""
    events = remove_repeated_rescores(events)
    builder, results, (baseline_violations, _) = MutationBuilder(events), {}, check_history(events)
    for name in (name for name in vars(MutationBuilder) if name.startswith("plant_")):
        try:
            predicate, removed, added = getattr(builder, name)()
        except StopIteration:
            results[name] = "not applicable"
            continue
        removed_ids = set(map(id, removed))
        violations, _ = check_history([e for e in events if id(e) not in removed_ids] + added)
        is_new = len(violations.get(predicate, ())) > len(baseline_violations.get(predicate, ()))
        results[f"{name} ({predicate})"] = "detected" if is_new else "missed"
    return results
