"""Drives an `Exchange` in process, as gateways, a verifier and a learner would."""

import itertools
from collections import Counter
from typing import NamedTuple

import msgspec

from rollex.exchange.cell.batches.claims import list_claimed_samples
from rollex.exchange.cell.batches.state import AbortAction
from rollex.exchange.cell.batches.whole_claims import describe_whole_claim
from rollex.exchange.cell.scheduling.tasks import (
    find_task_holder,
    iterate_waiting_groups,
)
from rollex.exchange.cell.scheduling.watches import SESSION_TIMEOUT_MS
from rollex.exchange.cell.verification.checks import count_audits_by_version
from rollex.exchange.machine import Exchange
from rollex.protocol import commands
from rollex.protocol.batches import BatchId
from rollex.protocol.blobs import Receipt, Upload, compute_digest
from rollex.protocol.cells import SAMPLE_IDS_PER_CELL
from rollex.protocol.commands import ClaimScope, Outcome, Publication, StoredArtifact, Verdict
from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.manifests import Artifact, StoredFile
from rollex.protocol.messages import Commit, Demand, Refusal, Release, Reservation
from rollex.protocol.operations import (
    AttachSession,
    CheckCommit,
    ReleaseLeases,
    RevealBundle,
    RevealSample,
)
from rollex.protocol.queries import ListFinishedPages
from rollex.protocol.records import Checkpoint, Run, RunDescription
from rollex.protocol.run import AddedProblems, PluginSpec, ProblemSet
from rollex.protocol.samples import SampleState, get_page_index
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import Segment
from rollex.protocol.settings import RunSettings, VerificationSettings
from tests.support.demands import create_update, extract_grant

RECEIPTS = [Receipt(0, 1, 2**60), Receipt(1, 1, 2**60)]
# Unless a test names others, the cell has this one voter.
HOST = "host"
NO_AUDITS = VerificationSettings(min_audit_rate=0, max_audit_rate=0, probation_count=0)


def hash_text(text):
    return compute_digest(text.encode())


def create_set_addition(name, first_index, problem_count):
    problems, prompts = (StoredFile(hash_text(name + part), 100) for part in ("", " prompts"))
    added = AddedProblems(PluginSpec("synthetic"), problems, prompts)
    problem_set = ProblemSet(name, problem_count, 1.0, added=added)
    return commands.AddProblemSet(problem_set, first_index, [create_upload("problems")])


def create_upload(name, size=100):
    return Upload([(hash_text(name), size)], RECEIPTS)


def create_artifact(version, base_version):
    name = f"artifact {version} {base_version}"
    file = StoredFile(hash_text(name), 100)
    artifact = Artifact(version, base_version, hash_text(f"weights {version}"), file)
    return StoredArtifact(artifact, [create_upload(name)])


def create_publication(version, has_checkpoint=True):
    name = f"checkpoint {version}"
    checkpoint = Checkpoint(version, hash_text(name), StoredFile(hash_text(name), 100))
    return Publication(
        version,
        hash_text(f"weights {version}"),
        [create_artifact(version, version - 1 if version else None)],
        checkpoint if has_checkpoint else None,
        [create_upload(name)] if has_checkpoint else [],
        {},
    )


def create_bundle(reveals, receipts=RECEIPTS):
    digest = compute_digest(b"".join(reveal.payload_digest for reveal in reveals))
    return RevealBundle(receipts, reveals, digest if reveals[1:] else b"")


class HarnessBatch(NamedTuple):
    batch_id: BatchId
    samples: list
    statistics: dict


class Volunteer:
    """One session of one worker."""

    def __init__(self, harness, name, invite_id, slot_count, source):
        self.source = source
        self.harness = harness
        self.name = name
        self.invite_id = invite_id
        self.slot_count = slot_count
        self.session_id = next(harness.identifiers)
        self.last_sample_id = 0
        self.claimed_score = 1.0
        self.lacks_tools = False
        self.keeps_held_out_leases = True
        self.worker_id = self.attach([]).worker_id

    def attach(self, held_ids):
        return self.harness.apply_operation(
            AttachSession(
                hash_text(self.name),
                self.session_id,
                self.invite_id,
                self.name,
                self.slot_count,
                held_ids,
                source=self.source,
                lacks_tools=self.lacks_tools,
                keeps_held_out_leases=self.keeps_held_out_leases,
            )
        )

    def request_grant(
        self, count, version=None, token_count=ALL_POSITIONS, reservations=(), **flags
    ):
        version = self.harness.state.version if version is None else version
        demand = Demand(version, count, self.last_sample_id, token_count, [*reservations])
        grant = self.send_demand(demand, **flags)
        self.last_sample_id = max([self.last_sample_id, *(x.sample_id for x in grant.leases)])
        return grant

    def send_demand(self, demand, **flags):
        operation = create_update(self.worker_id, self.session_id, demand, **flags)
        grant = extract_grant(operation, self.harness.apply_operation(operation))
        if isinstance(grant, Refusal):
            raise RefusedError(grant.reason, grant.detail)
        return grant

    def take_lease(self, token_count=ALL_POSITIONS):
        [lease] = self.request_grant(1, token_count=token_count).leases
        return lease

    def reserve_tokens(self, lease, token_counts):
        """Return whether the ledger accepts `token_counts`, which is keyed by version."""
        segments = tuple(itertools.starmap(Segment, token_counts.items()))
        grant = self.request_grant(0, reservations=[Reservation(lease.sample_id, segments)])
        return bool(grant.reserved)

    def create_commit(self, lease, content="", **changes):
        commit = Commit(
            lease.sample_id,
            lease.task_id,
            lease.seed,
            lease.version,
            self.harness.state.weights_hashes.get(lease.version, bytes(32)),
            hash_text(f"commitment {lease.sample_id} {content}"),
            bytes(64),
        )
        return msgspec.structs.replace(commit, **changes)

    def commit(self, lease, content="", **changes):
        commit = self.create_commit(lease, content, **changes)
        self.harness.apply_operation(CheckCommit(self.worker_id, commit))

    def create_reveal(self, lease, content="", token_count=100, **changes):
        reveal = RevealSample(
            self.worker_id,
            self.create_commit(lease, content),
            bytes(16),
            hash_text(f"payload {lease.task_id} {lease.version} {content}"),
            8 * token_count,
            token_count,
            claimed_score=self.claimed_score,
        )
        return msgspec.structs.replace(reveal, **changes)

    def reveal(self, lease, content="", token_count=100, receipts=RECEIPTS, **changes):
        reveal = self.create_reveal(lease, content, token_count, **changes)
        for refusal in self.harness.reveal_bundle([reveal], receipts).values():
            raise RefusedError(refusal.reason, refusal.detail)

    def submit(self, lease, content="", token_count=100):
        self.reveal(lease, content, token_count)

    def submit_segments(self, lease, token_counts):
        """`token_counts` is keyed by version."""
        self.reserve_tokens(lease, token_counts)
        segments = tuple(itertools.starmap(Segment, token_counts.items()))
        self.reveal(lease, "", sum(token_counts.values()), segments=segments[1:] and segments)

    def submit_samples(self, count):
        leases = []
        for _ in range(count):
            leases.append(self.take_lease())
            self.submit(leases[-1])
        return leases

    def release(self, lease, is_failure=False, detail="", exceeds_memory=False):
        release = Release([lease.sample_id], is_failure, detail, exceeds_memory)
        self.harness.apply_operation(ReleaseLeases(self.worker_id, self.session_id, release))


class Harness:
    """A created run with an open learner session. Keyword arguments are `RunSettings`."""

    def __init__(self, secret="secret", problem_count=1000, problem_sets=(), **settings):
        defaults = {"group_size": 1, "min_batch_samples": 1, "verification": NO_AUDITS}
        self.settings = RunSettings(**defaults | settings)
        self.exchange = Exchange()
        self.time_ms = 0
        self.identifiers = itertools.count(1)
        for node_index in range(3):
            self.apply(commands.RegisterStore(node_index, 1))
        file = StoredFile(hash_text("problems"), 100)
        spec = self.settings
        description = RunDescription(
            bytes(16), spec.policy, spec.environment, spec.sampling, b"", file
        )
        run = Run(description, file, file.index_digest, problem_count, problem_sets)
        uploads = [create_upload("problems")]
        self.apply(commands.CreateRun(run, uploads, spec, hash_text(secret), create_publication(0)))
        self.apply(commands.CreateInvite(hash_text("open"), "open"))
        self.epoch = self.open_session().epoch

    @property
    def state(self):
        return self.exchange.state.cell

    @property
    def verification(self):
        return self.state.verification

    @property
    def root(self):
        return self.exchange.state.root

    def apply(self, command):
        """Apply `command` through its wire format, so that nothing aliases the state."""
        decoded = commands.decode_command(msgspec.msgpack.encode(command))
        result = msgspec.msgpack.encode(self.exchange.apply(decoded, self.time_ms))
        return msgspec.msgpack.decode(result, type=command.result_type)

    def apply_operation(self, operation):
        [result] = self.apply(commands.Intake([operation]))
        if isinstance(result, Refusal):
            raise RefusedError(result.reason, result.detail)
        return result

    def reveal_bundle(self, reveals, receipts=RECEIPTS):
        """Return the refusals by index."""
        return self.apply_operation(create_bundle(reveals, receipts)).refusals

    def advance_time(self, seconds=0.1):
        self.time_ms += int(seconds * 1000)
        self.apply(commands.Tick())

    def advance_time_while_online(self, seconds):
        """No tick is applied, so no session or verifier times out."""
        self.time_ms += int(seconds * 1000)

    def skip_reissue_wait(self):
        """Offer the reopened tasks to every worker, as 10 s later, with no other effect of time."""
        for group_id in self.state.scheduling.reopened_group_ids:
            self.state.scheduling.groups[group_id].opened_at_ms -= 10_000
        offer_times = self.state.scheduling.offer_times
        offer_times[:] = [(time_ms - 10_000, group_id) for time_ms, group_id in offer_times]
        if self.state.scheduling.last_retry_at_ms is not None:
            self.state.scheduling.last_retry_at_ms -= 10_000

    def get_sample_state(self, lease):
        return self.state.samples[lease.sample_id].state

    def import_account(self, name, machine_count, reputation=1000):
        account = commands.ImportedAccount(name, machine_count, reputation, hash_text(name))
        self.apply(commands.ImportAccounts([account]))

    def add_volunteer(self, name=None, account="open", slot_count=64, source=b""):
        name = name or f"worker {next(self.identifiers)}"
        return Volunteer(self, name, hash_text(account), slot_count, source)

    def take_checks(
        self,
        rescore_count=2048,
        audit_count=2048,
        verifier_id=1,
        capacity=1000,
        host=HOST,
        **fields,
    ):
        counts = next(self.identifiers), capacity, rescore_count, audit_count
        return self.apply(commands.TakeChecks(host, verifier_id, *counts, **fields))

    def report_verdicts(
        self, samples, is_audit, outcome=Outcome.PASS, reward=1.0, verifier_id=1, host=HOST
    ):
        if not self.state.verification.voters:
            self.take_checks(0, 0, verifier_id, host=host)
        verdicts = [Verdict(s.sample_id, is_audit, outcome, reward, "scored", s) for s in samples]
        self.apply(commands.ReportVerdicts(host, verifier_id, verdicts))

    def rescore_all(self, reward=1.0):
        self.report_verdicts(self.take_checks(audit_count=0).rescores, False, reward=reward)

    def verify_all(self):
        self.rescore_all()
        self.report_verdicts(self.take_checks(rescore_count=0).audits, True)
        self.rescore_all()

    def open_session(self, token=None):
        return self.apply(commands.OpenSession(token or next(self.identifiers), self.settings))

    def create_claim(self, max_count=2048, min_count=0, allow_partial=False, rank=0):
        scope = ClaimScope.ALL if allow_partial else ClaimScope.EXPIRING_OR_COMPLETE
        index = next(self.identifiers)
        return commands.ClaimSamples(self.epoch, rank, index, min_count, max_count, scope)

    def claim_samples(self, *arguments, **options):
        """Return the claimed IDs and their records."""
        records = self.apply(self.create_claim(*arguments, **options)).records
        return [record.sample_id for record in records], records

    def create_seal_request(self, sample_ids, rank=0, **options):
        batch_id = BatchId(self.epoch, self.state.version, rank, next(self.identifiers))
        return commands.SealRequest(batch_id, sample_ids, **options)

    def seal_samples(self, sample_ids, withheld_ids=(), **options):
        request = self.create_seal_request(
            sample_ids, withheld_sample_ids=[*withheld_ids], **options
        )
        contents = self.apply(commands.SealBatch(request)).contents
        samples = self.state.samples.find_all(contents.sample_ids)
        return HarnessBatch(request.batch_id, samples, contents.statistics)

    def consume(self, allow_partial=False, **options):
        sample_ids, _ = self.claim_samples(allow_partial=allow_partial, **options)
        return self.seal_samples(sample_ids, allow_partial=allow_partial).samples

    def publish(self, count=1, has_checkpoint=True, wait_ms=0):
        for _ in range(count):
            seal_count = len(self.root.batches[self.root.version])
            publication = create_publication(self.state.version + 1, has_checkpoint)
            self.apply(commands.PublishVersion(self.epoch, seal_count, publication, wait_ms))

    def archive_pages(self):
        for page_index in self.exchange.query(ListFinishedPages()):
            self.apply(commands.ArchivePage(page_index, create_upload(f"page {page_index}")))


def check_verification(state, acknowledged):
    """Every check can reach a verifier, and every unverified sample waits for a check."""
    verification, suspected_ids = state.verification, set()
    deferred_ids = {key for w in state.workers.values() for key in w.deferred_rescore_ids}
    for is_audit in (False, True):
        checks, queues = verification.get_checks(is_audit), verification.queues[is_audit]
        assert all(queues.values())
        queued = [(sample_id, key) for key, queue in queues.items() for sample_id in queue]
        assert sorted(queued) == sorted((k, c.queue_key) for k, c in checks.items() if c.queue_key)
        held = [each.assignments[is_audit] for each in verification.verifiers.values()]
        assert all(each.renewed_at_ms.keys() <= each.assigned_at_ms.keys() for each in held)
        for sample_id, check in checks.items():
            sample = check.sample or state.samples[sample_id]
            assert check.sample or (not is_audit and sample.state is SampleState.ACKNOWLEDGED)
            assert all(vote.host in verification.voters for vote in check.votes)
            if check.is_suspected:
                suspected_ids.add((check.worker_id, is_audit, sample_id))
            is_needed = is_audit or check.is_suspected or not check.sample
            assert (
                check.queue_key
                or any(
                    sample_id in (a.renewed_at_ms if is_needed else a.assigned_at_ms) for a in held
                )
                or (not is_audit and sample_id in deferred_ids)
            )
    assert verification.audit_counts == count_audits_by_version(state)
    assert all(verification.suspicions.values())
    assert suspected_ids == {
        (k, *each) for k, ids in verification.suspicions.items() for each in ids
    }
    assert all(key in verification.get_checks(flag) for flag, key in verification.delayed_checks)
    assert verification.excluded_host in (None, *verification.voters)

    blockers = {key for key, check in verification.audits.items() if not check.is_optional}
    blockers |= {*verification.hold_deadlines, *verification.volunteer_checks}
    assert set(verification.repeated_digests) <= set(verification.volunteer_checks)
    assert set(verification.checkable_ids) <= set(verification.hold_deadlines)
    assert set(verification.hold_deadlines) == set(verification.hold_risks)
    for sample in acknowledged:
        key, is_suspected = sample.sample_id, sample.worker_id in verification.suspicions
        if sample.state is not SampleState.ACKNOWLEDGED:
            assert sample.reward is not None
            # A late vote reopens a check even if its sample is in a prepared batch.
            assert key not in blockers or (is_suspected and sample.is_reexecuted)
            continue
        assert sample.reward is not None or key in verification.rescores
        queue = state.workers[sample.worker_id].unverified_ids
        assert key in queue
        assert queue[0] in blockers or is_suspected or state.samples[queue[0]].reward is None


def check_invariants(state):
    """Recompute every index and counter from the records, and compare."""
    samples = list(state.samples)
    live = [s for s in samples if not s.state.is_terminal]
    live_ids = {s.sample_id for s in live}
    assert sum(state.state_counts) == state.last_sample_id % SAMPLE_IDS_PER_CELL
    assert sum(state.state_counts[SampleState.ACKNOWLEDGED :]) == (
        state.totals.acknowledged_count + state.state_counts[SampleState.ABANDONED]
    )
    assert live_ids == {key for w in state.workers.values() for key in w.sample_ids}
    assert live_ids == set().union(*map(state.iterate_live_ids, state.live_ids_by_version))
    banned_ids = [
        key for w in state.workers.values() if w.ban_index is not None for key in w.sample_ids
    ]
    assert all(state.batches.prepared_ids[key] is AbortAction.EXCLUDE for key in banned_ids)

    leases = {
        key: flag for s in state.scheduling.sessions.values() for key, flag in s.leases.items()
    }
    assert set(leases) == {s.sample_id for s in samples if s.session_id}
    assert state.scheduling.probation_lease_count == sum(leases.values())
    assert set(state.scheduling.late_lease_ids) == {
        key for key in leases if key <= state.scheduling.late_cursor
    }
    lease_counts = Counter(state.workers[state.samples[key].worker_id].account for key in leases)
    assert lease_counts == Counter(
        {name: s.lease_count for name, s in state.scheduling.shares.items()}
    )
    sessions = state.scheduling.sessions.values()
    assert state.scheduling.slot_count == sum(s.slot_count for s in sessions)
    assert state.scheduling.online_worker_count == len({s.worker_id for s in sessions})
    gateways, deadlines = state.scheduling.gateways, set(state.scheduling.session_deadlines)
    assert sorted((key, k) for k, gateway in gateways.items() for key in gateway.session_ids) == (
        sorted((s.session_id, s.gateway_id) for s in sessions if s.gateway_id is not None)
    )
    for session in sessions:
        deadline = session.last_seen_ms + SESSION_TIMEOUT_MS, session.session_id
        assert session.gateway_id is not None or deadline in deadlines
    assert all(key <= s.last_lease_id for s in sessions for key in s.leases)
    assert all(state.workers[s.worker_id].ban_index is None for s in sessions)

    open_ids = [key for group in state.scheduling.groups.values() for key in group.open_task_ids]
    holders = [s for s in live if s.session_id and s.repeated_sample_id is None]
    acknowledged = [s for s in live if s.payload_digest]
    task_ids = open_ids + [s.task_id for s in holders + acknowledged]
    assert len(set(task_ids)) == len(task_ids) == state.scheduling.unfinished_task_count
    assert Counter(key // state.settings.group_size for key in task_ids) == {
        key: group.unfinished_count for key, group in state.scheduling.groups.items()
    }
    assert all(find_task_holder(state, s.task_id) is s for s in holders)
    assert sorted([*state.scheduling.open_group_ids, *state.scheduling.reopened_group_ids]) == [
        key for key, group in state.scheduling.groups.items() if group.open_task_ids
    ]
    assert state.scheduling.offered_group_ids.keys() <= state.scheduling.reopened_group_ids.keys()
    assert {*state.scheduling.offer_times} >= {
        (state.scheduling.groups[key].opened_at_ms, key)
        for key in state.scheduling.reopened_group_ids
        if key not in state.scheduling.offered_group_ids
    }
    assert list(iterate_waiting_groups(state)) == [
        g
        for key, g in state.scheduling.groups.items()
        if g.verified_ids and key not in state.batches.complete_groups
    ]
    assert not any(
        get_page_index(s.sample_id) in state.batches.searched_page_indexes
        for s in live
        if s.state is SampleState.VERIFIED and s.version == state.version - state.settings.max_lag
    )
    assert state.batches.complete_sample_count == sum(state.batches.complete_groups.values())
    assert (
        sum(len(g.verified_ids) for g in state.scheduling.groups.values())
        == (state.state_counts[SampleState.VERIFIED])
    )

    prepared_ids = [
        key for batch in state.batches.prepared_batches.values() for key in batch.sample_ids
    ]
    for batch_id, offset in state.batches.consumed_offsets.items():
        prepared_ids += state.batches.committed_batches[batch_id].sample_ids[offset:]
    assert sorted(prepared_ids) == sorted(state.batches.prepared_ids)
    assert all(state.samples[key].state is SampleState.CLAIMED for key in prepared_ids)
    for group in state.scheduling.groups.values():
        if (claim := group.whole_claim) and group.claimed_count == claim.statistics.count:
            members = list_claimed_samples(state, msgspec.msgpack.decode(claim.encoded_ids))
            assert claim == describe_whole_claim(state, group, members)
            assert claim.statistics.count == group.unfinished_count and group.first_part is None

    check_verification(state, acknowledged)

    batches = [
        *state.retention.covered_batches,
        *state.retention.backup_batches.values(),
        *state.batches.committed_batches.values(),
    ]
    needed = live + [
        state.samples[key]
        for batch in batches
        for key in batch.sample_ids
        if key not in state.batches.prepared_ids
    ]
    pins = Counter(s.blob_digest for s in needed if s.payload_digest)
    checks = [*state.verification.rescores.values(), *state.verification.audits.values()]
    pins.update(check.sample.blob_digest for check in checks if check.sample)
    released = {digest: count for digest, (count, _) in state.retention.released_payloads.items()}
    assert state.retention.released_sample_count == sum(released.values())
    pins.update(released)
    for digest, count in pins.items():
        assert digest in state.blobs.pinned
        assert state.blobs.extra_pin_counts.get(digest, 0) == count - 1
    assert state.blobs.unused_sizes.keys() <= pins.keys()
    assert state.blobs.unused_bytes == sum(state.blobs.unused_sizes.values())
    segments = state.blobs.retention_segments
    segment_keys = [(digest, key) for key in segments for digest in segments[key]]
    assert sorted(segment_keys) == sorted(state.blobs.retained.items())
    assert state.blobs.retained_count == len(segment_keys)
    unissued_count = -state.last_sample_id % SAMPLES_PER_ARCHIVE_PAGE
    references = Counter(get_page_index(s.sample_id) for s in needed)
    references[get_page_index(state.last_sample_id)] += unissued_count
    references.update(state.retention.released_page_counts)
    assert +references == state.retention.page_reference_counts
