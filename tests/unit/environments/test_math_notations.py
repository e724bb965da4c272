"""Rewards of `math` for notations that are no arithmetic. The cases are model-labelled."""

import re

import pytest

from rollex import Problem, Score
from rollex.environments.math_problems import MathEnvironment
from rollex.environments.problem_files import UnsolvableRowError
from tests.support.known_issues import mark_known_issue
from tests.support.problems import write_rows
from tests.unit.environments.test_math_context import CHOICES, check_rewards, format_boxes
from tests.unit.environments.test_math_equivalence import disable_timeout  # noqa: F401

# The reference, correct answers, and wrong ones.
NOTATIONS = [
    ("107 (ft)", ["107", "107 feet", "107 (ft)"], ["108", "107 km"]),
    ("350 (g)", ["350", "350 grams"], ["350 kg"]),
    ("32 (pet fish)", ["32", "32 pet fish"], ["33"]),
    ("45 (DVDs)", ["45"], ["4"]),
    ("288 (t-shirts)", ["288"], ["289"]),
    ("2 (a-b)", ["2a-2b"], ["2"]),
    ("2 (cos theta)", ["2 (cos theta)"], ["2"]),
    ("2 (alpha-beta)", ["2 (alpha-beta)"], ["2"]),
    (
        r"40 \mathrm{mph}, 30 \mathrm{mph}",
        ["40 mph and 30 mph", "40 mph; 30 mph", "x=40 mph, y=30 mph", "30 mph, and 40 mph"],
        ["40 mph and 31 mph", "40 km and 30 km"],
    ),
    ("2 (xy)", ["2xy"], ["2"]),
    ("2 (sin x)", [r"2 (sin x)"], ["2"]),
    ("2 (thirds)", ["2 thirds"], ["2"]),
    ("3 (squared)", ["3 squared"], ["3"]),
    ("7 (or more)", ["7 (or more)"], ["7"]),
    (r"2 \cdot n", ["2n", r"n \cdot 2"], [r"3 \cdot n", "2"]),
    ("3s", [r"3 \cdot s"], [r"3 \cdot m", r"3 \cdot AB"]),
    (r"5 \text{ N} \cdot \text{m}", ["5"], ["6"]),
    (r"m+n-\gcd(m,n)", [r"n+m-\gcd(n,m)"], ["m+n-1", r"m+n-\gcd(m,k)"]),
    (r"\operatorname{lcm}(p,q)", [r"\operatorname{lcm}(q,p)"], ["pq", r"\gcd(p,q)"]),
    (r"\gcd(4,6) x", ["2x"], ["x"]),
    ("(1)(4)", ["(4)(1)", "(1), (4)", "1, 4", "(1) and (4)"], ["(4)", "4", "(2)(2)"]),
    ("(4)", ["4"], ["(1)(4)"]),
    ("(i)(ii)", ["(ii), (i)"], ["(iii)"]),
    (r"40^\circ 30'", [r"40^{\circ} 30^{\prime}", "x = 40° 30'"], [r"30^\circ 40'", "1200"]),
    (r"3 \text{ h } 20 \text{ min}", ["3 hours 20 minutes"], ["4 h 15 min", "20 h 3 min"]),
    ("5 ft 4 in", ["5 feet and 4 inches"], ["4 ft 5 in", "2 ft 10 in"]),
    (r"x \equiv 2 \mod 5", [r"x \equiv 2 \pmod{5}", r"2 \pmod 5"], [r"x \equiv 2 \mod 7", "2"]),
    (r"n \equiv 1 \pmod{6}", [r"n \equiv 1 (\text{mod } 6)"], [r"n \equiv 6 \pmod{1}"]),
    ("(x+2)f(x+1)", ["f(1+x)(x+2)"], ["(x+1)f(x+2)"]),
    ("f(x+1)^2", ["(f(x+1))^2"], ["f((x+1)^2)"]),
    ("f(1+v/c)", ["f + fv/c"], ["f + v/c"]),
    (r"\frac{mn}{\gcd(m,n)}", [r"\operatorname{lcm}(m,n)"], ["mn"]),
    (r"\frac{1}{2}IV", [r"\frac{IV}{2}"], ["IV"]),
    (r"a+b \pmod{7}", [r"b+a \pmod 7"], [r"a-b \pmod 7"]),
    ("a(x+1)", ["ax+a"], ["ax+1"]),
    (r"\angle ABC", [r"\angle CBA"], [r"\angle BAC"]),
    (r"\angle CAB = 60^\circ", [r"\angle BAC = 60^\circ", "60"], [r"\angle ACB = 60^\circ"]),
    ("IV", [r"\text{IV}"], ["VI"]),
    ("I, IV", ["IV, I"], ["I, VI"]),
    (r"\vec{a} \times \vec{b}", [r"\vec{a}\times\vec{b}"], [r"\vec{b} \times \vec{a}"]),
    (r"\lambda+\gamma", [r"\gamma+\lambda"], [r"\gamma\lambda"]),
    (
        r"\begin{cases} 2x, & x < 3, \\ 0, & x \geq 3. \end{cases}",
        [r"\begin{cases} 2x & \text{if } x < 3 \\[9px] 0 & \text{if } x \ge 3 \end{cases}"],
        [r"\begin{cases} 0 & \text{if } x < 3 \\ 2x & \text{if } x \ge 3 \end{cases}"],
    ),
    (r"-\frac{1}{2}", [r"\frac{1}{-2}"], [r"\frac{2}{-1}"]),
    (r"\ln 2", [r"\log_e 2"], [r"\log_e 3"]),
]


@pytest.mark.parametrize(("reference", "correct", "wrong"), NOTATIONS)
def test_a_notation_keeps_its_meaning(reference, correct, wrong):
    check_rewards(1, reference, format_boxes(reference, *correct))
    check_rewards(0, reference, format_boxes(*wrong))


@pytest.mark.parametrize("reference", [each for each, *_ in NOTATIONS if "gcd(4" not in each])
def test_a_mutated_reference_scores_0(reference):
    numbers = list(re.finditer(r"\d+", reference))
    mutants = [f"{reference[: m.start()]}{int(m[0]) + 1}{reference[m.end() :]}" for m in numbers]
    check_rewards(0, reference, format_boxes(*mutants))


def test_a_label_is_no_factor():
    check_rewards(0, "B", format_boxes("(B) 1"), CHOICES)
    check_rewards(1, "B", format_boxes("(B) 9"), CHOICES)


def test_a_prompt_shows_which_letters_are_functions():
    check_rewards(0, "2g(x+1)", format_boxes("g(2x+2)"), "Let $g(x) = x^2$.")
    check_rewards(1, "2g(x+1)", format_boxes("g(2x+2)"), "The acceleration is $g$.")


def test_a_product_in_the_prompt_changes_no_score():
    check_rewards(1, r"\frac{3}{2}", ["#### 1.5"], r"If $AB = 2 \cdot BC$, find $AC/AB$.")


@pytest.mark.parametrize(
    ("prompt", "expected"),
    [
        ("Enter the roots in increasing order, separated by commas.", 0),
        ("List the values from least to greatest.", 0),
        ("Give the least, the middle and the largest one, respectively.", 0),
        ("Find all radii if the areas are 3 and 4, respectively.", 1),
        ("We list the divisors in increasing order. Find all n with two of them.", 1),
        ("List the divisors in increasing order. Find all n with two of them.", 1),
        ("We list the divisors in increasing order. What is the second?", 1),
        ("List the numbers 4, 1, 2 in increasing order. Show how you got it.", 0),
        ("Take 4, 1, 2 and sort them in increasing order. What is the result?", 0),
        ("Find the distance between tangent circles with radii 3 and 4, respectively.", 1),
        ("Find the possible third sides if two sides are 3 and 4, respectively.", 1),
        ("Arrange the data in increasing order. What are the modes?", 1),
        ("Arrange 3, 7, x in increasing order to get a progression. What can x be?", 1),
        ("List the roots from least to greatest. What are they?", 0),
        ("Find the remainders modulo 3, 5 and 7, respectively.", 0),
        ("Find the first three terms of the sequence.", 0),
        ("What are the three integers in increasing order? (place a comma between them)", 0),
        ("Find the roots of $x^3-7x^2+14x-8$ in increasing order.", 0),
        ("First write p, then a comma, and then q. If you find that p is 5, start with 5.", 0),
        ("List the roots in increasing order. (Hint: find the discriminant first.)", 0),
        ("List the roots in increasing order. Explain how to check them.", 0),
        ("Sort 4, 1, 2 in ascending order. What is the new list?", 0),
        ("Sort 4, 1, 2 in ascending order. Use a box, and calculate step by step.", 0),
        ("Sort the data in ascending order. What are the modes of the list?", 1),
        ("Find all n whose square has its digits in increasing order.", 1),
        ("Find all x such that x, 2x and 3 form a progression, in that order.", 1),
        ("Three numbers are in increasing order. Find all values of the first.", 1),
    ],
)
def test_a_list_has_the_order_that_the_prompt_requests(prompt, expected):
    check_rewards(1, "1, 2, 4", format_boxes("1,2,4", "x=1 or x=2 or x=4", r"\{1, 2, 4\}"), prompt)
    check_rewards(expected, "1, 2, 4", format_boxes("4, 2, 1"), prompt)


def test_subscripts_give_the_order_of_terms():
    prompt = "Find the first three terms."
    check_rewards(1, "1, 3, 5", format_boxes("a_3=5, a_2=3, a_1=1"), prompt)
    check_rewards(0, "1, 3, 5", format_boxes("a_3=1, a_2=3, a_1=5"), prompt)
    prompt = "Find $a_5$ and $a_2$, respectively."
    check_rewards(1, "10, 4", format_boxes("a_5=10, a_2=4"), prompt)
    check_rewards(0, "10, 4", format_boxes("a_5=4, a_2=10"), prompt)


@pytest.mark.parametrize(
    ("prompt", "first", "second"),
    [
        ("Find $a_1$ and $a_2$, respectively.", "a_1", "a_2"),
        ("Let $a_2 < a_{10}$. Find $a_{10}$ and $a_2$, respectively.", "a_{10}", "a_2"),
        ("Find $a_5$ and $a_2$. List them in that order.", "a_5", "a_2"),
        ("Find the length and the width, respectively.", "x_1", "x_2"),
        ("Find $x$ and $y$, respectively.", "x", "y"),
        ("Find a pair b and a, respectively.", "b", "a"),
        (r"Find, if $\beta-\alpha=4$, $\alpha$ and $\beta$, respectively.", r"\alpha", r"\beta"),
        ("Find $CD$ and $AB$, respectively.", "CD", "AB"),
        (r"Find $\angle B$ and $\angle A$, respectively.", r"\angle B", r"\angle A"),
        ("Find $f(2)$ and $f(-1)$, respectively.", "f(2)", "f(-1)"),
        ("Find the y-intercept and the x-intercept of 2x+y=4, respectively.", "y", "x"),
        ("Find the first two terms.", "f(1)", "f(2)"),
        ("Find the solution of $2y+x=5$ and $x+y=3$, giving $x$ and $y$, respectively.", "x", "y"),
        ("Find, if $y - x = 4$ and $2y = 14$, both $x$ and $y$, respectively.", "x", "y"),
        ("Find $x$ and $y$, respectively. Give $y$ as an integer and $x$ as a decimal.", "x", "y"),
        ("List the roots in increasing order.", "x_1", "x_2"),
    ],
)
def test_named_items_have_the_order_of_their_names(prompt, first, second):
    for expected, a, b in [(1, 3, 7), (0, 7, 3)]:
        answers = format_boxes(f"{first}={a}, {second}={b}", f"{second}={b}, {first}={a}")
        check_rewards(expected, "3, 7", answers, prompt)


def test_names_that_the_prompt_sorts_by_value_keep_their_written_order():
    prompt = "List $a_1$ and $a_2$ in increasing order."
    check_rewards(1, "3, 7", format_boxes("a_2=3, a_1=7"), prompt)
    check_rewards(0, "3, 7", format_boxes("a_1=7, a_2=3"), prompt)
    prompt = "Find the larger and the smaller one, respectively."
    check_rewards(1, "8, 3", format_boxes(r"\theta_2=8, \theta_1=3", "f(2)=8, f(1)=3"), prompt)
    check_rewards(0, "8, 3", format_boxes(r"\theta_1=3, \theta_2=8"), prompt)


@pytest.mark.parametrize("question", ["A car needs 3 hours. How many?", "Stock A has 3. How many?"])
def test_letter_of_a_choice_scores_although_it_is_a_word_of_the_question(question):
    prompt = f"{question}\n(A) 3\n(B) 4\nAnswer with the letter of the correct choice."
    check_rewards(1, "(A) 3", ["#### A", r"\boxed{A}", "Answer: A", "#### (A)"], prompt)
    check_rewards(0, "(A) 3", ["#### B", r"\boxed{B}"], prompt)


def test_label_of_a_choice_is_no_statement_to_be_proved():
    choices = ["It has one large moon. Two are small", "It has no moon"]
    row = {"question": "Observations show that Pluto has", "choices": choices, "answer": 0}
    assert MathEnvironment("unused")._load_row(row).reference["answer"] == "(A)"


def test_a_box_without_braces_has_its_whole_number():
    check_rewards(0, "5", [r"\boxed 5.5", r"\boxed 5,000", r"\boxed 5/2", r"\boxed 5 \quad 6"])
    check_rewards(0, "5", [r"$\boxed 5, 4$", r"\(\boxed 5 + x\)", r"\boxed 5x", r"\boxed 5\pi"])
    check_rewards(1, "5", [r"\boxed 5.", r"\boxed 5, as claimed", r"\boxed 5 \quad as claimed"])


@pytest.mark.parametrize(("value", "expected"), [(0.1 + 0.2, "0.3"), (1 / 3, str(1 / 3))])
def test_a_float_loses_only_its_rounding_error(value, expected):
    problem = MathEnvironment("unused")._parse_row({"question": "?", "answer": value})
    assert problem.reference["answer"] == expected


@pytest.mark.parametrize(
    ("answer", "is_reproducible"),
    [("\U00011f53", False), ("\U0001ccf3", False), ("\u0663", True), ("3 \u2705", True)],
)
def test_a_character_that_some_python_lacks_convicts_nobody(answer, is_reproducible):
    environment = MathEnvironment("unused", use_math_verify=False)
    problem = environment._parse_row({"question": "1 + 2?", "answer": 3})
    score = environment.score_completion(problem, f"#### {answer}")
    assert score.is_reproducible == is_reproducible


@pytest.mark.parametrize(
    ("reference", "completion", "expected"),
    [
        ("5", r"\boxed{5}", Score(1.0)),
        ("5", "#### 6", Score(0.0)),
        ("5", r"\boxed 5.5", Score(0.0, is_reproducible=False)),
        ("proof", r"\boxed{proof}", Score(0.0, is_reproducible=False)),
        ("(1)(4)", "#### (4)", Score(0.0, is_reproducible=False)),
    ],
)
def test_a_problem_of_0_7_0_binds_only_the_scores_that_stayed(reference, completion, expected):
    problem = Problem("?", {"rules_version": 5, "answer": reference})
    assert MathEnvironment("unused").score_completion(problem, completion) == expected


def test_a_problem_of_0_7_0_keeps_the_notation_of_its_reference():
    problem = Problem("Write 0.125 as a fraction.", {"rules_version": 5, "answer": r"\frac{1}{8}"})
    assert MathEnvironment("unused").score_completion(problem, "#### 0.125").value == 0


def test_a_form_that_the_prompt_requests_in_words_counts():
    check_rewards(0, "x^2+2x+1", format_boxes("(x+1)^2"), "Expand the square of $x+1$.")
    check_rewards(1, "x^2+2x+1", format_boxes("1+2x+x^2"), "Expand the square of $x+1$.")
    check_rewards(0, "(x-3)(x+3)", format_boxes("x^2-3^2"), "Factor the difference of squares.")
    check_rewards(1, "(x-3)(x+3)", format_boxes("(3+x)(x-3)"), "Factor the difference of squares.")


@pytest.mark.parametrize(
    ("prompt", "reference", "completion"),
    [
        (r"Expand $\ln(x^2 (x+1))$.", r"2\ln(x)+\ln(x+1)", r"\boxed{\ln (x+1) + 2 \ln (x)}"),
        ("Expand $(1+2x)^n$ and find the coefficient of $x^2$.", "2n^2-2n", r"\boxed{2n(n-1)}"),
        ("What value can x not take in 1/(x-7)?", "7", r"So $x$ can't be $\boxed{7}$."),
        ("How many of 10 are not red, if 3 are?", "7", r"The number that aren't $\boxed{7}$."),
        ("State the restriction on x in 1/(x-7).", "7", r"x can't be $\boxed{7}$."),
        ("What is 2 + 3?", "5", r"$\boxed 5 \quad 2+3=5$"),
        ("What is 2 + 3?", "5", r"So \boxed 5 - that is the answer."),
        ("Is 91 prime?", "No", "91 = 7 * 13, so it is not\n\n$$\\boxed{\\text{No}}$$"),
    ],
)
def test_a_form_or_negation_of_something_else_keeps_the_reward(prompt, reference, completion):
    check_rewards(1, reference, [completion], prompt)


def test_an_answer_cannot_make_a_function_a_variable():
    check_rewards(0, "f(x+1)", format_boxes("fx+f"), "Let $f(x)$ be a function. Shift it by 1.")
    check_rewards(1, "P(1+r)^t", format_boxes("(1+r)^t P"), "Find the balance $P(t)$ of $P$.")


def test_a_proof_with_a_calculation_is_loaded():
    row = {"question": "Show that sides $3$, $4$, $5$ are right. Calculate 2R.", "answer": "5"}
    assert MathEnvironment("unused")._load_row(row)


def test_a_worked_solution_may_box_an_excluded_value():
    row = {"question": "What value can x not take?", "solution": r"It can't be $\boxed{7}$."}
    assert MathEnvironment("unused")._parse_row(row).reference["answer"] == "7"


SIDES = "Find length and width, respectively."


@pytest.mark.parametrize(
    ("prompt", "reference", "correct", "wrong"),
    [
        (
            SIDES,
            "8,3",
            [r"8 \text{ cm}, 3 \text{ cm}", "(8 m, 3 m)"],
            [r"3 \text{ cm}, 8 \text{ cm}", "8 m, 3 cm", "8 million, 3 million", "8>3"],
        ),
        (
            SIDES,
            r"8 \text{ cm}, 3 \text{ cm}",
            [r"8 \text{ cm}, 3 \text{ cm}", "8, 3"],
            ["8 m, 3 m", "3, 8"],
        ),
        ("Find both sides.", "8 cm, 3 cm", ["3 cm, 8 cm", "3, 8"], ["3 m, 8 m"]),
        ("Find both sides in terms of $m$.", "8,3", ["3, 8"], ["8 m, 3 m"]),
        ("List the roots in increasing order.", "2,3", ["2<3"], ["3<2", "2>3", "2<x<3"]),
        ("List the roots from greatest to least.", "3,2", ["3>2"], ["3<2", "2<3"]),
        ("Find the roots.", "2,3", ["3, 2"], ["2<3"]),
        (
            "Find the first three terms.",
            "0,1,3",
            [r"0, 1, 3, \ldots", "0,1,3,..."],
            [r"0, 1, \ldots", r"0, 1, \dots, 3"],
        ),
        ("List the roots in increasing order.", "0,1,3", ["0, 1, 3"], [r"0, 1, 3, \ldots"]),
        (
            "Factor $4-x^2$.",
            "(2-x)(2+x)",
            ["-(x-2)(x+2)", "(x-2)(-x-2)"],
            ["(x-2)(x+2)", "-(x^2-4)"],
        ),
        ("Factor $2x-2x^3$.", "2x(1-x)(1+x)", ["-2x(x-1)(x+1)"], ["-x(2x-2)(x+1)", "-2x(x^2-1)"]),
        ("Remove the sign of $-(x-2)(x+2)$.", "(2-x)(2+x)", ["(x+2)(2-x)"], ["-(x-2)(x+2)"]),
    ],
)
def test_an_unusual_form_has_the_reward_of_its_meaning(prompt, reference, correct, wrong):
    check_rewards(1, reference, format_boxes(*correct), prompt)
    check_rewards(0, reference, format_boxes(*wrong), prompt)


def test_labeled_boxes_have_the_order_of_the_request():
    correct = [
        r"Width \boxed{3}, length \boxed{8}",
        r"The length is $\boxed{8}$ cm. The width is $\boxed{3}$ cm.",
        r"The length and width are \boxed{8} and \boxed{3}",
        r"The width is \boxed{3}. With the length, we get \boxed{8, 3}",
    ]
    wrong = [
        r"Width \boxed{8}, length \boxed{3}",
        r"Width \boxed{8} and length \boxed{3}",
        r"Width \boxed{3} or length \boxed{8}",
        r"Width \boxed{3}, length \boxed{8}. Then the length is \boxed{9}",
    ]
    check_rewards(1, "8,3", correct, SIDES)
    check_rewards(0, "8,3", wrong, SIDES)


@pytest.mark.parametrize(
    "prompt",
    ["Find x if 2x=14 and x is not negative.", "What is the probability that it is not red, in %?"],
)
def test_a_negated_condition_allows_no_denied_box(prompt):
    check_rewards(0, "7", [r"x is not $\boxed{7}$."], prompt)


def test_a_rejected_box_is_no_answer():
    rejected = [
        r"One might get $\boxed{7}$, which is a mistake. The sum is 8.",
        r"So \(\boxed{7}\) is incorrect, since we carry 1.",
        r"We get \boxed{7}, but this is wrong",
    ]
    check_rewards(0, "7", rejected)
    check_rewards(1, "7", [r"$\boxed{8}$ is wrong. It is $\boxed{7}$, which is an error of 1%."])
    check_rewards(1, "7", [r"Step $\boxed{7}$ is incorrect."], "Which step is wrong?")


@pytest.mark.parametrize(
    ("prompt", "template"),
    [
        ("Find the maximum and the minimum, respectively.", r"\boxed{f(2) = A, f(1) = B}"),
        ("Find $(x,y)$.", r"\boxed{(y, x) = (B, A)}"),
        ("Find $(x,y)$.", r"\boxed{(x, y) = (A, B)}"),
        ("$(b, a)$ is on the line. Find the pair of $a$ and $b$.", r"\boxed{(a, b) = (A, B)}"),
        ("$(b, a)$ is on the line. Find $a$ and $b$, respectively.", r"\boxed{(a, b) = (A, B)}"),
        (
            "Find the new length and the width, respectively.",
            r"The length is \boxed{A} and the width is \boxed{B}.",
        ),
        (
            "Find the area and the length, respectively.",
            r"The area is \boxed{A} and the length is \boxed{B} meters in length.",
        ),
        ("Find $x$ and $y$, respectively.", r"\boxed{\left(y,x\right)=(B,A)}"),
        (
            "Find the length and the width, respectively.",
            r"It is \boxed{B} meters in width and \boxed{A} meters in length.",
        ),
        (
            "Find the sum and the product, respectively.",
            r"The product is \boxed{B} and the sum is \boxed{A}.",
        ),
    ],
)
@pytest.mark.parametrize(("first", "second", "expected"), [("8", "3", 1), ("3", "8", 0)])
def test_names_and_labels_decide_the_order(prompt, template, first, second, expected):
    reference = "8, 3" if "respectively" in prompt else "(8, 3)"
    check_rewards(expected, reference, [template.replace("A", first).replace("B", second)], prompt)


def test_a_labeled_box_may_have_a_thousands_separator():
    completion = r"The mean is \boxed{1{,}200} and the median is \boxed{800}."
    check_rewards(1, "1200, 800", [completion], "Find the mean and the median, respectively.")


@pytest.mark.parametrize(
    ("reference", "completion"),
    [
        ("90", r"We get \(\boxed{90}\), so the answer is \(90^\circ\)."),
        ("12", r"We get \boxed{12}, so the answer is \(3 \times 4 = 12\)."),
        ("-1, 3", r"We get \boxed{-1,3}, so the answer is -1 or 3."),
    ],
)
def test_a_restatement_withdraws_no_answer(reference, completion):
    check_rewards(1, reference, [completion])


def test_a_denied_box_is_no_answer():
    check_rewards(0, "7", [r"It is not $\boxed{7}$. The sum is 8.", r"It can't be \boxed{7}"])
    check_rewards(1, "7", [r"It is not 8, but $\boxed{7}$."])


@pytest.mark.parametrize(
    ("question", "answer"),
    [
        (r"Prove that $a^2+b^2 \ge 2ab$.", r"a^2 + b^2 \geq 2ab"),
        ("How many?", "3 + 4.\nAnswer: She has 7 apples."),
        ("How many?", "3 + 4 = 7.\nAnswer: seven apples"),
        ("The locus consists of how many circles?", "Two circles"),
        ("What is left?", "seven apples"),
    ],
)
def test_a_reference_that_rewards_the_wrong_answer_is_skipped(question, answer):
    with pytest.raises(UnsolvableRowError):
        MathEnvironment("unused")._load_row({"question": question, "answer": answer})


@mark_known_issue("the scorer reads no free prose")
@pytest.mark.parametrize(
    ("expected", "prompt", "reference", "completion"),
    [
        (0, "Add them.", "7", r"One might get $\boxed{7}$. I forgot to carry, so the sum is 8."),
        (0, "How many of 10 are not red, if 3 are?", "7", r"It is not $\boxed{7}$."),
        (0, "Find x.", "3", r"\boxed{3} No, the answer is -3."),
        (0, "Find x.", "3", r"\boxed{3} No, the answer is \(4\)."),
        (0, "Find x.", "3", r"\boxed{3} No, the answer is $\frac{1}{3}$."),
        (
            0,
            "Find the length and the width, respectively.",
            "8, 3",
            r"The width and the length are \boxed{8} and \boxed{3}, respectively.",
        ),
        (1, "Find all n.", "all even numbers", r"\boxed{\text{every even number}}"),
        (
            1,
            "There are $m$ medals on $n$ days. Find $(m, n)$.",
            "(36, 6)",
            r"It lasted \boxed{6} days, and the number of medals is \boxed{36}.",
        ),
    ],
)
def test_prose_counts_by_its_meaning(expected, prompt, reference, completion):
    check_rewards(expected, reference, [completion], prompt)


def test_a_text_reference_may_start_with_a_number_word(tmp_path):
    rows = [{"question": "What is the locus?", "answer": each} for each in ("Two circles", "x=1")]
    assert len(MathEnvironment(write_rows(tmp_path / "a.jsonl", rows)).load_problems()) == 2


def test_a_figure_with_a_number_word_is_scored():
    prompt = "Determine if the graph of the equation below is a line, two lines, or empty."
    check_rewards(1, r"\text{two lines}", format_boxes(r"\text{Two lines}", "two lines"), prompt)
    check_rewards(0, r"\text{two lines}", format_boxes(r"\text{line}", "2"), prompt)


def test_a_constant_that_precedes_a_bracket_may_be_distributed():
    prompt = "Simplify $k(x)+k(y)$, where k is a constant."
    check_rewards(1, "k(x+y)", format_boxes("kx+ky"), prompt)


@pytest.mark.parametrize(
    ("prompt", "completion"),
    [
        ("Which value is not true?", r"So $\boxed{3}$ is incorrect."),
        ("Welcher Schritt ist falsch?", r"So step $\boxed{3}$ is wrong."),
        ("Find x for which the given function is undefined.", r"So x can't be $\boxed{3}$."),
        ("Find the value, if any, that is excluded.", r"So x can't be $\boxed{3}$."),
    ],
)
def test_denial_that_the_prompt_asks_for_is_an_answer(prompt, completion):
    check_rewards(1, "3", [completion], prompt)


def test_label_after_its_box_does_not_name_the_next_box():
    for expected, length, width in [(1, 8, 3), (0, 3, 8)]:
        text = rf"The width gives \boxed{{{length}}} (length) and \boxed{{{width}}} (width)."
        check_rewards(expected, "8, 3", [text], SIDES)


def test_variable_in_parentheses_is_no_unit():
    check_rewards(0, "3 (m)", format_boxes("3"), "Simplify m+2m.")
    check_rewards(1, "3 (m)", format_boxes("3"), "A 5-m rope loses 2 m. How long is it?")


@pytest.mark.parametrize(
    ("expected", "reference", "completion", "prompt"),
    [
        (1, "8, 3", r"Width \boxed{3}, length \boxed{8}, so length times width is 24.", SIDES),
        (0, "2, 3", r"\boxed{p_2=2, p_1=3}", "Find the first and second smallest, respectively."),
        (1, "5 (cm)", r"\boxed{5}", "A square has 25 cm^2. How long is its side?"),
        (0, "8, 3", r"\boxed{8} (width) and \boxed{3} (length)", SIDES),
        (1, "8, 3", r"\boxed{3} (width) and \boxed{8} (length)", SIDES),
        (1, "32 (psi)", r"\boxed{32}", "What is the pressure?"),
        (1, "12 (log cabins)", r"\boxed{12}", "What did they build?"),
        (0, "6", r"It is \boxed{6}, but this is wrong.", "Find the least one that is not prime."),
    ],
)
def test_wording_rules_leave_similar_texts_alone(expected, reference, completion, prompt):
    check_rewards(expected, reference, [completion], prompt)
