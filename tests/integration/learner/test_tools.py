"""Runs with tools, on real processes."""

import json

import pytest

from rollex import TrainerState, connect_learner
from rollex.cluster.local.supervisor import ROLLEX_COMMAND
from rollex.learner.deviations import measure_sample
from rollex.policies import load_policy
from rollex.protocol.queries import GetStatus
from tests.support.cluster import (
    find_worker_id,
    open_cluster,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
    wait_for_status,
)
from tests.support.int8_models import write_model
from tests.support.problems import write_rows

EPISODE_RUN = {
    "run.environment": {"name": "synthetic", "options": {"call_count": 2}},
    "run.sampling": {"max_tokens": 64},
}


def build_math_environment(tmp_path):
    rows = [{"question": f"a b {index}", "answer": "2"} for index in range(8)]
    # The tiny model writes single letters, so a call is the text between these.
    tool = {"name": "python", "options": {"delimiters": [" ", " c", "", " z"]}}
    path = write_rows(tmp_path / "train.jsonl", rows)
    return {"name": "math", "options": {"path": path, "instruction": "", "tool": tool}}


async def test_altered_tool_output_is_neither_trained_on_nor_banned(tmp_path):
    async with open_cluster(tmp_path, **EPISODE_RUN) as cluster:
        await train_steps(cluster.directory, 0)
        await start_worker(cluster, "cheat", "mallory", "alter-observation")
        await wait_for_status(cluster, lambda status: status.totals.undecided_rescore_count >= 4)
        await start_worker(cluster, "worker", "ana")
        samples = await train_steps(cluster.directory, 3)

        assert {each.record.worker_id for each in samples} == {await find_worker_id(cluster, "ana")}
        assert not (await cluster.ledger.query(GetStatus())).banned_worker_count
        assert {(each.record.token_count, each.completion_length) for each in samples} == {(48, 56)}
        assert {each.record.reward for each in samples} == {0, 1}
        flags, path = ["--config", cluster.directory], tmp_path / "samples.jsonl"
        await run_rollex("export", path, *flags)
        row = json.loads(path.read_text().splitlines()[0])
        assert (row["observation_starts"], row["observation_token_counts"]) == ([16, 36], [4, 4])
        assert row["log_probabilities"][16:20] == [0] * 4
        shown = await run_rollex_json("sample", "show", row["sample_id"], *flags)
        assert shown["token_ids"] == row["token_ids"]


async def test_false_score_of_an_episode_is_a_verifiable_ban(tmp_path):
    async with open_cluster(tmp_path, **EPISODE_RUN) as cluster:
        await train_steps(cluster.directory, 0)
        await start_worker(cluster, "cheat", "mallory", "fake-score")
        await wait_for_status(cluster, lambda status: status.banned_worker_count)
        worker_id = await find_worker_id(cluster, "mallory")
        await run_rollex("ban", "verify", worker_id, "--config", cluster.directory)


async def test_worker_that_runs_no_code_gets_only_the_other_sets(tmp_path):
    sets = {"plain": {"name": "synthetic"}, "tools": build_math_environment(tmp_path)}
    settings = {"run.environment": {"name": "mix", "options": sets}}
    async with open_cluster(tmp_path / "cluster", **settings) as cluster:
        await train_steps(cluster.directory, 0)
        flags, command = ["--no-run-code", "--cores=1"], [*ROLLEX_COMMAND, "worker"]
        cluster.add_worker("cautious", await cluster.create_invite("ana"), flags, command)
        cluster.start_process("cautious")
        samples = await train_steps(cluster.directory, 3)
        assert all(sample.problem.tool is None for sample in samples)
        assert not (await cluster.ledger.query(GetStatus())).worker_errors
        [log_path] = cluster.directory.rglob("cautious.log")
        assert "no problem that needs a tool, because tool 'python'" in log_path.read_text()
        doctor = ["doctor", f"--invite={await cluster.create_invite()}", "--data-dir"]
        assert "runs 'python'" in (await run_rollex(*doctor, tmp_path / "new")).stdout

        await start_worker(cluster, "worker", "bob")
        while not (episodes := [sample for sample in samples if sample.problem.tool]):
            samples = await train_steps(cluster.directory, 1)
        assert {each.record.worker_id for each in episodes} == {
            await find_worker_id(cluster, "bob")
        }


async def test_int8_episodes_pass_audits_and_the_screen(tmp_path):
    torch, transformers = pytest.importorskip("torch"), pytest.importorskip("transformers")
    settings = {
        "run.policy": {"name": "int8", "options": {"model": write_model(tmp_path / "model")}},
        "run.environment": build_math_environment(tmp_path),
        "run.sampling": {"max_tokens": 60},
        "run.verification.min_audit_rate": 1.0,
        "verifier.core_count": 1,
    }
    torch.manual_seed(0)
    config = transformers.AutoConfig.from_pretrained(tmp_path / "model", initializer_range=0.1)
    model, samples = transformers.AutoModelForCausalLM.from_config(config), []
    async with (
        open_cluster(tmp_path / "cluster", **settings) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        policy = load_policy(client.settings.policy)
        await client.open_session(lambda: TrainerState(policy.export_weights(model), b"0"))
        await start_worker(cluster, "worker", "ana")
        for _ in range(4):
            samples += [each async for batch in client.stream_batches() for each in batch.samples]
            await client.publish_version(TrainerState(policy.export_weights(model), b"0"))
        status = await cluster.ledger.query(GetStatus())
    assert not (status.banned_worker_count or status.totals.undecided_rescore_count)
    assert all(sample.record.is_reexecuted for sample in samples)
    episodes = [each for each in samples if each.completion_length > each.record.token_count]
    assert len(episodes) > 8
    for sample in episodes:
        prompt_ids = policy.encode_prompt(sample.problem.prompt)
        sequence = sample.build_sequence(prompt_ids, applies_loss_mask=True)
        logits = model(torch.tensor(sequence.input_ids)[None]).logits[0]
        assert measure_sample(policy, sample, logits).corrected_margin < 0.5
