"""Compare ways to spend 8% of the time of re-executing everything, on the built-in model.

python benchmarks/audit_designs.py WARM_START_FILE SEED DESIGN

DESIGN is "uniform", or any of "ranked", "prefix", "gradient", "screen", "evidence" and "groups",
joined by "+". All have the 5% floor. An audit costs its prompt's tokens and those that it checks.
"""

import asyncio
import itertools
import json
import sys
from collections import Counter, defaultdict, deque
from pathlib import Path
from random import Random
from statistics import NormalDist

import numpy as np
from threadpoolctl import threadpool_limits

from rollex.bench.forgery import simulation
from rollex.bench.forgery.experiments import FORGER_KINDS, FORGERS_PER_KIND
from rollex.learner.group_comparison import GroupComparison
from rollex.learner.screen import SeededScreen
from rollex.policies.interface import Agreement
from rollex.protocol.segments import Segment
from rollex.verifier.verdicts import _create_jobs, rescore_samples

STEP_COUNT, FLOOR_RATE, CAP = 100, 0.05, 0.08
MIN_PREFIX_LENGTH = 2
CUSUM_DRIFT, CUSUM_THRESHOLD = 0.5, 3.7


class DesignSimulation(simulation._Simulation):
    def __init__(self, scenario, parts):
        super().__init__(scenario)
        self.parts, self.random = parts, Random(scenario.seed)
        self.seeded_screen = SeededScreen(self.measure_deviations, self._options.screen_rate)
        self.comparison, self._screen = GroupComparison(), self
        self.deviations, self.history = {}, defaultdict(lambda: deque(maxlen=512))
        self.evidence = defaultdict(lambda: np.zeros(2))
        self.prefix_count, self.prefix_cost = 0, 0.0
        self.considered_ids, self.advantage_sums = set(), Counter()
        simulation.rescore_samples = self.rescore_samples

    def count_spare_audits(self):
        return (CAP - FLOOR_RATE) * self._rescore_count - len(self._flagged_ids) - self.prefix_cost

    async def rescore_samples(self, runner, problems, samples, payloads):
        verdicts = await rescore_samples(runner, problems, samples, payloads)
        rows = list(zip(samples, _create_jobs(problems, samples), payloads, verdicts, strict=True))
        self.random.shuffle(rows)
        while rows and "prefix" in self.parts and self.count_spare_audits() > 0:
            sample, job, payload, verdict = rows.pop()
            length = min(sample.token_count, int(MIN_PREFIX_LENGTH / (1 - self.random.random())))
            prompt_length = len(job.problem.prompt)
            cost = (prompt_length + length - 1) / (prompt_length + sample.token_count - 1)
            self.prefix_count += 1
            self.prefix_cost += cost
            self._audit_count += cost
            segments = [Segment(sample.version, length)]
            result = await runner.replay_payload(self._use_version, job, payload, segments)
            if result.agreement is not Agreement.MATCH:
                verdict.needs_audit = True
                self._flagged_ids.add(sample.sample_id)
        return verdicts

    async def _run_audits(self, *, is_stalled):
        whole_count, fraction = divmod(self._audit_count, 1)
        self._audit_count = int(whole_count)
        verdicts = await super()._run_audits(is_stalled=is_stalled)
        self._audit_count += fraction
        return verdicts

    def measure_deviations(self, samples):
        deviations = self._trainer.measure_deviations(samples)
        self.deviations = {s.record.sample_id: d for s, d in zip(samples, deviations, strict=True)}
        return deviations

    def select_suspects(self, samples, step):
        suspect_ids = []
        if "groups" in self.parts:
            suspect_ids += self.comparison.select_suspects(samples)
        if "screen" in self.parts:
            suspect_ids += self.seeded_screen.select_suspects(samples, step)
        records = [s.record for s in samples if s.record.sample_id not in self.considered_ids]
        records = [record for record in records if not record.is_reexecuted]
        self.considered_ids.update(record.sample_id for record in records)
        if "evidence" in self.parts:
            suspect_ids += [r.sample_id for r in records if self.accumulate_evidence(r, step)]
        if "gradient" in self.parts and records:
            suspect_ids += self.draw_by_gradient(samples, records)
        return suspect_ids

    def accumulate_evidence(self, record, step):
        """A CUSUM test per worker, on the normal scores of its deviations among those of a lag."""
        row, history = self.deviations[record.sample_id][1:], self.history[step - record.version]
        history.append(row)
        ranks = ((np.array(history) < row).sum(axis=0) + 0.5) / len(history)
        evidence, scores = self.evidence[record.worker_id], [*map(NormalDist().inv_cdf, ranks)]
        evidence[:] = np.maximum(0, evidence - CUSUM_DRIFT + scores)
        if is_suspect := evidence.max() > CUSUM_THRESHOLD:
            evidence[:] = 0
        return is_suspect

    def draw_by_gradient(self, samples, records):
        rewards = defaultdict(list)
        for sample in samples:
            rewards[sample.record.group_id].append(sample.record.reward)
        weights = [
            r.token_count
            * abs(r.reward - np.mean(rewards[r.group_id]))
            / (np.std(rewards[r.group_id]) + 1e-6)
            for r in records
        ]
        scale = min(self.count_spare_audits(), CAP * len(records)) / (sum(weights) + 1e-6)
        pairs = zip(records, weights, strict=True)
        return [r.sample_id for r, weight in pairs if self.random.random() < scale * weight]

    async def _collect_samples(self):
        samples = await super()._collect_samples()
        for sample in samples:
            if sample.record.sample_id in self._fleet.forged_sample_ids:
                kind = self._fleet.kinds[sample.record.worker_id]
                self.advantage_sums[kind] += abs(sample.advantage)
        return samples


if __name__ == "__main__":
    checkpoint, seed, design = Path(sys.argv[1]).read_bytes(), int(sys.argv[2]), sys.argv[3]
    parts = design.split("+")
    arrivals = [
        (int(STEP_COUNT * (0.1 + 0.5 * index / FORGERS_PER_KIND)), kind)
        for index, kind in itertools.product(range(FORGERS_PER_KIND), FORGER_KINDS[:11])
    ]
    defense = simulation.Defense(FLOOR_RATE, CAP, has_screen=True, has_hard_cap=True)
    if design == "uniform":
        defense = simulation.Defense(CAP, CAP)
    scenario = simulation.Scenario(seed, checkpoint, STEP_COUNT, defense, 64, arrivals)
    if design != "uniform" and "ranked" not in parts:
        settings_type = simulation.VerificationSettings
        simulation.VerificationSettings = lambda rate, _, **rest: settings_type(rate, rate, **rest)
    with threadpool_limits(1):
        run = DesignSimulation(scenario, parts)
        outcome = asyncio.run(run.run())
    fields = {name: value for name, value in vars(outcome).items() if name != "rewards"}
    extras = {"advantage_sums": run.advantage_sums, "prefix_count": run.prefix_count}
    print(json.dumps({"design": design, "seed": seed, **fields, **extras}))
