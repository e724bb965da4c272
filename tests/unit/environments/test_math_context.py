"""Rewards of `math` that depend on the prompt or on the text around an answer.

The cases are model-labelled. Each has a control, which lacks the trigger and has the same reward.
"""

import pytest

from tests.unit.environments.test_math_equivalence import (  # noqa: F401
    disable_timeout,
    score_completion,
)

SELLS = "\nShe makes 18 dollars by selling 9 eggs."
CHOICES = "What is 3 * 4? (A) 7 (B) 9 (C) 12\nThink step by step."
TEX_CHOICES = r"Add. $\textbf{(A)}\ 7 \qquad\textbf{(B) } 9 \qquad\textbf{(C)}\ 12$"
QUARTERS = "Tom has 2 quarters and finds 3. How many does he have?"


def check_rewards(expected, reference, completions, prompt="Solve it."):
    rewards = [score_completion(reference, each, prompt).value for each in completions]
    assert rewards == [expected] * len(completions)


def format_boxes(*answers):
    return [rf"\boxed{{{answer}}}" for answer in answers]


@pytest.mark.parametrize(
    ("expected", "reference", "answer", "control"),
    [
        (0, "3.5", "3(0.5)", r"3 \cdot 0.5"),
        (1, "1.5", "3(0.5)", r"3 \cdot 0.5"),
        (1, "31.4", "10(3.14)", r"10 \cdot 3.14"),
        *((0, "7", answer, r"3 \cdot 4") for answer in ("(3)4", "{3}{4}", "3[4]")),
        *((1, "12", answer, r"3 \cdot 4") for answer in ("(3)4", "{3}{4}", "3[4]")),
        (1, "-1.5", "-3(0.5)", r"-3 \cdot 0.5"),
        (1, "3x", "2(1.5)x", r"3 \cdot x"),
        (1, "3.5", r"3{1\over2}", r"3\frac12"),
        (1, "8", r"4^{1\frac{1}{2}}", "4^{1.5}"),
        (1, "5", r"2\cdot2\dfrac{1}{2}", r"2 \cdot 2{\frac{1}{2}}"),
    ],
)
def test_adjacent_numbers_are_a_product(expected, reference, answer, control):
    check_rewards(expected, f"{reference} + y", format_boxes(f"{answer} + y", f"{control} + y"))


@pytest.mark.parametrize(
    ("expected", "reference", "completion", "control"),
    [
        (1, "18", f"#### 18.{SELLS}", f"#### 18{SELLS}"),
        (1, "18", "#### 18\n\nCheck: total = 9 * 2", "#### 18\n\nCheck: 9 * 2"),
        (1, "18", "#### 18\nThe total is made of 9 eggs at 2 dollars.", "#### 18\nIt is 9 eggs."),
        (1, "6", "#### 6\nShe makes 6 dollars from 3 eggs.", "#### 6\nShe has 3 eggs."),
        (1, "6", "#### 6\n\nCheck: total = 3 * 2", "#### 6\n\nCheck: 3 * 2"),
        (1, "6", "2 * 3 = 6\n#### 6\nCheck: 6 / 2 = 3", "#### 6\nCheck: 6 / 2 = 3"),
        (0, "3", "#### 3.\nAdd 3 and 6 to get 9.", "#### 3.\nAdd 4 and 5 to get 9."),
        (0, "3", "#### 3\nThe answer is 4 + 5 = 9.", "#### 3\nThe answer is 9."),
        (0, "3", "#### 3 Compute totals\nSo the answer is 9.", "#### 3\nSo the answer is 9."),
        (
            1,
            "9",
            "\\boxed{9}\n#### 2 Checks\nIt passes with 9.",
            "\\boxed{9}\n#### Checks\nIt is 9.",
        ),
    ],
)
def test_text_below_an_answer_makes_it_no_heading(expected, reference, completion, control):
    check_rewards(expected, reference, [completion, control])


@pytest.mark.parametrize(
    ("expected", "reference", "answer", "control", "prompt"),
    [
        (1, "5", "5 CDs", "5 discs", "Tom has 2 CDs and buys 3 CDs. What does he own now?"),
        (1, "5", "5 more", "5 more apples", "Tom has 8 and Ann has 3. What is the difference?"),
        (0, "5", "5 or more", "5 and more", ""),
        (1, "5", "5 quarters", "5 dimes", QUARTERS),
        (0, "5", "5 quarters", "5 thirds", "She eats three quarters of a pie."),
        (0, "5", "5 negative degrees", "5 negative", "Is the temperature negative?"),
        *((0, "7", f"$7 {scale}", "$7 million", "") for scale in ("mil", "mln", "m", "thou")),
        (0, r"\frac{1}{2}", r"\frac{1}{2} abc", r"\frac{1}{2} ab", ""),
        (0, r"\frac{1}{2} abc", r"\frac{1}{2}", r"\frac{1}{3}", ""),
        (1, r"\frac{1}{2}", r"\frac{1}{2} \text{ pie}", r"\frac{1}{2} cup", "She bakes two pies."),
        (0, "6", "6 s^2", "6s^2", "A cube has side s. Find its surface area."),
    ],
)
def test_a_unit_leaves_the_value_unchanged(expected, reference, answer, control, prompt):
    check_rewards(expected, reference, [f"#### {answer}", f"#### {control}"], prompt)


@pytest.mark.parametrize(
    ("expected", "reference", "answer", "control", "prompt"),
    [
        (1, "5", "x^2 = 5", "5", "Find $x^2$."),
        (1, "14", "2x = 14", "14", "What is the value of $2x$?"),
        (1, "14", "2x + 1 = 14", "14", "What is the value of 2x + 1 if x is 6.5?"),
        (1, "5", "f^{-1}(2) = 5", "f(2) = 5", "Find $f^{-1}(2)$."),
        (1, "5", "f(g(2)) = 5", "f(2) = 5", "Find $f(g(2))$."),
        (1, "5", "AI = 5", "AB = 5", "Find the length."),
        (1, "2x", r"\frac{dy}{dx} = 2x", "2x", ""),
        (1, "7", r"\tan x = 7", "7", r"Find $\tan x$ for this $x$."),
        (1, "x+1", "f(x) = x+1", "x+1", "Find the function for all values of $x$."),
        (0, "5", "x=5, y=5", "5, 5", ""),
        (1, "3, 5", "x_1 = 5, x_2 = 3", "x_1 = 3, x_2 = 5", "Find all roots."),
        (0, "(3, 5)", "x_1 = 5, x_2 = 3", "(5, 3)", "Find $(x_1, x_2)$."),
        (0, "x_1 = 3, x_2 = 5", "(5, 3)", "x_1 = 5, x_2 = 3", ""),
        (0, "7", "2^x = 7", "2x = 7", "Find $x$."),
        (0, "7", r"\sqrt{x} = 7", "x^2 = 7", "Find $x$."),
        (0, "(1,2)", "y=1, x=2", "x=2, y=1", "Find $(x,y)$."),
        (1, "(1,2)", "y=2, x=1", "x=1, y=2", "Find the point."),
        (1, "(1,2)", "b=2, m=1", "m=1, b=2", "Find $(m, b)$."),
    ],
)
def test_an_equation_must_name_what_the_prompt_asks(expected, reference, answer, control, prompt):
    check_rewards(expected, reference, format_boxes(answer, control), prompt)


def test_two_spellings_of_a_value_are_one_answer():
    spellings = [r"\boxed{\frac{1}{2}} or \boxed{0.5}", r"\boxed{\frac{1}{2} \text{ or } 0.5}"]
    check_rewards(1, r"\frac12", spellings)
    check_rewards(0, r"\frac12", [each.replace("0.5", "0.6") for each in spellings])
    check_rewards(0, "0.6", [each.replace("0.5", "0.6") for each in spellings])


@pytest.mark.parametrize(
    ("reference", "anagram"),
    [
        (r"\text{MAKE}", r"\text{KAME}"),
        (r"\text{TTF}", r"\text{FTT}"),
        (r"\text{ABCD}", "DCBA"),
        ("HTH", "HHT"),
    ],
)
def test_the_order_of_a_word_s_letters_matters(reference, anagram):
    check_rewards(0, reference, format_boxes(anagram))
    check_rewards(
        1, reference, format_boxes(reference, reference.removeprefix(r"\text{").strip("}"))
    )


@pytest.mark.parametrize(
    ("reference", "correct_answer", "wrong_answer"),
    [
        ("5", r"5 \text{ N}", "5 N"),
        ("5", r"5 \text{ kJ}", r"5 \text{ k}"),
        ("2", "2 points", "2 point five"),
        ("5", r"\text{Area} = 5", r"\text{Area} = 6"),
        ("5", r"\boldsymbol{5}", r"\boldsymbol{6}"),
        ("[-2,7]", r"-2 \le x \le 7", r"-2 < x \le 7"),
        (r"\frac{\pi}{3}", r"\pi/3", r"\frac{\pi}{3}^\circ"),
        ("x+y=3", "y = 3 - x", "3"),
    ],
)
def test_notation_around_a_value_is_read(reference, correct_answer, wrong_answer):
    check_rewards(1, reference, format_boxes(correct_answer))
    check_rewards(0, reference, format_boxes(wrong_answer))


def test_a_requested_sum_needs_only_its_value():
    check_rewards(1, "x+y=3", format_boxes("3"), "Find $x + y$.")


@pytest.mark.parametrize(
    ("expected", "reference", "answer", "prompt"),
    [
        (1, "12", r"\textbf{(C) } 12", "What is 3 * 4? (A) 7 (B) 9 (C) 12"),
        (0, "0.5", r"0.5\%", "What is the probability of heads?"),
        (0, "1,2", "(2,1)", "Find the ordered pair $(x, y)$."),
        *((1, each, "(B) 9", prompt) for each in ("9", "B") for prompt in (CHOICES, TEX_CHOICES)),
        (1, "12", "C. 12", "Multiply.\nA. 7\nB. 9\nC. 12"),
        *(
            (0, reference, answer, CHOICES)
            for reference in ("12", "C")
            for answer in ("(B) 12", "(C) 9", "(C) 12 or (B) 9", "(B) 9, (C) 12", "(C) 12 or 9")
        ),
        (0, "12", "(C) 12", "What is 3 * 4?"),
        *((1, "0.5", each, "Find the probability.") for each in (r"50\%", r"p = 50\%")),
        *((0, r"\frac12", each, "Find the ratio.") for each in (r"\frac12\%", r"p = 0.5\%")),
        (0, "0.5", r"0.5\%", r"It rains on 50\% of days. What is the chance of rain?"),
        (1, "0.5", r"0.5\%", "What is the probability, as a percentage?"),
        (1, "25", r"25\%", "What is the probability?"),
        *((0, "1,2", each, "Find $(x, y)$.") for each in ("2, 1", "y=1, x=2", "(1,2), (2,1)")),
        *((1, "1,2", each, "Find $(x, y)$.") for each in ("1, 2", "(1,2)", "y=2, x=1")),
        (1, "1,2", "2, 1", "Find all $x$ for which the ordered pair $(x, 0)$ is on the curve."),
        (1, "(1,2), (3,4)", "(3,4), (1,2)", "Find $(x, y)$."),
    ],
)
def test_the_prompt_resolves_an_ambiguous_notation(expected, reference, answer, prompt):
    check_rewards(expected, reference, format_boxes(answer), prompt)


@pytest.mark.parametrize("prompt", [CHOICES, TEX_CHOICES])
@pytest.mark.parametrize("reference", [r"\textbf{(C)}\ 12", "(C) 12", r"\mathrm{(C) \ } 12"])
def test_a_reference_with_a_label_accepts_either_part(prompt, reference):
    check_rewards(1, reference, format_boxes(reference, "(C) 12", "12", "C"), prompt)
    check_rewards(0, reference, format_boxes("(B) 9", "(B) 12", "(C) 9", "9", "B"), prompt)


def test_a_float_reference_may_be_rounded():
    check_rewards(1, 1 / 3, format_boxes(r"\frac{1}{3}", "1/3", "0.3333333333333333"))
    check_rewards(1, 1e-7, format_boxes("10^{-7}", "1e-7", "0.0000001"))
    check_rewards(0, 1 / 3, format_boxes("0.33", r"\frac{1}{4}"))
