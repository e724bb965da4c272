"""Runs `rollex worker`, and records each version that it accepts as the latest or installs.

It demands no lease, since the checker knows only the samples of worker.py.
"""

import os
import sys
from unittest import mock

from recording_policy import append_event

from rollex.cli.main import main
from rollex.protocol.messages import Demand
from rollex.worker.status import StatusTracker


def record_version(tracker, stage, source):
    """`source` is a manifest or weights. Weights belong to the run of the last manifest."""
    if stage == "accepted":
        tracker.recorded_run_id = source.run_id.hex()
    append_event(
        "observation",
        run_id=tracker.recorded_run_id,
        name=os.environ["PROCESS_NAME"],
        process_id=os.getpid(),
        stage=stage,
        version=source.version,
        weights_hash=source.weights_hash.hex(),
    )


if __name__ == "__main__":
    with (
        mock.patch.multiple(
            StatusTracker,
            on_manifest=lambda tracker, manifest: record_version(tracker, "accepted", manifest),
            on_weights_installed=lambda tracker, each: record_version(tracker, "installed", each),
        ),
        mock.patch("rollex.worker.demand.Demand", lambda v, _, *rest: Demand(v, 0, *rest)),
    ):
        sys.exit(main())
