from contextlib import nullcontext

import pytest

from rollex import SamplingParameters
from rollex.admin.evaluation.directory import Inputs
from rollex.cluster.config.schema import apply_overrides, parse_assignments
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


@pytest.mark.parametrize(
    ("format_prompt", "offset", "is_refused"),
    [
        (lambda text: text.replace(" ", "  "), 0, True),
        (
            lambda text: [
                {"role": "system", "content": "Be brief."},
                {"role": "user", "content": text},
            ],
            0,
            True,
        ),
        (lambda text: f"Then add 1:\n{text}", 1, False),
    ],
)
def test_a_held_out_question_is_found_under_another_template(
    tmp_path, format_prompt, offset, is_refused
):
    rows = [{"prompt": f"What is {n} + 1?", "answer": n + 1} for n in range(3)]
    copies = [
        {"prompt": format_prompt(row["prompt"]), "answer": row["answer"] + offset} for row in rows
    ]
    options = {"path": write_rows(tmp_path / "exam", copies), "instruction": "Use a box."}
    mix = MixEnvironment(
        exam={"name": "math", "options": options, "is_held_out": True},
        train={"name": "math", "options": {"path": write_rows(tmp_path / "train", rows)}},
    )
    with pytest.raises(ConfigError, match="shares a prompt") if is_refused else nullcontext():
        mix.describe_sets(mix.load_problems())


@pytest.mark.parametrize("template", ["{task}\n{number}", "{number}\n{task}"])
@pytest.mark.parametrize(("task", "is_refused"), [("Square it.", False), ("Double it.", True)])
def test_an_operand_matches_only_with_its_task(tmp_path, template, task, is_refused):
    def create_set(name, task, **options):
        rows = [
            {
                "prompt": template.format(task=task, number=n),
                "answer": n * n if "Square" in task else 2 * n,
            }
            for n in range(4)
        ]
        return {"name": "math", "options": {"path": write_rows(tmp_path / name, rows), **options}}

    exam = create_set("exam", task, instruction="Use a box.") | {"is_held_out": True}
    mix = MixEnvironment(exam=exam, train=create_set("train", "Double it."))
    with pytest.raises(ConfigError, match="shares a prompt") if is_refused else nullcontext():
        mix.describe_sets(mix.load_problems())


def test_commands_can_name_a_set_with_dots_and_slashes():
    values = {}
    apply_overrides(values, parse_assignments(['set_weights."aime-v1.5"=0', "set_weights.b=1"]))
    assert values == {"set_weights": {"aime-v1.5": 0, "b": 1}}
    inputs = Inputs("00", "0.8.0", "../openai/gsm8k", 3, SamplingParameters(), 0)
    assert inputs.compute_directory_name().startswith(".._openai_gsm8k-v3-")
