"""Scheduled changes of the task, and problem weights."""

from collections import Counter
from random import Random

import msgspec
import pytest
from nacl.signing import SigningKey

from rollex.exchange.cell.scheduling.problems import ProblemWeights
from rollex.exchange.cell.scheduling.tasks import open_group
from rollex.exchange.machine import Exchange
from rollex.exchange.root.versions import get_root_view
from rollex.ledger.replica.access import create_gateway_view
from rollex.protocol.commands import AddBan, ChangeTask, SetProblemWeights
from rollex.protocol.errors import RefusedError
from rollex.protocol.pages import decode_page, encode_page
from rollex.protocol.queries import GetRun, GetStatus
from rollex.protocol.run import PluginSpec, ProblemSet, SamplingParameters
from rollex.protocol.settings import VerificationSettings
from rollex.protocol.signing import Signer
from rollex.protocol.task_changes import TaskChange, WeightUpdates
from tests.support.exchange import Harness, create_set_addition


def test_reopened_task_keeps_the_settings_of_its_group():
    harness = Harness(group_size=2, environment=PluginSpec("arithmetic", {"held_out_count": 1}))
    volunteer = harness.add_volunteer()
    change = TaskChange(0, max_tokens=50, environment_options={"held_out_count": 5})
    harness.apply(ChangeTask(change))
    first = volunteer.take_lease()
    harness.apply(
        ChangeTask(TaskChange(0, max_tokens=200, environment_options={"held_out_count": 1}))
    )
    volunteer.release(first)
    harness.advance_time(5)

    leases = sorted(volunteer.request_grant(4).leases, key=lambda lease: lease.task_id)

    settings = [(lease.sampling.max_tokens, lease.has_changed_rewards) for lease in leases]
    assert settings == [(50, True), (50, True), (200, False), (200, False)]
    with pytest.raises(RefusedError, match="100 tokens exceed max_tokens 50"):
        volunteer.submit(leases[0], token_count=100)
    volunteer.submit(leases[2], token_count=100)
    samples = list(harness.state.samples)
    assert decode_page(encode_page(samples)) == samples
    restored = Exchange.decode_snapshot(harness.exchange.encode_snapshot())
    assert restored.state.cell.scheduling.groups == harness.state.scheduling.groups


def test_changes_apply_in_order_of_version_and_superseded_ones_are_dropped():
    harness = Harness()
    harness.apply(ChangeTask(TaskChange(2, temperature=0.2)))
    repeated = ChangeTask(TaskChange(1, max_tokens=9, temperature=0.1))
    harness.apply(repeated)
    for expected in [(23, 1.0), (9, 0.1), (9, 0.2)]:
        for _ in range(100):
            harness.apply(repeated)
        assert harness.exchange.query(GetStatus()).task.sampling == SamplingParameters(*expected)
        harness.publish()
    assert len(harness.root.task_schedule.changes) == 2


def test_change_of_one_entry_keeps_the_other_entries_of_its_table():
    sets = (ProblemSet("a", 500, 1.0), ProblemSet("b", 500, 1.0))
    environment = PluginSpec("math", {"rewards": {"correctness": 1, "brevity": 0}})
    harness = Harness(problem_sets=sets, environment=environment)
    harness.apply(ChangeTask(TaskChange(0, set_weights={"a": 0})))
    for version in range(300):
        options = {"rewards": {"brevity": version}}
        harness.apply(
            ChangeTask(TaskChange(version, environment_options=options, set_weights={"b": 2}))
        )
        harness.publish()
    task = harness.exchange.query(GetStatus()).task
    assert task.set_weights == {"a": 0, "b": 2}
    assert task.environment.options == {"rewards": {"correctness": 1, "brevity": 299}}


def test_added_set_is_drawn_beside_problems_whose_weights_were_set_before():
    harness = Harness(problem_count=3)
    harness.apply(SetProblemWeights(harness.root.epoch, {0: 0, 2: 0}))
    command = create_set_addition("new", 3, 3)
    for _ in range(2):
        harness.apply(command)
    for conflicting in (create_set_addition("new", 6, 4), create_set_addition("late", 3, 3)):
        with pytest.raises(RefusedError, match="another"):
            harness.apply(conflicting)
    harness.apply(SetProblemWeights(harness.root.epoch, {4: 0}))
    groups = [open_group(harness.state) for _ in range(100)]
    drawn = {(group.problem_index, bool(group.encoded_environment)) for group in groups}
    assert drawn == {(1, False), (3, True), (5, True)}

    added = command.problem_set.added
    view = create_gateway_view(harness.exchange.query(GetRun()), Signer(SigningKey.generate()))
    assert view.manifest.added_problems == (added.prompts,)
    assert added.problems.index_digest not in msgspec.msgpack.encode(view)


def test_fenced_learner_changes_nothing():
    harness = Harness()
    epoch = harness.root.epoch
    harness.open_session()
    for command in (ChangeTask(TaskChange(0, max_tokens=9), epoch), SetProblemWeights(epoch, {})):
        with pytest.raises(RefusedError, match="current learner"):
            harness.apply(command)


@pytest.mark.parametrize("problem_count", [1, 2, 7, 16, 37])
def test_each_problem_gets_exactly_its_weight_of_the_draws(problem_count):
    random, tree = Random(0), ProblemWeights()
    for sequence in range(50):
        weights = {index: random.randrange(4) for index in range(problem_count)}
        tree.apply_updates(WeightUpdates(sequence, sequence + 1, (*weights.items(),)))
        indexes = range(*sorted(random.sample(range(problem_count + 1), 2)))
        draws = range(tree.sum_weights(indexes))
        counts = Counter(tree.choose_problem(indexes, draw) for draw in draws)
        assert counts == Counter({index: weights[index] for index in indexes})


def test_cell_gets_every_weight_from_late_repeated_and_partial_updates():
    problem_count = 30_000
    harness, random = Harness(problem_count=problem_count), Random(0)
    tree, sent = ProblemWeights(), []
    for command_count in (1, 20, 1, 0, 0):
        for _ in range(command_count):
            indexes = random.sample(range(problem_count), 2000)
            weights = {index: random.randrange(4) / 2 for index in indexes}
            harness.apply(SetProblemWeights(harness.root.epoch, weights))
        sent.append(get_root_view(harness.root, 1, tree.sequence).weight_updates)
        for updates in (sent[-1], *sent):
            tree.apply_updates(updates)
    expected = harness.state.problem_weights
    assert tree.sequence == expected.sequence
    assert all(tree.get_weight(key) == expected.get_weight(key) for key in range(problem_count))


def test_ban_excludes_a_held_out_sample_that_waits_behind_a_volunteer_check():
    sets = (ProblemSet("test", 500, 1000.0, is_held_out=True), ProblemSet("train", 500, 0.001))
    verification = VerificationSettings(0, 0, probation_count=0, checker_rate=1)
    harness = Harness(problem_sets=sets, verification=verification)
    volunteer, checker = harness.add_volunteer(), harness.add_volunteer()
    first, second = volunteer.request_grant(2).leases
    volunteer.submit(first)
    harness.rescore_all()
    assert checker.take_lease().task_id == first.task_id
    volunteer.submit(second)
    harness.rescore_all()
    harness.advance_time(3)

    assert harness.apply(AddBan(volunteer.worker_id, "")).excluded_count == 2
    assert harness.state.totals.held_out_counts == {}
