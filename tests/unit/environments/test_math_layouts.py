"""Rewards of `math` for layouts of a final answer. The cases are model-labelled."""

import pytest

from rollex.environments.math_problems.rewards import call_reward
from rollex.protocol.run import Problem
from tests.unit.environments.test_math_context import check_rewards, format_boxes
from tests.unit.environments.test_math_equivalence import disable_timeout  # noqa: F401

HEDGES = [
    *("18 or 19", "19 or 18", "18, 19", "19, 18", "18 or more", "at least 18", "not 18", "-18"),
    *("maybe 18", "probably 18", "more than 18", "18 or nineteen", "18 million", "18?", "18 x"),
]


@pytest.mark.parametrize(
    "template",
    [
        "$x = FIRST$ or $x = SECOND$",
        r"\(x_1 = FIRST\) and \(x_2 = SECOND\)",
        r"\[FIRST \text{ or } SECOND\]",
        r"\[FIRST \quad \text{and} \quad SECOND\]",
        r"FIRST, \quad SECOND",
        r"FIRST \qquad SECOND",
        r"FIRST;\; SECOND",
        "\\[\nFIRST\n\\]\nor\n\\[\nSECOND\n\\]",
        r"x &= FIRST \\ x &= SECOND",
        "- $FIRST$\n- $SECOND$",
        "**FIRST** **OR** **SECOND**",
        "FIRST meters and SECOND meters",
        "FIRST (or possibly SECOND)",
        "FIRST, or, if it is positive, SECOND",
        "It is FIRST. Or it could be SECOND.",
    ],
)
def test_joined_boxes_are_one_list(template):
    completion = template.replace("FIRST", r"\boxed{-2}").replace("SECOND", r"\boxed{1}")
    check_rewards(1, "-2,1", [completion])
    check_rewards(0, "1", [completion])
    check_rewards(0, "-2", [completion])


@pytest.mark.parametrize(
    "completion",
    [
        r"She sells \boxed{9} eggs and makes \boxed{18}.",
        r"\boxed{9}. That is for one or two days. In all: \boxed{18}",
        "\\boxed{9}\n\nFinal answer: \\boxed{18}",
        r"\boxed{2x = 36} \Rightarrow \boxed{x = 18}",
        "\\boxed{x = 18}\n\\boxed{18}",
        "\\boxed{9}\n\n**Step 2: apples or pears**\n\n\\boxed{18}",
        r"\boxed{\text{Answer}} \boxed{18}",
        r"In \boxed{}, \boxed{18}",
        r"\boxed{\boxed{18}}",
    ],
)
def test_an_intermediate_box_is_no_list_item(completion):
    check_rewards(1, "18", [completion])
    check_rewards(0, "9,18", [completion])


def test_joined_boxes_keep_their_variable_names():
    check_rewards(1, "(1,2)", [r"$y = \boxed{2}$ and $x = \boxed{1}$"])
    check_rewards(0, "(1,2)", [r"$y = \boxed{1}$ and $x = \boxed{2}$"])


@pytest.mark.parametrize(
    "template",
    [
        "9 * 2 = 18\n\n#### Final Answer:\n**VALUE**",
        "#### **Answer**\n\n$$\nVALUE\n$$\n\nI hope that this helps.",
        '#### VALUE\n\nThe answer follows "####" as requested.',
        "#### VALUE\n\nIt follows `####`.",
        r"\boxed{#### VALUE}",
        r"\boxed{\#\#\#\# VALUE}",
        "#### Therefore, the answer is VALUE.",
        "#### \u2705 **Final Answer:** VALUE",
        "#### VALUE \u2705",
        "`#### VALUE`",
        '"####" VALUE',
        "#### Grand total: VALUE",
        "#### Total score = VALUE",
        "#### `VALUE`",
        r"\boxed{\text{Total cost} = VALUE}",
    ],
)
def test_a_layout_accepts_one_value_and_no_hedge(template):
    check_rewards(1, "18", [template.replace("VALUE", "18")])
    check_rewards(0, "18", [template.replace("VALUE", each) for each in ("19", *HEDGES)])


@pytest.mark.parametrize(
    "completion",
    [
        "#### Answer:\n3\n6",
        "#### Six, or the answer is 3",
        "#### So, maybe the answer is 3",
        "#### \u274c Answer: 3",
        "#### \u2705 Wrong answer: 3",
        "#### `6` `3`",
        r"\boxed{6} or \boxed{} or \boxed{3}",
        r"\boxed{#### 6 #### 3}",
        "\\boxed{3}\n#### She makes 6 robes.",
        "\\boxed{3}\n#### It isn't 3 robes.",
        *format_boxes(r"\text{Six or cost} = 3", r"\text{Twice the cost} = 3"),
        r"\boxed{\text{Total cost} = 6 = 3}",
        "#### 3\nNote: if I am wrong, the answer is 6.",
        "#### 3\nNote: if 3 is wrong, the answer is 6.",
        "#### 3\nIf we add 2 and 4, the answer is 6.",
    ],
)
def test_no_candidate_of_a_hedge_scores(completion):
    check_rewards(0, "3", [completion])
    check_rewards(0, "6", [completion])


@pytest.mark.parametrize(
    "completion",
    [
        "\\boxed{6}\n#### Final Answer\n3",
        "\\boxed{3}\n#### Final Answer\nSee above.",
    ],
)
def test_only_the_final_answer_scores(completion):
    check_rewards(1, "3", [completion])
    check_rewards(0, "6", [completion])


EGGS = "Janet sells 9 eggs at the farmers' market in 2 hours. How much does she make every day?"


@pytest.mark.parametrize(
    "ending",
    [
        "#### It differs from 18",
        "#### The real answer exceeds 18",
        "#### The answer cannot be 18",
        "#### The answer surpasses 18",
        "#### My mistaken result was 18",
        "#### Nobody makes 18 a day",
        "#### Janet denies 18",
        "#### Janet makes 18 supposing luck",
        *(
            f"#### {line}\nI hope that this helps."
            for line in (
                "She makes 19 a day.",
                "18 or 19",
                r"\frac{19}{2}",
                "x + 1",
                "It is not 18",
            )
        ),
        "#### The answer is nineteen\nI hope that this helps.",
        *(
            f"#### Final Answer\n{paragraph}"
            for paragraph in ("She makes 19 dollars.", "nineteen", "18 or 19", r"\frac{1}{2}")
        ),
        "#### Final Answer\nShe makes 19 dollars from 18 eggs.",
        "#### Final Answer\nThere is no solution.",
        "#### Final Answer\nIt is not equal to 18.",
        "#### Final Answer\nShe makes 18 or more.",
        "Actually, the answer is 19.",
        "#### 3.\n**Final answer:** 19",
    ],
)
def test_a_contradicted_box_does_not_score(ending):
    check_rewards(0, "18", [f"\\boxed{{18}}\n{ending}"], EGGS)


@pytest.mark.parametrize(
    "ending",
    [
        *(
            f"#### {title}\n9 * 2 = 18"
            for title in ("Verification", "Step 3: Let x = 2", "Method 2", "2. Check")
        ),
        "#### Checking the result\n9 * 2 = 18",
        "#### Why the answer is 18\nEach of 9 eggs costs 2 dollars.",
        "#### Final Answer\nHer income comes to $18.",
        "#### Final Answer\n**18**\n\nCheck: 9 * 2 = 18",
        "#### Final Answer\nShe makes $18.00 more than Tom.",
        "The answer is 18.",
    ],
)
def test_text_that_agrees_with_a_box_keeps_it(ending):
    check_rewards(1, "18", [f"\\boxed{{18}}\n{ending}"], EGGS)


@pytest.mark.parametrize(
    ("expected", "box", "ending"),
    [
        (0, "18", "Actually, the answer is 19 dollars."),
        (0, "18", "The correct answer is actually 19."),
        (0, "18", "I made a mistake. The answer should be 19."),
        (0, "18", "**Final answer:**\n19"),
        (0, r"\frac{1}{2}", r"Actually, the answer is $\frac{1}{3}$."),
        (1, "18", "The answer should be 18 dollars."),
        (1, "18", "Final answer:\n18"),
        (1, "0.5", "Actually, the answer is 50%."),
        (1, r"\frac{7}{2}", r"The answer is $3\frac{1}{2}$."),
    ],
)
def test_a_later_answer_must_agree_with_the_box(expected, box, ending):
    check_rewards(expected, box, [f"\\boxed{{{box}}}\n{ending}"])


def test_a_sentence_may_repeat_a_boxed_expression():
    template = "\\boxed{\\frac{1}{2}}\n#### Final Answer\nThe probability is $VALUE$."
    check_rewards(1, "0.5", [template.replace("VALUE", r"\frac{1}{2}")])
    check_rewards(0, "0.5", [template.replace("VALUE", r"\frac{1}{3}")])


@pytest.mark.parametrize(
    ("expected", "label"),
    [
        *((1, each) for each in ("My final", "The correct", "So the", "Therefore, the")),
        *((0, f"I {verb} the") for verb in ("think", "believe", "doubt")),
        *((0, each) for each in ("Probably the", "Possible", "Twice the", "Nobody thinks the")),
    ],
)
def test_a_label_has_no_hedge(expected, label):
    line = f"#### {label} answer is 18"
    check_rewards(expected, "18", [line, f"\\boxed{{18}}\n{line}"], "Think step by step.")


@pytest.mark.parametrize(
    ("reference", "correct_answers", "wrong_answers"),
    [
        (r"15\mbox{ cm}^2", [r"15 \text{ cm}^{2}", "15 cm²"], ["15 cm³", "15 cm", "15 cm² or 9"]),
        ("15 m/s^2", ["15 m / s²"], ["15 m/s"]),
        (r"\frac 1 2", [r"\frac{1}{2}", r"\dfrac {1} 2", "0.5"], ["12", r"\frac 1 2, \frac 1 3"]),
        (r"\frac \pi 2", [r"\pi/2", "π/2"], [r"2\pi"]),
        ("10", [r"\binom 5 2 = 10"], [r"\binom 5 1 = 10"]),
        (r"12\pi", ["12π square units", "12 pi cm²"], ["12π or more", "12π r", "12 units"]),
        (r"\frac{1}{2}x+1", ["1/2 x + 1"], ["1/(2x) + 1", "1/2 x + 1 or x"]),
        (r"\frac{1}{2x}", ["1/(2x)"], ["1/2 x"]),
        (r"2\sqrt{3}", ["2 sqrt(3)", "2sqrt(3)", "sqrt 12"], ["2 sqrt(3) or 3", "3 sqrt(2)"]),
        (r"\frac{5}{12}", ["5:12", "10:24"], ["12:5", "5:12 pm", "5:12 or 5:13"]),
        ("4:30", ["4:30"], ["2:15", r"\frac{2}{15}"]),
        ("I", ["(I)"], ["(i)", "(II)", "(I) or (J)"]),
        ("2I", ["I + I", "2(I)"], ["2i", "2", "2I or I"]),
        (r"2\Gamma", [r"\Gamma + \Gamma"], [r"2\gamma", "2I"]),
        (
            r"\begin{pmatrix} 1/5 \\ 2 \end{pmatrix}",
            [r"\begin{pmatrix} 0.2 \\[6pt] 2 \end{pmatrix}"],
            [r"\begin{pmatrix} 2 \\[0.5em] 0.2 \end{pmatrix}"],
        ),
    ],
)
def test_spellings_of_a_notation_are_equal(reference, correct_answers, wrong_answers):
    check_rewards(1, reference, format_boxes(*correct_answers))
    check_rewards(0, reference, format_boxes(*wrong_answers))


@pytest.mark.parametrize("template", ["Answer: the value is {}", "All in all the answer is {}."])
@pytest.mark.parametrize(
    ("expected", "box", "value"),
    [
        (0, r"\sqrt2", "2"),
        (0, "2", r"2\pi"),
        (0, "x + 2", "2"),
        (0, r"\frac{1}{2}", "2/1"),
        (0, "2^3", "3^2"),
        (0, "5!", "5"),
        (1, r"\frac{1}{2}", "1/2"),
        (1, r"2\sqrt{3}", r"2 \sqrt3"),
        (1, "x = 1250", "1,250.00 dollars"),
    ],
)
def test_a_sentence_keeps_the_box_only_with_the_same_formula(template, expected, box, value):
    check_rewards(expected, box, [f"\\boxed{{{box}}}\n{template.format(value)}"])


def test_async_reward_function_that_exits_is_a_scorer_error():
    async def compute_reward(completions, **_):
        if completions == ["exit"]:
            raise SystemExit
        return [1]

    problem = Problem("?", {"columns": {}, "is_conversation": False})
    with pytest.raises(RuntimeError, match="SystemExit"):
        call_reward(compute_reward, problem, "exit")
    assert call_reward(compute_reward, problem, "other") == 1
