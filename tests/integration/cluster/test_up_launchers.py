"""`rollex up` with a trainer whose launcher replaces its exit code, as torchrun does."""

import shlex
import sys

import pytest

from rollex import connect_learner
from rollex.cluster.local.processes import LocalCluster
from tests.integration.cluster.test_up import start_up
from tests.support.cluster import SYNTHETIC_RUN, train_steps
from tests.support.scenario import WAIT_TIMEOUT_S
from tests.support.waiting import wait_until

# The first launch crashes, and the others wait for samples until they are fenced.
TRAINER = """
import os, pathlib, sys, rollex
rank_index, rank_count = int(os.getenv("RANK", 0)), int(os.getenv("WORLD_SIZE", 1))
crash_marker = pathlib.Path(__file__).with_name("crashed")
with rollex.connect_learner_sync(os.environ["ROLLEX_CONFIG"]) as client:
    client.open_session(None, rollex.Rank(rank_index, rank_count, os.getppid()))
    if rank_index == 0 and not crash_marker.exists():
        crash_marker.touch()
        raise MemoryError
    if rank_index == 0:
        print("the session is open", flush=True)
    list(client.stream_batches())
"""
LAUNCHERS = {
    "shell": ["sh", "-c", '"$0" "$1" || exit 1', sys.executable],
    "torchrun": [
        *(sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2"),
        *("--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"),
    ],
}


@pytest.mark.parametrize("launcher", LAUNCHERS)
async def test_trainer_is_restarted_after_a_crash_but_not_after_it_is_fenced(tmp_path, launcher):
    if launcher == "torchrun":
        pytest.importorskip("torch")
    directory, up_log_path = tmp_path / "run", tmp_path / "up.log"
    async with LocalCluster(directory, overrides=SYNTHETIC_RUN) as cluster:
        await train_steps(cluster.config_path, 0)
    (script_path := tmp_path / "trainer.py").write_text(TRAINER)
    command = shlex.join([*LAUNCHERS[launcher], str(script_path)])
    async with (
        start_up(directory, "--workers=0", f"--trainer={command}"),
        connect_learner(directory) as successor,
    ):
        log_path = directory / "logs" / "trainer.log"
        await wait_until(lambda: "the session is open" in log_path.read_text(), WAIT_TIMEOUT_S)
        await successor.open_session(None)

        def count_restarts():
            return up_log_path.read_text().count("trainer exited with code")

        await wait_until(
            lambda: count_restarts() > 1 or "stays stopped" in up_log_path.read_text(),
            WAIT_TIMEOUT_S,
        )
        assert count_restarts() == 1
        # A fenced session would raise `RefusedError`.
        assert not (await successor.claim_samples(1)).samples
