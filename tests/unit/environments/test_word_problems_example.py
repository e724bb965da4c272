import runpy
from pathlib import Path

from rollex.environments.math_problems.environment import MathEnvironment


def test_generated_files_load_whole_and_share_no_problem(tmp_path):
    example = runpy.run_path(Path(__file__).parents[3] / "examples" / "word_problems.py")
    example["write_problems"](tmp_path)
    training, held_out = (
        MathEnvironment(str(tmp_path / name)) for name in ("train.jsonl", "held-out.jsonl")
    )
    problems = training.load_problems() + held_out.load_problems()
    assert len({problem.prompt for problem in problems}) == len(problems) == 5000
    problem = next(
        each for each in problems if "shares 24 " in each.prompt and " 8 " in each.prompt
    )
    assert training.score_completion(problem, " 24 / 8 = 3. The answer is 3.\n").value == 1
    assert training.score_completion(problem, " 24 - 8 = 16. The answer is 16.\n").value == 0
