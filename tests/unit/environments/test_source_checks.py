"""Checks of the problems' source files: edits, and overlap with a held-out set."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollex.environments import references
from rollex.environments.mix import MixEnvironment, check_held_out_sets
from rollex.learner.problems import check_problems, load_problems, reload_problems, store_problems
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.errors import ConfigError, RefusedError
from rollex.protocol.records import Run
from rollex.protocol.run import PluginSpec, Problem, ProblemSet, encode_problems
from rollex.weights.cache.sources import BlobSource
from tests.support.known_issues import mark_known_issue
from tests.support.problems import write_rows

ROWS = [{"prompt": f"What is {n} + 1?", "answer": n + 1} for n in range(3)]


async def is_restart_refused(spec, run, source):
    try:
        check_problems(await reload_problems(spec, run, source), run)
    except RefusedError:
        return True
    return False


@pytest.mark.parametrize(
    ("has_reference_file", "has_digests"),
    [
        (False, False),
        (True, True),
        pytest.param(True, False, marks=mark_known_issue("bug 494: 0.7.0 stored no digest")),
    ],
)
async def test_a_restart_notices_an_edited_file(
    tmp_path, monkeypatch, has_reference_file, has_digests
):
    if has_reference_file:
        monkeypatch.setattr(references, "MAX_INLINE_TOTAL_BYTES", 0)
        monkeypatch.setattr(references, "MAX_SMALL_REFERENCE_BYTES", 0)
    blobs = {}

    async def put_blobs(chunks):
        blobs.update({compute_digest(chunk): chunk for chunk in chunks})
        return Upload([], [])

    async def get_blobs(digests, max_blob_bytes):
        return [blobs[digest] for digest in digests]

    spec = PluginSpec("math", {"path": write_rows(tmp_path / "train", ROWS)})
    problems = load_problems(spec)
    uploader = SimpleNamespace(put_public=put_blobs, put_private=put_blobs)
    files = await store_problems(uploader, problems, is_private=False)
    problems_hash = compute_digest(encode_problems(problems.listed))
    run = Run(None, files.problems, problems_hash, len(problems), references=files.references)
    if has_digests:
        run = replace(run, source_digests=problems.source_digests)
    if await reload_problems(spec, run, BlobSource(get_blobs)) != problems.listed:
        pytest.fail("the unchanged file gave other problems")
    write_rows(tmp_path / "train", [*ROWS, {"prompt": "What is 9 + 9?", "answer": 18}])
    assert await is_restart_refused(spec, run, BlobSource(get_blobs))


@pytest.mark.parametrize("separator", ["\n", " "])
def test_a_held_out_question_is_found_after_an_instruction(tmp_path, separator):
    copies = [row | {"prompt": f"Solve this problem.{separator}{row['prompt']}"} for row in ROWS]
    options = {"path": write_rows(tmp_path / "exam", copies)}
    mix = MixEnvironment(
        exam={"name": "math", "options": options, "is_held_out": True},
        train={"name": "math", "options": {"path": write_rows(tmp_path / "train", ROWS)}},
    )
    problems, message = mix.load_problems(), ""
    try:
        mix.describe_sets(problems)
    except ConfigError as error:
        message = str(error)
    assert "shares a prompt" in message


def build_problems(template, numbers, compute_answer):
    return [Problem(template.format(n), {"answer": str(compute_answer(n))}) for n in numbers]


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(
    ("template", "numbers", "compute_answer", "is_refused"),
    [
        ("[INST] Tom has {} cats. Double it. [/INST]", [3, 70], lambda n: 2 * n, True),
        ("Solve: Tom has {} cats. Double it.", [70, 80], lambda n: 2 * n, False),
        ("Tom has {} cats. What is twice that?", range(5), lambda n: 2 * n, True),
        ("Tom has {} cats. Square it.", range(5), lambda n: n * n, False),
        ("Tom has {} cats. Square it.", [0, 2], lambda n: n * n, False),
        ("Tom has {} cats. Double it. Square that.", range(3), lambda n: 4 * n * n, False),
        ("Tom has {} cats. Double it, up to 8.", range(9), lambda n: min(2 * n, 8), False),
    ],
)
def test_an_affix_is_a_template_unless_it_changes_the_task(
    template, numbers, compute_answer, is_refused, is_reversed
):
    groups = [
        build_problems("Tom has {} cats. Double it.", range(10), lambda n: 2 * n),
        build_problems(template, numbers, compute_answer),
    ][:: -1 if is_reversed else 1]
    sets = [ProblemSet(f"set{i}", len(each), 1.0, bool(i)) for i, each in enumerate(groups)]
    with pytest.raises(ConfigError, match="'set1' shares") if is_refused else nullcontext():
        check_held_out_sets(sets, [*groups[0], *groups[1]])


@pytest.mark.parametrize("template", ["Solve this. {}", "{} Use a box.", "Q: {} A:"])
def test_one_training_question_is_found_among_questions_of_one_form(template):
    training = [Problem("What is 2 + 2?", "4"), Problem("Name a prime.", "2")]
    held_out = [Problem(template.format(f"What is {n} + 2?"), str(n + 2)) for n in (2, 3)]
    sets = [ProblemSet("train", 2, 1.0, False), ProblemSet("exam", 2, 1.0, True)]
    with pytest.raises(ConfigError, match="shares a prompt"):
        check_held_out_sets(sets, training + held_out)


@pytest.mark.parametrize("operand", ["10{:02}", "1,0{:02}", "-{}", "100 + {}", "{}.0e0"])
@pytest.mark.parametrize(
    "template", ["What remains when the square of {} is divided by 5?", "The square of side {} cm"]
)
def test_an_affix_does_not_include_part_of_an_operand(template, operand):
    problems = build_problems(template, range(100), lambda n: n * n % 5)
    problems += build_problems(template.format(operand), range(1, 51), lambda n: n * n % 5)
    sets = [ProblemSet("train", 100, 1.0, False), ProblemSet("exam", 50, 1.0, True)]
    assert check_held_out_sets(sets, problems) is None


@mark_known_issue("bug 498: one equal answer does not show that two affixes state the same task")
def test_one_question_is_found_between_two_instructions():
    problems = build_problems("Solve this. What is {} + 2?", [1, 2], lambda n: n + 2)
    problems += build_problems("What is {} + 2? Use a box.", [2, 3], lambda n: n + 2)
    sets, message = [ProblemSet("train", 2, 1.0, False), ProblemSet("exam", 2, 1.0, True)], ""
    try:
        check_held_out_sets(sets, problems)
    except ConfigError as error:
        message = str(error)
    assert "shares a prompt" in message
