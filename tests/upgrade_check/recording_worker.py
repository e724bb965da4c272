"""The worker of either release, with slow generation and a record of what it receives.

Arguments: its name and an invite. It appends events to NAME.jsonl.
"""

import asyncio
import json
import sys
from pathlib import Path

from rollex.worker import volunteer

GENERATION_DURATION_S = 0.3
NAME, INVITE = sys.argv[1:]


def record_event(kind, **fields):
    with Path(f"{NAME}.jsonl").open("a") as file:
        file.write(json.dumps({"kind": kind, **fields}) + "\n")


class RecordingTracker(volunteer.StatusTracker):
    def on_manifest(self, manifest):
        super().on_manifest(manifest)
        record_event("manifest", run_id=manifest.run_id.hex(), version=manifest.version)

    def on_sample_finished(self, submission):
        super().on_sample_finished(submission)
        record_event("finished", sample_id=submission.sample_id)

    def on_acknowledged(self, submission):
        super().on_acknowledged(submission)
        digest = submission.payload_digest.hex()
        record_event("acknowledged", sample_id=submission.sample_id, digest=digest)

    def on_refused(self, submission, refusal, is_final):
        super().on_refused(submission, refusal, is_final)
        if is_final:
            record_event("refused", sample_id=submission.sample_id, reason=refusal.reason.value)


class SlowRunner:
    """Keeps leases open, so that some are in flight at any moment."""

    def __init__(self, runner):
        self._runner = runner

    def __getattr__(self, name):
        return getattr(self._runner, name)

    async def generate_payloads(self, jobs):
        results = await self._runner.generate_payloads(jobs)
        await asyncio.sleep(GENERATION_DURATION_S)
        return results


async def start_slow_runner(settings, description):
    return SlowRunner(await volunteer.start_runner(settings, description))


if __name__ == "__main__":
    volunteer.StatusTracker = RecordingTracker
    flags = {"name": NAME, "cores": 1, "batch_size": 8, "dedicated": True, "peers": False}
    volunteer.run_volunteer(Path(NAME).absolute(), INVITE, flags, start_slow_runner)
