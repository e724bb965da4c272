import gzip
import hashlib
import json
import time

import pyarrow.parquet
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.math_problems.environment import RULES_VERSION, MathEnvironment
from rollex.environments.math_problems.references import read_reference
from rollex.environments.problem_files import ProblemFileError
from rollex.plugins import PluginError
from rollex.protocol.prompts import decode_conversation
from rollex.protocol.run import Problem, encode_problems
from tests.support.problems import write_rows

ROWS = [
    {"question": "Zoë has 25 boxes of 50.\nHow many?", "answer": "25*50=<<25*50=1250>>\n#### 1250"},
    {"question": "半分は\u2028いくつ? ٢ ÷ ٤", "answer": "#### 0.5"},
]
LINES = [json.dumps(row, ensure_ascii=False) for row in ROWS]
CLEAN = "\n".join(LINES) + "\n"


def load_bytes(tmp_path, data, **options):
    (tmp_path / "train.jsonl").write_bytes(data)
    return MathEnvironment(str(tmp_path / "train.jsonl"), **options).load_problems()


def score_text(reference, completion, **options):
    answer = read_reference(reference, "")
    problem = Problem("", {"rules_version": RULES_VERSION, "answer": answer})
    return MathEnvironment("unused", **options).score_completion(problem, completion)


@pytest.mark.parametrize(
    "data",
    [
        CLEAN.encode("utf-8-sig"),
        CLEAN.encode("utf-16"),
        CLEAN.replace("\n", "\r\n").replace("\\n", "\\r\\n").encode(),
        CLEAN.replace("\n", "\r").encode(),
        ("\n" + "\n \t\n".join(LINES)).encode(),
        "\n".join(map(json.dumps, ROWS)).encode(),
        json.dumps(ROWS, indent=2).encode(),
        gzip.compress(CLEAN.encode(), mtime=0),
    ],
    ids=["mark", "utf-16", "crlf", "cr", "blank lines", "escapes", "array", "gzip"],
)
def test_a_file_loads_the_same_however_it_was_saved(tmp_path, data):
    expected = load_bytes(tmp_path, CLEAN.encode())
    assert [problem.reference["answer"] for problem in expected] == ["1250", "0.5"]
    assert expected[1].prompt.startswith(ROWS[1]["question"])
    assert encode_problems(load_bytes(tmp_path, data)) == encode_problems(expected)


@pytest.mark.parametrize(
    "answer",
    [
        1250,
        1250.0,
        "1250",
        " 1,250 ",
        "1\u202f250",
        "1'250.00",
        "١٢٥٠",
        r"\boxed{1{,}250}",
    ],
)
def test_an_answer_loads_the_same_however_it_was_written(tmp_path, answer):
    data = json.dumps(ROWS[0] | {"answer": answer}).encode()
    assert load_bytes(tmp_path, data) == load_bytes(tmp_path, LINES[0].encode())


def test_a_reference_keeps_its_currency(tmp_path):
    path = tmp_path / "problems.jsonl"
    path.write_text(json.dumps(ROWS[0] | {"answer": "$1,250"}))
    [problem] = (environment := MathEnvironment(str(path))).load_problems()
    answers = ("1250", "$1,250", "1250 dollars", "1250 cents", "1, 250", "250")
    rewards = [environment.score_completion(problem, f"#### {each}").value for each in answers]
    assert rewards == [1, 1, 1, 0, 0, 0]


@pytest.mark.parametrize(
    ("line", "message"),
    [
        (b'{"question": "a", ', "expected one JSON object per line"),
        (b'{"question": "caf\xe9", "answer": 1}', "save the file as UTF-8"),
        (b'"text"', "expected an object"),
        (b'{"question": "a", "answer": "1", "answer": "2"}', "'answer' is both '1' and '2'"),
        (b'{"task": "a", "answer": 1}', "no prompt or question or .*; its fields: task"),
        (b'{"question": " ", "answer": 1}', "expected text"),
        (b'{"question": "a", "answer": null}', r"no ground_truth or answer.*answer \(null\)"),
        (b'{"question": "a", "answer": true}', "expected text, a number or a list"),
        (b'{"question": "a", "answer": NaN}', "the answer is nan; expected a finite number"),
        (b'{"question": "a", "answer": "####"}', "no value after ####"),
        (b'{"question": "a", "answer": "Add them.\\nSo 5."}', "is prose"),
        (b'{"question": "a", "answer": "1.250,5"}', "ambiguous"),
        (b'{"question": "a", "answer": "1.250.000"}', "ambiguous"),
        (b'{"prompt": [{"role": "user"}], "answer": 1}', "role and content"),
    ],
)
def test_a_bad_row_is_reported_by_file_and_line(tmp_path, line, message):
    with pytest.raises(ProblemFileError, match=rf"train\.jsonl:4: .*{message}"):
        load_bytes(tmp_path, CLEAN.encode() + b"\n" + line)


def test_a_missing_empty_or_changed_file_is_refused(tmp_path):
    with pytest.raises(ProblemFileError, match="cannot read"):
        MathEnvironment(str(tmp_path / "missing")).load_problems()
    with pytest.raises(ProblemFileError, match="has no problems"):
        load_bytes(tmp_path, b"")
    digest = hashlib.sha256(CLEAN.encode()).hexdigest()
    assert len(load_bytes(tmp_path, CLEAN.encode(), sha256=digest.upper())) == 2
    with pytest.raises(ProblemFileError, match=f"but sha256 is {digest}"):
        load_bytes(tmp_path, LINES[0].encode(), sha256=digest)


def test_verl_parquet_keeps_its_messages(tmp_path):
    user, system = {"role": "user", "content": "6*7?"}, {"role": "system", "content": "Be brief."}
    rows = [
        {"prompt": messages, "reward_model": {"style": "rule", "ground_truth": answer}}
        for messages, answer in (([user], "42"), ([system, user], "1,000"), ([user], None))
    ]
    path = tmp_path / "train.parquet"
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows[:2]), path)
    plain, conversation = MathEnvironment(str(path)).load_problems()
    assert (plain.prompt, plain.reference["answer"]) == ("6*7?", "42")
    assert decode_conversation(conversation.prompt) == [system, user]
    with pytest.raises(ProblemFileError, match="as Parquet"):
        load_bytes(tmp_path, path.read_bytes()[:-20])
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path)
    with pytest.raises(ProblemFileError, match=r"train\.parquet: row 3: "):
        MathEnvironment(str(path)).load_problems()


@settings(deadline=None)
@given(st.sampled_from([b"", b"PAR1", b"\x1f\x8b", b"[", LINES[0].encode()]), st.binary())
def test_any_bytes_load_or_are_reported(tmp_path_factory, prefix, data):
    try:
        assert load_bytes(tmp_path_factory.getbasetemp(), prefix + data)
    except ProblemFileError as error:
        assert "train.jsonl" in str(error)


@pytest.mark.parametrize(
    ("reference", "completion", "expected"),
    [
        ("72", "#### 72.0", 1),
        ("72", "<answer>#### 72</answer>", 1),
        ("72", "####72\nLet me know if you need more help with 3 problems.", 1),
        ("72", "#### 70\nNo, wait.\n#### **72** clips.", 1),
        ("72", "#### Final answer: $72", 1),
        ("72", "#### The answer is 72.", 1),
        ("72", "#### 72個", 1),
        ("72", "#### Step 1\nSo $\\boxed{72 \\text{ clips}}$.\n#### Check\nIt holds.", 1),
        ("72", "\\boxed{x = 72}", 1),
        ("100000", "#### 1,00,000", 1),
        ("-3", "#### \u22123", 1),
        ("0.5", "\\boxed{\\dfrac{1}{2}}", 1),
        ("\\sqrt{2}", "\\boxed{ \\sqrt {2} }", 1),
        ("72", "#### 72 clips per month", 1),
        ("7", "#### 7 ####", 1),
        ("7", "#### 7\n####", 1),
        ("7", "#### \\boxed{7}", 1),
        ("7", "\\boxed{9}</think>#### 7", 1),
        ("7", "\\boxed{9}\nNo.\n#### 7\nDone.", 1),
        ("7000000", "#### 7 million", 1),
        ("1e-3", "#### 0.001", 1),
        ("0.001", "\\boxed{1 \\times 10^{-3}}", 1),
        ("50\\%", "#### 50", 1),
        ("50\\%", "#### 0.5", 1),
        ("90^\\circ", "#### 90 degrees", 1),
        ("10,\\!000", "#### 10000", 1),
        ("-2,1", "\\boxed{1, -2}", 1),
        ("-2,1", "$\\boxed{-2}$ and $\\boxed{1}$", 1),
        ("45^\\circ,135^\\circ", "\\boxed{135, 45}", 1),
        ("2\\sqrt{3} \\text{ cm}^2", "\\boxed{\\sqrt{12}}", 1),
        ("\\text{Evelyn}", "#### evelyn", 1),
        ("\\text{(C)}", "\\boxed{C}", 1),
        ("So $x = \\boxed 9$.", "#### 9", 1),
        ("\\{1, 2\\}", "\\boxed{\\{2, 1\\}}", 1),
        ("\\left( 3, \\frac{\\pi}{2} \\right)", "\\boxed{(3, \\pi/2)}", 1),
        (
            "\\boxed{\\begin{pmatrix} 1/2 \\\\\n 2 \\end{pmatrix}}",
            "\\boxed{\\begin{pmatrix} 0.5 \\\\ 2 \\end{pmatrix}}",
            1,
        ),
        ("7", "\\boxed{7 x^2}", 0),
        ("7", "\\boxed{7 ab}", 0),
        ("7", "#### 7 million", 0),
        ("7", "\\boxed{7 \\text{ Million}}", 0),
        ("7", "#### 7 is wrong, it is 8", 0),
        ("7", "#### 7 or more", 0),
        ("7", "#### 7 and a half", 0),
        ("7", "\\boxed{3 \\quad 4}", 0),
        ("7", "\\boxed{8} or \\boxed{7}", 0),
        ("7", "<think>\\boxed{7}</think>\n#### 9", 0),
        ("7", "\\boxed{7}\nNo.\n#### 9", 0),
        ("7 cm", "#### 7 m", 0),
        ("1e-8", "#### 0.00000002", 0),
        ("45^\\circ,135^\\circ", "#### 45135", 0),
        ("52_8", "\\boxed{52_9}", 0),
        ("4:30", "#### 2:15", 0),
        ("7", "#### 1E999999999", 0),
        ("east", "#### seat", 0),
        ("72", "#### 72 to be exact", 0),
        ("1/2", "#### 1 / 2", 1),
        ("72", "#### 720", 0),
        ("72", "#### 72 or 73", 0),
        ("3", "\\boxed{3 \\text{ and } -5}", 0),
        ("2", "\\boxed{2 x + 1}", 0),
        ("2", "\\boxed{x <= 2}", 0),
        ("2", "\\boxed{x != 2}", 0),
        ("5.5", "#### 1 1/2", 0),
        ("72", "#### -72", 0),
        ("72", "#### 72.5", 0),
        ("72", "#### 72,5", 0),
        ("72", "#### 72 + 1", 0),
        ("72", "#### 72/0", 0),
        ("2", "\\boxed{2\\sqrt{3}}", 0),
        ("2", "\\boxed{2x}", 0),
        ("2", "\\boxed{2, 3}", 0),
        ("21/2", "\\boxed{2\\frac{1}{2}}", 0),
    ],
)
def test_answers_are_compared_by_value(reference, completion, expected):
    score = score_text(reference, completion)
    assert score.value == expected and score.status is ScoreStatus.SCORED


@pytest.mark.parametrize(
    "completion",
    [
        "It is 72.",
        "\\boxed{72",
        "#### ",
        "\\boxed{}",
        "<think>\\boxed{72}",
        "\\boxed{72}</think>I cannot say.",
    ],
)
def test_a_completion_without_an_answer_is_unparsed(completion):
    assert score_text("72", completion) == Score(0.0, ScoreStatus.UNPARSED)


@settings(deadline=None)
@given(st.sampled_from(["", "#### ", "\\boxed{"]), st.text("0123456789²٣,./-' \\{}$frac\n"))
def test_any_completion_gets_a_score(prefix, text):
    assert score_text("72", prefix + text).value in (0, 1)


def test_math_verify_accepts_equivalent_expressions():
    assert score_text("\\sqrt{2}", "\\boxed{2^{1/2}}") == Score(1.0, is_reproducible=False)
    assert score_text("\\sqrt{2}", "\\boxed{2}") == Score(0.0, is_reproducible=False)
    assert score_text("\\sqrt{2}", "#### \\frac{{^").value == 0
    assert score_text("\\sqrt{2}", "\\boxed{2^{1/2}}", use_math_verify=False) == Score(0.0)
    assert score_text("2", "#### 3") == Score(0.0, is_reproducible=True)


def test_a_file_in_the_form_of_math_loads_without_its_unanswered_rows(tmp_path, caplog):
    solutions = ["So\n$\\boxed{-2,1}$.", "There are $\\boxed{}$ primes.", "Thus\n$\\boxed 2$."]
    path = write_rows(tmp_path / "math.jsonl", [{"problem": "?", "solution": s} for s in solutions])
    problems = MathEnvironment(path).load_problems()
    assert [problem.reference["answer"] for problem in problems] == ["-2,1", "2"]
    assert "math.jsonl:2: the solution's last \\boxed is empty" in caplog.text
    assert "'-2,1' are read as lists" in caplog.text


def test_reward_model_hides_a_field_only_with_its_ground_truth(tmp_path):
    rows = [
        {
            "question": "a",
            "ground_truth": "1",
            "answer": "9",
            "reward_model": {"ground_truth": None},
        },
        {"question": "b", "answer": "2", "reward_model": {"answer": "exact match"}},
    ]
    problems = MathEnvironment(write_rows(tmp_path / "train.jsonl", rows)).load_problems()
    assert [problem.reference["answer"] for problem in problems] == ["1", "2"]


def test_parquet_with_a_repeated_column_is_refused(tmp_path):
    table = pyarrow.table([["a"], ["1"], ["2"]], names=["question", "answer", "answer"])
    pyarrow.parquet.write_table(table, tmp_path / "train.parquet")
    with pytest.raises(ProblemFileError, match="several columns 'answer'"):
        MathEnvironment(str(tmp_path / "train.parquet")).load_problems()


def test_a_float32_answer_is_the_number_that_was_written(tmp_path):
    answers = pyarrow.array([2.4], pyarrow.float32())
    nested = pyarrow.StructArray.from_arrays([answers], ["ground_truth"])
    for columns in ({"answer": answers}, {"reward_model": nested}):
        pyarrow.parquet.write_table(
            pyarrow.table({"question": ["a"], **columns}), tmp_path / "rows"
        )
        [problem] = MathEnvironment(str(tmp_path / "rows")).load_problems()
        assert problem.reference["answer"] == "2.4"


def test_a_reward_of_weight_0_is_neither_loaded_nor_called(tmp_path):
    path = write_rows(tmp_path / "train.jsonl", ROWS)
    environment = MathEnvironment(path, rewards={"correctness": 1, "uninstalled": 0})
    problem = environment.load_problems()[0]
    assert problem.reference["columns"] == ROWS[0]
    assert environment.score_completion(problem, "#### 1250").value == 1


def test_only_processor_time_counts_toward_the_timeout(monkeypatch):
    from rollex.environments.math_problems import expressions

    monkeypatch.setattr(expressions, "_compare_terms", lambda *_: time.sleep(1.5) or True)
    assert expressions.compare_expressions(["x"], ["x"], timeout_s=1)
    monkeypatch.undo()
    monkeypatch.setattr("rollex.environments.math_problems.comparison._COMPARISON_TIMEOUT_S", 1)
    score = score_text("\\sqrt{2}", "\\boxed{9^{9^{9^9}}}")
    assert score == Score(0.0, ScoreStatus.TIMEOUT, is_reproducible=False)


def test_options_cannot_name_code_that_no_package_registered():
    with pytest.raises(PluginError, match=r"'builtins:print' of rollex\.rewards is not installed"):
        MathEnvironment("unused", rewards={"builtins:print": 1})


def test_reward_functions_are_called_as_in_trl(tmp_path, monkeypatch):
    calls = []
    functions = {"record": lambda **values: calls.append(values) or [2], "skip": lambda **_: [None]}
    monkeypatch.setattr(
        "rollex.environments.math_problems.environment.load_entry_point",
        lambda group, name: functions[name],
    )
    messages = [{"role": "user", "content": "1+1?"}]
    rows = [{"prompt": "1+1?", "answer": 2, "level": 3}, {"prompt": messages, "answer": 3}]
    path = write_rows(tmp_path / "train.jsonl", rows)
    weights = {"correctness": 1, "record": 0.25, "skip": 9}
    environment = MathEnvironment(path, instruction="", rewards=weights)
    problems = environment.load_problems()
    assert [environment.score_completion(problem, "#### 2").value for problem in problems] == [
        1.5,
        0.5,
    ]
    reply = [{"role": "assistant", "content": "#### 2"}]
    assert calls == [
        {"prompts": ["1+1?"], "completions": ["#### 2"], "answer": [2], "level": [3]},
        {"prompts": [messages], "completions": [reply], "answer": [3]},
    ]
    assert not environment.is_deterministic
    with pytest.raises(ValueError, match="every reward function returned None"):
        MathEnvironment(path, rewards={"skip": 1}).score_completion(problems[0], "")


@pytest.mark.parametrize("column_type", [pyarrow.timestamp("ns", "UTC"), pyarrow.duration("ns")])
def test_parquet_may_have_a_column_of_nanoseconds(tmp_path, column_type):
    columns = {"question": ["a"], "answer": ["1"], "time": pyarrow.array([1234567], column_type)}
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "rows")
    [problem] = MathEnvironment(str(tmp_path / "rows")).load_problems()
    assert problem.reference["answer"] == "1"


def test_a_sentence_in_the_solution_field_is_no_reference(tmp_path, caplog):
    solutions = [
        "Adding both numbers gives a total of 7.",
        "Therefore, she has 42 apples left.",
        r"It is $\framebox{8}$.",
        "9",
        "no solution",
        "Red, green, and blue.",
    ]
    path = write_rows(tmp_path / "math.jsonl", [{"problem": "?", "solution": s} for s in solutions])
    problems = MathEnvironment(path).load_problems()
    answers = [problem.reference["answer"] for problem in problems]
    assert answers == ["8", "9", "no solution", "Red, green, and blue."]
    assert "is prose" in caplog.text


def test_a_column_that_cannot_be_stored_is_refused_with_its_line(tmp_path):
    path = write_rows(tmp_path / "train.jsonl", [ROWS[0], {**ROWS[0], "hash": 2**64}])
    with pytest.raises(ProblemFileError, match=r"2: .*over 64 bits"):
        MathEnvironment(path, rewards={"correctness": 1, "other": 0}).load_problems()


def test_a_solution_may_be_a_labeled_answer(tmp_path):
    path = write_rows(tmp_path / "math.jsonl", [{"problem": "?", "solution": "The answer is 42."}])
    assert MathEnvironment(path).load_problems()[0].reference["answer"] == "42"
