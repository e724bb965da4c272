"""A paused worker starts no download, and continues when it is resumed."""

import asyncio
from unittest.mock import AsyncMock, Mock

from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker.options import WorkerOptions
from rollex.worker.participant import Machine, Participant
from rollex.worker.weights import FollowerOptions, WeightFollower


async def test_pause_ends_a_route_after_the_current_file():
    follower = WeightFollower(MemoryStorage(), HttpTransport(), FollowerOptions(), Mock())
    follower._manifest = Mock(version=10, artifacts=[])

    async def pause_during_download(manifest, version):
        assert not follower.network.is_paused, "a download started during the pause"
        follower.network.is_paused = True

    follower.store.advance_toward = AsyncMock(side_effect=pause_during_download)
    await follower._catch_up()
    assert follower.store.advance_toward.await_count == 1


async def test_problem_download_waits_for_the_end_of_a_pause():
    disk = Mock(load_problems=Mock(return_value=None), open_run=Mock(return_value=(0, [])))
    follower = Mock(run=AsyncMock(), fetch_file=AsyncMock())
    machine = Machine(Mock(), Mock(), WorkerOptions(), disk, lambda _: follower, Mock())
    runner = Mock(slot_count=1, batch_size=1)
    async with asyncio.TaskGroup() as group:
        participant = Participant(machine, Mock(), runner, b"", group)
        participant.stop_leases()
        try:
            participant.set_paused(True)
            download = group.create_task(participant._load_problems(Mock()))
            await asyncio.sleep(0)
            assert follower.fetch_file.await_count == 0
            participant.set_paused(False)
            assert await download is disk.save_problems.return_value
        finally:
            participant.close()
