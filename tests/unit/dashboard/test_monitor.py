"""The state that the dashboard shows."""

import time
from unittest.mock import Mock

from rollex.dashboard import monitor


def test_old_status_is_not_live(monkeypatch):
    cell = Mock(quorum_problem=None, nodes=[Mock(is_store_silent=False)] * 3)
    dashboard = monitor.Monitor(Mock(cells=[]))
    dashboard.status = Mock(
        cells=[cell], runs_by_cell={0: cell.run}, stall_cause=None, no_signal_cause=None
    )
    dashboard.status.find_cell_problems.return_value = {}
    monkeypatch.setattr(monitor, "time", clock := Mock())
    clock.monotonic.return_value = dashboard._polled_at_s
    assert dashboard.describe_state() == "live"
    clock.monotonic.return_value = time.monotonic() + 20
    assert dashboard.describe_state() == "out of date"
