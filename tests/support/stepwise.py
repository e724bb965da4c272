"""The contract that every `StepwisePolicy` must meet."""

import itertools

import numpy as np
from msgspec.structs import replace

from rollex.execution.batch import ContinuousBatch
from rollex.execution.interface import TokenLimit
from rollex.policies.interface import Agreement
from rollex.protocol.payloads import decode_payload
from rollex.protocol.seeds import PositionSeeds, build_position_seeds, disclose_keys
from rollex.protocol.segments import Segment


def generate_across_versions(policy, versions, requests):
    """Two requests join at each step, sample 2 is cancelled, and the version changes twice."""
    batch, running_ids = ContinuousBatch(policy.create_decoder(), versions[0]), set()
    waiting, generations = enumerate(requests), {}
    for step in itertools.count():
        added = dict(itertools.islice(waiting, 2))
        weights = versions[min(step // 4, 2)]
        assert not batch.update_sequences(weights, running_ids - {2}, added)
        if not batch.can_decode:
            break
        for index, output in batch.decode_step().items():
            generation = decode_payload(output.payload).generation
            segments = generation.segments or (Segment(output.version, len(generation.token_ids)),)
            generations[index] = replace(generation, segments=segments)
        running_ids = (running_ids | set(added)) - set(generations)
    return generations


def generate_with_suspensions(policy, weights, requests):
    """Each sequence gets only the seeds up to its limit, which rises by its own amounts."""
    batch, generations = ContinuousBatch(policy.create_decoder(), weights), {}
    hidden = [replace(each, position_seeds=PositionSeeds(each.seed, 0, b"")) for each in requests]
    assert not batch.update_sequences(weights, [], dict(enumerate(hidden)))
    counts, round_index = [0] * len(requests), 0
    while len(generations) < len(requests):
        round_index += 1
        for index, request in enumerate(requests):
            counts[index] += (index + round_index) % 3 * round_index
            keys = disclose_keys(request.seed, request.position_seeds.keys, counts[index])
            seeds = PositionSeeds(request.seed, counts[index], keys)
            batch.limit_sequences({index: TokenLimit(counts[index], seeds)})
        while batch.can_decode:
            for index, output in batch.decode_step().items():
                generations[index] = decode_payload(output.payload).generation
        assert all(count <= counts[index] for index, count in batch.count_tokens().items())
    return [generations[index] for index in range(len(requests))]


def check_stepwise_policy(policy, versions, requests):
    requests = [
        replace(r, position_seeds=build_position_seeds(r.seed, b"noisekey")) for r in requests
    ]
    suspended = generate_with_suspensions(policy, versions[0], requests)
    comparisons = policy.verify_tokens(versions[0], requests, suspended)
    assert {comparison.agreement for comparison in comparisons} == {Agreement.MATCH}

    def replay(request, generation, segments):
        check_segment = policy.start_replay(request, generation).check_segment
        return {check_segment(versions[s.version], s.token_count).agreement for s in segments}

    generations = generate_across_versions(policy, versions, requests)
    assert set(range(len(requests))) - set(generations) <= {2}
    assert {len(generation.segments) for generation in generations.values()} == {1, 2, 3}
    for index, generation in generations.items():
        request, (first, *later) = requests[index], generation.segments
        assert replay(request, generation, generation.segments) == {Agreement.MATCH}
        assert replay(request, generation, [Segment(first.version, 1)]) == {Agreement.MATCH}
        [alone] = policy.generate_tokens(versions[first.version], [request])
        count = first.token_count
        assert np.array_equal(alone.token_ids[:count], generation.token_ids[:count])
        if later:
            late_switch = [first, Segment(first.version, 1)]
            assert replay(request, generation, late_switch) != {Agreement.MATCH}
            truncated = replace(
                generation,
                token_ids=generation.token_ids[:count],
                log_probabilities=generation.log_probabilities[:count],
            )
            assert replay(request, truncated, [first]) == {Agreement.MISMATCH}
