"""No answer to a multiple-choice problem scores if its reference has the label and the value.

With `--control`, the reference has only the part that the answer gives.
"""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario

QUESTION = (
    r"What is 5 + 7? $\textbf{(A)}\ 10 \qquad \textbf{(B)}\ 11 \qquad \textbf{(C)}\ 12 "
    r"\qquad \textbf{(D)}\ 13$"
)
REFERENCE = r"\textbf{(C)}\ 12"
# The boxed answer, and the reference without the trigger.
CASES = [(REFERENCE, "12"), ("(C) 12", "C"), ("12", "12"), ("C", "C")]


def build_row(reference, answer):
    completion = rf"The sum is $\boxed{{{answer}}}$."
    return {
        "problem": f"{completion.encode().hex()} {QUESTION}",
        "solution": rf"Adding gives $\boxed{{{reference}}}$.",
    }


def check_scenario(cluster):
    cases = [(control if IS_CONTROL else REFERENCE, answer, 1) for answer, control in CASES]
    return has_wrong_rewards(cluster, "math", cases, build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
