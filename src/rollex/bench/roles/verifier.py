"""The production verifier, with checks that take as long as the workload says."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import nullcontext
from pathlib import Path

from rollex.bench.history.files import Recorder
from rollex.bench.roles.conditions import NodeConditions
from rollex.bench.roles.recording import RecordingLedgerClient
from rollex.bench.workload.adversaries import SLEEPING_PAYLOAD, SLEEPING_SCORE_S
from rollex.bench.workload.sample_model import SAMPLING, SampleModel
from rollex.bench.workload.schema import Workload
from rollex.bench.workload.values import REFERENCE_TOKEN_COUNT
from rollex.cluster.clients import Clients
from rollex.cluster.config.schema import Config
from rollex.cluster.roles import build_verifier_options, run_role
from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure, Job, UseVersion
from rollex.execution.replay import replay_segments
from rollex.policies.interface import Agreement, Comparison
from rollex.protocol.commands import Checks
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import decode_payload
from rollex.protocol.queries import GetStatus
from rollex.protocol.records import RunDescription
from rollex.protocol.roles import Role
from rollex.protocol.segments import Segment
from rollex.verifier.pools import Runners
from rollex.verifier.service import run_verifier

# For a workload that does not set `prompt_tokens`.
_DEFAULT_PROMPT_TOKEN_COUNT = 200


class SleepingRunner(InlineRunner):
    """Checks for real, and then holds the slot for the workload's time.

    `ledger_started_at` is the monotonic time at which the ledger's own time was 0.
    """

    is_stepwise = True

    def __init__(
        self,
        workload: Workload,
        slot_count: int,
        conditions: NodeConditions,
        ledger_started_at: float,
    ) -> None:
        self._model = SampleModel(workload)
        environment = workload.environment
        super().__init__(
            self._model.policy,
            SyntheticEnvironment(),
            SAMPLING,
            slot_count=slot_count,
            batch_size=1,
        )
        self._seconds_per_token = environment.verifier_seconds_per_sample / REFERENCE_TOKEN_COUNT
        self._prompt_token_count = workload.samples.prompt_tokens or _DEFAULT_PROMPT_TOKEN_COUNT
        self._conditions = conditions
        self._ledger_started_at = ledger_started_at
        self._lease_times_ms: dict[int, int] = {}

    def note_lease_times(self, result: object) -> None:
        """A score's cost depends on when its task was issued, which a `Job` does not say."""
        if isinstance(result, Checks):
            self._lease_times_ms.update((s.sample_id, s.leased_at_ms) for s in result.rescores)

    async def score_payloads(
        self, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Score | Failure]:
        duration_s, scores = 0.0, list[Score | Failure]()
        for job, payload in zip(jobs, payloads, strict=True):
            if payload == SLEEPING_PAYLOAD:
                duration_s += SLEEPING_SCORE_S
                scores.append(Score(0.0, ScoreStatus.TIMEOUT))
                continue
            leased_at = self._ledger_started_at + self._lease_times_ms.get(job.sample_id, 0) / 1000
            issued_at_s = leased_at - self._conditions.started_at
            duration_s += self._model.draw_score_seconds(job.task_id, issued_at_s)
            scores.append(self._engine.score_payload(job, payload))
        await asyncio.sleep(duration_s)
        # Not earlier: the samples of a batch that times out are scored again.
        for job in jobs:
            self._lease_times_ms.pop(job.sample_id, None)
        return scores

    async def verify_payloads(
        self, weights: Weights, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Comparison | Failure]:
        results = []
        for job, payload in zip(jobs, payloads, strict=True):
            segments = [Segment(weights.version, len(decode_payload(payload).generation.token_ids))]
            results.append(
                await self.replay_payload(lambda _: nullcontext(weights), job, payload, segments)
            )
        return results

    async def replay_payload(
        self, use_version: UseVersion, job: Job, payload: bytes, segments: Sequence[Segment]
    ) -> Comparison | Failure:
        """One teacher-forced pass covers a whole segment, wherever the first difference is."""
        reported = decode_payload(payload).generation
        replays = self._model.start_replays(
            job.problem.prompt, job.seed, reported, job.sampling or SAMPLING
        )
        # The workload's time for a whole sample includes its prompt. A prefix pays for it too.
        if sum(segment.token_count for segment in segments) < len(reported.token_ids):
            await asyncio.sleep(self._prompt_token_count * self._seconds_per_token)

        async def check_segment(weights: Weights, segment: Segment) -> Comparison:
            await asyncio.sleep(segment.token_count * self._seconds_per_token)
            results = [replay.check_segment(weights, segment.token_count) for replay in replays]
            return next((r for r in results if r.agreement is Agreement.MATCH), results[0])

        return await replay_segments(use_version, segments, check_segment)


def run_verifier_process(
    config: Config, workload: Workload, conditions: NodeConditions, history_directory: Path
) -> None:
    async def serve(clients: Clients) -> None:
        ledger = RecordingLedgerClient(
            config, Role.VERIFIER, Recorder(history_directory, "verifier")
        )

        async def create_runner(_run: RunDescription) -> Runners:
            status = await ledger.query(GetStatus())
            environment, timing = (
                workload.environment,
                (conditions, time.monotonic() - status.time_ms / 1000),
            )
            rescorer = auditor = SleepingRunner(workload, environment.verifier_slots, *timing)
            if environment.rescore_slots is not None:
                rescorer = SleepingRunner(workload, environment.rescore_slots, *timing)
            ledger.on_result = rescorer.note_lease_times
            return Runners(rescorer, auditor)

        blobs = clients.cells[config.cell_index].blobs
        options = build_verifier_options(config, None)
        await run_verifier(options, ledger, blobs, create_runner, clients.blobs)

    run_role(config, Role.VERIFIER, config.admin.verifier_port, serve)
