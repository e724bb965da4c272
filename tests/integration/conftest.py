import pytest

from rollex.worker import gateways
from tests.support.cluster import open_cluster


@pytest.fixture
async def cluster(tmp_path):
    async with open_cluster(tmp_path / "cluster") as started:
        yield started


@pytest.fixture
def long_gateway_timeouts(monkeypatch):
    """For tests that count connections: a pause of this process must not cause another one."""
    monkeypatch.setattr(gateways, "CONNECT_TIMEOUT_S", 1000)
    monkeypatch.setattr(gateways, "FAILOVER_TIMEOUT_S", 1000)
