import gc
import os
import signal
import sys

import pytest
from hypothesis import HealthCheck, settings

from rollex.learner.uncommitted import uncommitted_paths
from rollex.subprocesses import count_usable_cores

# Both checks measure wall time. They fail on a busy machine, and in a fresh clone, where
# Hypothesis first spends seconds on building its Unicode tables.
settings.register_profile("untimed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")

# Idle BLAS threads spin, which makes the transformer's tests ten times slower on a busy machine.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# At a volunteer's priority, a worker would get almost no CPU time beside the other tests.
os.environ["ROLLEX_DEDICATED"] = "1"
# Under `nohup`, the processes that tests send SIGHUP would inherit that it is ignored.
signal.signal(signal.SIGHUP, signal.SIG_DFL)

SLOWEST_TEST_PREFIXES = ("tests/simulation/", "tests/unit/forgery/")


@pytest.fixture(autouse=True)
def forget_learner_sessions():
    """A test may leave its learner open, which would add records to later tests' checkpoints."""
    uncommitted_paths.sessions.clear()
    uncommitted_paths.unclaimed_uris.clear()


def pytest_collection_modifyitems(items):
    """Start the slowest tests first, so that all xdist workers finish at about the same time."""
    items.sort(key=lambda item: not item.nodeid.startswith(SLOWEST_TEST_PREFIXES))


def pytest_collection_finish():
    """A full garbage collection of the imported modules would pause a test for 0.6 s or more."""
    gc.collect()
    gc.freeze()


def pytest_collectreport(report):
    """pytest leaves a skipped module half imported. Without it, its importers are skipped too."""
    if report.skipped:
        sys.modules.pop(report.nodeid.removesuffix(".py").replace("/", "."), None)


def pytest_xdist_auto_num_workers():
    """The default ignores CPU affinity."""
    return count_usable_cores()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """The report of a failure, even an expected one, calls `ast.parse`.

    On Python 3.11 that raises SystemError if a finalizer formats a traceback meanwhile.
    """
    gc.disable()
    try:
        return (yield)
    finally:
        gc.enable()
