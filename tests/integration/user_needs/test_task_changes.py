"""An operator and a trainer change the task while the same workers keep generating."""

import asyncio
import json
import signal
from collections import Counter

import pytest

from rollex import ConfigError, RefusedError, SamplingParameters, TrainerState, connect_learner
from rollex.cluster.local.processes import LocalCluster
from rollex.policies.transformer.tensors import build_fixed_weights
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.payloads import decode_payload
from rollex.protocol.queries import GetStatus
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    find_worker_id,
    open_cluster,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
    wait_for_status,
)
from tests.support.plugins import install_plugins
from tests.support.scenario import WAIT_TIMEOUT_S

LONG_POLICY = {"run.policy": {"name": "synthetic", "options": {"median_tokens": 100}}}


async def train_until(client, condition):
    """Publish versions until `condition` holds for the samples of this call, and return them."""
    samples = []
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while not samples or not condition(samples):
            samples += [s async for batch in client.stream_batches() for s in batch.samples]
            await client.publish_version(build_trainer_state(client.step + 1))
    return samples


def has_both_cells(samples):
    return {get_sample_cell_index(sample.record.sample_id) for sample in samples} == {0, 1}


async def test_every_group_keeps_its_settings_through_changes_in_two_cells(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    sets = {
        "hashes": {"name": "synthetic", "options": {"problem_count": 10}, "weight": 0},
        "lengths": {"name": "constant", "options": {"reward": 5}},
    }
    overrides = {"run.environment": {"name": "mix", "options": sets}, "run.group_size": 4}
    overrides |= LONG_POLICY | {"run.verification.min_audit_rate": 1.0}
    cluster = LocalCluster(tmp_path / "run", cell_count=2, overrides=SYNTHETIC_RUN | overrides)
    async with cluster, connect_learner(cluster.config_path) as client:
        flags = ["--config", cluster.directory]
        await client.open_session(lambda: build_trainer_state(0))
        for account in ("ana", "ben"):
            await start_worker(cluster, "laptop", account)
        samples = await train_until(client, has_both_cells)

        version = client.step + 2
        values = ["max_tokens=60", "temperature=0.5", "group_size=2", f"--from-version={version}"]
        values.append("set_options.lengths.reward=3")
        result = await run_rollex("run", "change", *values, *flags)
        assert f"from version {version}: max_tokens=60" in result.stdout
        samples += await train_until(client, lambda _: client.step == version)
        assert {sample.record.reward for sample in samples} == {5}
        samples += await train_until(
            client, lambda new: has_both_cells(s for s in new if s.record.reward == 3)
        )
        expected = {5: (SamplingParameters(), 23, 5), 3: (SamplingParameters(60, 0.5), 60, None)}
        for sample in samples:
            record, claimed_score = sample.record, decode_payload(sample.payload).score
            assert (record.sampling, record.token_count, claimed_score) == expected[record.reward]
            assert sample.advantage == 0
        changed = [sample.record for sample in samples if sample.record.reward == 3]
        assert max(Counter(record.group_id for record in changed).values()) == 2
        assert "max_tokens=60 temperature=0.5" in (await run_rollex("status", *flags)).stdout
        report = await run_rollex_json("sample", "show", changed[0].sample_id, *flags)
        assert (report["max_tokens"], report["temperature"]) == (60, 0.5)

        await client.set_problem_weights(dict.fromkeys(range(1, 10), 0))
        await client.change_task(set_weights={"hashes": 1, "lengths": 0})
        with pytest.raises(RefusedError, match="would have weight 0"):
            await client.set_problem_weights({0: 0})
        await client.open_session(None)
        samples = await train_until(
            client, lambda new: has_both_cells(s for s in new if s.record.reward == 1)
        )
        assert {s.record.problem_index for s in samples if s.record.reward <= 1} == {0}

        with pytest.raises(ConfigError, match="cannot change a mix"):
            await client.change_task(environment_options={"hashes": {"is_held_out": True}})
        first_index = len(client.problems)
        for _ in range(2):
            await client.add_problem_set("new", name="constant", options={"reward": 6}, weight=0)
        assert len(client.problems) == first_index + 1024
        await client.change_task(set_weights={"new": 9}, set_options={"new": {"reward": 7}})
        samples = await train_until(
            client, lambda new: has_both_cells(s for s in new if s.record.reward == 7)
        )
        assert all((s.record.reward == 7) == (s.problem.reference[0] == "new") for s in samples)
        for ledger in (cluster.ledger, cluster.clients.remote_cells[0].ledger):
            status = await ledger.query(GetStatus())
            assert status.ban_count == status.sample_counts["rejected"] == 0


async def test_operator_adds_training_and_held_out_sets_to_a_running_run(tmp_path):
    path = tmp_path / "sums.jsonl"
    async with (
        open_cluster(tmp_path / "run") as cluster,
        connect_learner(cluster.config_path) as client,
    ):

        async def add_set(name, question, *flags, exit_code=0):
            path.write_text(json.dumps({"question": question, "answer": "271828"}))
            arguments = [name, "math", f"path={path}", *flags, "--config", cluster.directory]
            result = await run_rollex("run", "add-set", *arguments, exit_code=exit_code)
            path.unlink()
            return result

        await client.open_session(lambda: build_trainer_state(0))
        await start_worker(cluster, "laptop", "ana")
        await train_until(client, bool)
        assert "initial=1.0 sums=1.0" in (await add_set("sums", "First?")).stdout
        await add_set("exam", "Second?", "--held-out")
        assert "'exam' shares a prompt" in (await add_set("leak", "Second?", exit_code=2)).stderr
        samples = await train_until(
            client, lambda new: sum(s.record.problem_index == 1024 for s in new) > 40
        )

        added = [sample for sample in samples if sample.record.problem_index >= 1024]
        assert all(s.problem.prompt.startswith("First?") and s.record.reward == 0 for s in added)
        report = await run_rollex_json(
            "sample", "show", added[0].record.sample_id, "-c", cluster.directory
        )
        assert report["prompt"] == added[0].problem.prompt
        status = await wait_for_status(cluster, lambda status: status.totals.held_out_counts)
        assert status.ban_count == status.sample_counts["rejected"] == 0
        cached = b"".join(file.read_bytes() for file in cluster.directory.rglob("*.problems"))
        assert all(prompt in cached for prompt in (b"problem 0", b"First?", b"Second?"))
        assert b"271828" not in cached
        await client.open_session(None)
        assert len(client.problems) == 1026
        with pytest.raises(RefusedError, match="1025 to 1025 are in the held-out set 'exam'"):
            await client.set_problem_weights({1024: 2, 1025: 0})


async def test_ban_is_reproduced_under_the_settings_of_its_lease(tmp_path):
    async with open_cluster(tmp_path, **LONG_POLICY) as cluster:
        flags = ["--config", cluster.directory]
        await train_steps(cluster.config_path, 0)
        await run_rollex("run", "add-set", "sums", "arithmetic", "problem_count=9", *flags)
        await run_rollex("run", "change", "max_tokens=60", "set_weights.initial=0", *flags)
        await start_worker(cluster, "forger", "mallory", cheat="forge-tokens")
        await wait_for_status(cluster, lambda status: status.ban_count)
        await run_rollex("run", "change", "max_tokens=30", *flags)
        [ban] = await run_rollex_json("ban", "list", *flags)
        result = await run_rollex("ban", "verify", await find_worker_id(cluster, "mallory"), *flags)
        assert ban["detail"] in result.stdout


async def test_invalid_change_is_refused_and_has_no_effect(tmp_path):
    async with (
        open_cluster(tmp_path, **{"run.policy": {"name": "transformer"}}) as cluster,
        connect_learner(cluster.config_path) as client,
    ):
        await client.open_session(lambda: TrainerState(build_fixed_weights().buffer, b"state"))
        expected = (await wait_for_status(cluster, bool)).task
        await check_long_prompt_is_refused(client, tmp_path)
        for values, message in [
            ({"temperature": 0}, "temperature"),
            ({"top_p": 0.9}, "does not implement"),
            ({"stop": [""]}, "stop"),
            ({"temprature": 1}, "unknown field"),
            ({"max_tokens": 9, "group_size": 3}, "at most 2"),
            ({"set_weights": {"math": 1}}, "math"),
            ({"environment_options": {"problem_count": 5}}, "needs a new problem set"),
        ]:
            with pytest.raises((ConfigError, RefusedError), match=message):
                await client.change_task(**values)
        for weights in ({-1: 1}, {1024: 1}, {0: -1}, {0: float("nan")}):
            with pytest.raises(ConfigError):
                await client.set_problem_weights(weights)
        arguments = ["environment_options.size=1", "--config", cluster.directory]
        result = await run_rollex("run", "change", *arguments, exit_code=None)
        assert result.returncode and "has no option size" in result.stderr
        assert (await wait_for_status(cluster, bool)).task == expected


async def check_long_prompt_is_refused(client, directory):
    path = directory / "long.jsonl"
    path.write_text(json.dumps({"question": "1+" * 5000, "answer": "1"}))
    with pytest.raises(ConfigError, match="refuses problem 1 "):
        await client.add_problem_set("long", name="math", options={"path": str(path)})


async def test_language_model_is_verified_under_changed_top_p_and_stop_strings(tmp_path):
    pytest.importorskip("transformers")
    from tests.unit.policies.test_huggingface import create_policy, create_weights

    policy = create_policy(tmp_path)
    weights = create_weights(policy, 0)
    spec = {"name": "huggingface", "options": {"model": str(tmp_path)}}
    async with (
        open_cluster(tmp_path / "run", **{"run.policy": spec}) as cluster,
        connect_learner(cluster.config_path, {"run.verification.min_audit_rate": 1.0}) as client,
    ):
        await client.open_session(lambda: TrainerState(weights.buffer, b"checkpoint"))
        await check_long_prompt_is_refused(client, tmp_path)
        await run_rollex(
            "run", "change", "top_p=0.8", 'stop=["b", "c", "f"]', "-c", cluster.directory
        )
        await start_worker(cluster, "laptop", "ana")
        samples = [s async for batch in client.stream_batches() for s in batch.samples]
        status = await wait_for_status(cluster, bool)
    assert status.ban_count == status.sample_counts["rejected"] == 0
    assert all(s.record.is_reexecuted and s.record.sampling.top_p == 0.8 for s in samples)
    texts = [policy.decode_tokens(sample.generation) for sample in samples]
    assert any(text.endswith(("b", "c", "f")) for text in texts)
    assert not any(set(text[:-1]) & set("bcf") for text in texts)


async def test_idempotency_keys_outlast_restarts_of_the_ledger_and_the_trainer(tmp_path):
    async with open_cluster(tmp_path / "run") as cluster:
        flags = ["--config", cluster.directory, "--idempotency-key", "cool"]
        await start_worker(cluster, "laptop", "ana")
        for launch_index in range(2):
            async with connect_learner(cluster.config_path) as client:
                await client.open_session(lambda: build_trainer_state(0))
                assert await client.change_task(idempotency_key="start", temperature=0.8) == 0
                await client.change_task(max_tokens=60)
                await train_until(client, bool)
                result = await run_rollex("run", "change", "temperature=0.5", *flags)
                assert ("took effect from version 1" in result.stdout) == (launch_index == 1)
                if launch_index == 0:
                    await client.change_task(temperature=0.7, max_tokens=50)
                    for node_index in range(3):
                        await cluster.stop_process(f"replica-{node_index}", signal.SIGKILL)
                        cluster.start_process(f"replica-{node_index}")
                    continue
                sampling = (await cluster.ledger.query(GetStatus())).task.sampling
                assert sampling == SamplingParameters(50, 0.7)
                result = await run_rollex("run", "change", "temperature=1", *flags, exit_code=2)
                assert "'cool' was used with other arguments" in result.stderr
