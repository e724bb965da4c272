"""An evaluation's figures and its log, without a cluster."""

import itertools
import os
import statistics
from unittest import mock

import pytest
from msgspec.structs import replace

from rollex.admin.evaluation.directory import EvaluationDirectory, EvaluationSample, Inputs, Plan
from rollex.admin.evaluation.results import compute_results, estimate_pass_at_k, export_evaluation
from rollex.protocol.errors import RollexError
from rollex.protocol.run import SamplingParameters
from rollex.protocol.scores import decode_components, encode_components

INPUTS = Inputs("00", "0.7.0", "exam", 3, SamplingParameters(), 0)
PLAN = Plan(
    inputs=INPUTS,
    weights_hash="00",
    is_held_out=True,
    problem_count=2,
    samples_per_problem=2,
    pass_reward=1.0,
)


@pytest.fixture
def directory(tmp_path):
    directory = EvaluationDirectory(tmp_path)
    directory.write_plan(PLAN)
    return directory


def append_sample(directory, problem_index, sample_index, **fields):
    key = {"problem_index": problem_index, "sample_index": sample_index}
    directory.append_sample(
        EvaluationSample(set_name="exam", version=3, seed=0, prompt="a\nb", **key, **fields)
    )


@pytest.mark.parametrize("correct_count", range(7))
def test_pass_at_k_is_the_mean_over_all_subsets(correct_count):
    outcomes = [index < correct_count for index in range(6)]
    for k in range(1, 7):
        expected = statistics.mean(map(any, itertools.combinations(outcomes, k)))
        assert estimate_pass_at_k(6, correct_count, k) == pytest.approx(expected)


def test_figures(directory):
    append_sample(directory, 1, 1, error="planted")
    append_sample(directory, 1, 0, reward=5.0, reward_components={"correctness": 0})
    append_sample(directory, 0, 1, reward=0.0, finish_reason="length", token_count=9)
    assert compute_results(directory).scores is None
    with pytest.raises(RollexError, match=r"1 samples of .* are pending"):
        export_evaluation(directory, directory.path / "samples.jsonl")
    assert not list(directory.path.glob("samples.jsonl*"))

    append_sample(directory, 0, 0, reward=1.0)
    results = compute_results(directory)
    assert (results.coverage, results.first_error) == (0.75, "problem 1: planted")
    scores = results.scores
    assert (scores.avg_at_k, scores.pass_at_k) == (0.25, {1: 0.25, 2: 0.5})
    assert scores.standard_error == pytest.approx(0.25)
    assert (scores.truncated_share, scores.mean_reward, scores.mean_token_count) == (1 / 3, 2, 3)

    append_sample(directory, 1, 1, reward=0.5, reward_components={"correctness": 1})
    assert compute_results(directory).scores.pass_at_k == {1: 0.5, 2: 1}
    directory.write_plan(replace(PLAN, samples_per_problem=1))
    assert compute_results(directory).scores.pass_at_k == {1: 0.5}


def test_torn_or_altered_record_loses_no_other(directory):
    log_path = directory.path / "samples.log"
    append_sample(directory, 0, 0, reward=0.0)
    append_sample(directory, 0, 1, reward=1.0)
    append_sample(directory, 1, 0, reward=1.0)
    log_path.write_bytes(log_path.read_bytes().replace(b'"reward":0.0', b'"reward":1.0')[:-9])
    append_sample(directory, 1, 1, reward=1.0)
    samples = directory.iterate_samples(PLAN, EvaluationSample)
    assert [(each.problem_index, each.sample_index) for each in samples] == [(0, 1), (1, 1)]


def test_directory_of_other_inputs_is_refused(directory):
    with pytest.raises(RollexError, match="whose seed is 0, not 1"):
        directory.find_plan(replace(INPUTS, seed=1))
    (directory.path / "evaluation.json").rename(directory.path / "weights.safetensors")
    with pytest.raises(RollexError, match="belongs to no evaluation"):
        directory.find_plan(INPUTS)


def test_components_that_are_too_large_or_malformed_are_empty():
    assert decode_components(encode_components({"a": 0.1})) == {"a": 0.1}
    assert encode_components({"a" * 600: 1.0}) == b""
    for data in (b"\xc1", b"\x81\xa1\xff\x01", b"\x01"):
        assert decode_components(data) == {}


def test_log_is_written_to_new_blocks_while_the_weights_exist(directory):
    """After a failed sync, the old file's pages may be only in the cache."""
    append_sample(directory, 0, 0, reward=1.0)
    log_path = directory.path / "samples.log"
    (directory.path / "weights.safetensors").write_bytes(b"weights")
    with log_path.open("rb") as old_file:
        with mock.patch("os.fsync", side_effect=OSError), pytest.raises(RollexError):
            directory.rewrite_log()
        directory.rewrite_log()
        assert not os.path.samestat(os.fstat(old_file.fileno()), log_path.stat())
        assert log_path.read_bytes() == old_file.read()
