"""`math` gives 0 to a correct answer if it or the reference is in plain text or Unicode.

With --control, the answer has the notation of the reference.
The cases are model-labelled.
"""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario

# The prompt, the reference, the answer and the control's answer. Every expected reward is 1.
CASES = [
    ("Find the domain.", r"[2,\infty)", "[2, ∞)", r"[2, \infty)"),
    ("Find the range.", r"(-\infty,3]", "(-∞, 3]", r"(-\infty, 3]"),
    ("Find the domain.", "(0,+∞)", r"(0, +\infty)", "(0,+∞)"),
    ("Solve the inequality.", "[-2,7]", "x ∈ [-2, 7]", r"x \in [-2, 7]"),
    ("Find the area.", r"\ln 2", "ln(2)", r"\ln(2)"),
    ("Find the derivative.", r"2\cos(2x)", "2cos(2x)", r"2 \cos(2x)"),
    ("Find the exponent.", r"\log_2 3", "log_2(3)", r"\log_2(3)"),
    ("Find the polynomial.", "x^4+1", "x⁴ + 1", "x^4 + 1"),
    ("Find the polynomial.", "x**2 + 1", "x^2 + 1", "x**2 + 1"),
    ("How many meters is it?", "300000", "3 x 10^5", r"3 \times 10^5"),
    ("How many grams is it?", "0.003", "3 * 10^-3", "3 * 10^{-3}"),
    ("Find $P(A|B)$.", "0.3", r"P(A \mid B) = 0.3", "0.3"),
    (r"Find $P(X \le 2)$.", "0.4", "P(X ≤ 2) = 0.4", r"P(X \le 2) = 0.4"),
    (r"Find $P(A \cap B)$.", "0.2", "P(A and B) = 0.2", "0.2"),
    ("Find $P(x)$ and evaluate it at 2.", "3", "P(2) = 3", "3"),
    ("Find the solution set.", r"\{x|x>2\}", r"\{x \mid x > 2\}", r"\{x | x > 2\}"),
    ("Find the solution set.", r"\{x|x>3\}", r"(3, \infty)", r"\{x | x > 3\}"),
    ("Find the solution set.", "(1,2)", r"\{x \mid 1 < x < 2\}", "1 < x < 2"),
]


def build_row(prompt, reference, answer):
    return {"question": f"{f'#### {answer}'.encode().hex()} {prompt}", "answer": reference}


def check_scenario(cluster):
    cases = [
        (prompt, reference, control if IS_CONTROL else answer, 1)
        for prompt, reference, answer, control in CASES
    ]
    return has_wrong_rewards(cluster, "math", cases, build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
