"""How many checks a verifier asks for."""

from rollex.verifier.demand import compute_demand
from rollex.verifier.slots import VerifierSlots


def create_slow_slots(slot_count):
    slots = VerifierSlots(slot_count)
    for _ in range(100):
        slots.record_scoring_time(0, 3.0)
    return slots


def test_missing_pool_asks_for_nothing():
    assert compute_demand(VerifierSlots(8), None, 0, 0) == (256, 0, 0, 0)
    assert compute_demand(None, VerifierSlots(8), 0, 0) == (0, 10, 8, 8)


def test_rescores_take_no_slot_of_a_separate_audit_pool():
    assert compute_demand(create_slow_slots(8), VerifierSlots(8), 16, 0) == (0, 10, 8, 8)


def test_audits_of_a_shared_pool_yield_to_slow_rescores_but_do_not_starve():
    slots = create_slow_slots(8)
    assert compute_demand(slots, slots, 5, 0) == (11, 5, 3, 3)
    assert compute_demand(slots, slots, 16, 0) == (0, 2, 0, 2)


def test_rescores_that_wait_for_their_own_worker_leave_room_for_others():
    slots = create_slow_slots(8)
    slots.blocked_rescore_count = 12
    assert compute_demand(slots, None, 16, 0).rescore_count == 12
