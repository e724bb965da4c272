"""The contract of `math` in problems.md, rule by rule. The cases are model-labelled."""

import asyncio
import itertools
import time
from unittest.mock import Mock

import pytest

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.math_problems import MathEnvironment, extraction
from rollex.environments.math_problems.references import ReferenceType, parse_reference
from rollex.protocol.run import Problem
from tests.support.problems import write_rows
from tests.unit.environments.test_math_context import check_rewards, format_boxes
from tests.unit.environments.test_math_equivalence import (  # noqa: F401
    disable_timeout,
    score_completion,
)

FORMATS = [
    r"\boxed{VALUE}",
    "#### VALUE",
    "Answer: VALUE",
    "**Final answer:** $VALUE$",
    "ANSWER:\n\\[\nVALUE\n\\]",
    "So the answer is VALUE.",
    "<answer> VALUE </answer>",
    "<answer>\nVALUE",
    "<answer>Answer: VALUE</answer>",
    "*Answer: VALUE*",
    "__Answer:__ _VALUE_",
    r"\textbf{Answer:} VALUE",
    "## Final Answer\nVALUE",
    "**Final Answer**\nVALUE",
    "Hence the answer is VALUE<|im_end|>",
    "Final Answer: The final answer is $VALUE$. I hope it is correct.",
]


def load_rows(tmp_path, rows, **options):
    environment = MathEnvironment(write_rows(tmp_path / "rows.jsonl", rows), **options)
    return environment, environment.load_problems()


@pytest.mark.parametrize("template", FORMATS)
def test_each_format_marks_one_answer(template):
    def format_completions(*values):
        return [f"I add 30 and 4.\n{template.replace('VALUE', value)}" for value in values]

    check_rewards(1, "34", format_completions("34", "34.0", "x = 34", "34 cm"))
    check_rewards(1, r"\frac{\pi}{2}", format_completions(r"\pi/2"))
    check_rewards(0, "34", format_completions("35", "34 or 35", "35, 34", "34 (or 35)", "not 34"))


@pytest.mark.parametrize("separator", ["\n", " or ", "\nNo, wait.\n"])
def test_two_marked_answers_never_both_score(separator):
    for first, second in itertools.product(FORMATS, repeat=2):
        completion = first.replace("VALUE", "34") + separator + second.replace("VALUE", "35")
        rewards = [score_completion(each, completion).value for each in ("34", "35")]
        assert sum(rewards) <= 1, completion
        assert not rewards[0] or separator == " or ", completion


@pytest.mark.parametrize(
    "completion",
    ["<answer>34</answer><answer>35</answer>", "Answer: 34\nAnswer: 35", "#### 34\n#### 35"],
)
def test_adjacent_marks_of_one_format_are_a_list(completion):
    check_rewards(0, "34", [completion])
    check_rewards(0, "35", [completion])
    check_rewards(1, "34, 35", [completion])


@pytest.mark.parametrize(
    ("expected", "ending"),
    [
        (1, "That was a slip, and she really makes 19."),
        (1, "Answer: Her income comes to $18."),
        (1, "The answer is correct."),
        (0, "#### Her income comes to $18."),
        (0, "Answer: She makes $19."),
        (0, "Without the last egg, the answer is 16."),
        (0, "The answer is 6 yards."),
    ],
)
def test_only_a_marker_changes_an_earlier_answer(expected, ending):
    check_rewards(expected, "18", [f"\\boxed{{18}}\n{ending}"])


@pytest.mark.parametrize("first_line", ["18", "She makes 18 dollars."])
def test_a_repeated_answer_is_no_list(first_line):
    check_rewards(1, "18", [f"Final Answer: {first_line}\n\nThe answer is: 18."])


@pytest.mark.parametrize(
    ("reference", "expected_type", "correct_answers", "wrong_answers"),
    [
        (r"7 \mathrm{~kg}", "NUMBER", ["7", r"7\text{ kilograms}"], [r"7\text{ g}", "7 cats"]),
        (r"3 \mathrm{~m} / \mathrm{s}", "NUMBER", ["3 meters per second"], ["3 m", "3 km/h"]),
        (r"8 \text{ square feet}", "NUMBER", [r"8\text{ ft}^2"], ["8 feet", "8 cubic feet"]),
        ("3 cats", "NUMBER", ["3", "3 cats"], ["3 dogs", "3 tens"]),
        ("The least such $n$ is $41$.", "NUMBER", ["41", "n = 41"], ["42", "n"]),
        ("The solutions are $x = 2$ and $x = 5$.", "EXPRESSION", ["5, 2"], ["5", "2"]),
        ("The maximum is 5 and the minimum is 3", "TEXT", [], ["3", "5"]),
        ("The result is 4 if $n$ is 3.", "TEXT", [], ["3", "4"]),
        ("All real numbers $t > 3$.", "EXPRESSION", ["t > 3", r"(3, \infty)"], [r"t \ge 3"]),
        (r"\text{All odd integers } n \ge 3", "TEXT", [], [r"n \ge 3"]),
        (r"257 \text{ or } 2^8+1", "EXPRESSION", ["257", "2^8+1"], ["256", "257 or 256"]),
        (r"\frac{a}{2} + 1 \text{ OR } \frac{a+2}{2}", "EXPRESSION", ["1 + a/2"], ["a/2"]),
        (r"\frac23 \approx 0.67", "EXPRESSION", ["2/3", "0.67"], ["0.66"]),
        (r"2\theta", "EXPRESSION", [r"\theta \cdot 2"], [r"2\theta \approx 0.5"]),
        (r"4 \text{ or } 9", "EXPRESSION", ["9, 4"], ["4", "9"]),
        (r"x = 2 \text{ or } y = 2", "EXPRESSION", ["y = 2, x = 2"], ["2", "x = 2"]),
        (r"2, 6 \text{ (in any order)}", "EXPRESSION", ["6, 2"], ["2"]),
        (r"(1, 2, 2) \text{ (and its permutations)}", "TEXT", [], ["(1, 2, 2)"]),
        (
            r"g(x) = 5x \text{ for all } x \in \mathbb{Z}",
            "EXPRESSION",
            ["g(x) = 5x", r"g(n) = 5n \text{ for every integer } n"],
            ["g(x) = 4x", "g(n) = 5x", r"g(x) = 5x \text{ for all real } x"],
        ),
        (r"{g(x) = 7 \; \forall x}", "EXPRESSION", ["g(x) = 7"], ["g(x) = 8"]),
        ("g(x) = x", "EXPRESSION", [r"g(x) = x, \forall x"], [r"g(x) = x \text{ for all } x > 9"]),
        ("Yes, it does.", "YES_OR_NO", ["yes", "Yes, always."], ["No", "Yes or no", "Yes, no"]),
        ("There is no such set.", "YES_OR_NO", ["No", "No such set exists"], ["Yes", "No, yes"]),
        ("Yes, 12", "TEXT", [], ["Yes"]),
        ("There exist finitely many.", "TEXT", [], ["Yes", "There exist infinitely many."]),
    ],
)
def test_a_reference_has_a_type(reference, expected_type, correct_answers, wrong_answers):
    assert parse_reference(reference, "").type is ReferenceType[expected_type]
    check_rewards(1, reference, format_boxes(reference, *correct_answers))
    check_rewards(0, reference, format_boxes(*wrong_answers))


@pytest.mark.parametrize(
    ("prompt", "reference", "correct_answer", "rewritten_questions"),
    [
        ("Multiply 17 by 23.", "391", "17 \\cdot 23 = 391", [r"17 \cdot 23", r"(10+7)23"]),
        ("Find the remainder of 2^{10} by 7.", "2", "2", [r"2^{10} \bmod 7", r"1024 - 7(146)"]),
        ("Compute $1234 \\cdot 5678$.", "7006652", "7{,}006{,}652", [r"5678 \cdot 1234 + 0"]),
        (r"Reduce $\frac{6}{8}$.", r"\frac34", "3/4", [r"\frac{6}{8}", "12/16"]),
        ("Write 0.125 as a fraction.", r"\frac18", "1/8", ["0.125", ".1250"]),
        (r"Write $\frac38$ as a decimal.", "0.375", ".375", ["3/8", r"\frac{6}{16}"]),
        (r"Write $40\%$ as a decimal.", "0.4", "0.40", [r"40\%"]),
        (r"Simplify $\frac{1}{\sqrt5+2}$.", r"\sqrt5-2", "-2 + √5", ["1/(√5+2)"]),
        (r"Simplify $\frac{x^2-1}{2x-2}$.", r"\frac{x+1}{2}", "(1+x)/2", ["(x^2-1)/(2x-2)"]),
        ("Simplify $(3a)(b^2)$.", "3ab^2", "3b^2a", ["(3a)(b^2)", "(b^2)(3a)"]),
        ("Write 0.444... as a fraction.", "4/9", r"\frac49", ["0.444...", r"0.\overline{4}"]),
        ("Find $u+v$ if $2u+v=9$.", "9", "u + v = 9", ["2u + v = 9"]),
        (r"Is $\log_2(5)$ or $\log_3(5)$ larger?", r"\log_2 5", r"\log_2(5)", []),
        ("Write 32 as a power of 2.", "2^5", "2^{5}", ["32"]),
        ("Factorisez $y^2 - 9$.", "(y-3)(y+3)", "(3+y)(y-3)", ["y^2 - 9", r"y \cdot y - 9"]),
        ("Let $f(x) = (x+2)^2$. Expand it.", "x^2+4x+4", "f(x) = 4+4x+x^2", ["f(x) = (2+x)^2"]),
        ("Solve $2x - y = 6$ for $y$.", "y = 2x - 6", "y = -6 + 2x", ["2x - y = 6", "y - 2x = -6"]),
        (r"Compute $\binom{6}{3}$.", r"\binom{6}{3} = 20", "20", [r"\binom{6}{3}"]),
    ],
)
def test_a_rewritten_question_scores_zero(prompt, reference, correct_answer, rewritten_questions):
    check_rewards(1, reference, format_boxes(correct_answer), prompt)
    check_rewards(0, reference, format_boxes(*rewritten_questions), prompt)


def test_a_power_needs_no_evaluation_unless_the_prompt_has_its_base():
    check_rewards(1, "1024", format_boxes("2^{10}"), "Count the subsets of 10 items.")
    check_rewards(0, "1024", format_boxes("2^{10}"), "Raise 2 to the power of 10.")


@pytest.mark.parametrize(
    ("prompt", "reference", "answers"),
    [
        ("17 friends share 391 apples.", "23", ["391/17", r"\frac{391}{17}", "391:17"]),
        ("Multiply 1234 by 5678.", "7006652", [r"1234 \times 5678", r"\gcd(7006652, 0)"]),
        ("What is 7 factorial?", "5040", ["7!"]),
        ("Add (1,2) and (3,4).", "(4,6)", ["(1+3, 2+4)"]),
        ("Solve $x^2-5x+6=0$.", "2, 3", [r"\frac{5 \pm \sqrt{25-24}}{2}"]),
    ],
)
def test_unevaluated_arithmetic_scores_zero(prompt, reference, answers):
    check_rewards(1, reference, format_boxes(reference), prompt)
    check_rewards(0, reference, format_boxes(*answers), prompt)


@pytest.mark.parametrize(
    ("reference", "completion"),
    [
        ("Yes", "Answer: Yes, or maybe not"),
        ("Yes", "Answer: Yes, no, who knows"),
        ("Yes", "Answer: Yes, it is impossible."),
        ("No", "Answer: No, it is possible."),
        ("No", "\\boxed{No}\nAnswer: Yes, it is possible."),
        ("Alice", "\\boxed{Alice}\nAnswer: Bob wins the game."),
        ("-2", "\\boxed{-2}\nAnswer: The value equals 2."),
        ("1/2", "\\boxed{1/2}\nAnswer: There are 2 apples."),
    ],
)
def test_a_contradicted_answer_scores_zero(reference, completion):
    check_rewards(0, reference, [completion])


@pytest.mark.parametrize(
    "reference",
    [r"4 \mathrm{~N} \cdot \mathrm{m}", r"4 \mathrm{~m\,s^{-1}}", r"4 {\rm cm}", ["4", ""]],
)
def test_a_compound_unit_and_an_empty_item_are_optional(tmp_path, reference):
    environment, [problem] = load_rows(tmp_path, [{"problem": "Measure.", "answer": reference}])
    for answer, expected in (("4", 1), ("5", 0)):
        assert environment.score_completion(problem, f"#### {answer}").value == expected


def test_a_denial_needs_no_subject():
    check_rewards(1, "There are no solutions.", format_boxes(r"\text{No solutions}", "No"))
    check_rewards(0, "There are no solutions.", format_boxes(r"\text{solutions}", "Yes"))


def test_a_negative_power_of_a_unit_is_a_rate():
    check_rewards(1, r"4 \mathrm{~m\,s^{-2}}", format_boxes(r"4 \text{ m/s}^2"))
    check_rewards(0, r"4 \mathrm{~m\,s^{-2}}", format_boxes(r"4 \text{ m/s}", r"4 \text{ m s}^2"))


def test_only_the_last_marks_are_read(monkeypatch):
    read_line = Mock(wraps=extraction._read_line)
    monkeypatch.setattr(extraction, "_read_line", read_line)
    check_rewards(1, "34", ["Answer: 34\n" * 10_000])
    assert read_line.call_count < 1000


def test_a_conversation_is_read_like_its_text(tmp_path):
    messages = [
        {"role": "system", "content": "Reply in <answer> tags."},
        {"role": "user", "content": r"Simplify $\sqrt{12}$."},
    ]
    environment, [problem] = load_rows(tmp_path, [{"prompt": messages, "answer": r"2\sqrt3"}])
    completions = (rf"<answer>{each}</answer>" for each in (r"\sqrt{3} \cdot 2", r"\sqrt{12}"))
    assert [environment.score_completion(problem, each).value for each in completions] == [1, 0]


@pytest.mark.parametrize(
    "row",
    [
        {"Problem": "Halve 5.", "Answer": 2.5},
        {"query": "Halve 5.", "final_answer": ["$2.5$"], "solution": ["Divide."]},
        {"input": "Halve 5.", "target": "2.5\n"},
        {"question": "Halve 5.", "expected_answer": "\\[\n\\frac{5}{2}\n\\]"},
        {"prompt": "Halve 5.", "reward_model": {"ground_truth": '["2.5", "5/2"]'}},
        {"problem": "Halve 5.", "answer": "\frac{5}{2} \text{ cubic\nunits}"},
    ],
)
def test_the_usual_layouts_of_a_row_load(tmp_path, row):
    environment, [problem] = load_rows(tmp_path, [row], instruction="")
    assert problem.prompt == "Halve 5."
    rewards = [environment.score_completion(problem, f"#### {each}").value for each in (2.5, 2)]
    assert rewards == [1, 0]


def test_a_list_of_different_answers_needs_all_of_them(tmp_path):
    environment, [problem] = load_rows(tmp_path, [{"problem": "Solve it.", "answer": [3, "-1"]}])
    answers = ("-1, 3", "3", "-1")
    assert [environment.score_completion(problem, f"#### {a}").value for a in answers] == [1, 0, 0]


def test_a_reference_that_nothing_can_match_is_skipped(tmp_path, caplog):
    answers = ["7", "The first player wins whenever the second player moves the larger pile.", "{4"]
    _, problems = load_rows(tmp_path, [{"problem": "Who?", "answer": each} for each in answers])
    assert [problem.reference["answer"] for problem in problems] == ["7"]
    assert "skipping 2 of the 3 rows" in caplog.text and "jsonl:2: the answer 'The f" in caplog.text


@pytest.mark.parametrize(
    ("stored_answer", "prompt", "completion"),
    [
        ("1/2", "A coin shows heads with probability 0.5. And tails?", "#### 0.5"),
        (r"14 \mathrm{~cm}", "How long is it?", "Answer: 14"),
        ("The first player wins whenever the second moves the larger pile.", "Who?", None),
    ],
)
def test_a_reference_of_0_6_0_is_scored_and_convicts_nobody(stored_answer, prompt, completion):
    problem = Problem(prompt, {"rules_version": 4, "answer": stored_answer})
    environment = MathEnvironment("deleted.jsonl")
    assert environment.reload_problems([problem]) == [problem]
    score = environment.score_completion(problem, completion or f"#### {stored_answer}")
    assert score == Score(1.0, is_reproducible=False)


@pytest.mark.parametrize(
    "fragment",
    [
        r"\boxed{",
        r"\boxed{1} ",
        "<answer>",
        "Answer: 1\n",
        "#### \n",
        "the answer is 1 ",
        "1 ",
        " ",
    ],
)
def test_a_repetitive_completion_takes_linear_time(fragment):
    def measure_cpu_time(repeat_count):
        started_s = time.process_time()
        score = score_completion("7", f"#### 1\n{fragment * repeat_count}")
        assert score.value == 0 and score.status is not ScoreStatus.TIMEOUT
        return time.process_time() - started_s

    assert measure_cpu_time(8000) < 16 * max(measure_cpu_time(1000), 0.05)


async def test_an_async_reward_keeps_its_event_loop(tmp_path, monkeypatch):
    loops = set()

    async def reward_remotely(completions, **columns):
        loops.add(asyncio.get_running_loop())
        await asyncio.sleep(0)
        return [1 / len(completions[0])]

    target = "rollex.environments.math_problems.environment.load_entry_point"
    monkeypatch.setattr(target, lambda group, name: reward_remotely)
    environment, [problem] = load_rows(tmp_path, [{"problem": "?"}], rewards={"remote": 1})
    assert [environment.score_completion(problem, each).value for each in ("a", "ab")] == [1, 0.5]
    assert len(loops) == 1
    with pytest.raises(ZeroDivisionError):
        environment.score_completion(problem, "")
