"""Real clusters for tests, and the `rollex` command as a user runs it."""

import asyncio
import json
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest

from rollex.cluster.local import LocalCluster
from rollex.cluster.supervisor import ROLLEX_COMMAND
from rollex.protocol.queries import GetStatus, Status


@pytest.fixture
async def cluster(tmp_path: Path) -> AsyncIterator[LocalCluster]:
    """Three ledger nodes, a gateway and a verifier, with no learner and no worker."""
    async with LocalCluster(tmp_path / "cluster") as started:
        yield started


async def get_status(cluster: LocalCluster) -> Status:
    """Also fails the test, with the process's log, if a process has failed."""
    cluster.check_processes()
    return await cluster.ledger.query(GetStatus(), timeout_s=60)


async def run_rollex(*arguments: object, exit_code: int = 0) -> subprocess.CompletedProcess[str]:
    command = [*ROLLEX_COMMAND, *map(str, arguments)]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert result.returncode == exit_code, result.stdout + result.stderr
    return result


async def run_rollex_json(*arguments: object, exit_code: int = 0) -> Any:
    result = await run_rollex(*arguments, "--json", exit_code=exit_code)
    return json.loads(result.stdout.splitlines()[-1])
