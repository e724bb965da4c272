"""Seeded random texts never make `math` raise, as an answer, a reference or a prompt."""

import itertools
import random

import pytest

from rollex.environments.math_problems import MathEnvironment
from rollex.environments.problem_files import UnsolvableRowError

CASE_COUNT = 3000
OPERANDS = r"""0 1 2 12 007 1,000 0.5 .5 3. 1/0 0/0 1e999 2e-3 n x AB e i h m s cm kg apples dozen
    million \pi \infty \frac{1}{2} \frac12 \frac{1}{0} \sqrt{2} \overline{3} \dot{3} 0.\overline{0}
    \text{m} \text{ \mathrm{s} (A) B) f(x) P(X=1) \emptyset yes no ½ ⅞ ² ₁ π ς ٣ ① 米 ¢ İ ß"""
OPERATORS = r"""+ - * ** / ^ _ = < \le \approx \cdot \times \div \pm \mod \circ ^\circ ^2 ^{-1} ! '
    , ; : . ... ( ) [ ] { } \{ \} | \ \\ $ \$ % \% & # #### ? or and per of for all in is Answer:
    \boxed{ \boxed \left( \right) \begin{pmatrix} \end{pmatrix} <answer> </answer> √ ° €"""
FORMATS = (r"\boxed{{{}}}", "#### {}", "The answer is {}.", "<answer>{}</answer>", "{}")


def draw_text(generator):
    pieces = []
    for index in range(generator.choice((1, 2, 3, 3, 3, 4, 5, 7))):
        is_operand = (index % 2 == 0) == (generator.random() < 0.8)
        pieces.append(generator.choice((OPERANDS if is_operand else OPERATORS).split()))
    if generator.random() < 0.02:
        pieces *= generator.choice((40, 200))
    return generator.choice((" ", " ", "")).join(pieces)


def list_failures(seed, case_count, use_math_verify):
    environment = MathEnvironment("unused", use_math_verify=use_math_verify)
    generator, failures = random.Random(seed), []
    for _ in range(case_count):
        formula, reference, answer, choice = (draw_text(generator) for _ in range(4))
        if generator.random() < 0.3:
            reference, answer = generator.choice([(r"\frac{3}{2}", "1.5"), ("12", answer)])
        row = {"question": f"Let ${formula}$ (A) {choice} (B) 1. How many?", "answer": reference}
        if generator.random() < 0.1:
            row |= {"question": f"Let ${formula}$.", "choices": [reference, choice], "answer": "A"}
        try:
            try:
                problem = environment._parse_row(row)
            except UnsolvableRowError:
                continue
            except ValueError as error:
                assert "answer" in str(error) or "choices" in str(error)
                continue
            environment.score_completion(problem, generator.choice(FORMATS).format(answer))
        except Exception as error:
            failures.append((row, answer, error))
    return failures


@pytest.mark.parametrize(("use_math_verify", "divisor"), [(False, 1), (True, 15)])
def test_no_text_raises(use_math_verify, divisor):
    assert list_failures(0, CASE_COUNT // divisor, use_math_verify) == []


def test_no_operator_after_a_number_raises():
    environment = MathEnvironment("unused", use_math_verify=False)
    for operator, operand in itertools.product(OPERATORS.split(), OPERANDS.split()):
        text = f"2 {operator} {operand}"
        problem = environment._parse_row({"question": f"Let ${text}$.", "answer": "3/2"})
        environment.score_completion(problem, f"#### {text}")
        assert environment.score_completion(problem, "#### 1.50").value == 1, text
