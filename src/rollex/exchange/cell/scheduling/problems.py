"""Draws a group's problem: a set by the sets' weights, and then a problem by its own weight."""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import accumulate

from msgspec import Struct

from rollex.protocol.records import Run
from rollex.protocol.task_changes import UNIT_WEIGHT, WeightUpdates, quantize_weight

# The tree covers this many problems from the start, so that adding a set changes no node.
_CAPACITY = 2**30


class ProblemWeights(Struct):
    """A sparse Fenwick tree of the differences from `UNIT_WEIGHT`, as of the root's `sequence`."""

    sequence: int = 0
    nodes: dict[int, int] = {}

    def apply_updates(self, updates: WeightUpdates) -> None:
        if not updates.base_sequence <= self.sequence < updates.sequence:
            return
        self.sequence = updates.sequence
        for problem_index, weight in updates.weights:
            node = problem_index + 1
            difference = weight - self.get_weight(problem_index)
            while difference and node <= _CAPACITY:
                self.nodes[node] = self.nodes.get(node, 0) + difference
                node += node & -node

    def get_weight(self, problem_index: int) -> int:
        return self.sum_weights(range(problem_index, problem_index + 1))

    def sum_weights(self, indexes: range) -> int:
        total, start, stop = len(indexes) * UNIT_WEIGHT, indexes.start, indexes.stop
        while stop > start:
            total += self.nodes.get(stop, 0)
            stop &= stop - 1
        while start > stop:
            total -= self.nodes.get(start, 0)
            start &= start - 1
        return total

    def choose_problem(self, indexes: range, draw: int) -> int:
        """Map the random integer `draw` to one of `indexes`, whose weights must not all be 0."""
        if not self.nodes:
            return indexes[draw % len(indexes)]
        offset = self.sum_weights(range(indexes.start)) + draw % self.sum_weights(indexes)
        problem_index = 0
        for level in reversed(range(indexes.stop.bit_length())):
            node = problem_index + (1 << level)
            weight = (UNIT_WEIGHT << level) + self.nodes.get(node, 0)
            if node < indexes.stop and weight <= offset:
                problem_index, offset = node, offset - weight
        return problem_index

    def choose_set(self, run: Run, set_weights: Iterable[float], draw: int) -> int | None:
        """Return the index of a set that has a drawable problem, if any has."""
        bounds = list(
            accumulate(
                quantize_weight(weight) if self.sum_weights(indexes) else 0
                for weight, indexes in zip(set_weights, run.list_set_ranges(), strict=True)
            )
        )
        return bisect_right(bounds, draw % bounds[-1]) if bounds[-1] else None
