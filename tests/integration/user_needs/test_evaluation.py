"""An operator evaluates versions, and lists and exports samples, on real processes."""

import json
import signal
import statistics
import subprocess

import msgspec
import pytest

from rollex import TrainerState, connect_learner
from rollex.admin.evaluation.directory import Inputs, SampleKey
from rollex.cluster.local.supervisor import ROLLEX_COMMAND
from rollex.execution.episodes import build_request, generate_episodes
from rollex.policies import load_policy
from rollex.policies.int8.probe import create_seeded_weights
from rollex.policies.interface import GenerationRequest
from rollex.policies.transformer.tensors import build_fixed_weights
from rollex.protocol.manifests import Weights
from rollex.protocol.queries import GetRun, GetStatus
from rollex.protocol.run import PluginSpec, SamplingParameters
from rollex.protocol.seeds import build_position_seeds
from rollex.weights.parallel import compute_weights_hash
from tests.integration.learner.test_tools import build_math_environment
from tests.integration.user_needs.test_task_changes import train_until
from tests.support.cluster import (
    build_trainer_state,
    open_cluster,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
    wait_for_status,
)
from tests.support.exports import read_parquet_export
from tests.support.int8_models import write_model, write_seeded_model
from tests.support.plugins import install_plugins
from tests.support.problems import write_rows
from tests.support.waiting import wait_until

COMPLETIONS = ["#### 1", "#### 2", '=1+1 "é"\n\x1b?', "007"]


@pytest.fixture(autouse=True)
def prepare_directory(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    monkeypatch.chdir(tmp_path)


def read_rows(path):
    return [json.loads(line) for line in path.read_bytes().splitlines()]


async def evaluate_set(cluster, *arguments, exit_code=0):
    """Return the results and the exported rows."""
    flags = ["--cores=1", "--config", cluster.directory]
    results = await run_rollex_json("eval", "run", *arguments, *flags, exit_code=exit_code)
    await run_rollex("eval", "export", results["directory"], path := cluster.directory / "e.jsonl")
    return results, read_rows(path)


def build_scripted_run(tmp_path):
    def build_set(name):
        rows = [{"question": f"{name} {index}", "answer": index} for index in range(1, 4)]
        rewards = {"correctness": 0.5, "characters": 0.25}
        path = write_rows(tmp_path / f"{name}.jsonl", rows)
        return {"name": "math", "options": {"path": path, "rewards": rewards}}

    sets = {"exam": build_set("exam") | {"is_held_out": True}, "train": build_set("train")}
    return {
        "run.policy": {"name": "scripted", "options": {"completions": COMPLETIONS}},
        "run.environment": {"name": "mix", "options": sets},
    }


def compute_components(prompt, completion):
    is_correct = completion == f"#### {prompt.split()[1]}"
    return {"correctness": float(is_correct), "characters": len(completion)}


async def test_figures_and_exports_follow_from_the_samples(tmp_path, monkeypatch):
    async with open_cluster(tmp_path / "cluster", **build_scripted_run(tmp_path)) as cluster:
        await train_steps(cluster.directory, 0)
        flags, arguments = ["--config", cluster.directory], ["exam", "--samples-per-problem=8"]
        for wrong, message in [
            (["quiz"], "there is no set 'quiz'; the run has exam, train"),
            (["exam", "--version=7"], "version 7 has no kept checkpoint"),
            (["exam", "--temperature=-1"], "the sampling parameters are invalid"),
            (["exam", "--temperature=0"], "--temperature 0 needs top_p"),
        ]:
            result = await run_rollex("eval", "run", *wrong, *flags, exit_code=None)
            assert result.returncode
            assert message in result.stderr
        assert not (tmp_path / "rollex-evaluations").exists()

        with monkeypatch.context() as patch:
            patch.setenv("FAULTY_REWARD", "1")
            failed, _ = await evaluate_set(cluster, *arguments, exit_code=1)
        await run_rollex("run", "change", "set_options.exam.rewards.characters=9", *flags)
        results, rows = await evaluate_set(cluster, *arguments)
        assert not (await cluster.ledger.query(GetStatus())).last_sample_id

    assert failed["directory"] == results["directory"]
    assert failed["failed_count"] == sum("?" in row["completion"] for row in rows) > 0
    assert "planted" in failed["first_error"]
    assert (results["coverage"], results["is_held_out"]) == (1, True)
    keys = [(row["problem_index"], row["sample_index"]) for row in rows]
    assert keys == [(problem, index) for problem in range(3) for index in range(8)]
    for row in rows:
        assert row["completion"] == COMPLETIONS[row["seed"] % 4]
        components = compute_components(row["prompt"], row["completion"])
        assert row["reward_components"] == components
        assert row["reward"] == components["correctness"] / 2 + components["characters"] / 4
        assert row["is_correct"] == components["correctness"]
    scores = results["scores"]
    assert scores["avg_at_k"] == statistics.mean(row["is_correct"] for row in rows) > 0
    assert scores["pass_at_k"]["8"] == 2 / 3
    shown = (await run_rollex("eval", "show", results["directory"])).stdout
    assert ["pass@8", "66.67%"] in [line.split() for line in shown.splitlines()]
    await run_rollex("eval", "export", results["directory"], tmp_path / "rows.parquet")
    assert read_parquet_export("rows.parquet") == rows


async def test_killed_evaluation_resumes_after_its_version_is_deleted(tmp_path):
    gate_path, output_directory = tmp_path / "gate", tmp_path / "killed"
    policy = {"name": "paced", "options": {"gate_path": str(gate_path)}}
    async with (
        open_cluster(tmp_path / "cluster", **{"run.policy": policy}) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        flags = ["--config", cluster.directory]
        await client.open_session(lambda: build_trainer_state(0))
        await client.publish_version(build_trainer_state(1))
        options = {"problem_count": 9}
        await client.add_problem_set("exam", name="scaled", options=options, weight=0)
        arguments = ["exam", "--version=1", "--max-tokens=40", "--samples-per-problem=4"]
        expected, expected_rows = await evaluate_set(cluster, *arguments)
        assert max(row["token_count"] for row in expected_rows) == 40
        _, other_rows = await evaluate_set(cluster, *arguments, "--seed=1")
        assert len({row["seed"] for row in expected_rows + other_rows}) == 72

        arguments.append(f"--output={output_directory}")
        await evaluate_set(cluster, *arguments, "--samples-per-problem=1")
        gate_path.touch()
        command = [*ROLLEX_COMMAND, "eval", "run", *arguments, "--cores=1", *map(str, flags)]
        with subprocess.Popen(command) as process:
            try:
                await wait_until((tmp_path / "gate.ids").exists)
                result = await run_rollex("eval", "run", *arguments, *flags, exit_code=1)
                assert "in use by another rollex process" in result.stderr
            finally:
                process.send_signal(signal.SIGKILL)
        gate_path.unlink()
        partial = await run_rollex_json("eval", "show", output_directory, exit_code=1)
        assert (partial["scored_count"], partial["scores"]) == (9, None)

        while any(
            a.version <= 1 for a in (await cluster.ledger.query(GetRun())).manifest.artifacts
        ):
            state = build_trainer_state(client.step + 1)
            await client.publish_version(state)
        await run_rollex("eval", "run", *arguments[:-1], "--seed=2", *flags, exit_code=1)
        results, rows = await evaluate_set(cluster, *arguments)
    assert (results["scores"], rows) == (expected["scores"], expected_rows)
    assert not (output_directory / "weights.safetensors").exists()


async def test_large_references_and_added_sets(tmp_path):
    async with open_cluster(tmp_path / "run", **{"run.environment": {"name": "large"}}) as cluster:
        await train_steps(cluster.directory, 0)
        values = ["added", "large", "first_number=101", "scale=2", "--held-out", "--weight=0"]
        _, rows = await evaluate_set(cluster, "initial")
        assert [row["reward"] for row in rows] == [*range(1, 41)]
        await run_rollex("run", "add-set", *values, "--config", cluster.directory)
        results, rows = await evaluate_set(cluster, "added", "--pass-reward=262")
    assert [row["reward"] for row in rows] == [*range(202, 282, 2)]
    assert results["scores"]["avg_at_k"] == 0.25


async def test_builtin_transformer_is_independent_of_the_core_count(tmp_path):
    environment = {"name": "arithmetic", "options": {"problem_count": 50}}
    settings = {"run.policy": {"name": "transformer"}, "run.environment": environment}
    async with (
        open_cluster(tmp_path / "cluster", **settings) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        await client.open_session(lambda: TrainerState(build_fixed_weights().buffer, b"0"))
        _, rows = await evaluate_set(cluster, "initial", "--samples-per-problem=3")
        flags = ["--cores=2", "--output=two", "--config", cluster.directory]
        await run_rollex("eval", "run", "initial", "--samples-per-problem=3", *flags)
    await run_rollex("eval", "export", "two", "two.jsonl")
    assert read_rows(tmp_path / "two.jsonl") == rows
    assert len({row["completion"] for row in rows}) > 50


async def test_int8_episodes_equal_those_of_the_policy(tmp_path):
    pytest.importorskip("transformers")
    settings = {
        "run.policy": {"name": "int8", "options": {"model": write_model(tmp_path / "model")}},
        "run.environment": build_math_environment(tmp_path),
        "verifier.core_count": 1,
    }
    async with (
        open_cluster(tmp_path / "cluster", **settings) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        policy = load_policy(client.settings.policy)
        weights = create_seeded_weights(policy.architecture, 0)
        await client.open_session(lambda: TrainerState(weights.buffer, b"0"))
        (tmp_path / "model").rename(tmp_path / "moved")
        arguments = ["initial", "--max-tokens=24", "--samples-per-problem=4"]
        results, rows = await evaluate_set(cluster, *arguments)
        problems = [client.problems[row["problem_index"]] for row in rows]
    inputs, requests = msgspec.convert(results["inputs"], Inputs), []
    for row, problem in zip(rows, problems, strict=True):
        seed, key = inputs.derive_seeds(SampleKey(row["problem_index"], row["sample_index"]))
        seeds = build_position_seeds(seed, key)
        requests.append(build_request(problem, seed, SamplingParameters(24), seeds))
    expected = generate_episodes(policy, weights, problems, requests)
    assert [row["token_ids"] for row in rows] == [
        g.build_transcript()[0].tolist() for g in expected
    ]
    assert any(row["observation_starts"] for row in rows)
    truncated_share = statistics.mean(each.finish_reason == "length" for each in expected)
    assert 0 < results["scores"]["truncated_share"] == truncated_share < 1


@pytest.mark.parametrize("policy_name", ["int8", "huggingface"])
async def test_greedy_evaluation_uses_the_chat_template_options(tmp_path, policy_name):
    model_directory = write_seeded_model(tmp_path / "model", initializer_range=0.15)
    template = "{{ messages[0].content }} {{ suffix }}"
    (model_directory / "chat_template.jinja").write_text(template)
    options = {"model": str(model_directory), "chat_template_kwargs": {"suffix": "x y z"}}
    rows = [{"prompt": [{"role": "user", "content": "a b"}], "answer": "2"}]
    settings = {
        "run.policy": {"name": policy_name, "options": options},
        "run.environment": {
            "name": "math",
            "options": {"path": write_rows(tmp_path / "p.jsonl", rows)},
        },
        "verifier.core_count": 1,
    }
    transformers = pytest.importorskip("transformers")
    model = transformers.AutoModelForCausalLM.from_pretrained(model_directory)
    async with (
        open_cluster(tmp_path / "cluster", **settings) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        buffer = load_policy(client.settings.policy).export_weights(model)
        await client.open_session(lambda: TrainerState(buffer, b"0"))
        arguments = ["initial", "--temperature=0", "--max-tokens=8", "--samples-per-problem=3"]
        _, rows = await evaluate_set(cluster, *arguments)
        prompt = client.problems[0].prompt

    def generate_tokens(suffix):
        spec = PluginSpec(policy_name, options | {"chat_template_kwargs": {"suffix": suffix}})
        request = GenerationRequest(prompt, 0, SamplingParameters(8, top_p=1e-9))
        weights = Weights(0, compute_weights_hash(buffer), buffer)
        return load_policy(spec).generate_tokens(weights, [request])[0].token_ids.tolist()

    assert [row["token_ids"] for row in rows] == [generate_tokens("x y z")] * 3
    assert generate_tokens("x y z") != generate_tokens("")


async def test_samples_have_their_set_status_and_components(tmp_path):
    settings = build_scripted_run(tmp_path)
    async with (
        open_cluster(tmp_path / "cluster", **settings) as cluster,
        connect_learner(cluster.directory) as client,
    ):
        flags = ["--config", cluster.directory]
        await client.open_session(lambda: build_trainer_state(0))
        for account in ("ana", "ben"):
            await start_worker(cluster, "laptop", account)
        samples = await train_until(
            client, lambda new: len(new) > 40 and len({s.record.worker_id for s in new}) == 2
        )
        await wait_for_status(cluster, lambda status: status.totals.held_out_counts)
        for sample in samples:
            completion = COMPLETIONS[sample.record.seed % 4]
            assert sample.set_name == "train"
            assert sample.score_status == ("scored" if "#" in completion else "unparsed")
            assert sample.reward_components == compute_components(sample.problem.prompt, completion)

        await run_rollex("export", "train.out.jsonl", *flags)
        rows = {row["sample_id"]: row for row in read_rows(tmp_path / "train.out.jsonl")}
        assert {
            key: (row["set_name"], row["score_status"], row["reward_components"])
            for key, row in rows.items()
        } == {
            s.record.sample_id: (s.set_name, s.score_status, s.reward_components) for s in samples
        }
        await run_rollex("export", "exam.out.jsonl", "--held-out", *flags)
        held_out = read_rows(tmp_path / "exam.out.jsonl")
        assert {(row["set_name"], row["state"]) for row in held_out} == {("exam", "evaluated")}
        assert all(row["completion"] == COMPLETIONS[row["seed"] % 4] for row in held_out)
        shown = await run_rollex_json("sample", "show", held_out[0]["sample_id"], *flags)
        assert shown | {"format": 1} == held_out[0]

        record = next(each.record for each in samples if each.record.reward == 1.5)
        for filters, is_match in [
            ([f"--version={record.version}"], lambda row: row["version"] == record.version),
            ([f"--worker={record.worker_id}"], lambda row: row["worker_id"] == record.worker_id),
            (["--min-reward=1.5", "--max-reward=1.5"], lambda row: row["reward"] == 1.5),
            (["--set=exam"], lambda _: False),
        ]:
            arguments = [*filters, "--state=consumed", "--limit=100000", *flags]
            listed = await run_rollex_json("sample", "list", *arguments)
            expected_ids = sorted((key for key in rows if is_match(rows[key])), reverse=True)
            assert [each["sample_id"] for each in listed] == expected_ids
        table = await run_rollex("sample", "list", "--state=consumed", "--limit=2", *flags)
        assert [line.split()[0] for line in table.stdout.splitlines()[:2]] == [
            "SAMPLE",
            str(max(rows)),
        ]
        assert len(table.stdout.splitlines()) == 3


async def test_defaults_are_the_sampling_in_effect_unless_an_evaluation_is_resumed(tmp_path):
    async with open_cluster(tmp_path / "cluster", **build_scripted_run(tmp_path)) as cluster:
        await train_steps(cluster.directory, 0)
        first, _ = await evaluate_set(cluster, "exam")
        await run_rollex("run", "change", "max_tokens=7", "--config", cluster.directory)
        async with connect_learner(cluster.directory) as client:
            await client.open_session(lambda: build_trainer_state(0))
            await client.publish_version(build_trainer_state(1))
        second, _ = await evaluate_set(cluster, "exam")
        resumed, _ = await evaluate_set(
            cluster, "exam", "--version=0", "--output", first["directory"]
        )
    assert second["inputs"]["sampling"]["max_tokens"] == 7
    assert resumed["inputs"] == first["inputs"]
