"""Who gets a reopened task while all demands wait for the learner, in a real waiting list."""

import asyncio
import contextlib
import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from rollex.gateway import demands
from rollex.protocol.messages import Demand
from rollex.protocol.settings import VerificationSettings
from tests.support.demands import HarnessTracker, HarnessUpdater
from tests.support.exchange import Harness

ATTEMPT_COUNT = 60


class WaitingFleet:
    """The list's pauses advance the ledger's time, and end `run_until_reissue` after a grant."""

    def __init__(self, monkeypatch):
        self.harness = Harness(verification=VerificationSettings(0, 0, probation_count=0))
        self.lists, self.winners, self._reissued = demands.WaitingLists(), [], []
        self.leases, self._updater = [], HarnessUpdater(self.harness)
        for _ in range(ATTEMPT_COUNT):
            self.leases.append((reader := self.harness.add_volunteer(), reader.take_lease()))
        self._members = []
        monkeypatch.setattr(demands, "random", random.Random(0))
        patched = SimpleNamespace(**vars(asyncio) | {"sleep": self._advance_time})
        monkeypatch.setattr(demands, "asyncio", patched)

    def add_keys(self, key_count, delivery_count):
        return [self._add_key(delivery_count) for _ in range(key_count)]

    def fill_task_limit(self):
        filler = self.harness.add_volunteer()
        while leases := filler.request_grant(1).leases:
            filler.submit(*leases)
        for _, tracker in self._members:
            tracker.update_demand(Demand(0, 1, self.harness.state.last_sample_id))

    async def run_until_reissue(self, reader, lease):
        """Return the milliseconds from the release."""
        self.harness.state.scheduling.mean_sample_ms, released_at_ms = 5000, self.harness.time_ms
        reader.release(lease)
        with contextlib.suppress(StopAsyncIteration):
            await self.lists.admission.run()
        volunteer, tracker, reissued = self._reissued.pop()
        assert reissued.task_id == lease.task_id
        # The gateway does not count this delivery, so that the shares stay constant.
        volunteer.submit(reissued)
        tracker.update_demand(Demand(0, 1, reissued.sample_id))
        self.winners.append(volunteer)
        return self.harness.time_ms - released_at_ms

    def _add_key(self, delivery_count):
        volunteer = self.harness.add_volunteer()

        def send_message(grant):
            self._reissued += [(volunteer, tracker, lease) for lease in grant.leases]

        channel = Mock(is_closed=False, send_message=send_message)
        identifiers = volunteer.worker_id, volunteer.session_id
        tracker = HarnessTracker(*identifiers, channel, self._updater, self.lists, Mock())
        for _ in volunteer.submit_samples(delivery_count):
            tracker.record_delivery(1)
        self._members.append((volunteer, tracker))
        return volunteer

    async def _advance_time(self, seconds):
        if self._reissued:
            raise StopAsyncIteration
        self.harness.time_ms += round(1000 * seconds)


@pytest.mark.parametrize(
    ("key_count", "delivery_count", "max_win_count"), [(400, 0, 0), (36, 1, ATTEMPT_COUNT / 3)]
)
async def test_waiting_keys_win_only_in_proportion_to_their_deliveries(
    monkeypatch, key_count, delivery_count, max_win_count
):
    fleet = WaitingFleet(monkeypatch)
    fleet.add_keys(12, 10)
    colluders = fleet.add_keys(key_count, delivery_count)
    fleet.fill_task_limit()
    delays_ms = [await fleet.run_until_reissue(*pair) for pair in fleet.leases]
    assert sum(winner in colluders for winner in fleet.winners) <= max_win_count
    assert max(delays_ms) <= 5100


@pytest.mark.parametrize("key_count", [1, 2])
async def test_fleet_without_a_delivery_gets_the_task_within_ten_seconds(monkeypatch, key_count):
    fleet = WaitingFleet(monkeypatch)
    fleet.add_keys(key_count, 0)
    fleet.fill_task_limit()
    assert await fleet.run_until_reissue(*fleet.leases[0]) <= 10_100
