from rollex.protocol.messages import Demand
from tests.support.exchange import Harness, check_invariants


def test_demand_and_hello_change_the_slot_count_of_a_session():
    harness = Harness()
    volunteer = harness.add_volunteer(slot_count=64)
    for slot_count, expected in ((2, 2), (0, 2), (3, 3)):
        demand = Demand(0, 0, 0, slot_count=slot_count)
        volunteer.send_demand(demand)
        assert harness.state.scheduling.slot_count == expected
    volunteer.attach([])
    assert harness.state.scheduling.slot_count == 64
    check_invariants(harness.state)
