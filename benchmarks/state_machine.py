"""Times the state machine alone, with the decoding of commands and the encoding of results.

`record` writes the log of a modelled cluster. `replay` applies it in a fresh process, so that the
model's objects share no cache with the state. Two versions of the code that print the same digest
gave the same result for every command.

Run from the repository root:
    python -m benchmarks.state_machine record registry /tmp/registry.log
    python -m benchmarks.state_machine replay /tmp/registry.log
"""

import argparse
import gc
import multiprocessing
import pickle
import random
import time
from collections import OrderedDict, defaultdict
from dataclasses import dataclass, replace
from functools import partial
from itertools import takewhile
from pathlib import Path

import msgspec
from blake3 import blake3

from rollex.exchange.machine import Exchange
from rollex.ledger.replica.archiver import SAMPLES_PER_READ
from rollex.protocol import commands, queries
from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import (
    CHECK_LEASE_MS,
    MAX_SAMPLES_PER_COMMAND,
    SAMPLES_PER_SHORT_COMMAND,
)
from rollex.protocol.messages import Commit, Grant
from rollex.protocol.operations import LeaseRequest, RevealSample, UpdateSessions
from rollex.protocol.rewards import BaselineKind
from rollex.protocol.run import SamplingParameters
from rollex.protocol.segments import Segment, count_tokens, extend_segments, truncate_segments
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import HOST, Harness, create_bundle, create_upload, hash_text

ROUND_MS = 10
HEARTBEAT_MS = 8000
PAYLOAD_BYTES = 16_000
# Reserved with a lease, and for each lease with each heartbeat.
FIRST_TOKEN_COUNT, ADDED_TOKEN_COUNT = 500, 1000


@dataclass(frozen=True)
class Load:
    # The number of workers with each number of slots.
    worker_counts: dict[int, int]
    sample_ms: int
    step_ms: int
    max_batch_samples: int
    max_audit_rate: float
    disk_limit_mb: float | None
    operations_per_intake: int
    # The shares of leases that are never submitted, and of audits that cause a ban.
    lost_share: float
    forged_share: float
    warm_up_ms: int
    duration_ms: int
    # The learner claims while it trains for `step_ms`, and seals only after each publication.
    is_per_step: bool = False
    # The verifier hosts. All but the first are standbys, which repeat checks and cast second votes.
    hosts: tuple[str, ...] = (HOST,)
    # The share of rescores whose first attempt times out.
    slow_rescore_share: float = 0


LOADS = {
    # About 4,650 samples/s and 5,000 heartbeats/s.
    "registry": Load(
        worker_counts={1: 22_000, 2: 16_000, 16: 2000},
        sample_ms=18_500,
        step_ms=30_000,
        max_batch_samples=250_000,
        max_audit_rate=1,
        disk_limit_mb=7000,
        operations_per_intake=16,
        lost_share=0.002,
        forged_share=0.002,
        warm_up_ms=120_000,
        duration_ms=180_000,
    ),
    # About 16,000 samples/s.
    "saturate": Load(
        worker_counts={64: 64},
        sample_ms=240,
        step_ms=4000,
        max_batch_samples=65_536,
        max_audit_rate=0.05,
        disk_limit_mb=None,
        operations_per_intake=64,
        lost_share=0,
        forged_share=0,
        warm_up_ms=12_000,
        duration_ms=24_000,
    ),
}
# With the operations of 30 gateway processes, and disks that hold three steps.
LOADS["per-step"] = replace(
    LOADS["registry"],
    operations_per_intake=7,
    disk_limit_mb=22_000,
    warm_up_ms=180_000,
    duration_ms=241_000,
    is_per_step=True,
)
LOADS["two-hosts"] = replace(LOADS["per-step"], hosts=(HOST, "standby"), slow_rescore_share=0.0005)


class Recorder(Harness):
    """Plays gateways, a verifier, a learner, an archiver and an operator on a simulated clock."""

    def __init__(self, load, options, output):
        self.load, self.options, self.output = load, options, output
        self.rng = random.Random(0)
        self.timers = defaultdict(list)
        self.reveals, self.claimed_ids = [], []
        # By host and then by sample ID, the time of the next renewal. Earliest first.
        self.open_audits = defaultdict(OrderedDict)
        self.failed_ids, self.slow_ids = set(), set()
        # By session ID and sample ID.
        self.reservations = defaultdict(dict)
        self.requests, self.extensions, self.increments, self.sequence = [], [], [], 0
        super().__init__(
            problem_count=100_000,
            group_size=options.group_size,
            baseline=options.baseline,
            sampling=SamplingParameters(max_tokens=16_384),
            max_batch_samples=load.max_batch_samples,
            verification=VerificationSettings(max_audit_rate=load.max_audit_rate),
            retention=RetentionSettings(disk_limit_mb=load.disk_limit_mb),
        )

    def write_record(self, kind, name, message=None):
        pickle.dump((kind, name, self.time_ms, msgspec.msgpack.encode(message)), self.output)

    def apply(self, command, name=None):
        self.write_record("command", name or type(command).__name__, command)
        return super().apply(command)

    def query(self, query):
        self.write_record("query", type(query).__name__, query)
        return self.exchange.query(query)

    def call_later(self, delay_ms, function, *arguments):
        round_index = (self.time_ms + int(delay_ms)) // ROUND_MS + 1
        self.timers[round_index].append(partial(function, *arguments))

    def record_run(self):
        load = self.load
        slot_counts = [key for key, count in load.worker_counts.items() for _ in range(count)]
        self.rng.shuffle(slot_counts)
        for index, slot_count in enumerate(slot_counts):
            # One account has 3% of the machines, and the others have two each.
            account = f"account {index // 2 if index > 0.03 * len(slot_counts) else 0}"
            self.import_account(account, len(slot_counts))
            worker = self.add_volunteer(account=account, slot_count=slot_count)
            self.call_later(self.rng.random() * HEARTBEAT_MS, self.send_heartbeat, worker)
            for _ in range(slot_count):
                self.call_later(self.rng.random() * load.sample_ms, self.request_lease, worker)
        periods_ms = {
            self.send_operations: ROUND_MS,
            **{partial(self.run_verifier, host): 3 * ROUND_MS for host in load.hosts},
            self.run_learner: 10 * ROUND_MS,
            self.run_maintenance: 2 * ROUND_MS,
            partial(self.write_record, "feed", "take_changes"): 50,
            partial(self.query, queries.GetStatus()): 1000,
            partial(self.query, queries.GetLeaderboard()): 1000,
        }
        if load.is_per_step:
            self.call_later(load.step_ms, self.seal_step)
        else:
            periods_ms[self.publish] = load.step_ms
        while self.time_ms < load.duration_ms:
            self.time_ms += ROUND_MS
            if self.time_ms == load.warm_up_ms:
                self.write_record("start", "")
            for function in self.timers.pop(self.time_ms // ROUND_MS, []):
                function()
            for function, period_ms in periods_ms.items():
                if self.time_ms % period_ms == 0:
                    function()

    def send_operations(self):
        self.send_demands()
        reveals, self.reveals, size = self.reveals, [], self.load.operations_per_intake
        for start in range(0, len(reveals), size):
            self.apply(commands.Intake([create_bundle(reveals[start : start + size])]), "reveals")

    def send_demands(self):
        """The extensions have their own operation only so that they are timed apart."""
        pending, self.requests, size = self.requests, [], self.load.operations_per_intake
        for start in range(0, len(pending), size):
            requests, workers = zip(*pending[start : start + size], strict=True)
            grants = self.update_sessions("leases", requests=[*requests]).grants
            for worker, grant in zip(workers, grants, strict=True):
                self.handle_grant(worker, grant)
        if self.extensions or self.increments:
            self.update_sessions(
                "extensions", extensions=self.extensions, increments=self.increments
            )
            self.extensions, self.increments = [], []

    def update_sessions(self, name, **fields):
        self.sequence += 1
        return self.apply(commands.Intake([UpdateSessions(1, self.sequence, **fields)]), name)[0]

    def send_heartbeat(self, worker):
        if worker.session_id not in self.reservations:
            self.request_lease(worker, count=0)
        reservations = self.reservations[worker.session_id]
        for sample_id, segments in reservations.items():
            token_count = count_tokens(segments) + ADDED_TOKEN_COUNT
            extended = extend_segments(segments, self.state.version, token_count)
            reservations[sample_id] = extended
            if len(extended) == len(segments):
                self.increments.append((sample_id, len(extended) - 1, extended[-1].token_count))
            else:
                self.extensions.append((worker.worker_id, sample_id, extended))
        self.call_later(HEARTBEAT_MS, self.send_heartbeat, worker)

    def request_lease(self, worker, count=1):
        counts = count, self.state.last_sample_id + 10**6, FIRST_TOKEN_COUNT
        request = LeaseRequest(worker.worker_id, worker.session_id, self.state.version, *counts)
        request.starts_watch = worker.session_id not in self.reservations
        self.requests.append((request, worker))

    def handle_grant(self, worker, grant):
        if not isinstance(grant, Grant):
            return
        if grant.wait_reason is not None:
            self.call_later(self.load.sample_ms, self.request_lease, worker)
        for lease in grant.leases:
            segments = (Segment(lease.version, FIRST_TOKEN_COUNT),)
            self.reservations[worker.session_id][lease.sample_id] = segments
            delay_ms = self.load.sample_ms * self.rng.lognormvariate(-0.245, 0.7)
            self.call_later(delay_ms, self.submit_sample, worker, lease)

    def submit_sample(self, worker, lease):
        self.request_lease(worker)
        reserved = self.reservations[worker.session_id].pop(lease.sample_id)
        if self.rng.random() < self.load.lost_share:
            return
        sample_id, digest = lease.sample_id, hash_text(str(lease.sample_id))
        weights_hash = hash_text(f"weights {lease.version}")
        commit = Commit(
            sample_id, lease.task_id, lease.seed, lease.version, weights_hash, digest, bytes(64)
        )
        token_count = min(self.rng.randrange(500, 3500), count_tokens(reserved))
        segments = truncate_segments(reserved, token_count)
        reveal = RevealSample(
            worker.worker_id, commit, bytes(16), digest, PAYLOAD_BYTES, token_count
        )
        reveal.segments, reveal.claimed_score = segments[1:] and segments, float(sample_id % 2)
        self.reveals.append(reveal)

    def run_verifier(self, host):
        audits, index = self.open_audits[host], self.load.hosts.index(host)
        renewed_ids = [*takewhile(lambda sample_id: audits[sample_id] <= self.time_ms, audits)]
        count = min(2048, 5000 - len(audits))
        checks = self.take_checks(
            2048, count, index + 1, 5000, host, renewed_audit_ids=renewed_ids, is_standby=index > 0
        )
        for sample_id in (*renewed_ids, *(sample.sample_id for sample in checks.audits)):
            audits[sample_id] = self.time_ms + CHECK_LEASE_MS // 3
            audits.move_to_end(sample_id)
        slow = [sample for sample in checks.rescores if sample.sample_id in self.slow_ids]
        others = [sample for sample in checks.rescores if sample.sample_id not in self.slow_ids]
        self.call_later(30, self.report_verdicts, host, others, False)
        self.call_later(CHECK_LEASE_MS / 2, self.report_verdicts, host, slow, False)
        self.call_later(self.load.sample_ms / 3, self.report_verdicts, host, checks.audits, True)

    def report_verdicts(self, host, samples, is_audit):
        for sample in samples if is_audit else ():
            del self.open_audits[host][sample.sample_id]
        verdicts = [self.draw_verdict(host, sample, is_audit) for sample in samples]
        size, verifier_id = SAMPLES_PER_SHORT_COMMAND, self.load.hosts.index(host) + 1
        for start in range(0, len(verdicts), size):
            part = verdicts[start : start + size]
            self.apply(commands.ReportVerdicts(host, verifier_id, part, size))

    def draw_verdict(self, host, sample, is_audit):
        sample_id, load = sample.sample_id, self.load
        if is_audit:
            if host == HOST and self.rng.random() < load.forged_share:
                self.failed_ids.add(sample_id)
            if sample_id in self.failed_ids:
                return commands.Verdict(sample_id, True, commands.Outcome.FAIL, evidence=sample)
        elif load.slow_rescore_share and self.rng.random() < load.slow_rescore_share:
            self.slow_ids.add(sample_id)
            certainty = commands.Certainty.VARIABLE
            return commands.Verdict(sample_id, False, commands.Outcome.ERROR, certainty=certainty)
        return commands.Verdict(sample_id, is_audit, commands.Outcome.PASS, sample_id % 2, "scored")

    def run_learner(self):
        if self.load.is_per_step:
            self.claim_ahead(commands.ClaimScope.COMPLETE)
            return
        size = self.options.claim_size
        claimed_count = size
        while claimed_count > size // 2:
            sample_ids, samples = self.claim_samples(size)
            if claimed_count := len(samples):
                self.call_later(50, self.seal_samples, sample_ids)

    def claim_ahead(self, scope):
        claim = msgspec.structs.replace(self.create_claim(self.options.claim_size), scope=scope)
        if records := self.apply(claim).records:
            self.claimed_ids.append([record.sample_id for record in records])

    def seal_step(self):
        """Seal one batch in each round, and publish `step_ms` after the last."""
        sample_ids, claims = [], self.claimed_ids
        while claims and len(sample_ids) + len(claims[0]) <= MAX_SAMPLES_PER_COMMAND:
            sample_ids += claims.pop(0)
        self.seal_samples(sample_ids)
        if not claims:
            self.claim_ahead(commands.ClaimScope.EXPIRING)
        if claims:
            self.call_later(0, self.seal_step)
        else:
            self.call_later(self.load.step_ms, self.publish)
            self.call_later(self.load.step_ms + ROUND_MS, self.seal_step)

    def run_maintenance(self):
        self.apply(commands.Tick(self.options.tick_limit))
        for page_index in self.query(queries.ListFinishedPages(limit=1)):
            sample_ids = [sample.sample_id for sample in self.state.samples.pages[page_index]]
            for start in range(0, len(sample_ids), SAMPLES_PER_READ):
                self.query(queries.ReadSamples(sample_ids[start : start + SAMPLES_PER_READ]))
            self.apply(commands.ArchivePage(page_index, create_upload(f"page {page_index}")))


def read_records(path):
    with Path(path).open("rb") as log:
        while log.peek(1):
            yield pickle.load(log)


def replay_log(path):
    """Return the durations of the calls by name, and the number of acknowledged samples."""
    gc.disable()
    exchange, encoder, hasher = Exchange(), msgspec.msgpack.Encoder(), blake3()
    durations_s, first_count = defaultdict(list), 0
    for kind, name, time_ms, data in read_records(path):
        if kind == "start":
            durations_s.clear()
            first_count = exchange.state.cell.totals.acknowledged_count
            continue
        started_at = time.perf_counter()
        try:
            if kind == "command":
                result = encoder.encode(exchange.apply(commands.decode_command(data), time_ms))
            elif kind == "query":
                encoder.encode(exchange.query(queries.decode_query(data)))
            else:
                exchange.blobs.take_changes()
        except RefusedError as error:
            result = str(error).encode()
        durations_s[name].append(time.perf_counter() - started_at)
        if kind == "command":
            hasher.update(result)
    print(f"{len(exchange.state.cell.samples)} samples in memory; digest {hasher.hexdigest(8)}")
    return durations_s, exchange.state.cell.totals.acknowledged_count - first_count


def report_fastest_calls(path, replay_count):
    """Take each call's shortest duration in several replays, which removes most of the noise."""
    with multiprocessing.Pool(replay_count, maxtasksperchild=1) as pool:
        replays, sample_counts = zip(*pool.map(replay_log, [path] * replay_count), strict=True)
    durations_s = {
        name: list(map(min, zip(*(replay[name] for replay in replays), strict=True)))
        for name in replays[0]
    }
    print_report(durations_s, sample_counts[0])


def print_report(durations_s, sample_count):
    print(f"{'':18} {'us/sample':>9} {'calls':>7} {'p99 ms':>7} {'max ms':>7} {'over 3 ms':>9}")
    rows = sorted(durations_s.items(), key=lambda item: -sum(item[1]))
    rows.append(("all", [value for _, values in rows for value in values]))
    for name, values in rows:
        values.sort()
        print(
            f"{name:18} {sum(values) / sample_count * 1e6:9.2f} {len(values):7} "
            f"{values[len(values) * 99 // 100] * 1e3:7.2f} {values[-1] * 1e3:7.2f} "
            f"{sum(value > 0.003 for value in values):9}"
        )
    print(f"{sample_count} samples acknowledged after the warm-up")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(dest="action", required=True)
    record = actions.add_parser("record")
    record.add_argument("load", choices=LOADS)
    record.add_argument("path")
    record.add_argument("--claim-size", type=int, default=MAX_SAMPLES_PER_COMMAND)
    record.add_argument("--group-size", type=int, default=8)
    record.add_argument("--baseline", type=BaselineKind, default=BaselineKind.GROUP)
    record.add_argument("--tick-limit", type=int, default=256)
    replay = actions.add_parser("replay")
    replay.add_argument("path")
    replay.add_argument("--replay-count", type=int, default=1)
    options = parser.parse_args()
    if options.action == "replay":
        report_fastest_calls(options.path, options.replay_count)
        return
    gc.disable()
    with Path(options.path).open("wb") as output:
        Recorder(LOADS[options.load], options, output).record_run()


if __name__ == "__main__":
    main()
