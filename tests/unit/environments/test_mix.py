import pytest

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.mix import MixEnvironment
from rollex.protocol.errors import ConfigError
from rollex.protocol.run import decode_problems, encode_problems
from tests.support.problems import MBPP_ROW, requires_sandbox, write_rows


@requires_sandbox
def test_math_and_code_are_each_scored_by_their_own_environment(tmp_path):
    math_path = write_rows(tmp_path / "math.jsonl", [{"question": "1+1?", "answer": "#### 2"}])
    code_path = write_rows(tmp_path / "code.jsonl", [MBPP_ROW])
    mix = MixEnvironment(
        sums={"name": "math", "options": {"path": math_path}},
        code={"name": "python", "options": {"path": code_path}},
    )
    encoded = encode_problems(mix.load_problems())
    code, sums = stored = decode_problems(encoded)

    assert mix.runs_code
    assert encode_problems(mix.reload_problems(stored)) == encoded
    completions = (f"```python\n{MBPP_ROW['code']}\n```", "#### 2")
    assert [mix.score_completion(code, text).value for text in completions] == [1, 0]
    assert [mix.score_completion(sums, text).value for text in completions] == [0, 1]
    assert not mix.score_completion(code, completions[0]).is_reproducible
    assert mix.score_completion(sums, "#### 2", final_text="") == Score(0, ScoreStatus.UNPARSED)


@pytest.mark.parametrize(("weight", "message"), [(1, "shares a prompt"), (0, "has weight 0")])
def test_held_out_set_needs_a_disjoint_training_set(weight, message):
    mix = MixEnvironment(
        exam={"name": "synthetic", "is_held_out": True},
        train={"name": "synthetic", "weight": weight},
    )
    with pytest.raises(ConfigError, match=message):
        mix.describe_sets(mix.load_problems())


@pytest.mark.parametrize("exam_options", [{}, {"is_held_out": True}, {"weight": 0}])
def test_a_mix_inside_a_mix_is_refused(exam_options):
    sets = {"train": {"name": "synthetic"}, "exam": {"name": "arithmetic", **exam_options}}
    mix = MixEnvironment(inner={"name": "mix", "options": sets})
    problems = mix.load_problems()
    with pytest.raises(ConfigError, match=r"'inner' of run\.environment cannot be a mix"):
        mix.describe_sets(problems)
    # A run that an earlier release created resumes only if all its sets are for training.
    if exam_options:
        with pytest.raises(ConfigError, match="trains on its held-out and zero-weight sets"):
            list(mix.reload_problems(problems))
    else:
        assert list(mix.reload_problems(problems)) == problems
