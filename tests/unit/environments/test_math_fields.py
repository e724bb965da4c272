"""`math` uses each field that has a row's data or choices, or refuses the row by its name."""

import pytest

from rollex.environments.math_problems import MathEnvironment
from rollex.environments.problem_files import ProblemFileError, UnsolvableRowError
from tests.support.problems import write_rows

ENVIRONMENT = MathEnvironment("unused", instruction="")
QUESTION = "Which number is prime?"
LISTED = f"{QUESTION}\n(A) 30\n(B) 31\n(C) 32\nAnswer with the letter of the correct choice."


def list_rewards(problem, answers):
    return [ENVIRONMENT.score_completion(problem, f"#### {each}").value for each in answers]


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"Body": "Mia has 31."}, "Mia has 31.\n\nHow many?"),
        ({"context": ["One.", "Two."], "passage": None}, "One.\nTwo.\n\nHow many?"),
        ({"table_title": "Fruit", "table": [["pears", 31]]}, "Fruit\n\npears | 31\n\nHow many?"),
        ({"Picture": "NONE", "diagram": 0, "op1": 3, "op2": 4, "wrong_answer": "8"}, "How many?"),
        ({"candidates": ["It is 7.", "8?"], "options": {"calculator": False}}, "How many?"),
        ({"a": "1", "b": "-3", "c": "2"}, "How many?"),
        ({"input": "#.#"}, "How many?\n\nInput:\n#.#"),
        ({"body": "how  MANY", "input": "Q: How many?", "image": "", "id": "x"}, "How many?"),
    ],
)
def test_data_joins_the_question(fields, expected):
    problem = ENVIRONMENT._parse_row({"question": "How many?", "answer": 31} | fields)
    assert problem.prompt == expected


@pytest.mark.parametrize(
    "fields",
    [
        {"choices": ["30", "31", "32"], "answer": 1},
        {"choices": [30, 31, 32], "answer": 31},
        {"Options": ["(A)30", "(B)31", "(C)32"], "label": "B"},
        {"options": "A) 30 B) 31 C) 32", "answer": "b"},
        {"options": "a ) 30 , b ) 31 , c ) 32", "answer": "31"},
        {"options": '["30", "31", "32"]', "answer": "B. 31"},
        {"options": {"A": "30", "B": "31", "C": "32", "D": None}, "answer": "(B)"},
        {"choices": {"label": ["1", "2", "3"], "text": ["30", "31", "32"]}, "answer": "2"},
        {"choices": [{"label": "ABC"[i], "text": f"3{i}"} for i in range(3)], "answer": "B"},
        {"A": "30", "B": "31", "C": "32", "answer": "B"},
        {"option1": "30", "option2": "31", "option3": "32", "answer": 2},
    ],
)
def test_choices_are_listed_and_only_the_correct_one_scores(fields):
    problem = ENVIRONMENT._parse_row({"question": QUESTION} | fields)
    assert problem.prompt == LISTED
    assert list_rewards(problem, ["B", "(B)", "31", "(B) 31"]) == [1] * 4
    assert list_rewards(problem, ["A", "C", "30", "1", "2", "(A) 31", "(B) 1"]) == [0] * 7


@pytest.mark.parametrize("choices", [["2/4", "1/2"], ["B", "A"], ["x^2 - 1", "(x-1)(x+1)"]])
def test_a_value_that_another_choice_shares_is_no_answer(choices):
    problem = ENVIRONMENT._parse_row({"question": "Which?", "choices": choices, "answer": 1})
    assert list_rewards(problem, ["B", "A", choices[0].replace("B", "A")]) == [1, 0, 0]


@pytest.mark.parametrize("is_conversation", [False, True])
def test_a_prompt_that_lists_its_choices_is_unchanged(is_conversation):
    question = [{"role": "user", "content": LISTED}] if is_conversation else LISTED
    plain = ENVIRONMENT._parse_row({"question": question, "answer": "B"})
    for answer in ("B", 1):
        row = {"question": question, "choices": ["30", "31", "32"], "answer": answer}
        problem = ENVIRONMENT._parse_row(row)
        assert (problem.prompt, list_rewards(problem, ["B", "1"])) == (plain.prompt, [1, 0])


@pytest.mark.parametrize(
    ("fields", "name"),
    [
        ({"image": "7.png"}, "image"),
        ({"images": [{"bytes": b"7"}]}, "images"),
        ({"table": {"pears": 31}}, "table"),
        ({"choices": ["30", "31"], "answer": 2}, "choices"),
        ({"choices": ["30", "31"], "answer": "1"}, "choices"),
        ({"choices": ["1", "2"]}, "choices"),
        ({"choices": ["1 km", "2 km"]}, "choices"),
        ({"choices": ["$1.00", "$2.00"]}, "choices"),
        ({"choices": [1.0, 2.5]}, "choices"),
        ({"distractor1": "30"}, "distractor1"),
        ({"prompt": [{"role": "user", "content": "Which?"}], "passage": "Text."}, "passage"),
        ({"prompt": [{"role": "user", "content": "Which?"}], "options": ["x", "y"]}, "options"),
    ],
)
def test_a_field_that_cannot_be_used_refuses_its_row(fields, name):
    with pytest.raises((ValueError, UnsolvableRowError), match=name):
        ENVIRONMENT._parse_row({"question": QUESTION, "answer": 1} | fields)


@pytest.mark.parametrize(
    "question", ["What is 5 - 4?", "Compute the following: 5 - 4.", "Find the x for which 2x = 2."]
)
@pytest.mark.parametrize(
    "fields",
    [{"candidates": ["I get 8", "I get 9"]}, {"wrong_answer": "8"}, {"options": ["no_calculator"]}],
)
def test_metadata_gives_no_choices_to_a_question_that_selects_none(question, fields):
    row = {"question": question, "answer": 1}
    assert ENVIRONMENT._parse_row(row | fields) == ENVIRONMENT._parse_row(row)


@pytest.mark.parametrize(
    "question", [QUESTION, "Of these, which is prime?", "Say which of them is prime."]
)
def test_candidates_are_choices_if_the_question_selects_one(question):
    row = {"question": question, "candidates": ["30", "31"], "answer": 1}
    assert list_rewards(ENVIRONMENT._parse_row(row), ["B", "1"]) == [1, 0]


def test_an_index_that_counts_from_1_refuses_its_file():
    with pytest.raises(ProblemFileError, match="choices from 1"):
        ENVIRONMENT._parse_row({"question": QUESTION, "choices": list("pqrstuvwxyz"), "answer": 11})


@pytest.mark.parametrize("answer", ["proof", "notfound", r"\text{Proven}", "N/A", "See solution."])
def test_a_placeholder_is_skipped(tmp_path, caplog, answer):
    rows = [{"question": "Prove it.", "answer": answer}, {"question": "Roots?", "answer": "None"}]
    [problem] = MathEnvironment(write_rows(tmp_path / "a.jsonl", rows)).load_problems()
    assert problem.reference["answer"] == "None"
    assert "a.jsonl:1: the answer" in caplog.text


def test_an_unexpected_error_names_its_row(tmp_path, monkeypatch):
    monkeypatch.setattr(MathEnvironment, "_parse_row", lambda self, row: row["missing"])
    with pytest.raises(ProblemFileError, match=r"a\.jsonl:1: .*KeyError"):
        MathEnvironment(write_rows(tmp_path / "a.jsonl", [{"a": 1}])).load_problems()
