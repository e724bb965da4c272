"""A seeded history of every ledger command. Each seed draws its own weights of the actions."""

import collections
import contextlib
import itertools
import random

from rollex.exchange import backups
from rollex.exchange.machine import Exchange
from rollex.protocol import commands as c
from rollex.protocol import operations as o
from rollex.protocol import queries as q
from rollex.protocol.batches import BatchId, CommittedBatch
from rollex.protocol.blobs import Receipt, Upload
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Artifact, StoredFile
from rollex.protocol.messages import Commit, Demand, Refusal, Release, Reservation
from rollex.protocol.records import Checkpoint, DiskReservation, Run, RunDescription
from rollex.protocol.run import AddedProblems, PluginSpec, ProblemSet, SamplingParameters
from rollex.protocol.segments import Segment
from rollex.protocol.settings import RetentionSettings, RunSettings, VerificationSettings
from rollex.protocol.task_changes import DefaultKey, NamedKey, TaskChange
from rollex.protocol.volumes import decode_page_address
from tests.random_commands.replicas import ReplicaPair, accepted_counts
from tests.support.demands import create_update, extract_grant
from tests.support.exchange import create_bundle, hash_text


class Session:
    def __init__(self, name, invite, session_id):
        self.name, self.invite, self.session_id = name, invite, session_id
        self.cell_index, self.worker_id, self.last_sample_id, self.leases = 0, None, 0, []
        self.slow_ids = set()


class History:
    def __init__(self, seed, action_count, cell_count=None):
        self.action_count = action_count
        self.rng = rng = random.Random(seed)
        self.time_ms, self.identifiers = 1, itertools.count(1)
        self.logs = [ReplicaPair()]
        self.max_cell_count = cell_count or rng.choice([1, 1, 2, 3])
        self.sessions, self.checks, self.claims, self.prepared, self.delayed = [], [], [], [], []
        self.recent_reveals = {}
        self.failure_share = rng.choice([0, 0.05, 0.2, 0.5])
        self.empty_step_share = rng.choice([0, 0.1, 0.5])
        self.checkpoint_share = rng.choice([0.02, 0.5])
        self.verdict_weights = [200, *(rng.choice([0, 1, 10, 40]) for _ in range(3))]
        self.hosts = list("abcd"[: rng.choice([1, 2, 3, 3, 4])])
        self.verifier_ids = list(range(len(self.hosts) + rng.choice([0, 0, 1])))
        self.pools = [self.draw_pools() for _ in self.verifier_ids]
        self.false_score_share = rng.choice([0, 0.05, 0.5])
        self.late_verdict_share = rng.choice([0.01, 0.1, 0.3])
        self.epoch, self.rank_count, self.session_count = 0, 1, rng.choice([2, 6, 6, 12])
        weights = {
            self.attach_session: 3,
            self.request_leases: 20,
            self.finish_lease: 50,
            self.detach_session: 1,
            self.run_verifier: 20,
            self.claim_samples: 7,
            self.prepare_batch: 7,
            self.decide_batch: 5,
            self.publish_version: 2,
            self.open_session: 0.3,
            self.advance_time: 10,
            self.change_ban: 0.5,
            self.change_task: 1,
            self.move_account: 1.5,
            self.end_run: 0.04,
            self.restore_backup: 0.04,
            self.reload_followers: 0.5,
            self.reconcile_cell: 10,
            self.deliver_delayed_command: 2,
            self.maintain_storage: 2,
            self.run_queries: 0.5,
            self.change_invite: 0.3,
            self.add_checkpoint: 0.7,
            self.restart_verifier: 0.5,
            self.change_voter: 0.2,
        }
        self.actions, fault_scale = list(weights), rng.choice([0.1, 1, 5])
        self.weights = [
            weight * rng.choice([0.4, 1, 1, 3] if weight > 1 else [0, 0.3, 1, fault_scale])
            for weight in weights.values()
        ]
        self.register_stores(0)
        self.submit_command(0, c.CreateInvite(hash_text("open"), "open"))
        accounts = [c.ImportedAccount(x, 1000, rng.choice([0, 999]), hash_text(x)) for x in "ab"]
        self.submit_command(0, c.ImportAccounts(accounts))
        self.open_session()

    @property
    def root(self):
        return self.logs[0].leader.state.root

    def draw_bool(self, probability):
        return self.rng.random() < probability

    def draw_cell_index(self):
        return self.rng.randrange(len(self.logs))

    def draw_item(self, items):
        index = self.rng.randrange(len(items))
        return items.pop(index) if self.draw_bool(0.85) else items[index]

    def submit_command(self, cell_index, command):
        log = self.logs[cell_index]
        is_repeatable = isinstance(command, c.Intake | c.FollowRoot | c.ReportCell)
        if is_repeatable and self.draw_bool(0.03):
            self.delayed.append((cell_index, command, log.cell.run_id))
        return log.submit_command(command, self.time_ms)

    def deliver_delayed_command(self):
        if self.delayed:
            cell_index, command, run_id = self.draw_item(self.delayed)
            if isinstance(command, c.FollowRoot | c.ReportCell):
                # A reconciler's client may already belong to the next run.
                run_id = None
            self.logs[cell_index].submit_command(command, self.time_ms, run_id)

    def submit_operation(self, session, operation):
        [result] = self.submit_command(session.cell_index, c.Intake([operation]))
        if isinstance(operation, o.UpdateSessions):
            del result.grants[:-1]
            result = extract_grant(operation, result)
        if isinstance(result, Refusal):
            if result.reason is Reason.OTHER_CELL:
                session.cell_index = int(result.gateway_urls[0])
            if result.reason in (Reason.OTHER_CELL, Reason.UNKNOWN_SESSION):
                session.worker_id = None
            if result.reason in (Reason.BANNED, Reason.INVALID_INVITE) and self.draw_bool(0.1):
                self.sessions.remove(session)
            raise RefusedError(result.reason, result.detail)
        accepted_counts[type(operation).__name__] += 1
        return result

    def register_stores(self, cell_index):
        for node_index in range(3):
            self.submit_command(cell_index, c.RegisterStore(node_index, next(self.identifiers)))

    def create_receipts(self, cell_index):
        incarnations = self.logs[cell_index].cell.blobs.incarnations
        return [Receipt(key, value, 2**60) for key, value in incarnations.items()]

    def create_upload(self, name, cell_index=0):
        return Upload([(hash_text(name), 1000)], self.create_receipts(cell_index))

    def create_artifact(self, version, base_version):
        name = "shared" if self.draw_bool(0.2) else f"artifact {version} {base_version}"
        file = StoredFile(hash_text(name), 1000)
        artifact = Artifact(version, base_version, hash_text(f"weights {version}"), file)
        return c.StoredArtifact(artifact, [self.create_upload(name)])

    def create_publication(self, version, has_checkpoint):
        name = "shared" if self.draw_bool(0.2) else f"checkpoint {version}"
        checkpoint = Checkpoint(version, hash_text(name), StoredFile(hash_text(name), 1000))
        base_version = version - 1 if version and self.draw_bool(0.9) else None
        return c.Publication(
            version,
            hash_text(f"weights {version}"),
            [self.create_artifact(version, base_version)],
            checkpoint if has_checkpoint else None,
            [self.create_upload(name)] * has_checkpoint,
            {f"metric {version % 70}": 1.0},
        )

    def draw_settings(self, group_size):
        choice = self.rng.choice
        max_lag, min_batch, audit_rate = choice([0, 1, 2, 4, 32]), choice([1, 8]), choice([0, 0.2])
        return RunSettings(
            sampling=SamplingParameters(300),
            group_size=group_size,
            max_lag=max_lag,
            max_context_lag=choice([None, min(32, max_lag + 3)]),
            min_batch_samples=min_batch,
            max_batch_samples=min_batch * choice([1, 8, 64, 64]),
            max_attempts=choice([1, 3, 3, 5]),
            verification=VerificationSettings(
                audit_rate,
                choice([audit_rate, 1]),
                choice([0, 2, 20]),
                choice([0, 0, 2, 12]),
                choice([0, 0.5, 1]),
                self.draw_bool(0.3),
            ),
            retention=RetentionSettings(
                choice([0, 0.01, 2000]),
                choice([0.01, 24]),
                choice([1, 500_000]),
                choice([0, 0.0033, 8000]),
                choice([1, 5, 500]),
                choice([0, 2]),
                choice([None, None, 0.06, 0.3]),
            ),
        )

    def create_run(self):
        settings = self.draw_settings(self.rng.choice([1, 2, 3, 4, 8, 8]))
        file, count = StoredFile(hash_text("problems"), 1000), self.rng.choice([2, 5000])
        sets = (ProblemSet("test", count, 1.0, True), ProblemSet("train", count, 1.0))
        run_id = next(self.identifiers).to_bytes(16, "big")
        description = RunDescription(
            run_id, settings.policy, settings.environment, settings.sampling, b"", file
        )
        run = Run(description, file, file.index_digest, 2 * count, sets * self.draw_bool(0.5))
        uploads, publication = [self.create_upload("problems")], self.create_publication(0, True)
        secret = self.rng.randbytes(32)
        self.submit_command(
            0, c.CreateRun(run, uploads, settings, secret, publication, self.root.start_point)
        )

    def open_session(self):
        if self.root.run is None:
            self.create_run()
        settings, token = self.root.settings, next(self.identifiers)
        if self.draw_bool(0.6):
            settings = self.draw_settings(settings.group_size)
        rank_count = self.rng.choice([1, 1, 2])
        command = c.OpenSession(token, settings, rank_count, 0, self.max_cell_count)
        self.epoch, self.rank_count = self.submit_command(0, command).epoch, rank_count
        self.claims = []
        if rank_count == 2:
            self.submit_command(0, c.JoinSession(token, 1, 2, 0))

    def attach_session(self, session=None):
        if session is None:
            if len(self.sessions) < self.session_count or self.draw_bool(0.05):
                identifier = next(self.identifiers)
                is_clone = self.sessions and self.draw_bool(0.2)
                name = self.sessions[-1].name if is_clone else f"{identifier:0100}"
                invite = self.rng.choice(["open", "open", "open", "a", "b"])
                self.sessions.append(Session(name, invite, identifier))
                del self.sessions[: -self.session_count]
            session = self.rng.choice(self.sessions)
        held_ids = [x.sample_id for x in session.leases[-500:] if self.draw_bool(0.99)]
        operation = o.AttachSession(
            hash_text(session.name),
            session.session_id,
            hash_text(session.invite),
            session.name,
            self.rng.choice([1, 64, 64, 1024]),
            held_ids,
            0,
            self.rng.choice([b"", b"address"]),
        )
        session.worker_id = self.submit_operation(session, operation).worker_id

    def draw_session(self):
        if not self.sessions:
            self.attach_session()
        session = self.rng.choice(self.sessions)
        if session.worker_id is None:
            self.attach_session(session)
        return session

    def detach_session(self):
        session = self.draw_session()
        self.submit_operation(session, o.DetachSession(session.worker_id, session.session_id))

    def send_demand(self, session, demand, **flags):
        """It follows other sessions' demands, whose grants are lost, through one of 3 gateways."""
        operation = create_update(session.worker_id, session.session_id, demand, **flags)
        operation.gateway_id = self.rng.randrange(3)
        gateway = self.logs[session.cell_index].cell.scheduling.gateways.get(operation.gateway_id)
        if gateway is not None and self.draw_bool(0.95):
            operation.sequence = gateway.sequence + 1
        for other in self.rng.choices(self.sessions, k=self.rng.choice([0, 0, 0, 1, 3])):
            if self.draw_bool(0.5):
                operation.silences.append((other.session_id, self.rng.choice([0, 12_000, 2**62])))
            elif other.worker_id is not None:
                counts = self.rng.choice([1, 2]), other.last_sample_id, demand.token_count
                request = o.LeaseRequest(other.worker_id, other.session_id, demand.version, *counts)
                operation.requests.insert(0, request)
        if session.leases and self.draw_bool(0.1):
            sample_id = self.rng.choice(session.leases).sample_id
            operation.increments.append(
                (sample_id, self.rng.randrange(3), self.rng.choice([0, 1, 2]))
            )
        return self.submit_operation(session, operation)

    def request_leases(self):
        session = self.draw_session()
        version = max(0, self.logs[session.cell_index].cell.version - self.draw_bool(0.15))
        demand = Demand(version, self.rng.choice([0, 1, 1, 2, 6]), session.last_sample_id)
        if self.draw_bool(0.6):
            demand.token_count = 1
        flags = {"is_out_of_turn": self.draw_bool(0.05), "is_drawn": self.draw_bool(0.1)}
        grant = self.send_demand(session, demand, **flags)
        if grant.wait_reason == "throttled" and not session.leases and self.draw_bool(0.2):
            self.sessions.remove(session)
        for lease in grant.leases:
            session.leases.append(lease)
            session.last_sample_id = lease.sample_id
        del session.leases[:-24]

    def finish_lease(self):
        session = self.draw_session()
        if not session.leases:
            return
        lease = self.draw_item(session.leases)
        is_hard = lease.problem_index % 100 < 100 * self.failure_share
        if lease.sample_id not in session.slow_ids and self.draw_bool(0.25 if is_hard else 0.03):
            # It reconnects without this lease, and reveals the sample later.
            session.slow_ids.add(lease.sample_id)
            self.attach_session(session)
            session.leases.append(lease)
            return
        if lease.sample_id in session.slow_ids and self.draw_bool(0.6):
            session.leases.append(lease)
            return
        is_failure = is_hard and lease.sample_id not in session.slow_ids
        if is_failure or self.draw_bool(0.02):
            release = Release([lease.sample_id] * 2, is_failure, chr(65 + lease.task_id % 26))
            release.exceeds_memory = lease.task_id % 7 == 0
            operation = o.ReleaseLeases(session.worker_id, session.session_id, release)
            self.submit_operation(session, operation)
            return
        latest = max(lease.version, self.logs[session.cell_index].cell.version)
        versions = [lease.version]
        if lease.token_count == 1 or self.draw_bool(0.02):
            versions = sorted({*versions, *self.rng.choices(range(lease.version, latest + 1), k=2)})
        length = 1 + lease.task_id % 90
        reservation = Reservation(lease.sample_id, tuple(Segment(x, length) for x in versions))
        demand = Demand(versions[-1], 0, 0, reservations=[reservation])
        self.send_demand(session, demand)
        commitment = hash_text(f"commitment {lease.sample_id} {self.draw_bool(0.1)}")
        commit = Commit(
            lease.sample_id,
            lease.task_id,
            lease.seed,
            versions[0],
            hash_text(f"weights {versions[0]}"),
            commitment,
            bytes(64),
        )
        if self.draw_bool(0.2):
            self.submit_operation(session, o.CheckCommit(session.worker_id, commit))
        segments = reservation.segments if versions[1:] else ()
        digest = hash_text(f"payload {lease.task_id % 180} {versions} {self.draw_bool(0.2)}")
        token_count = length * len(versions)
        reveal = o.RevealSample(
            session.worker_id,
            commit,
            bytes(16),
            digest,
            8 * token_count,
            token_count,
            self.rng.choice([0, 50, 2**63 - 1]),
            segments,
            claimed_score=self.rng.choice([None, 0.0, 1.0, 1.0, 1.0]),
        )
        # Some of the cell's latest reveals are repeated, or follow a refusal.
        earlier = self.recent_reveals.setdefault(session.cell_index, collections.deque(maxlen=4))
        reveals = [*(each for each in earlier if self.draw_bool(0.5)), reveal]
        earlier.append(reveal)
        bundle = create_bundle(reveals, self.create_receipts(session.cell_index))
        if self.draw_bool(0.15):
            run_id = self.logs[session.cell_index].cell.run_id
            self.delayed.append((session.cell_index, c.Intake([bundle]), run_id))
        else:
            self.submit_operation(session, bundle)

    def run_verifier(self):
        rng, cell_index = self.rng, self.draw_cell_index()
        index = rng.randrange(len(self.verifier_ids))
        verifier = self.hosts[index % len(self.hosts)], self.verifier_ids[index]
        counts = rng.choice([1, 100]), rng.randrange(8), rng.randrange(3)
        held_ids = [sample.sample_id for *_, sample in self.checks[-8:] if self.draw_bool(0.3)]
        fields = held_ids, held_ids, self.hosts, index == 2, self.pools[index]
        command = c.TakeChecks(*verifier, next(self.identifiers), *counts, *fields)
        checks, run_id = self.submit_command(cell_index, command), self.logs[cell_index].cell.run_id
        for is_audit, samples in ((False, checks.rescores), (True, checks.audits)):
            self.checks += [(cell_index, run_id, verifier, is_audit, x) for x in samples]
        for _ in range(min(len(self.checks), rng.randrange(8))):
            cell_index, run_id, verifier, is_audit, sample = self.draw_item(self.checks)
            [outcome] = rng.choices(list(c.Outcome), self.verdict_weights)
            verdict = c.Verdict(
                sample.sample_id,
                is_audit,
                outcome,
                rng.choice([0, -1e6]) if self.draw_bool(self.false_score_share) else 1,
                "scored",
                sample if outcome is c.Outcome.FAIL else None,
                self.draw_bool(0.05),
                *rng.choices(list(c.Certainty), [20, 2, 1]),
            )
            limit, is_exiting = rng.choice([None, 0, 1]), self.draw_bool(0.01)
            command = c.ReportVerdicts(*verifier, [verdict], limit, is_exiting)
            if self.draw_bool(self.late_verdict_share):
                self.delayed.append((cell_index, command, run_id))
            else:
                with contextlib.suppress(RefusedError):
                    self.logs[cell_index].submit_command(command, self.time_ms, run_id)

    def claim_samples(self):
        if self.root.epoch != self.epoch and self.draw_bool(0.2):
            self.open_session()
        rng, cell_index, rank = (
            self.rng,
            self.draw_cell_index(),
            self.rng.randrange(self.rank_count),
        )
        command = c.ClaimSamples(
            self.epoch,
            rank,
            next(self.identifiers),
            rng.randrange(3),
            rng.choice([2, 8, 8, 64, 64, 0]),
            rng.choice(list(c.ClaimScope)),
            rng.choice([None, 500]),
        )
        if records := self.submit_command(cell_index, command).records:
            self.claims.append((cell_index, [record.sample_id for record in records]))

    def prepare_batch(self):
        parts = collections.defaultdict(list)
        for _ in range(min(len(self.claims), self.rng.randint(1, 3))):
            cell_index, sample_ids = self.draw_item(self.claims)
            parts[cell_index] += sample_ids
        rank = self.rng.randrange(self.rank_count)
        batch_id, contents = (
            BatchId(self.epoch, self.root.version, rank, next(self.identifiers)),
            {},
        )
        for cell_index, sample_ids in parts.items():
            flagged_ids = ([x for x in sample_ids if self.draw_bool(0.05)] for _ in range(2))
            request = c.SealRequest(
                batch_id,
                sample_ids,
                *flagged_ids,
                self.draw_bool(0.5),
                [x for x in sample_ids if self.draw_bool(0.1)],
            )
            with contextlib.suppress(RefusedError):
                if self.draw_bool(0.05):
                    self.submit_command(cell_index, c.ReleaseSamples(self.epoch, sample_ids))
                elif list(parts) == [0] and self.draw_bool(0.5):
                    self.submit_command(0, c.SealBatch(request))
                else:
                    contents[cell_index] = self.submit_command(cell_index, c.PrepareBatch(request))
        if contents:
            self.prepared.append((batch_id, contents))

    def decide_batch(self):
        if not self.prepared:
            return
        batch_id, contents = self.prepared.pop(self.rng.randrange(len(self.prepared)))
        if self.draw_bool(0.8):
            count = sum(len(part.sample_ids) for part in contents.values())
            ban_counts = {key: part.forwarded_ban_count for key, part in contents.items()}
            with contextlib.suppress(RefusedError):
                batch = CommittedBatch(batch_id, tuple(contents), count)
                self.submit_command(
                    0,
                    c.CommitBatch(
                        batch,
                        ban_counts,
                        {k: v.key_prefixes for k, v in contents.items()},
                    ),
                )
                return
        self.submit_command(0, c.CommitBatch(CommittedBatch(batch_id, (), 0)))
        for cell_index, part in contents.items():
            command = c.ReleaseSamples(batch_id.epoch, part.sample_ids, batch_id)
            self.submit_command(cell_index, command)

    def publish_version(self):
        if self.root.run is None or self.root.epoch != self.epoch:
            self.open_session()
        if not self.root.batches[self.root.version] and not self.draw_bool(self.empty_step_share):
            return
        for _ in range(self.rng.choice([*[1] * 10, 2, 7])):
            version = self.root.version
            batch_ids = [batch.batch_id for batch in self.root.batches[version]]
            counts = [sum(x.epoch < self.epoch or x.rank == r for x in batch_ids) for r in (0, 1)]
            if self.rank_count == 2:
                self.submit_command(0, c.FinishStep(self.epoch, version, 1, counts[1]))
            publication = self.create_publication(
                version + 1, self.draw_bool(self.checkpoint_share)
            )
            self.submit_command(0, c.PublishVersion(self.epoch, counts[0], publication))
        if self.draw_bool(0.3):
            snapshot = self.create_artifact(max(0, version - self.rng.randrange(-1, 3)), None)
            self.submit_command(0, c.AddSnapshot(self.epoch, snapshot))
        if self.draw_bool(0.3):
            target = max(0, version - self.rng.randrange(-1, 3))
            delta = self.create_artifact(target, self.rng.randrange(target + 1))
            self.submit_command(0, c.AddMergedDelta(self.epoch, delta))

    def advance_time(self):
        steps_ms = [0, 100, 1100, 6000, 31_000, 400_000, 10**10]
        self.time_ms += self.rng.choices(steps_ms, [10, 60, 30, 5, 1, 0.5, 0.05])[0]
        for cell_index in range(len(self.logs)):
            if self.draw_bool(0.9):
                self.submit_command(cell_index, c.Tick(self.rng.choice([16, 4096])))

    def change_ban(self):
        cell_index = self.draw_cell_index()
        cell = self.logs[cell_index].cell
        if not cell.workers:
            return
        worker = self.rng.choice(list(cell.workers.values()))
        choices = [
            c.AddBan(worker.worker_id, "x" * 1000, self.rng.choice([None, 0, 1])),
            c.SetAccountBan(worker.account, self.draw_bool(0.3)),
            *(c.RemoveBan(ban.worker_id) for ban in cell.bans[-3:]),
        ]
        self.submit_command(cell_index, self.rng.choice(choices))

    def change_invite(self):
        invite_id, count = hash_text("b"), self.rng.choice([0, 3, 2**63 - 1])
        account = c.ImportedAccount("b", count, self.rng.choice([0, 2**63 - 1]), invite_id)
        choices = [c.RevokeInvite(invite_id), *[c.ImportAccounts([account])] * 5]
        self.submit_command(0, self.rng.choice(choices))

    def change_task(self):
        rng, (run, _) = self.rng, self.root.get_run()
        name = rng.choice([each.name for each in run.problem_sets] or ["initial"])
        table = {rng.choice("xy"): rng.choice([1, {}, {"z": 1}, {"z": {"w": 2}}, [1], None])}
        values = {
            "max_tokens": rng.choice([50, 400]),
            "temperature": 0.5,
            "stop": ("a",) * rng.randrange(3),
            "group_size": rng.randint(1, 4),
            "environment_options": table,
            "set_weights": {name: rng.choice([0, 0, 1e-9, 1000])},
            "set_options": {name: table},
        }
        from_version = max(0, self.root.version + rng.randint(-2, 4))
        change = TaskChange(from_version, **dict(rng.sample(sorted(values.items()), 2)))
        file = StoredFile(hash_text("problems"), 1000)
        added_set = ProblemSet(
            f"set {rng.randrange(5)}",
            rng.choice([1, 3]),
            rng.choice([0.0, 1.0]),
            self.draw_bool(0.4),
            AddedProblems(PluginSpec("synthetic"), file, file),
        )
        weights = {rng.randrange(run.problem_count): rng.choice([0, 0, 1, 1000]) for _ in range(3)}
        digest, index = bytes([rng.randrange(4)]), rng.randrange(2)
        default_key = DefaultKey([(digest, b"")], index, self.draw_bool(0.5), self.draw_bool(0.3))
        key = rng.choice([default_key, NamedKey(str(rng.randrange(4)), digest, index)])
        choices = [
            c.ChangeTask(change),
            c.ChangeTask(change, self.epoch, key),
            c.AddProblemSet(added_set, run.problem_count, [self.create_upload("problems")]),
            c.SetProblemWeights(self.epoch, weights, key),
        ]
        self.submit_command(0, rng.choice(choices))

    def move_account(self):
        cell = self.logs[0].cell
        if (moved_keys := list(self.root.cell_indexes_by_key)) and self.draw_bool(0.3):
            worker_id = cell.worker_ids_by_key.get(self.rng.choice(moved_keys[-3:]))
            if worker_id is not None:
                self.submit_command(0, c.AddBan(worker_id, "ban of the previous ID"))
        name = self.rng.choice(list(cell.accounts))
        self.submit_command(0, c.MoveAccounts([name, name], self.draw_cell_index()))

    def reconcile_cell(self):
        if len(self.logs) < self.max_cell_count and self.draw_bool(0.05):
            self.logs.append(ReplicaPair())
            self.register_stores(len(self.logs) - 1)
        if len(self.logs) > 1:
            cell_index = self.rng.randrange(1, len(self.logs))
            update = self.logs[0].run_query(q.GetCellUpdate(cell_index))
            report = self.submit_command(cell_index, c.FollowRoot(update))
            if self.draw_bool(0.9):
                self.submit_command(0, c.ReportCell(report, [str(cell_index)]))

    def draw_pools(self):
        return self.rng.choices([(True, True), (True, False), (False, True)], [6, 1, 1])[0]

    def restart_verifier(self):
        index = self.rng.randrange(len(self.verifier_ids))
        self.verifier_ids[index], self.pools[index] = next(self.identifiers) + 9, self.draw_pools()

    def change_voter(self):
        command_type = self.rng.choice([c.RetireVoter, c.ClearVoter, c.ClearVoter, c.ClearVoter])
        self.submit_command(self.draw_cell_index(), command_type(self.rng.choice(self.hosts)))

    def add_checkpoint(self):
        if self.root.run is None:
            return
        version = max(0, self.root.version - self.rng.choice([-1, 0, 0, 1, 3, 10, 80]))
        publication = self.create_publication(version, True)
        snapshot = self.create_artifact(version, None) if self.draw_bool(0.4) else None
        self.submit_command(
            0,
            self.rng.choice(
                [
                    *[
                        c.AddCheckpoint(
                            self.epoch,
                            publication.checkpoint,
                            publication.checkpoint_uploads,
                            snapshot,
                        )
                    ]
                    * 3,
                    c.ReportUnreachableCell(self.epoch, self.rng.randrange(4)),
                    c.FenceCommands(),
                    c.DrainChecks(500),
                    c.FinishStep(self.epoch, version, self.rng.randrange(2), self.rng.randrange(3)),
                    c.RecordBackup(self.rng.randrange(5), 2, self.draw_bool(0.5)),
                ]
            ),
        )

    def end_run(self):
        points = self.logs[0].run_query(q.ListRestartPoints()).points
        self.submit_command(0, c.EndRun(self.logs[0].cell.run_id, self.rng.choice([None, *points])))
        for session in self.sessions:
            session.last_sample_id = 0

    def restore_backup(self):
        backup_id = next(self.identifiers)
        self.submit_command(0, c.RecordBackup(backup_id, 2, False))
        copies = [Exchange.decode_snapshot(log.leader.encode_snapshot()) for log in self.logs]
        state, *remote_states = (each.state for each in copies)
        for cell_index, remote in enumerate(remote_states, 1):
            backups.reconcile_cell(state, remote, cell_index, [str(cell_index)])
        backups.reduce_to_backup(state, remote_states)
        self.submit_command(0, c.RecordBackup(backup_id, 2, True))
        copies = [Exchange.decode_snapshot(each.encode_snapshot()) for each in copies]
        state, *remote_states = (each.state for each in copies)
        run_id = next(self.identifiers).to_bytes(16, "big")
        backups.begin_restored_run(state, run_id, self.root.epoch + 1000, remote_states)
        self.logs, self.delayed = (
            [ReplicaPair(each.encode_snapshot()) for each in copies],
            [],
        )
        accepted_counts["restore"] += 1
        self.submit_command(0, c.ResumeInvites(list(self.root.invites)))

    def maintain_storage(self):
        cell_index, name = self.draw_cell_index(), f"blob {next(self.identifiers)}"
        log, upload = self.logs[cell_index], self.create_upload(name, cell_index)
        if (work := log.run_query(q.GetCompaction())) and self.draw_bool(0.5):
            command = c.BundlePayloads(work.page_index, self.time_ms - 5000, [upload])
            reduction = c.ReducePage(work.page_index, upload)
            if volume := decode_page_address(work.address):
                pages = volume.first_page_index, volume.page_count
            else:
                pages = work.page_index, len(work.merged_digests)
            if pages[1]:
                fields = work.reduced_page_count, work.is_reduction, upload, bytes(32)
                command = reduction = c.StoreVolume(*pages, *fields)
            self.submit_command(cell_index, reduction if work.is_reduction else command)
        elif page_indexes := log.run_query(q.ListFinishedPages()):
            self.submit_command(cell_index, c.ArchivePage(self.rng.choice(page_indexes), upload))
        elif self.draw_bool(0.2):
            self.submit_command(0, c.StageUploads(1, [self.create_upload("shared")]))
        elif self.draw_bool(0.3):
            sizes = DiskReservation(*self.rng.choices([0, 1000, 10**6], k=3))
            self.submit_command(0, c.ReserveSpace(sizes, self.epoch))
        else:
            self.submit_command(0, c.EndStaging(1))

    def run_queries(self):
        log = self.rng.choice(self.logs)
        cell = log.cell
        queries = [
            q.GetStatus(),
            q.GetRun(),
            q.GetHistory(),
            q.IsCheckpointDue(),
            q.ListRestartPoints(),
            q.ListNeededCheckpoints(),
            q.ListReleasedCheckpoints(),
            q.ListBans(),
            q.ListUndecidedChecks(),
            q.ListWorkers(),
            q.ListAccounts(),
            q.GetLeaderboard(),
            q.ListSilentCells(),
            q.ListCellsAhead(),
            q.ListUnreachableCells(),
            q.GetRunPosition(),
            q.ListSteps(0),
            q.ListInvites(),
            q.ListMoves(),
            q.ScreenApplicants(
                [
                    q.Applicant(hash_text(s.name), hash_text(s.invite), b"address")
                    for s in self.sessions
                ]
            ),
            *(q.HasPreparedSamples(key) for key in list(cell.workers)[-3:]),
            q.GetEvidenceRoute(2, 1),
            *(q.ListWorkers(public_key=hash_text(s.name)) for s in self.sessions[-2:]),
            q.ListCurrentCells(self.epoch),
            q.ListBanChanges(0, 0),
            q.ReadSamples([*range(max(1, cell.last_sample_id - 99), cell.last_sample_id + 2)]),
            q.GetCredits(list(cell.workers)[-3:]),
            *(q.LocateAccount(name) for name in list(cell.accounts)[-3:]),
            q.CountReadySamples(self.epoch, 1, self.draw_bool(0.5)),
            q.GetEvidenceRoute(1, 0),
            *(q.GetBatch(key) for key in list(cell.batches.committed_batches)[-3:]),
        ]
        for query in queries:
            with contextlib.suppress(RefusedError):
                log.run_query(query)

    def reload_followers(self):
        for log in self.logs:
            log.reload_follower(self.rng.randrange(1000))

    def run_actions(self):
        for action in self.rng.choices(self.actions, self.weights, k=self.action_count):
            with contextlib.suppress(RefusedError):
                action()
        self.reload_followers()
