"""`math` gives a trainer wrong rewards for common layouts of a final answer."""

from rewards_harness import IS_CONTROL, build_math_row, has_wrong_rewards, run_scenario

# The reference, the completion, the completion without the trigger, and the reward of both.
CASES = [
    # Boxes that are joined in LaTeX, or that each have the variable's name.
    ("-2,1", r"$x = \boxed{-2}$ or $x = \boxed{1}$", r"$\boxed{-2}$ or $\boxed{1}$", 1),
    ("1", r"$x = \boxed{-2}$ or $x = \boxed{1}$", r"$\boxed{-2}$ or $\boxed{1}$", 0),
    ("-2,1", r"\[\boxed{-2} \quad \text{and} \quad \boxed{1}\]", r"\boxed{-2} and \boxed{1}", 1),
    ("1", r"\[\boxed{-2} \text{ or } \boxed{1}\]", r"\boxed{-2} or \boxed{1}", 0),
    ("-2,1", r"\[\boxed{-2}, \quad \boxed{1}\]", r"\[\boxed{-2}, \boxed{1}\]", 1),
    # A heading above the answer, and a quotation of the default instruction's marker.
    ("18", "9 * 2 = 18\n\n#### Final Answer:\n**18**", "#### Final Answer: **18**", 1),
    ("18", "\\boxed{18}\n\n#### Janet makes $18 a day.", "\\boxed{18}\nJanet makes $18 a day.", 1),
    ("18", '#### 18\n\nThe answer follows "####" as requested.', "#### 18\n\nAs requested.", 1),
    ("18", r"\boxed{#### 18}", r"#### \boxed{18}", 1),
    ("18", "#### Therefore, the answer is 18.", "#### Therefore the answer is 18.", 1),
    ("18", "#### \u2705 Final Answer: 18", "#### Final Answer: 18", 1),
    ("18", "`#### 18`", "**#### 18**", 1),
    # Notation.
    (r"15\mbox{ cm}^2", r"\boxed{15 \text{ cm}^{2}}", r"\boxed{15 \text{ cm}^2}", 1),
    (r"15\mbox{ cm}^2", "#### 15 cm²", "#### 15 cm^2", 1),
    (r"\frac 1 2", r"\boxed{\frac{1}{2}}", r"\boxed{\frac 1 2}", 1),
    (r"12\pi", "#### 12π square units", r"#### 12\pi square units", 1),
    (r"\frac{1}{2}x+1", "#### 1/2 x + 1", "#### (1/2) x + 1", 1),
    (r"2\sqrt{3}", "#### 2 sqrt(3)", "#### 2*sqrt(3)", 1),
    (r"\frac{5}{12}", r"\boxed{5:12}", r"\boxed{5 : 12}", 1),
    ("12", r"\boxed{\text{Total cost} = \$12}", r"\boxed{\text{Cost} = \$12}", 1),
    (
        r"\begin{pmatrix} 1/5 \\ 2 \end{pmatrix}",
        r"\boxed{\begin{pmatrix} \dfrac{1}{5} \\[6pt] 2 \end{pmatrix}}",
        r"\boxed{\begin{pmatrix} \dfrac{1}{5} \\ 2 \end{pmatrix}}",
        1,
    ),
]


def check_scenario(cluster):
    cases = [
        (reference, control if IS_CONTROL else completion, reward)
        for reference, completion, control, reward in CASES
    ]
    return has_wrong_rewards(cluster, "math", cases, build_math_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
