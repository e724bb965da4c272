"""An overloaded gateway's intake should level off."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).parents[2] / "reproductions/gateway/overloaded_gateway_collapses.py"

pytestmark = pytest.mark.skipif(
    not os.environ.get("RUN_OVERLOAD_TEST"),
    reason="it needs three minutes on idle cores; set RUN_OVERLOAD_TEST=1",
)


def test_gateway_with_a_third_of_its_cpu_time_keeps_acknowledging():
    result = subprocess.run([sys.executable, SCRIPT_PATH], capture_output=True, text=True)
    if "acknowledgements a second" not in result.stdout:
        raise RuntimeError(f"the script failed: {result.stdout}{result.stderr}")
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("options", [[], ["--pings"]])
def test_client_without_a_token_gets_no_worker_disconnected(options):
    script_path = SCRIPT_PATH.parents[1] / "storage/one_client_gets_workers_disconnected.py"
    result = subprocess.run([sys.executable, script_path, *options], capture_output=True, text=True)
    if "the client sent" not in result.stdout:
        raise RuntimeError(f"the script failed: {result.stdout}{result.stderr}")
    assert result.returncode == 0, result.stdout
