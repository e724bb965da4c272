import pytest

from tests.support.cluster import open_cluster


@pytest.fixture
async def cluster(tmp_path):
    async with open_cluster(tmp_path / "cluster") as started:
        yield started
