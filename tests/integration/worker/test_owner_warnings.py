"""What a throttled or cloned worker tells its owner."""

from rollex.protocol.limits import MAX_SESSIONS_PER_WORKER
from rollex.protocol.messages import WaitReason
from tests.support.volunteers import open_memory_cluster
from tests.support.waiting import wait_until


async def test_resumed_worker_without_leases_does_not_report_a_lease_limit():
    async with open_memory_cluster() as cluster:
        volunteer = cluster.add_volunteer()

        def is_throttled():
            return (WaitReason.THROTTLED,) in volunteer.events["waiting"]

        await volunteer.wait_for_running()
        for _ in range(17):
            volunteer.worker.set_paused(True)
            await wait_until(
                lambda: not any(s.leases for s in cluster.state.scheduling.sessions.values())
            )
            await volunteer.wait_for_running(0)
            volunteer.worker.set_paused(False)
            await volunteer.wait_until(lambda: volunteer.runner.running_ids or is_throttled())
            if is_throttled():
                break
        assert "unfinished leases" not in volunteer.recorder.get_status().activity


async def test_six_clones_are_told_that_they_share_an_identity(monkeypatch):
    monkeypatch.setattr("rollex.gateway.credit.FIRST_REPORT_DELAY_S", 2)
    monkeypatch.setattr("rollex.worker.demand.HEARTBEAT_INTERVAL_S", 0.05)

    def is_warned(clone):
        status = clone.recorder.get_status()
        return any("with this identity" in text for text in (status.activity, *status.warnings))

    async with open_memory_cluster() as cluster:
        clones = [cluster.add_volunteer()]
        clones += [cluster.add_volunteer(key=clones[0].key) for _ in range(5)]
        await wait_until(lambda: all(map(is_warned, clones)))
        assert sum(bool(clone.events["connected"]) for clone in clones) == MAX_SESSIONS_PER_WORKER
