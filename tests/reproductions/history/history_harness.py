"""Makes the modules of tests/history_check available."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parents[2] / "history_check"))
from checker import encode_weights, load_history
from cluster import wait_until
from proxy import DelayRule
from reproduction import run_reproduction
from scenario import OPERATOR, WORKER_IDS_PER_CELL

__all__ = [
    "OPERATOR",
    "WORKER_IDS_PER_CELL",
    "DelayRule",
    "encode_weights",
    "load_history",
    "run_reproduction",
    "wait_until",
]
