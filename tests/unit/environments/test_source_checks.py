"""Checks of the problems' source files: edits, and overlap with a held-out set."""

from types import SimpleNamespace

import pytest

from rollex.environments import references
from rollex.environments.mix import MixEnvironment
from rollex.learner.problems import load_problems, reload_problems, store_problems
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.errors import ConfigError
from rollex.protocol.run import PluginSpec
from rollex.weights.cache.sources import BlobSource
from tests.support.known_issues import mark_known_issue
from tests.support.problems import write_rows

ROWS = [{"prompt": f"What is {n} + 1?", "answer": n + 1} for n in range(3)]


@pytest.mark.parametrize(
    "has_reference_file",
    [False, pytest.param(True, marks=mark_known_issue("bug 494: the file is not read again"))],
)
async def test_a_restart_notices_an_edited_file(tmp_path, monkeypatch, has_reference_file):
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
    run = SimpleNamespace(problems=files.problems, references=files.references)
    if await reload_problems(spec, run, BlobSource(get_blobs)) != problems.listed:
        pytest.fail("the unchanged file gave other problems")
    write_rows(tmp_path / "train", [*ROWS, {"prompt": "What is 9 + 9?", "answer": 18}])
    assert await reload_problems(spec, run, BlobSource(get_blobs)) != problems.listed


@pytest.mark.parametrize(
    "separator",
    ["\n", pytest.param(" ", marks=mark_known_issue("bug 498: only whole lines are a template"))],
)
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
