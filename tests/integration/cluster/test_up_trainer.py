"""`make demo-llm` with a tiny seeded model. It runs only with the `huggingface` extra."""

import shlex
from pathlib import Path

import pytest
import tokenizers

from rollex import connect_learner
from rollex.policies.int8.cpu import list_instruction_sets
from tests.integration.cluster.test_up import find_child, start_up
from tests.support.cluster import is_running, run_rollex, run_rollex_json
from tests.support.int8_models import write_seeded_model
from tests.support.problems import write_rows
from tests.support.scenario import WAIT_TIMEOUT_S, poll_until
from tests.support.waiting import wait_until

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples"
# Each token is a whole answer, and ends a sample with the example's stop string.
ANSWERS = [f"#### {index % 8}{' ' * (index // 8)}\n" for index in range(31)]


def write_answering_model(directory):
    write_seeded_model(directory, vocab_size=len(ANSWERS) + 1)
    vocabulary = {word: index for index, word in enumerate(["end", *ANSWERS])}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, ANSWERS[0]))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer.save(str(directory / "tokenizer.json"))
    return directory


async def wait_for_text(path, text):
    await wait_until(lambda: text in path.read_text(), WAIT_TIMEOUT_S)


async def test_example_learns_bans_stale_weights_and_resumes(tmp_path, monkeypatch):
    model_directory, directory = write_answering_model(tmp_path / "model"), tmp_path / "run"
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    (tmp_path / "demo-llm").mkdir()
    for name, counts in (("train", range(1, 9)), ("held-out", range(9, 12))):
        rows = [{"question": "a " * count, "answer": 3} for count in counts]
        write_rows(tmp_path / "demo-llm" / f"{name}.jsonl", rows)
    flags = [f"--config={EXAMPLE_DIRECTORY / 'word_problems.toml'}", f"--model={model_directory}"]

    def build_trainer_flag(until_version):
        options = ["--held-out=demo-llm/held-out.jsonl", "--learning-rate=0.002"]
        words = [
            str(EXAMPLE_DIRECTORY / "train_huggingface.py"),
            *options,
            f"--until-version={until_version}",
        ]
        return f"--trainer={shlex.join(words)}"

    # As the only worker, the cheat must supply samples of versions after its first.
    cheat_flags = ["--workers=0", "--cheat=stale-weights", build_trainer_flag(10**6)]
    async with start_up(directory, *flags, *cheat_flags) as process:
        [ban] = await poll_until(lambda: run_rollex_json("ban", "list", "--data-dir", directory))
        assert (ban["cause"], ban["version"] > 0) == ("generation_mismatch", True)
        trainer = find_child(process, "--learning-rate=0.002")
        process.kill()
        await wait_until(lambda: not is_running(trainer))

    async with start_up(directory, "--no-learner", "--mix-backends"):
        for index, name in enumerate(list_instruction_sets()[:2]):
            await wait_for_text(directory / "logs" / f"worker-{index}.log", f"engine: cpu ({name})")

    flags += ["--data-dir", directory]
    last_version = ban["version"] + 12
    result = await run_rollex_json("up", *flags, "--mix-backends", build_trainer_flag(last_version))
    assert (result["version"], result["banned_worker_count"]) == (last_version, 1)
    assert (result["initial_accuracy"], result["final_accuracy"]) == (0, 1)
    assert result["consumed_count"] == 32 * result["version"]


async def test_fenced_example_is_not_restarted(tmp_path, monkeypatch):
    model_directory, directory = write_answering_model(tmp_path / "model"), tmp_path / "run"
    monkeypatch.chdir(tmp_path)
    (tmp_path / "demo-llm").mkdir()
    write_rows(tmp_path / "demo-llm" / "train.jsonl", [{"question": "a", "answer": 3}])
    trainer = shlex.join([str(EXAMPLE_DIRECTORY / "train_huggingface.py"), "--until-version=99"])
    flags = [f"--config={EXAMPLE_DIRECTORY / 'word_problems.toml'}", f"--model={model_directory}"]
    async with (
        start_up(directory, *flags, "--workers=0", f"--trainer={trainer}") as process,
        connect_learner(directory) as client,
    ):
        log_path = directory / "logs" / "trainer.log"

        async def fence_trainer():
            """The trainer opens its session only after it has created the run."""
            await client.open_session(None)
            return "fenced" in log_path.read_text()

        await poll_until(fence_trainer)
        await wait_for_text(tmp_path / "up.log", "stays stopped")
        await client.open_session(None)
        assert process.poll() is None


@pytest.mark.parametrize("command", ["", "'unclosed", "absent.py --flag", "absent-program"])
async def test_unusable_trainer_command_is_refused_before_any_start(tmp_path, command):
    directory = tmp_path / "run"
    result = await run_rollex("up", "--data-dir", directory, f"--trainer={command}", exit_code=2)
    assert "--trainer" in result.stderr
    assert not directory.exists()
