"""A worker that wants to choose where its sample switches versions, against real servers."""

import pytest
from msgspec.structs import replace

from rollex.protocol import messages
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.payloads import encode_payload
from rollex.protocol.queries import ReadSamples
from rollex.protocol.seeds import disclose_keys
from rollex.protocol.segments import Segment
from tests.support.scenario import build_fault, open_scenario

LEADER_KILL = build_fault("kill", "ledger:leader", duration_s=0.5)
SETTINGS = {
    "environment.gateway_count": 2,
    "learner.max_lag": 32,
    "samples.tokens": {"median": 500},
}


async def reserve_tokens(worker, lease, *segments):
    reservation = messages.Reservation(lease.sample_id, segments)
    await worker.send_message(messages.Demand(worker.version, 0, 0, reservations=[reservation]))
    while not (
        (grant := await worker.receive_reply(messages.Grant)).reserved or grant.cancelled_sample_ids
    ):
        pass
    return grant.reserved


async def test_seeds_come_only_with_a_reservation_that_no_gateway_or_leader_revokes(tmp_path):
    async with open_scenario(tmp_path, [LEADER_KILL], **SETTINGS) as scenario:
        worker, honest = await scenario.connect_worker(), await scenario.connect_worker()
        [lease] = await worker.take_leases(token_count=100)
        [sample] = await scenario.system.ledger.query(ReadSamples([lease.sample_id]))
        assert lease.keys == disclose_keys(lease.seed, sample.noise_key, 100)

        # It looks ahead on the old version, and then wants an earlier switch.
        [reserved] = await reserve_tokens(worker, lease, Segment(0, 300))
        assert reserved.keys == disclose_keys(lease.seed, sample.noise_key, 300)
        await honest.submit_samples(12)
        await scenario.start_learner()
        await scenario.wait_for_status(lambda status: status.version >= 1)
        async with scenario.apply_fault(LEADER_KILL):
            await worker.connect()
        chosen = Segment(0, 200), Segment(1, 300)
        assert not await reserve_tokens(worker, lease, *chosen)
        assert await reserve_tokens(worker, lease, Segment(0, 300), Segment(1, 200))

        payload = worker.generate_payload(lease)
        payload = replace(payload, generation=replace(payload.generation, segments=chosen))
        with pytest.raises(RefusedError, match=Reason.WRONG_WEIGHTS):
            await worker.submit_sample(
                worker.prepare_submission(lease, payload=encode_payload(payload))
            )
        await scenario.check_promises()
