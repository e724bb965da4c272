import pytest

from tests.support.replicas import Ledger
from tests.support.stores import NODE_INDEXES


@pytest.fixture
async def ledger(tmp_path):
    ledger = Ledger(tmp_path)
    ledger.start(*NODE_INDEXES)
    yield ledger
    await ledger.client.close()
    await ledger.stop(*list(ledger.tasks))
    ledger.ports.close()
