import json

import pytest

from rollex.environments import load_environment
from rollex.learner import scoring_cases
from rollex.learner.scoring_cases import create_scoring_cases
from rollex.protocol.run import PluginSpec, Problem
from tests.support.plugins import install_plugins


@pytest.mark.parametrize("name", ["arithmetic", "stack", "synthetic", "math"])
@pytest.mark.parametrize("is_mix", [False, True])
async def test_each_set_gets_right_and_wrong_completions(tmp_path, name, is_mix):
    path = tmp_path / "problems.jsonl"
    path.write_text("\n".join(json.dumps({"problem": f"{n}+1", "answer": n + 1}) for n in range(4)))
    options = {"path": str(path)} if name == "math" else {"problem_count": 4}
    spec = PluginSpec(name, options)
    if is_mix:
        spec = PluginSpec("mix", {key: {"name": name, "options": options} for key in "ab"})
    problems = load_environment(spec).load_problems()
    created = await create_scoring_cases(spec, problems, [4, 4] if is_mix else [])
    assert {(case.problem_index, case.score) for case in created.cases} == {
        (index, score) for index in range(0, len(problems), 2) for score in (0, 1)
    }


@pytest.mark.parametrize("prompt", ["score crash", "score hang", "score raise", "score nan"])
async def test_a_failing_scorer_gives_no_cases(tmp_path, monkeypatch, prompt):
    install_plugins(tmp_path, monkeypatch)
    if prompt == "score hang":
        monkeypatch.setattr(scoring_cases, "TIMEOUT_S", 1)
    created = await create_scoring_cases(PluginSpec("faulty"), [Problem(prompt, "1")])
    assert not created.cases


def test_a_scorer_that_is_not_deterministic_is_never_called():
    environment = load_environment(PluginSpec("synthetic"))
    environment.is_deterministic = False
    assert not scoring_cases.list_scoring_cases(environment, {0: Problem("", "1")})
