"""Rewards of `math` for layouts of a final answer. The cases are model-labelled."""

import pytest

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
        "\\boxed{18}\n\n#### Janet makes VALUE a day.",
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
        *(f"#### Answer:\n3{separator}6" for separator in ("\n", "\n\n", "\n\nIt may also be ")),
        "#### Answer:\n3\n\nOr perhaps six.",
        "#### Six, or the answer is 3",
        "#### So, maybe the answer is 3",
        "#### Probably, the answer is 3",
        "#### \u274c Answer: 3",
        "#### \u2705 Wrong answer: 3",
        "#### `6` `3`",
        "#### Answer:\n3\n\nIt may also be six.",
        r"\boxed{6} or \boxed{} or \boxed{3}",
        r"\boxed{#### 6 #### 3}",
        "\\boxed{3}\n#### She makes 6 robes.",
        "\\boxed{3}\n#### It isn't 3 robes.",
        *format_boxes(r"\text{Six or cost} = 3", r"\text{Twice the cost} = 3"),
        r"\boxed{\text{Total cost} = 6 = 3}",
        "#### 3\nNote: if I am wrong, the answer is 6.",
        "#### 3\nNote: if 3 is wrong, the answer is 6.",
        "#### 3\nNote: if she made two, it doubles. So the answer is 6.",
        "#### 3\nIf we add 2 and 4, the answer is 6.",
    ],
)
def test_no_candidate_of_a_hedge_scores(completion):
    check_rewards(0, "3", [completion])
    check_rewards(0, "6", [completion])


@pytest.mark.parametrize(
    "completion",
    [
        "#### 3\nNote: if she made two robes, the answer is 6.",
        "\\boxed{6}\n#### Final Answer\n3",
        "\\boxed{3}\n#### Final Answer\nSee above.",
    ],
)
def test_only_the_final_answer_scores(completion):
    check_rewards(1, "3", [completion])
    check_rewards(0, "6", [completion])


@pytest.mark.parametrize(
    ("reference", "correct_answers", "wrong_answers"),
    [
        (r"15\mbox{ cm}^2", [r"15 \text{ cm}^{2}", "15 cm²"], ["15 cm³", "15 cm", "15 cm² or 9"]),
        ("15 m/s^2", ["15 m / s²"], ["15 m/s"]),
        (r"\frac 1 2", [r"\frac{1}{2}", r"\dfrac {1} 2", "0.5"], ["12", r"\frac 1 2, \frac 1 3"]),
        (r"\frac \pi 2", [r"\pi/2", "π/2"], [r"2\pi"]),
        ("10", [r"\binom 5 2"], [r"\binom 5 1"]),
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
