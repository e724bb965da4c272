from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from tests.support.stores import StoreCluster


@pytest.fixture
async def cluster(tmp_path: Path) -> AsyncIterator[StoreCluster]:
    cluster = StoreCluster(tmp_path)
    await cluster.start()
    yield cluster
    await cluster.stop()
