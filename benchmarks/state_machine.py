"""Times the state machine alone: microseconds per sample for each command, decoding included.

Run from the repository root: python -m benchmarks.state_machine
"""

import random
import time
from collections import Counter

import msgspec

from rollex.protocol.commands import Intake, decode_command
from rollex.protocol.messages import Commit, Demand
from rollex.protocol.operations import CommitSample, RequestLeases, RevealSample
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import RECEIPTS, Harness, hash_text

WORKER_COUNT = 10_000
SAMPLES_PER_INTAKE = 100
SAMPLES_PER_STEP = 20_000
STEP_COUNT = 10


class TimedHarness(Harness):
    def __init__(self, **settings):
        self.seconds = Counter()
        super().__init__(**settings)

    def apply(self, command):
        data = msgspec.msgpack.encode(command)
        name = type(command.operations[0] if isinstance(command, Intake) else command).__name__
        started_at = time.process_time()
        result = self.exchange.apply(decode_command(data), self.time_ms)
        encoded = msgspec.msgpack.encode(result)
        self.seconds[name] += time.process_time() - started_at
        return msgspec.msgpack.decode(encoded, type=command.result_type)


def submit_samples(harness, volunteers):
    version = harness.state.version
    demand, weights_hash = Demand(version, 1, 2**62), hash_text(f"weights {version}")
    requests = [RequestLeases(v.worker_id, v.session_id, demand) for v in volunteers]
    first_id = harness.state.last_sample_id + 1
    harness.apply(Intake(requests))
    commits, reveals = [], []
    for sample_id in range(first_id, harness.state.last_sample_id + 1):
        sample, digest = harness.state.samples[sample_id], hash_text(str(sample_id))
        commit = Commit(
            sample_id, sample.task_id, sample.seed, version, weights_hash, digest, bytes(64)
        )
        commits.append(CommitSample(sample.worker_id, commit))
        reveals.append(
            RevealSample(
                sample.worker_id, sample_id, digest, bytes(16), digest, 16_000, 2000, RECEIPTS
            )
        )
    harness.apply(Intake(commits))
    harness.apply(Intake(reveals))


def main():
    harness = TimedHarness(
        group_size=8,
        max_batch_samples=SAMPLES_PER_STEP * 2,
        verification=VerificationSettings(max_audit_rate=0.05, probation_count=0),
    )
    volunteers = [harness.join() for _ in range(WORKER_COUNT)]
    harness.seconds.clear()
    for _ in range(STEP_COUNT):
        for _ in range(SAMPLES_PER_STEP // SAMPLES_PER_INTAKE // 10):
            for _ in range(10):
                submit_samples(harness, random.sample(volunteers, SAMPLES_PER_INTAKE))
            harness.verify_all()
            harness.consume()
            harness.advance_time(0.05)
            harness.archive_pages()
        harness.publish()
    sample_count = harness.state.totals.acknowledged_count
    for name, seconds in harness.seconds.most_common():
        print(f"{name:16} {seconds / sample_count * 1e6:6.2f} us")
    total_s = harness.seconds.total()
    print(f"{total_s / sample_count * 1e6:.1f} us per sample, {sample_count / total_s:.0f} per s")


if __name__ == "__main__":
    main()
