import random

from rollex.gateway.fair_queue import MAX_ITEMS_PER_ROUND, FairQueue, compute_source


def create_queue(*items):
    """Each item's first character is its source."""
    queue = FairQueue()
    for item in items:
        queue.add_item(item[0], item)
    return queue


def pop_items(queue):
    return [queue.pop_item() for _ in range(len(queue))]


def test_sources_alternate_and_the_newest_item_is_first():
    queue = create_queue("a1", "a2", "b1", "c1", "c2", "c3")
    assert pop_items(queue) == ["c3", "b1", "a2", "c2", "a1", "c1"]


def test_source_that_always_has_the_newest_item_gets_one_turn_per_round():
    queue = create_queue("a1", "b1", "c1")
    assert queue.pop_item() == "c1"
    queue.add_item("c", "c2")
    assert pop_items(queue) == ["b1", "a1", "c2"]


def test_new_sources_do_not_starve_a_shared_address():
    queue = create_queue("a1", "a2")
    popped = [queue.pop_item()]
    for index in range(2 * MAX_ITEMS_PER_ROUND):
        queue.add_item(str(index), "new")
        popped.append(queue.pop_item())
    assert "a1" in popped


def test_eviction_takes_from_the_largest_source_and_then_from_the_oldest():
    queue = create_queue("a1", "b1", "b2", "b3", "c1")
    assert [queue.evict_item() for _ in range(3)] == ["b1", "b2", "a1"]
    assert pop_items(queue) == ["c1", "b3"]


def test_random_operations_return_each_item_once():
    generator, queue, expected = random.Random(0), FairQueue(), []
    for index in range(20_000):
        if not expected or generator.random() < 0.48:
            expected.append((generator.choice("aaabcdef"), index))
            queue.add_item(expected[-1][0], expected[-1])
        elif generator.random() < 0.5:
            expected.remove(queue.pop_item())
        else:
            evicted = queue.evict_item()
            assert evicted == next(item for item in expected if item[0] == evicted[0])
            expected.remove(evicted)
        assert len(queue) == len(expected)


def test_source_is_an_ipv4_address_or_an_ipv6_prefix():
    assert compute_source("::ffff:192.0.2.1") == compute_source("192.0.2.1")
    assert compute_source("::ffff:192.0.2.1") != compute_source("::ffff:192.0.2.2")
    assert compute_source("2001:db8::1") == compute_source("2001:db8::2%eth0")
    assert compute_source("2001:db8::1") != compute_source("2001:db8:0:1::1")
