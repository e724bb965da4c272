"""Rewards of `math` for equations and inequalities. The cases are model-labelled."""

import pytest

from tests.unit.environments.test_math_context import check_rewards, format_boxes
from tests.unit.environments.test_math_equivalence import disable_timeout  # noqa: F401


@pytest.mark.parametrize(
    ("verb", "question", "reference", "solution"),
    [
        ("Solve", "2x + 3 > 5", "x > 1", "1 < x"),
        ("Solve", "x^2 - 3x + 2 < 0", "(1,2)", r"x > 1 \text{ and } x < 2"),
        ("Solve", "x^2 - 3x + 2 < 0", "1 < x < 2", "(1,2)"),
        ("Solve", "x^2 - 3x + 2 < 0", r"x \in (1,2)", "1 < x < 2"),
        ("Solve", r"|x - 2| \ge 3", r"(-\infty,-1] \cup [5,\infty)", r"x \le -1 or x \ge 5"),
        ("Solve", "2x > 2, 3x < 6", "(1,2)", "x > 1, x < 2"),
        ("Solve", "x^2 + 1 < 0", r"\emptyset", r"\varnothing"),
        ("Solve", "2x + 3 = 11", "x = 4", "4 = x"),
        ("Solve", "x = 2x - 4", "x = 4", "x = 4.0"),
        ("Solve", r"\frac{2}{x+1} = 1", "1", "x = 1"),
        ("Find $x$ if $y = 0$ and", "x + y = 5", "5", "x = 5 - 0 = 5"),
        ("Give", r"\int_0^1 x^2 dx", r"\frac13", r"\int_0^1 x^2 dx = \frac{1}{3}"),
        ("Give", r"\lim_{x \to 0} \frac{\sin x}{x}", "1", r"\lim_{x \to 0} \frac{\sin x}{x} = 1"),
        ("Give", r"\sum_{n=1}^{4} n", "10", r"\sum_{n=1}^{4} n = 10"),
        ("Compute", r"\binom{10}{3}", "120", r"\binom{10}{3} = 120"),
        ("Simplify", r"\sqrt{8}", r"2\sqrt{2}", r"\sqrt{2} \cdot 2"),
        ("Compute", r"\sin 30^\circ", r"\frac12", "0.5"),
        ("What is", "1,000 + 250", "1250", "1000 + 250 = 1250"),
        ("Expand the product", "(x+1)(x+2)", "x^2+3x+2", "2 + 3x + x^2"),
        ("Evaluate", "(1+2i)6-3i", "6+9i", "(1+2i)6-3i = 6+9i"),
        ("Factor", "x^2 - 1", "(x-1)(x+1)", "x^2 - 1 = (x+1)(x-1)"),
    ],
)
def test_a_copy_of_the_question_scores_zero(verb, question, reference, solution):
    prompt = f"{verb} ${question}$."
    check_rewards(0, reference, format_boxes(question), prompt)
    check_rewards(1, reference, format_boxes(solution), prompt)


@pytest.mark.parametrize(
    "name",
    [
        "P(X = 2)",
        r"P(A \cap B)",
        "P(A|B)",
        r"\mathbb{E}[X^2]",
        r"\text{Var}(X)",
        r"\det(A)",
        r"\gcd(a, b)",
        r"\text{lcm}(a,b)",
        r"f_{\max}",
        "C_3^2",
        r"\lim_{x \to 0} f(x)",
        r"\lim_{n \to \infty} a_n",
        r"\int_0^1 f(x) dx",
        r"\sum_{n=1}^{10} a_n",
        "1 x 3",
    ],
)
def test_a_left_side_names_the_value(name):
    check_rewards(1, "3", format_boxes(f"{name} = 3", f"{name} = 1 + 2 = 3"))
    check_rewards(0, "3", format_boxes(f"{name} = 4", f"{name} = 4 = 3", f"{name} = 3 or 4"))


@pytest.mark.parametrize("reference", ["25", r"25\%", "0.25"])
@pytest.mark.parametrize(
    "left_side", [r"\frac{15}{60}", "0.25", r"\frac{15}{60} \times 100\%", r"100\% - 75\%"]
)
def test_an_equation_may_end_in_a_percentage(reference, left_side):
    check_rewards(1, reference, format_boxes(rf"{left_side} = 25\%"))
    check_rewards(0, reference, format_boxes(rf"{left_side} = 26\%", rf"1 + {left_side} = 25\%"))


@pytest.mark.parametrize(
    ("expected", "reference", "answer"),
    [
        (0, r"\frac{1}{4}", r"\frac{13}{51} = 0.25"),
        (0, r"\frac{1}{2}", r"x = \frac{6}{11} = 0.5"),
        (0, r"x = \frac{1}{2}", r"x = \frac{6}{11} = 0.5"),
        (1, r"\frac{1}{3}", r"\frac{1}{3} = 0.333"),
        (1, r"2\sqrt{2}", r"2\sqrt{2} = 2.83"),
        (0, r"2\sqrt{2}", r"2\sqrt{2} = 2.93"),
        (1, "78.54", r"25\pi \approx 78.54"),
        (0, "78.54", r"24\pi \approx 78.54"),
        (0, "12.5", r"\sqrt{159} \approx 12.5"),
        (0, r"\frac14", r"\frac{13}{51} = 0.25 = 25\%"),
        (1, r"\frac13", r"\frac{1}{3} \approx 33.3\%"),
        (0, "1/2", r"\frac{6}{11} \approx 0.5"),
    ],
)
def test_a_rounded_last_side_does_not_replace_the_exact_one(expected, reference, answer):
    check_rewards(expected, reference, format_boxes(answer))


@pytest.mark.parametrize(
    ("expected", "reference", "answer", "prompt"),
    [
        (1, "7", "a + b = 7", "Find $a$ and $b$. Enter their sum."),
        (1, "27", "3^x = 27", "Solve $2^x = 8$. Then give the value of $3^x$."),
        (0, "3", "2f(2) = 3", "Find $f(2)$."),
        (1, "3", "f(1) + f(2) = 3", "Find $f(1) + f(2)$."),
        (0, "11", "C_5^2 = 11", "Count them."),
        (0, "1100", "P(1+0.1) = 1100", "Find the principal $P$."),
        (0, "x = 3", "x - 3 = 0", "Find the equation of the tangent line."),
        (1, r"[2,\infty)", r"f(x) \ge 2", "Find the range."),
        (0, "5.1", "1.5 + 3.6", "What is 1.5 + 3.6?"),
        (1, "2y+3x", "3x+2y", "Simplify $3x + 2y$, if possible."),
        (1, "25", r"15/60 x 100 = 25\%", "Find the percentage."),
        (1, r"\frac13", r"\frac{1}{3} \approx 33.3\%", "Find the probability."),
        (1, "7", "f(3) = 2f(2) + 1 = 7", "Find $f(3)$."),
        (1, "7", "f(1) + f(2) = 7", "What is the sum of $f(1)$ and $f(2)$?"),
        (0, "y = -1", "y + 1 = 0", "Find the tangent line."),
        (0, r"\frac38", r"P(X \le 2) = \frac38", "Find $P(X = 2)$."),
        (1, r"\frac38", r"P(X \le 2) = \frac38", r"Find $P(X\leq 2)$."),
        (0, r"\frac{\sqrt2}{2}", r"\frac{1}{\sqrt{2}}", r"Simplify $\dfrac{1}{\sqrt{2}}$."),
        (1, "12.5", r"\sqrt{157} \approx 12.5", "Give the length to the nearest tenth."),
    ],
)
def test_the_prompt_decides_which_form_is_an_answer(expected, reference, answer, prompt):
    check_rewards(expected, reference, format_boxes(answer), prompt)


def test_an_unsimplified_variant_of_the_question_scores_zero():
    check_rewards(0, "120", format_boxes(r"\binom{10}{3} + 0"), r"Compute $\binom{10}{3}$.")


@pytest.mark.parametrize(
    ("expected", "reference", "answer", "prompt"),
    [
        (0, "120", r"\binom{10}{7}", r"Compute $\binom{10}{3}$."),
        (0, "120", r"\frac{10!}{3!7!}", r"Compute $\binom{10}{3}$."),
        (0, "10", "3 + 3 + 4", "What is $1+2+3+4$?"),
        (0, "391", r"23 \cdot 17", r"Calculate $17 \times 23$."),
        (0, "391", "17(23)", r"Calculate $17 \times 23$."),
        (0, "391", "400 - 9", r"Calculate $17 \times 23$."),
        (0, r"\frac12", r"\cos 60^\circ", r"Evaluate $\sin 30^\circ$."),
        (0, r"2\sqrt{2}", r"\sqrt{8} + 0", r"Simplify $\sqrt{8}$."),
        (0, "x^2+2x+1", r"1 \cdot (x+1)^2", "Expand $(x+1)^2$."),
        (1, "120", r"\binom{10}{3} = 120", r"Compute $\binom{10}{3}$."),
        (0, "120", r"\binom{10}{3}", "How many triples of 10 people are there?"),
        (0, "120", "5!", r"Find $n$ if $n = \binom{10}{3}$."),
        (0, "32768", "2^{15}", r"Compute $2^{10} \cdot 2^5$."),
        (1, "600000", r"6 \times 10^5", r"Compute $2000 \cdot 300$."),
        (0, r"\frac{1}{8}", "2^{-3}", r"Compute $2^2 \cdot 2^{-5}$."),
        (1, r"-\frac{5}{2}", r"-2\frac{1}{2}", r"Compute $\frac12 - 3$."),
        (1, r"\frac{1}{3}", r"\frac{1}{3} \approx 0.33", r"Compute $\frac12 - \frac16$."),
        (0, "5", "5 + 0i", "Compute $(2+i)(2-i)$."),
        (0, r"\frac{\sqrt6+\sqrt2}{4}", r"\frac{\sqrt6}4+\frac{\sqrt2}4", r"Find $\sin 75^\circ$."),
        (0, "50", r"0.5 \cdot 100", "What is 50 percent of 100?"),
    ],
)
def test_a_request_to_evaluate_needs_an_evaluated_answer(expected, reference, answer, prompt):
    check_rewards(expected, reference, format_boxes(answer), prompt)


def test_a_reordered_question_is_not_an_expansion():
    check_rewards(0, "x^2+2x+1", format_boxes("(1+x)^2"), "Expand $(x+1)^2$.")


@pytest.mark.parametrize(
    ("latex", "text", "wrong_text"),
    [
        (r"[2,\infty)", "[2, ∞)", "(2, ∞)"),
        (r"(-\infty,3]", "(-inf, 3]", "[3, inf)"),
        ("[-2,7]", "x ∈ [-2, 7]", "x ∈ (-2, 7]"),
        (r"(0,1)\cup(2,3)", "(0,1) U (2,3)", "(0,1) U (2,4)"),
        (r"2\ln 2-1", "2ln(2) - 1", "2ln(2 - 1)"),
        (r"\log_2 3", "log_2(3)", "log_3(2)"),
        (r"2\cos(2x)", "2cos(2x)", "2cot(2x)"),
        (r"\sin\theta", "sin θ", "sin λ"),
        ("x^4+1", "x⁴ + 1", "x⁵ + 1"),
        ("x^{12}", "x¹²", "x²¹"),
        ("0.003", "3 x 10^-3", "3 x 10^3"),
        ("0.001", "10⁻³", "10³"),
        ("x^2", "x**2", "x*2"),
        ("e^{-x}", "e^-x", "e^x"),
        ("|x|", "abs(x)", "abs(2x)"),
    ],
)
def test_plain_text_notation_equals_latex(latex, text, wrong_text):
    check_rewards(1, latex, [f"#### {text}", *format_boxes(text)])
    check_rewards(1, text, format_boxes(latex))
    check_rewards(0, latex, [f"#### {wrong_text}"])


@pytest.mark.parametrize(
    ("expected", "name", "prompt"),
    [
        (1, r"P(A \mid B)", "Find $P(A|B)$."),
        (1, "P(A and B)", r"Find $P(A \cap B)$."),
        (1, "P(X ≤ 2)", r"Find $P(X \le 2)$."),
        (1, "P(X <= 2)", r"Find $P(X \le 2)$."),
        (0, "P(X ≥ 2)", r"Find $P(X \le 2)$."),
        (1, "P(2)", "Find $P(x)$ and evaluate it at 2."),
    ],
)
def test_a_probability_may_have_another_spelling(expected, name, prompt):
    check_rewards(expected, "0.3", format_boxes(f"{name} = 0.3"), prompt)


@pytest.mark.parametrize(
    ("expected", "reference", "answer"),
    [
        (1, r"\{x|x>2\}", r"\{x \mid x > 2\}"),
        (1, r"\{x|x>2\}", r"(2, \infty)"),
        (0, r"\{x|x>2\}", r"[2, \infty)"),
        (1, "(1,2)", r"\{x \mid 1 < x < 2\}"),
        (1, "[1,2)", r"\left\{ x \in \mathbb{R} : 1 \le x < 2 \right\}"),
        (1, r"(-\infty,1)\cup(2,\infty)", r"\{x \mid x < 1 \text{ or } x > 2\}"),
        (0, "(1,5)", r"\{x \in \mathbb{Z} \mid 1 < x < 5\}"),
        (0, "(1,2)", r"\{y \mid 1 < x < 2\}"),
        (1, r"[2,\infty)", r"\{x|x\ge2\}"),
    ],
)
def test_set_builder_notation_equals_its_interval(expected, reference, answer):
    check_rewards(expected, reference, format_boxes(answer))


@pytest.mark.parametrize(
    ("expected", "reference", "answer", "prompt"),
    [
        *((0, "1024", answer, "Compute $2^{10}$.") for answer in ("2**10", "2¹⁰", "2^10")),
        (0, r"\frac{\sqrt3}{2}", "sin(60°)", r"Evaluate $\sin 60^\circ$."),
        (0, "1", "cos(0)", "What is cos(0)?"),
        (0, "3", "log_2(8)", "What is log_2(8)?"),
        (1, "3", "log_2(8) = 3", "What is log_2(8)?"),
        (0, "120", r"\binom{10}{3} \approx 0", r"Compute $\binom{10}{3}$."),
        (0, "3", "log10(100) = 3", "Find it."),
        (1, "2", "log10(100) = 2", "Find it."),
        (1, "1/2", "sin(30) = 1/2", "Find it."),
        (0, r"\frac{\sqrt2}{2}", "cos(π/4)", r"Evaluate $\cos\frac{\pi}{4}$."),
        (1, "25x^2", "25x²", "Simplify $(5x)^2$."),
        (1, "2x+xy", "xy + 2x", "Expand $x(y+2)$."),
        (0, "-x^3", "(-x)^3", "Simplify $(-x)^3$."),
        (1, r"\frac32", "1 1/2", r"What is $\frac{11}{2}$ divided by $\frac{11}{3}$?"),
        (1, r"\frac14", "1/4", r"What is $\frac{1}{4}$ less than $\frac{1}{2}$?"),
        (1, r"\frac13", r"{1 \over 3}", r"Evaluate $\log_8 2$."),
        (1, "-1", "tan 135 = -1", "Find it."),
        (0, "0", "ln 2 / 2", "Find it."),
        (0, "2", r"\{x | |x| = 2\}", "Find it."),
        (1, r"\ln|x| + C", "ln|x| + C", "Integrate it."),
        (1, r"\frac{\ln 2}{2}", "1/2 ln(2)", "Integrate it."),
        (1, r"x\ln x - x", "xln(x) - x", "Integrate it."),
        (1, "e^{-2x}", "exp(-2x)", "Integrate it."),
    ],
)
def test_plain_text_is_read_like_latex_in_questions_too(expected, reference, answer, prompt):
    check_rewards(expected, reference, format_boxes(answer), prompt)


@pytest.mark.parametrize(
    ("prompt", "reference", "copy"),
    [
        (r"Simplify $\frac{x^2-1}{x-1}$.", "x+1", "(x² - 1)/(x - 1)"),
        (r"Simplify $\frac{6}{\sqrt{3}}$.", r"2\sqrt{3}", "6/√3"),
        (r"Simplify $1-\sin^2 x$.", r"\cos^2 x", "1 - sin^2(x)"),
        (r"Simplify $e^{2\ln x}$.", "x^2", "e^(2 ln x)"),
        (r"Evaluate $\tan 75^\circ$.", r"2+\sqrt3", "tan(75°) ≈ 9"),
        ("Evaluate $8^{2/3}$.", "4", "8^(2/3)"),
        ("Evaluate $5^{-2}$.", r"\frac{1}{25}", "5^(-2)"),
        (r"Rationalize the denominator of $\frac{6}{\sqrt3}$.", r"2\sqrt3", r"\frac{6}{\sqrt3}"),
    ],
)
def test_a_copied_question_scores_zero_with_any_brackets(prompt, reference, copy):
    check_rewards(0, reference, format_boxes(copy), prompt)


@pytest.mark.parametrize(
    ("prompt", "reference", "answer"),
    [
        (r"Evaluate $\sqrt{1/3}$.", r"\frac{\sqrt3}{3}", "√3/3"),
        (r"Simplify $(\frac{1}{x})^2$.", "1/x^2", r"\frac{1}{x^2}"),
        (r"Simplify $\frac{x}{-2}$.", r"-\frac12 x", r"-\frac{x}{2}"),
        (r"Simplify $3(\frac{x}{4})$.", r"\frac34 x", r"\frac{3x}{4}"),
        (r"Find $\sin 30^\circ$.", r"\frac12", r"\sin{30} = 0.5"),
        (r"Find $\sin 30^\circ$.", r"\frac12", r"\text{sin}(30) = 1/2"),
    ],
)
def test_a_simplification_may_have_the_symbols_of_its_question(prompt, reference, answer):
    check_rewards(1, reference, format_boxes(answer), prompt)


def test_cfrac_is_an_evaluated_number():
    check_rewards(1, r"\dfrac54", format_boxes(r"\cfrac{5}{4}"), r"Compute $\frac34 + \frac12$.")


@pytest.mark.parametrize(
    ("prompt", "reference", "answer"),
    [
        (r"Compute $\frac34 + \frac12$.", r"\dfrac54", r"\nicefrac{5}{4}"),
        (r"Compute $\frac34 + \frac12$.", r"\dfrac54", "5/4 (or 1.25)"),
        ("Find it.", r"\frac13", "0.333..."),
        (r"Find $\sin 30^\circ$.", r"\frac12", r"\sin\left( 30 \right) = 1/2"),
        ("Find it.", r"\begin{pmatrix}1&2\\3&4\end{pmatrix}", "[[1, 2], [3, 4]]"),
        (r"Find $\sin(10)$, in radians.", "-0.544", "sin(10) = -0.544"),
    ],
)
def test_any_notation_is_read(prompt, reference, answer):
    check_rewards(1, reference, format_boxes(answer), prompt)


def test_a_periodic_decimal_is_not_its_conversion_to_a_fraction():
    prompt = r"What is $0.\overline{7}$ as a fraction?"
    check_rewards(0, r"\frac79", format_boxes(r"0.\overline{7}"), prompt)


def test_a_rewritten_division_is_not_evaluated():
    check_rewards(0, r"\frac23", format_boxes("(1/2)/(3/4)"), r"Compute $\frac12 \div \frac34$.")


def test_an_equation_of_two_copies_is_not_evaluated():
    prompt = r"Find $\sin 60^\circ$."
    check_rewards(0, r"\frac{\sqrt3}{2}", format_boxes("sin 60 = sin(60°)"), prompt)
