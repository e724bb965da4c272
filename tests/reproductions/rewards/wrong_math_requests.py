"""`math` misjudges what the prompt requests, and rewards false or unsolved equations.

With --control, each completion boxes a bare value with the same expected reward.
The cases are model-labelled.
"""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario

# The prompt, the reference, the answer, the control's answer, and the expected reward.
CASES = [
    ("Find $a$ and $b$. Enter their sum.", "7", "a + b = 7", "7", 1),
    ("What is $x$ times $y$?", "12", "xy = 12", "12", 1),
    ("Find a pair of primes with product 10. What is their sum?", "7", "a + b = 7", "7", 1),
    ("Solve $2^x = 8$. Then give the value of $3^x$.", "27", "3^x = 27", "27", 1),
    ("Find the equation of the tangent line.", "x = 3", "x - 3 = 0", "x = 3", 1),
    ("Find the range of $f(x) = x^2 + 2$.", r"[2,\infty)", r"f(x) \ge 2", r"y \ge 2", 1),
    ("Simplify $3x + 2y$, if possible.", "2y+3x", "3x+2y", "2y+3x", 1),
    ("What percent are red?", "25", "15/60 x 100 = 25%", "25%", 1),
    ("How many goldfish are there?", "45", "60 x .75 = 45", "45", 1),
    ("Evaluate $(1+2i)6-3i$.", "6+9i", "(1+2i)6-3i = 6+9i", "6+9i", 1),
    ("Find the probability.", r"\frac13", r"\frac{1}{3} \approx 33.3\%", r"\frac13", 1),
    ("Find $f(2)$.", "3", "2f(2) = 3", "1.5", 0),
    ("Find $f(2)$.", "3", "f(2) + 1 = 3", "2", 0),
    ("Find the principal $P$.", "1100", "P(1+0.1) = 1100", "1000", 0),
    ("How many pairs are there?", "11", "C_5^2 = 11", "10", 0),
    ("Find the hypotenuse.", "12.5", r"\sqrt{157} \approx 12.5", r"\sqrt{157}", 0),
    ("Find the probability.", "1/8", r"\frac{32}{255} \approx 0.125", "32/255", 0),
    ("How much is left?", r"\frac14", r"\frac{13}{51} = 0.25 = 25\%", "13/51", 0),
    (r"Compute $\sin 30^\circ$.", r"\frac12", r"\sin 30^\circ", "1", 0),
    (r"Evaluate $\sqrt[3]{-8}$.", "-2", r"\sqrt[3]{-8}", "2", 0),
    ("What is $1,000 + 250$?", "1250", "1,000 + 250", "1251", 0),
    ("What is 1.5 + 3.6?", "5.1", "1.5 + 3.6", "5.2", 0),
    ("Expand the product $(x+2)(x+5)$.", "x^2+7x+10", "(x+2)(x+5)", "x^2+10", 0),
    ("Factor the following expression: $45x+30$.", "15(3x+2)", "45x+30", "15(3x+1)", 0),
    ("Find $f(3)$.", "7", "f(3) = 2f(2) + 1 = 7", "f(3) = 7", 1),
    ("What is the sum of $f(1)$ and $f(2)$?", "7", "f(1)+f(2) = 7", "7", 1),
    ("Find the tangent line.", "y = -1", "y + 1 = 0", "y = -1", 1),
    ("Find $P(X = 2)$.", r"\frac38", r"P(X \le 2) = \frac38", r"\frac78", 0),
    (r"Simplify $\dfrac{1}{\sqrt{2}}$.", r"\frac{\sqrt2}{2}", r"\frac{1}{\sqrt{2}}", "1", 0),
]


def build_row(prompt, reference, answer):
    completion = rf"So the result is $\boxed{{{answer}}}$."
    return {"question": f"{completion.encode().hex()} {prompt}", "answer": reference}


def check_scenario(cluster):
    cases = [
        (prompt, reference, control if IS_CONTROL else answer, expected)
        for prompt, reference, answer, control, expected in CASES
    ]
    return has_wrong_rewards(cluster, "math", cases, build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
