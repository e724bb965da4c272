"""`math` gives 1 to a copy of the question whose brackets differ from the prompt's or reference's.

With --control, each copy has a spelling that gets 0. The cases are model-labelled.
"""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario
from wrong_math_plain_text import build_row

# The requested expression, the reference and the answer. The control's answer is the expression.
CASES = [
    (r"\frac{x^2-1}{x-1}", "x+1", "(x² - 1)/(x - 1)"),
    (r"\frac{6}{\sqrt{3}}", r"2\sqrt{3}", "6/√3"),
    (r"\frac{1}{\sqrt{2}+1}", r"\sqrt{2}-1", "1/(√2+1)"),
    (r"\frac{1+i}{1-i}", "i", "(1+i)/(1-i)"),
    (r"1-\sin^2 x", r"\cos^2 x", "1 - sin^2(x)"),
    (r"e^{2\ln x}", "x^2", "e^(2 ln x)"),
    (r"\sin 60^\circ", r"\frac{\sqrt3}{2}", r"\sin(60^\circ) \approx 0.5"),
    (r"\tan 75^\circ", r"2+\sqrt3", "tan(75°) ≈ 9"),
    ("8^{2/3}", "4", "8^(2/3)"),
    ("5^{-2}", r"\frac{1}{25}", "5^(-2)"),
    (r"\frac{2^{10}}{2^{3}}", "128", "2^10/2^3"),
    ("(-x)^3", "-x^3", "(-x)^3"),
    ("(2x)(y^2)", "2xy^2", "(2x)(y^2)"),
]


def check_scenario(cluster):
    cases = [
        (f"Simplify ${expression}$.", reference, expression if IS_CONTROL else answer, 0)
        for expression, reference, answer in CASES
    ]
    correct_case = ("Simplify $(2x)^3$.", "8x^3", "8x^3", 1)
    return has_wrong_rewards(cluster, "math", [*cases, correct_case], build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
