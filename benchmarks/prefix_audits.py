"""Measure what prefix audits gain on long samples, at equal verifier time.

The state machine and `PrefixBudget` are real. There is no model: a forger's samples are wrong from
a fixed position on, and an audit costs its prompt's tokens and those that it checks.
"""

import argparse
import statistics
from collections import Counter
from random import Random

from rollex.bench.forgery.ledger import InProcessLedger
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.run import Problem
from rollex.protocol.settings import RunSettings, VerificationSettings
from rollex.verifier import prefixes
from rollex.verifier.verdicts import create_verdict

# The last token is wrong even in a shorter sample.
FIRST_WRONG_POSITIONS = (0, 64, 512, 10**6)
HONEST_COUNT = 200
ROUND_MS = 1000


class Simulation:
    def __init__(self, arguments):
        verification = VerificationSettings(audit_hold_s=ROUND_MS / 1000)
        settings = RunSettings(
            group_size=1, min_batch_samples=1, max_batch_samples=1024, verification=verification
        )
        self.arguments, self.random = arguments, Random(arguments.seed)
        self.ledger = InProcessLedger(settings, 1000, arguments.seed)
        problems = [Problem("four" * arguments.prompt_tokens, None)] * 1000
        self.budget = prefixes.PrefixBudget(problems, self.random)
        self.online_ids = [self.ledger.enroll_worker(1) for _ in range(HONEST_COUNT)]
        self.wrong_positions, self.trained_counts, self.check_counts = {}, Counter(), Counter()
        self.unspent_tokens = 0.0

    def run(self):
        positions = list(FIRST_WRONG_POSITIONS) * self.arguments.forger_count
        while positions or len(self.online_ids) > HONEST_COUNT:
            for _ in FIRST_WRONG_POSITIONS if positions else ():
                self.online_ids.append(self.ledger.enroll_worker(1))
                self.wrong_positions[self.online_ids[-1]] = positions.pop()
            self.submit_samples()
            self.run_rescores()
            self.run_audits()
            self.ledger.advance_time(ROUND_MS)
            if records := self.ledger.claim_samples(1, 1024, allow_partial=True):
                self.ledger.seal_batch(records, allow_partial=True)
                self.ledger.publish_version()
                self.trained_counts.update(record.worker_id for record in records)

    def submit_samples(self):
        self.random.shuffle(self.online_ids)
        for worker_id in list(self.online_ids):
            if (leases := self.ledger.request_leases(worker_id, 1)) is None:
                self.online_ids.remove(worker_id)
            for lease in leases or ():
                length = self.arguments.median_tokens * self.random.lognormvariate(0, 0.7)
                self.ledger.submit_sample(worker_id, lease, b"%d" % lease.sample_id, int(length))
                self.unspent_tokens += self.arguments.time_share * self.compute_cost(int(length))

    def run_rescores(self):
        checks, verdicts = self.ledger.take_checks(MAX_SAMPLES_PER_COMMAND, 0), []
        self.budget.record_checks(checks, 0)
        self.check_counts["rescore"] += len(checks.rescores)
        for sample in checks.rescores:
            verdicts.append(Verdict(sample.sample_id, False, Outcome.PASS))
            if self.budget.is_audit_due:
                length = self.budget.start_audit(sample)
                verdicts[-1].needs_audit = self.find_mismatch("prefix", sample, length)
                self.budget.end_audit(self.compute_cost(length))
        self.ledger.report_verdicts(verdicts)

    def run_audits(self):
        while self.unspent_tokens > 0 and (checks := self.ledger.take_checks(0, 1)).audits:
            [sample] = checks.audits
            self.budget.record_checks(checks, 1)
            self.budget.record_spare_time(
                checks.spare_count * self.compute_cost(sample.token_count)
            )
            is_forged = self.find_mismatch("whole", sample, sample.token_count)
            outcome = Outcome.FAIL if is_forged else Outcome.PASS
            self.ledger.report_verdicts([create_verdict(sample, True, outcome, "")])

    def find_mismatch(self, kind, sample, length):
        self.check_counts[kind] += 1
        self.unspent_tokens -= self.compute_cost(length)
        position = self.wrong_positions.get(sample.worker_id)
        return position is not None and min(position, sample.token_count - 1) < length

    def compute_cost(self, length):
        return self.arguments.prompt_tokens + length

    def print_results(self):
        cells = []
        for position in FIRST_WRONG_POSITIONS:
            forger_ids = [key for key, value in self.wrong_positions.items() if value == position]
            counts = [self.trained_counts[worker_id] for worker_id in forger_ids]
            standard_error = statistics.stdev(counts) / len(counts) ** 0.5
            cells.append(f"{statistics.fmean(counts):.1f} ± {standard_error:.1f}")
        for kind in ("whole", "prefix"):
            cells.append(f"{self.check_counts[kind] / self.check_counts['rescore']:.1%}")
        print(f"| {prefixes.TIME_RATIO} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--time-share", type=float, default=0.15, help="of auditing everything")
    parser.add_argument("--time-ratios", type=float, nargs="+", default=[0, prefixes.TIME_RATIO])
    parser.add_argument("--min-prefix-tokens", type=int, default=prefixes.MIN_TOKEN_COUNT)
    parser.add_argument("--median-tokens", type=int, default=1550)
    parser.add_argument("--prompt-tokens", type=int, default=200)
    parser.add_argument("--forger-count", type=int, default=400, help="for each position")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    prefixes.MIN_TOKEN_COUNT = arguments.min_prefix_tokens
    print(f"Trained per forger that is wrong from {FIRST_WRONG_POSITIONS}; whole and prefix audits")
    for prefixes.TIME_RATIO in arguments.time_ratios:
        simulation = Simulation(arguments)
        simulation.run()
        simulation.print_results()
