import json
import subprocess
from pathlib import Path

import pytest

from rollex.bench.saturate.options import assign_evenly, compute_weights
from rollex.bench.saturate.records import SampleLog, count_mismatches, merge_records
from rollex.cluster.local.supervisor import ROLLEX_COMMAND


def create_log(*samples: tuple[int, bytes]) -> SampleLog:
    log = SampleLog(bytearray())
    for sample_id, digest in samples:
        log.add_record(sample_id, digest)
    return log


@pytest.mark.parametrize(
    ("consumed", "expected_count"),
    [
        ([(2, b"b"), (1, b"a")], 0),
        ([(1, b"a"), (1, b"a")], 1),
        ([(1, b"b")], 1),
        ([(3, b"c")], 1),
    ],
    ids=["correct", "repeated", "other_payload", "never_acknowledged"],
)
def test_wrong_consumption_is_counted(
    consumed: list[tuple[int, bytes]], expected_count: int
) -> None:
    acknowledged = merge_records([create_log((1, b"a")), create_log((2, b"b"))])
    assert count_mismatches(acknowledged, merge_records([create_log(*consumed)])) == expected_count


def test_uneven_identities_load_the_gateways_evenly() -> None:
    weights = compute_weights(1000)
    totals = [0.0] * 8
    for weight, index in zip(weights, assign_evenly(weights, 8), strict=True):
        totals[index] += weight
    assert weights[0] > 200 * weights[-1]
    assert max(totals) < 1.01 * min(totals)


def test_benchmark_reports_its_figures_and_removes_its_data(tmp_path: Path) -> None:
    flags = ["--warmup-s=0", "--identity-count=20", "--cores=2", "--json"]
    # On a busy machine, a batch takes longer than the shortest measurement.
    for duration_s in (4, 16, 64):
        command = [*ROLLEX_COMMAND, "bench", "saturate", f"--duration-s={duration_s}", *flags]
        process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
        assert process.returncode == 0, process.stderr
        figures = json.loads(process.stdout.splitlines()[-1])
        assert figures["error_count"] == 0
        if figures["consumed_per_s"]:
            break

    assert figures["consumed_per_s"] > 0
    assert 0 < figures["ack_p50_ms"] <= figures["ack_p99_ms"]
    loop_cores, process_cores, machine_cores = (
        figures[f"busiest_{scope}_cores"]["store"] for scope in ("event_loop", "process", "machine")
    )
    assert 0 < loop_cores <= process_cores < machine_cores
    assert list(tmp_path.iterdir()) == []
