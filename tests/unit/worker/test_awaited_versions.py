"""Tokens that are reserved on a version can be decoded, although it has since become stale."""

from unittest.mock import Mock

import pytest

from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker.weights import FollowerOptions, WeightFollower


@pytest.mark.parametrize(
    ("version", "awaited_version", "is_announced"), [(8, 8, True), (8, 7, False), (3, 3, False)]
)
async def test_awaited_version_is_announced_while_it_is_valid_context(
    version, awaited_version, is_announced
):
    announced = []
    follower = WeightFollower(MemoryStorage(), HttpTransport(), FollowerOptions(), announced.append)
    follower._manifest = Mock(version=13, min_version=9, min_context_version=4)
    follower.store = Mock(get_newest=Mock(return_value=Mock(version=version)))
    follower.awaited_version, follower.network.is_paused = awaited_version, True
    await follower._catch_up()
    assert [weights.version for weights in announced] == [version] * is_announced
