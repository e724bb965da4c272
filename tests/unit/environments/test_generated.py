import pytest
from hypothesis import given
from hypothesis import strategies as st

from rollex.environments.arithmetic import ArithmeticEnvironment
from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.stack import StackEnvironment
from rollex.policies.transformer.sequences import MAX_SEQUENCE_LENGTH
from rollex.policies.transformer.vocabulary import TOKEN_TEXTS, encode_text
from rollex.protocol.run import Problem, decode_problems, encode_problems

ARITHMETIC, STACK = ArithmeticEnvironment(2000), StackEnvironment(2000)
ADDITION = Problem("1234+5678=", "06912")
STACK_PROBLEM = Problem("123>1322_;542>5244_=", [["123", "1322"], ["542", "5244"]])
UNPARSED = Score(0.0, ScoreStatus.UNPARSED)


@pytest.mark.parametrize("environment", [ARITHMETIC, STACK])
def test_problems_are_fixed_and_disjoint_from_held_out_problems(environment):
    problems = environment.load_problems()
    assert decode_problems(encode_problems(problems)) == environment.load_problems()
    held_out = {problem.prompt for problem in environment.load_held_out_problems()}
    assert len(held_out) > 950
    assert held_out.isdisjoint(problem.prompt for problem in problems)


@pytest.mark.parametrize("environment", [ARITHMETIC, STACK])
def test_every_solution_scores_one_and_fits_the_context(environment):
    for problem in environment.load_problems():
        # A worker that has no reference claims no score.
        assert problem.reference is not None
        solution = environment.write_solution(problem)
        assert environment.score_completion(problem, solution) == Score(1.0)
        assert len(encode_text(problem.prompt + solution)) < MAX_SEQUENCE_LENGTH


def test_the_scratchpad_has_one_block_per_column():
    assert ARITHMETIC.write_solution(ADDITION) == "4821371126901560|06912"


@pytest.mark.parametrize(
    ("completion", "expected"),
    [
        ("|06912", Score(1.0)),
        ("4821|06913", Score(0.0)),
        ("|069120", Score(0.0)),
        ("|06912|1", Score(0.0)),
        ("06912", UNPARSED),
    ],
)
def test_only_the_final_answer_of_an_addition_is_scored(completion, expected):
    assert ARITHMETIC.score_completion(ADDITION, completion) == expected


@given(st.text() | st.lists(st.sampled_from(TOKEN_TEXTS), max_size=6).map("".join))
def test_any_text_gets_a_score(completion):
    assert ARITHMETIC.score_completion(ADDITION, completion).value in {0, 1}
    assert STACK.score_completion(STACK_PROBLEM, completion).value in {0, 1}


@pytest.mark.parametrize(
    ("completion", "expected"),
    [
        ("swap dup ", Score(1.0)),
        ("swap dup dup drop ", Score(1.0)),
        ("dup swap ", Score(0.0)),
        ("drop drop drop drop ", Score(0.0)),
        ("swap swap swap dup dup drop ", UNPARSED),
        ("1322", UNPARSED),
        ("", UNPARSED),
    ],
)
def test_any_short_stack_program_that_passes_the_tests_scores_one(completion, expected):
    assert STACK.score_completion(STACK_PROBLEM, completion) == expected
