"""The checker extends a suspension only by a stop of cell 0's ledger time within it."""

from collections import defaultdict
from pathlib import Path

import pytest

# Each read is (`invoked_at`, `time`, ledger time in seconds).
STEADY_READS = [(t, t, t) for t in range(200)]
OUTAGE_READS = STEADY_READS[:11] + [(t, t, t - 30) for t in range(41, 200)]
SLOW_READS = [(t, t + 4, t) for t in range(0, 60, 5)] + STEADY_READS[60:]
FROZEN_READS = [(t, t, min(t, 10)) for t in range(200)]


@pytest.mark.parametrize(
    ("reads", "fault", "reported_at", "expected"),
    [
        (STEADY_READS, ("partition replica-0-1", [], 5, 12), 10, 74),
        (OUTAGE_READS, ("quorum_kill", ["replica-0-0", "replica-0-1"], 10, 41), 9, 103),
        (OUTAGE_READS, ("quorum_kill", ["replica-0-0", "replica-0-1"], 10, 41), 40.5, 105),
        (OUTAGE_READS, ("quorum_kill", ["replica-1-0", "replica-1-1"], 10, 41), 9, 73),
        (SLOW_READS, ("slow_links replica-0-0", [], 0, 60), 5, 69),
        (FROZEN_READS, ("pause", ["verifier-0-0"], 5, 70), 10, 74),
        (FROZEN_READS, ("pause", ["replica-0-0"], 5, 20), 10, 99),
    ],
)
def test_report_expiry(monkeypatch, reads, fault, reported_at, expected):
    monkeypatch.syspath_prepend(Path(__file__).parent)
    from checker import History

    history = object.__new__(History)
    history.events = defaultdict(list)
    history.events["status"] = [
        {"cell": 0, "invoked_at": start, "time": end, "time_ms": 1000 * ledger_s}
        for start, end, ledger_s in reads
    ]
    keys = "description", "names", "started_at", "time"
    history.events["fault"] = [dict(zip(keys, fault, strict=True))]
    assert history.find_report_expiry(reported_at) == expected
