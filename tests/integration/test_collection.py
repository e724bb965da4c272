"""`make test` in a fresh clone has none of the extras that need PyTorch."""

import subprocess
import sys

COLLECTION_SCRIPT = """
import sys, pytest
sys.modules |= dict.fromkeys(["torch", "transformers", "peft", "trl", "triton"])
sys.exit(pytest.main(["--collect-only", "-qq", "-rsE", "-p", "no:cacheprovider"]))
"""


def test_suite_is_collected_without_pytorch(pytestconfig):
    command = [sys.executable, "-c", COLLECTION_SCRIPT]
    result = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[-5000:]
    assert "could not import 'torch'" in result.stdout
