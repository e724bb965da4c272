"""The examples' held-out accuracy follows the rules of the rewards."""

import runpy
from pathlib import Path
from types import SimpleNamespace

import pytest

from rollex import PluginSpec, SamplingParameters, TrainerState
from tests.support.problems import write_rows
from tests.unit.policies.int8.test_episodes import create_chat_policy
from tests.unit.policies.test_final_text import TEMPLATE, build_generation

pytest.importorskip("transformers")

EXAMPLE_PATH = Path(__file__).parents[3] / "examples" / "train_huggingface.py"


@pytest.mark.parametrize(
    ("prompt_end", "completion", "expected_accuracy"),
    [("", "#### 42 [END]", 1), ("<think>", "#### 42", 0), ("<think>", "</think>#### 42", 1)],
)
def test_accuracy_is_of_the_final_text(tmp_path, prompt_end, completion, expected_accuracy):
    evaluator = object.__new__(runpy.run_path(str(EXAMPLE_PATH))["Evaluator"])
    evaluator.policy = policy = create_chat_policy(TEMPLATE + prompt_end)
    policy.generate_tokens = lambda *_: [build_generation(policy, [completion])]
    sampling = SamplingParameters(stop=("[END]",))
    evaluator.settings = SimpleNamespace(environment=PluginSpec("math"), sampling=sampling)
    path = write_rows(tmp_path / "held-out", [{"prompt": "What is 6 * 7?", "answer": 42}])
    arguments = SimpleNamespace(held_out=path, until_version=0)
    state = evaluator.add_accuracy(TrainerState(b""), 0, arguments)
    assert state.metrics["accuracy"] == expected_accuracy
